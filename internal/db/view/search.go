package view

import (
	"bytes"
	"context"
	"errors"
	"slices"
	"time"

	"tidewater/internal/base/op"
	"tidewater/internal/db/core"
	"tidewater/internal/merge/fetch"
	"tidewater/internal/merge/sift"
	"tidewater/internal/model/history"
	"tidewater/internal/model/index"
	"tidewater/internal/model/record"
	"tidewater/internal/model/unjudged"
	"tidewater/internal/store/prolly"
)

// A search is one query at one version, once its range is chosen. It is for one goroutine, and must be closed.
type search struct {
	*View
	Query
	at      history.Version
	matcher *index.Matcher
	others  []index.Range // that may be read in place of the one that is chosen
	mayAsk  bool          // the caller has named no range
	// asked is the filter as the shore is given it. That is wider than the query's, and exact is false, if only this
	// peer can decide the taxa: some are doubtful, or it has pending edits of the classification.
	asked   index.Filter
	exact   bool
	ownTaxa bool // it is the latter

	inReach  prolly.Spans // see Reader.namesInReach
	noMargin bool         // its box is kept without one, which is out of reach
}

func (db *Reader) search(ctx context.Context, version history.Version, q Query) (_ context.Context, _ *search, err error) {
	noMargin := false
	if q.Filter.Aboard {
		ctx, q.Range = core.Offline(ctx), index.Documents
	} else if err = db.fetchMargin(ctx, version, q.Filter); err == ErrNoMargin && !q.Filter.NeedsMargin() {
		q.Filter, noMargin = q.Filter.WithoutMargin() // as the build that kept it answered
	} else if err != nil {
		return ctx, nil, err
	}
	s := &search{Query: q, at: version, mayAsk: q.Range == 0 && db.cfg.Shore != nil, noMargin: noMargin}
	if q.Range == 0 || q.Range == index.Species {
		if s.inReach = db.namesInReach(ctx, version, q.Filter); s.inReach != nil {
			s.Range, s.mayAsk = index.Species, false
		}
	}
	if s.matcher, err = index.Compile(q.Filter); err != nil {
		return ctx, nil, err
	}
	s.matcher = s.matcher.WithEdge()
	ranges := s.matcher.Ranges()
	if s.Range == 0 && len(ranges) > 1 {
		s.others = ranges
	}
	if len(q.After) > 0 {
		s.Range = index.Range(q.After[0])
		if !slices.Contains(ranges, s.Range) && (s.Range != index.Species || len(q.Filter.Taxon) == 0) {
			return ctx, nil, op.BadInput("the place to go on from belongs to another query")
		}
	}
	if s.View, err = db.Open(ctx, version); err != nil {
		return ctx, nil, err
	}
	s.within, s.sought = allButTaxa, mayMatch(q.Filter)
	if err = s.chooseAsked(); err == nil && s.Range == 0 {
		began := time.Now()
		s.Range, err = db.PlanQuery(ctx, s.Base, s.asked, s.matcher)
		ctx = op.Charge(ctx, op.Share(ctx, time.Since(began))) // no more of that was spent on silent custodians
	}
	if err == nil {
		err = s.refuseIfTooWide(ctx)
	}
	if err != nil {
		s.Close()
		return ctx, nil, err
	}
	s.conflicts, s.View.UnderRows, s.toTheEnd = s.Range == index.Conflicts, q.UnderRows, q.Limit == 0
	return ctx, s, nil
}

func (s *search) chooseAsked() error {
	s.asked = Widened(index.Selection{Filter: s.Filter}).Filter
	if s.exact = len(s.asked.Taxon) == len(s.Filter.Taxon); len(s.Filter.Taxon) == 0 || s.Filter.StatedOnly {
		return nil
	}
	pending, err := s.hasPendingTaxa()
	if pending {
		s.asked.Taxon, s.exact, s.ownTaxa = nil, false, true
	}
	return err
}

// refuseIfTooWide keeps a boat from downloading many records only to classify them itself.
func (s *search) refuseIfTooWide(ctx context.Context) error {
	if !s.ownTaxa || !s.mayAsk || s.db.cfg.Ashore || core.IsOffline(ctx) || s.asked.Selective() {
		return nil
	}
	if s.db.HoldsAll(ctx, s.Base, []index.Selection{{Range: s.Range, Filter: s.asked}}) {
		return nil
	} else if _, entries, err := s.db.Smallest(ctx, s.Base, s.asked, []index.Range{s.Range}); err != nil || entries <= SmallScope {
		return err
	}
	return op.BadInput("the stations don't have this peer's classification yet, so a search by taxon would download the records of " +
		"all taxa; run sync, and search again")
}

// PendingShare says what a version's pending edits add to the cost of a search. It returns the filter by which the base is
// read, and a bound on the pending records that match.
func (db *Reader) PendingShare(ctx context.Context, version history.Version, f index.Filter) (asked index.Filter, records int64, err error) {
	anyTaxon := f
	anyTaxon.Taxon, anyTaxon.StatedOnly = nil, false
	m, err := index.Compile(anyTaxon)
	if err != nil || version.IsSettled() {
		return f, 0, err
	}
	v, err := db.Open(ctx, version)
	if err != nil {
		return f, 0, err
	}
	defer v.Close()
	if pending, err := v.hasPendingTaxa(); err != nil {
		return f, 0, err
	} else if pending && !f.StatedOnly {
		f = anyTaxon
	}
	v.within, v.sought = allButTaxa, mayMatch(anyTaxon)
	err = v.Overlay(ctx, nil, func(key []byte, state record.State) error {
		if m.MayMatch(index.ID(key), state) {
			records++
		}
		return nil
	})
	return f, records, err
}

func (v *View) hasPendingTaxa() (bool, error) {
	taxa := *v
	taxa.within = prolly.Spans{index.TaxaSpan}
	err := taxa.EachEdited(nil, func([]Edited) error { return Stop })
	if errors.Is(err, Stop) {
		return true, nil
	}
	return false, err
}

// A part is one range's share of a search.
type part struct {
	index.Selection
	sifted bool          // it is not simply read
	known  *recollection // nil unless a finding says where its matches are
	exact  bool          // the shore's word says which names the classification puts in its taxa
}

// isNarrowed reports whether a query reads only the leaves that have the part's matches.
func (p part) isNarrowed() bool { return p.known != nil || p.sifted && p.Filter.Selective() }

func (s *search) divide(ctx context.Context) (parts []part, err error) {
	for _, selection := range PartsOf(index.Selection{Range: s.Range, Filter: s.asked}) {
		p := part{Selection: selection}
		if s.mayAsk {
			if p.sifted, err = s.db.AsksShore(ctx, s.Base, selection); err != nil {
				return nil, err
			}
		}
		if p.sifted {
			p.known = s.db.Recall(ctx, s.Base, selection)
			p.exact = s.exact && (p.known == nil || slices.Equal(p.known.taxa, p.Filter.Taxon))
		}
		parts = append(parts, p)
	}
	return parts, nil
}

// run passes f the matches.
func (s *search) run(ctx context.Context, parts []part, f func(key []byte, state record.State) error) (total Reading, err error) {
	if err = s.matcher.SettleTaxa(s.scanParts(ctx, parts)); err != nil {
		return total, err
	}
	inexact := slices.DeleteFunc(slices.Clone(parts), func(p part) bool { return p.exact && p.isNarrowed() })
	s.matcher, err = s.classify(ctx, s.matcher, func(see func([]byte, record.State) bool) error {
		return errors.Join(s.scanPending(ctx)(see), s.scanParts(ctx, inexact)(see))
	})
	total.Range, total.fewerNames, total.noMargin, f = s.Range, s.inReach != nil, s.noMargin, s.unlessAtEdge(&total.AtEdge, f)
	for i := 0; i < len(parts) && err == nil; i++ {
		var reading Reading
		after, pass := s.After, f
		if i > 0 {
			after, pass = index.UnnamedAfter(s.After), func(key []byte, state record.State) error { return f(index.UnnamedKey(index.ID(key)), state) }
		}
		mayMatch := func(id []byte, state record.State) bool { return s.matcher.MayMatch(id, state) }
		reading, err = s.readPart(ctx, parts[i], after, mayMatch, s.ifMatchesUncut(ctx, pass))
		total.add(reading)
	}
	if errors.Is(err, Stop) {
		err = nil
	}
	return total, err
}

// unlessAtEdge returns f for just the matches, and counts the other records. Those after the last match that f takes
// are left for the next page.
func (s *search) unlessAtEdge(count *unjudged.Count, f func([]byte, record.State) error) func([]byte, record.State) error {
	var taken unjudged.Count
	return func(key []byte, state record.State) error {
		if s.matcher.AtEdge(state) {
			count.Add(1, string(index.ID(key)))
			return nil
		}
		err := f(key, state)
		if errors.Is(err, Stop) {
			*count = taken
		}
		taken = *count
		return err
	}
}

// ifMatchesUncut returns f for just the matches among the records that may match.
func (s *search) ifMatchesUncut(ctx context.Context, f func([]byte, record.State) error) func([]byte, record.State) error {
	return func(key []byte, state record.State) error {
		if index.MayBeCut(state) && !s.matcher.MatchesAsCut(index.ID(key), state) {
			whole, err := s.db.Uncut(ctx, s.at, index.ID(key), state)
			if err != nil || !s.matcher.Match(index.ID(key), whole) {
				return err
			}
		}
		return f(key, state)
	}
}

// scanParts returns a scan of all the records in the leaves that some parts read, and of the pending ones.
func (s *search) scanParts(ctx context.Context, parts []part) Scan {
	return func(see func([]byte, record.State) bool) (err error) {
		for i := 0; i < len(parts) && err == nil; i++ {
			_, err = s.readPart(ctx, parts[i], nil, func([]byte, record.State) bool { return true }, func(key []byte, state record.State) error {
				if see(index.ID(key), state) {
					return Stop
				}
				return nil
			})
		}
		if errors.Is(err, Stop) {
			return nil
		}
		return err
	}
}

func (v *View) scanPending(ctx context.Context) Scan {
	return func(see func([]byte, record.State) bool) error {
		return v.Overlay(ctx, nil, func(key []byte, state record.State) error { see(index.ID(key), state); return nil })
	}
}

func (s *search) readPart(ctx context.Context, p part, after []byte,
	match func(id []byte, state record.State) bool, f func(key []byte, state record.State) error) (Reading, error) {
	v, selection, others := *s.View, p.Selection, s.others
	if s.conflicts {
		selection = index.Selection{Spans: prolly.Spans{prolly.RangeSpan(byte(s.Range))}}
	}
	if len(after) > 0 {
		selection.Spans = prolly.Spans{{Lo: after}}
	}
	if s.inReach != nil && p.Range == index.Species {
		v.pieces = func(ctx context.Context, whole index.Selection, walk func(index.Selection) error) error {
			return s.walkLeaves(ctx, p, whole, sift.Answer{Spans: s.inReach}, walk)
		}
	} else if p.isNarrowed() {
		v.pieces = func(ctx context.Context, whole index.Selection, walk func(index.Selection) error) error {
			if whole.Range != p.Range {
				return s.eachPiece(ctx, part{Selection: whole, exact: p.exact}, whole, walk)
			}
			return s.eachPiece(ctx, p, whole, walk)
		}
	}
	onlyUnnamed := p.Range != s.Range
	return v.readAny(ctx, p.Range, others, selection, func(key []byte, state record.State) bool {
		return bytes.Compare(key, after) > 0 && !(onlyUnnamed && index.IsNamed(state)) && match(index.ID(key), state)
	}, f)
}

// A query that may stop early asks about firstWindow segments, and then about windowGrowth times as many each time.
const firstWindow, windowGrowth = 16, 8

// eachPiece walks, in order, the pieces of a part's selection that have its matches.
func (s *search) eachPiece(ctx context.Context, p part, whole index.Selection, walk func(index.Selection) error) error {
	if p.known != nil {
		return s.walkLeaves(ctx, p, whole, p.known.Answer, walk)
	} else if a, found := s.db.LeavesOf(Finding{Top: s.Base.Top, Select: p.Selection}); found { // by an earlier pass
		return s.walkLeaves(ctx, p, whole, a, walk)
	}
	q := sift.Question{Select: whole}
	if s.Limit > 0 && p.exact {
		q.Take = firstWindow
	}
	var all []sift.Answer
	for more := true; more; q.Skip, q.Take = q.Skip+q.Take, q.Take*windowGrowth {
		o, err := s.db.Ask(ctx, s.Base, q)
		if err != nil {
			return err
		}
		all, more = append(all, o.Answers...), q.Take > 0 && o.Segments == int(q.Take)
		if !more && len(whole.Spans) == 0 && s.db.store.Room() == nil {
			_ = s.db.Remember(ctx, Finding{Top: s.Base.Top, Select: whole}, sift.Join(all)) // or the shore is asked again
		}
		if err := s.walkLeaves(ctx, p, whole, sift.Join(o.Answers), walk); err != nil {
			return err
		}
	}
	return nil
}

func (s *search) walkLeaves(ctx context.Context, p part, whole index.Selection, a sift.Answer, walk func(index.Selection) error) error {
	if p.exact {
		s.matcher = s.matcher.Including(a.Names)
	}
	size := PieceSpans
	if s.Limit > 0 {
		size = int(min(s.Limit, PieceSpans-1) + 1)
	}
	pieces := PiecesOf(whole, a.Spans, size)
	if len(pieces) > 1 && s.Limit == 0 && !s.db.HoldsAll(ctx, s.Base, pieces) {
		if err := s.db.FetchPieces(ctx, s.Base, pieces, false); err != nil && !fetch.MayCarryOn(ctx, err) {
			return err
		}
	}
	for _, piece := range pieces {
		if err := walk(piece); err != nil {
			return err
		}
	}
	return nil
}
