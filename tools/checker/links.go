//go:build linux

package main

import (
	"math/rand/v2"
	"net/netip"
	"time"

	"tidewater/tools/checker/traffic"
)

// side draws some machines, the victim among them: its whole site, or any.
func (b *blow) side() (inside map[netip.Addr]bool, names []string) {
	inside = map[netip.Addr]bool{}
	bySite := b.dice.IntN(3) == 0 && b.victim.client.Station
	for _, m := range b.machines {
		in := b.dice.IntN(5) < 2
		if bySite && m.client.Station {
			in = m.server.Site == b.victim.server.Site
		}
		if in || m == b.victim {
			inside[m.addr], names = true, append(names, m.name)
		}
	}
	return inside, names
}

// lose loses the packets that pass the test, until heal.
func (r *rig) lose(test func(from, to netip.Addr) bool) (heal func()) {
	return r.network.impose(func(from, to netip.Addr) time.Duration {
		if test(from, to) {
			return lost
		}
		return 0
	})
}

// part parts some machines from the rest, until heal.
func (r *rig) part(inside map[netip.Addr]bool) (heal func()) {
	return r.lose(func(from, to netip.Addr) bool { return inside[from] != inside[to] })
}

func addresses(machines []*machine) map[netip.Addr]bool {
	inside := map[netip.Addr]bool{}
	for _, m := range machines {
		inside[m.addr] = true
	}
	return inside
}

// halves parts one station of each site from the rest, so that some segments have no custodian
// on the victim's side. It lasts until the victim's sync has ended, which it must do by itself.
func (b *blow) halves() {
	far, sites := []*machine{}, map[string]bool{}
	for _, m := range shuffled(b.dice, b.machines) {
		if m.client.Station && m != b.victim && !sites[m.server.Site] {
			far, sites[m.server.Site] = append(far, m), true
		}
	}
	b.note("with %s on the near side", b.victim.name)
	defer b.part(addresses(far))()
	b.traffic.Put(b.victim.client, "")
	b.traffic.Try(b.victim.client, traffic.Brief, "sync", "--json")
}

// drop loses the packets that pass the test, for a while.
func (b *blow) drop(test func(from, to netip.Addr) bool) {
	defer b.lose(test)()
	b.last()
	b.last()
}

func (b *blow) partition() {
	inside, names := b.side()
	b.note("%v from the rest", names)
	b.drop(func(from, to netip.Addr) bool { return inside[from] != inside[to] })
}

func (b *blow) oneWay() {
	inside, names := b.side()
	b.note("%v hear the rest, but aren't heard", names)
	b.drop(func(from, to netip.Addr) bool { return inside[from] && !inside[to] })
}

// cutOff parts the victim from some others, while third parties still reach both.
func (b *blow) cutOff() {
	inside, names := b.side()
	b.note("%s reaches only %v", b.victim.name, names)
	b.drop(func(from, to netip.Addr) bool {
		return from == b.victim.addr && !inside[to] || to == b.victim.addr && !inside[from]
	})
}

func (b *blow) loss() {
	inside, names := b.side()
	percent := 2 + b.dice.IntN(30)
	b.note("of %d%% at %v", percent, names)
	b.drop(func(from, to netip.Addr) bool { return (inside[from] || inside[to]) && rand.IntN(100) < percent })
}

// stall holds the victim's packets, and delivers them all at once, long out of date.
func (b *blow) stall() {
	length := between(b.dice, 1000, 6000)
	b.note("%s for %v", b.victim.name, length)
	end := time.Now().Add(length)
	defer b.network.impose(func(from, to netip.Addr) time.Duration {
		if from == b.victim.addr || to == b.victim.addr {
			return max(0, time.Until(end))
		}
		return 0
	})()
	b.sleep(length)
}
