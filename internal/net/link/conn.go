package link

import (
	"context"
	"fmt"
	"net"
	"net/http"
	"sync/atomic"
	"time"

	"tidewater/internal/net/member"
)

// A conn is an authenticated byte stream that carries one HTTP/2 connection:
// TLS on a socket, a stream of an attending boat, or a pipe to this node itself.
type conn struct {
	net.Conn // what HTTP/2 runs over
	node     *Node
	peer     peer
	line     *meteredConn // under any TLS
	addr     string
	rtt      time.Duration
	attended bool             // it runs backwards through the peer's own connection
	known    atomic.Bool      // the peer has met this member, and the link is too thin to show a proof unless a request fails
	begun    bool             // something has been read
	mender   *mender          // nil unless it runs over a tether
	over     *mender          // that, or the one of the connection that it runs through
	client   *http.ClientConn // nil if this node is the server

	ctx   context.Context // ends with the connection, and its cause says why
	end   context.CancelCauseFunc
	out   frameWriter
	watch watch

	backlog         *backlog
	uploads         atomic.Int32 // see Stream.ExpectUpload
	opened, running atomic.Int64 // this node's requests
}

func (n *Node) newConn(over net.Conn, l *meteredConn, p peer, rtt time.Duration) *conn {
	c := &conn{Conn: over, node: n, peer: p, line: l, rtt: rtt}
	c.ctx, c.end = context.WithCancelCause(context.Background())
	c.watch = watch{conn: c, timeout: n.timeout(p.Role), mark: -1}
	c.out = frameWriter{to: over, behind: writeBehind, failed: c.broke, buffers: &n.buffers}
	if l.tcp != nil && c.watch.timeout == shoreTimeout {
		c.out.to, c.out.behind, c.out.heldCredit = gathered{over, l}, shoreWriteBehind, shoreCredit
		l.ashore.Store(true)
	} else {
		l.tuneForSea()
	}
	if l.tcp != nil && n.self.Role() == member.Station {
		l.bursts.Store(newBursts(func() bool { return restartIfDrained(l.tcp) }))
	}
	c.out.limit, c.out.room.L = c.out.behind, &c.out.mu
	return c
}

// timeout is how long a peer in that role may be silent when it owes an answer.
func (n *Node) timeout(r member.Role) time.Duration {
	if r == member.Station && n.self.Role() == member.Station {
		return shoreTimeout
	}
	return seaTimeout
}

func (c *conn) Read(p []byte) (int, error) {
	n, err := c.Conn.Read(p)
	if n > 0 && !c.begun {
		if c.begun = true; p[0] == denialMark {
			n, err = 0, c.readDenial(p[:n])
		}
	}
	if err == nil {
		c.noteRefused(false)
		err = c.backlog.received(p[:n])
	}
	if err != nil {
		c.broke(err)
	}
	return n, err
}

func (c *conn) Write(p []byte) (int, error) {
	c.backlog.sent(p)
	return c.out.Write(p)
}

func (c *conn) Close() error {
	c.fail(errHungUp)
	return nil
}

// broke ends the connection after an I/O error.
func (c *conn) broke(err error) {
	if isAlert(err, badCertificate) {
		c.noteRefused(true)
		err = fmt.Errorf("%w by %s %s: this peer is revoked, or its token was used twice; %s",
			ErrDenied, c.peer.Role, c.peer.ID, rejoinAdvice)
	}
	c.drop(err)
}

func (c *conn) noteRefused(refused bool) {
	if c.node.refused.Load() != refused && c.peer.Role == member.Station && c.peer.ID != c.node.self.ID() {
		c.node.refused.Store(refused)
	}
}

// fail ends the connection and all its streams. The first cause is kept. It never blocks.
func (c *conn) fail(cause error) {
	if c.ctx.Err() != nil {
		return
	}
	c.node.finish(c, cause)
	c.out.close(net.ErrClosed)
	if l := c.socket(); l != nil && (cause == errSilent || cause == errReplaced || cause == errShed) {
		l.tcp.SetLinger(0) // abandoned requests must not arrive minutes later
	}
	c.line.Close()
}

// drop ends a connection whose link has failed under it. If that has cut a transfer, the next one gets a tether.
func (c *conn) drop(cause error) {
	if c.addr != "" && c.ctx.Err() == nil && c.node.self.Role() != member.Station && c.watch.isInMidTransfer() {
		c.noteDrop()
	}
	c.fail(cause)
}

// socket returns the TCP socket that c has now, or nil.
func (c *conn) socket() *meteredConn {
	l := c.line
	if c.mender != nil {
		l = c.mender.socket()
	}
	if l == nil || l.tcp == nil {
		return nil
	}
	return l
}
