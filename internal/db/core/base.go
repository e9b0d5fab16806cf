package core

import (
	"context"
	"slices"

	"tidewater/internal/model/history"
	"tidewater/internal/store/chunk"
)

// Base returns the settled root under v, merging its bases if it has several.
func (db *Core) Base(ctx context.Context, v history.Version) (history.Root, error) {
	if err := db.Uncollected(ctx, v); err != nil {
		return history.Root{}, err
	}
	if len(v.Bases) > 1 {
		defer db.Work()()
	}
	key := history.Version{Bases: v.Bases}.Digest()
	if root, ok := db.merged.Load(key); ok {
		return root.(history.Root), nil
	}
	var base history.Root
	for i, h := range v.Bases {
		next, err := history.LoadRoot(ctx, db.reader, h)
		if err == nil && i > 0 {
			other := next
			err = db.store.WithSomeReserve(func() (err error) { next, err = db.MergeRoots(ctx, base, other); return err })
		}
		if err != nil {
			return base, err
		}
		base = next
	}
	if len(v.Bases) > 1 {
		db.merged.Store(key, base)
	}
	return base, nil
}

// MergedBases returns the roots that Base has merged, and remembers.
func (db *Core) MergedBases() (roots []chunk.Hash) {
	for _, root := range db.merged.Range {
		roots = append(roots, root.(history.Root).Hash)
	}
	return roots
}

// MergedHere reports whether this peer made a root, whose top tree no station may have.
func (db *Core) MergedHere(root chunk.Hash) bool {
	named, known, _ := db.Names.Get(root)
	if known {
		return named.MergedHere()
	}
	db.merged.Range(func(_, merged any) bool {
		known = merged.(history.Root).Hash == root
		return !known
	})
	return known
}

// Apply is Merger.Apply, except that a plan with a recompute request starts from the empty root.
func (db *Core) Apply(ctx context.Context, base history.Root, plan history.Plan) (history.Root, error) {
	if plan.Recomputes() {
		tips, err := db.ancestry.Beyond(ctx, db.Empty(), base)
		if err != nil {
			return history.Root{}, err
		}
		base = db.Empty()
		if plan, err = db.PlanTips(ctx, base, append(tips, history.EndsOf(plan.Parts)...)); err != nil {
			return history.Root{}, err
		}
	}
	return db.merger.Apply(ctx, base, plan)
}

// BaseWithBranches is Base for a version that need not be the head. A rescued commit's parent may have a tip on another
// branch of a forked writer than its base. Only a settled root can hold both, so its sealed commits are then merged in.
func (db *Core) BaseWithBranches(ctx context.Context, v, head history.Version, open *OpenRun) (history.Root, error) {
	base, err := db.Base(ctx, v)
	if err != nil || len(v.Tips) == 0 || v.Equal(head) {
		return base, err
	} else if root, ok := db.merged.Load(v.Digest()); ok {
		return root.(history.Root), nil
	}
	sealed := slices.Clone(v.Tips)
	for i, t := range sealed {
		if open != nil && t.Writer == open.Info.Writer && t.Seq >= open.Info.First {
			sealed[i] = open.Info.PrevTip()
		}
	}
	if astray, err := db.Astray(ctx, base, db.forkedIn(ctx, head, sealed), open); err != nil || len(astray) == 0 {
		return base, err
	}
	defer db.Work()()
	parts, err := db.gatherSealed(ctx, base, sealed)
	if err != nil {
		return base, err
	}
	plan, err := db.planAll(ctx, base, parts)
	if err == nil {
		err = db.store.WithSomeReserve(func() (err error) { base, err = db.merger.Apply(ctx, base, plan); return err })
	}
	if err == nil {
		db.merged.Store(v.Digest(), base)
	}
	return base, err
}

// forkedIn returns the tips whose writers have forked, as far as the logs of a version's bases are at hand.
func (db *Core) forkedIn(ctx context.Context, v history.Version, tips []history.Tip) (forked []history.Tip) {
	ctx = Offline(ctx)
	for _, h := range v.Bases {
		root, err := history.LoadRoot(ctx, db.reader, h)
		if err != nil {
			continue
		}
		ledger := history.NewLedger(ctx, db.reader, root)
		for _, tip := range tips {
			if chain, err := ledger.Chain(tip.Writer); err == nil && chain.Forked() {
				forked = append(forked, tip)
			}
		}
	}
	return forked
}
