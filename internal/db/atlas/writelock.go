package atlas

import (
	"context"
	"errors"
	"sync/atomic"

	"tidewater/internal/base/op"
)

// A put needs nothing but writeMu, and must work at sea. So whoever holds writeMu
// reads only the store, and lets go of it to fetch what that lacks.

const (
	// offlineTries is how often a step is tried on the store alone. On a busy station the head may
	// move on during every fetch, so later tries ask for the rest, of peers that have just answered.
	offlineTries = 3
	maxTries     = offlineTries + 3
)

// takeWriteTurn takes writeMu, and returns once step has succeeded under it. If step finds something out of
// reach, fetch is run without writeMu, to bring what step needs at the present head, and then step again.
func (db *DB) takeWriteTurn(ctx context.Context, step, fetch func(context.Context) error) error {
	for try := 1; ; try++ {
		inTurn, err := db.writeMu.Take(ctx)
		if err != nil {
			return err
		}
		if try <= offlineTries {
			inTurn = Offline(inTurn)
		} else {
			inTurn = op.WithTimeout(inTurn, op.AtMost(inTurn, SeaTimeout<<(2*(try-offlineTries-1))))
		}
		if err = step(inTurn); err == nil {
			return nil
		}
		if db.writeMu.Unlock(); !errors.Is(err, op.ErrUnreachable) || try == maxTries {
			return err
		}
		if err := fetch(ctx); err != nil {
			return err
		}
	}
}

// inWriteTurn is takeWriteTurn for a step that is all of the work.
func (db *DB) inWriteTurn(ctx context.Context, step, fetch func(context.Context) error) error {
	err := db.takeWriteTurn(ctx, step, fetch)
	if err == nil {
		db.writeMu.Unlock()
	}
	return err
}

type vainKey struct{}

// Briefly returns a context under which other peers are waited for only as long as at sea, and after one wait in vain not at all.
func Briefly(ctx context.Context) context.Context {
	return context.WithValue(op.Within(ctx, SeaTimeout), vainKey{}, new(atomic.Bool))
}

// askPeers makes a request of other peers, unless ctx forbids that.
func askPeers(ctx context.Context, request func() error) error {
	vain, limited := ctx.Value(vainKey{}).(*atomic.Bool)
	if IsOffline(ctx) || limited && vain.Load() {
		return errNotAboard
	}
	err := request()
	if limited && errors.Is(err, op.ErrUnreachable) {
		vain.Store(true)
	}
	return err
}
