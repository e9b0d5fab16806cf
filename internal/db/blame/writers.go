package blame

import (
	"context"
	"slices"

	"tidewater/internal/db/atlas"
	"tidewater/internal/model/history"
	"tidewater/internal/model/record"
)

// Writers returns the commits of a version that no later one of the same writer follows.
func Writers(ctx context.Context, db *atlas.DB, version history.Version) ([]history.Tip, error) {
	tips, chains := version.Tips, map[record.Writer][]history.Chain{}
	for _, h := range version.Bases {
		base, err := history.LoadRoot(ctx, db.Reader(), h)
		if err != nil {
			return nil, err
		}
		var ends []history.Tip
		err = history.DiffChains(ctx, db.Reader(), history.Root{}, base, func(_, c history.Chain) error {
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
	return slices.DeleteFunc(slices.Clone(tips), func(t history.Tip) bool {
		if pending := version.Tip(t.Writer); pending.Seq > t.Seq {
			if leads, known := db.Commits.LeadsTo(t, pending); leads || !known && !slices.ContainsFunc(chains[t.Writer], history.Chain.Forked) {
				return true
			}
		}
		return slices.ContainsFunc(chains[t.Writer], func(c history.Chain) bool {
			held, _ := c.Holds(t)
			return held && !slices.Contains(c.Ends(), t)
		})
	}), nil
}
