package peer

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"
	"unicode/utf8"

	"tidewater/internal/base/op"
	"tidewater/internal/db/atlas"
	"tidewater/internal/db/core"
	"tidewater/internal/net/directory"
	"tidewater/internal/net/member"
	"tidewater/internal/station"
)

func (p *Peer) Members(ctx context.Context) ([]directory.Call, error) {
	missing := Unseen(core.ErrPartial, "only the members known aboard are listed, as they were when last heard of")
	if ctx = p.OfflineIfAtSea(ctx, ""); !core.IsOffline(ctx) {
		calls, err := p.Directory.Members(ctx)
		if !errors.Is(err, op.ErrUnreachable) {
			return calls, err
		}
		missing = PartialError("Too few witnesses answer, so only the members that this peer has heard of are listed.")
	}
	calls, err := p.Directory.Known()
	return calls, cmp.Or(err, missing)
}

// Name names a member, given by its id, its name so far, or its token.
func (p *Peer) Name(ctx context.Context, who, name string) error {
	ctx = op.Begin(ctx)
	invite, err := p.inviteOf(ctx, who)
	if err != nil {
		return err
	}
	// The atlas key may have given names from another folder, and an entry that doesn't know of its predecessor loses to it.
	if !p.Directory.CaughtUp() {
		_ = p.Directory.Refresh(ctx, asideLimit(ctx, ProbeTimeout))
	}
	entry, err := p.Directory.SetName(invite, name)
	if err == nil && p.hasRetired() {
		return p.Directory.HandOnName(ctx, entry)
	} else if err == nil {
		p.Directory.Publish(ctx, entry)
	}
	return err
}

// Recognize returns the test of whether a member is the one with a name or an id.
func (p *Peer) Recognize(ctx context.Context, who string) (func(member.Member) bool, error) {
	isIt := func(m member.Member) bool { return m.ID.String() == who }
	if known, _ := p.Directory.Known(); isIt(p.Self.Member()) || slices.ContainsFunc(known, func(c directory.Call) bool { return isIt(c.Member) }) {
		return isIt, nil
	}
	invite, err := p.inviteOf(ctx, who)
	return func(m member.Member) bool { return m.Invite == invite }, err
}

// inviteOf returns the invite key of a member that is given by its token, name or id.
func (p *Peer) inviteOf(ctx context.Context, who string) (member.ID, error) {
	if invited, err := member.Redeem(who); err == nil {
		return invited.Member().Invite, nil
	} else if utf8.RuneCountInString(who) > directory.MaxName { // and so it may be a damaged token, which is not to be quoted or sent
		return member.ID{}, op.BadInput("that is too long for a member's name or id, and is no whole token; members lists the names and ids")
	}
	if id, err := member.ParseID(who); err == nil {
		isIt := func(c directory.Call) bool { return c.Member.ID.String() == id.String() }
		calls, err := p.Directory.Known()
		if !slices.ContainsFunc(calls, isIt) {
			calls, err = p.Members(ctx)
		}
		if i := slices.IndexFunc(calls, isIt); i >= 0 {
			return calls[i].Member.Invite, nil
		} else if err != nil {
			return id, op.Unreachable("could not ask the stations who %s is; try again when they are in reach", who)
		}
	} else if err := p.awaitNames(ctx); err != nil {
		return member.ID{}, fmt.Errorf("nothing is changed, as the name %q may have changed hands; give the member's id or token: %w", who, err)
	} else if _, found := p.Directory.Find(who); !found && !p.Self.HoldsAtlasKey() {
		if err := p.Directory.SeekMember(ctx, who); err != nil {
			return member.ID{}, err
		}
	}
	if p.Directory.Ambiguous(who) {
		return member.ID{}, op.BadInput("several members have the name %q; give an id, which members lists, or a token", who)
	} else if invite, found := p.Directory.Find(who); found {
		return invite, nil
	}
	return member.ID{}, op.BadInput("no member has the name or id %q; members lists them", who)
}

// awaitNames holds up a folder with the atlas key until it has heard the witnesses. It may have
// lost names with its disk, or the key may have given them anew from another folder.
func (p *Peer) awaitNames(ctx context.Context) error {
	switch {
	case !p.Self.HoldsAtlasKey() || p.IsOnlyStation():
		return nil
	case !p.IsStation():
		return p.Directory.HearNames(ctx)
	}
	return p.WithStation(func(s *station.Station) error {
		return s.Witnessing(ctx, func() error {
			if err := s.AwaitIntact(ctx); err != nil {
				return err
			}
			return p.Directory.HearNames(ctx)
		})
	})
}

// directoryInterval is how often an automatic sync also asks for new names and shared tags.
const directoryInterval = 5 * time.Minute

// refreshDirectory fetches names, shared tags and the lists of members and stations beside a call at a station, to have them at sea. After a call that
// succeeded, finish also finds out whose the writers of kept and cached records are. That takes two round trips, so it is
// done only if members have names, and a serving peer doesn't wait for it.
func (p *Peer) refreshDirectory(ctx context.Context, automatic bool) (finish func()) {
	p.Rosters.Flush()
	done := make(chan struct{})
	last := p.Syncer.refreshed.Load()
	due := p.WorkingStation() == nil && (!automatic || last == nil || time.Since(*last) > directoryInterval)
	p.Background.Go(func() {
		defer close(done)
		var wg sync.WaitGroup
		defer wg.Wait()
		beside := func(refresh func(context.Context) error) {
			wg.Go(func() {
				ctx, cancel := context.WithTimeout(ctx, op.FirstContactTimeout+slowCallLags*p.Node.Lag())
				defer cancel()
				_ = refresh(ctx) // the next call tries again
			})
		}
		if due && !p.IsStation() {
			beside(p.Exchange.RefreshHolders)
			beside(p.Boat.RenewProof)
		}
		if due && p.Directory.Refresh(ctx, op.FirstContactTimeout+slowCallLags*p.Node.Lag()) == nil {
			p.Syncer.refreshed.Store(new(time.Now()))
		}
	})
	return func() {
		select {
		case <-done:
		case <-time.After(ProbeTimeout): // it may have gone to a station that has since failed
		}
		switch {
		case p.IsStation() || !p.Directory.HasNames():
		case p.IsServing():
			p.Background.Go(func() { p.learnAuthors(p.Ctx) })
		default:
			p.learnAuthors(ctx)
		}
	}
}

func (p *Peer) learnAuthors(ctx context.Context) {
	atlas.NewAuthors(p.DB).Learn(ctx)
	p.Directory.FetchWanted(ctx)
}

// NoteAuthors has a boat or reader find out who wrote some records that it has cached, to show that at sea.
// One that serves starts at once. For any other that would delay the command, so it is left to the next sync.
func (p *Peer) NoteAuthors(s atlas.Sample) {
	if !p.IsStation() && p.Directory.HasNames() && atlas.NewAuthors(p.DB).WantSample(s) && p.IsServing() && p.Online() {
		p.Background.Go(func() { p.learnAuthors(p.Ctx) })
	}
}

// FetchNames brings aboard the names of some members, which are about to be shown. At sea the next sync does.
func (p *Peer) FetchNames(ctx context.Context, invites ...member.ID) {
	for _, invite := range invites {
		p.Directory.Want(invite)
	}
	if !core.IsOffline(ctx) {
		p.Directory.FetchWanted(ctx)
	}
}
