package peer

import (
	"context"
	"errors"
	"time"

	"tidewater/internal/base/op"
	"tidewater/internal/db/core"
	"tidewater/internal/model/history"
	"tidewater/internal/net/exchange"
	"tidewater/internal/net/member"
)

// Fresh returns a version that holds every earlier fresh sync, for a command that must not go by an old one. It changes
// nothing. clock is that of another station, and is zero if none has answered.
func (p *Peer) Fresh(ctx context.Context) (v history.Version, clock time.Time, err error) {
	if err := p.AwaitHead(ctx); err != nil || p.IsOnlyStation() {
		return p.DB.Head(), clock, err
	} else if !p.IsStation() && core.IsOffline(p.OfflineIfAtSea(ctx, "")) {
		return v, clock, op.Unreachable("no station answers")
	}
	err = exchange.Retry(ctx, "get a fresh root", func(ctx context.Context, _ func()) (done bool, err error) {
		var first member.ID
		if p.WorkingStation() != nil {
			if first, err = p.Node.Nearest(ctx, func(id member.ID) bool { return id == p.Self.ID() }); err != nil {
				return !errors.Is(err, op.ErrUnreachable), err
			}
		}
		report, err := p.Boat.NewestResult(ctx, first)
		if err == nil && !report.Fresh {
			return false, op.Unreachable("too few stations are in reach to say that their root is fresh")
		}
		if v = history.Settled(report.Root.Hash); report.Clock != 0 && report.Station != p.Self.ID() {
			clock = time.Unix(report.Clock, 0)
		}
		return true, err
	})
	return v, clock, err
}
