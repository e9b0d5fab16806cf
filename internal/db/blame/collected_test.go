package blame_test

import (
	"testing"
	"time"

	. "tidewater/internal/db/atlas/atlastest"
	"tidewater/internal/db/blame"
	"tidewater/internal/db/gc"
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
	Must(gc.Expire(ctx, collector.DB, -time.Hour, nil))
	Must(gc.Collect(ctx, collector.DB, gc.Policy{Grace: -time.Hour, CacheBytes: 1 << 30}))
	if collector.Cfg.Store.Has(roots[1].Top) {
		t.Fatal("the old root is still there")
	}
	if changes, whole, err := blame.History(ctx, reader.DB, history.Settled(roots[2].Hash), "a"); err != nil || !whole || len(changes) != 3 {
		t.Errorf("history has %d of 3 edits: %v", len(changes), err)
	}
}

func TestAHistoryThatIsCutShortSaysSo(t *testing.T) {
	p := NewSea(t, 6).Add()
	p.CommitLines(Put("a", `"n":1`))
	first := p.Settle()
	p.CommitLines(Put("a", `"n":2`)) // which leaves nothing of the first
	p.Settle()
	named, _, err := (history.Names{Store: p.Cfg.Store}).Get(first.Hash)
	Check(t, err)
	Must(p.GiveUp(named))
	if changes, whole, err := blame.HistoryWithin(ctx, p.DB, p.Head(), "a", 2); err != nil || !whole || len(changes) != 2 {
		t.Errorf("a search found %d of 2 edits, whole %v: %v", len(changes), whole, err)
	}
	if changes, whole, err := blame.HistoryWithin(ctx, p.DB, p.Head(), "a", 1); err != nil || whole || len(changes) != 1 {
		t.Errorf("with too many edits to search it found %d, whole %v: %v", len(changes), whole, err)
	}
}
