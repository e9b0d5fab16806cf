package recovery

import (
	"context"
	"slices"

	"tidewater/internal/db/atlas"
	"tidewater/internal/model/history"
	"tidewater/internal/model/record"
)

// ForgetAdopted lets go of the commits that are set aside, for each writer all of whose edits have settled, whether
// as they were or as any member's copies.
func ForgetAdopted(ctx context.Context, db *atlas.DB) error {
	defer db.Work()()
	aboard, err := db.Unsettled(ctx)
	if err != nil || len(aboard.Aside) == 0 {
		return err
	}
	script := NewScript(db.Config().Space)
	defer script.Close()
	if err := script.addParts(ctx, aboard, history.PastFirst(aboard.Aside), nil); err != nil {
		return err
	}
	if err := script.Seal(); err != nil {
		return err
	}
	lacking := map[record.Writer]bool{}
	_, err = planReplay(ctx, db, script, history.Version{Bases: aboard.Head.Bases}, ReplayOptions{}, func(r *Replay, _ editsOf) error {
		for i, p := range r.plans {
			if p.commit.Edits > 0 {
				lacking[script.commits[i].Tip.Writer] = true
			}
		}
		return nil
	})
	adopted := slices.DeleteFunc(history.EndsOf(aboard.Aside), func(t history.Tip) bool { return lacking[t.Writer] })
	if err != nil || len(adopted) == 0 {
		return err
	}
	return db.ForgetAside(ctx, adopted)
}
