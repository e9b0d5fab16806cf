package blame

import (
	"cmp"
	"context"
	"maps"
	"slices"

	"golang.org/x/sync/errgroup"

	"tidewater/internal/db/atlas"
	"tidewater/internal/db/core"
	"tidewater/internal/model/history"
	"tidewater/internal/store/chunk"
)

// CommandsSince returns the last commits of a version's imports, reverts and rescues that wanted accepts, and that one of
// some settled roots lacks. The newest is first. It reads the header of every command since.
func CommandsSince(ctx context.Context, db *atlas.DB, roots []chunk.Hash, v history.Version, wanted func(history.Commit) bool) ([]core.Logged, error) {
	want, err := stretchesSince(ctx, db, roots, v)
	if err != nil {
		return nil, err
	}
	var found []history.Part
	err = eachPage(ctx, db, want, func(page []history.Part) error {
		page, err := commandsAmong(ctx, db, page, wanted)
		found = append(found, page...)
		return err
	})
	var commits []core.Logged
	for _, p := range found {
		if err == nil {
			var own []core.Logged
			own, err = db.ReadRun(ctx, p.Info, nil)
			commits = append(commits, own...)
		}
	}
	slices.SortFunc(commits, newestFirst)
	return commits, err
}

// commandsAmong returns the parts that are such commits. Each of those has a run to itself.
func commandsAmong(ctx context.Context, db *atlas.DB, parts []history.Part, wanted func(history.Commit) bool) ([]history.Part, error) {
	parts = slices.DeleteFunc(parts, func(p history.Part) bool { return p.First != p.Last || !p.Headed || p.Hash.IsZero() })
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(logFetches)
	for i := range parts {
		group.Go(func() error {
			run, err := db.LoadRun(ctx, parts[i].Info)
			if err != nil || run.Commits[0].After > 0 || !wanted(run.Commits[0]) {
				parts[i] = history.Part{}
			}
			return err
		})
	}
	err := group.Wait()
	return slices.DeleteFunc(parts, func(p history.Part) bool { return p.Hash.IsZero() }), err
}

// stretchesSince returns the commits of a version that any of some settled roots lacks.
func stretchesSince(ctx context.Context, db *atlas.DB, roots []chunk.Hash, v history.Version) ([]history.Stretch, error) {
	from := map[history.Tip]uint64{}
	for _, h := range roots {
		root, err := history.LoadRoot(ctx, db.Reader(), h)
		if err != nil {
			return nil, err
		}
		tips, err := tipsBeyond(ctx, db, root, v)
		past := history.NewPast(ctx, db.Reader(), history.Settled(h))
		for _, t := range tips {
			if held, met := from[t]; past.Seq(t.Writer) < t.Seq && (!met || past.Seq(t.Writer) < held) {
				from[t] = past.Seq(t.Writer)
			}
		}
		if err = cmp.Or(err, past.Err()); err != nil {
			return nil, err
		}
	}
	var want []history.Stretch
	for _, t := range history.DistinctTips(slices.Collect(maps.Keys(from))) {
		want = append(want, history.StretchTo(from[t], t))
	}
	return want, nil
}

func tipsBeyond(ctx context.Context, db *atlas.DB, root history.Root, v history.Version) ([]history.Tip, error) {
	tips := slices.Clone(v.Tips)
	for _, h := range v.Bases {
		base, err := history.LoadRoot(ctx, db.Reader(), h)
		if err != nil {
			return nil, err
		}
		more, err := history.Beyond(ctx, db.Reader(), root, base)
		if tips = append(tips, more...); err != nil {
			return nil, err
		}
	}
	return slices.DeleteFunc(tips, func(t history.Tip) bool { return t.Seq < v.Seq(t.Writer) }), nil
}
