package core

import (
	"cmp"
	"context"
	"errors"
	"sync/atomic"
	"time"

	"tidewater/internal/base/op"
	"tidewater/internal/merge/fetch"
	"tidewater/internal/model/history"
	"tidewater/internal/model/index"
	"tidewater/internal/store/chunk"
)

// ErrPartial comes with an answer that has only what is aboard.
var ErrPartial = errors.New("the answer has only what is aboard")

var errNotAboard = op.Unreachable("it is not aboard")

type offlineKey struct{}

// Offline returns a context under which no other peer is asked for anything.
// Like a deadline, it binds all that runs beneath it. A read that is to answer in part has an option for that.
func Offline(ctx context.Context) context.Context { return context.WithValue(ctx, offlineKey{}, true) }

// IsOffline reports whether ctx comes from Offline, or its command has found itself at sea.
func IsOffline(ctx context.Context) bool { return ctx.Value(offlineKey{}) != nil || FoundAtSea(ctx) }

// NotAboard reports whether an offline read failed only for what the store lacks.
func NotAboard(ctx context.Context, err error) bool {
	return IsOffline(ctx) && errors.Is(err, op.ErrUnreachable)
}

// unlessOffline is a Network that respects Offline.
type unlessOffline struct{ Network }

func (n unlessOffline) Fetch(ctx context.Context, w fetch.Want, got func(chunk.Chunk)) error {
	return AskPeers(ctx, func() error { return n.Network.Fetch(ctx, w, got) })
}

func (n unlessOffline) Runs(ctx context.Context, want []history.Stretch) (runs []history.Info, err error) {
	err = AskPeers(ctx, func() (err error) { runs, err = n.Network.Runs(ctx, want); return err })
	return runs, err
}

func (n unlessOffline) Locate(ctx context.Context, prefix string) (found []history.Named, err error) {
	err = AskPeers(ctx, func() (err error) { found, err = n.Network.Locate(ctx, prefix); return err })
	return found, err
}

func (n unlessOffline) Estimate(ctx context.Context, top chunk.Hash, sels []index.Selection) ([]fetch.Extent, error) {
	if IsOffline(ctx) {
		return nil, errNotAboard
	}
	return n.Network.Estimate(ctx, top, sels)
}

func (n unlessOffline) Weigh(ctx context.Context, top chunk.Hash, sels []index.Selection) ([]fetch.Extent, error) {
	if IsOffline(ctx) {
		return nil, errNotAboard
	}
	return n.Network.Weigh(ctx, top, sels)
}

// SeaTimeout is how long a swap waits for anything that neither boat has.
const SeaTimeout = 500 * time.Millisecond

type vainKey struct{}

// Briefly returns a context under which other peers are waited for only as long as at sea, and after one wait in vain not at all.
func Briefly(ctx context.Context) context.Context {
	return context.WithValue(op.Within(ctx, SeaTimeout), vainKey{}, new(atomic.Bool))
}

// AskPeers makes a request of other peers, unless ctx forbids that.
func AskPeers(ctx context.Context, request func() error) error {
	vain, limited := ctx.Value(vainKey{}).(*atomic.Bool)
	if IsOffline(ctx) || limited && vain.Load() {
		return errNotAboard
	}
	err := request()
	if limited && errors.Is(err, op.ErrUnreachable) {
		vain.Store(true)
	}
	return cmp.Or(EndIfInPort(ctx), err)
}
