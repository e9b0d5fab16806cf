package atlas

import (
	"context"
	"errors"
	"sync/atomic"

	"tidewater/internal/op"
)

// A put needs nothing but writeMu, and must work at sea. So whoever holds writeMu
// reads only the store, and lets go of it to fetch what that lacks.

const (
	// offlineTries is how often a step is tried on the store alone. On a busy station the head may
	// move on during every fetch, so later tries may ask for the rest, but hardly wait for it.
	offlineTries = 3
	maxTries     = offlineTries + 3
)

// inWriteTurn runs step under writeMu. If that finds something out of reach, it must have changed nothing
// that counts. fetch is then run without writeMu, to bring what step needs at the present head, and step again.
func (db *DB) inWriteTurn(ctx context.Context, step, fetch func(context.Context) error) error {
	for try := 1; ; try++ {
		err := db.tryInWriteTurn(ctx, try, step)
		if !errors.Is(err, errMustFetch) {
			return err
		}
		if err := fetch(ctx); err != nil {
			return err
		}
	}
}

var errMustFetch = errors.New("something must be fetched first")

func (db *DB) tryInWriteTurn(ctx context.Context, try int, step func(context.Context) error) error {
	ctx, err := db.writeMu.Take(ctx)
	if err != nil {
		return err
	}
	defer db.writeMu.Unlock()
	if try <= offlineTries {
		ctx = Offline(ctx)
	} else {
		ctx = op.WithTimeout(ctx, op.AtMost(ctx, atSea<<(try-offlineTries-1)))
	}
	if err = step(ctx); errors.Is(err, op.ErrUnreachable) && try < maxTries {
		return errMustFetch
	}
	return err
}

type vainKey struct{}

// briefly returns a context under which other peers are waited for only as long as at sea, and after one wait in vain not at all.
func briefly(ctx context.Context) context.Context {
	return context.WithValue(op.WithTimeout(ctx, op.AtMost(ctx, atSea)), vainKey{}, new(atomic.Bool))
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
