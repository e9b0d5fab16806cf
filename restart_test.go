package tidewater

import (
	"slices"
	"testing"
	"time"

	"tidewater/internal/store/prolly"
)

// When all stations start together, each has just failed to dial those that were a moment later.
func TestAStationThatHasJustStartedIsAskedForItsSegments(t *testing.T) {
	t.Parallel()
	f := newFleet(t, 4, 4)
	f.load(100)
	f.awaitAllCopies()
	var segments []prolly.Subtree
	for _, s := range slices.Repeat(f.stations, 5) { // a ping may clear the failure at any moment
		segments = must(prolly.Segments(patient, s.db.Merger().Reader, s.workingStation().Head().Top, nil))
		for _, other := range f.stations {
			s.x.Health.Failed(other.self.ID())
		}
		if lost := s.workingStation().Custody().Locate(patient, segments); len(lost) > 0 {
			t.Fatalf("%d segments count as lost, though all stations are up", len(lost))
		}
	}

	// Nor is a station too hasty if the others can't be dialled yet. It waits for seconds only, and a busy machine may stand still for those.
	early := f.stations[slices.IndexFunc(f.stations, func(s *testPeer) bool {
		return slices.ContainsFunc(segments, func(seg prolly.Subtree) bool { return !s.workingStation().Custody().HoldsWhole(seg.Hash) })
	})]
	for range 8 {
		f.cutOff(true)
		early.reopen(early.options())
		lost := make(chan int)
		go func() { lost <- len(early.workingStation().Custody().Locate(patient, segments)) }()
		time.Sleep(300 * time.Millisecond)
		if f.cutOff(false); <-lost == 0 {
			return
		}
	}
	t.Error("segments count as lost every time, though their holders are only a moment late")
}
