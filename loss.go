package tidewater

import (
	"context"

	"tidewater/internal/base/op"
	"tidewater/internal/station"
)

// AcceptLoss lets syncs be fresh again after all stations were restored, or after witnesses were given up that may alone have had the
// newest root. What only they had is given up, until a boat brings it again. It must be called on a witness, and reports whether
// anything was withheld. The other stations hear of it while this one serves.
func (p *Peer) AcceptLoss(ctx context.Context) (accepted bool, err error) {
	if !p.core.IsStation() {
		return false, op.BadInput("this peer is a %s; accept a loss on a station", p.core.Self.Role())
	}
	err = p.core.WithStation(func(s *station.Station) (err error) {
		accepted, err = s.AcceptLoss(op.Begin(ctx))
		return err
	})
	return accepted, err
}
