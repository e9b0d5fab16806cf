package atlas

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"math"
	"slices"
	"time"

	"tidewater/internal/base/op"
	"tidewater/internal/merge/fetch"
	"tidewater/internal/model/history"
	"tidewater/internal/model/index"
	"tidewater/internal/model/record"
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
}

// Reading says how a query was answered.
type Reading struct {
	Range                  index.Range
	Nodes, Leaves, Entries int64
	PendingEdits           int64 // documents with pending edits
	Fetched                fetch.Stats
}

// Query calls f for each match, in the order of the range that it reads. Both
// arguments are valid during the call. The calls are the whole answer only if
// the error is nil.
func (db *DB) Query(ctx context.Context, version history.Version, q Query, f func(key []byte, state record.State) error) (Reading, error) {
	m, err := index.Compile(q.Filter)
	if err != nil {
		return Reading{}, err
	}
	var others []index.Range // that may be read in place of the one that is chosen
	if q.Range == 0 && len(m.Ranges()) > 1 {
		others = m.Ranges()
	}
	if len(q.After) > 0 {
		if q.Range = index.Range(q.After[0]); !slices.Contains(m.Ranges(), q.Range) {
			return Reading{}, op.BadInput("the place to go on from belongs to another query")
		}
	}
	v, err := db.view(ctx, version)
	if err != nil {
		return Reading{}, err
	}
	defer v.close()
	v.within = allButTaxa
	if q.Range == 0 {
		began := time.Now()
		if q.Range, err = db.plan(ctx, v.base, q.Filter, m); err != nil {
			return Reading{}, err
		}
		ctx = op.Charge(ctx, op.Share(ctx, time.Since(began))) // no more of that was spent on silent custodians
	}
	selection := index.Selection{Range: q.Range, Filter: q.Filter}
	if v.conflicts = q.Range == index.Conflicts; v.conflicts {
		selection = index.Selection{Spans: prolly.Spans{prolly.RangeSpan(byte(q.Range))}}
	}
	scan := func(see func([]byte, record.State) bool) error {
		_, err := v.readAny(ctx, q.Range, others, selection, func([]byte, record.State) bool { return true }, func(key []byte, state record.State) error {
			if see(index.ID(key), state) {
				return Stop
			}
			return nil
		})
		if errors.Is(err, Stop) {
			return nil
		}
		return err
	}
	if err = m.SettleTaxa(scan); err == nil {
		m, err = v.classify(ctx, m, scan)
	}
	if err != nil {
		return Reading{}, err
	}
	if len(q.After) > 0 {
		selection.Spans = prolly.Spans{{Lo: q.After}}
	}
	reading, err := v.readAny(ctx, q.Range, others, selection, func(key []byte, state record.State) bool {
		return bytes.Compare(key, q.After) > 0 && m.Match(index.ID(key), state)
	}, f)
	if errors.Is(err, Stop) {
		err = nil
	}
	return reading, err
}

// CountHeld counts the matches of a query that names its range. It returns nil
// unless the store holds all of the query's entries, and they are fewer than limit.
func (db *DB) CountHeld(ctx context.Context, version history.Version, q Query, limit uint64) (*int64, error) {
	m, err := index.Compile(q.Filter)
	if err != nil {
		return nil, err
	}
	base, err := db.Base(ctx, version)
	if err != nil {
		return nil, err
	}
	if _, whole, err := fetch.Whole(ctx, db.store, history.Tree(base.Top), m.Selector(q.Range), limit); !whole {
		return nil, err
	}
	var matches int64
	_, err = db.Query(ctx, version, q, func([]byte, record.State) error { matches++; return nil })
	return &matches, err
}

// read merges the base's selected entries of one range with what the pending
// edits put there, and passes f those that match.
func (v *view) read(ctx context.Context, r index.Range, selection index.Selection,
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

	w := fetch.Want{From: history.Tree(v.base.Top), Select: selection}
	s, _ := v.db.snapshot()
	if err := v.db.skipCached(ctx, s.Earlier, v.base, w); err != nil && !fetch.MayCarryOn(ctx, err) {
		return reading, err
	}
	reading.Fetched, err = v.db.reader.Walk(ctx, w, func(_ prolly.Subtree, n *prolly.Node) error {
		if reading.Nodes++; n.Kind() == prolly.Leaf {
			reading.Leaves, reading.Entries = reading.Leaves+1, reading.Entries+int64(n.Len())
		}
		if reading.Nodes%256 == 0 {
			op.Report(ctx, op.Progress{Stage: "reading", Unit: "records", Done: reading.Entries})
		}
		return fetch.Entries(n, entry)
	})
	if err != nil {
		return reading, err
	}
	return reading, pendingBefore(nil)
}

// pendingEntries adds to out the matching entries that documents with pending
// edits have in range r. It fills ids with those documents, and seals it.
func (v *view) pendingEntries(ctx context.Context, r index.Range, match func([]byte, record.State) bool, out *extsort.Set, ids *extsort.Members) error {
	w := out.NewWriter()
	add := func(key, state []byte) error {
		if key[0] != byte(r) || !match(key, state) {
			return nil
		}
		return w.Add(key, state)
	}
	var deriver index.Deriver
	err := v.overlay(ctx, nil, func(key []byte, state record.State) error {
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

// plan picks the range to read: the smallest of those that the store holds
// whole, which is how a kept query answers any narrower one offline; or else
// the smallest of all.
func (db *DB) plan(ctx context.Context, base history.Root, filter index.Filter, m *index.Matcher) (index.Range, error) {
	worthwhile := worthwhileRanges(filter, m)
	candidates, err := db.candidates(filter, m)
	if err != nil {
		return 0, err
	}
	if len(candidates) == 1 {
		return candidates[0], nil
	}
	best, _, err := db.smallestHeld(ctx, base, m, candidates)
	switch {
	case err != nil:
		return 0, err
	case best != 0:
		return best, nil
	case len(worthwhile) == 1 || db.reader.Alone():
		return worthwhile[0], nil
	}
	err = db.doubting(ctx, func(ctx context.Context) (err error) {
		best, _, err = db.smallest(ctx, base, filter, worthwhile)
		return err
	})
	if fetch.MayCarryOn(ctx, err) || errors.Is(err, ErrCollected) {
		return worthwhile[0], nil
	}
	return best, err
}

// candidates returns the ranges that are worth reading for a filter, or in which something is kept.
func (db *DB) candidates(filter index.Filter, m *index.Matcher) ([]index.Range, error) {
	worthwhile := worthwhileRanges(filter, m)
	kept, err := db.Kept()
	return slices.DeleteFunc(slices.Clone(m.Ranges()), func(r index.Range) bool {
		return !slices.Contains(worthwhile, r) && !slices.ContainsFunc(kept, func(k index.Selection) bool { return k.Range == r })
	}), err
}

// smallestHeld returns the range with the fewest entries of those that the store holds whole, or 0 if there is none.
func (db *DB) smallestHeld(ctx context.Context, base history.Root, m *index.Matcher, ranges []index.Range) (best index.Range, least uint64, err error) {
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

// worthwhileRanges leaves out the documents where nothing narrows them and an index would do.
func worthwhileRanges(filter index.Filter, m *index.Matcher) []index.Range {
	ranges := slices.Clone(m.Ranges())
	if len(ranges) == 1 || filter.IDFrom != "" || filter.IDTo != "" {
		return ranges
	}
	return slices.DeleteFunc(ranges, func(r index.Range) bool { return r == index.Documents })
}

// smallest returns the range in which the filter costs least to fetch, and how many entries it selects there.
func (db *DB) smallest(ctx context.Context, base history.Root, filter index.Filter, ranges []index.Range) (index.Range, uint64, error) {
	selections, extents := make([]index.Selection, len(ranges)), make([]fetch.Extent, len(ranges))
	sure := true
	for i, r := range ranges {
		selections[i] = index.Selection{Range: r, Filter: filter}
		sel, err := selections[i].Selector()
		if err != nil {
			return 0, 0, err
		}
		var lacked []prolly.Subtree
		if extents[i].Entries, lacked, err = fetch.Count(ctx, db.store, history.Tree(base.Top), sel); err != nil {
			return 0, 0, err
		}
		sure = sure && len(lacked) == 0
		for _, s := range lacked {
			extents[i].Entries += s.Count // at most
		}
	}
	if !sure && !db.reader.Alone() && !db.mergedHere(base.Hash) {
		var err error
		if extents, err = db.cfg.Network.Estimate(ctx, base.Top, selections); err != nil {
			return 0, 0, err
		}
	}
	// A segment costs a request, its inner nodes, and a compression model that starts afresh.
	perSegment := uint64(1) << db.cfg.Bits / 32
	least := slices.MinFunc(extents, func(a, b fetch.Extent) int {
		return cmp.Compare(a.Entries+perSegment*a.Segments, b.Entries+perSegment*b.Segments)
	})
	return ranges[slices.Index(extents, least)], least.Entries, nil
}

// mergedHere reports whether this peer made a root, whose top tree no station may have.
func (db *DB) mergedHere(root chunk.Hash) bool {
	named, known, _ := db.names.Get(root)
	if known {
		return named.MergedHere()
	}
	db.merged.Range(func(_, merged any) bool {
		known = merged.(history.Root).Hash == root
		return !known
	})
	return known
}

// warmLeaves is how many cached leaves are worth an extra round trip.
const warmLeaves = 64

// skipCached fetches w's inner nodes ahead of its leaves where the same area was
// read under one of the earlier top trees, so that leaves that haven't changed aren't sent again.
// The other segments are left to come whole, which costs the shore much less.
func (db *DB) skipCached(ctx context.Context, earlier []chunk.Hash, base history.Root, w fetch.Want) error {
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
