package link

import "tidewater/internal/net/member"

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
	for _, c := range n.allConns() {
		l := c.line
		if l.tcp == nil {
			continue
		}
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
