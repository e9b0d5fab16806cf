package station

import (
	"context"
	"errors"
	"fmt"

	"tidewater/internal/base/op"
	"tidewater/internal/db/roots"
	"tidewater/internal/model/history"
	"tidewater/internal/model/seal"
	"tidewater/internal/net/link"
	"tidewater/internal/net/member"
	"tidewater/internal/station/peers"
)

// admit is the gate for every root that becomes one of this station's heads, or that it builds on. It fails unless the
// root is proved. Whoever was sent a seal with it has given that to the keeper, and then this costs one read.
//
// A true root may have no seal to be had: it is older than seals or its signers have left, and only one station lists it.
// Its commits are then settled again here.
func (s *Station) admit(ctx context.Context, root history.Root, from member.ID) error {
	seals := s.x.Seals
	if root == s.db.Empty() || seals.Believes(root.Hash) || from == seals.Sponsor() && !from.IsZero() {
		return nil
	}
	if from != s.self && s.x.ShareRosterNews(ctx, link.Target{ID: from}) == nil { // a signer may have just joined
		_ = s.x.PullSeals(ctx, from, root.Hash) // the others are asked next
	}
	if s.x.SeekSeal(ctx, root.Hash) {
		return nil
	}
	if err := s.settleAgain(ctx, root, from); err != nil {
		return fmt.Errorf("station %s has a root without a seal: %w", from, err)
	}
	return nil
}

// settleAgain checks one root at a time against its commits. It does no more of that for a station that has named a false one,
// as that can make up another for every vote or ping.
func (s *Station) settleAgain(ctx context.Context, root history.Root, from member.ID) error {
	ctx, err := s.heads.proving.Take(ctx)
	if err != nil {
		return err
	}
	defer s.heads.proving.Unlock()
	if why := s.heads.refuted[from]; why != nil {
		return fmt.Errorf("it has named a false one before: %w", why)
	} else if err := s.holdTop(ctx, root, from); err != nil {
		return err
	}
	err = s.db.Roots.Prove(ctx, history.Named{Hash: root.Hash, Version: history.Settled(root.Hash), Hearsay: true})
	if errors.Is(err, roots.ErrMadeUp) {
		s.heads.refuted[from] = err
	}
	return err
}

// sealFor returns a seal that proves a root to a caller with this station's roster.
func (s *Station) sealFor(ctx context.Context, root history.Root) (seal.Seal, error) {
	if root == s.db.Empty() {
		return seal.Seal{}, nil
	} else if !s.x.SeekSeal(op.WithTimeout(ctx, peers.FetchTimeout(s.x)), root.Hash) {
		return seal.Seal{}, op.Unreachable("no second station in reach vouches for root %s; start another station", root.Hash.Short())
	}
	return s.x.Seals.Of(root.Hash), nil
}
