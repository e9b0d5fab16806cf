package head

import (
	"cmp"
	"context"

	"tidewater/internal/base/op"
	"tidewater/internal/db/core"
	"tidewater/internal/model/history"
	"tidewater/internal/model/record"
)

// ReadCommit is ReadRun for one commit, from here or from other peers.
func (db *Commits) ReadCommit(ctx context.Context, tip history.Tip, f func(record.Edit) error) (core.Logged, error) {
	missing := op.Unreachable("no peer in reach has commit %s", tip.Hash.Short())
	runs, err := db.FindRuns(ctx, []history.Stretch{history.StretchTo(tip.Seq-1, tip)})
	parts, found := history.Cover(runs, tip.Seq-1, tip)
	if !found || len(parts) == 0 {
		return core.Logged{}, cmp.Or(err, missing)
	}
	commits, err := db.ReadRun(ctx, parts[0].Info, func(d record.Dot, e record.Edit) error {
		if d.Seq != tip.Seq || f == nil {
			return nil
		}
		return f(e)
	})
	for _, c := range commits {
		if c.Tip() == tip {
			return c, nil
		}
	}
	return core.Logged{}, cmp.Or(err, missing)
}

// RunOf returns the run that has the commit of a dot, without its edits.
func (db *Commits) RunOf(ctx context.Context, d record.Dot) (*history.Run, history.Info, error) {
	runs, err := db.FindRuns(ctx, []history.Stretch{{Writer: d.Writer, From: d.Seq, To: d.Seq}})
	if err != nil || len(runs) == 0 {
		return nil, history.Info{}, cmp.Or(err, op.ErrUnreachable)
	}
	run, err := db.LoadRun(ctx, runs[0])
	if err == nil && (run.Writer() != d.Writer || d.Seq < run.First || d.Seq > run.Last()) {
		err = op.Unreachable("no peer in reach has commit %d of writer %s", d.Seq, d.Writer)
	}
	if err == nil {
		err = db.cfg.Authorize(run)
	}
	return run, runs[0], err
}

// Lacks returns those of the commits that a version doesn't hold. Unlike a [history.Past] it is not misled by a
// writer that has forked, but it may have to ask other peers.
func (db *Commits) Lacks(ctx context.Context, v history.Version, commits []history.Tip) ([]history.Tip, error) {
	if err := db.SealInTurn(ctx); err != nil { // proof is read from the sealed runs
		return commits, err
	}
	return db.Ancestry().VersionLacks(ctx, v, commits)
}

// LogTips returns the tips of a version, and the last commits in each of its bases. Some may follow others.
func (db *Commits) LogTips(ctx context.Context, version history.Version) ([]history.Tip, error) {
	tips := version.Tips
	for _, h := range version.Bases {
		base, err := history.LoadRoot(ctx, db.reader, h)
		if err != nil {
			return nil, err
		}
		ends, err := base.Ends(ctx, db.reader)
		if err != nil {
			return nil, err
		}
		tips = history.DistinctTips(tips, ends)
	}
	return tips, nil
}
