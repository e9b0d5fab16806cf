package fetch

import (
	"context"
	"errors"
	"sync"
	"sync/atomic"
	"time"

	"tidewater/internal/base/op"
	"tidewater/internal/store/chunk"
)

// Once the stations have collected a root, nobody makes its trees again. Boats may still have any part of them. So a read
// of it is a best-effort read: its fetches don't wait for the timeout, but fail once all in reach have denied having the rest.
// A rebuild whose repair has spent its timeout reads in the same way.

type bestEffortKey struct{}

type bestEffort struct {
	why    atomic.Pointer[error]
	doubts sync.Map // by root, a func that finds out whether it is collected, until it has

	listened atomic.Pointer[time.Time] // when it last ended a search for neighbours
}

func bestEffortOf(ctx context.Context) *bestEffort {
	c, _ := ctx.Value(bestEffortKey{}).(*bestEffort)
	return c
}

// ForTrees is ForReading for a read of records at the roots that its caller names. That may turn out to be a best-effort read.
func ForTrees(ctx context.Context) context.Context { return AsBestEffort(ForReading(ctx), nil) }

// AsBestEffort marks a read that is to fail with why, unless that is nil.
func AsBestEffort(ctx context.Context, why error) context.Context {
	ctx = context.WithValue(ctx, bestEffortKey{}, new(bestEffort))
	NoteBestEffort(ctx, why)
	return ctx
}

// NoteBestEffort does that for a read that is under way, if it is ForTrees.
func NoteBestEffort(ctx context.Context, why error) {
	if c := bestEffortOf(ctx); c != nil {
		c.why.Store(&why)
	}
}

// BestEffort returns the error that those two were given, or nil.
func BestEffort(ctx context.Context) error {
	if c := bestEffortOf(ctx); c != nil {
		return *c.why.Load()
	}
	return nil
}

// Doubt gives a read that is ForTrees the way to find out whether one of its roots is collected. That is tried until it reports an answer.
func Doubt(ctx context.Context, root chunk.Hash, findOut func(context.Context) (answered bool)) {
	if c := bestEffortOf(ctx); c != nil {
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
	if c := bestEffortOf(ctx); c != nil && BestEffort(ctx) == nil {
		c.doubts.Range(func(_, findOut any) bool { findOut.(func(context.Context))(ctx); return true })
	}
}

// Listen runs a search for neighbours, unless a best-effort read has just ended one. Such a read may try several ranges in a row.
func Listen(ctx context.Context, search func()) {
	c := bestEffortOf(ctx)
	if c == nil {
		search()
	} else if at := c.listened.Load(); at == nil || BestEffort(ctx) == nil || time.Since(*at) >= time.Second {
		if search(); ctx.Err() == nil {
			c.listened.Store(new(time.Now()))
		}
	}
}

var errBestEffort = errors.New("the read has turned out to be a last chance")

type asideKey struct{}

// IsAside reports whether a request is made beside a step of a read, which may crowd it out or end before it. Its failure says nothing of a peer.
func IsAside(ctx context.Context) bool { return ctx.Value(asideKey{}) != nil }

// Doubting runs a step of a read, and settles the doubts if that takes longer than timeout.
// If the read is then a best-effort read, the step is cut short and run again as one.
func Doubting(ctx context.Context, timeout time.Duration, step func(context.Context) error) error {
	if bestEffortOf(ctx) == nil || BestEffort(ctx) != nil {
		return step(ctx)
	}
	first, cancel := context.WithCancelCause(ctx)
	var doubting sync.WaitGroup
	doubting.Go(func() {
		if sleepInTicks(first, timeout) == nil {
			if SettleDoubts(context.WithValue(op.Afresh(first), asideKey{}, true)); BestEffort(ctx) != nil {
				cancel(errBestEffort)
			}
		}
	})
	err := step(first)
	cancel(nil)
	if doubting.Wait(); err != nil && context.Cause(first) == errBestEffort {
		return step(ctx)
	}
	return err
}

// sleepInTicks is op.Sleep, but a process that stands still loses only one tick of d.
func sleepInTicks(ctx context.Context, d time.Duration) (err error) {
	const ticks = 20
	for n := 0; n < ticks && err == nil; n++ {
		err = op.Sleep(ctx, d/ticks)
	}
	return err
}
