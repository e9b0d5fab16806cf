package exchange

import (
	"testing"

	"tidewater/internal/net/member"
)

func TestABoatLeavesTheSequencerOfALargeFleetAloneIfItCan(t *testing.T) {
	sh := newShore(t, member.SmallFleet+1, 1, 1, 1)
	first := sh.station(sh.rosters.Roster().Succession()[0])
	if must(sh.boatAt(first).Nearest(patient)) == first.Self.ID() {
		t.Error("the boat stays at the sequencer")
	}
	for _, x := range sh.stations {
		if x != first {
			x.Node.Close()
		}
	}
	if must(sh.boatAt(first).Nearest(patient)) != first.Self.ID() {
		t.Error("the boat doesn't take the only station in reach")
	}
}

func TestABoatStaysAtTheSequencerOfASmallFleet(t *testing.T) {
	sh := newShore(t, 4, 1, 1, 1)
	first := sh.station(sh.rosters.Roster().Succession()[0])
	if must(sh.boatAt(first).Nearest(patient)) != first.Self.ID() {
		t.Error("the boat has left a station that it was connected to")
	}
}
