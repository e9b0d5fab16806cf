package link

import (
	"cmp"
	"fmt"
	"net"
	"net/netip"
	"slices"
	"time"

	"tidewater/internal/net/member"
)

// localRTT is more than the best round trip of any Wi-Fi, and less than that of a tunnel over a satellite or a mobile
// network, whose device may look like a LAN's.
const localRTT = 20 * time.Millisecond

// LocalIP returns the address of a member whose connections all stay on this machine's own networks, where bytes are free.
// It returns nil for any other, and for all while there is a Limit, which counts every socket.
func (n *Node) LocalIP(id member.ID) (ip net.IP) {
	if n.Limited() {
		return nil
	}
	lans := findLANs(lanFlags)
	for _, c := range n.connsWhere(func(c *conn) bool { return c.peer.ID == id }) {
		l := c.socket()
		if l == nil {
			return nil
		}
		from, ok := l.RemoteAddr().(*net.TCPAddr)
		if !ok || !isLocal(lans, from.IP, cmp.Or(leastRTT(l.tcp), c.rtt)) {
			return nil
		}
		ip = from.IP
	}
	return ip
}

func isLocal(lans []lan, ip net.IP, rtt time.Duration) bool {
	return rtt < localRTT && (ip.IsLoopback() || slices.ContainsFunc(lans, func(l lan) bool { return l.Contains(ip) }))
}

func (n *Node) lans() []lan {
	if n.ownLANs != nil {
		return n.ownLANs
	}
	return findLANs(lanFlags)
}

// isWithNeighbour reports whether the other end is a boat on the LAN.
func (c *conn) isWithNeighbour() bool {
	at, err := netip.ParseAddrPort(c.addr)
	onLAN := err == nil && slices.ContainsFunc(c.node.lans(), func(l lan) bool { return l.Contains(at.Addr().AsSlice()) })
	return onLAN && c.peer.Role != member.Station && c.lag() == 0
}

// noteDrop blames the link for a break. One with a neighbour says nothing of the link to the shore, as that boat has more
// likely sailed. If it answers again, it was the Wi-Fi between the two.
func (c *conn) noteDrop() {
	if c.isWithNeighbour() {
		c.node.conditions.neighbours.Store(c.peer.ID, time.Now().Unix())
	} else {
		c.node.conditions.noteDrop(c.peer.ID)
	}
}

// Networks describes the local networks. It changes when the machine joins or leaves one.
func Networks() (all string) {
	for _, l := range localNetworks() {
		all += fmt.Sprintln(l.Index, l.Flags, l.IP)
	}
	return all
}
