package link

import (
	"context"
	"sync/atomic"
	"time"

	"tidewater/internal/base/memory"
	"tidewater/internal/base/op"
)

// A running walk takes megabytes. So each boat or reader has a few places of its own for such requests, and any more come
// from those that all share. Whoever holds all the shared ones only has others take turns in their own.
// Members' own places add up, so all but one of a caller's requests also draw on the peer's budget of memory.
const (
	fairPlaces, sparePlaces = 8, 24 // a boat refreshes 8 kept queries at once, which may take long
	// walkBytes is what one over huge leaves takes.
	walkBytes = 4 << 20
	// crowdFloor is the memory of one caller's places, which it can have even while the budget is spent.
	crowdFloor = (fairPlaces + sparePlaces) * walkBytes
	// standstill is how long requests wait after the last of their caller's has got a place. They are then refused, as
	// their bytes may fill the window that the running ones need.
	standstill = 2 * time.Second
)

// ownPlaces are one caller's, for one method.
type ownPlaces struct {
	taken chan struct{}
	free  chan struct{}             // has an element while a request runs that has drawn no memory
	moved atomic.Pointer[time.Time] // when a request last got any place
}

var errCrowded = op.Unreachable("too many requests of boats and readers are running; try again later")

// take waits for a place, and then for memory.
func (o *ownPlaces) take(ctx context.Context, spare chan struct{}, share *memory.Share) (giveBack func(), err error) {
	o.moved.CompareAndSwap(nil, new(time.Now()))
	place, err := o.await(ctx, o.taken, spare, nil)
	if err != nil {
		return nil, err
	}
	hold, free := share.Hold(), o.free
	select {
	case free <- struct{}{}:
	default:
		if free, err = o.await(ctx, o.free, nil, hold.Ask(walkBytes)); free != nil || err != nil {
			hold.Release()
		}
	}
	if err != nil {
		<-place
		return nil, err
	}
	o.moved.Store(new(time.Now()))
	return func() {
		if hold.Release(); free != nil {
			<-free
		}
		<-place
	}, nil
}

// await takes a place in first or else in second, and returns that. It returns nil if instead is closed before then.
func (o *ownPlaces) await(ctx context.Context, first, second chan struct{}, instead <-chan struct{}) (chan struct{}, error) {
	for {
		select {
		case first <- struct{}{}:
			return first, nil
		default:
		}
		select {
		case second <- struct{}{}:
			return second, nil
		case <-instead:
			return nil, nil
		default:
		}
		left := standstill - time.Since(*o.moved.Load())
		if left <= 0 {
			return nil, errCrowded
		}
		select {
		case first <- struct{}{}:
			return first, nil
		case second <- struct{}{}:
			return second, nil
		case <-instead:
			return nil, nil
		case <-time.After(left):
		case <-ctx.Done():
			return nil, context.Cause(ctx)
		}
	}
}
