//go:build linux

package main

import (
	"slices"
	"sync"
	"time"

	"tidewater/tools/checker/traffic"
	"tidewater/tools/internal/fleet"
)

// visits are short scenarios that end every run. Each has a new member, which holds nothing
// yet and does only what the scenario tells it to.
func visits() []scenario {
	return []scenario{
		{"roles", false, (*blow).roles},
		{"at-anchor", false, (*blow).atAnchor},
		{"full-query", true, (*blow).fullQuery},
		{"late-tag", true, (*blow).lateTag},
		{"tour", false, (*blow).tour},
		{"next-leg", true, (*blow).nextLeg},
		{"sail", false, (*blow).sail}, // last, as it loses a station
	}
}

const undisturbed = "no other fault is in force"

// visitor enrols a member that syncs only when it is told to, and that no boat swaps with.
func (b *blow) visitor(role string) *machine {
	m := b.newMachine(role, "")
	m.server.Manual, m.client.Addr = true, ""
	b.join(m)
	return m
}

// steady keeps the newest root from being collected, where old ones soon are.
func (b *blow) steady() (resume func()) {
	if !b.traffic.Forgetful {
		return func() {}
	}
	resume = b.traffic.Hold()
	b.traffic.Deliver()
	return resume
}

// roles has a reader read and try to write, and somebody else try its token.
func (b *blow) roles() {
	defer b.steady()()
	reader, thief := b.visitor("reader"), b.newMachine("reader", "")
	defer b.discard(reader)
	b.traffic.WriteInVain(reader.client, "this peer is a reader")
	b.traffic.Must(reader.client, undisturbed, "sync", "--json")
	b.traffic.Read(reader.client, undisturbed, 1)
	thief.open()
	b.traffic.MustNot(thief.client, "the token has been used", "join", reader.token, "--peer="+b.draw(fleet.Station)[0].server.Listen)
	b.dismantle(thief)
}

// atAnchor has a boat hold the only copy of a commit, which others must be able to read. Its
// head must stay where it is meanwhile, whatever it does short of a commit or a sync.
func (b *blow) atAnchor() {
	defer b.steady()()
	other := b.draw(fleet.Boat)[0]
	boat := b.visitor(fleet.Boat)
	defer b.discard(boat)
	b.traffic.Must(boat.client, undisturbed, "sync", "--json")
	b.traffic.LieAtAnchor(boat.client, other.client, b.draw(fleet.Station)[0].client)
	b.traffic.Must(boat.client, undisturbed, "sync", "--json")
}

// fullQuery reads what a boat and a station don't hold, and have no room for.
func (b *blow) fullQuery() {
	defer b.steady()()
	boat := b.visitor(fleet.Boat)
	defer b.discard(boat)
	b.traffic.Must(boat.client, undisturbed, "sync", "--json")
	for _, m := range []*machine{boat, b.draw(fleet.Station)[0]} {
		b.note("%s", m.name)
		free, err := m.disk.fill(int64(b.dice.IntN(2) * b.dice.IntN(200_000)))
		if b.must(err); err == nil {
			b.traffic.Read(m.client, "a query needs no room on the disk", 2)
			b.must(free())
		}
	}
	b.traffic.PortCall(boat.client, "there is room again")
}

func (b *blow) tour() {
	defer b.steady()()
	boat := b.visitor(fleet.Boat)
	defer b.discard(boat)
	b.traffic.Must(boat.client, undisturbed, "sync", "--json")
	b.traffic.Tour(boat.client, undisturbed)
}

// nextLeg syncs with a filter, and makes that query with the link cut.
func (b *blow) nextLeg() {
	defer b.steady()()
	boat := b.visitor(fleet.Boat)
	defer b.discard(boat)
	b.traffic.Must(boat.client, undisturbed, "sync", "--json")
	for range 2 {
		query := b.traffic.FetchAhead(boat.client, undisturbed)
		boat.port.Cut(true)
		query()
		boat.port.Cut(false)
	}
}

// sail loses a boat and its station the moment that sync --no-wait has exited. The sequencer is
// paused meanwhile, so that the commits have not settled. No other boat has them.
func (b *blow) sail() {
	b.mend()
	boat, sequencer := b.visitor(fleet.Boat), b.coordinator()
	station := slices.DeleteFunc(b.draw(fleet.Station), func(m *machine) bool { return m == b.machines[0] || m == sequencer })[0]
	commit := b.traffic.Stock(boat.client, b.empty, []int{1, 300, b.large}[b.dice.IntN(3)])
	thaw := sequencer.freeze()
	b.traffic.Sail(boat.client, station.client, commit, "only one station is paused", func() { b.discard(station) })
	b.note("%s and %s", boat.name, station.name)
	b.discard(boat)
	thaw()
	b.replace(station)
}

// lateTag tags a root at sea, and lets the stations collect it before they hear of that.
func (b *blow) lateTag() {
	if !b.traffic.Forgetful {
		return
	}
	boat := b.visitor(fleet.Boat)
	defer b.discard(boat)
	root := b.traffic.Must(boat.client, undisturbed, "sync", "--json").Report().Root
	b.note("%s", boat.name)
	boat.port.Cut(true)
	var wg sync.WaitGroup
	wg.Go(func() { b.traffic.Must(boat.client, "a tag needs no link", "tag", traffic.LateTag, root) })
	b.portCalls(undisturbed, boat)
	b.sleep(boat.server.Retention + time.Second)
	wg.Wait()
	b.traffic.Collect()
	boat.port.Cut(false)
	b.traffic.ClaimLate(boat.client, root)
}
