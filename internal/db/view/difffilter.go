package view

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"reflect"
	"slices"

	"tidewater/internal/merge/settle"
	"tidewater/internal/model/history"
	"tidewater/internal/model/index"
	"tidewater/internal/model/record"
	"tidewater/internal/store/chunk"
	"tidewater/internal/store/extsort"
	"tidewater/internal/store/prolly"
)

// A filtered diff can start from the changes, and test each, or from the matches at both roots, and compare those.
// Either may be the whole atlas while the other is a handful. So it starts from the changes, and turns to the matches
// once it has seen fewChanges of them.
const fewChanges = 1024

var errManyChanges = errors.New("the roots differ in many records")

// onlyMatching returns f for just the differences that match a filter on either side.
func (db *Reader) onlyMatching(ctx context.Context, q DiffQuery, views []*View, suspects *extsort.Set,
	f func(Difference) error) (func(Difference) error, error) {
	if !q.filtered() {
		return f, nil
	}
	for i, version := range []history.Version{q.From, q.To} {
		if err := db.checkDiffSearch(ctx, version, q, views[i].scanOf(ctx, suspects)); err != nil {
			return nil, err
		}
	}
	before, errBefore := db.matcherAt(ctx, q.From, q.Filter)
	after, err := db.matcherAt(ctx, q.To, q.Filter)
	if errBefore == nil && err == nil {
		before, errBefore = views[0].classify(ctx, before, views[0].scanOf(ctx, suspects))
		after, err = views[1].classify(ctx, after, views[1].scanOf(ctx, suspects))
	}
	if err = cmp.Or(errBefore, err); err != nil {
		return nil, err
	}
	var edge Reading
	wideBefore, wideAfter := before.WithEdge(), after.WithEdge()
	return func(d Difference) error {
		if matches := after.Match(d.ID, d.After); matches || d.unsure || before.Match(d.ID, d.Before) {
			d.Outside = !matches && d.After.Live()
			return f(d)
		} else if wideBefore.Match(d.ID, d.Before) || wideAfter.Match(d.ID, d.After) {
			edge.AtEdge.Add(1, string(d.ID))
			q.note(edge.Unjudged())
		}
		return nil
	}, nil
}

func (db *Reader) checkDiffSearch(ctx context.Context, version history.Version, q DiffQuery, among Scan) error {
	notes, err := db.CheckSearch(ctx, SearchCheck{Version: version, Filter: q.Filter, Among: among, AllowSplits: true})
	q.note(notes)
	return err
}

func (q DiffQuery) filtered() bool { return !reflect.ValueOf(q.Filter).IsZero() }

// scanOf returns a scan of some documents. In a view of what is aboard, it leaves out those that are not aboard.
func (v *View) scanOf(ctx context.Context, documents *extsort.Set) Scan {
	return func(see func([]byte, record.State) bool) error {
		return EachKeys(documents, func(keys prolly.Keys) error {
			if !v.asAboard {
				return v.Visit(ctx, keys, func(i int, s record.State) { see(index.ID(keys[i]), s) })
			}
			states, _, err := v.HeldStates(ctx, keys)
			for i, s := range states {
				see(index.ID(keys[i]), s)
			}
			return err
		})
	}
}

// matcherAt returns the test that a query at version makes of each record, but for the classification.
func (db *Reader) matcherAt(ctx context.Context, version history.Version, filter index.Filter) (*index.Matcher, error) {
	m, err := index.Compile(filter)
	if err != nil {
		return nil, err
	}
	isDoubtful := func(name string) bool { return len(index.Readings([]string{name})) > 1 }
	filter.Taxon = slices.DeleteFunc(slices.Clone(index.Readings(filter.Taxon)), isDoubtful)
	return m, m.SettleTaxa(func(see func([]byte, record.State) bool) error {
		_, err := db.Query(ctx, version, Query{Filter: filter}, func(key []byte, state record.State) error {
			if see(index.ID(key), state) {
				return Stop
			}
			return nil
		})
		return err
	})
}

// differingMatches adds to out the keys of the documents that match on one side only, or on both with other fields.
func (db *Reader) differingMatches(ctx context.Context, q DiffQuery, out *extsort.Set) error {
	digests := db.cfg.Space.NewSet()
	defer digests.Close()
	for _, version := range []history.Version{q.From, q.To} {
		if err := db.checkDiffSearch(ctx, version, q, nil); err != nil {
			return err
		}
		var key, fields []byte
		w := digests.NewWriter()
		reading, err := db.Query(ctx, version, Query{Filter: q.Filter}, func(entry []byte, state record.State) error {
			key, fields = index.DocKey(key[:0], index.ID(entry)), state.AppendShown(fields[:0])
			if index.MayBeCut(state) {
				fields = append(fields[:0], state...) // which has a hash of the rest
			}
			digest := chunk.Sum(fields)
			return w.Add(key, digest[:])
		})
		q.note(reading.Unjudged())
		if err = cmp.Or(err, w.Close()); err != nil {
			return err
		}
	}
	it, w := digests.Read(nil, nil), out.NewWriter()
	defer it.Close()
	var err error
	groups := settle.NewGroups(it)
	for _, more := groups.Peek(); more && err == nil; _, more = groups.Peek() {
		if key, sides := groups.Take(); len(sides) == 1 || !bytes.Equal(sides[0], sides[1]) {
			err = w.Add(key, nil)
		}
	}
	return cmp.Or(err, it.Err(), w.Close())
}
