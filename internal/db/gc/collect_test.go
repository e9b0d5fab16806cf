package gc_test

import (
	"context"
	"testing"
	"time"

	"tidewater/internal/db/atlas"
	. "tidewater/internal/db/atlas/atlastest"
	"tidewater/internal/db/gc"
	"tidewater/internal/store/chunk"
)

// A repair marks a segment as whole after it has fetched the nodes, so a collection in between must leave them.
func TestACollectionSparesWhatWorkUnderWayHasPut(t *testing.T) {
	for name, begin := range map[string]func(*atlas.DB) func(){"work": (*atlas.DB).Work, "a repair": (*atlas.DB).RepairWork} {
		p, fetched := NewSea(t, 4).Add(), chunk.New([]byte("nothing names this yet"))
		survives := func() bool {
			time.Sleep(time.Millisecond) // the store's times are in microseconds
			Must(gc.Collect(t.Context(), p.DB, gc.Policy{}))
			return p.Cfg.Store.Has(fetched.Hash)
		}
		done := begin(p.DB)
		Check(t, p.Cfg.Store.Put(fetched, chunk.Chunk{}))
		if !survives() {
			t.Errorf("a chunk was dropped during %s", name)
		}
		if done(); survives() {
			t.Errorf("a chunk was kept after %s", name)
		}
	}
}

var ctx = context.Background()
