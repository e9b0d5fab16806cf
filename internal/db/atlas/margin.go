package atlas

import (
	"context"
	"errors"
	"slices"

	"tidewater/internal/base/op"
	"tidewater/internal/model/datum"
	"tidewater/internal/model/history"
	"tidewater/internal/model/index"
	"tidewater/internal/model/record"
)

// An area that an earlier build kept, or that was kept at sea, lacks its margin until the next refresh.

// ErrNoMargin ends a search at sea that may need that margin.
var ErrNoMargin = op.Unreachable("this area has records on another datum than WGS 84, and those just beyond its edge, which may " +
	"lie in it, are not aboard; sync in port, or search without them with --where _margin=none")

// lackingMargin returns the head's base and a kept range that holds a filter's area, but only without its margin.
func (db *DB) lackingMargin(ctx context.Context, version history.Version, f index.Filter) (base history.Root, _ index.Range, lacks bool) {
	if _, hasMargin := f.WithoutMargin(); !hasMargin || !slices.Equal(version.Bases, db.Head().Bases) {
		return base, 0, false
	}
	base, err := db.Base(Offline(ctx), version)
	if err != nil {
		return base, 0, false
	}
	lacksOnlyMargin := func(r index.Range, f index.Filter) bool {
		bare, _ := f.WithoutMargin()
		return !db.holdsAll(ctx, base, []index.Selection{{Range: r, Filter: f}}) &&
			db.holdsAll(ctx, base, []index.Selection{{Range: r, Filter: bare}})
	}
	kept, _ := db.Kept() // or the margin is fetched
	for _, k := range kept {
		if k.Filter.BBox+k.Filter.WKT != "" && lacksOnlyMargin(k.Range, f) && lacksOnlyMargin(k.Range, k.Filter.Scope()) {
			return base, k.Range, true
		}
	}
	return base, 0, false
}

// asKept fetches the margin of a search's area if that is kept without one. At sea it takes the margin off the search,
// unless the area shows that it matters.
func (db *DB) asKept(ctx context.Context, version history.Version, f index.Filter) (index.Filter, error) {
	base, r, lacks := db.lackingMargin(ctx, version, f)
	if !lacks {
		return f, nil
	}
	whole := []index.Selection{{Range: r, Filter: f}}
	if db.fetchPieces(op.Within(ctx, LookupTimeout), base, whole, false) == nil {
		return f, nil
	}
	bare, _ := f.WithoutMargin()
	err := db.checkUnshifted(ctx, base, index.Selection{Range: r, Filter: bare})
	if errors.Is(err, ErrNoMargin) && db.fetchPieces(ctx, base, whole, false) == nil { // the link was only slow
		return f, nil
	}
	return bare, err
}

// checkUnshifted returns ErrNoMargin if the leaves of an area have a record whose datum shifts it.
func (db *DB) checkUnshifted(ctx context.Context, base history.Root, area index.Selection) error {
	return db.scanHeld(ctx, base, area, func(_, state []byte) error {
		if s := record.State(state); s.Live() && datum.ShiftOf(s) != nil {
			return ErrNoMargin
		}
		return nil
	})
}

// asKeptWhole takes the margin off a filter whose area is kept without one, even if that is a plain box, unless its
// search needs that.
func (db *DB) asKeptWhole(ctx context.Context, f index.Filter) index.Filter {
	base, r, lacks := db.lackingMargin(ctx, db.Head(), f.BoxOnWGS84())
	bare, _ := f.BoxOnWGS84().WithoutMargin()
	_, readsMargin := f.WithoutMargin()
	if !lacks || readsMargin && db.checkUnshifted(ctx, base, index.Selection{Range: r, Filter: bare}) != nil {
		return f
	}
	return bare
}
