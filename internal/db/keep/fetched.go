package keep

import (
	"context"
	"slices"

	"tidewater/internal/db/view"
	"tidewater/internal/merge/fetch"
	"tidewater/internal/model/history"
	"tidewater/internal/model/index"
	"tidewater/internal/store/chunk"
	"tidewater/internal/store/prolly"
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

// Size returns how many bytes of the store the query's data takes at the head, or 0 if a kept area has it.
func (p *Prefetch) Size(ctx context.Context) (int64, error) {
	if p.selection.Range == 0 {
		return 0, nil
	}
	base, err := history.LoadRoot(ctx, p.db.store, p.db.Head().Bases[0])
	if err != nil {
		return 0, err
	}
	_, size, err := p.db.heldNodes(ctx, base, p.selection)
	return size, err
}

// LastFetched returns the nodes of the head that the last sync with filters has fetched for them, and their size in the store.
func (db *Keeper) LastFetched(ctx context.Context) (nodes map[chunk.Hash]bool, size int64, err error) {
	fetched := db.views.Fetched()
	if len(fetched) == 0 {
		return nil, 0, nil
	}
	base, err := history.LoadRoot(ctx, db.store, db.Head().Bases[0])
	if err != nil {
		return nil, 0, err
	}
	return db.heldNodes(ctx, base, fetched[0])
}

// heldNodes returns those that the store holds of what a query needs of a root, and their size.
func (db *Keeper) heldNodes(ctx context.Context, root history.Root, s index.Selection) (nodes map[chunk.Hash]bool, size int64, err error) {
	nodes = map[chunk.Hash]bool{}
	enter := func(s prolly.Subtree) bool {
		bytes, held := db.store.Size(s.Hash)
		if held && !nodes[s.Hash] {
			nodes[s.Hash], size = true, size+int64(bytes)
		}
		return held && s.Kind != prolly.Leaf
	}
	for _, piece := range db.views.KeptPieces(root, []index.Selection{s}) {
		sel, err := piece.Selector()
		if err == nil {
			err = prolly.Walk(ctx, db.store, history.Tree(root.Top), sel, enter, func(prolly.Subtree, *prolly.Node) error { return nil })
		}
		if err != nil {
			return nil, 0, err
		}
	}
	return nodes, size, nil
}
