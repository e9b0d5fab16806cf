package station_test

import (
	"slices"
	"testing"

	. "tidewater"
	"tidewater/internal/net/exchange"
	"tidewater/internal/net/member"
	. "tidewater/test/harness"
)

func bench(f *Fleet, slow *TestPeer) {
	for _, s := range f.Stations {
		s.Core().Exchange.Health.SetBench(map[member.ID]exchange.Handicap{slow.Core().Self.ID(): exchange.Slow})
	}
}

func TestBenchedStation_isNamedByStatus(t *testing.T) {
	t.Parallel()
	f := NewFleet(t, 2, 5)
	bench(f, f.Stations[1])
	Eventually(t, "the status named it, and no other", func() bool {
		slow := slices.DeleteFunc(Must(f.Stations[0].Status(Patient)).Stations, func(s StationStatus) bool { return !s.Slow })
		return len(slow) == 1 && slow[0].Peer == f.Stations[1].Core().Self.ID().String() && slow[0].Up && slow[0].State == "slow"
	})
}

func TestBenchedStation_servesABoatThatReachesNoOther(t *testing.T) {
	t.Parallel()
	f := NewFleet(t, 1, 8)
	f.Load(200)
	boat := f.Join("boat")
	bench(f, f.Stations[0])
	boat.MustCommit(Put(200))
	root := boat.MustSync().Root
	boat.Shows(root, f.Stations[0].All(root))
}
