package atlas

import (
	"context"
	"slices"

	"tidewater/internal/model/history"
	"tidewater/internal/model/index"
)

// asKept takes the margin off a search's area if that is held only without one, as an earlier build kept it. So a boat
// that is upgraded at sea can go on searching it. The next refresh brings the margin.
func (db *DB) asKept(ctx context.Context, version history.Version, f index.Filter) index.Filter {
	bare, hadMargin := f.WithoutMargin()
	if !hadMargin || !slices.Equal(version.Bases, db.Head().Bases) {
		return f
	}
	base, err := db.Base(Offline(ctx), version)
	if err != nil {
		return f
	}
	lacksOnlyMargin := func(r index.Range, f index.Filter) bool {
		bare, _ := f.WithoutMargin()
		return !db.holdsAll(ctx, base, []index.Selection{{Range: r, Filter: f}}) &&
			db.holdsAll(ctx, base, []index.Selection{{Range: r, Filter: bare}})
	}
	kept, _ := db.Kept() // or the margin is fetched
	for _, k := range kept {
		if k.Filter.BBox+k.Filter.WKT != "" && lacksOnlyMargin(k.Range, f) && lacksOnlyMargin(k.Range, k.Filter.Scope()) {
			return bare
		}
	}
	return f
}

// asKeptWhole is asKept for a filter whose margin is needed even if its area is a plain box.
func (db *DB) asKeptWhole(ctx context.Context, f index.Filter) index.Filter {
	whole := f.BoxOnWGS84()
	if kept := db.asKept(ctx, db.Head(), whole); !slices.Equal(kept.Where, whole.Where) {
		return kept
	}
	return f
}
