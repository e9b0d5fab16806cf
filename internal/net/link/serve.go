package link

import (
	"cmp"
	"context"
	"crypto/tls"
	"errors"
	"io"
	"net"
	"slices"
	"time"

	"tidewater/internal/base/op"
	"tidewater/internal/net/member"
)

const (
	// maxGreeting bounds the connections that are not yet authenticated. The
	// oldest makes way, so that holding sockets open locks nobody out.
	maxGreeting = 1024
	// slowGreeting is how long a handshake that has begun may be silent. The slowest links take a third of that for each flight.
	slowGreeting = 30 * time.Second
	// acceptPause follows a failed accept, as when file descriptors run out.
	acceptPause = 100 * time.Millisecond
)

// Serve accepts members on l until the node or l is closed, and closes l. It
// returns nil if the node was closed.
func (n *Node) Serve(l net.Listener) error {
	defer l.Close()
	if !n.enter() {
		return nil
	}
	defer n.tasks.Done()
	defer context.AfterFunc(n.ctx, func() { l.Close() })()
	for {
		socket, err := l.Accept()
		switch {
		case err == nil:
			if !n.spawn(func() { n.greet(n.newSocket(socket)) }) {
				socket.Close()
			}
		case n.ctx.Err() != nil:
			return nil
		case errors.Is(err, net.ErrClosed):
			return err
		default:
			n.log.Warn("could not accept a connection", "error", err)
			op.Sleep(n.ctx, acceptPause)
		}
	}
}

// greet authenticates an accepted socket, and serves it or turns it away.
func (n *Node) greet(l *meteredConn) {
	ctx, cancel := context.WithTimeout(n.ctx, longestDial)
	defer cancel()
	var began time.Time
	silent := time.AfterFunc(seaTimeout, cancel)
	defer silent.Stop()
	l.onHeard = func() { began = cmp.Or(began, time.Now()); silent.Reset(slowGreeting) }
	done := n.noteGreeting(l)
	var denial []byte
	secure, p, err := n.handshake(ctx, l, tls.Server, member.ID{}, func(p peer) error {
		refusal := n.admit(p)
		if denial = n.denialFor(p); denial != nil {
			return nil
		}
		return refusal
	})
	if err == nil && denial != nil {
		_, _ = secure.Write(denial) // if it is lost, the other end calls again
		_ = secure.CloseWrite()
		err = member.ErrRevoked
	}
	var c *conn
	if s := (shaken{secure: secure, socket: l, peer: p, rtt: time.Since(began)}); err == nil && p.Role == member.Station {
		c = n.newConn(secure, l, p, time.Since(l.born))
	} else if err == nil {
		stop := context.AfterFunc(ctx, func() { l.Close() })
		c, err = n.accepted(s)
		stop()
	}
	if err != nil {
		n.log.Debug("turned a connection away", "from", l.RemoteAddr(), "reason", err)
		turnAway(ctx, l)
	}
	if done(); c != nil {
		n.startServer(c)
	}
}

func (n *Node) noteGreeting(l *meteredConn) (done func()) {
	n.mu.Lock()
	defer n.mu.Unlock()
	if len(n.greeting) == maxGreeting {
		n.greeting[0].Close()
		n.greeting = slices.Delete(n.greeting, 0, 1)
	}
	n.greeting = append(n.greeting, l)
	return func() {
		n.mu.Lock()
		defer n.mu.Unlock()
		n.greeting = without(n.greeting, l)
	}
}

// turnAway closes l once the other end has had time to read why: closing with
// its first request unread would send a reset, which can overtake the TLS alert.
func turnAway(ctx context.Context, l *meteredConn) {
	defer context.AfterFunc(ctx, func() { l.Close() })()
	l.SetReadDeadline(time.Now().Add(2 * time.Second))
	io.CopyN(io.Discard, l, 128<<10)
	l.Close()
}

// startServer answers the requests that come on c.
func (n *Node) startServer(c *conn) {
	if n.register(c) != nil {
		return
	}
	if c.peer.Role == member.Station {
		n.forStations.serve(c)
	} else {
		c.backlog = n.backlogs.open(c.peer.ID, c.fail)
		c.backlog.uploads = &c.uploads
		context.AfterFunc(c.ctx, c.backlog.end)
		n.forOthers.serve(c)
	}
}

func without[T comparable](list []T, item T) []T {
	return slices.DeleteFunc(list, func(x T) bool { return x == item })
}
