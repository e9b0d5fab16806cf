package view

import (
	"context"
	"errors"
	"slices"

	"tidewater/internal/base/op"
	"tidewater/internal/db/core"
	"tidewater/internal/merge/fetch"
	"tidewater/internal/model/history"
	"tidewater/internal/model/index"
	"tidewater/internal/store/prolly"
)

// An area that an earlier build kept lacks its margin until the next refresh.

// ErrNoMargin ends a search at sea that reads that margin.
var ErrNoMargin = op.Unreachable("this area is kept without the records just beyond its edge, which may lie in it if they are " +
	"on another datum; sync in port, or search without them with --where _margin=none")

// lackingMargin returns the head's base and a kept range that holds a filter's area, but only without its margin.
func (db *Reader) lackingMargin(ctx context.Context, version history.Version, f index.Filter) (base history.Root, _ index.Range, lacks bool) {
	if _, hasMargin := f.WithoutMargin(); !hasMargin || !slices.Equal(version.Bases, db.Head().Bases) {
		return base, 0, false
	}
	base, err := db.Base(core.Offline(ctx), version)
	if err != nil {
		return base, 0, false
	}
	lacksOnlyMargin := func(r index.Range, f index.Filter) bool {
		s := index.Selection{Range: r, Filter: f}
		return !db.HoldsAll(ctx, base, []index.Selection{s}) && db.HoldsAll(ctx, base, []index.Selection{s.Least()})
	}
	kept, _ := db.Kept() // or the margin is fetched
	for _, k := range kept {
		if k.Filter.BBox+k.Filter.WKT != "" && lacksOnlyMargin(k.Range, f) && lacksOnlyMargin(k.Range, k.Filter.Scope()) {
			return base, k.Range, true
		}
	}
	return base, 0, false
}

// fetchMargin fetches the margin of a search's area if that is kept without one.
func (db *Reader) fetchMargin(ctx context.Context, version history.Version, f index.Filter) error {
	base, r, lacks := db.lackingMargin(ctx, version, f)
	if !lacks {
		return nil
	}
	err := db.FetchPieces(ctx, base, []index.Selection{{Range: r, Filter: f}}, false)
	if errors.Is(err, op.ErrUnreachable) {
		return ErrNoMargin
	}
	return err
}

// namesInReach returns the leaves that a search at sea makes do with, if an earlier build has kept its species without
// some of its spellings, or else nil. A sync fetches those for the head, but not for a tagged root.
func (db *Reader) namesInReach(ctx context.Context, version history.Version, f index.Filter) (held prolly.Spans) {
	if len(f.Species) == 0 || f.Aboard || db.cfg.Ashore || !db.keepsSpecies(f.Species) {
		return nil
	}
	base, err := db.Base(core.Offline(ctx), version)
	all := index.Selection{Range: index.Species, Filter: f}
	if err != nil || db.HoldsAll(ctx, base, []index.Selection{all}) || !db.HoldsAll(ctx, base, []index.Selection{all.Least()}) ||
		db.holdsOtherwise(ctx, base, f) || !core.AtSea(ctx) {
		return nil
	}
	sel, _ := all.Selector()                                               // HoldsAll has checked it
	held, _ = fetch.HeldLeaves(ctx, db.store, history.Tree(base.Top), sel) // or the search fails
	return held
}

func (db *Reader) keepsSpecies(names []string) bool {
	kept, _ := db.Kept() // or the names are fetched
	return !slices.ContainsFunc(names, func(name string) bool {
		return !slices.ContainsFunc(kept, func(k index.Selection) bool {
			return k.Range == index.Species && slices.Contains(k.Filter.Species, name)
		})
	})
}

// holdsOtherwise reports whether a filter's matches are aboard in another range, or among those of a wider search.
func (db *Reader) holdsOtherwise(ctx context.Context, base history.Root, f index.Filter) bool {
	m, err := index.Compile(f)
	if err != nil {
		return false
	}
	ranges, _ := db.Candidates(f, m) // or the worthwhile ones are tried
	held, _, _ := db.SmallestHeld(ctx, base, m, ranges)
	return held != 0 || db.recalledRange(ctx, base, f) != 0
}

// AsKeptWhole takes the margin off a box that is kept without one, as its search does without that at sea.
func (db *Reader) AsKeptWhole(ctx context.Context, f index.Filter) index.Filter {
	if _, _, lacks := db.lackingMargin(ctx, db.Head(), f); lacks && !f.NeedsMargin() {
		f, _ = f.WithoutMargin()
	}
	return f
}
