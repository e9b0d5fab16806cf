package atlas_test

import (
	"strings"
	"testing"

	. "tidewater/internal/db/atlas/atlastest"
	"tidewater/internal/db/keep"
	"tidewater/internal/db/view"
	"tidewater/internal/model/history"
	"tidewater/internal/store/chunk"
)

func TestLeftBehindByACommitOnADivergedRoot(t *testing.T) {
	for name, padding := range map[string]int{"in_the_journal": 1, "in_a_run_of_its_own": 900_000} {
		t.Run(name, func(t *testing.T) {
			sea := NewSea(t, 2)
			station, boat, rival, other := sea.Add(), sea.Add(), sea.Add(), sea.Add()
			boat.CommitLines(Put("a", `"x":1`))
			rival.CommitLines(Put("a", `"x":2`))
			other.CommitLines(Put("b", ""))
			for _, p := range []interface{ Seal() error }{boat.Commits, rival.Commits, other.Commits} {
				Check(t, p.Seal())
			}
			diverged := Must(station.Roots.Merge(ctx, history.Union(boat.Head(), rival.Head())))
			Check(t, boat.Keeper.Advance(ctx, Must(station.Roots.Merge(ctx, other.Head()))))
			Must(boat.Commit(ctx, Lines(Put("c", `"x":"`+strings.Repeat("x", padding)+`"`)), new(history.Settled(diverged.Hash)), ""))
			if len(boat.Head().Bases) != 2 {
				t.Fatalf("the head is %v", boat.Head())
			}

			// The next call answers for the last commit only.
			root := station.Settle(boat.Head())
			Check(t, boat.Keeper.Move(ctx, keep.Move{Root: root, HeldBases: boat.Head().Bases, Held: boat.Head().Tips}))
			var suspects view.Suspects
			boat.Views.SuspectLeftBehind(ctx, new(chunk.Batch), &suspects, root, nil)
			if count, ids, err := boat.Views.ConflictsAmong(ctx, root.Hash, suspects); err != nil || count != 1 || ids[0] != "a" {
				t.Errorf("a sync would count %d conflicts, in %v: %v", count, ids, err)
			}
		})
	}
}
