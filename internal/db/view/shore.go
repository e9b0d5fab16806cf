package view

import (
	"context"
	"math"
	"slices"

	"golang.org/x/sync/errgroup"

	"tidewater/internal/db/core"
	"tidewater/internal/merge/fetch"
	"tidewater/internal/merge/sift"
	"tidewater/internal/model/history"
	"tidewater/internal/model/index"
	"tidewater/internal/store/prolly"
)

// fewEntries is how many a station reads by itself. It sifts more, which is done in parallel and can skip segments.
const fewEntries = 250_000

// AsksShore reports whether a selection is better sifted than read.
func (db *Reader) AsksShore(ctx context.Context, base history.Root, s index.Selection) (bool, error) {
	sel, err := s.Selector()
	if err != nil || db.cfg.Shore == nil {
		return false, err
	}
	limit := uint64(math.MaxUint64)
	if db.cfg.Ashore && !core.IsOffline(ctx) {
		limit = fewEntries
	}
	_, held, err := fetch.Whole(ctx, db.store, history.Tree(base.Top), sel, limit)
	return !held && err == nil, err
}

// AskShore makes q a question about base. It returns the shore's word on that, and the segments on which it gives none.
func (db *Reader) AskShore(ctx context.Context, base history.Root, q *sift.Question) (o sift.Outcome, err error) {
	if q.Top = base.Top; len(q.Select.Filter.Taxon) > 0 {
		if q.Classified, err = base.MayHaveTaxa(ctx, db.reader); err != nil {
			return o, err
		}
	}
	if core.IsOffline(ctx) || db.MergedHere(base.Hash) || fetch.BestEffort(ctx) != nil {
		o.Unanswered, err = q.Segments(ctx, db.reader)
		o.Segments = len(o.Unanswered)
	} else {
		err = core.AskPeers(ctx, func() (err error) { o, err = db.cfg.Shore.Ask(ctx, db.reader, *q); return err })
	}
	return o, err
}

// Ask answers a question about base. This peer reads the segments on which the shore gives no word.
func (db *Reader) Ask(ctx context.Context, base history.Root, q sift.Question) (sift.Outcome, error) {
	o, err := db.AskShore(ctx, base, &q)
	if err != nil || len(o.Unanswered) == 0 {
		return o, err
	}
	ctx = db.toCountHere(ctx, q.Tally)
	if err := db.reader.Ensure(ctx, fetch.Want{From: o.Unanswered, Select: q.Select}); err != nil && !fetch.MayCarryOn(ctx, err) {
		return o, err
	}
	own, err := sift.New(nil).Answer(ctx, db.reader, q, o.Unanswered, func() {})
	return sift.Outcome{Answers: append(o.Answers, own), Segments: o.Segments}, err
}

// PartsOf returns the selections that together have a filter's matches. The species index has a taxon's matches side
// by side, but lacks the records that name only a genus or a family.
func PartsOf(s index.Selection) []index.Selection {
	if s.Range != index.Species || len(s.Filter.Species) > 0 {
		return []index.Selection{s}
	}
	unnamed := index.Selection{Range: index.Documents, Filter: s.Filter}
	unnamed.Filter.Where = append(slices.Clip(s.Filter.Where), index.OnlyUnnamed)
	return []index.Selection{s, unnamed}
}

// A walk sends its selection to each custodian, so a long list of spans is fetched in pieces.
const (
	PieceSpans   = 1024
	piecesAtOnce = 4
)

// PiecesOf confines a selection to some spans, so many at a time.
func PiecesOf(s index.Selection, spans prolly.Spans, size int) (pieces []index.Selection) {
	if len(s.Spans) > 0 {
		spans = spans.Intersect(s.Spans)
	}
	for s.Spans = range slices.Chunk(spans, size) {
		pieces = append(pieces, s)
	}
	return pieces
}

// FetchPieces makes the store hold some pieces of one selection. If it may have older versions of many of their leaves,
// it fetches them level by level, so that nothing comes twice.
func (db *Reader) FetchPieces(ctx context.Context, root history.Root, pieces []index.Selection, warm bool) error {
	if warm {
		return db.FetchDown(ctx, root, pieces, fetch.Inner, fetch.Leaves)
	}
	return db.FetchDown(ctx, root, pieces, fetch.Leaves)
}

// FetchDown fetches some pieces of one selection down to each depth in turn.
func (db *Reader) FetchDown(ctx context.Context, root history.Root, pieces []index.Selection, depths ...fetch.Depth) error {
	ensure := func(ctx context.Context, s index.Selection, depth fetch.Depth) error {
		return db.reader.Ensure(ctx, fetch.Want{From: history.Tree(root.Top), Select: s, Depth: depth})
	}
	if len(pieces) == 0 {
		return nil
	}
	if hull := pieces[0]; len(pieces) > 1 || depths[0] != fetch.Leaves {
		if last := pieces[len(pieces)-1].Spans; len(pieces) > 1 {
			hull.Spans = prolly.Spans{{Lo: hull.Spans[0].Lo, Hi: last[len(last)-1].Hi}}
		}
		if err := ensure(ctx, hull, fetch.Top); err != nil {
			return err
		}
	}
	g, ctx := errgroup.WithContext(ctx)
	g.SetLimit(piecesAtOnce)
	for _, piece := range pieces {
		g.Go(func() error {
			for _, depth := range depths {
				if err := ensure(ctx, piece, depth); err != nil {
					return err
				}
			}
			return nil
		})
	}
	return g.Wait()
}

// HoldsAll reports whether the store has all of some selections.
func (db *Reader) HoldsAll(ctx context.Context, root history.Root, selections []index.Selection) bool {
	return !slices.ContainsFunc(selections, func(s index.Selection) bool {
		sel, err := s.Selector()
		if err != nil {
			return true
		}
		_, held, _ := fetch.Whole(ctx, db.store, history.Tree(root.Top), sel, math.MaxUint64)
		return !held
	})
}
