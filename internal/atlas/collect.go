package atlas

import (
	"context"

	"tidewater/internal/chunk"
	"tidewater/internal/history"
	"tidewater/internal/prolly"
)

// Mark passes keep every chunk that the store holds of a run or a known root.
func (db *DB) Mark(ctx context.Context, keep func(chunk.Hash) (already bool)) error {
	pins, _, err := history.ReadNote[[]chunk.Hash](db.store, pinsKey)
	if err != nil {
		return err
	}
	for _, h := range pins {
		keep(h)
	}
	markRoot := func(h chunk.Hash) error {
		if !db.store.Has(h) || keep(h) {
			return nil
		}
		root, err := history.LoadRoot(ctx, db.store, h)
		if err != nil {
			return err
		}
		enter := func(s prolly.Subtree) bool { return db.store.Has(s.Hash) && !keep(s.Hash) && s.Kind != prolly.Leaf }
		trees := append(history.Tree(root.Top), history.Tree(root.Log)...)
		return prolly.Walk(ctx, db.store, trees, nil, enter, func(prolly.Subtree, *prolly.Node) error { return nil })
	}
	markBases := func(v history.Version) error {
		for _, h := range v.Bases {
			if err := markRoot(h); err != nil {
				return err
			}
		}
		return nil
	}
	if err := db.names.Each("", func(named history.Named) error { return markBases(named.Version) }); err != nil {
		return err
	}
	return db.shelf.Each(func(info history.Info) error {
		if err := db.EachRunChunk(ctx, info, func(c chunk.Chunk) error { keep(c.Hash); return nil }); err != nil {
			return err
		}
		return markBases(info.Parent)
	})
}
