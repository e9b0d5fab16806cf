package keep

import (
	"context"
	"fmt"

	"golang.org/x/sync/errgroup"

	"tidewater/internal/base/op"
	"tidewater/internal/db/core"
	"tidewater/internal/db/view"
	"tidewater/internal/merge/fetch"
	"tidewater/internal/model/history"
)

// keptAtOnce is how many kept areas share the same round trips.
const keptAtOnce = 8

// refreshKept makes the store hold what is kept as it is in root. old is the head until now.
func (db *Keeper) refreshKept(ctx context.Context, old history.Version, root history.Root) error {
	kept, err := db.views.EveryKept()
	if err != nil || len(kept) == 0 {
		return err
	}
	defer db.views.Refreshes.Add(1)
	op.Report(ctx, op.Progress{Stage: "refreshing kept areas"})
	for i, k := range kept {
		if kept[i], err = db.narrowIfGrown(ctx, root, k); err != nil {
			return fmt.Errorf("measure a kept area: %w", err)
		}
	}
	whole := ctx
	mayBeCrowded := db.views.AskIfCrowded(ctx, root)
	g, ctx := errgroup.WithContext(ctx)
	g.SetLimit(keptAtOnce)
	g.Go(func() error { return db.views.RefreshTaxaPaths(ctx, root) })
	for _, k := range kept {
		g.Go(func() error {
			if err := db.rebuild(ctx, old, root, kept, k); err != nil {
				return err
			} else if view.IsNarrowed(k) {
				return db.holdKept(ctx, root, k, true)
			}
			// Each step shows what the next need not ask for. After a rebuild, they seldom find anything to do.
			return db.views.FetchDown(ctx, root, view.NeedsOf(k), fetch.Inner, fetch.Leaves)
		})
	}
	if err = g.Wait(); mayBeCrowded() && err == nil {
		err = db.views.FetchShares(whole, root, kept...)
	}
	if err == nil {
		err = db.views.RefreshKeptTaxa(whole, old, root, kept)
	}
	if err != nil {
		return fmt.Errorf("refresh a kept area: %w", err)
	}
	return nil
}

// rebuilds reports whether a move on from head is worth doing by recipes, which save bytes at the cost of CPU.
func (db *Keeper) rebuilds(head history.Version) bool {
	return !db.cfg.Ashore && !db.reader.Alone() && len(head.Bases) == 1
}

// PrepareRefresh starts on what an Advance from head will need of head's pending
// edits, so that the work is done while they are being handed over. The caller
// must call end, after that Advance if there is one.
func (db *Keeper) PrepareRefresh(ctx context.Context, head history.Version) (end func()) {
	ctx, cancel := context.WithCancel(op.WithProgress(ctx, func(op.Progress) {}))
	done := make(chan struct{})
	go func() {
		defer close(done)
		kept, err := db.views.Kept()
		if err != nil || len(kept) == 0 || len(head.Tips) == 0 || !db.rebuilds(head) || db.store.Room() != nil {
			return
		}
		// Advance meets any failure again, and reports it.
		if _, release, err := db.ownEntries(core.Offline(ctx), head, kept); err == nil {
			<-ctx.Done()
			release()
		}
	}()
	return func() { cancel(); <-done }
}
