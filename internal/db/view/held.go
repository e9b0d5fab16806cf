package view

import (
	"bytes"
	"cmp"
	"context"
	"math"
	"slices"

	"tidewater/internal/db/core"
	"tidewater/internal/merge/fetch"
	"tidewater/internal/merge/settle"
	"tidewater/internal/model/history"
	"tidewater/internal/model/index"
	"tidewater/internal/model/record"
	"tidewater/internal/store/extsort"
	"tidewater/internal/store/prolly"
)

// A query is whole or it fails. But at sea a crew still wants to see its own work, so the
// reads in this file give what the store holds, and report whether that was everything.

// EachKeys passes f the distinct keys of a set, in order, as many at a time as one lookup takes; see InPieces.
func EachKeys(set *extsort.Set, f func(prolly.Keys) error) error {
	it := set.Read(nil, nil)
	defer it.Close()
	for groups := settle.NewGroups(it); ; {
		var keys prolly.Keys
		for key, ok := groups.Peek(); ok && len(keys) < LookupKeys; key, ok = groups.Peek() {
			keys = append(keys, bytes.Clone(key))
			groups.Take()
		}
		if it.Err() != nil || len(keys) == 0 {
			return it.Err()
		}
		if err := InPieces(keys, f); err != nil {
			return err
		}
	}
}

// HeldConflicts passes f, in order of id, the records aboard that have a conflict.
// It returns ErrPartial if there may be others.
func HeldConflicts(ctx context.Context, db *Reader, version history.Version, f func(key []byte, state record.State) error) error {
	ctx = core.Offline(ctx)
	v, err := db.Open(ctx, version)
	if err != nil {
		return err
	}
	defer v.Close()
	v.conflicts, v.Piecemeal, v.within = true, true, allButTaxa
	listed := prolly.Spans{prolly.RangeSpan(byte(index.Conflicts))}
	missing, err := fetch.Missing(ctx, db.store, history.Tree(v.Base.Top), listed, fetch.Leaves)
	if err != nil {
		return err
	}
	whole, places := len(missing) == 0, []index.Selection{{Spans: listed}}
	if !whole {
		kept, err := db.Kept()
		if places = append(places, kept...); err != nil {
			return err
		}
	}
	suspects := db.cfg.Space.NewSet()
	defer suspects.Close()
	w := suspects.NewWriter()
	for _, place := range places {
		err = cmp.Or(err, db.scanHeld(ctx, v.Base, place, func(key, state []byte) error {
			if !record.State(state).HasConflict() || record.IsTaxon(index.ID(key)) {
				return nil
			}
			return w.Add(index.DocKey(nil, index.ID(key)), state)
		}))
	}
	if err := cmp.Or(err, v.addEdited(w), w.Close()); err != nil {
		return err
	}
	settled := suspects.Read(nil, nil)
	defer settled.Close()
	err = EachKeys(suspects, func(keys prolly.Keys) error {
		states, held, err := v.HeldStates(ctx, keys)
		if err == nil {
			err = v.addRowsAlone(ctx, keys, states, held)
		}
		for i := 0; i < len(keys) && err == nil; i++ {
			if !held[i] && states[i] == nil {
				states[i], held[i] = onlyState(settled, keys[i])
			}
			if whole = whole && held[i]; states[i].HasConflict() {
				err = f(keys[i], states[i])
			}
		}
		return cmp.Or(err, settled.Err())
	})
	if err == nil && !whole {
		return core.ErrPartial
	}
	return err
}

// onlyState returns the settled state that was found for a suspect, unless it has pending edits too.
func onlyState(suspects *extsort.Iter, key []byte) (state record.State, ok bool) {
	for suspects.Seek(key, append(slices.Clip(key), 0)); suspects.Next(); {
		if state = bytes.Clone(suspects.Value()); len(state) == 0 {
			return nil, false
		}
	}
	return state, true
}

// heldDiff is Diff for a peer at sea. It fills suspects, which is empty.
func (db *Reader) heldDiff(ctx context.Context, q DiffQuery, views []*View, suspects *extsort.Set, f func(Difference) error) error {
	err := db.suspects(ctx, views, math.MaxInt64, suspects)
	if q.filtered() { // if the matches are aboard, no other record matters
		matches := db.cfg.Space.NewSet()
		defer matches.Close()
		if db.differingMatches(ctx, q, matches) == nil {
			suspects, err = matches, nil
		}
	}
	whole := err == nil
	if core.NotAboard(ctx, err) {
		err = keptSuspects(ctx, db, views, suspects)
	}
	if err == nil {
		f, err = db.onlyMatching(ctx, q, views, suspects, f)
	}
	if err != nil {
		return err
	}
	err = EachKeys(suspects, func(keys prolly.Keys) error {
		before, heldBefore, errBefore := views[0].HeldStates(ctx, keys)
		after, heldAfter, err := views[1].HeldStates(ctx, keys)
		err = cmp.Or(errBefore, err)
		for _, v := range views {
			if whole && err == nil {
				whole, err = v.holdsUnderDeletedRows(ctx, keys)
			}
		}
		for i := 0; i < len(keys) && err == nil; i++ {
			d := Difference{ID: index.ID(keys[i]), Before: before[i], After: after[i]}
			isUncut := q.uncut(ctx, db, &d) == nil
			switch whole = whole && heldBefore[i] && heldAfter[i] && isUncut; {
			case heldAfter[i] && !heldBefore[i]:
				d.Unseen = "before"
			case heldBefore[i] && !heldAfter[i]:
				d.Unseen = "after"
			case ShowSame(d.Before, d.After):
				continue
			}
			err = f(d)
		}
		return err
	})
	if err == nil && !whole {
		return core.ErrPartial
	}
	return err
}

// keptSuspects is suspects for the kept areas, as far as the store still has them at both bases.
func keptSuspects(ctx context.Context, db *Reader, views []*View, out *extsort.Set) error {
	kept, err := db.Kept()
	w := out.NewWriter()
	for _, k := range kept {
		sel, diffErr := k.Selector()
		if diffErr == nil {
			diffErr = prolly.Diff(ctx, db.reader, history.Tree(views[0].Base.Top), history.Tree(views[1].Base.Top), sel, func(key, _, _ []byte) error {
				if index.TaxaSpan.Contains(key) {
					return nil
				}
				return w.Add(index.DocKey(nil, index.ID(key)), nil)
			})
		}
		if !core.NotAboard(ctx, diffErr) {
			err = cmp.Or(err, diffErr)
		}
	}
	return cmp.Or(err, views[0].addEdited(w), views[1].addEdited(w), w.Close())
}

// holdsUnderDeletedRows reports whether the store has the base of each of the documents whose row was deleted by itself.
func (v *View) holdsUnderDeletedRows(ctx context.Context, keys prolly.Keys) (bool, error) {
	holds := true
	err := v.EachEdited(keys, func(batch []Edited) error {
		err := v.readBaseIfHeld(ctx, batch, Edited.mayUncoverBase)
		holds = holds && !slices.ContainsFunc(batch, func(e Edited) bool { return e.mayUncoverBase() && !e.needsBase })
		return err
	})
	return holds, err
}

// HeldStates is states for a store that may lack some of the records. It fetches nothing, and says which it could read.
func (v *View) HeldStates(ctx context.Context, keys prolly.Keys) (states []record.State, held []bool, err error) {
	ctx = core.Offline(ctx)
	readable, lacked, err := v.db.HeldKeys(ctx, v.Base, keys)
	if err == nil && len(lacked) > 0 {
		err = v.EachEdited(lacked, func(batch []Edited) error {
			for _, e := range batch {
				if !e.needsBase {
					readable = append(readable, e.key)
				}
			}
			return nil
		})
	}
	if err != nil {
		return nil, nil, err
	}
	readable = settle.SortKeys(readable)
	found, err := v.States(ctx, readable)
	if err != nil {
		return nil, nil, err
	}
	states, held = make([]record.State, len(keys)), make([]bool, len(keys))
	for i, key := range keys {
		var at int
		if at, held[i] = slices.BinarySearchFunc(readable, key, bytes.Compare); held[i] {
			states[i] = found[at]
		}
	}
	return states, held, nil
}

// addEdited adds to w the keys of the documents that have pending edits.
func (v *View) addEdited(w *extsort.Writer) error {
	return v.EachEdited(nil, func(batch []Edited) (err error) {
		for _, e := range batch {
			err = cmp.Or(err, w.Add(e.key, nil))
		}
		return err
	})
}

// addRowsAlone fills in the states that are not held, but that pending rows give without what lies under them.
// Those have the conflicts among their pending edits, and may lack others.
func (v *View) addRowsAlone(ctx context.Context, keys prolly.Keys, states []record.State, held []bool) error {
	if !slices.Contains(held, false) {
		return nil
	}
	rows := *v
	rows.conflicts = false
	shown, _, err := rows.HeldStates(ctx, keys)
	for i, state := range shown {
		if !held[i] {
			states[i] = state.WithoutUndoingsOfOthers()
		}
	}
	return err
}

// EachAboard passes f the records with pending edits, and the other ones of the kept areas.
func (db *Reader) EachAboard(ctx context.Context, version history.Version, f func(key []byte, state record.State) error) error {
	ctx = core.Offline(ctx)
	v, err := db.Open(ctx, version)
	if err != nil {
		return err
	}
	defer v.Close()
	pending := db.cfg.Space.NewMembers()
	defer pending.Close()
	err = v.Overlay(ctx, nil, func(key []byte, state record.State) error { return cmp.Or(pending.Add(index.ID(key)), f(key, state)) })
	if err != nil && !core.NotAboard(ctx, err) {
		return err
	}
	kept, err := db.Kept()
	err = cmp.Or(err, pending.Seal())
	for i := 0; i < len(kept) && err == nil; i++ {
		err = db.scanHeld(ctx, v.Base, kept[i], func(key, state []byte) error {
			if superseded, err := pending.Has(index.ID(key)); superseded || err != nil {
				return err
			}
			return f(key, state)
		})
	}
	if core.NotAboard(ctx, err) {
		return nil
	}
	return err
}
