package link

import (
	"context"
	"math"
	"net"
	"slices"
	"time"

	"tidewater/internal/net/member"
)

func attendMethod() Method {
	return Method{Name: "link.attend", Least: member.Reader, MaxConcurrent: 4, MaxBytes: math.MaxInt64, Idle: Forever, Parked: true}
}

func silentAttendMethod() Method {
	m := attendMethod()
	m.Name, m.silent = "link.attend.silently", true
	return m
}

// Attend lets a station open streams to this node, which may be behind NAT, by
// running HTTP/2 backwards through one stream of this node's own connection.
// It returns when ctx ends or the link breaks, always with an error.
func (n *Node) Attend(ctx context.Context, station member.ID) error {
	return n.attend(ctx, station, attendMethod())
}

// AttendSilently is Attend without a byte while nothing is asked. Only a request or a ping finds out that the link has broken.
func (n *Node) AttendSilently(ctx context.Context, station member.ID) error {
	return n.attend(ctx, station, silentAttendMethod())
}

// PingIfQuiet checks the connection to a station, unless it has been heard from as lately as Attend would see to.
func (n *Node) PingIfQuiet(station member.ID) {
	if c := n.pooled(Target{ID: station}, false); c != nil && c.line.quiet() >= parkedPing && c.watch.waited() == 0 {
		c.watch.probe()
	}
}

func (n *Node) attend(ctx context.Context, station member.ID, m Method) error {
	s, err := n.Open(ctx, Target{ID: station}, m)
	if err != nil {
		return err
	}
	c := n.connThrough(s)
	n.startServer(c)
	<-c.ctx.Done()
	if ctx.Err() != nil {
		return context.Cause(ctx)
	}
	return lost(c.peer, context.Cause(c.ctx))
}

func (n *Node) handleAttend(ctx context.Context, s *Stream) error {
	c := n.connThrough(s)
	c.attended = true
	defer c.Close()
	if _, err := n.adopt(c, false); err != nil {
		return err
	}
	select {
	case <-c.ctx.Done():
	case <-ctx.Done():
	}
	return nil
}

// Attending lists the members that attend this node, in order of id.
func (n *Node) Attending() []member.ID {
	n.mu.Lock()
	defer n.mu.Unlock()
	var ids []member.ID
	for r, c := range n.routes {
		if c.attended {
			ids = append(ids, r.to)
		}
	}
	slices.SortFunc(ids, member.ID.Compare)
	return ids
}

func (n *Node) connThrough(s *Stream) *conn {
	l := newLine(streamConn{s})
	c := n.newConn(l, l, s.peer, 0)
	c.over = s.over
	return c
}

// streamConn makes a Stream a net.Conn. The connection's watch stands in for deadlines.
type streamConn struct{ *Stream }

func (c streamConn) Write(p []byte) (int, error) {
	n, err := c.Stream.Write(p)
	if err == nil {
		err = c.Flush()
	}
	return n, err
}

func (streamConn) LocalAddr() net.Addr              { return innerAddr{} }
func (streamConn) RemoteAddr() net.Addr             { return innerAddr{} }
func (streamConn) SetDeadline(time.Time) error      { return nil }
func (streamConn) SetReadDeadline(time.Time) error  { return nil }
func (streamConn) SetWriteDeadline(time.Time) error { return nil }
