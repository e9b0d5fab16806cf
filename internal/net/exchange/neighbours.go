package exchange

import (
	"cmp"
	"context"
	"slices"
	"time"

	"tidewater/internal/base/op"
	"tidewater/internal/net/link"
	"tidewater/internal/net/member"
)

// An Asker puts a boat's request to one peer, and reports whether it is done.
type Asker func(ctx context.Context, to link.Target, station bool) (done bool, err error)

// mostDoublings bounds a neighbour's time under a long timeout, at over a minute.
const mostDoublings = 6

// askNeighbours asks boats in turn, until one has answered. One that sends nothing for a while is passed over. It is then
// asked after the others and has twice as long, up to a quarter of the timeout, so a slow one still gets through.
func (x *Exchange) askNeighbours(ctx context.Context, boats []link.Target, ask Asker) bool {
	boats = slices.SortedStableFunc(slices.Values(boats), func(a, b link.Target) int { return x.passedOver(a.ID) - x.passedOver(b.ID) })
	return slices.ContainsFunc(boats, func(boat link.Target) bool {
		times, asking := x.passedOver(boat.ID), ctx
		if len(boats) > 1 {
			var stop func()
			asking, stop = x.whileSending(ctx, boat.ID, min(custodianStall<<times, cmp.Or(op.Timeout(ctx), op.FirstContactTimeout)/4))
			defer stop()
		}
		done, err := ask(asking, boat, false)
		if context.Cause(asking) == errStalled {
			x.silent.Store(boat.ID, min(times+1, mostDoublings))
		} else if ctx.Err() == nil {
			x.silent.Delete(boat.ID)
		}
		return done && err == nil
	})
}

func (x *Exchange) passedOver(boat member.ID) int {
	stored, _ := x.silent.Load(boat)
	times, _ := stored.(int)
	return times
}

// whileSending returns a context that ends with errStalled once a boat has sent no more than pings for so long, beyond
// its round trips. stop ends only the watch, as a slow walk may go on.
func (x *Exchange) whileSending(ctx context.Context, boat member.ID, limit time.Duration) (_ context.Context, stop func()) {
	const tick = 250 * time.Millisecond // see PingBytes
	ctx, cancel := context.WithCancelCause(ctx)
	watching, stop := context.WithCancel(ctx)
	go func() {
		received, arrivals := x.Node.ReceivedFrom(boat), x.arrivals.Load()
		for quiet := tick; op.Sleep(watching, tick) == nil; quiet += tick {
			nowReceived, nowArrivals := x.Node.ReceivedFrom(boat), x.arrivals.Load() // nodes may come on another connection
			if nowReceived-received > PingBytes || nowArrivals > arrivals {
				quiet = 0
			} else if quiet >= limit+2*x.rtt(boat) {
				cancel(errStalled)
			}
			received, arrivals = nowReceived, nowArrivals
		}
	}()
	return ctx, stop
}
