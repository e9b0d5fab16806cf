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
	"tidewater/internal/store/chunk"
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

// A refresh fetches names, shared tags and the lists of members and stations beside a call at a station, to have them at sea.
type refresh struct {
	*Peer
	due     bool
	started bool
	entries chan error    // has the outcome for the names and tags
	done    chan struct{} // closed once the lists are in too
	stop    context.CancelFunc
}

func (p *Peer) newRefresh(automatic bool) *refresh {
	last := p.Syncer.refreshed.Load()
	due := p.WorkingStation() == nil && (!automatic || last == nil || time.Since(*last) > directoryInterval)
	return &refresh{Peer: p, due: due, entries: make(chan error, 1), done: make(chan struct{})}
}

func (r *refresh) start(ctx context.Context) {
	r.Rosters.Flush()
	if r.started = true; !r.due {
		return
	}
	limit := op.FirstContactTimeout + slowCallLags*r.Node.Lag()
	pulling, stop := context.WithCancel(ctx)
	r.stop = stop
	r.Background.Go(func() {
		defer close(r.done)
		var wg sync.WaitGroup
		defer wg.Wait()
		beside := func(refresh func(context.Context) error) {
			wg.Go(func() {
				ctx, cancel := context.WithTimeout(ctx, limit)
				defer cancel()
				_ = refresh(ctx) // the next call goes on with it
			})
		}
		if !r.IsStation() {
			beside(r.Exchange.RefreshHolders)
			beside(r.Boat.RenewProof)
		}
		// On a clock of its own, as it says nothing of how the call gets on.
		r.entries <- r.pullDirectory(op.Afresh(pulling))
	})
}

// pullDirectory exchanges the names and shared tags with a station. A full disk keeps those that it has.
func (p *Peer) pullDirectory(ctx context.Context) error {
	err := p.Exchange.Insist(ctx, "fetch the directory", p.Directory.Pull)
	if err == nil {
		p.Syncer.refreshed.Store(new(time.Now()))
	} else if chunk.IsNoSpace(err) {
		return nil
	}
	return err
}

// refreshDirectory makes one brief try of a refresh, for a command that can leave it to the next sync.
func (p *Peer) refreshDirectory(ctx context.Context) {
	s := shoreLeave{Peer: p, directory: p.newRefresh(false)}
	_, _ = s.finishDirectory(ctx), s.finishAuthors(ctx)
}

// finishDirectory waits for the refresh. If that is owed and has failed, as it may while the call has the link, it tries again.
func (s shoreLeave) finishDirectory(ctx context.Context) (err error) {
	r := s.directory
	if !r.started {
		r.start(ctx)
	}
	if !r.due {
		return nil
	}
	defer r.stop()
	lists := time.After(ProbeTimeout) // they may have gone to a station that has since failed
	if s.owed {
		failedBefore := len(r.entries) > 0
		if err = <-r.entries; err != nil && failedBefore {
			err = s.pullDirectory(ctx)
		}
	}
	select {
	case <-r.done:
	case <-lists:
	}
	return err
}

// finishAuthors finds out whose the writers of kept and cached records are. That takes two round trips, so it is done only
// if members have names. A peer that syncs by itself doesn't wait for it, unless its bytes are limited.
func (s shoreLeave) finishAuthors(ctx context.Context) error {
	switch {
	case s.IsStation() || !s.Directory.HasNames():
	case s.Syncer.Periodic.Load() && !s.Node.Limited():
		s.Background.Go(func() { s.learnAuthors(s.Ctx) })
	default:
		s.learnAuthors(ctx)
	}
	return context.Cause(ctx)
}

func (p *Peer) learnAuthors(ctx context.Context) {
	authors := atlas.NewAuthors(p.DB)
	authors.Piecemeal, authors.Slack = p.Node.Limited() || p.Node.Lag() > 0, slowCallLags*p.Node.Lag()
	authors.Learn(ctx)
	p.Directory.FetchWanted(ctx)
}

// NoteAuthors has a boat or reader find out who wrote some records that it has cached, to show that at sea.
// One that syncs by itself starts at once. Any other fetches nothing unasked, so it is left to the next sync.
func (p *Peer) NoteAuthors(s atlas.Sample) {
	if !p.IsStation() && p.Directory.HasNames() && atlas.NewAuthors(p.DB).WantSample(s) && p.Syncer.Periodic.Load() && p.Online() {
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
