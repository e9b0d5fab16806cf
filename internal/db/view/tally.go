package view

import (
	"context"
	"errors"
	"slices"

	"tidewater/internal/db/core"
	"tidewater/internal/merge/sift"
	"tidewater/internal/model/history"
	"tidewater/internal/model/index"
	"tidewater/internal/model/record"
	"tidewater/internal/model/tally"
)

// Tally counts the matches of a query. The shore counts those of the base, unless they are aboard.
func (db *Reader) Tally(ctx context.Context, version history.Version, q Query, spec tally.Spec) (*tally.Tally, Reading, error) {
	t, reading, err := db.tallyEntries(ctx, version, q, spec)
	if err != nil {
		return t, reading, err
	}
	for _, id := range t.Cut() {
		q.Range, q.Filter.IDFrom, q.Filter.IDTo = index.Documents, id, id+"\x00"
		whole, err := db.Query(ctx, version, q, func(_ []byte, s record.State) (err error) {
			if s, err = db.Uncut(ctx, version, []byte(id), s); err != nil {
				return err
			}
			return t.AddWhole([]byte(id), s)
		})
		if err != nil {
			return t, reading, err
		}
		t.AtEdge.Merge(whole.AtEdge)
	}
	if err = t.AddEvents(); err != nil {
		return t, reading, err
	}
	reading.AtEdge.Merge(t.AtEdge)
	if len(spec.Sought) > 0 && t.Len() > 0 { // those that were counted here
		err = db.ReadTaxa(ctx, version, t.Place)
	}
	return t, reading, err
}

// tallyEntries is Tally, but for the records that tally.Cut lists.
func (db *Reader) tallyEntries(ctx context.Context, version history.Version, q Query, spec tally.Spec) (*tally.Tally, Reading, error) {
	t, err := tally.New(spec)
	if err != nil {
		return nil, Reading{}, err
	}
	t.Meter(q.Room)
	ctx, s, err := db.search(ctx, version, q)
	if err != nil {
		return nil, Reading{}, err
	}
	defer s.Close()
	parts, err := s.divide(ctx)
	if err != nil {
		return nil, Reading{}, err
	}
	if q.Filter.Taxon, err = s.settleByCount(ctx, parts); err != nil {
		return nil, Reading{}, err
	} else if q.Filter.Taxon != nil {
		return db.tallyEntries(ctx, version, q, spec)
	}
	if len(spec.Sought) > 0 && s.exact {
		pending, err := s.hasPendingTaxa()
		s.exact = !pending && err == nil
	}
	if s.exact && slices.ContainsFunc(parts, s.countsAshore) {
		var reading Reading
		err := db.Doubting(ctx, func(ctx context.Context) (err error) {
			t, _ = tally.New(spec)
			t.Meter(q.Room)
			reading, err = s.tallyAshore(ctx, parts, spec, t)
			return err
		})
		if !errors.Is(err, errManyPending) && !errors.Is(err, core.ErrCollected) { // a boat may have that root in another range
			return t, reading, err
		}
		t, _ = tally.New(spec)
		t.Meter(q.Room)
	}
	if slices.ContainsFunc(parts, s.countsAshore) {
		ctx = db.toCountHere(ctx, &spec)
	}
	reading, err := s.run(ctx, parts, func(key []byte, s record.State) error { return t.Add(index.ID(key), s) })
	return t, reading, err
}

// settleByCount returns the search's taxa with no doubtful word, or nil if they had none, or the records are to tell. It
// takes a count by name, and none of the records.
func (s *search) settleByCount(ctx context.Context, parts []part) ([]string, error) {
	if s.exact || s.ownTaxa || !slices.ContainsFunc(parts, s.countsAshore) {
		return nil, nil
	}
	f := s.Filter
	return index.Settled(f.Taxon, func(taxa []string, see func(record.State)) error {
		f.Taxon, f.StatedOnly = taxa, true
		t, _, err := s.db.Tally(ctx, s.at, Query{Filter: f}, tally.Spec{By: index.SettlingFields})
		if err != nil {
			return err
		}
		for group := range t.Groups() {
			see(stateOf(index.SettlingFields, group.Values))
		}
		return nil
	})
}

// stateOf returns that of a record whose fields have some values, as JSON.
func stateOf(fields []string, values [][]byte) record.State {
	state := record.State{0}
	for _, field := range slices.SortedFunc(slices.Values(fields), func(a, b string) int { return record.NameOf(a).Compare(record.NameOf(b)) }) {
		if value := record.TextOfJSON(values[slices.Index(fields, field)]); value.Quoted {
			state = record.AppendField(state, record.NameOf(field), value)
		}
	}
	return state
}

// toCountHere returns the context in which to count what the shore doesn't. A boat downloads no records only to say how
// many a search could not place.
func (db *Reader) toCountHere(ctx context.Context, spec *tally.Spec) context.Context {
	if spec != nil && len(spec.Sought) > 0 && !db.cfg.Ashore {
		return core.Offline(ctx)
	}
	return ctx
}

func (s *search) countsAshore(p part) bool {
	if !p.sifted || p.known == nil {
		return p.sifted
	}
	return s.db.cfg.Ashore && p.known.Entries > fewEntries || !p.known.Aboard
}

var errManyPending = errors.New("the pending records are too many to name")

// tallyAshore counts the records that have pending edits here, and has the shore count all others.
func (s *search) tallyAshore(ctx context.Context, parts []part, spec tally.Spec, t *tally.Tally) (Reading, error) {
	reading := Reading{Range: s.Range}
	m, err := s.classify(ctx, s.matcher, s.scanPending(ctx))
	if err != nil {
		return reading, err
	}
	var pending sift.IDs
	err = s.Overlay(ctx, nil, func(key []byte, state record.State) error {
		id := index.ID(key)
		if reading.PendingEdits++; !pending.Add(id) {
			return errManyPending
		}
		return t.AddIfMatch(m, id, state)
	})
	for i := 0; i < len(parts) && err == nil; i++ {
		var o sift.Outcome
		o, err = s.db.Ask(ctx, s.Base, sift.Question{Select: parts[i].Selection, Tally: &spec, Except: pending.Pack()})
		for _, a := range o.Answers {
			if err == nil && a.Sums != nil {
				err = t.Merge(*a.Sums)
			}
		}
	}
	return reading, err
}
