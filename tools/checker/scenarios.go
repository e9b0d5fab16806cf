//go:build linux

package main

import (
	"errors"
	"slices"
	"sync"

	"tidewater/tools/checker/traffic"
	"tidewater/tools/internal/fleet"
)

// A scenario is a fault through which something in particular must keep working.
type scenario struct {
	name      string
	needsRoot bool
	play      func(*blow)
}

func scenarios() []scenario {
	return []scenario{
		{"two-down", false, (*blow).twoDown},
		{"site-down", false, (*blow).siteDown},
		{"mid-burst", false, (*blow).midBurst},
		{"vanish", false, (*blow).vanish},
		{"copied-boat", false, (*blow).copiedBoat},
		{"retire", false, (*blow).retireSelf},
		{"revoke", false, (*blow).revoke},
		{"split", true, (*blow).split},
		{"offline", true, (*blow).offline},
		{"blackout", true, (*blow).blackout},
	}
}

// calm holds the traffic until all is settled and has its three copies.
func (r *rig) calm() (resume func()) {
	defer r.hush()()
	resume = r.traffic.Hold()
	ok := r.traffic.Deliver()
	if ok && r.flipped {
		r.traffic.Repair() // the scrub would take its time
	}
	if !ok || !r.traffic.AwaitCopies() {
		r.abort(errors.New("the fleet didn't recover between faults"))
	}
	if r.traffic.Forgetful {
		r.traffic.Tag(shuffled(r.rng, r.machines)[0].client)
	}
	r.fragile, r.flipped = false, false
	return resume
}

// mend makes it safe for a station to lose its data.
func (r *rig) mend() {
	if r.fragile {
		r.calm()()
	}
}

func (b *blow) draw(role string) []*machine {
	return slices.DeleteFunc(shuffled(b.dice, b.machines), func(m *machine) bool { return m.server.Role != role })
}

// coordinatorFirst draws the stations, half the time with the coordinator in front.
func (b *blow) coordinatorFirst() []*machine {
	stations := b.draw(fleet.Station)
	if b.dice.IntN(2) == 0 {
		i := slices.Index(stations, b.coordinator())
		stations[0], stations[i] = stations[i], stations[0]
	}
	return stations
}

func (b *blow) twoDown() {
	b.outage(b.calm(), b.coordinatorFirst()[:2], "only two stations are down")
}

func (b *blow) siteDown() {
	resume, stations := b.calm(), b.coordinatorFirst()
	site := stations[0].server.Site
	b.outage(resume, slices.DeleteFunc(stations, func(m *machine) bool { return m.server.Site != site }), "only one site is down")
}

func (b *blow) midBurst() {
	b.mend()
	stations := b.coordinatorFirst()
	b.outage(func() {}, stations[:(len(stations)+9)/10], "only a tenth of the stations are down")
}

// outage takes stations down, by death or by silence, and has every boat make a port call.
func (b *blow) outage(resume func(), stations []*machine, why string) {
	for _, m := range stations {
		if b.dice.IntN(3) == 0 {
			b.note("%s paused", m.name)
			defer m.freeze()()
		} else {
			b.note("%s killed", m.name)
			b.crash(m)
			defer b.start(m)
		}
	}
	resume()
	b.eachBoat(b.traffic.FreshPortCall, why)
}

func (b *blow) portCalls(why string, except ...*machine) {
	b.eachBoat(b.traffic.PortCall, why, except...)
}

func (b *blow) eachBoat(call func(*traffic.Peer, string), why string, except ...*machine) {
	var wg sync.WaitGroup
	for _, m := range b.draw(fleet.Boat) {
		if !slices.Contains(except, m) {
			wg.Go(func() { call(m.client, why) })
		}
	}
	wg.Wait()
}

// split parts one site and a boat from the rest, until each side has settled commits that the
// other lacks. Most other partitions heal before the smaller side gives up on the witnesses.
func (b *blow) split() {
	resume, station, boats := b.calm(), b.coordinatorFirst()[0], b.draw(fleet.Boat)
	inside := b.site(station)
	inside[boats[0].addr] = true
	b.note("%s and %s from the rest", station.server.Site, boats[0].name)
	defer b.part(inside)()
	resume()
	for range 2 {
		b.traffic.PortCall(boats[1].client, "only one site is out of reach")
		b.traffic.Put(boats[0].client, "")
		b.traffic.Try(boats[0].client, 10*traffic.Brief, "sync", "--json", "--peer="+station.server.Listen)
	}
}

// vanish loses a boat and the station that it just handed over to, and replaces both. The
// coordinator is paused meanwhile, so that the commits are unlikely to have settled.
func (b *blow) vanish() {
	b.mend()
	coordinator, boat := b.coordinator(), b.draw(fleet.Boat)[0]
	station := slices.DeleteFunc(b.draw(fleet.Station), func(m *machine) bool { return m == b.machines[0] || m == coordinator })[0]
	thaw := coordinator.freeze()
	b.traffic.Put(boat.client, "")
	b.traffic.Try(boat.client, traffic.Brief, "sync", "--json", "--peer="+station.server.Listen)
	b.note("%s and %s", boat.name, station.name)
	b.discard(boat)
	b.discard(station)
	thaw()
	b.replace(station)
	b.traffic.Drive(b.enrol(fleet.Boat, "").client)
}

// replace has the boats call while a station is lost, and then retires it and enrols another.
func (b *blow) replace(station *machine) {
	b.fragile = true
	b.portCalls("only one station is lost")
	b.traffic.Must(b.machines[0].client, "this peer holds the atlas key", "retire", station.id)
	b.traffic.Drive(b.enrol(fleet.Station, station.server.Site).client)
}

// recompute has the root made again from all commits, amid mixed faults. If those stop the command, it is repeated.
func (b *blow) recompute() {
	station := b.coordinatorFirst()[0]
	b.note("on %s", station.name)
	var wg sync.WaitGroup
	done, delay := false, between(b.dice, 0, 1000)
	wg.Go(func() { b.sleep(delay); done = b.traffic.Recompute(station.client, "", func() {}) != "" })
	b.meanwhile()
	if wg.Wait(); !done {
		b.traffic.Recompute(station.client, "the faults are over", func() {})
	}
	b.portCalls("the root has been recomputed")
}

// copiedBoat copies a boat's folder, pending commits and all. Both copies then sail on.
func (b *blow) copiedBoat() {
	original, twin := b.draw(fleet.Boat)[0], b.newMachine(fleet.Boat, "")
	b.note("%s as %s", original.name, twin.name)
	b.crash(original)
	b.must(twin.disk.restore(original.disk.folder()))
	b.start(original)
	b.launch(twin)
	b.traffic.Drive(twin.client)
}

// offline has a boat work on kept records with its link cut, across a loss of power.
func (b *blow) offline() {
	defer b.traffic.Hold()() // or its client might release them
	boat := b.draw(fleet.Boat)[0]
	if !b.traffic.KeepHot(boat.client) {
		return
	}
	b.note("%s", boat.name)
	boat.port.Cut(true)
	defer boat.port.Cut(false)
	b.traffic.WorkOffline(boat.client)
	b.blackOut(boat)
	b.start(boat)
	b.traffic.WorkOffline(boat.client)
}

// blackout cuts the power of every machine at the same moment, under load.
func (b *blow) blackout() {
	b.note("of all %d machines", len(b.machines))
	all := func(step func(*machine)) {
		var wg sync.WaitGroup
		for _, m := range b.machines {
			wg.Go(func() { step(m) })
		}
		wg.Wait()
	}
	all(b.blackOut)
	b.must(resetVolatile())
	all(func(m *machine) { m.port.Cut(false); b.start(m) })
}
