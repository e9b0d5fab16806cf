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
	for parts, stored := range map[int]bool{100: false, 10_000: true} {
		plan := history.Plan{Parts: plan.Parts[:parts]}
		packed, err := PackPlan(store, plan)
		if err != nil || stored && len(packed.Stored) < 2 || !stored && packed.Stored != nil || len(packed.Compressed) > 40*parts {
			t.Fatalf("a plan of %d parts has %d pieces, and %d bytes in an order (%v)", parts, len(packed.Stored), len(packed.Compressed), err)
		}
		if read, err := PlanOf(t.Context(), store, &epoch.Commits{PackedPlan: packed}); err != nil || !reflect.DeepEqual(read, plan) {
			t.Errorf("one of %d is read back with %d parts (%v)", parts, len(read.Parts), err)
		}
	}
}
