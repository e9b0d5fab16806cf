package rescue

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"

	"tidewater/internal/base/op"
	"tidewater/internal/db/atlas"
	"tidewater/internal/db/recovery"
	"tidewater/internal/db/revert"
	"tidewater/internal/model/history"
	"tidewater/internal/model/record"
)

// Another copy would not bring back an edit whose rescue was reverted, as it loses whatever its kin have lost. So a file that
// comes again reverts that revert, in the records of which it has all the undone edits. That follows the file's new copies,
// which would otherwise be in conflict with the very values that they replace.

// undoersOf finds the reverts that a file's replay must undo, at the head or ashore. If there are any, the newest root
// becomes a parent.
func (c *committer) undoersOf(ctx context.Context, replay *recovery.Replay, head history.Version) (undoers, error) {
	if c.file == nil || !replay.FoundAny() {
		return nil, nil
	}
	at, err := head, error(nil)
	if !c.ashore.IsZero() {
		if at, err = history.Join(ctx, c.db.Reader(), head, history.Settled(c.ashore)); err != nil {
			return nil, err
		}
	}
	found, err := findUndoers(ctx, c.db, c.file.script, replay, at)
	if len(found) > 0 && !c.ashore.IsZero() {
		_, err = c.resolveBase(ctx, c.ashore)
	}
	return found, err
}

// judge reports whether the file has some of the edits of a record that the revert has undone, and whether it has all.
func (u undoer) judge(id []byte) (some, all bool, err error) {
	some, err = u.given.Has(id)
	more, moreErr := u.others.Has(id)
	return some, some && !more, cmp.Or(err, moreErr)
}

// checkWhole refuses a file that has only some of a record's undone edits.
func (us undoers) checkWhole(replay *recovery.Replay) error {
	return replay.EachHeld(func(_ record.Dot, e record.Edit) error {
		for _, u := range us {
			if some, all, err := u.judge(e.ID); err != nil || some && !all {
				return cmp.Or(err, op.BadInput("revert %s has undone a rescue of record %q, and the file has only some of those edits, "+
					"so nothing was committed; take out all of that record's lines, and commit those that you want by themselves",
					u.Hash.Short(), e.ID))
			}
		}
		return nil
	})
}

// saveRedoing is save for a replay that has undoers. The copies join the head with the first commit that builds on them.
func (c *committer) saveRedoing(ctx context.Context, replay *recovery.Replay, planned history.Version, us undoers) (Result, error) {
	mayRefuse := c.file.changed || replay.Copies() == 0 // nothing may keep out the new commits of a file that is as it was printed
	if mayRefuse {
		if err := us.checkWhole(replay); err != nil {
			return Result{}, err
		}
	}
	bounds, err := draftBounds(ctx, c.db, c.options.Message, true, c.carriedWriters(replay))
	if err != nil {
		return Result{}, err
	}
	var before history.Version
	done, err := c.appendCopies(ctx, replay, planned, func(_ context.Context, tx *atlas.Tx, h atlas.Holdings) error {
		before = h.Head
		tx.SetHoldings(h)
		return nil
	})
	if err != nil {
		return Result{}, err
	}
	defer c.db.Hold(before.Bases...)()
	result, next := Result{Edits: done.Edits, Replayed: true, Skipped: replay.Skipped}, before.With(history.LastTips(done.Runs)...)
	redone := map[record.Dot]bool{}
	for _, u := range us {
		r, err := u.undo(ctx, c.db, next, done.Runs)
		switch {
		case err == nil:
			result.Edits, next = result.Edits+r.Records, r.Version
			maps.Copy(redone, u.origins)
		case errors.Is(err, atlas.ErrCollected) && mayRefuse && len(redone) == 0:
			return Result{}, fmt.Errorf("revert %s has undone a rescue of the file's edits, and the root before it %w, so nothing "+
				"was committed; history still shows each record's earlier values", u.Hash.Short(), atlas.ErrCollected)
		case !errors.Is(err, atlas.ErrCollected):
			return Result{}, fmt.Errorf("bring back the file's edits, which revert %s has undone: %w", u.Hash.Short(), err)
		}
	}
	for o := range replay.Copied {
		delete(redone, o.Origin())
	}
	result.Skipped -= int64(len(redone))
	err = c.db.Update(ctx, func(ctx context.Context, tx *atlas.Tx) (err error) {
		if err = tx.Join(ctx, next); err == nil {
			result.Root, err = bounds.between(ctx, tx, before, next)
		}
		return err
	}, func(ctx context.Context) error { return c.db.HoldPriors(ctx, c.db.Head(), next, noEdits) })
	return result, err
}

// undo commits, on a version that has the new copies, the revert of the undoer in the file's records.
func (u undoer) undo(ctx context.Context, db *atlas.DB, on history.Version, copies []history.Info) (revert.Result, error) {
	o := revert.Options{On: &on, Only: func(id []byte) (bool, error) { _, all, err := u.judge(id); return all, err }}
	for _, run := range copies {
		o.Earlier = append(o.Earlier, run.Parent.With(run.LastTip()))
	}
	return revert.Run(ctx, db, history.Named{Hash: u.Hash, Version: u.Version()}, o)
}
