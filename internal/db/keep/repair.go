package keep

import (
	"context"
	"errors"
	"slices"

	"tidewater/internal/db/view"

	"tidewater/internal/merge/fetch"
	"tidewater/internal/model/history"
	"tidewater/internal/store/chunk"
	"tidewater/internal/store/prolly"
)

// RepairKept fetches whatever is damaged or missing of what this peer needs offline.
func (db *Keeper) RepairKept(ctx context.Context) error {
	ctx, err := db.KeepMu.Take(ctx)
	if err != nil {
		return err
	}
	defer db.KeepMu.Unlock()
	head := db.Head()
	base, err := db.Base(ctx, head)
	if err == nil {
		err = db.reader.Refresh(ctx, history.Tree(base.Log), nil, fetch.Leaves)
	}
	kept, keptErr := db.views.Kept()
	if err == nil {
		err = db.holdAllKept(ctx, base, kept)
	}
	if err == nil && !db.cfg.Ashore {
		err = db.views.FetchPriors(ctx, head)
	}
	return errors.Join(err, keptErr, db.store.Sync())
}

// RepairKeptAt is RepairKept for the kept queries at other roots.
func (db *Keeper) RepairKeptAt(ctx context.Context, roots []chunk.Hash) error {
	ctx, err := db.KeepMu.Take(ctx)
	if err != nil {
		return err
	}
	defer db.KeepMu.Unlock()
	kept, err := db.views.Kept()
	for i := 0; i < len(roots) && len(kept) > 0 && err == nil; i++ {
		var root history.Root
		if root, err = history.LoadRoot(ctx, db.reader, roots[i]); err == nil {
			err = db.holdAllKept(ctx, root, kept)
		}
	}
	return errors.Join(err, db.store.Sync())
}

// HoldRecords fetches all that a boat needs to read its next head at sea. staged has the runs of that which are not saved yet.
func (db *Keeper) HoldRecords(ctx context.Context, next history.Version, staged []history.Info) error {
	if db.cfg.Ashore {
		return nil
	}
	v, err := db.views.OpenStaged(ctx, next, staged)
	if err != nil {
		return err
	}
	defer v.Close()
	if !slices.Equal(next.Bases, db.Head().Bases) {
		if err := db.HoldKeptUnder(ctx, v); err != nil {
			return err
		}
	}
	return v.EachPrior(ctx, func(prolly.Keys) error { return nil })
}

// HoldKeptUnder fetches the kept areas of a view whose bases are not the head's.
func (db *Keeper) HoldKeptUnder(ctx context.Context, v *view.View) error {
	kept, err := db.views.Kept()
	if err != nil {
		return err
	}
	return db.holdAllKept(ctx, v.Base, kept)
}
