package head

import (
	"context"

	"tidewater/internal/model/history"
	"tidewater/internal/store/chunk"
)

// RequestRecompute adds a recompute request to the head, as a pending commit of a
// writer of its own: see [history.Recomputes]. Stations take it only from a station.
func (db *Commits) RequestRecompute(ctx context.Context) error {
	if _, err := db.WriteMu.Take(ctx); err != nil {
		return err
	}
	defer db.WriteMu.Unlock()
	defer db.Work()()
	if err := db.RefuseIfRetired(); err != nil {
		return err
	} else if err := db.SealLocked(); err != nil {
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
	return db.SaveLocked(&b, next)
}
