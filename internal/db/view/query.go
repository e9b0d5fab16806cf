package view

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"math"
	"slices"

	"tidewater/internal/base/op"
	"tidewater/internal/db/core"
	"tidewater/internal/merge/fetch"
	"tidewater/internal/model/history"
	"tidewater/internal/model/index"
	"tidewater/internal/model/record"
	"tidewater/internal/model/unjudged"
	"tidewater/internal/store/chunk"
	"tidewater/internal/store/extsort"
	"tidewater/internal/store/prolly"
)

// Stop, returned by a query's callback, ends the query without an error.
//
//lint:ignore ST1012 not a failure; named like fs.SkipAll
var Stop = errors.New("stop")

// A Query asks for the records that match a filter.
type Query struct {
	Filter index.Filter
	Range  index.Range // to read; 0 lets the planner choose
	After  []byte      // a key from an earlier answer at the same root, to go on after
	Limit  int64       // unless it is 0, about how many matches the caller will take before it stops
	// UnderRows has the states of a pending import's rows come with their conflicts, where that takes no call from a boat.
	UnderRows bool
	// Room, which may be nil, is the meter of a tally.
	Room func(bytes int64) error
}

// Reading says how a query was answered.
type Reading struct {
	Range                  index.Range
	Nodes, Leaves, Entries int64
	PendingEdits           int64 // documents with pending edits
	Fetched                fetch.Stats
	AtEdge                 unjudged.Count // see index.Matcher.WithEdge
	fewerNames, noMargin   bool           // as in a search
}

// Unjudged says what the reading could not judge.
func (r Reading) Unjudged() []unjudged.Note {
	notes := r.AtEdge.Notes("datum", "record", "just outside the area may lie in it, being on a datum whose shift is not known; "+
		"widen the area by a kilometre to find them")
	if r.noMargin {
		notes = append(notes, unjudged.Note{Kind: "datum", Message: "Any records just outside the box that another datum would put in it are not aboard. Sync in port."})
	}
	if r.fewerNames {
		notes = append(notes, unjudged.Note{Kind: "spaces", Message: "Any records that have this name with an odd space or an invisible character are not aboard. Sync in port."})
	}
	return notes
}

func (r *Reading) add(o Reading) {
	r.Nodes, r.Leaves, r.Entries, r.PendingEdits = r.Nodes+o.Nodes, r.Leaves+o.Leaves, r.Entries+o.Entries, o.PendingEdits
	r.Fetched.Nodes, r.Fetched.Bytes = r.Fetched.Nodes+o.Fetched.Nodes, r.Fetched.Bytes+o.Fetched.Bytes
}

// Query calls f for each match, in the order of the range that it reads. Both
// arguments are valid during the call. The calls are the whole answer only if
// the error is nil.
func (db *Reader) Query(ctx context.Context, version history.Version, q Query, f func(key []byte, state record.State) error) (Reading, error) {
	ctx, s, err := db.search(ctx, version, q)
	if err != nil {
		return Reading{}, err
	}
	defer s.Close()
	parts, err := s.divide(ctx)
	if err != nil {
		return Reading{}, err
	}
	if q.Filter.Taxon, err = s.settleByCount(ctx, parts); err != nil {
		return Reading{}, err
	} else if q.Filter.Taxon != nil {
		return db.Query(ctx, version, q, f)
	}
	return s.run(ctx, parts, f)
}

// CountHeld counts the matches of a query that names its range. It returns nil
// unless the store holds all of the query's entries, and they are fewer than limit.
func (db *Reader) CountHeld(ctx context.Context, version history.Version, q Query, limit uint64) (*int64, error) {
	m, err := index.Compile(q.Filter)
	if err != nil {
		return nil, err
	}
	base, err := db.Base(ctx, version)
	if err != nil {
		return nil, err
	}
	for _, part := range PartsOf(index.Selection{Range: q.Range, Filter: q.Filter}) {
		if _, whole, err := fetch.Whole(ctx, db.store, history.Tree(base.Top), m.Selector(part.Range), limit); !whole {
			return nil, err
		}
	}
	var matches int64
	_, err = db.Query(ctx, version, q, func([]byte, record.State) error { matches++; return nil })
	return &matches, err
}

// read merges the base's selected entries of one range with what the pending
// edits put there, and passes f those that match.
func (v *View) read(ctx context.Context, r index.Range, selection index.Selection,
	match func(key []byte, state record.State) bool, f func(key []byte, state record.State) error) (Reading, error) {
	reading := Reading{Range: r}
	pending := v.db.cfg.Space.NewSet()
	defer pending.Close()
	superseded := v.db.cfg.Space.NewMembers()
	defer superseded.Close()
	err := v.pendingEntries(ctx, r, match, pending, superseded)
	if err != nil {
		return reading, err
	}
	reading.PendingEdits = superseded.Len()
	it := pending.Read(nil, nil)
	defer it.Close()
	more := it.Next()
	pendingBefore := func(key []byte) error {
		for ; more && (key == nil || bytes.Compare(it.Key(), key) < 0); more = it.Next() {
			if err := f(it.Key(), it.Value()); err != nil {
				return err
			}
		}
		return it.Err()
	}
	entry := func(key, state []byte) error {
		if key[0] != byte(r) || !match(key, state) {
			return nil
		}
		if edited, err := superseded.Has(index.ID(key)); edited || err != nil {
			return err
		}
		if err := pendingBefore(key); err != nil {
			return err
		}
		return f(key, state)
	}

	walk := func(piece index.Selection) error { return v.walk(ctx, piece, &reading, entry) }
	if selection.Filter.Aboard {
		err = v.eachHeldMatch(ctx, selection.Filter, match, entry)
	} else if v.pieces == nil {
		err = walk(selection)
	} else {
		err = v.pieces(ctx, selection, walk)
	}
	if err != nil {
		return reading, err
	}
	return reading, pendingBefore(nil)
}

// walk passes f the entries of the base's selected leaves, and adds to reading.
func (v *View) walk(ctx context.Context, selection index.Selection, reading *Reading, f func(key, state []byte) error) error {
	w := fetch.Want{From: history.Tree(v.Base.Top), Select: selection, AnyOrder: v.toTheEnd}
	s, _ := v.db.commits.State()
	if err := v.db.SkipCached(ctx, s.Earlier, v.Base, w); err != nil && !fetch.MayCarryOn(ctx, err) {
		return err
	}
	fetched, err := v.db.reader.Walk(ctx, w, func(_ prolly.Subtree, n *prolly.Node) error {
		if reading.Nodes++; n.Kind() == prolly.Leaf {
			reading.Leaves, reading.Entries = reading.Leaves+1, reading.Entries+int64(n.Len())
		}
		if reading.Nodes%256 == 0 {
			op.Report(ctx, op.Progress{Stage: "reading", Unit: "records", Done: reading.Entries})
		}
		return fetch.Entries(n, f)
	})
	reading.add(Reading{Fetched: fetched, PendingEdits: reading.PendingEdits})
	return err
}

// pendingEntries adds to out the matching entries that documents with pending
// edits have in range r. It fills ids with those documents, and seals it.
func (v *View) pendingEntries(ctx context.Context, r index.Range, match func([]byte, record.State) bool, out *extsort.Set, ids *extsort.Members) error {
	w := out.NewWriter()
	add := func(key, state []byte) error {
		if key[0] != byte(r) || !match(key, state) {
			return nil
		}
		return w.Add(key, state)
	}
	var deriver index.Deriver
	err := v.Overlay(ctx, nil, func(key []byte, state record.State) error {
		if err := ids.Add(index.ID(key)); err != nil {
			return err
		}
		if r == index.Documents {
			return add(key, state)
		}
		return deriver.Changes(index.ID(key), nil, state, add)
	})
	if err = errors.Join(err, w.Close()); err != nil {
		return err
	}
	return ids.Seal()
}

// PlanQuery picks the range to read: the smallest of those that the store holds
// whole, which is how a kept query answers any narrower one offline; or else
// one in which the matches are known; or else the smallest of all.
func (db *Reader) PlanQuery(ctx context.Context, base history.Root, filter index.Filter, m *index.Matcher) (index.Range, error) {
	worthwhile := WorthwhileRanges(filter, m)
	candidates, err := db.Candidates(filter, m)
	if err != nil {
		return 0, err
	}
	if db.cfg.Shore != nil && isOnlyOfTaxa(filter, m) {
		if asks, err := db.AsksShore(ctx, base, index.Selection{Range: index.Documents, Filter: filter}); !asks {
			return index.Documents, err
		}
		return cmp.Or(db.recalledRange(ctx, base, filter), index.Species), nil
	}
	recalled := db.recalledRange(ctx, base, filter)
	if len(candidates) == 1 && recalled == 0 {
		return candidates[0], nil
	}
	best, _, err := db.SmallestHeld(ctx, base, m, candidates)
	switch best = cmp.Or(best, recalled); {
	case err != nil:
		return 0, err
	case best != 0:
		return best, nil
	case len(worthwhile) == 1 || db.reader.Alone():
		return worthwhile[0], nil
	}
	err = db.Doubting(ctx, func(ctx context.Context) (err error) {
		best, _, err = db.Smallest(ctx, base, filter, worthwhile)
		return err
	})
	if fetch.MayCarryOn(ctx, err) || errors.Is(err, core.ErrCollected) {
		return worthwhile[0], nil
	}
	return best, err
}

// isOnlyOfTaxa reports whether a filter has taxa, and nothing else that keeps its matches together in any range.
func isOnlyOfTaxa(f index.Filter, m *index.Matcher) bool {
	return len(f.Taxon) > 0 && len(m.Ranges()) == 1 && len(f.Dataset) == 0 && f.IDFrom+f.IDTo+f.Event == ""
}

// Candidates returns the ranges that are worth reading for a filter, or in which something is kept.
func (db *Reader) Candidates(filter index.Filter, m *index.Matcher) ([]index.Range, error) {
	worthwhile := WorthwhileRanges(filter, m)
	kept, err := db.Kept()
	return slices.DeleteFunc(slices.Clone(m.Ranges()), func(r index.Range) bool {
		return !slices.Contains(worthwhile, r) && !slices.ContainsFunc(kept, func(k index.Selection) bool { return k.Range == r })
	}), err
}

// SmallestHeld returns the range with the fewest entries of those that the store holds whole, or 0 if there is none.
func (db *Reader) SmallestHeld(ctx context.Context, base history.Root, m *index.Matcher, ranges []index.Range) (best index.Range, least uint64, err error) {
	least = math.MaxUint64
	for _, r := range ranges {
		entries, whole, err := fetch.Whole(ctx, db.store, history.Tree(base.Top), m.Selector(r), least)
		if err != nil {
			return 0, 0, err
		}
		if whole {
			best, least = r, entries
		}
	}
	return best, least, nil
}

// WorthwhileRanges leaves out the documents where nothing narrows them and an index would do.
func WorthwhileRanges(filter index.Filter, m *index.Matcher) []index.Range {
	ranges := slices.Clone(m.Ranges())
	if len(ranges) == 1 || filter.IDFrom != "" || filter.IDTo != "" {
		return ranges
	}
	return slices.DeleteFunc(ranges, func(r index.Range) bool { return r == index.Documents })
}

// Smallest returns the range in which the filter costs least to fetch, and at most how many entries it selects there.
func (db *Reader) Smallest(ctx context.Context, base history.Root, filter index.Filter, ranges []index.Range) (index.Range, uint64, error) {
	selections, extents := make([]index.Selection, len(ranges)), make([]fetch.Extent, len(ranges))
	sure := true
	for i, r := range ranges {
		selections[i] = index.Selection{Range: r, Filter: filter}
		entries, exact, err := db.AtMost(ctx, base, selections[i])
		if err != nil {
			return 0, 0, err
		}
		extents[i].Entries, sure = entries, sure && exact
	}
	if !sure && !db.reader.Alone() && !db.MergedHere(base.Hash) {
		var err error
		if extents, err = db.cfg.Network.Estimate(ctx, base.Top, selections); err != nil {
			return 0, 0, err
		}
	}
	least := slices.MinFunc(extents, func(a, b fetch.Extent) int { return cmp.Compare(a.Cost(db.cfg.Bits), b.Cost(db.cfg.Bits)) })
	return ranges[slices.Index(extents, least)], least.Entries, nil
}

// AtMost bounds the entries of some selections, as far as the store alone can tell.
func (db *Reader) AtMost(ctx context.Context, root history.Root, selections ...index.Selection) (entries uint64, exact bool, err error) {
	exact = true
	for _, s := range selections {
		sel, err := s.Selector()
		if err != nil {
			return 0, false, err
		}
		counted, lacked, err := fetch.Count(ctx, db.store, history.Tree(root.Top), sel)
		if err != nil {
			return 0, false, err
		}
		entries, exact = entries+counted, exact && len(lacked) == 0
		for _, s := range lacked {
			entries += s.Count
		}
	}
	return entries, exact, nil
}

// warmLeaves is how many cached leaves are worth an extra round trip.
const warmLeaves = 64

// SkipCached fetches w's inner nodes ahead of its leaves where the same area was
// read under one of the earlier top trees, so that leaves that haven't changed aren't sent again.
// The other segments are left to come whole, which costs the shore much less.
func (db *Reader) SkipCached(ctx context.Context, earlier []chunk.Hash, base history.Root, w fetch.Want) error {
	if db.reader.Alone() {
		return nil
	}
	sel, err := w.Select.Selector()
	if err != nil {
		return err
	}
	for _, top := range earlier {
		if top == base.Top {
			continue
		}
		spans, leaves, err := fetch.HeldSpans(ctx, db.store, history.Tree(top), sel)
		if err != nil {
			return err
		}
		if leaves >= warmLeaves {
			if w.Depth = fetch.Inner; len(w.Select.Spans) == 0 {
				w.Select.Spans = spans
			}
			return db.reader.Ensure(ctx, w)
		}
	}
	return nil
}
