package builder

import (
	"reflect"
	"testing"

	"tidewater/internal/model/history"
	"tidewater/internal/station/epoch"
	"tidewater/internal/store/chunk"
)

func TestALongPlanIsStoredInPiecesAndReadBack(t *testing.T) {
	store, err := chunk.Open(t.TempDir(), chunk.Options{Small: true})
	if err != nil {
		t.Fatal(err)
	}
	defer store.Close()
	var plan history.Plan
	for n := range uint64(10_000) {
		plan.Parts = append(plan.Parts, history.Info{First: n + 1, Last: n + 1, Parent: history.Settled(chunk.Hash{1})}.Whole())
	}
	if pieces, err := StorePlan(store, history.Plan{Parts: plan.Parts[:100]}); pieces != nil || err != nil {
		t.Errorf("a short plan is stored in %d pieces (%v)", len(pieces), err)
	}
	pieces, err := StorePlan(store, plan)
	if err != nil || len(pieces) < 2 {
		t.Fatalf("a long one is stored in %d pieces (%v)", len(pieces), err)
	}
	if read, err := planOf(t.Context(), store, &epoch.Commits{Stored: pieces}); err != nil || !reflect.DeepEqual(read, plan) {
		t.Errorf("it is read back with %d parts (%v)", len(read.Parts), err)
	}
}
