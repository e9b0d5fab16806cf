package atlas

import (
	"context"
	"slices"

	"tidewater/internal/model/history"
	"tidewater/internal/model/index"
	"tidewater/internal/store/chunk"
)

// maxFetched is enough for the legs of a voyage. Each one that is still cached adds to the work of making a locator.
const maxFetched = 8

// fetched returns what the latest syncs were asked to fetch, so that the locator can find those records by id.
// It is only a hint, and so is empty if it can't be read.
func (db *DB) fetched() []index.Selection {
	selections, _, _ := history.ReadMeta[[]index.Selection](db.store, fetchedKey)
	return selections
}

// noteFetched puts s first among them.
func (db *DB) noteFetched(ctx context.Context, s index.Selection) error {
	ctx, err := db.keepMu.Take(ctx)
	if err != nil {
		return err
	}
	defer db.keepMu.Unlock()
	defer db.refreshes.Add(1)
	all := slices.Insert(slices.DeleteFunc(db.fetched(), func(old index.Selection) bool {
		return old.Range == s.Range && keepKey(old.Filter) == keepKey(s.Filter)
	}), 0, s)
	var b chunk.Batch
	b.Set(fetchedKey, history.Marshal(all[:min(len(all), maxFetched)]))
	if len(all) > maxFetched {
		return db.giveUpRanges(ctx, &b)
	}
	return db.store.Apply(&b)
}
