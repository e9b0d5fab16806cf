package atlas

import (
	"cmp"
	"context"

	"tidewater/internal/base/op"
	"tidewater/internal/model/history"
	"tidewater/internal/model/record"
	"tidewater/internal/net/member"
	"tidewater/internal/store/chunk"
)

// A Logged is one commit.
type Logged struct {
	history.Commit
	Hash   chunk.Hash
	Author [32]byte
	Invite member.ID // of the author
	Dot    record.Dot
	Parent history.Version
	Seen   uint64        // how many of its edits are a record.Seen, if it was read
	Marked bool          // see [IsMarked]
	Run    *history.Info // that it was read from, or written in
}

// Tip returns the commit as a version lists it.
func (c Logged) Tip() history.Tip {
	return history.Tip{Writer: c.Dot.Writer, Seq: c.Dot.Seq, Hash: c.Hash}
}

// Origin returns the dot that the commit shares with its original and its copies.
func (c Logged) Origin() record.Dot { return c.Header.Origin(c.Dot) }

// Version returns the commit and its past.
func (c Logged) Version() history.Version { return c.Parent.With(c.Tip()) }

func loggedOf(h chunk.Hash, run *history.Run, hashes []chunk.Hash) []Logged {
	commits := make([]Logged, len(hashes))
	next := Logged{Author: run.Author, Invite: member.Claimed(run.Credential).Invite, Parent: run.Parent, Marked: IsMarked(run)}
	writer := run.Writer()
	next.Run = new(history.NewInfo(h, run, hashes))
	for i, c := range run.Commits {
		next.Commit, next.Hash, next.Dot = c, hashes[i], record.Dot{Time: c.Time, Writer: writer, Seq: run.First + uint64(i)}
		commits[i], next.Parent = next, next.Version()
	}
	return commits
}

// ReadRun returns the commits of a run, and passes each of its edits to f, unless that is nil.
// What f saw is only known to be what the author signed if the error is nil.
func (db *DB) ReadRun(ctx context.Context, info history.Info, f func(record.Dot, record.Edit) error) ([]Logged, error) {
	seen := map[uint64]uint64{}
	run, hashes, err := db.merger.ReadRun(ctx, info, func(d record.Dot, e record.Edit) error {
		if e.Op == record.Seen {
			seen[d.Seq]++
		}
		if f == nil {
			return nil
		}
		return f(d, e)
	})
	if err != nil {
		return nil, err
	}
	commits := loggedOf(info.Hash, run, hashes)
	for seq, n := range seen {
		commits[seq-run.First].Seen = n
	}
	return commits, nil
}

// ReadCommit is ReadRun for one commit, from here or from other peers.
func (db *DB) ReadCommit(ctx context.Context, tip history.Tip, f func(record.Edit) error) (Logged, error) {
	missing := op.Unreachable("no peer in reach has commit %s", tip.Hash.Short())
	runs, err := db.FindRuns(ctx, []history.Stretch{history.StretchTo(tip.Seq-1, tip)})
	parts, found := history.Cover(runs, tip.Seq-1, tip)
	if !found || len(parts) == 0 {
		return Logged{}, cmp.Or(err, missing)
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
	return Logged{}, cmp.Or(err, missing)
}

// LoadRun returns a run without its edits. That has each commit's header, but only the last one's hash.
func (db *DB) LoadRun(ctx context.Context, info history.Info) (*history.Run, error) {
	c, err := chunk.GetOne(ctx, db.reader.Source(info.Key()), info.Hash)
	if err != nil {
		return nil, err
	}
	return history.DecodeRun(c)
}

// RunOf returns the run that has the commit of a dot, without its edits.
func (db *DB) RunOf(ctx context.Context, d record.Dot) (*history.Run, history.Info, error) {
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
func (db *DB) Lacks(ctx context.Context, v history.Version, commits []history.Tip) ([]history.Tip, error) {
	if err := db.sealInTurn(ctx); err != nil { // proof is read from the sealed runs
		return commits, err
	}
	return db.ancestry.VersionLacks(ctx, v, commits)
}

// LogTips returns the tips of a version, and the last commits in each of its bases. Some may follow others.
func (db *DB) LogTips(ctx context.Context, version history.Version) ([]history.Tip, error) {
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
