package atlas

import (
	"testing"
	"time"

	"tidewater/internal/store/chunk"
)

// A repair marks a segment as whole after it has fetched the nodes, so a collection in between must leave them.
func TestACollectionSparesWhatWorkUnderWayHasPut(t *testing.T) {
	for name, begin := range map[string]func(*DB) func(){"work": (*DB).Work, "a repair": (*DB).RepairWork} {
		p, fetched := newSea(t, 4).add(), chunk.New([]byte("nothing names this yet"))
		survives := func() bool {
			time.Sleep(time.Millisecond) // the store's times are in microseconds
			must(p.Collect(t.Context(), Policy{}))
			return p.store.Has(fetched.Hash)
		}
		done := begin(p.DB)
		check(t, p.store.Put(fetched, chunk.Chunk{}))
		if !survives() {
			t.Errorf("a chunk was dropped during %s", name)
		}
		if done(); survives() {
			t.Errorf("a chunk was kept after %s", name)
		}
	}
}
