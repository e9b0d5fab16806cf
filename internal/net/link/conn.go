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
	begun    bool             // something has been read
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
		c.out.to, c.out.behind, c.out.heldCredit = gathered{over, l, &n.buffers}, shoreWriteBehind, shoreCredit
		l.bursts.Store(newBursts(func() bool { return restartIfDrained(l.tcp) }))
	} else if l.tcp != nil { // a boat may pay for each keep-alive
		l.tcp.SetKeepAliveConfig(keepAlive(9 * time.Hour)) // about the longest that Linux takes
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
	c.fail(err)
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
	if c.line.tcp != nil && (cause == errSilent || cause == errReplaced || cause == errShed) {
		c.line.tcp.SetLinger(0) // abandoned requests must not arrive minutes later
	}
	c.line.Close()
}
