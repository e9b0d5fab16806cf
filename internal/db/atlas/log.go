package atlas

import (
	"cmp"
	"context"
	"slices"

	"golang.org/x/sync/errgroup"

	"tidewater/internal/base/op"
	"tidewater/internal/model/history"
	"tidewater/internal/model/record"
	"tidewater/internal/store/chunk"
)

func newestFirst(a, b Logged) int { return cmp.Or(b.Dot.Compare(a.Dot), b.Hash.Compare(a.Hash)) }

// Log returns the latest commits of a version, newest
// first: all of them, if limit is 0.
func (db *DB) Log(ctx context.Context, version history.Version, limit int) ([]Logged, error) {
	parts, err := db.allParts(ctx, version)
	var partial error
	if notAboard(ctx, err) {
		partial = ErrPartial
	} else if err != nil {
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
	entries := make([]*listEntry, len(runs))
	for i, info := range runs {
		entries[i] = &listEntry{dot: record.Dot{Time: info.Time, Writer: info.Writer, Seq: last[info.Hash]}, parent: info.Parent, index: i, unread: true}
	}
	var read, log []Logged
	seen := map[chunk.Hash]bool{}
	err = db.eachNewest(ctx, entries, func(e *listEntry) (instead []*listEntry, err error) {
		if !e.unread {
			if log = append(log, read[e.index]); len(log) == limit {
				return nil, errEnough
			}
			return nil, nil
		}
		commits, err := db.ReadRun(ctx, runs[e.index], func(record.Dot, record.Edit) error { return nil })
		for _, c := range commits {
			if c.Dot.Seq <= e.dot.Seq && !seen[c.Hash] {
				instead = append(instead, &listEntry{dot: c.Dot, hash: c.Hash, parent: c.Parent, index: len(read)})
				seen[c.Hash], read = true, append(read, c)
			}
		}
		return instead, err
	})
	if err != nil && err != errEnough {
		return nil, err
	}
	return log, partial
}

// Writers returns the commits of a version that no later one of the same writer follows.
func (db *DB) Writers(ctx context.Context, version history.Version) ([]history.Tip, error) {
	tips, chains := version.Tips, map[record.Writer][]history.Chain{}
	for _, h := range version.Bases {
		base, err := history.LoadRoot(ctx, db.reader, h)
		if err != nil {
			return nil, err
		}
		var ends []history.Tip
		err = history.DiffChains(ctx, db.reader, history.Root{}, base, func(_, c history.Chain) error {
			if own := c.Ends(); len(own) > 0 {
				ends, chains[own[0].Writer] = append(ends, own...), append(chains[own[0].Writer], c)
			}
			return nil
		})
		if err != nil {
			return nil, err
		}
		tips = history.DistinctTips(tips, ends)
	}
	_, open := db.snapshot()
	return slices.DeleteFunc(slices.Clone(tips), func(t history.Tip) bool {
		if pending := version.Tip(t.Writer); pending.Seq > t.Seq {
			if leads, known := db.leadsTo(t, pending, open); leads || !known && !slices.ContainsFunc(chains[t.Writer], history.Chain.Forked) {
				return true
			}
		}
		return slices.ContainsFunc(chains[t.Writer], func(c history.Chain) bool {
			held, _ := c.Holds(t)
			return held && !slices.Contains(c.Ends(), t)
		})
	}), nil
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

// FindCommitsAshore fails unless stations say that they hold all the commits of a settled root.
func (db *DB) FindCommitsAshore(ctx context.Context, root chunk.Hash) error {
	parts, err := db.allParts(ctx, history.Settled(root))
	if at := slices.IndexFunc(parts, func(p history.Part) bool { return p.Hearsay }); err == nil && at >= 0 {
		return op.Unreachable("only a boat has commit %d of writer %s", parts[at].From, parts[at].Writer)
	}
	return err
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
			src := db.reader.Source(info.Key())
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
