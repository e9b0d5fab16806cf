package link

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"net"
	"syscall"
	"time"

	"tidewater/internal/base/op"
	"tidewater/internal/net/member"
)

const (
	// The kernel repeats a lost SYN after 1 s, then ever more rarely. So while
	// nothing answers, a new connect starts every synInterval, and at once for a
	// new caller unless one has just started.
	synInterval = 350 * time.Millisecond
	synSpacing  = 50 * time.Millisecond
	synLife     = 3 * time.Second
	// A new caller doesn't count on a TLS handshake that is older than this: the
	// link may have been cut under it.
	handshakeTrust = 2 * time.Second
	// farRTT is the round trip from which a handshake and a first answer, with a lost packet or two, can take seconds.
	farRTT = 200 * time.Millisecond
)

type flightKey struct {
	to   Target
	bulk bool
}

// A flight is the effort to connect to one address, shared by all who wait for it.
type flight struct {
	flightKey
	node    *Node
	ctx     context.Context
	cancel  context.CancelFunc
	expiry  *time.Timer // guarded, like waiters, by the node's mutex
	waiters int
	joined  chan struct{}
	done    chan struct{}
	result  dialResult
}

type dialResult struct {
	conn *conn
	err  error
}

// dial makes a new connection, to whichever of the target's addresses answers first.
func (n *Node) dial(ctx context.Context, to Target, bulk bool) (*conn, error) {
	addrs, err := n.addresses(to)
	if err != nil {
		return nil, err
	}
	race, cancel := context.WithTimeoutCause(ctx, n.dialTimeout(), errors.New("no answer"))
	defer cancel()
	results := make(chan dialResult, len(addrs))
	for _, addr := range addrs {
		go func() { results <- n.awaitFlight(race, flightKey{Target{to.ID, addr}, bulk}) }()
	}
	for range addrs {
		r := <-results
		if r.err == nil {
			return r.conn, nil
		}
		if !isMismatch(err) { // which says more than the silence of another address
			err = r.err
		}
	}
	if ctx.Err() != nil {
		return nil, context.Cause(ctx)
	}
	return nil, err
}

func (n *Node) dialTimeout() time.Duration { return n.timeout(member.Station) }

func (n *Node) awaitFlight(ctx context.Context, key flightKey) (r dialResult) {
	f := n.joinFlight(key)
	defer n.leaveFlight(f)
	defer op.Waiting(ctx)()
	select {
	case <-f.done:
		r = f.result
	case <-ctx.Done():
		r.err = context.Cause(ctx)
	}
	// If somebody typed the address of a stranger, a revoked member or another version, waiting
	// won't help. Otherwise a peer of another version counts as down, and others stand in for it.
	switch typed := key.to.ID.IsZero(); {
	case typed && errors.Is(r.err, member.ErrStranger):
		r.err = op.BadInput("%s: %w", key.to, r.err)
	case typed && errors.Is(r.err, member.ErrRevoked):
		r.err = fmt.Errorf("%s: %w", key.to, r.err)
	case typed && isMismatch(r.err):
		r.err = denial{fmt.Errorf("cannot work with the peer at %s: %w", key.to, r.err)}
	case isMismatch(r.err):
		r.err = op.Unreachable("cannot work with peer %s: %w", key.to, r.err)
	case r.err != nil && !errors.Is(r.err, ErrDenied):
		r.err = op.Unreachable("cannot reach peer %s: %v", key.to, r.err)
	}
	return r
}

func (n *Node) joinFlight(key flightKey) *flight {
	n.mu.Lock()
	defer n.mu.Unlock()
	f := n.flights[key]
	if f == nil || f.ctx.Err() != nil {
		f = &flight{flightKey: key, node: n, joined: make(chan struct{}, 1), done: make(chan struct{})}
		f.ctx, f.cancel = context.WithCancel(n.ctx)
		f.expiry = time.AfterFunc(n.dialTimeout(), f.cancel)
		n.flights[key] = f
		go f.run()
	} else {
		f.expiry.Reset(n.dialTimeout())
		select {
		case f.joined <- struct{}{}:
		default:
		}
	}
	f.waiters++
	return f
}

// leaveFlight ends a boat's flight that nobody waits for. A station's goes on:
// it will want that peer again, maybe with as little time.
func (n *Node) leaveFlight(f *flight) {
	n.mu.Lock()
	defer n.mu.Unlock()
	if f.waiters--; f.waiters == 0 && n.self.Role() != member.Station {
		f.cancel()
	}
}

func (f *flight) run() {
	n := f.node
	if f.result = f.race(); f.result.err == nil {
		f.result.conn, f.result.err = n.adopt(f.result.conn, f.bulk)
	}
	n.mu.Lock()
	if n.flights[f.flightKey] == f {
		delete(n.flights, f.flightKey)
	}
	f.expiry.Stop()
	f.cancel()
	n.mu.Unlock()
	close(f.done)
}

// A connected socket, with how long its SYN took.
type connected struct {
	socket *meteredConn
	rtt    time.Duration
}

// race returns the first finished handshake, or the first definite failure.
func (f *flight) race() dialResult {
	sockets, results := make(chan connected), make(chan dialResult)
	var lastSYN, lastHandshake time.Time
	retry := time.NewTicker(synInterval)
	defer retry.Stop()
	for again := true; ; {
		if again {
			lastSYN = time.Now()
			retry.Reset(synInterval)
			go f.connect(sockets, results)
		}
		select {
		case <-retry.C:
			again = lastHandshake.IsZero()
		case <-f.joined:
			if time.Since(lastHandshake) > handshakeTrust {
				lastHandshake = time.Time{}
			}
			again = lastHandshake.IsZero() && time.Since(lastSYN) > synSpacing
		case c := <-sockets:
			if again = false; lastHandshake.IsZero() {
				lastHandshake = time.Now()
				go f.handshake(c, results)
			} else {
				c.socket.Close()
			}
		case r := <-results:
			return r
		case <-f.ctx.Done():
			return dialResult{err: errors.New("no answer")}
		}
	}
}

func (f *flight) connect(sockets chan<- connected, failures chan<- dialResult) {
	start := time.Now()
	dialer := net.Dialer{Timeout: synLife, KeepAlive: -1}
	socket, err := dialer.DialContext(f.ctx, "tcp", f.to.Addr)
	if err == nil {
		if c := (connected{f.node.newSocket(socket), time.Since(start)}); !offer(f.ctx, sockets, c) {
			c.socket.Close()
		}
		return
	}
	if !errors.Is(err, syscall.ENETUNREACH) { // which sends nothing
		f.node.meter.unanswered(time.Since(start) - synSpacing)
	}
	if e, ok := errors.AsType[*net.OpError](err); !ok || !e.Timeout() {
		offer(f.ctx, failures, dialResult{err: err})
	}
}

func (f *flight) handshake(c connected, results chan<- dialResult) {
	_, station := f.node.rosters.Roster().Station(f.to.ID)
	if station && c.rtt >= farRTT {
		f.node.farAnswer.Store(new(time.Now()))
	}
	l := c.socket
	secure, p, err := f.node.handshake(f.ctx, l, tls.Client, f.to.ID, f.node.admit)
	if other, ok := errors.AsType[otherStation](err); ok && station {
		f.node.Alias(member.ID(other), f.to.Addr) // if all have traded addresses, the roster leads to none
	}
	r := dialResult{err: err}
	if err == nil {
		r.conn = f.node.newConn(secure, l, p, c.rtt)
		r.conn.addr = f.to.Addr
	}
	if !offer(f.ctx, results, r) || err != nil {
		l.Close()
	}
}

// offer sends v unless ctx ends first.
func offer[T any](ctx context.Context, ch chan<- T, v T) bool {
	if ctx.Err() != nil {
		return false
	}
	select {
	case ch <- v:
		return true
	case <-ctx.Done():
		return false
	}
}
