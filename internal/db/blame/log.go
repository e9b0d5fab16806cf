// Package blame says who changed what, and when: the log of a version, and the edits of one record.
//
// Nothing lists commits by record. A state names the commits whose values it holds, and their parents' states name
// those before. Where a parent has been collected, only a search of the commits is left.
package blame

import (
	"cmp"
	"context"
	"slices"

	"golang.org/x/sync/errgroup"

	"tidewater/internal/base/op"
	"tidewater/internal/db/atlas"
	"tidewater/internal/model/history"
	"tidewater/internal/model/record"
	"tidewater/internal/store/chunk"
)

func newestFirst(a, b atlas.Logged) int { return cmp.Or(b.Dot.Compare(a.Dot), b.Hash.Compare(a.Hash)) }

// Log returns the latest commits of a version, newest
// first: all of them, if limit is 0.
func Log(ctx context.Context, db *atlas.DB, version history.Version, limit int) ([]atlas.Logged, error) {
	parts, err := Parts(ctx, db, version)
	var partial error
	if atlas.NotAboard(ctx, err) {
		partial = atlas.ErrPartial
	} else if err != nil {
		return nil, err
	}
	runs, last := history.RunsOf(parts), map[chunk.Hash]uint64{}
	for _, p := range parts {
		last[p.Hash] = max(last[p.Hash], p.To)
	}
	slices.SortFunc(runs, func(a, b history.Info) int { return cmp.Or(cmp.Compare(b.Time, a.Time), cmp.Compare(b.Last, a.Last)) })
	if err := fetchLogged(ctx, db, runs, limit); err != nil {
		return nil, err
	}
	entries := make([]*listEntry, len(runs))
	for i, info := range runs {
		entries[i] = &listEntry{dot: record.Dot{Time: info.Time, Writer: info.Writer, Seq: last[info.Hash]}, parent: info.Parent, index: i, unread: true}
	}
	var read, log []atlas.Logged
	seen := map[chunk.Hash]bool{}
	err = eachNewest(ctx, db, entries, func(e *listEntry) (instead []*listEntry, err error) {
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

// Parts describes all the commits of a version.
func Parts(ctx context.Context, db *atlas.DB, version history.Version) (parts []history.Part, err error) {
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
func FindCommitsAshore(ctx context.Context, db *atlas.DB, root chunk.Hash) error {
	parts, err := Parts(ctx, db, history.Settled(root))
	if at := slices.IndexFunc(parts, func(p history.Part) bool { return p.Hearsay }); err == nil && at >= 0 {
		return op.Unreachable("only a boat has commit %d of writer %s", parts[at].From, parts[at].Writer)
	}
	return err
}

// logFetches is how many runs a log fetches at once.
const logFetches = 64

// fetchLogged fetches the runs that a log of so many commits is sure to read.
// One after another, each would cost two round trips.
func fetchLogged(ctx context.Context, db *atlas.DB, runs []history.Info, limit int) error {
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(logFetches)
	commits := 0
	for _, info := range runs {
		if limit > 0 && commits >= limit || ctx.Err() != nil {
			break
		}
		commits += int(info.Last - info.First + 1)
		group.Go(func() error {
			src := db.Reader().Source(info.Key())
			chunks, err := db.RunChunks(ctx, src, info)
			for _, h := range chunks {
				if err == nil && !db.Store().Has(h) {
					_, err = chunk.GetOne(ctx, src, h)
				}
			}
			return err
		})
	}
	return group.Wait()
}
