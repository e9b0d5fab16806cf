package exchange

import (
	"context"
	"errors"
	"time"

	"tidewater/internal/base/op"
	"tidewater/internal/net/link"
	"tidewater/internal/net/member"
)

// answerLags is how long a small request and its answer may take on a slow link, in its lags.
const answerLags = 8

// Insist runs ask at the nearest station, and again at any other for as long as that fails ashore or on the way. It has no
// limit but the operation's timeout, which an arriving answer renews. A request shows no progress, so it must be small.
func (x *Exchange) Insist(ctx context.Context, what string, ask func(context.Context, member.ID) error) error {
	var began bool
	return RetryWatched(ctx, what, func(ctx context.Context, wait *op.Watchdog) (bool, error) {
		station, err := x.Nearest(ctx)
		if err != nil {
			return IsRefusal(err), err
		}
		lag := x.Node.Lag()
		if !began && lag > 0 {
			began = true
			wait.Linger(answerLags * lag / 2)
		}
		asking, stop := x.untilDeserted(ctx, station, dialTimeout+answerLags*lag)
		defer stop()
		defer x.waitBehindBacklog(ctx, station)()
		err = ask(asking, station)
		_, stationsOwn := errors.AsType[*link.RemoteError](err)
		if err == nil || asking.Err() == nil && !stationsOwn && !errors.Is(err, op.ErrUnreachable) || x.Node.Revoked() {
			return true, err
		} else if !errors.Is(ctx.Err(), context.Canceled) {
			x.Health.Failed(station)
		}
		return false, err
	})
}

// untilDeserted is UntilSilent, unless there is no other station to turn to.
func (x *Exchange) untilDeserted(ctx context.Context, station member.ID, limit time.Duration) (context.Context, context.CancelFunc) {
	if len(x.others()) < 2 {
		return ctx, func() {}
	}
	return x.UntilSilent(ctx, station, limit)
}
