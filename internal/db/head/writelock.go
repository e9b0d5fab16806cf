package head

import (
	"context"
	"errors"

	"tidewater/internal/base/op"
	"tidewater/internal/db/core"
)

// A put needs nothing but WriteMu, and must work at sea. So whoever holds WriteMu
// reads only the store, and lets go of it to fetch what that lacks.

const (
	// offlineTries is how often a step is tried on the store alone. On a busy station the head may
	// move on during every fetch, so later tries ask for the rest, of peers that have just answered.
	offlineTries = 3
	maxTries     = offlineTries + 3
)

// TakeWriteTurn takes WriteMu, and returns once step has succeeded under it. If step finds something out of
// reach, fetch is run without WriteMu, to bring what step needs at the present head, and then step again.
func (db *Commits) TakeWriteTurn(ctx context.Context, step, fetch func(context.Context) error) error {
	for try := 1; ; try++ {
		inTurn, err := db.WriteMu.Take(ctx)
		if err != nil {
			return err
		}
		if try <= offlineTries {
			inTurn = core.Offline(inTurn)
		} else {
			inTurn = op.WithTimeout(inTurn, op.AtMost(inTurn, core.SeaTimeout<<(2*(try-offlineTries-1))))
		}
		if err = step(inTurn); err == nil {
			return nil
		}
		if db.WriteMu.Unlock(); !errors.Is(err, op.ErrUnreachable) || try == maxTries {
			return err
		}
		if err := fetch(ctx); err != nil {
			return err
		}
	}
}

// InWriteTurn is TakeWriteTurn for a step that is all of the work.
func (db *Commits) InWriteTurn(ctx context.Context, step, fetch func(context.Context) error) error {
	err := db.TakeWriteTurn(ctx, step, fetch)
	if err == nil {
		db.WriteMu.Unlock()
	}
	return err
}
