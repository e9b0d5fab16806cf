package atlas

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"slices"

	"golang.org/x/sync/errgroup"

	"tidewater/internal/chunk"
	"tidewater/internal/history"
	"tidewater/internal/op"
	"tidewater/internal/record"
)

// A Logged is one commit.
type Logged struct {
	history.Commit
	Hash   chunk.Hash
	Author [32]byte
	Dot    record.Dot
	parent history.Version
}

func newestFirst(a, b Logged) int { return cmp.Or(b.Dot.Compare(a.Dot), b.Hash.Compare(a.Hash)) }

// readLogged returns the commits of a run, and passes each of its edits to f.
func (db *DB) readLogged(ctx context.Context, info history.Info, f func(record.Dot, record.Edit) error) ([]Logged, error) {
	run, hashes, err := db.shop.ReadRun(ctx, info, f)
	if err != nil {
		return nil, err
	}
	commits := make([]Logged, len(hashes))
	parent, writer := run.Parent, run.Writer()
	for i, c := range run.Commits {
		dot := record.Dot{Time: c.Time, Writer: writer, Seq: run.First + uint64(i)}
		commits[i] = Logged{Commit: c, Hash: hashes[i], Author: run.Author, Dot: dot, parent: parent}
		parent = parent.With(history.Tip{Writer: writer, Seq: dot.Seq, Hash: hashes[i]})
	}
	return commits, nil
}

// Log returns the latest commits of a version by their writers' clocks, newest
// first: all of them, if limit is 0.
func (db *DB) Log(ctx context.Context, version history.Version, limit int) ([]Logged, error) {
	parts, err := db.allParts(ctx, version)
	if err != nil {
		return nil, err
	}
	runs, last := history.RunsOf(parts), map[chunk.Hash]uint64{}
	for _, p := range parts {
		last[p.Hash] = max(last[p.Hash], p.To)
	}
	slices.SortFunc(runs, func(a, b history.Info) int { return cmp.Or(cmp.Compare(b.Time, a.Time), cmp.Compare(b.Last, a.Last)) })
	if err := db.fetchLogged(ctx, runs, limit); err != nil {
		return nil, err
	}
	var log []Logged
	for _, info := range runs {
		if limit > 0 && len(log) == limit && log[limit-1].Time > info.Time {
			break
		}
		commits, err := db.readLogged(ctx, info, func(record.Dot, record.Edit) error { return nil })
		if err != nil {
			return nil, err
		}
		log = append(log, slices.DeleteFunc(commits, func(c Logged) bool { return c.Dot.Seq > last[info.Hash] })...)
		if limit > 0 {
			log = distinct(log)
			log = log[:min(len(log), limit)]
		}
	}
	return distinct(log), nil
}

// LogTips returns the commits of a version that no later one of the same writer follows.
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

// allParts describes all the commits of a version.
func (db *DB) allParts(ctx context.Context, version history.Version) (parts []history.Part, err error) {
	tips, err := db.LogTips(ctx, version)
	if err != nil {
		return nil, err
	}
	want := make([]history.Stretch, len(tips))
	for i, t := range tips {
		want[i] = history.StretchTo(0, t)
	}
	runs, err := db.FindRuns(ctx, want)
	byWriter := history.ByWriter(runs)
	for _, t := range tips {
		parts = append(parts, history.Tail(byWriter[t.Writer], 0, t)...)
	}
	return parts, err
}

// logFetches is how many runs a log fetches at once.
const logFetches = 64

// fetchLogged fetches the runs that a log of so many commits is sure to read.
// One after another, each would cost two round trips.
func (db *DB) fetchLogged(ctx context.Context, runs []history.Info, limit int) error {
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(logFetches)
	commits := 0
	for _, info := range runs {
		if limit > 0 && commits >= limit || ctx.Err() != nil {
			break
		}
		commits += int(info.Last - info.First + 1)
		group.Go(func() error {
			src := db.reader.Source(info.Writer[:])
			chunks, err := db.runChunks(ctx, src, info)
			for _, h := range chunks {
				if err == nil && !db.store.Has(h) {
					_, err = chunk.GetOne(ctx, src, h)
				}
			}
			return err
		})
	}
	return group.Wait()
}

func distinct(log []Logged) []Logged {
	slices.SortFunc(log, newestFirst)
	return slices.CompactFunc(log, func(a, b Logged) bool { return a.Hash == b.Hash })
}

// A Change is one commit's edit of one record.
type Change struct {
	Logged
	Edit record.Edit
}

// History returns the edits of one record that a version holds, newest first.
// A state names the commits whose values it holds, and their parents' states
// name those before; so the trail ends early at a parent that was collected.
func (db *DB) History(ctx context.Context, version history.Version, id string) ([]Change, error) {
	var changes []Change
	seen, listed := map[dotOn]bool{}, map[chunk.Hash]bool{}
	base, err := db.base(ctx, version)
	if err != nil {
		return nil, err
	}
	ledger := history.NewLedger(ctx, db.reader, base)
	for todo := []history.Version{version}; len(todo) > 0; todo = todo[1:] {
		state, err := db.getUnlessCollected(ctx, todo[0], id)
		if errors.Is(err, ErrCollected) && len(changes) > 0 {
			continue
		} else if err != nil {
			return nil, err
		}
		dots, err := db.dots(ctx, todo[0], id, state)
		if err != nil {
			return nil, err
		}
		for _, dot := range dots {
			// Roots from before a fork was known may mean different commits by one dot.
			chain, err := ledger.Chain(dot.Writer)
			on := dotOn{dot: dot}
			if chain.Forked() {
				on.branch, err = db.branchOf(ctx, todo[0], dot)
			}
			if err != nil {
				return nil, err
			} else if seen[on] {
				continue
			}
			change, err := db.change(ctx, on, []byte(id))
			if errors.Is(err, errOtherBranch) && !chain.Forked() {
				change, err = db.changeOnBranch(ctx, todo[0], dot, []byte(id))
			}
			if err != nil {
				return nil, err
			}
			if seen[on] = true; !listed[change.Hash] {
				listed[change.Hash], changes, todo = true, append(changes, change), append(todo, change.parent)
			}
		}
	}
	slices.SortFunc(changes, func(a, b Change) int { return newestFirst(a.Logged, b.Logged) })
	return changes, nil
}

// getUnlessCollected is Get for a root that may well have been collected ashore,
// which it finds out without first waiting for the whole timeout.
func (db *DB) getUnlessCollected(ctx context.Context, version history.Version, id string) (record.State, error) {
	state, err := db.Get(op.WithTimeout(ctx, op.AtMost(ctx, askPatience)), version, id)
	if err = db.Explain(ctx, err, version); errors.Is(err, op.ErrUnreachable) && op.AtMost(ctx, askPatience) != op.Timeout(ctx) {
		state, err = db.Get(ctx, version, id)
		err = db.Explain(ctx, err, version)
	}
	return state, err
}

// A dotOn is a dot and, unless any will do, a commit that is or descends from the one that made it.
type dotOn struct {
	dot    record.Dot
	branch history.Tip
}

// branchOf returns a commit that is or descends from the one that made a dot of a version.
func (db *DB) branchOf(ctx context.Context, version history.Version, dot record.Dot) (history.Tip, error) {
	base, err := db.base(ctx, version)
	if err != nil {
		return history.Tip{}, err
	}
	chain, err := history.NewLedger(ctx, db.reader, base).Chain(dot.Writer)
	if twig, ok := chain.Commit(dot); ok {
		return twig, nil
	} else if dot.Seq > chain.Trunk.Seq {
		return version.Tip(dot.Writer), err
	}
	return chain.Trunk, err
}

func (db *DB) changeOnBranch(ctx context.Context, version history.Version, dot record.Dot, id []byte) (Change, error) {
	branch, err := db.branchOf(ctx, version, dot)
	if err != nil {
		return Change{}, err
	}
	return db.change(ctx, dotOn{dot, branch}, id)
}

var errOtherBranch = errors.New("other commits with that number")

// change returns what the commit of a dot did to a record.
func (db *DB) change(ctx context.Context, on dotOn, id []byte) (Change, error) {
	dot := on.dot
	want := history.Stretch{Writer: dot.Writer, From: dot.Seq, To: dot.Seq}
	if dot.Twin = 0; on.branch.Seq > 0 {
		want = history.StretchTo(dot.Seq-1, on.branch)
	}
	runs, err := db.FindRuns(ctx, []history.Stretch{want})
	if err != nil {
		return Change{}, err
	}
	if parts, _ := history.Cover(runs, dot.Seq-1, on.branch); len(parts) > 0 {
		runs = []history.Info{parts[0].Info}
	}
	for _, info := range runs {
		var change Change
		commits, err := db.readLogged(ctx, info, func(d record.Dot, e record.Edit) error {
			if d == dot && bytes.Equal(e.ID, id) {
				change.Edit = e.Clone()
			}
			return nil
		})
		if err != nil {
			return Change{}, err
		}
		if change.Edit.Op != 0 {
			change.Logged = commits[dot.Seq-commits[0].Dot.Seq]
			return change, nil
		}
	}
	return Change{}, op.Unreachable("no peer in reach has commit %d of writer %s, only %w", dot.Seq, dot.Writer, errOtherBranch)
}
