package atlas

import (
	"cmp"
	"context"
	"errors"
	"slices"

	"tidewater/internal/base/op"
	"tidewater/internal/db/head"
	"tidewater/internal/db/view"
	"tidewater/internal/model/history"
	"tidewater/internal/model/index"
	"tidewater/internal/model/record"
	"tidewater/internal/store/prolly"
)

// takeTurn takes WriteMu once the edits are folded on parent, or on the head if
// that is nil, and the store holds all that committing them and reading them takes.
func (f *editFolder) takeTurn(ctx context.Context, parent *history.Version) (unlock func(), err error) {
	db := f.db
	fetch := func(ctx context.Context) error {
		return f.ready(ctx, parent, func() (history.Version, error) {
			h, err := db.Commits.SealedHoldings(ctx)
			return h.Head, err
		})
	}
	if !f.folded && f.mustConfirm() {
		if err := fetch(ctx); err != nil {
			return nil, err
		}
		if err := db.Confirm(ctx, *cmp.Or(f.trusted, &f.parent), f.in.each, f.in.edits); err != nil {
			return nil, err
		}
	}
	err = db.Commits.TakeWriteTurn(ctx, func(ctx context.Context) error {
		return f.ready(ctx, parent, func() (history.Version, error) {
			s, open := db.Commits.State()
			if open == nil {
				return s.Head, nil
			}
			return s.Head, db.Commits.SealLocked()
		})
	}, fetch)
	f.in.byID.Close()
	return db.Commits.WriteMu.Unlock, err
}

// mustConfirm reports whether the commit asks first, and has so many lines that it may be refused.
func (f *editFolder) mustConfirm() bool { return f.ask && f.in.byID.Rows() >= manyRecords }

// A sealer returns the head, all of whose commits are on the shelf.
type sealer func() (history.Version, error)

// ready does all the reading that a commit takes. It can be repeated.
func (f *editFolder) ready(ctx context.Context, parent *history.Version, seal sealer) error {
	s, open := f.db.Commits.State()
	on := s.Head
	if parent != nil {
		on = *parent
	}
	if err := f.foldOn(ctx, on); err != nil || on.Equal(s.Head) {
		return err
	}
	if open != nil && open.Version().Equal(on) {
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
func (db *DB) holdPriors(ctx context.Context, head, joined, parent history.Version, edits head.Edits) (err error) {
	if db.cfg.Ashore {
		return nil
	}
	defer func() {
		if errors.Is(err, op.ErrUnreachable) {
			err = op.Unreachable("a commit on that root needs its records as they are at this peer's head, and they are not aboard; "+
				"commit on the head, or try again in port: %w", err)
		}
	}()
	v, err := db.Views.Open(ctx, joined)
	if err != nil {
		return err
	}
	defer v.Close()
	if !slices.Equal(joined.Bases, head.Bases) {
		if err := db.Keeper.HoldKeptUnder(ctx, v); err != nil {
			return err
		}
	}
	if !joined.Equal(head) {
		if err := v.EachPrior(ctx, func(prolly.Keys) error { return nil }); err != nil {
			return err
		}
	}
	past := history.NewPast(ctx, db.reader, parent)
	holding, err := past.HasRoot(v.Base.Hash)
	if err != nil {
		return err
	}
	wanted := map[string]view.BaseNeed{}
	err = edits(func(e record.Edit) error {
		// A withdraw on the head is read with its import, as if neither had been made.
		if e.Op != record.Seen && (!holding || view.ReadsBase(e) && e.Op != record.Withdraw || e.Op == record.Delete && e.Scope().Undoes) {
			key := string(index.DocKey(nil, e.ID))
			wanted[key] = max(wanted[key], v.NeedOf(e, holding))
		}
		if len(wanted) < view.LookupKeys {
			return nil
		}
		defer clear(wanted)
		return v.HoldBaseOf(ctx, wanted, past)
	})
	if err != nil {
		return err
	}
	return v.HoldBaseOf(ctx, wanted, past)
}
