package tidewater

import (
	"fmt"
	"slices"
	"testing"

	"tidewater/internal/model/history"
	"tidewater/internal/store/chunk"
	"tidewater/internal/store/prolly"
)

func (p *testPeer) segmentsOf(root string) []prolly.Subtree {
	reader := p.db.Merger().Reader
	return must(prolly.Segments(patient, reader, must(history.LoadRoot(patient, reader, must(chunk.ParseHash(root)))).Top, nil))
}

// More roots share the segment than are tried as a replay's base, and the head has replaced it.
func TestASegmentThatManyRootsShareIsReplayedFromBeforeTheOldest(t *testing.T) {
	t.Parallel()
	loseASharedSegment(t, 4)
}

// With so many segments, the roots also share the node of the top tree that lists it.
func TestASegmentUnderANodeThatManyRootsShareIsReplayedFromBeforeTheOldest(t *testing.T) {
	t.Parallel()
	loseASharedSegment(t, 2)
}

func loseASharedSegment(t *testing.T, segmentBits int) {
	f := newFleet(t, 1, segmentBits)
	f.load(100)
	only := f.stations[0]
	roots := []string{only.rewrite(100, 1)}
	for n := range 70 {
		only.commit(fmt.Sprintf(`{"op":"put","doc":{"occurrenceID":"z","count":%d}}`, n))
		roots = append(roots, only.sync().Root)
	}
	head := only.rewrite(100, 2)
	f.awaitAllCopies()
	want := only.all(roots[35])
	first, last := only.segmentsOf(roots[0]), only.segmentsOf(roots[70])
	lost := first[0].Hash
	isLost := func(seg prolly.Subtree) bool { return seg.Hash == lost }
	if !slices.ContainsFunc(last, isLost) || slices.ContainsFunc(only.segmentsOf(head), isLost) {
		t.Fatal("the segment is not one that only the older roots share")
	}
	only.reopen(only.options(), func() { only.corrupt(map[chunk.Hash]bool{lost: true}) })
	_, _ = chunk.GetOne(patient, only.store, lost)
	f.awaitAllCopies()
	only.shows(roots[35], want)
	if replays, rebuilds := f.total("tidewater_replays_total"), f.total("tidewater_rebuilds_total"); replays == 0 || rebuilds > 0 {
		t.Errorf("it took %v replays, and %v rebuilds from all commits", replays, rebuilds)
	}
}
