package station

import (
	"context"
	"errors"
	"slices"

	"tidewater/internal/base/op"
	"tidewater/internal/model/history"
	"tidewater/internal/net/member"
	"tidewater/internal/station/peers"
)

// IsStale reports whether the others may be settling without this station: it is revoked, has been paused, or is out of touch with most
// witnesses, or has the root of a split's other side yet to merge, or has failed to take in a root since its heads last moved.
func (s *Station) IsStale() bool {
	missed := s.heads.missed.Load()
	return s.x.Node.Revoked() || !peers.IsMajority(s.x, s.isInTouch) || s.heads.stuck.Load() || len(s.heads.list()) > 1 ||
		s.heartbeat.HasStoodStill() || missed != nil && slices.Equal(*missed, s.heads.list())
}

// isCutOff reports whether this station hears from no majority of the witnesses. Many segments may then be out of reach.
func (s *Station) isCutOff() bool {
	return !peers.IsMajority(s.x, func(id member.ID) bool {
		return s.isInTouch(id) && s.x.Node.Silence(id) < peers.HeartbeatInterval+s.x.Slack()
	})
}

func (s *Station) isInTouch(id member.ID) bool { return !s.heartbeat.IsApart(id) }

// noteMissed notes that a root has failed to join the given heads. One that is listed may only be old, but a disk that
// has failed may list a root that it has not saved.
func (s *Station) noteMissed(ctx context.Context, root history.Root, heads []history.Root, err error) {
	if s.isUnknownRoot(root.Hash) || ctx.Err() == nil && !errors.Is(err, op.ErrUnreachable) {
		s.heads.missed.Store(&heads)
	}
}
