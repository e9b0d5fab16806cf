package link

import (
	"context"

	"tidewater/internal/net/member"
)

// In a large fleet every station keeps a bulk connection to every other, as a large epoch needs them all at once. Most
// pairs have little else to say. So small requests borrow that connection, and get their own only once they have had to
// share it. That halves the handshakes, sockets and goroutines. See journal/a-crowd-of-stations.md.

// ReadyForBulk reports whether there is a connection to a station for bulk streams alone.
func (n *Node) ReadyForBulk(id member.ID) bool { return n.pooled(Target{ID: id}, true) != nil }

// forSmall returns the connection that a small request to a member would take, or nil.
func (n *Node) forSmall(id member.ID) *conn {
	if c := n.pooled(Target{ID: id}, false); c != nil {
		return c
	}
	return n.borrow(id)
}

// borrow returns the bulk connection that stands in for one which has yet to be made, or nil.
func (n *Node) borrow(id member.ID) *conn {
	if id.IsZero() || len(n.rosters.Roster().Stations()) <= member.SmallFleet || n.pooled(Target{ID: id}, false) != nil {
		return nil
	}
	return n.pooled(Target{ID: id}, true)
}

// connectFor is connect for a stream of one method.
func (n *Node) connectFor(ctx context.Context, to Target, m Method) (c *conn, reused bool, err error) {
	if !m.Bulk && !m.Standing && ctx.Err() == nil {
		c = n.borrow(to.ID)
	}
	if c == nil {
		return n.connect(ctx, to, m.Bulk)
	}
	if c.watch.carriesBulk() {
		go n.connect(n.ctx, to, false) // for the next request, which tries again if this fails
	}
	return c, true, nil
}
