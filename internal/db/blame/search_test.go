package blame_test

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"testing"

	"tidewater/internal/base/op"
	. "tidewater/internal/db/atlas/atlastest"
	"tidewater/internal/db/blame"
	"tidewater/internal/db/revert"
	"tidewater/internal/model/history"
	"tidewater/internal/store/chunk"
)

// Clocks differ, and edits are made on old roots, so the search can't stop at the first edit that it finds.
func TestASearchThatLeavesOutOldCommitsAgreesWithTheRoot(t *testing.T) {
	for seed := range uint64(20) {
		r, station := rand.New(rand.NewPCG(seed, 0)), NewSea(t, 4).Add()
		ids, roots := []string{"a", "b", "c", "d"}, []history.Version{station.Head()}
		for range 15 {
			id := ids[r.IntN(len(ids))]
			edit := []string{Put(id, ""), Patch(id, `"n":1`), Remove(id), Remove(id)}[r.IntN(4)]
			station.Clock.Add(r.Int64N(2001) - 1000)
			_, err := station.Commit(ctx, Lines(edit), &roots[max(0, len(roots)-1-r.IntN(3))], "")
			if !errors.Is(err, op.ErrBadInput) {
				Check(t, err)
				roots = append(roots, history.Settled(station.Settle().Hash))
			}
		}
		for i, id := range ids {
			asked := map[string]bool{id: true, ids[r.IntN(i+1)]: true}
			for id, absent := range Must(blame.AbsentFrom(ctx, station.DB, station.Head(), asked, 0)) {
				if live := Must(station.Views.Get(ctx, station.Head(), id)).Live(); live == absent {
					t.Errorf("seed %d: %q is live: %v, and absent: %v", seed, id, live, absent)
				}
			}
		}
	}
}

func TestASearchEndsAtTheLastEditsOfItsRecords(t *testing.T) {
	station := NewSea(t, 4).Add()
	for n := range 5 {
		station.Clock.Add(1)
		station.CommitLines(Put("a", fmt.Sprint(`"n":`, n)))
		station.Settle()
	}
	if found := Must(blame.LastEdits(ctx, station.DB, Must(blame.Parts(ctx, station.DB, station.Head())), map[string]bool{"a": true})); len(found["a"]) != 1 {
		t.Errorf("it has read %d edits", len(found["a"]))
	}
}

func TestAbsentFrom_TakesAnUndoneCreationForNoRecord(t *testing.T) {
	station := NewSea(t, 4).Add()
	undo := func(root chunk.Hash) chunk.Hash {
		return Must(revert.Run(ctx, station.DB, Must(station.Roots.Resolve(ctx, root.String())), revert.Options{})).Root
	}
	undo(station.CommitLines(Put("undone", "")))
	undo(undo(station.CommitLines(Put("redone", ""))))
	station.Settle()
	absent := Must(blame.AbsentFrom(ctx, station.DB, station.Head(), map[string]bool{"undone": true, "redone": true}, 0))
	if !absent["undone"] || absent["redone"] {
		t.Errorf("these are absent: %v", absent)
	}
}
