package tidewater

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync"
	"time"

	"tidewater/internal/base/op"
	"tidewater/internal/db/atlas"
	"tidewater/internal/net/directory"
	"tidewater/internal/net/member"
	"tidewater/internal/station"
)

// An Author is the member who wrote something. It is empty if that could not be found out.
type Author struct {
	Peer  string `json:"peer,omitempty"`
	Name  string `json:"name,omitempty"`
	Yours bool   `json:"yours,omitempty"` // it is this peer
}

func (p *Peer) author(m member.Member) Author {
	if m.ID.IsZero() {
		return Author{}
	}
	return Author{Peer: m.ID.String(), Name: p.directory.Name(m.Invite), Yours: m.ID == p.self.ID()}
}

// MemberInfo describes one member.
type MemberInfo struct {
	Peer    string    `json:"peer"`
	Name    string    `json:"name"`
	Role    string    `json:"role"`
	Revoked bool      `json:"revoked"`
	Yours   bool      `json:"yours,omitempty"`
	Called  time.Time `json:"called,omitzero"` // when it last joined or synced at a station that is up
}

// Members implements DB.
func (p *Peer) Members(ctx context.Context) ([]MemberInfo, error) {
	ctx = op.Begin(ctx)
	calls, err := p.members(ctx)
	roster := p.rosters.Roster()
	members := make([]MemberInfo, len(calls))
	for i, c := range calls {
		a := p.author(c.Member)
		members[i] = MemberInfo{Peer: a.Peer, Name: a.Name, Role: c.Member.Role.String(), Revoked: roster.Revoked(c.Member), Yours: a.Yours}
		if c.Time != 0 {
			members[i].Called = time.Unix(c.Time, 0).UTC()
		}
	}
	slices.SortStableFunc(members, func(a, b MemberInfo) int { return strings.Compare(a.Name, b.Name) })
	return members, err
}

func (p *Peer) members(ctx context.Context) ([]directory.Call, error) {
	missing := unseen(ErrPartial, "only the members known aboard are listed, as they were when last heard of")
	if ctx = p.offlineIfAtSea(ctx, ""); !atlas.IsOffline(ctx) {
		calls, err := p.directory.Members(ctx)
		if !errors.Is(err, ErrUnreachable) {
			return calls, err
		}
		missing = partial("Too few witnesses answer, so only the members that this peer has heard of are listed.")
	}
	calls, err := p.directory.Known()
	return calls, cmp.Or(err, missing)
}

// Name implements DB.
func (p *Peer) Name(ctx context.Context, who, name string) error {
	ctx = op.Begin(ctx)
	invite, err := p.inviteOf(ctx, who)
	if err != nil {
		return err
	}
	// The atlas key may have given names from another folder, and an entry that doesn't know of its predecessor loses to it.
	if !p.directory.CaughtUp() {
		_ = p.directory.Refresh(ctx, asideLimit(ctx, probeTimeout))
	}
	entry, err := p.directory.SetName(invite, name)
	if err == nil {
		p.directory.Publish(ctx, entry)
	}
	return err
}

// inviteOf returns the invite key of a member that is given by its token, name or id.
func (p *Peer) inviteOf(ctx context.Context, who string) (member.ID, error) {
	if invited, err := member.Redeem(who); err == nil {
		return invited.Member().Invite, nil
	}
	if id, err := member.ParseID(who); err == nil {
		isIt := func(c directory.Call) bool { return c.Member.ID.String() == id.String() }
		calls, err := p.directory.Known()
		if !slices.ContainsFunc(calls, isIt) {
			calls, err = p.members(ctx)
		}
		if i := slices.IndexFunc(calls, isIt); i >= 0 {
			return calls[i].Member.Invite, nil
		} else if err != nil {
			return id, op.Unreachable("could not ask the stations who %s is; try again when they are in reach", who)
		}
	} else if err := p.awaitNames(ctx); err != nil {
		return member.ID{}, fmt.Errorf("nothing is changed, as the name %q may have changed hands; give the member's id or token: %w", who, err)
	} else if _, found := p.directory.Find(who); !found && !p.self.HoldsAtlasKey() {
		if err := p.directory.SeekMember(ctx, who); err != nil {
			return member.ID{}, err
		}
	}
	if p.directory.Ambiguous(who) {
		return member.ID{}, op.BadInput("several members have the name %q; give an id, which members lists, or a token", who)
	} else if invite, found := p.directory.Find(who); found {
		return invite, nil
	}
	return member.ID{}, op.BadInput("no member has the name or id %q; members lists them", who)
}

// awaitNames holds up a folder with the atlas key until it has heard the witnesses. It may have
// lost names with its disk, or the key may have given them anew from another folder.
func (p *Peer) awaitNames(ctx context.Context) error {
	switch {
	case !p.self.HoldsAtlasKey() || p.isOnlyStation():
		return nil
	case !p.isStation():
		return p.directory.HearNames(ctx)
	}
	return p.withStation(func(s *station.Station) error {
		return s.Witnessing(ctx, func() error {
			if err := s.AwaitIntact(ctx); err != nil {
				return err
			}
			return p.directory.HearNames(ctx)
		})
	})
}

// directoryInterval is how often an automatic sync also asks for new names and shared tags.
const directoryInterval = 5 * time.Minute

// refreshDirectory fetches names, shared tags and the lists of members and stations beside a call at a station, to have them at sea. After a call that
// succeeded, finish also finds out whose the head's new writers are. That takes two round trips, so it is
// done only if members have names, and a serving peer doesn't wait for it.
func (p *Peer) refreshDirectory(ctx context.Context, automatic bool) (finish func()) {
	done := make(chan struct{})
	last := p.syncer.refreshed.Load()
	due := p.workingStation() == nil && (!automatic || last == nil || time.Since(*last) > directoryInterval)
	p.background.Go(func() {
		defer close(done)
		var wg sync.WaitGroup
		defer wg.Wait()
		beside := func(refresh func(context.Context) error) {
			wg.Go(func() {
				ctx, cancel := context.WithTimeout(ctx, op.FirstContactTimeout)
				defer cancel()
				_ = refresh(ctx) // the next call tries again
			})
		}
		if due && !p.isStation() {
			beside(p.x.RefreshHolders)
		}
		if due && p.self.Role() == member.Boat {
			beside(p.x.RefreshStationLists)
		}
		if due && p.directory.Refresh(ctx, op.FirstContactTimeout) == nil {
			p.syncer.refreshed.Store(new(time.Now()))
		}
	})
	return func() {
		select {
		case <-done:
		case <-time.After(probeTimeout): // it may have gone to a station that has since failed
		}
		switch {
		case p.isStation() || !p.directory.HasNames():
		case p.isServing():
			p.background.Go(func() { atlas.NewAuthors(p.db).Learn(p.ctx) })
		default:
			atlas.NewAuthors(p.db).Learn(ctx)
		}
	}
}
