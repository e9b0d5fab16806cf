package atlas

import (
	"context"
	"slices"

	"tidewater/internal/merge/fetch"
	"tidewater/internal/merge/sift"
	"tidewater/internal/model/history"
	"tidewater/internal/model/index"
	"tidewater/internal/store/prolly"
)

// A query is kept or prefetched either with all that its keys select, or narrowed to the leaves of its matches.
// The selection of a narrowed one has a span of all keys, which the spans of a finding replace at each root.

func isNarrowed(s index.Selection) bool { return len(s.Spans) > 0 }

// smallScope is about a megabyte. To hold so many records is cheaper than to ask about them at every sync.
const smallScope = 10_000

// narrowIfLarge narrows a selective query, unless it names species, an area, dates or ids that have few records.
func (db *DB) narrowIfLarge(ctx context.Context, root history.Root, s index.Selection) (index.Selection, error) {
	if db.cfg.Shore == nil || !s.Filter.Selective() {
		return s, nil
	}
	kept, err := db.Kept()
	if err != nil {
		return s, err
	}
	isAround := func(k index.Selection) bool { return isNarrowed(k) && s.Filter.Within(k.Filter, true) } // so that it works at sea
	if s.Filter.HasScope() && len(partsOf(s)) == 1 && !slices.ContainsFunc(kept, isAround) {
		_, entries, err := db.smallest(ctx, root, s.Filter, []index.Range{s.Range})
		if err != nil || entries <= smallScope {
			return s, err
		}
	}
	s.Spans = prolly.Spans{{}}
	return s, nil
}

// planToHold returns what to hold of a root for a query of a filter.
func (db *DB) planToHold(ctx context.Context, root history.Root, filter index.Filter, m *index.Matcher) (s index.Selection, err error) {
	s.Filter = filter
	if s.Range, err = db.plan(ctx, root, widened(s).Filter, m); err != nil {
		return s, err
	}
	return db.narrowIfLarge(ctx, root, s)
}

// piecesAt returns the pieces of a root that a query of a selection reads, and how many entries they have. It makes
// sure that there are findings of them. A selection that is not narrowed is its own piece, and is not counted.
func (db *DB) piecesAt(ctx context.Context, root history.Root, s index.Selection) (pieces []index.Selection, entries uint64, err error) {
	if !isNarrowed(s) {
		return []index.Selection{s}, 0, nil
	}
	for _, part := range partsOf(widened(s)) {
		a, found := db.leavesOf(finding{Top: root.Top, Select: part})
		if !found {
			if a, err = db.findLeaves(ctx, root, part); err == nil {
				err = db.remember(ctx, root, part, a)
			}
			if err != nil && !fetch.MayCarryOn(ctx, err) {
				return nil, 0, err
			}
		}
		pieces, entries = append(pieces, piecesOf(part, a.Spans, pieceSpans)...), entries+a.Entries
	}
	return pieces, entries, nil
}

// findLeaves finds the leaves of a selection's matches. It asks nobody if they are known to be aboard.
func (db *DB) findLeaves(ctx context.Context, root history.Root, s index.Selection) (sift.Answer, error) {
	q := sift.Question{Select: s}
	asks, err := db.asksShore(ctx, root, s)
	if wider := db.recall(ctx, root, s); err != nil || wider != nil && len(wider.Spans) == 0 {
		return sift.Answer{}, err
	} else if wider != nil {
		q.Select.Spans, asks = wider.Spans, false
	}
	if !asks {
		if o, err := db.ask(Offline(ctx), root, q); err == nil {
			return sift.Join(o.Answers), nil
		}
	}
	o, err := db.ask(ctx, root, sift.Question{Select: s})
	return sift.Join(o.Answers), err
}

// hold makes the store hold all that a query of a selection reads of a root.
func (db *DB) hold(ctx context.Context, root history.Root, s index.Selection, warm bool) error {
	pieces, _, err := db.piecesAt(ctx, root, s)
	if err != nil || db.holdsAll(ctx, root, pieces) {
		return err
	}
	return db.fetchPieces(ctx, root, pieces, warm)
}

// keptPieces selects what some kept queries have of a root, as far as the store alone can tell. Otherwise it selects more.
func (db *DB) keptPieces(root history.Root, kept []index.Selection) (all []index.Selection) {
	for _, k := range kept {
		if !isNarrowed(k) {
			all = append(all, k)
			continue
		}
		for _, part := range partsOf(widened(k)) {
			if a, found := db.leavesOf(finding{Top: root.Top, Select: part}); found {
				all = append(all, piecesOf(part, a.Spans, len(a.Spans)+1)...)
			} else {
				all = append(all, part)
			}
		}
	}
	return all
}
