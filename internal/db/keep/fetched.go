package keep

import (
	"context"
	"slices"

	"tidewater/internal/db/view"
	"tidewater/internal/merge/fetch"
	"tidewater/internal/model/history"
	"tidewater/internal/model/index"
	"tidewater/internal/store/chunk"
)

// The latest fewFetched selections are listed in any case, and the others for as long as some of their leaves are cached.
// Each adds to the work of making a locator, so maxFetched bounds them.
const fewFetched, maxFetched = 8, 1024

// noteFetched puts s first among them.
func (db *Keeper) noteFetched(ctx context.Context, base history.Root, s index.Selection) error {
	ctx, err := db.KeepMu.Take(ctx)
	if err != nil {
		return err
	}
	defer db.KeepMu.Unlock()
	defer db.views.Refreshes.Add(1)
	all := slices.Insert(slices.DeleteFunc(db.views.Fetched(), func(old index.Selection) bool {
		return old.Range == s.Range && view.KeepKey(old.Filter) == view.KeepKey(s.Filter)
	}), 0, s)
	var listed []index.Selection
	for i, s := range all {
		if i < fewFetched || len(listed) < maxFetched && db.mayHoldSome(ctx, base, s) {
			listed = append(listed, s)
		}
	}
	var b chunk.Batch
	b.Set(view.FetchedKey, history.Marshal(listed))
	if len(listed) < len(all) {
		return db.giveUpRanges(ctx, &b)
	}
	return db.store.Apply(&b)
}

// mayHoldSome reports false only if the store has no leaf of a selection.
func (db *Keeper) mayHoldSome(ctx context.Context, base history.Root, s index.Selection) bool {
	sel, err := s.Selector()
	if err != nil {
		return true
	}
	_, leaves, err := fetch.HeldSpans(ctx, db.store, history.Tree(base.Top), sel)
	return leaves > 0 || err != nil
}
