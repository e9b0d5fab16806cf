package peer

import (
	"cmp"
	"context"
	"fmt"
	"slices"

	"tidewater/internal/base/op"
	"tidewater/internal/net/directory"
	"tidewater/internal/net/link"
	"tidewater/internal/net/member"
	"tidewater/internal/peer/roster"
)

// Revoke bars a member, given by its id, name or token, and tells the stations.
// An id that can't be looked up is revoked all the same, as it may be a thief's, but that is no success.
func (p *Peer) Revoke(ctx context.Context, peer string) error {
	ctx = op.Begin(ctx)
	var unchecked error
	id, err := member.ParseID(peer)
	if err != nil {
		id, err = p.inviteOf(ctx, peer)
	} else if found, lookErr := p.hasMember(ctx, id); !found && lookErr == nil {
		err = op.BadInput("nothing is changed: no member has the id %s; members lists them, and one that has never joined is revoked by its name or token", id)
	} else if !found {
		unchecked = op.Unreachable("%s is revoked, but no member is known to have that id, and too few witnesses answer to tell; check it, or repeat this when they are back", id)
	}
	if err != nil {
		return err
	}
	p.hearOfRevocations(ctx) // which also brings the newer stations, while the warrant of one that is to be revoked still counts
	return cmp.Or(roster.Revoke(ctx, p.Exchange, p.Directory, id), unchecked)
}

// hasMember reports whether id is a member's, or its invite key. It fails if the list of members may be short.
func (p *Peer) hasMember(ctx context.Context, id member.ID) (bool, error) {
	isIt := func(c directory.Call) bool {
		return c.Member.ID.String() == id.String() || c.Member.Invite.String() == id.String()
	}
	if known, _ := p.Directory.Known(); slices.ContainsFunc(known, isIt) {
		return true, nil
	}
	ctx, cancel := op.Limit(ctx, op.AtMost(ctx, op.FirstContactTimeout)/2) // the rest is for telling the stations
	defer cancel()
	calls, err := p.Members(ctx)
	return slices.ContainsFunc(calls, isIt), err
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

// meetSuccessor takes the roster of a station that may have replaced one at its address. If the warrants prove it, the next dial finds it listed.
func (p *Peer) meetSuccessor(station link.Target) {
	go func() { // it ends with the node
		ctx, cancel := op.Limit(p.Ctx, op.FirstContactTimeout)
		defer cancel()
		_ = p.Exchange.ShareRoster(ctx, station)
	}()
}
