package link

import (
	"errors"
	"net"
	"sync"
	"sync/atomic"
	"time"
)

// A count alone can't stop a link in time: the system takes megabytes at once, and sends them after the socket is closed.
// So under a limit, the sockets themselves pass on no more than is left.

const (
	// limitTick is how often the link's true count is read.
	limitTick = 25 * time.Millisecond
	// limitGrace is what the other end, or this one, gets for dealing with the last bytes.
	limitGrace = 200 * time.Millisecond
	// A socket's window is a share of the limit, within these bounds, as what is on its way at the end is wasted.
	leastWindow, mostWindow, windowShare = 32 << 10, 4 << 20, 32
)

var errLimitReached = errors.New("the link has carried all the bytes that it may")

// A limit is the bytes that a node's link may carry from some moment on.
type limit struct {
	most    int64
	passed  atomic.Int64 // through the sockets, both ways
	stalled atomic.Bool  // a write is waiting
	full    chan struct{}
	fill    func()        // closes full, once nothing more may be read
	ended   chan struct{} // closed once the limit is lifted
}

// Limit calls reached, and then passes nothing more, once the link has carried about so many further bytes, as Carried
// counts them. lift ends the limit. Both close the node's connections, whose windows and queues don't fit what follows.
// A node has one limit at a time.
func (n *Node) Limit(bytes int64, reached func()) (lift func()) {
	l := &limit{most: bytes, full: make(chan struct{}), ended: make(chan struct{})}
	l.fill = sync.OnceFunc(func() { close(l.full) })
	hangUp := func() {
		for _, c := range n.allConns() {
			c.fail(errLimitReached)
		}
	}
	hangUp()
	n.meter.limit.Store(l)
	sent, received := n.Carried()
	var watching sync.WaitGroup
	watching.Go(func() {
		if l.await(n, sent+received) {
			reached()
		}
	})
	return func() {
		close(l.ended)
		watching.Wait()
		hangUp()
		n.meter.limit.Store(nil)
	}
}

// Limited reports whether there is a Limit.
func (n *Node) Limited() bool { return n.meter.limited() != nil }

// await reports whether the limit is reached before it is lifted. What has been written is given time to arrive.
func (l *limit) await(n *Node, before int64) bool {
	ticker := time.NewTicker(limitTick)
	defer ticker.Stop()
	for last, moved := before, time.Now(); ; {
		select {
		case <-l.ended:
			return false
		case <-l.full:
			time.Sleep(limitGrace)
			return true
		case <-ticker.C:
		}
		sent, received := n.Carried()
		if sent+received != last || !l.stalled.Load() {
			last, moved = sent+received, time.Now()
		}
		if last-before >= l.most+2*l.slack() || time.Since(moved) > limitGrace+2*n.Lag() {
			l.fill()
		}
	}
}

// slack is what may still be read once nothing may be written, as the other end goes on telling of what it gets.
func (l *limit) slack() int64 { return l.most/64 + 512 }

// left returns how many bytes may yet pass before those that have, with their headers and acknowledgements, come to most.
func (l *limit) left(most int64) int {
	select {
	case <-l.full:
		return 0
	default:
		return int(min(max(most-most/18-l.passed.Load(), 0), 1<<30))
	}
}

// pass is c.Write within the limit, if there is one. m may be nil.
func (m *meter) pass(c net.Conn, p []byte) (int, error) {
	l := m.limited()
	if l == nil {
		return c.Write(p)
	}
	n, err := c.Write(p[:min(len(p), l.left(l.most))])
	if l.passed.Add(int64(n)); err != nil || n == len(p) {
		return n, err
	}
	l.stalled.Store(true)
	select {
	case <-l.full:
	case <-l.ended:
	}
	return n, errLimitReached
}

// take is c.Read likewise.
func (m *meter) take(c net.Conn, p []byte) (int, error) {
	l := m.limited()
	if l == nil {
		return c.Read(p)
	}
	left := l.left(l.most + l.slack())
	if left == 0 {
		l.fill()
		return 0, errLimitReached
	}
	n, err := c.Read(p[:min(len(p), left)])
	l.passed.Add(int64(n))
	return n, err
}

func (m *meter) limited() *limit {
	if m == nil {
		return nil
	}
	return m.limit.Load()
}

// narrow fits a new socket's window to the limit, if there is one.
func (m *meter) narrow(c *net.TCPConn) {
	if l := m.limited(); l != nil {
		c.SetReadBuffer(int(min(max(l.most/windowShare, leastWindow), mostWindow)))
	}
}
