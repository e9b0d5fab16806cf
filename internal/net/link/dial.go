package link

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"net"
	"sync/atomic"
	"syscall"
	"time"

	"tidewater/internal/base/op"
	"tidewater/internal/net/member"
)

const (
	// The kernel repeats a lost SYN after 1 s, then ever more rarely. So while
	// nothing answers, a station starts a new connect every synInterval. Any node
	// starts one at once for a new caller, unless one has just started.
	synInterval = 350 * time.Millisecond
	synSpacing  = 50 * time.Millisecond
	synLife     = 3 * time.Second
	oneSYN      = 950 * time.Millisecond // a life in which the kernel repeats nothing
	// rejoinTime is how long a flight outlives a waiter whose time is up. That may go on to ask for any station.
	rejoinTime = 100 * time.Millisecond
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
	expiry  *dialTimer   // guarded, like waiters, by the node's mutex
	moved   atomic.Int64 // bytes of its slow handshakes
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
	race, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	defer n.afterDialTimeout(func() { cancel(errors.New("no answer")) }).stop()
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
	defer op.Waiting(ctx)()
	r = f.await(ctx)
	n.leaveFlight(f, r.err == context.DeadlineExceeded)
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

// dialling names the progress of a handshake.
type dialling struct{}

// await tells its operation while a slow handshake gets further.
func (f *flight) await(ctx context.Context) dialResult {
	look := time.NewTicker(tick)
	defer look.Stop()
	report := func() {
		if moved := f.moved.Load(); moved > 0 {
			op.Arriving(ctx, dialling{}, moved)
		}
	}
	for {
		select {
		case <-f.done:
			report()
			return f.result
		case <-ctx.Done():
			return dialResult{err: context.Cause(ctx)}
		case <-look.C:
			report()
		}
	}
}

func (n *Node) newFlight(key flightKey) *flight {
	f := &flight{flightKey: key, node: n, joined: make(chan struct{}, 1), done: make(chan struct{})}
	f.ctx, f.cancel = context.WithCancel(n.ctx)
	return f
}

func (n *Node) joinFlight(key flightKey) *flight {
	n.mu.Lock()
	defer n.mu.Unlock()
	f := n.flights[key]
	if f == nil || f.ctx.Err() != nil {
		f = n.newFlight(key)
		f.expiry = n.afterDialTimeout(f.cancel)
		n.flights[key] = f
		go f.run()
	} else {
		f.expiry.stop()
		f.expiry = n.afterDialTimeout(f.cancel)
		f.nudge()
	}
	f.waiters++
	return f
}

// nudge has the flight try afresh, unless it has just done so.
func (f *flight) nudge() {
	select {
	case f.joined <- struct{}{}:
	default:
	}
}

// leaveFlight ends a boat's flight that nobody waits for. A station's goes on:
// it will want that peer again, maybe with as little time.
func (n *Node) leaveFlight(f *flight, later bool) {
	if later {
		time.AfterFunc(rejoinTime, func() { n.leaveFlight(f, false) })
		return
	}
	n.mu.Lock()
	defer n.mu.Unlock()
	if f.waiters--; f.waiters == 0 && n.self.Role() != member.Station {
		f.cancel()
	}
}

func (f *flight) run() {
	n := f.node
	s, err := f.race()
	if f.result.err = err; err == nil {
		c := n.dialled(s)
		c.addr = f.to.Addr
		f.result.conn, f.result.err = n.adopt(c, f.bulk)
	}
	n.mu.Lock()
	if n.flights[f.flightKey] == f {
		delete(n.flights, f.flightKey)
	}
	f.expiry.stop()
	f.cancel()
	n.mu.Unlock()
	close(f.done)
}

// A connected socket, with how long its SYN took.
type connected struct {
	socket *meteredConn
	rtt    time.Duration
}

// A shaken socket has been through its handshake.
type shaken struct {
	secure   *tls.Conn
	socket   *meteredConn
	peer     peer
	rtt, lag time.Duration
	err      error
}

// race returns the first finished handshake, or the first definite failure.
func (f *flight) race() (shaken, error) {
	n, sockets, results := f.node, make(chan connected), make(chan shaken)
	times := f.synTimes(n.racing.Add(1))
	defer n.racing.Add(-1)
	var lastSYN, nextSYN, lastHandshake time.Time
	var connecting []context.CancelFunc
	connect := func(life time.Duration) {
		ctx, cancel := context.WithTimeout(f.ctx, life)
		lastSYN, connecting = time.Now(), append(connecting, cancel)
		go f.connect(ctx, sockets, results)
	}
	look := time.NewTicker(turnTick)
	defer look.Stop()
	for nudged := false; ; {
		switch {
		case !lastHandshake.IsZero() || f.givesWay():
			for ; len(connecting) > 0; connecting, nextSYN = connecting[1:], (time.Time{}) {
				connecting[0]()
			}
		case !time.Now().Before(nextSYN):
			nextSYN = time.Now().Add(times.interval - turnTick/2)
			connect(times.life)
		case nudged && times.nudged > 0 && time.Since(lastSYN) > synSpacing:
			connect(times.nudged)
		}
		nudged = false
		select {
		case <-look.C:
		case <-f.joined:
			if nudged = true; time.Since(lastHandshake) > handshakeTrust+turnLags*n.Lag() && (f.moved.Load() == 0 || !n.slowDialLives()) {
				lastHandshake = time.Time{}
			}
		case c := <-sockets:
			if lastHandshake.IsZero() {
				lastHandshake = time.Now()
				go f.handshake(c, results)
			} else {
				c.socket.abort()
			}
		case r := <-results:
			return r, r.err
		case <-f.ctx.Done():
			return shaken{}, errors.New("no answer")
		}
	}
}

// synTimes says how often a flight begins a connect, how long that lasts, and how long one for a new caller does, if it makes any.
type synTimes struct{ interval, life, nudged time.Duration }

// synTimes takes how many flights are under way. A boat can't tell a link that is down from one that carries five packets
// a second, and its SYNs alone could keep that jammed. So it leaves repeats to the kernel, and only its first few flights
// wait long enough for so slow an answer.
func (f *flight) synTimes(rank int64) synTimes {
	switch lag := f.node.Lag(); {
	case f.node.self.Role() == member.Station:
		return synTimes{synInterval, synLife, synLife}
	case lag >= ThinLag:
		return synTimes{seaTimeout / 2, seaTimeout, 0}
	case rank > firstWave:
		return synTimes{seaTimeout, synLife, 0}
	}
	return synTimes{seaTimeout / 2, seaTimeout, oneSYN}
}

func (f *flight) connect(ctx context.Context, sockets chan<- connected, failures chan<- shaken) {
	start := time.Now()
	dialer := net.Dialer{KeepAlive: -1}
	socket, err := dialer.DialContext(ctx, "tcp", f.to.Addr)
	if err == nil {
		l := f.node.newSocket(socket)
		if !offer(ctx, sockets, connected{l, l.firstRTT(time.Since(start))}) {
			l.Close()
		}
		return
	}
	if !errors.Is(err, syscall.ENETUNREACH) { // which sends nothing
		f.node.meter.unanswered(time.Since(start) - synSpacing)
	}
	if e, ok := errors.AsType[*net.OpError](err); !ok || !e.Timeout() {
		offer(ctx, failures, shaken{err: err})
	}
}

func (f *flight) handshake(c connected, results chan<- shaken) {
	n, l := f.node, c.socket
	_, station := n.rosters.Roster().Station(f.to.ID)
	heard := func() {
		if station {
			n.farAnswer.Store(new(time.Now()))
		}
	}
	if c.rtt >= farRTT {
		heard()
	}
	if station {
		n.shoreGreetings.Add(1)
		defer n.shoreGreetings.Add(-1)
	}
	s := shaken{socket: l, rtt: c.rtt}
	if n.self.Role() != member.Station {
		defer f.pace(&s, heard)()
	}
	if f.ctx.Err() != nil {
		l.abort()
		return
	}
	s.secure, s.peer, s.err = n.handshake(f.ctx, l, tls.Client, f.to.ID, n.admit)
	if other, ok := errors.AsType[otherStation](s.err); ok && station {
		n.Alias(member.ID(other), f.to.Addr) // if all have traded addresses, the roster leads to none
	} else if u, ok := errors.AsType[unlisted](s.err); ok && station && u.Role == member.Station && !n.rosters.Roster().Lists(u.ID) {
		if meet := n.onSuccessor.Load(); meet != nil {
			(*meet)(Target{u.ID, f.to.Addr})
		}
	}
	if !offer(f.ctx, results, s) || s.err != nil {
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
