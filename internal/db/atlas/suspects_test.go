package atlas_test

import (
	"fmt"
	"testing"

	"tidewater/internal/db/atlas"
	. "tidewater/internal/db/atlas/atlastest"
	"tidewater/internal/db/view"
)

func TestCountingABoatsConflictsDoesNotReadThoseOfOthers(t *testing.T) {
	for _, edits := range []int{2, atlas.LookupKeys + 1} {
		sea := NewSea(t, 14)
		station, boat := sea.Add(), sea.Add()
		empty := station.Head()
		puts := func(n, step int, value string) (lines []string) {
			for i := range n {
				lines = append(lines, Put(fmt.Sprintf("r%05d", i*step), `"x":`+value))
			}
			return lines
		}
		const others = 5000
		for _, value := range []string{"1", "2"} {
			Must(station.Commit(ctx, Lines(puts(others, 1, value)...), &empty, ""))
		}
		step, want := others-1, int64(2)
		if edits > 2 {
			step, want = 1, others
		}
		boat.CommitLines(puts(edits, step, "3")...)
		_, parts, err := boat.Commits.Outgoing(ctx)
		Check(t, err)
		root := station.Settle(boat.Head())
		before := boat.Fetched.Load()
		var suspects view.Suspects
		boat.Views.Suspect(ctx, &suspects, parts)
		count, _, err := boat.Views.ConflictsAmong(ctx, root.Hash, suspects)
		if fetched := boat.Fetched.Load() - before; err != nil || count != want || edits == 2 && fetched > 12 {
			t.Errorf("of %d edits, it fetches %d chunks and counts %d conflicts: %v", edits, fetched, count, err)
		}
	}
}
