package link

import (
	"context"
	"sync/atomic"
	"time"

	"tidewater/internal/base/op"
)

// A running walk takes megabytes. So each boat or reader has a few places of its own for such requests, and any more come
// from those that all share. Whoever holds all the shared ones only has others take turns in their own.
const (
	fairPlaces, sparePlaces = 8, 24 // a boat refreshes 8 kept queries at once, which may take long
	// standstill is how long requests wait after the last of their caller's has got a place. They are then refused, as
	// their bytes may fill the window that the running ones need.
	standstill = 2 * time.Second
)

// ownPlaces are one caller's, for one method.
type ownPlaces struct {
	taken chan struct{}
	moved atomic.Pointer[time.Time] // when a request last got any place
}

// take waits for one of those, or a spare one.
func (o *ownPlaces) take(ctx context.Context, spare chan struct{}) (giveBack func(), err error) {
	got := func(from chan struct{}) (func(), error) {
		o.moved.Store(new(time.Now()))
		return func() { <-from }, nil
	}
	o.moved.CompareAndSwap(nil, new(time.Now()))
	for {
		for _, from := range []chan struct{}{o.taken, spare} {
			select {
			case from <- struct{}{}:
				return got(from)
			default:
			}
		}
		left := standstill - time.Since(*o.moved.Load())
		if left <= 0 {
			return nil, op.Unreachable("too many requests of boats and readers are running; try again later")
		}
		select {
		case o.taken <- struct{}{}:
			return got(o.taken)
		case spare <- struct{}{}:
			return got(spare)
		case <-time.After(left):
		case <-ctx.Done():
			return nil, context.Cause(ctx)
		}
	}
}
