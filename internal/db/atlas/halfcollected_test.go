package atlas

import (
	"testing"
	"time"

	"tidewater/internal/model/history"
	"tidewater/internal/store/chunk"
)

// One peer has collected the old roots. Another still lists them, but has none of their records.
func TestHistoryDoesNotInsistOnARootThatSomePeersHaveCollected(t *testing.T) {
	sea := newSea(t, 4)
	collector, lister, reader := sea.add(), sea.add(), sea.add()
	var roots []history.Root
	for _, edit := range []string{put("a", `"n":1`), patch("a", `"n":2`), patch("a", `"n":3`)} {
		collector.commit(edit)
		roots = append(roots, collector.settle())
	}
	var b chunk.Batch
	for _, root := range roots[:2] {
		lister.names.AddRoot(&b, root.Hash)
	}
	check(t, lister.store.Apply(&b))
	must(collector.Expire(ctx, -time.Hour, nil))
	must(collector.Collect(ctx, Policy{Grace: -time.Hour, CacheBytes: 1 << 30}))
	if collector.store.Has(roots[1].Top) {
		t.Fatal("the old root is still there")
	}
	if changes, whole, err := reader.History(ctx, history.Settled(roots[2].Hash), "a"); err != nil || !whole || len(changes) != 3 {
		t.Errorf("history has %d of 3 edits: %v", len(changes), err)
	}
}
