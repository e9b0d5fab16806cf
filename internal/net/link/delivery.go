package link

import (
	"cmp"
	"errors"
	"maps"
	"slices"
	"sync"

	"tidewater/internal/net/member"
)

// A Delivery is how a node's sockets have got on between two looks.
type Delivery struct {
	Sent, Received int64 // bytes that have arrived
	// Late is, for each station, the bytes that were written before the first look, and have not arrived.
	Late map[member.ID]int64
}

// A deliveryMark is how far one socket had come at the last look.
type deliveryMark struct{ written, arrived, received int64 }

// LookAtDelivery returns what has happened since it was last called. Calls must not overlap.
// Where the system doesn't say what has arrived, nothing is ever late.
func (n *Node) LookAtDelivery() Delivery {
	d := Delivery{Late: map[member.ID]int64{}}
	for _, c := range n.moving.list() {
		l := c.line
		was, now := l.looked, deliveryMark{written: l.sent.Load(), received: l.received.Load()}
		if now.arrived = now.written; was.arrived < now.written {
			if acked, ok := bytesAcked(l.tcp); ok {
				now.arrived = min(acked, now.written)
			}
		}
		if late := was.written - now.arrived; late > 0 && c.peer.Role == member.Station {
			d.Late[c.peer.ID] += late
		}
		l.looked, d.Sent, d.Received = now, d.Sent+now.arrived-was.arrived, d.Received+now.received-was.received
	}
	return d
}

// movingConns are those on a socket of which there may be something new to say. Most of a large fleet's are idle, and cost a look nothing.
type movingConns struct {
	mu  sync.Mutex
	set map[*conn]bool
}

func (m *movingConns) add(c *conn) {
	m.mu.Lock()
	defer m.mu.Unlock()
	if m.set == nil {
		m.set = map[*conn]bool{}
	}
	c.line.resting.Store(nil) // under the lock, so that a reader who finds the writer adding it can count on that
	if c.line.tcp != nil && c.ctx.Err() == nil {
		m.set[c] = true
	}
}

// remove is for a connection that has ended.
func (m *movingConns) remove(c *conn) {
	m.mu.Lock()
	defer m.mu.Unlock()
	delete(m.set, c)
}

// list returns those that have moved since the last look, or have bytes on their way. The others rest until they next move.
func (m *movingConns) list() []*conn {
	m.mu.Lock()
	defer m.mu.Unlock()
	for c := range m.set {
		l := c.line
		l.resting.Store(c) // first, or bytes that come meanwhile would be missed
		if l.looked.arrived < l.sent.Load() || l.looked.received < l.received.Load() {
			l.resting.Store(nil)
		} else {
			delete(m.set, c)
		}
	}
	return slices.Collect(maps.Keys(m.set))
}

// moved is called once some bytes have been counted.
func (l *meteredConn) moved() {
	if c := l.resting.Load(); c != nil {
		c.node.moving.add(c)
	}
}

// LookAtLoss returns how many bytes have been sent to a member since the last such call, and how many of those were sent again.
// Where the system doesn't say, none ever are.
func (n *Node) LookAtLoss(id member.ID) (sent, resent int64) {
	n.mu.Lock()
	conns := slices.Clone(n.conns[id])
	n.mu.Unlock()
	for _, c := range conns {
		var all, again int64
		if c.line.tcp != nil {
			all, again = bytesSent(c.line.tcp)
		}
		all = cmp.Or(all, c.line.sent.Load())
		sent, resent = sent+all-c.line.lossSeen.sent.Swap(all), resent+again-c.line.lossSeen.resent.Swap(again)
	}
	return sent, resent
}

// cloggedBytes is more than pings and short messages leave on their way.
const cloggedBytes = 16 << 10

var errShed = errors.New("the connection was given up to clear a thin link")

// Shed clears the link of a member, which may be this one, for short messages. It resets this node's connections over
// that link which are for bulk, or have much on its way. What they have not delivered is thrown away.
func (n *Node) Shed(id member.ID) {
	for _, c := range n.allConns() {
		if c.line.tcp == nil || id != c.peer.ID && id != n.self.ID() {
			continue
		}
		acked, known := bytesAcked(c.line.tcp)
		if known && c.line.sent.Load()-acked > cloggedBytes || c == n.pooled(Target{ID: c.peer.ID}, true) {
			c.fail(errShed)
		}
	}
}
