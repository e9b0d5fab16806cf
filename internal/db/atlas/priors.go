package atlas

import (
	"cmp"
	"context"
	"errors"
	"slices"

	"tidewater/internal/base/op"
	"tidewater/internal/merge/settle"
	"tidewater/internal/model/history"
	"tidewater/internal/model/index"
	"tidewater/internal/model/record"
	"tidewater/internal/store/prolly"
)

// takeTurn takes writeMu once the edits are folded on parent, or on the head if
// that is nil, and the store holds all that committing them and reading them takes.
func (f *editFolder) takeTurn(ctx context.Context, parent *history.Version) (unlock func(), err error) {
	db := f.db
	fetch := func(ctx context.Context) error {
		return f.ready(ctx, parent, func() (history.Version, error) {
			h, err := db.sealedHoldings(ctx)
			return h.Head, err
		})
	}
	if !f.folded && ctx.Value(askKey{}) != nil && f.in.byID.Rows() >= manyRecords {
		if err := fetch(ctx); err != nil {
			return nil, err
		}
		if err := db.Confirm(ctx, *cmp.Or(f.trusted, &f.parent), f.in.each, f.in.edits); err != nil {
			return nil, err
		}
	}
	err = db.takeWriteTurn(ctx, func(ctx context.Context) error {
		return f.ready(ctx, parent, func() (history.Version, error) {
			if db.open == nil {
				return db.state.Head, nil
			}
			return db.state.Head, db.seal()
		})
	}, fetch)
	f.in.byID.Close()
	return db.writeMu.Unlock, err
}

// A sealer returns the head, all of whose commits are on the shelf.
type sealer func() (history.Version, error)

// ready does all the reading that a commit takes. It can be repeated.
func (f *editFolder) ready(ctx context.Context, parent *history.Version, seal sealer) error {
	s, open := f.db.snapshot()
	on := s.Head
	if parent != nil {
		on = *parent
	}
	if err := f.foldOn(ctx, on); err != nil || on.Equal(s.Head) {
		return err
	}
	if open != nil && open.version().Equal(on) {
		return f.db.holdPriors(ctx, s.Head, s.Head, on, f.in.each)
	}
	head, err := seal()
	if err != nil {
		return err
	}
	return f.db.HoldPriors(ctx, head, on, f.in.each)
}

// holdPriors makes sure that a boat can read joined, which is head with the
// parent added, once the edits are in it. Every query reads all pending edits.
func (db *DB) holdPriors(ctx context.Context, head, joined, parent history.Version, edits Edits) (err error) {
	if db.cfg.Ashore {
		return nil
	}
	defer func() {
		if errors.Is(err, op.ErrUnreachable) {
			err = op.Unreachable("a commit on that root needs its records as they are at this peer's head, and they are not aboard; "+
				"commit on the head, or try again in port: %w", err)
		}
	}()
	v, err := db.view(ctx, joined)
	if err != nil {
		return err
	}
	defer v.close()
	if !slices.Equal(joined.Bases, head.Bases) {
		if err := v.holdKept(ctx); err != nil {
			return err
		}
	}
	if !joined.Equal(head) {
		if err := v.eachPrior(ctx, func(prolly.Keys) error { return nil }); err != nil {
			return err
		}
	}
	past := history.NewPast(ctx, db.reader, parent)
	holding, err := past.HasRoot(v.base.Hash)
	if err != nil {
		return err
	}
	wanted := map[string]baseNeed{}
	err = edits(func(e record.Edit) error {
		// A withdraw on the head is read with its import, as if neither had been made.
		if e.Op != record.Seen && (!holding || readsBase(e) && e.Op != record.Withdraw || e.Op == record.Delete && e.Scope().Undoes) {
			key := string(index.DocKey(nil, e.ID))
			wanted[key] = max(wanted[key], v.needOf(e, holding))
		}
		if len(wanted) < lookupKeys {
			return nil
		}
		defer clear(wanted)
		return v.holdBaseOf(ctx, wanted, past)
	})
	if err != nil {
		return err
	}
	return v.holdBaseOf(ctx, wanted, past)
}

// A baseNeed says when an edit makes a document need its base, although pending edits have covered that.
type baseNeed int

const (
	ifRowIsUndone baseNeed = iota // the edit would bring that row back, unless the base has a record
	ifEditedApart                 // it undoes or redoes the row and no more, so the same goes for an edit that it hasn't seen
	unlessPut                     // it may take the import back
	always                        // its parent lacks some of the base
)

func (v *view) needOf(e record.Edit, holding bool) baseNeed {
	switch step := (settle.Step{Edit: e}); {
	case !holding:
		return always
	case len(v.parts) > 0 && mayEndRow(step) && !v.mayReplace([]settle.Step{step}):
		return ifEditedApart
	case e.Op == record.Restore && mayUncover(e):
		return unlessPut
	}
	return ifRowIsUndone
}

// holdBaseOf fetches the base's state of those of the wanted documents that no pending edit covers.
func (v *view) holdBaseOf(ctx context.Context, wanted map[string]baseNeed, parent *history.Past) error {
	if len(wanted) == 0 {
		return nil
	}
	var keys prolly.Keys
	for key := range wanted {
		keys = append(keys, []byte(key))
	}
	keys = settle.SortKeys(keys)
	covered := map[string]bool{}
	err := v.eachEdited(keys, func(batch []edited) error {
		for _, e := range batch {
			need := wanted[string(e.key)]
			needed := e.deleted == rowUndone || need == unlessPut
			if need == ifEditedApart {
				steps, err := v.batch.Steps(nil, index.ID(e.key), e.rows)
				if err != nil {
					return err
				}
				needed = v.mayReplace(steps) || slices.ContainsFunc(steps, func(s settle.Step) bool { return !deletesAlone(s) && !parent.Has(s.Dot) })
			}
			covered[string(e.key)] = need != always && (e.put || e.imported && !needed)
		}
		return nil
	})
	if err == nil {
		_, err = v.priorPlaces(ctx, slices.DeleteFunc(keys, func(key []byte) bool { return covered[string(key)] }))
	}
	return err
}
