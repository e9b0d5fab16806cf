package atlas

import (
	"fmt"
	"testing"
)

func TestCountingABoatsConflictsDoesNotReadThoseOfOthers(t *testing.T) {
	for _, edits := range []int{2, lookupKeys + 1} {
		sea := newSea(t, 14)
		station, boat := sea.add(), sea.add()
		empty := station.Head()
		puts := func(n, step int, value string) (lines []string) {
			for i := range n {
				lines = append(lines, put(fmt.Sprintf("r%05d", i*step), `"x":`+value))
			}
			return lines
		}
		const others = 5000
		for _, value := range []string{"1", "2"} {
			must(station.Commit(ctx, lines(puts(others, 1, value)...), &empty, ""))
		}
		step, want := others-1, int64(2)
		if edits > 2 {
			step, want = 1, others
		}
		boat.commit(puts(edits, step, "3")...)
		_, parts, err := boat.Outgoing(ctx)
		check(t, err)
		root := station.settle(boat.Head())
		before := boat.fetched.Load()
		var suspects Suspects
		boat.Suspect(ctx, &suspects, parts)
		count, _, err := boat.ConflictsAmong(ctx, root.Hash, suspects)
		if fetched := boat.fetched.Load() - before; err != nil || count != want || edits == 2 && fetched > 12 {
			t.Errorf("of %d edits, it fetches %d chunks and counts %d conflicts: %v", edits, fetched, count, err)
		}
	}
}
