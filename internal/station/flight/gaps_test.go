package flight

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"tidewater/internal/merge/settle"
	"tidewater/internal/station/epoch"
	"tidewater/internal/store/chunk"
	"tidewater/internal/store/prolly"
)

// Old segments are cut at random, and in a few places many times over: before, between and after their entries.
func TestGapsHaveNoOldEntriesAndLeaveFewPiecesThatShareALeaf(t *testing.T) {
	dice := rand.New(rand.NewPCG(1, 1))
	key := func(n int) []byte { return fmt.Appendf(nil, "d%05d", n) }
	for range 100 {
		entries := 1 + dice.IntN(1<<dice.IntN(14))
		var nodes chunk.Memory
		var keys, cuts [][]byte
		var changes []prolly.Change
		for n := range entries {
			keys, changes = append(keys, key(n+1)), append(changes, prolly.Change{Key: key(n + 1), Value: []byte("v")})
		}
		whole := prolly.RangeSpan('d')
		old := sure(prolly.BuildSegment(t.Context(), &nodes, &nodes, whole, nil, prolly.Changes(changes)))
		places := []int{0, dice.IntN(entries), entries}
		for _, place := range places {
			for i := range 3 * manyPieces {
				cuts = append(cuts, fmt.Appendf(key(place), ".%02d", i), key(dice.IntN(entries)))
			}
		}
		cuts = settle.SortKeys(append(cuts, whole.Lo, whole.Hi))
		var tasks prolly.TaskList
		for i := range cuts[1:] {
			tasks.Add(prolly.Task{Span: prolly.Span{Lo: cuts[i], Hi: cuts[i+1]}, Old: []prolly.Subtree{old}})
		}
		gaps, splits := epoch.NewBits(tasks.Len()), wideSplits(&tasks)
		if len(splits) != 1 || splits[0].end-splits[0].first != tasks.Len() {
			t.Fatalf("%d pieces are taken for %v", tasks.Len(), splits)
		}
		splits[0].markGaps(t.Context(), &nodes, &tasks, gaps)
		missed := 0 // in a row
		for i := range tasks.Len() {
			switch span := tasks.Span(i); {
			case slices.ContainsFunc(keys, span.Contains):
				if missed = 0; gaps.Has(i) {
					t.Fatalf("%q has old entries, and is taken for a gap", span)
				}
			case gaps.Has(i):
				missed = 0
			default:
				if missed++; missed == manyPieces {
					t.Fatalf("%d pieces up to %q would all fetch the same nodes", missed, span)
				}
			}
		}
	}
}
