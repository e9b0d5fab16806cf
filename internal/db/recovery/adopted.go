package recovery

import (
	"cmp"
	"context"
	"slices"

	"tidewater/internal/db/atlas"
	"tidewater/internal/db/view"
	"tidewater/internal/model/history"
	"tidewater/internal/model/record"
)

// ForgetAdopted lets go of the commits that are set aside, for each writer all of whose edits have settled, whether
// as they were or as any member's copies. So it does of carried ones, which may build on a root that is gone for good.
func ForgetAdopted(ctx context.Context, db *atlas.DB) error {
	defer db.Work()()
	aboard, err := db.Views.Unsettled(ctx)
	if err != nil {
		return err
	}
	lacking, err := lackingWriters(ctx, db, aboard, aboard.Aside, func(p plan) bool { return p.commit.Edits > 0 })
	adopted := slices.DeleteFunc(history.EndsOf(aboard.Aside), func(t history.Tip) bool { return lacking[t.Writer] })
	if err == nil && len(adopted) > 0 {
		err = db.Commits.ForgetAside(ctx, adopted)
	}
	return cmp.Or(err, forgetCarried(ctx, db, aboard))
}

// forgetCarried keeps a writer whose commits another that stays builds on.
func forgetCarried(ctx context.Context, db *atlas.DB, aboard view.Unsettled) error {
	parts := aboard.CarriedParts(ctx)
	if len(history.WithoutTips(aboard.Carried, history.EndsOf(parts))) > 0 { // some can't be read
		return nil
	}
	stays, err := lackingWriters(ctx, db, aboard, parts, func(p plan) bool { return p.copied })
	if err != nil {
		return err
	}
	for _, p := range parts { // a request to recompute is in no script, and has no copy
		stays[p.Writer] = stays[p.Writer] || history.Recomputes(p.Writer)
	}
	for grown := true; grown; {
		grown = false
		for _, p := range parts {
			for _, t := range p.Parent.Tips {
				if stays[p.Writer] && !stays[t.Writer] {
					stays[t.Writer], grown = true, true
				}
			}
		}
	}
	left := slices.DeleteFunc(slices.Clone(aboard.Carried), func(t history.Tip) bool { return !stays[t.Writer] })
	if len(left) == len(aboard.Carried) {
		return nil
	}
	return db.Commits.CarryOnly(ctx, left, aboard.Carried)
}

// lackingWriters returns the writers of the parts' commits that the head's base lacks, as told by the plan of a replay.
func lackingWriters(ctx context.Context, db *atlas.DB, aboard view.Unsettled, parts []history.Part, lacks func(plan) bool,
) (map[record.Writer]bool, error) {
	lacking := map[record.Writer]bool{}
	if len(parts) == 0 {
		return lacking, nil
	}
	script := NewScript(db.Config().Space)
	defer script.Close()
	if err := cmp.Or(script.addParts(ctx, aboard, history.PastFirst(parts), nil), script.Seal()); err != nil {
		return nil, err
	}
	_, err := planReplay(ctx, db, script, history.Version{Bases: aboard.Head.Bases}, ReplayOptions{}, func(r *Replay, _ editsOf) error {
		for i, p := range r.plans {
			if lacks(p) {
				lacking[script.commits[i].Tip.Writer] = true
			}
		}
		return nil
	})
	return lacking, err
}
