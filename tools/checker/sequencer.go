//go:build linux

package main

import (
	"net/netip"
	"slices"

	"tidewater/tools/internal/fleet"
)

// sequencerFaults leave the sequencer running and in reach of most stations. Each lasts until some calls have got fresh roots.
func sequencerFaults() []scenario {
	return []scenario{
		{"sequencer-hung", true, (*blow).hangSequencer},
		{"sequencer-hidden", true, (*blow).hideSequencer},
	}
}

func (b *blow) stationsBut(m *machine) []*machine {
	return slices.DeleteFunc(b.draw(fleet.Station), func(other *machine) bool { return other == m })
}

// hangSequencer makes every write to the sequencer's disk wait.
func (b *blow) hangSequencer() {
	resume, sequencer := b.calm(), b.coordinator()
	resume()
	defer b.traffic.Alone(sequencer.client)() // its own commands would hang with the disk
	b.note("%s", sequencer.name)
	if err := command("fsfreeze", "--freeze", sequencer.disk.mount); err != nil {
		b.abort(err)
		return
	}
	defer command("fsfreeze", "--unfreeze", sequencer.disk.mount)
	b.callsAt(b.stationsBut(sequencer)[0], "only the sequencer's disk hangs")
}

// hideSequencer cuts the link between the sequencer and one other station.
func (b *blow) hideSequencer() {
	resume, sequencer := b.calm(), b.coordinator()
	station := b.stationsBut(sequencer)[0]
	b.note("%s from %s", sequencer.name, station.name)
	pair := addresses([]*machine{sequencer, station})
	defer b.lose(func(from, to netip.Addr) bool { return from != to && pair[from] && pair[to] })()
	resume()
	b.callsAt(station, "only one link is cut")
}

// callsAt has a station sync its own commits. Unlike a boat, it can't try another.
func (b *blow) callsAt(station *machine, why string) {
	for range 3 {
		b.traffic.FreshPortCall(station.client, why)
	}
}
