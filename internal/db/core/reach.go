package core

import (
	"context"
	"sync"
	"sync/atomic"
)

// A command that lacks something aboard for a check asks once whether a station answers. If one does, each check waits
// as the command does, and fails it. If none does, all the rest of the command is offline, so no answer of the stations
// goes out unchecked. journal/one-decision-on-the-link.md has the reasons.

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

// AtSea reports whether the command must do without other peers. From then on, IsOffline is true of all its contexts.
// A command without WithReach waits for whatever it needs.
func AtSea(ctx context.Context) bool {
	if r, ok := ctx.Value(reachKey{}).(*reach); ok && !IsOffline(ctx) {
		r.once.Do(func() { r.atSea.Store(!r.answers()) })
	}
	return IsOffline(ctx)
}

// FoundAtSea reports whether AtSea has asked for a station in vain.
func FoundAtSea(ctx context.Context) bool {
	r, ok := ctx.Value(reachKey{}).(*reach)
	return ok && r.atSea.Load()
}
