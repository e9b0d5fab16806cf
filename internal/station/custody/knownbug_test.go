package custody

import (
	"fmt"
	"testing"
	"time"

	"tidewater/internal/merge/fetch"
	"tidewater/internal/station/custody/marks"
	"tidewater/internal/store/chunk"
	"tidewater/internal/store/prolly"
	"tidewater/test/knownbug"
)

// A collection's listing is one of several that follow the number of segments. journal/many-segments.md has the others.
func TestKnownBugAStationsMemoryGrowsWithItsSegments(t *testing.T) {
	knownbug.Expect(t, `a collection holds \d+ bytes for each further segment`, func(t *testing.T) {
		const step = 5000
		store, err := chunk.Open(t.TempDir(), chunk.Options{Small: true})
		if err != nil {
			t.Fatal(err)
		}
		defer store.Close()
		cu := &prover{base: &base{Marks: marks.New(store), host: headsHost{}, store: store, reader: fetch.Reader{Store: store}}}
		var held [2]int64
		for round := range held {
			segments := make([]prolly.Subtree, step)
			for i := range segments {
				segments[i].Hash = chunk.Sum(fmt.Append(nil, round, i))
			}
			if err := cu.MarkWhole(segments); err != nil {
				t.Fatal(err)
			}
			l, err := cu.list(t.Context(), nil, skipNothing, func() {})
			if err != nil {
				t.Fatal(err)
			}
			held[round] = int64(len(l.marked)+len(l.listed)) * int64(len(chunk.Hash{}))
		}
		if each := (held[1] - held[0]) / step; each > 0 {
			t.Errorf("a collection holds %d bytes for each further segment, or more", each)
		}
	})
}

// See journal/bugs/starved-repair-exits-late.md.
func TestKnownBugAStarvedRepairExitsLate(t *testing.T) {
	knownbug.Expect(t, "it took", func(t *testing.T) { checkVainRepairEndsInTime(t, time.Second) })
}
