package peer

import (
	"cmp"
	"context"
	"fmt"

	"tidewater/internal/base/op"
	"tidewater/internal/net/member"
	"tidewater/internal/peer/roster"
)

// Revoke bars a member, given by its id, name or token, and tells the stations.
func (p *Peer) Revoke(ctx context.Context, peer string) error {
	ctx = op.Begin(ctx)
	id, err := member.ParseID(peer)
	if err != nil {
		id, err = p.inviteOf(ctx, peer)
	}
	if err != nil {
		return err
	}
	return roster.Revoke(ctx, p.Exchange, p.Directory, id)
}

// Retire takes a station off the roster: this one, if peer is empty. It may be called again, to go on waiting.
func (p *Peer) Retire(ctx context.Context, peer string) (err error) {
	ctx = op.Begin(ctx)
	id := p.Self.ID()
	if peer != "" {
		if id, err = member.ParseID(peer); err != nil {
			return err
		}
	}
	if id.String() != p.Self.ID().String() {
		if err := roster.HearOfStation(ctx, p.Exchange, id); err != nil {
			return err
		}
	}
	if err := roster.RefuseLast(p.Exchange, id); err != nil {
		return err
	}
	if id.String() == p.Self.ID().String() && p.IsStation() {
		return p.retireSelf(ctx)
	}
	if err := roster.NoteRetired(p.Exchange, id); err != nil {
		return err
	}
	err = roster.Spread(ctx, p.Exchange)
	return cmp.Or(roster.RefuseLast(p.Exchange, id), err)
}

func (p *Peer) retireSelf(ctx context.Context) error {
	s := p.WorkingStation()
	if s == nil || !p.IsServing() {
		return op.BadInput("the other stations fetch this one's data from it, so start serve before you retire it")
	}
	if err := p.Settle(ctx); err != nil {
		return fmt.Errorf("settle this station's own commits: %w", err)
	}
	err := s.Leave(ctx, func() error { return roster.NoteRetired(p.Exchange, p.Self.ID()) })
	if err == nil {
		err = roster.Spread(ctx, p.Exchange)
	}
	if err == nil {
		err = p.handOn(ctx, s)
	}
	if err == nil {
		err = p.Directory.HandOnCalls(op.Afresh(ctx))
	}
	if err == nil {
		s.AwaitRelease(ctx)
	}
	return cmp.Or(roster.RefuseLast(p.Exchange, p.Self.ID()), err)
}

// Invite makes a token for one new member.
func (p *Peer) Invite(role string) (string, error) {
	r, err := member.ParseRole(role)
	if err != nil {
		return "", err
	}
	return p.Self.Invite(r, p.Rosters.Roster().Anchors()...)
}
