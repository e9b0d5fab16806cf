package keep

import (
	"context"

	"tidewater/internal/db/core"
	"tidewater/internal/db/view"
	"tidewater/internal/merge/fetch"
	"tidewater/internal/merge/sift"
	"tidewater/internal/model/history"
	"tidewater/internal/model/index"
	"tidewater/internal/store/prolly"
)

// A Cost bounds what it takes to search for a filter, or to keep it.
type Cost struct {
	Entries, Bytes uint64
	Held           bool   // the store has all of those
	TaxaBytes      uint64 // of the classification, if to keep the filter would fetch that whole
}

// Measure returns the cost of a filter at the head.
func (db *Keeper) Measure(ctx context.Context, filter index.Filter) (c Cost, err error) {
	filter = db.views.AsKeptWhole(ctx, filter)
	m, err := index.Compile(filter)
	if err != nil {
		return c, err
	}
	base, err := db.Base(ctx, db.Head())
	if err != nil {
		return c, err
	}
	pieces, err := db.piecesToMeasure(ctx, base, filter, m)
	if err != nil {
		return c, err
	}
	records, lacked, err := db.weighHeld(ctx, base, pieces)
	c = Cost{Entries: records.Entries, Bytes: records.Bytes, Held: len(lacked) == 0}
	if err != nil {
		return c, err
	}
	var taxa fetch.Extent
	classified, _ := base.MayHaveTaxa(core.Offline(ctx), db.reader)
	lacksTaxa := classified && !db.views.HoldsAll(ctx, base, []index.Selection{view.AllTaxa})
	if c.Held || db.reader.Alone() || db.MergedHere(base.Hash) { // no station is needed, or none has this root
		rest, err := db.guessExtent(ctx, base, lacked...)
		if records.Add(rest); err == nil && lacksTaxa {
			taxa, err = db.guessExtent(ctx, base, view.AllTaxa)
		}
		if err != nil {
			return c, err
		}
	} else {
		if lacksTaxa {
			lacked = append(lacked, view.AllTaxa)
		}
		extents, err := db.cfg.Network.Weigh(ctx, base.Top, lacked)
		if err != nil {
			return c, err
		} else if lacksTaxa {
			extents, taxa = extents[:len(extents)-1], extents[len(extents)-1]
		}
		for _, e := range extents {
			records.Add(e)
		}
	}
	if c.Entries = records.Entries; !c.Held {
		c.Bytes = onTheLink(records)
	}
	if lacksTaxa && (view.NeedsAllTaxa(index.Selection{Filter: filter}) || view.AreFewTaxa(taxa.Entries, c.Entries)) {
		c.TaxaBytes = onTheLink(taxa)
	}
	return c, nil
}

// onTheLink bounds the download of some stored nodes, which are packed one by one. Sent together they mostly take less.
// The rest is for their framing, the top tree and a handshake. journal/bugs/dry-run-is-no-upper-bound.md has measurements.
func onTheLink(e fetch.Extent) uint64 { return e.Bytes + e.Bytes/4 + 512*e.Segments + 32<<10 }

// guessExtent is for what no station can be asked about. It takes an entry to be as large as a survey's usually is.
func (db *Keeper) guessExtent(ctx context.Context, base history.Root, pieces ...index.Selection) (fetch.Extent, error) {
	const usualEntry = 130
	entries, _, err := db.views.AtMost(ctx, base, pieces...)
	return fetch.Extent{Entries: entries, Bytes: entries * usualEntry}, err
}

// weighHeld weighs the pieces that the store holds whole, and returns the others.
func (db *Keeper) weighHeld(ctx context.Context, base history.Root, pieces []index.Selection) (held fetch.Extent, others []index.Selection, err error) {
	for _, piece := range pieces {
		piece.Filter = piece.Filter.Scope()
		sel, err := piece.Selector()
		if err != nil {
			return held, nil, err
		}
		e, lacked, err := fetch.Weigh(ctx, db.store, history.Tree(base.Top), sel)
		if held.Add(e); err != nil {
			return held, nil, err
		} else if len(lacked) > 0 {
			others = append(others, piece)
		}
	}
	return held, others, nil
}

// piecesToMeasure selects what Keep would hold of a filter's records, which is at least what a query reads.
func (db *Keeper) piecesToMeasure(ctx context.Context, base history.Root, filter index.Filter, m *index.Matcher) ([]index.Selection, error) {
	if filter.Selective() && !keepsScope(filter) {
		s, err := db.planToHold(ctx, base, filter, m)
		if err != nil {
			return nil, err
		} else if view.IsNarrowed(s) && (len(view.PartsOf(s)) > 1 || !db.views.HoldsAll(ctx, base, view.PartsOf(s))) {
			var pieces []index.Selection
			for _, part := range view.NeedsOf(s) {
				spans, err := db.boundLeaves(ctx, base, part)
				if err != nil {
					return nil, err
				}
				pieces = append(pieces, view.PiecesOf(part, spans, view.PieceSpans)...)
			}
			return pieces, nil
		}
	}
	candidates, err := db.views.Candidates(filter, m)
	if err != nil {
		return nil, err
	}
	r, _, err := db.views.SmallestHeld(ctx, base, m, candidates)
	if ranges := view.WorthwhileRanges(filter, m); r == 0 && len(ranges) == 1 {
		r = ranges[0]
	} else if r == 0 && err == nil {
		r, _, err = db.views.Smallest(ctx, base, filter, ranges)
	}
	return []index.Selection{{Range: r, Filter: filter}}, err
}

// boundLeaves returns spans that hold a selection's matches, and fetches no records. A segment on which the shore gives
// no word counts whole, as a search would fetch it.
func (db *Keeper) boundLeaves(ctx context.Context, base history.Root, s index.Selection) (prolly.Spans, error) {
	f := view.Finding{Top: base.Top, Select: s}
	if a, found := db.views.LeavesOf(f); found {
		return a.Spans, nil
	}
	a, found, err := db.findHeldLeaves(ctx, base, s)
	var o sift.Outcome
	if err == nil && !found {
		o, err = db.views.AskShore(ctx, base, &sift.Question{Select: s})
		a = sift.Join(o.Answers)
	}
	if err == nil && len(o.Unanswered) == 0 {
		_ = db.views.Remember(ctx, f, a) // or the shore is asked again
	}
	var unanswered prolly.Spans
	for _, segment := range o.Unanswered {
		unanswered = unanswered.Append(segment.Span)
	}
	return a.Spans.Union(unanswered), err
}
