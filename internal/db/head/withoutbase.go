package head

import (
	"context"
	"slices"

	"tidewater/internal/db/core"
	"tidewater/internal/model/history"
	"tidewater/internal/store/chunk"
)

// Which commits are unsettled is read from the base's log. A boat at sea can't fetch that again if it is damaged, and
// must still get its commits off the failing disk. It then goes by what had settled when each was written. That may
// take in some that have settled since, which does no harm where they arrive.

// Aboard returns the pending commits of h, and all its commits, with each run once.
func (db *Commits) Aboard(ctx context.Context, h Holdings, open *core.OpenRun) (pending, all []history.Part, err error) {
	if !db.LacksBase(ctx, h) {
		return db.aboardOverBase(ctx, h, open)
	}
	return db.aboardByParents(ctx, h, open)
}

// aboardByParents goes by what had settled when each commit was written.
func (db *Commits) aboardByParents(ctx context.Context, h Holdings, open *core.OpenRun) (pending, all []history.Part, err error) {
	for _, tip := range slices.Concat(h.Head.Tips, h.Carried) {
		parts, err := db.partsSinceSettled(tip, open)
		if err != nil {
			return nil, nil, err
		}
		if slices.Contains(h.Head.Tips, tip) {
			if len(parts) == 0 || parts[0].Parent.Seq(tip.Writer) > 0 { // only the base can tell whether some are lost
				return db.aboardOverBase(ctx, h, open)
			}
			pending = append(pending, parts...)
		}
		all = append(all, parts...)
	}
	return pending, DistinctParts(all), nil
}

// LacksBase reports whether a boat can neither read nor soon fetch what a base of its own says of the writers in h.
func (db *Commits) LacksBase(ctx context.Context, h Holdings) bool {
	if db.cfg.Ashore || h.Head.Bases[0] != db.Head().Bases[0] {
		return false
	}
	soon := core.Briefly(ctx)
	return slices.ContainsFunc(h.Head.Bases, func(root chunk.Hash) bool {
		if !slices.Contains(db.Head().Bases, root) {
			return false
		}
		base, err := history.LoadRoot(soon, db.reader, root)
		for _, tip := range h.Tips() {
			if err == nil {
				_, err = base.Tip(soon, db.reader, tip.Writer)
			}
		}
		return err != nil && ctx.Err() == nil
	})
}

// partsSinceSettled returns the commits aboard that lead to tip, after those that had settled when they were written.
func (db *Commits) partsSinceSettled(tip history.Tip, open *core.OpenRun) ([]history.Part, error) {
	runs, err := db.RunsWith(tip.Writer, 1, open)
	parts := history.Tail(runs, 0, tip)
	for i, p := range slices.Backward(parts) {
		if p.Parent.Seq(p.Writer) == 0 {
			return parts[i:], err
		}
	}
	return parts, err
}
