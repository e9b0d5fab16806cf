package fetch

import (
	"context"
	"errors"
	"sync"
	"sync/atomic"
	"time"

	"tidewater/internal/chunk"
	"tidewater/internal/op"
)

// Once the stations have collected a root, nobody makes its trees again. Boats may still have any part of them. So a read
// of it is a last chance: its fetches don't wait for the timeout, but fail once all in reach have denied having the rest.

type lastChanceKey struct{}

type lastChance struct {
	why    atomic.Pointer[error]
	doubts sync.Map // by root, a func that finds out whether it is collected, until it has

	listened atomic.Pointer[time.Time] // when it last ended a search for neighbours
}

func lastChanceOf(ctx context.Context) *lastChance {
	c, _ := ctx.Value(lastChanceKey{}).(*lastChance)
	return c
}

// ForTrees is ForReading for a read of records at the roots that its caller names. That may turn out to be a last chance.
func ForTrees(ctx context.Context) context.Context { return OnALastChance(ForReading(ctx), nil) }

// OnALastChance marks a read that is to fail with why, unless that is nil.
func OnALastChance(ctx context.Context, why error) context.Context {
	ctx = context.WithValue(ctx, lastChanceKey{}, new(lastChance))
	NoteLastChance(ctx, why)
	return ctx
}

// NoteLastChance does that for a read that is under way, if it is ForTrees.
func NoteLastChance(ctx context.Context, why error) {
	if c := lastChanceOf(ctx); c != nil {
		c.why.Store(&why)
	}
}

// LastChance returns the error that those two were given, or nil.
func LastChance(ctx context.Context) error {
	if c := lastChanceOf(ctx); c != nil {
		return *c.why.Load()
	}
	return nil
}

// Doubt gives a read that is ForTrees the way to find out whether one of its roots is collected. That is tried until it reports an answer.
func Doubt(ctx context.Context, root chunk.Hash, findOut func(context.Context) (answered bool)) {
	if c := lastChanceOf(ctx); c != nil {
		var done atomic.Bool // or being tried
		c.doubts.LoadOrStore(root, func(ctx context.Context) {
			if done.CompareAndSwap(false, true) {
				done.Store(findOut(ctx))
			}
		})
	}
}

// SettleDoubts is called when a request has failed or stalled.
func SettleDoubts(ctx context.Context) {
	if c := lastChanceOf(ctx); c != nil && LastChance(ctx) == nil {
		c.doubts.Range(func(_, findOut any) bool { findOut.(func(context.Context))(ctx); return true })
	}
}

// Listen runs a search for neighbours, unless a last chance has just ended one. Such a read may try several ranges in a row.
func Listen(ctx context.Context, search func()) {
	c := lastChanceOf(ctx)
	if c == nil {
		search()
	} else if at := c.listened.Load(); at == nil || LastChance(ctx) == nil || time.Since(*at) >= time.Second {
		if search(); ctx.Err() == nil {
			c.listened.Store(new(time.Now()))
		}
	}
}

var errLastChance = errors.New("the read has turned out to be a last chance")

type asideKey struct{}

// IsAside reports whether a request is made beside a step of a read, which may crowd it out or end before it. Its failure says nothing of a peer.
func IsAside(ctx context.Context) bool { return ctx.Value(asideKey{}) != nil }

// Doubting runs a step of a read, and settles the doubts if that takes longer than patience.
// If the read is then a last chance, the step is cut short and run again as one.
func Doubting(ctx context.Context, patience time.Duration, step func(context.Context) error) error {
	if lastChanceOf(ctx) == nil || LastChance(ctx) != nil {
		return step(ctx)
	}
	first, cancel := context.WithCancelCause(ctx)
	var doubting sync.WaitGroup
	doubting.Go(func() {
		if op.Sleep(first, patience) == nil {
			if SettleDoubts(context.WithValue(op.Afresh(first), asideKey{}, true)); LastChance(ctx) != nil {
				cancel(errLastChance)
			}
		}
	})
	err := step(first)
	cancel(nil)
	if doubting.Wait(); err != nil && context.Cause(first) == errLastChance {
		return step(ctx)
	}
	return err
}
