package blame

import (
	"cmp"
	"context"
	"maps"
	"math"
	"slices"

	"tidewater/internal/base/op"
	"tidewater/internal/db/atlas"
	"tidewater/internal/db/core"
	"tidewater/internal/model/history"
	"tidewater/internal/model/record"
	"tidewater/internal/store/chunk"
)

// One request describes at most so many writers and commits: some tens of megabytes, if each commit is a run.
const (
	pageWriters = 4096
	pageCommits = 1 << 16
)

// Parts describes all the commits of a version.
func Parts(ctx context.Context, db *atlas.DB, version history.Version) ([]history.Part, error) {
	tips, err := db.Commits.LogTips(ctx, version)
	if err != nil {
		return nil, err
	}
	return describe(ctx, db, lastCommits(tips, math.MaxUint64))
}

// partsAboard is Parts at sea. It looks up only the writers of the runs aboard.
func partsAboard(ctx context.Context, db *atlas.DB, version history.Version) ([]history.Part, error) {
	writers, tips := map[record.Writer]bool{}, version.Tips
	err := history.RunIndex{Store: db.Store()}.EachInPages(func(run history.Info) error { writers[run.Writer] = true; return nil })
	if history.SkipUnreadable(err) != nil {
		return nil, err
	}
	var missed error
	for _, h := range version.Bases {
		base, err := history.LoadRoot(ctx, db.Reader(), h)
		if err != nil {
			return nil, err
		}
		ends, err := endsOf(ctx, db, base, slices.Collect(maps.Keys(writers)))
		newest, newestErr := base.NewestWriters(ctx, db.Reader(), len(writers)+1)
		if tips, err = history.DistinctTips(tips, ends), cmp.Or(err, newestErr); err != nil {
			return nil, err
		} else if slices.ContainsFunc(newest, func(t history.Tip) bool { return !writers[t.Writer] }) {
			missed = op.Unreachable("some writers have no commit aboard")
		}
	}
	parts, err := describe(ctx, db, lastCommits(tips, math.MaxUint64))
	return parts, cmp.Or(err, missed)
}

// endsOf returns the last commits that a root has of some writers.
func endsOf(ctx context.Context, db *atlas.DB, root history.Root, writers []record.Writer) (ends []history.Tip, err error) {
	ledger := history.NewLedger(ctx, db.Reader(), root)
	for _, w := range writers {
		chain, err := ledger.Chain(w)
		if ends = append(ends, chain.Ends()...); err != nil {
			return nil, err
		}
	}
	return ends, nil
}

// partsWith describes the parts of a root that have some commit with one of the given numbers. It follows each writer
// back from the log, so it takes no commit that the root lacks.
func partsWith(ctx context.Context, db *atlas.DB, root history.Root, numbers []history.Stretch) (parts []history.Part, _ error) {
	byWriter := map[record.Writer][]history.Stretch{}
	for _, own := range history.JoinByWriter(numbers) {
		byWriter[own[0].Writer] = own
	}
	ends, err := endsOf(ctx, db, root, slices.Collect(maps.Keys(byWriter)))
	if err != nil {
		return nil, err
	}
	var want []history.Stretch
	for _, end := range ends {
		if first := max(byWriter[end.Writer][0].From, 1); first <= end.Seq {
			want = append(want, history.StretchTo(first-1, end))
		}
	}
	err = eachPage(ctx, db, want, func(page []history.Part) error {
		for _, p := range page {
			if slices.ContainsFunc(byWriter[p.Writer], func(s history.Stretch) bool { return s.From <= p.To && p.From <= s.To }) {
				parts = append(parts, p)
			}
		}
		return nil
	})
	return parts, err
}

// FindCommitsAshore fails unless stations say that they hold all the commits of a settled root.
func FindCommitsAshore(ctx context.Context, db *atlas.DB, root chunk.Hash) error {
	tips, err := db.Commits.LogTips(ctx, history.Settled(root))
	if err != nil {
		return err
	}
	return eachPage(ctx, db, lastCommits(tips, math.MaxUint64), func(parts []history.Part) error {
		if at := slices.IndexFunc(parts, func(p history.Part) bool { return p.Hearsay }); at >= 0 {
			return op.Unreachable("only a boat has commit %d of writer %s", parts[at].From, parts[at].Writer)
		}
		return nil
	})
}

// lastCommits returns the stretches of at most n commits that end in the tips.
func lastCommits(tips []history.Tip, n uint64) []history.Stretch {
	stretches := make([]history.Stretch, len(tips))
	for i, t := range tips {
		stretches[i] = history.StretchTo(t.Seq-min(t.Seq, n), t)
	}
	return stretches
}

// pendingParts describes the commits of a version that its bases lack.
func pendingParts(ctx context.Context, db *atlas.DB, version history.Version) ([]history.Part, error) {
	settled := history.NewPast(ctx, db.Reader(), history.Version{Bases: version.Bases})
	var want []history.Stretch
	for _, t := range version.Tips {
		if held := settled.Seq(t.Writer); held < t.Seq {
			want = append(want, history.StretchTo(held, t))
		}
	}
	if err := settled.Err(); err != nil {
		return nil, err
	}
	return describe(ctx, db, want)
}

// describe returns the parts of some stretches, each of which has its End. With an error, it returns those that it found.
func describe(ctx context.Context, db *atlas.DB, want []history.Stretch) (parts []history.Part, err error) {
	err = eachPage(ctx, db, want, func(page []history.Part) error { parts = append(parts, page...); return nil })
	return parts, err
}

// eachPage is describe for a caller that takes a page at a time. At sea it goes on past the commits that are not aboard.
func eachPage(ctx context.Context, db *atlas.DB, want []history.Stretch, f func([]history.Part) error) error {
	return eachPageOrLess(ctx, db, want, func(parts []history.Part, _ bool) error { return f(parts) })
}

// eachPageOrLess also tells f whether a page's search has failed, which makes that page the last.
func eachPageOrLess(ctx context.Context, db *atlas.DB, want []history.Stretch,
	f func(parts []history.Part, failed bool) error) (missed error) {
	for len(want) > 0 {
		var page []history.Stretch
		for room := uint64(pageCommits); room > 0 && len(page) < min(len(want), pageWriters); {
			s := want[len(page)]
			n := min(s.To+1-s.From, room)
			s.From, room = s.To+1-n, room-n
			page = append(page, s)
		}
		runs, err := db.Commits.FindRuns(ctx, page)
		byWriter := history.ByWriter(runs)
		var parts []history.Part
		for i, s := range page {
			held := want[i].From - 1
			tail := history.Tail(byWriter[s.Writer], held, history.Tip{Writer: s.Writer, Seq: s.To, Hash: s.End})
			if parts = append(parts, tail...); len(tail) > 0 && held+1 < tail[0].From && tail[0].From <= s.From {
				want = append(slices.Clip(want), history.StretchTo(held, tail[0].PrevTip()))
			}
		}
		if want = want[len(page):]; core.NotAboard(ctx, err) {
			missed, err = err, nil
		}
		if err := cmp.Or(f(parts, err != nil), err); err != nil {
			return err
		}
	}
	return missed
}
