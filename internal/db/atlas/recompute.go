package atlas

import (
	"context"

	"tidewater/internal/model/history"
	"tidewater/internal/store/chunk"
)

// RequestRecompute adds a recompute request to the head, as a pending commit of a
// writer of its own: see [history.Recomputes]. Stations take it only from a station.
func (db *DB) RequestRecompute(ctx context.Context) error {
	if _, err := db.writeMu.Take(ctx); err != nil {
		return err
	}
	defer db.writeMu.Unlock()
	defer db.Work()()
	if err := db.RefuseIfRetired(); err != nil {
		return err
	} else if err := db.seal(); err != nil {
		return err
	}
	next := db.state
	run := history.Run{
		Author: db.cfg.Signer.PublicKey(), Nonce: history.NewRecomputeNonce(), First: 1, Parent: next.Head,
		Commits: []history.Commit{{Header: history.Header{Kind: history.Edit, Exact: true}, Time: db.cfg.Now().UnixMilli(), Message: "Recompute the root from all commits"}},
	}
	run.Tip = run.CommitHash(run.Writer(), 0, run.Prev, new(history.EditDigest).Sum())
	var b chunk.Batch
	if _, err := db.putRun(&b, &run, []chunk.Hash{run.Tip}); err != nil {
		return err
	}
	next.Head = next.Head.With(history.Tip{Writer: run.Writer(), Seq: 1, Hash: run.Tip})
	return db.save(&b, next)
}

// apply is Merger.Apply, except that a plan with a recompute request starts from the empty root.
func (db *DB) apply(ctx context.Context, base history.Root, plan history.Plan) (history.Root, error) {
	if plan.Recomputes() {
		tips, err := db.ancestry.Beyond(ctx, db.Empty(), base)
		if err != nil {
			return history.Root{}, err
		}
		base = db.Empty()
		if plan, err = db.planTips(ctx, base, append(tips, history.EndsOf(plan.Parts)...)); err != nil {
			return history.Root{}, err
		}
	}
	return db.merger.Apply(ctx, base, plan)
}
