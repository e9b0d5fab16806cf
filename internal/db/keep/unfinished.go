package keep

import (
	"context"

	"tidewater/internal/model/history"
	"tidewater/internal/store/chunk"
)

// A refresh that is cut short keeps what it has made of its root, until the head moves. A limited sync finishes that one
// first: the newest root may change faster than such syncs can follow.

// unfinishedKey holds the move whose refresh was last cut short.
const unfinishedKey = "refresh-unfinished"

// A Move is to a root that a station has said holds some roots and commits, which saves proving that.
type Move struct {
	Root      history.Root
	HeldBases []chunk.Hash
	Held      []history.Tip
	// IfCheap has the move fail with view.ErrDearPriors, and not download much of the atlas for the edits that stay pending.
	IfCheap bool
}

func (db *Keeper) noteUnfinished(m Move) {
	var b chunk.Batch
	b.Set(unfinishedKey, history.Marshal(m))
	_ = db.store.Apply(&b) // or it starts afresh
}

// Unfinished returns the root of that refresh, if there is one.
func (db *Keeper) Unfinished() (roots []chunk.Hash) {
	if m, ok, _ := history.ReadMeta[Move](db.store, unfinishedKey); ok {
		return []chunk.Hash{m.Root.Hash}
	}
	return nil
}

// FinishRefresh makes that move, on the way to a newer root. It fails only if ctx ends. After any other failure the move is
// given up, as the stations may have collected its root.
func (db *Keeper) FinishRefresh(ctx context.Context, newest history.Root) error {
	m, ok, _ := history.ReadMeta[Move](db.store, unfinishedKey)
	if !ok || m.Root.Hash == newest.Hash {
		return nil
	}
	if m.IfCheap = true; db.Move(ctx, m) != nil && ctx.Err() == nil {
		var b chunk.Batch
		b.Delete(unfinishedKey)
		_ = db.store.Apply(&b) // or it is tried once more
	}
	return context.Cause(ctx)
}
