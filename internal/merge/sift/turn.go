package sift

import (
	"context"
	"time"

	"golang.org/x/sync/semaphore"
)

// longestTurn is a little more than most segments take.
const longestTurn = 20 * time.Millisecond

// A turn is one segment's use of a worker. A filter may be costly for each record, so workers go round.
type turn struct {
	workers *semaphore.Weighted
	began   time.Time // zero while it has none
}

func (t *turn) take(ctx context.Context) error {
	if t.workers.Acquire(ctx, 1) != nil {
		return context.Cause(ctx)
	}
	t.began = time.Now()
	return nil
}

func (t *turn) end() {
	if !t.began.IsZero() {
		t.began = time.Time{}
		t.workers.Release(1)
	}
}

// yield goes to the back of the queue, if the turn has been long.
func (t *turn) yield(ctx context.Context) error {
	if time.Since(t.began) < longestTurn {
		return nil
	}
	t.end()
	return t.take(ctx)
}
