package blame

import (
	"context"
	"slices"

	"tidewater/internal/db/atlas"
	"tidewater/internal/model/history"
	"tidewater/internal/model/record"
	"tidewater/internal/store/chunk"
)

// spareSeeds is how many writers a frontier starts with, beyond one for each commit that is wanted.
// The more there are, the newer their newest commit is, and the less has happened since its parent.
const spareSeeds = 64

// A frontier finds the writers that may have a version's newest commits, without reading its whole log.
//
// A commit is listed before all that it had seen. So only the writers that have written since its parent can
// come before it, and a diff of two logs gives those.
type frontier struct {
	db       *atlas.DB
	bases    []history.Root
	found    map[history.Tip]bool
	compared map[chunk.Hash]bool // the parents' bases
	whole    bool                // it has found every writer
}

// newFrontier returns a frontier, and its first tips. Those have limit commits, if the version has.
func newFrontier(ctx context.Context, db *atlas.DB, version history.Version, limit int) (*frontier, []history.Tip, error) {
	f := &frontier{db: db, found: map[history.Tip]bool{}, compared: map[chunk.Hash]bool{}, whole: true}
	tips := slices.Clone(version.Tips)
	for _, h := range version.Bases {
		base, err := history.LoadRoot(ctx, db.Reader(), h)
		if err != nil {
			return nil, nil, err
		}
		newest, err := base.NewestWriters(ctx, db.Reader(), limit+spareSeeds)
		if err != nil {
			return nil, nil, err
		}
		f.bases, f.whole = append(f.bases, base), f.whole && len(newest) < limit+spareSeeds
		var writers []record.Writer
		for _, t := range newest {
			writers = append(writers, t.Writer)
		}
		ends, err := endsOf(ctx, db, base, writers)
		if tips = append(tips, ends...); err != nil {
			return nil, nil, err
		}
	}
	return f, f.news(tips), nil
}

// news returns those of the tips that it has not returned before.
func (f *frontier) news(tips []history.Tip) []history.Tip {
	return slices.DeleteFunc(tips, func(t history.Tip) bool {
		defer func() { f.found[t] = true }()
		return f.found[t]
	})
}

// beyond returns any further tips that a parent may lack.
func (f *frontier) beyond(ctx context.Context, parent history.Version) (tips []history.Tip, err error) {
	if f.whole || f.compared[parent.Bases[0]] {
		return nil, nil
	}
	f.compared[parent.Bases[0]] = true
	seen, err := history.LoadRoot(ctx, f.db.Reader(), parent.Bases[0])
	for i := 0; err == nil && i < len(f.bases); i++ {
		err = history.DiffChains(ctx, f.db.Reader(), seen, f.bases[i], func(_, c history.Chain) error {
			tips = append(tips, f.news(c.Ends())...)
			return nil
		})
	}
	return tips, err
}
