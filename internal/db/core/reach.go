package core

import (
	"context"
	"sync"
	"sync/atomic"

	"tidewater/internal/base/op"
)

// A command that lacks something aboard for a check asks once whether a station answers. If one does, each check waits
// as the command does, and fails it. If none does, the rest of the command does without the stations, so no answer of
// theirs goes out unchecked. journal/one-decision-on-the-link.md has the reasons.

type reachKey struct{}

type reach struct {
	answers func() bool
	once    sync.Once
	atSea   atomic.Bool
}

// WithReach returns the context of one command. AtSea calls answers at most once in it.
func WithReach(ctx context.Context, answers func() bool) context.Context {
	return context.WithValue(ctx, reachKey{}, &reach{answers: answers})
}

// AtSea reports whether the command must do without the stations. If that comes of asking for one, IsOffline is from then
// on true of all its contexts. A command without WithReach or AmongNeighbours waits for whatever it needs.
func AtSea(ctx context.Context) bool {
	if r, ok := ctx.Value(reachKey{}).(*reach); ok && !IsOffline(ctx) {
		r.once.Do(func() { r.atSea.Store(!r.answers()) })
	}
	return IsOffline(ctx) || ctx.Value(neighboursKey{}) != nil
}

// FoundAtSea reports whether AtSea has asked for a station in vain.
func FoundAtSea(ctx context.Context) bool {
	r, ok := ctx.Value(reachKey{}).(*reach)
	return ok && r.atSea.Load()
}

type neighboursKey struct{}

// ErrInPort ends a command that was at sea once a station is heard.
var ErrInPort = op.Unreachable("a station has come in reach, so the answer must be checked anew; ask again")

// AmongNeighbours returns the context of a command that is at sea, but may ask other peers. It ends with ErrInPort if
// shoreHeard is true after a request, as the answer may be a station's.
func AmongNeighbours(ctx context.Context, shoreHeard func() bool) (context.Context, context.CancelFunc) {
	ctx, cancel := context.WithCancelCause(ctx)
	return context.WithValue(ctx, neighboursKey{}, func() error {
		if !shoreHeard() {
			return nil
		}
		cancel(ErrInPort)
		return ErrInPort
	}), func() { cancel(nil) }
}

// EndIfInPort makes that test, if ctx comes from AmongNeighbours.
func EndIfInPort(ctx context.Context) error {
	if test, ok := ctx.Value(neighboursKey{}).(func() error); ok {
		return test()
	}
	return nil
}
