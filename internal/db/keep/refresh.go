package keep

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"golang.org/x/sync/errgroup"

	"tidewater/internal/base/op"
	"tidewater/internal/db/core"
	"tidewater/internal/db/view"
	"tidewater/internal/merge/fetch"
	"tidewater/internal/merge/recipe"
	"tidewater/internal/model/history"
	"tidewater/internal/model/index"
	"tidewater/internal/model/record"
	"tidewater/internal/store/chunk"
	"tidewater/internal/store/extsort"
	"tidewater/internal/store/prolly"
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
			if view.IsNarrowed(k) {
				return db.holdKept(ctx, root, k, true)
			}
			k := view.NeedsOf(k)[0]
			// Each step shows what the next need not ask for. After a rebuild, the last two seldom find anything to do.
			ensure := func(depth fetch.Depth) error {
				return db.reader.Ensure(ctx, fetch.Want{From: history.Tree(root.Top), Select: k, Depth: depth})
			}
			err := ensure(fetch.Top)
			if err == nil && db.rebuilds(old) {
				err = db.rebuild(ctx, old, root, kept, k)
			}
			if err == nil {
				err = ensure(fetch.Inner)
			}
			if err == nil {
				err = ensure(fetch.Leaves)
			}
			return err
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

// rebuild makes the changed segments of k, one of kept, out of the old ones.
func (db *Keeper) rebuild(ctx context.Context, old history.Version, root history.Root, kept []index.Selection, k index.Selection) error {
	base, err := db.Base(ctx, old)
	if err != nil {
		return err
	}
	order := recipe.Order{Select: k}
	if order.Segments, err = db.lackedSegments(ctx, base.Top, root, k); err != nil || len(order.Segments) == 0 {
		return err
	}
	if order.Known, err = db.heldBy(ctx, root, base, old.Tips); err != nil {
		return err
	}
	// Recipes only save bytes. What the boat lacks of its old base, the shore may have collected.
	own, release, err := db.ownEntries(core.Offline(ctx), order.Known, kept)
	if errors.Is(err, op.ErrUnreachable) {
		return nil
	} else if err != nil {
		return err
	}
	defer release()
	return db.cfg.Network.Rebuild(ctx, order, own)
}

// lackedSegments lists the segments of root of which the store lacks something selected, each with those that it replaces under oldTop.
func (db *Keeper) lackedSegments(ctx context.Context, oldTop chunk.Hash, root history.Root, k index.Selection) (lacked []recipe.Segment, err error) {
	sel, err := k.Selector()
	if err != nil {
		return nil, err
	}
	old, oldErr := prolly.Segments(ctx, db.store, oldTop, sel)
	if _, damaged := errors.AsType[*chunk.MissingError](oldErr); damaged {
		return nil, nil // there is nothing to build on
	}
	now, err := prolly.Segments(ctx, db.reader, root.Top, sel)
	if err = errors.Join(oldErr, err); err != nil {
		return nil, err
	}
	for _, s := range now {
		for len(old) > 0 && !old[0].Span.Overlaps(prolly.Span{Lo: s.Span.Lo}) {
			old = old[1:]
		}
		n := 0
		for n < len(old) && old[n].Span.Overlaps(s.Span) {
			n++
		}
		if n == 1 && old[0].Hash == s.Hash {
			continue
		}
		if missing, err := fetch.Missing(ctx, db.store, []prolly.Subtree{s}, sel, fetch.Leaves); err != nil {
			return nil, err
		} else if len(missing) > 0 {
			lacked = append(lacked, recipe.Segment{New: s, Old: old[:n]})
		}
	}
	return lacked, nil
}

// heldBy returns base with as much of the tips as root holds. It lacks what was written during the call.
func (db *Keeper) heldBy(ctx context.Context, root, base history.Root, tips []history.Tip) (history.Version, error) {
	tips = slices.Clone(tips)
	for i, tip := range tips {
		settled, err := root.Tip(ctx, db.reader, tip.Writer)
		if err != nil {
			return history.Version{}, err
		}
		if settled.Seq < tip.Seq {
			tips[i] = settled
		}
	}
	return history.Join(ctx, db.reader, history.Version{Bases: []chunk.Hash{base.Hash}, Tips: tips})
}

// ownEntries returns the entries, in the kept ranges, of the records that a version's pending commits edit.
func (db *Keeper) ownEntries(ctx context.Context, version history.Version, kept []index.Selection) (*extsort.Set, func(), error) {
	return db.ownRows.Acquire(chunk.Sum(history.Marshal([]any{version.Digest(), kept})), func() (*extsort.Set, error) {
		v, err := db.views.Open(ctx, version)
		if err != nil {
			return nil, err
		}
		defer v.Close()
		var wanted [256]bool
		for _, k := range kept {
			if wanted[k.Range] = true; k.Range == index.Documents {
				sel, err := k.Selector()
				if err != nil {
					return nil, err
				}
				v.Tombstones = append(v.Tombstones, sel)
			}
		}
		set := db.cfg.Space.NewSet()
		w := set.NewWriter()
		add := func(key, state []byte) error {
			if !wanted[key[0]] {
				return nil
			}
			return w.Add(key, state)
		}
		var deriver index.Deriver
		err = v.Overlay(ctx, nil, func(key []byte, state record.State) error {
			return errors.Join(add(key, state), deriver.Changes(index.ID(key), nil, state, add))
		})
		if err = errors.Join(err, w.Close()); err != nil {
			set.Close()
			return nil, err
		}
		return set, nil
	})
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
