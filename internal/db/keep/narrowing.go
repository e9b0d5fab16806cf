package keep

import (
	"context"
	"errors"
	"slices"

	"tidewater/internal/base/op"
	"tidewater/internal/db/core"
	"tidewater/internal/db/view"
	"tidewater/internal/merge/fetch"
	"tidewater/internal/merge/sift"
	"tidewater/internal/model/history"
	"tidewater/internal/model/index"
	"tidewater/internal/store/chunk"
	"tidewater/internal/store/prolly"
)

// A query is kept or prefetched either with all that its keys select, or narrowed to the leaves of its matches.
// The selection of a narrowed one has a span of all keys, which the spans of a finding replace at each root.

// keepsScope reports whether to keep a filter is to keep all that its species, area, dates and ids select, however much.
func keepsScope(f index.Filter) bool {
	return f.BBox+f.WKT != "" || f.HasScope() && len(f.Dataset) == 0 && f.Event == ""
}

// narrowIfLarge narrows a selective query, unless it names species, an area, dates or ids that have few records.
func (db *Keeper) narrowIfLarge(ctx context.Context, root history.Root, s index.Selection) (index.Selection, error) {
	if db.cfg.Shore == nil || !s.Filter.Selective() {
		return s, nil
	}
	if s.Filter.HasScope() && len(view.PartsOf(s)) == 1 && !db.isInNarrowed(s.Filter) { // so that it works at sea
		if large, err := db.hasLargeScope(ctx, root, s); !large {
			return s, err
		}
	}
	s.Spans = prolly.Spans{{}}
	return s, nil
}

func (db *Keeper) hasLargeScope(ctx context.Context, root history.Root, s index.Selection) (bool, error) {
	_, entries, err := db.views.Smallest(ctx, root, s.Filter, []index.Range{s.Range})
	return err == nil && entries > view.SmallScope, err
}

// narrowIfGrown narrows a query for good that was kept whole only for being small, if it no longer is in root.
// The caller holds KeepMu.
func (db *Keeper) narrowIfGrown(ctx context.Context, root history.Root, k index.Selection) (index.Selection, error) {
	if view.IsNarrowed(k) || keepsScope(k.Filter) || db.cfg.Shore == nil || !k.Filter.Selective() || db.views.HoldsAll(ctx, root, view.NeedsOf(k)) {
		return k, nil
	}
	if large, err := db.hasLargeScope(ctx, root, k); !large {
		return k, err
	}
	k.Spans = prolly.Spans{{}}
	var b chunk.Batch
	b.Set(view.KeepKey(k.Filter), history.Marshal(k))
	return k, db.Persist(&b)
}

// isInNarrowed reports whether a filter is known to lie within one of which only the matches are kept.
func (db *Keeper) isInNarrowed(f index.Filter) bool {
	kept, _ := db.views.Kept()
	return slices.ContainsFunc(kept, func(k index.Selection) bool { return view.IsNarrowed(k) && f.Within(k.Filter, true) })
}

// holdToKeep makes the store hold what is kept of a query that was just read in s.Range, and selects that.
func (db *Keeper) holdToKeep(ctx context.Context, root history.Root, s index.Selection) (_ index.Selection, err error) {
	lacksOnlyMargin := func(r index.Range) bool { // which can come with the next refresh
		return errors.Is(err, op.ErrUnreachable) && db.views.HoldsAll(ctx, root, []index.Selection{index.Selection{Range: r, Filter: s.Filter}.Least()})
	}
	if !keepsScope(s.Filter) {
		s, err = db.narrowIfLarge(ctx, root, s)
	} else if len(view.PartsOf(s)) > 1 || !db.views.HoldsAll(ctx, root, view.PartsOf(s)) { // a finding may have led to any range
		m, _ := index.Compile(s.Filter) // the query has checked it
		read := s.Range
		s.Range, _, err = db.views.Smallest(ctx, root, s.Filter, view.WorthwhileRanges(s.Filter, m))
		if errors.Is(err, op.ErrUnreachable) && db.isInNarrowed(s.Filter) { // at sea, its matches are all that there is
			s.Range, s.Spans, err = read, prolly.Spans{{}}, nil
		} else if lacksOnlyMargin(read) && len(view.PartsOf(index.Selection{Range: read, Filter: s.Filter})) == 1 {
			s.Range, err = read, nil
		}
	}
	if err != nil {
		return s, err
	}
	err = db.holdKept(ctx, root, s, false)
	if !view.IsNarrowed(s) && lacksOnlyMargin(s.Range) {
		return s, nil
	}
	return s, err
}

// planToHold returns what to hold of a root for a query of a filter.
func (db *Keeper) planToHold(ctx context.Context, root history.Root, filter index.Filter, m *index.Matcher) (s index.Selection, err error) {
	s.Filter = filter
	if s.Range, err = db.views.PlanQuery(ctx, root, view.Widened(s).Filter, m); err != nil {
		return s, err
	}
	return db.narrowIfLarge(ctx, root, s)
}

// piecesAt returns the pieces of a root that a query of a selection reads. It makes sure that there are findings of them.
func (db *Keeper) piecesAt(ctx context.Context, root history.Root, s index.Selection) (pieces []index.Selection, err error) {
	if !view.IsNarrowed(s) {
		return view.NeedsOf(s), nil
	}
	for _, part := range view.NeedsOf(s) {
		a, found := db.views.LeavesOf(view.Finding{Top: root.Top, Select: part})
		if !found {
			if a, err = db.findLeaves(ctx, root, part); err == nil {
				err = db.views.Remember(ctx, view.Finding{Top: root.Top, Select: part}, a)
			}
			if err != nil && !fetch.MayCarryOn(ctx, err) {
				return nil, err
			}
		}
		pieces = append(pieces, view.PiecesOf(part, a.Spans, view.PieceSpans)...)
	}
	return pieces, nil
}

// findLeaves finds the leaves of a selection's matches. It asks nobody if they are known to be aboard.
func (db *Keeper) findLeaves(ctx context.Context, root history.Root, s index.Selection) (sift.Answer, error) {
	if a, found, err := db.findHeldLeaves(ctx, root, s); found || err != nil {
		return a, err
	}
	o, err := db.views.Ask(ctx, root, sift.Question{Select: s})
	return sift.Join(o.Answers), err
}

func (db *Keeper) findHeldLeaves(ctx context.Context, root history.Root, s index.Selection) (_ sift.Answer, found bool, _ error) {
	q := sift.Question{Select: s}
	asks, err := db.views.AsksShore(ctx, root, s)
	if wider := db.views.Recall(ctx, root, s); err != nil || wider != nil && len(wider.Spans) == 0 {
		return sift.Answer{}, err == nil, err
	} else if wider != nil {
		q.Select.Spans, asks = wider.Spans, false
	}
	if !asks {
		if o, err := db.views.Ask(core.Offline(ctx), root, q); err == nil {
			return sift.Join(o.Answers), true, nil
		}
	}
	return sift.Answer{}, false, nil
}

// hold makes the store hold all that a query of a selection reads of a root.
func (db *Keeper) hold(ctx context.Context, root history.Root, s index.Selection, warm bool) error {
	pieces, err := db.piecesAt(ctx, root, s)
	if err != nil || db.views.HoldsAll(ctx, root, pieces) {
		return err
	}
	return db.views.FetchPieces(ctx, root, pieces, warm)
}
