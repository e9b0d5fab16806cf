package atlas_test

import (
	"testing"
	"time"

	"tidewater/internal/db/atlas"
	. "tidewater/internal/db/atlas/atlastest"
	"tidewater/internal/model/history"
	"tidewater/internal/store/chunk"
)

// One peer has collected the old roots. Another still lists them, but has none of their records.
func TestHistoryDoesNotInsistOnARootThatSomePeersHaveCollected(t *testing.T) {
	sea := NewSea(t, 4)
	collector, lister, reader := sea.Add(), sea.Add(), sea.Add()
	var roots []history.Root
	for _, edit := range []string{Put("a", `"n":1`), Patch("a", `"n":2`), Patch("a", `"n":3`)} {
		collector.CommitLines(edit)
		roots = append(roots, collector.Settle())
	}
	var b chunk.Batch
	for _, root := range roots[:2] {
		(history.Names{Store: lister.Cfg.Store}).AddRoot(&b, root.Hash)
	}
	Check(t, lister.Cfg.Store.Apply(&b))
	Must(collector.Expire(ctx, -time.Hour, nil))
	Must(collector.Collect(ctx, atlas.Policy{Grace: -time.Hour, CacheBytes: 1 << 30}))
	if collector.Cfg.Store.Has(roots[1].Top) {
		t.Fatal("the old root is still there")
	}
	if changes, whole, err := reader.History(ctx, history.Settled(roots[2].Hash), "a"); err != nil || !whole || len(changes) != 3 {
		t.Errorf("history has %d of 3 edits: %v", len(changes), err)
	}
}
