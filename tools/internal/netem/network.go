//go:build linux

// Package netem joins network namespaces through emulated links, packet by packet, so that
// the kernel's own TCP meets the delay, the queue and the loss. It needs root and ip(8),
// but no queueing discipline of the kernel's.
//
// Every machine has one TUN device. A packet crosses the sender's link, the distance
// between the two machines, and the receiver's link.
package netem

import (
	"net/netip"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sys/unix"
)

// A Network forwards IPv4 packets between its ports. The zero value is an empty network.
type Network struct {
	mu       sync.RWMutex
	ports    map[netip.Addr]*Port
	gateway  *Port
	distance func(a, b netip.Addr) time.Duration
	inside   map[netip.Addr]bool // one side of a partition
	pumps    [maxPumps]pump
	attached int // ports so far, to deal them out to the pumps
}

// SetDistance sets the round trip between any two addresses, on top of their own links'.
func (n *Network) SetDistance(roundTrip func(a, b netip.Addr) time.Duration) {
	n.mu.Lock()
	defer n.mu.Unlock()
	n.distance = roundTrip
}

// Partition drops what is sent between some addresses and all others. Nil heals it.
func (n *Network) Partition(inside map[netip.Addr]bool) {
	n.mu.Lock()
	defer n.mu.Unlock()
	n.inside = inside
}

// SetGateway sends p the packets for addresses that no port has.
func (n *Network) SetGateway(p *Port) {
	n.mu.Lock()
	defer n.mu.Unlock()
	n.gateway = p
}

func (n *Network) route(from, to netip.Addr) (*Port, time.Duration) {
	n.mu.RLock()
	defer n.mu.RUnlock()
	if n.inside[from] != n.inside[to] {
		return nil, 0
	}
	p := n.ports[to]
	if p == nil {
		p = n.gateway
	}
	if n.distance == nil {
		return p, 0
	}
	return p, n.distance(from, to) / 2
}

// A Port is one machine's connection to a network.
type Port struct {
	Addr netip.Addr

	network  *Network
	pump     *pump
	tun      *TUN
	link     atomic.Pointer[Link]
	cut      atomic.Bool
	up, down direction
	arrivals timetable
}

// Attach connects a device whose address is addr. The port owns the device.
func (n *Network) Attach(tun *TUN, addr netip.Addr, link Link) *Port {
	p := &Port{Addr: addr, network: n, tun: tun}
	p.setLink(link)
	n.mu.Lock()
	if n.ports == nil {
		n.ports = map[netip.Addr]*Port{}
	}
	n.ports[addr] = p
	p.pump = &n.pumps[n.attached%pumpCount()]
	n.attached++
	n.mu.Unlock()
	p.pump.add(p)
	return p
}

// Throttle replaces the link by one that is Limited, until heal. Packets in flight arrive as they would have.
func (p *Port) Throttle(mbit float64) (heal func()) { return p.Replace(Limited(mbit)) }

// Replace is Throttle for any link.
func (p *Port) Replace(link Link) (restore func()) {
	old := *p.link.Load()
	p.setLink(link)
	return func() { p.setLink(old) }
}

func (p *Port) setLink(link Link) {
	p.link.Store(&link)
	p.up.configure(link, link.Up)
	p.down.configure(link, link.Down)
}

// Cut cuts or restores the link. A cut drops packets silently, those in flight too.
func (p *Port) Cut(cut bool) { p.cut.Store(cut) }

// Traffic returns the totals so far.
func (p *Port) Traffic() Traffic { return Traffic{Up: p.up.totals(), Down: p.down.totals()} }

// Close disconnects the port and removes its device.
func (p *Port) Close() error {
	p.network.mu.Lock()
	delete(p.network.ports, p.Addr)
	p.network.mu.Unlock()
	p.pump.remove(p)
	return p.tun.Close()
}

// forward sends on what the machine has sent. It keeps no part of f.
func (p *Port) forward(f frame) {
	if !f.isIPv4() {
		return
	}
	to, distance := p.network.route(p.Addr, f.destination())
	if to == nil || to.link.Load().NAT && f.opensConnection() {
		return
	}
	now := time.Now()
	send := func(f frame) {
		now = now.Add(time.Nanosecond) // equal times could be delivered in either order
		p.send(f, to, now, distance)
	}
	if p.link.Load().shaped() || to.link.Load().shaped() {
		f.split(send)
	} else {
		send(f.clone()) // nothing treats its packets differently, so a burst costs one write
	}
}

// send either drops a frame or gives it a time of arrival.
func (p *Port) send(f frame, to *Port, now time.Time, distance time.Duration) {
	at, ok := p.up.admit(f.size(), now, p.cut.Load())
	if !ok {
		return
	}
	if at, ok = to.down.admit(f.size(), at, to.cut.Load()); ok {
		to.arrivals.add(arrival{f, p, at.Add(p.link.Load().RTT/2 + distance + to.link.Load().RTT/2)})
	}
}

func (p *Port) deliver(a arrival) {
	size := a.frame.size()
	if a.from.up.arrive(size, a.from.cut.Load()) && p.down.arrive(size, p.cut.Load()) {
		unix.Write(p.tun.fd, a.frame) // fails only if the device is down, which is loss like any other
	}
}
