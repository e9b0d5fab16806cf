package peer

import (
	"cmp"
	"context"
	"fmt"
	"math"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"tidewater/internal/base/op"
	"tidewater/internal/net/directory"
	"tidewater/internal/net/exchange"
	"tidewater/internal/net/link"
	"tidewater/internal/net/member"
)

// Revoke bars a member on the roster, and tells the stations.
func (p *Peer) Revoke(ctx context.Context, peer string) error {
	ctx = op.Begin(ctx)
	id, err := member.ParseID(peer)
	if err != nil {
		id, err = p.inviteOf(ctx, peer)
	}
	if err != nil {
		return err
	}
	if err := p.keepAStation(ctx, id); err != nil {
		return err
	}
	known, _ := p.Directory.Known() // a note that can't be read must not stand in the way of revoking
	err = p.AmendRoster(func(r *member.Roster) (*member.Roster, error) {
		r, err := r.WithRevoked(p.Self, id)
		// Stations bar the tokens that they have noted. A member who never joined may be known only from its calls.
		if i := slices.IndexFunc(known, func(c directory.Call) bool { return c.Member.ID.String() == id.String() }); i >= 0 && err == nil {
			return r.WithRevoked(p.Self, known[i].Member.Invite)
		}
		return r, err
	})
	if err != nil {
		return err
	}
	return p.tellStations(ctx, 1) // any two stations can take its commits between them
}

// keepAStation refuses to revoke the last station, by its id or its token. Nobody could then sync, and no other could join.
func (p *Peer) keepAStation(ctx context.Context, id member.ID) error {
	leavesNone := func() bool {
		before := p.Rosters.Roster()
		after, err := before.WithRevoked(p.Self, id) // the caller meets any error again
		return err == nil && len(before.Stations()) == 1 && !slices.Contains(after.Stations(), before.Stations()[0])
	}
	if !leavesNone() {
		return nil
	}
	if p.SpreadRoster(ctx) != nil {
		return op.Unreachable("nothing is changed: by this peer's roster, which may be old, that is the last station, and it doesn't answer; " +
			"if there is another, sync with it by --peer first")
	} else if leavesNone() {
		return op.BadInput("nothing is changed: that is the last station, and without one nobody could sync or join; add another first")
	}
	return nil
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
		if err := p.hearOfStation(ctx, id); err != nil {
			return err
		}
	}
	if err := p.refuseLast(id); err != nil {
		return err
	}
	if id.String() == p.Self.ID().String() && p.IsStation() {
		return p.retireSelf(ctx)
	}
	if err := p.noteRetired(id); err != nil {
		return err
	}
	err = p.SpreadRoster(ctx)
	return cmp.Or(p.refuseLast(id), err)
}

// hearOfStation asks for the stations' rosters if this peer's, which may be old, would refuse to retire id.
func (p *Peer) hearOfStation(ctx context.Context, id member.ID) error {
	if doubted := p.refuseLast(id) != nil || !p.Rosters.Roster().Lists(id); doubted && p.SpreadRoster(ctx) != nil {
		return op.Unreachable("nothing is changed: by this peer's roster, which may be old, %s is no station or the last one, and none answers", id)
	}
	return nil
}

// refuseLast fails if id is the last station. That stays on the roster even if it has been retired.
func (p *Peer) refuseLast(id member.ID) error {
	// PEER may be the short form of an id, which is what String gives.
	if left := p.Rosters.Roster().Stations(); len(left) == 1 && left[0].ID.String() == id.String() {
		return op.BadInput("%s is the last station, and has nobody to hand its data to; keep it running, and add another first", id)
	}
	return nil
}

func (p *Peer) noteRetired(id member.ID) error {
	return p.AmendRoster(func(r *member.Roster) (*member.Roster, error) { return r.WithRetired(p.Self, id) })
}

func (p *Peer) retireSelf(ctx context.Context) error {
	s := p.WorkingStation()
	if s == nil || !p.IsServing() {
		return op.BadInput("the other stations fetch this one's data from it, so start serve before you retire it")
	}
	if err := p.Settle(ctx); err != nil {
		return fmt.Errorf("settle this station's own commits: %w", err)
	}
	err := s.Leave(ctx, func() error { return p.noteRetired(p.Self.ID()) })
	if err == nil {
		err = p.SpreadRoster(ctx)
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
	return cmp.Or(p.refuseLast(p.Self.ID()), err)
}

// SetCopies puts the number of copies on the roster, and tells the stations.
func (p *Peer) SetCopies(ctx context.Context, setting int) error {
	if err := p.noteCopies(setting, time.Now()); err != nil {
		return err
	}
	return p.SpreadRoster(op.Begin(ctx))
}

func (p *Peer) noteCopies(setting int, now time.Time) error {
	return p.AmendRoster(func(r *member.Roster) (*member.Roster, error) { return r.WithCopies(p.Self, setting, now) })
}

// SpreadRoster tells every station that it can reach of a change, and fails if that is none.
func (p *Peer) SpreadRoster(ctx context.Context) error { return p.tellStations(ctx, math.MaxInt) }

// tellStations is SpreadRoster, but also fails if it misses more than so many.
func (p *Peer) tellStations(ctx context.Context, mayMiss int) error {
	if p.IsOnlyStation() {
		return nil
	}
	var told sync.Map
	untold := func() (ids []member.ID) {
		for _, s := range p.Rosters.Roster().Stations() {
			if _, ok := told.Load(s.ID); !ok && s.ID != p.Self.ID() {
				ids = append(ids, s.ID)
			}
		}
		return ids
	}
	var some atomic.Bool
	return exchange.Retry(ctx, "tell the stations of the change, which is saved here", func(ctx context.Context, _ func()) (bool, error) {
		var wg sync.WaitGroup
		for _, id := range untold() {
			wg.Go(func() {
				if p.Exchange.ShareRoster(ctx, link.Target{ID: id}) == nil {
					told.Store(id, true)
					some.Store(true)
				}
			})
		}
		wg.Wait()
		if !some.Load() {
			return false, op.Unreachable("none answers")
		} else if missed := untold(); len(missed) > mayMiss {
			return false, op.Unreachable("it holds at those that answer, and will reach %v when they are back; until then those may still take that member's commits", missed)
		}
		return true, nil
	})
}

// Enlist puts this station on the roster. If it keeps a warrant, it vouches for all that it lists.
func (p *Peer) Enlist(addr, site string) error {
	return p.AmendRoster(func(r *member.Roster) (*member.Roster, error) {
		r, err := r.WithStation(p.Self, addr, site, time.Now())
		if err != nil || !r.KeepsWarrant(p.Self.ID()) {
			return r, err
		}
		return r.WithWarrant(p.Self, time.Now())
	})
}

func (p *Peer) AmendRoster(amend func(*member.Roster) (*member.Roster, error)) error {
	return p.Rosters.Amend(amend)
}

// Invite makes a token for one new member.
func (p *Peer) Invite(role string) (string, error) {
	r, err := member.ParseRole(role)
	if err != nil {
		return "", err
	}
	return p.Self.Invite(r, p.Rosters.Roster().Anchors()...)
}
