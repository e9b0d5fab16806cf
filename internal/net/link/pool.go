package link

import (
	"context"
	"net"
	"slices"

	"tidewater/internal/base/op"
	"tidewater/internal/net/member"
)

const (
	// maxConns bounds the connections with one member, in both directions. Two
	// stations need four; the rest allows for dead ones not yet noticed.
	maxConns   = 8
	maxAliases = 4
)

// mostRequests is how many streams a connection opens before it makes way for a new one. HTTP/2 has ids for 2^30, and
// net/http then refuses more without ending the connection. The margin is for those who have just taken it from the pool.
const mostRequests = 1<<30 - 1<<20

// A route is a member and the kind of traffic that a connection to it carries.
type route struct {
	to   member.ID
	bulk bool
}

// register puts c where Close and revocation find it, or else ends it.
func (n *Node) register(c *conn) error {
	n.mu.Lock()
	err := n.stopped()
	if err == nil && c.peer.ID != n.self.ID() {
		// followRoster may have passed since the handshake.
		err = n.rosters.Roster().Admit(c.peer.Member)
	}
	var oldest *conn
	if err == nil && c.ctx.Err() == nil {
		n.conns[c.peer.ID] = append(n.conns[c.peer.ID], c)
		n.moving.add(c)
		if all := n.conns[c.peer.ID]; len(all) > maxConns {
			oldest = stalest(all)
		}
	}
	n.mu.Unlock()
	if oldest != nil {
		oldest.fail(errReplaced)
	}
	if err != nil {
		c.fail(err)
	}
	return err
}

func stalest(conns []*conn) *conn {
	worst := conns[0]
	for _, c := range conns[1:] {
		if c.line.quiet() > worst.line.quiet() {
			worst = c
		}
	}
	return worst
}

// finish marks c as ended, and takes it out of the pool in the same step, so
// that whoever sees the end and retries gets another connection.
func (n *Node) finish(c *conn, cause error) {
	n.mu.Lock()
	defer n.mu.Unlock()
	c.end(cause)
	n.moving.remove(c)
	id := c.peer.ID
	if n.conns[id] = without(n.conns[id], c); len(n.conns[id]) == 0 {
		delete(n.conns, id)
	}
	n.unroute(c)
}

// unroute has new requests go elsewhere than c. n.mu must be held.
func (n *Node) unroute(c *conn) {
	for _, r := range []route{{c.peer.ID, false}, {c.peer.ID, true}} {
		if n.routes[r] == c {
			delete(n.routes, r)
		}
	}
}

// beginRequest notes a request on c until end is called. A connection that is running out of ids takes no more, and ends
// with the last that it has.
func (c *conn) beginRequest(m Method) (end func()) {
	unwatch := c.watch.begin(m)
	c.running.Add(1)
	if c.opened.Add(1) >= mostRequests {
		c.node.mu.Lock()
		c.node.unroute(c)
		c.node.mu.Unlock()
	}
	return func() {
		if unwatch(); c.running.Add(-1) == 0 && c.opened.Load() >= mostRequests {
			c.fail(errReplaced)
		}
	}
}

func (n *Node) allConns() []*conn { return n.connsWhere(func(*conn) bool { return true }) }

func (n *Node) connsWhere(is func(*conn) bool) (some []*conn) {
	n.mu.Lock()
	defer n.mu.Unlock()
	for _, conns := range n.conns {
		for _, c := range conns {
			if is(c) {
				some = append(some, c)
			}
		}
	}
	return some
}

// adopt starts calling on a new connection, and returns the one to use: an
// older one wins if it has been heard from lately.
func (n *Node) adopt(c *conn, bulk bool) (*conn, error) {
	if err := n.startClient(c); err != nil {
		return nil, err
	}
	if err := n.register(c); err != nil {
		return nil, err
	}
	r := route{c.peer.ID, bulk}
	n.mu.Lock()
	winner, loser := c, n.routes[r]
	if loser != nil && !c.attended && (r.to == n.self.ID() || !loser.line.abandonIfStale(loser.staleAfter())) {
		winner, loser = loser, c
	} else if c.ctx.Err() == nil {
		n.routes[r] = c
	}
	n.mu.Unlock()
	if loser != nil {
		loser.fail(errReplaced)
	}
	return winner, nil
}

// pooled returns the connection that leads to a target, or nil.
func (n *Node) pooled(to Target, bulk bool) *conn {
	n.mu.Lock()
	defer n.mu.Unlock()
	if !to.ID.IsZero() {
		return n.routes[route{to.ID, bulk}]
	}
	for r, c := range n.routes {
		if r.bulk == bulk && c.addr != "" && c.addr == to.Addr {
			return c
		}
	}
	return nil
}

// separate reports whether bulk streams to a target get their own connection.
// A boat's link is its bottleneck, so there a second one would only compete.
func (n *Node) separate(to Target) bool {
	_, listed := n.rosters.Roster().Station(to.ID)
	return listed && n.self.Role() == member.Station && to.ID != n.self.ID()
}

// connect returns a connection to a target, and whether it is an old one.
func (n *Node) connect(ctx context.Context, to Target, bulk bool) (c *conn, reused bool, err error) {
	if err := n.stopped(); err != nil {
		return nil, false, err
	}
	if ctx.Err() != nil {
		return nil, false, context.Cause(ctx)
	}
	bulk = bulk && n.separate(to)
	if c := n.pooled(to, bulk); c != nil {
		n.doubt(c)
		return c, true, nil
	}
	if to.ID == n.self.ID() {
		c, err = n.loopBack()
	} else {
		c, err = n.dial(ctx, to, bulk)
	}
	return c, false, err
}

// loopBack connects this node to itself in memory, so that its own calls meet
// exactly the limits and errors that others' do.
func (n *Node) loopBack() (*conn, error) {
	n.looping.Lock()
	defer n.looping.Unlock()
	if c := n.pooled(Target{ID: n.self.ID()}, false); c != nil {
		return c, nil
	}
	self := peer{n.self.Member(), n.self.Credential()}
	a, b := net.Pipe()
	near, far := newLine(a), newLine(b)
	n.startServer(n.newConn(far, far, self, 0))
	return n.adopt(n.newConn(near, near, self, 0), false)
}

// Connect makes sure that there is a connection to a target, and says who is
// there. It costs no round trip if there was one, so it doesn't prove that the
// peer is still up, or that it accepts this member: the first stream does.
func (n *Node) Connect(ctx context.Context, to Target) (member.Member, error) {
	c, _, err := n.connect(ctx, to, false)
	if err != nil {
		return member.Member{}, err
	}
	return c.peer.Member, nil
}

// Alias notes another address at which a member has answered. Another member may come to have it.
func (n *Node) Alias(id member.ID, addr string) {
	n.mu.Lock()
	defer n.mu.Unlock()
	all := append(without(n.aliases[id], addr), addr)
	n.aliases[id] = all[max(len(all)-maxAliases, 0):]
}

// Gateway is Alias for the address by which the user knows a station, and the roster doesn't.
func (n *Node) Gateway(station member.ID, addr string) {
	n.Alias(station, addr)
	n.gateways.Store(station, addr)
}

// IsStationAddress reports whether the roster has a station at addr, or that is the gateway of one.
func (n *Node) IsStationAddress(addr string) bool {
	return slices.ContainsFunc(n.rosters.Roster().Stations(), func(s member.Entry) bool {
		gateway, _ := n.gateways.Load(s.ID)
		return s.Addr == addr || gateway == addr
	})
}

// addresses lists where a target may be.
func (n *Node) addresses(to Target) ([]string, error) {
	listed, _ := n.rosters.Roster().Station(to.ID)
	n.mu.Lock()
	all := append([]string{to.Addr, listed.Addr}, n.aliases[to.ID]...)
	n.mu.Unlock()
	slices.Sort(all)
	if all = without(slices.Compact(all), ""); len(all) == 0 {
		return nil, op.Unreachable("no address is known for peer %s", to.ID)
	}
	return all, nil
}
