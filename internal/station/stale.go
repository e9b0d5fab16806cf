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

// IsStale reports whether the others may be settling without this station: it is revoked, or out of touch with most
// witnesses, or has the root of a split's other side yet to merge, or has failed to take in a root since its heads last moved.
func (s *Station) IsStale() bool {
	inTouch := func(id member.ID) bool { return !s.x.Health.Down(id) || s.x.Node.Connected(id) }
	missed := s.heads.missed.Load()
	return s.x.Node.Revoked() || !peers.IsMajority(s.x, inTouch) || s.heads.stuck.Load() || len(s.heads.list()) > 1 ||
		missed != nil && slices.Equal(*missed, s.heads.list())
}

// noteMissed notes that a root has failed to join the given heads. One that is listed may only be old, but a disk that
// has failed may list a root that it has not saved.
func (s *Station) noteMissed(ctx context.Context, root history.Root, heads []history.Root, err error) {
	if s.isUnknownRoot(root.Hash) || ctx.Err() == nil && !errors.Is(err, op.ErrUnreachable) {
		s.heads.missed.Store(&heads)
	}
}
