// Package roster changes the roster as a member asks, and tells the stations.
package roster

import (
	"context"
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

// Enlist puts this station on the roster. If it keeps a warrant, it vouches for all that it lists.
// One that has been retired says that it knows.
func Enlist(self *member.Identity, rosters *member.RosterStore, addr, site string) error {
	return rosters.Amend(func(r *member.Roster) (*member.Roster, error) {
		r, err := r.WithStation(self, addr, site, time.Now())
		if err != nil {
			return nil, err
		} else if e, _ := r.Station(self.ID()); e.Retired {
			r, err = r.WithRetired(self, self.ID())
		} else if r.KeepsWarrant(self.ID()) {
			r, err = r.WithWarrant(self, time.Now())
		}
		if err == nil && r.LacksAWarrant() && self.HoldsAtlasKey() { // a peer that knows only that one and one more could list no other
			return r.WithKeyWarrant(self, time.Now())
		}
		return r, err
	})
}

// Revoke bars a member, given by its id or its invite key, and tells the stations.
func Revoke(ctx context.Context, x *exchange.Exchange, d *directory.Directory, id member.ID) error {
	if err := keepAStation(ctx, x, id); err != nil {
		return err
	}
	known, _ := d.Known() // a note that can't be read must not stand in the way of revoking
	err := x.Rosters.Amend(func(r *member.Roster) (*member.Roster, error) {
		stations := len(r.RevokedStations())
		r, err := r.WithRevoked(x.Self, id)
		if err == nil && len(r.RevokedStations()) > stations { // its warrant is void, and a peer may have needed that
			r, err = r.WithKeyWarrant(x.Self, time.Now())
		}
		// Stations bar the tokens that they have noted. A member who never joined may be known only from its calls.
		if i := slices.IndexFunc(known, func(c directory.Call) bool { return c.Member.ID.String() == id.String() }); i >= 0 && err == nil {
			return r.WithRevoked(x.Self, known[i].Member.Invite)
		}
		return r, err
	})
	if err != nil {
		return err
	}
	return tellStations(ctx, x, mayTakeCommits, 1) // any two stations can take its commits between them
}

// keepAStation refuses to revoke the last station, by its id or its token. Nobody could then sync, and no other could join.
func keepAStation(ctx context.Context, x *exchange.Exchange, id member.ID) error {
	leavesNone := func() bool {
		before := x.Rosters.Roster()
		after, err := before.WithRevoked(x.Self, id) // the caller meets any error again
		return err == nil && len(before.Stations()) == 1 && !slices.Contains(after.Stations(), before.Stations()[0])
	}
	if !leavesNone() {
		return nil
	}
	if Spread(ctx, x) != nil {
		return op.Unreachable("nothing is changed: by this peer's roster, which may be old, that is the last station, and it doesn't answer; " +
			"if there is another, sync with it by --peer first")
	} else if leavesNone() {
		return op.BadInput("nothing is changed: that is the last station, and without one nobody could sync or join; add another first")
	}
	return nil
}

// HearOfStation asks for the stations' rosters if this peer's, which may be old, would refuse to retire id.
func HearOfStation(ctx context.Context, x *exchange.Exchange, id member.ID) error {
	if doubted := RefuseLast(x, id) != nil || !x.Rosters.Roster().Lists(id); doubted && Spread(ctx, x) != nil {
		return op.Unreachable("nothing is changed: by this peer's roster, which may be old, %s is no station or the last one, and none answers", id)
	}
	return nil
}

// RefuseLast fails if id is the last station. That stays on the roster even if it has been retired.
func RefuseLast(x *exchange.Exchange, id member.ID) error {
	// PEER may be the short form of an id, which is what String gives.
	if left := x.Rosters.Roster().Stations(); len(left) == 1 && left[0].ID.String() == id.String() {
		return op.BadInput("%s is the last station, and has nobody to hand its data to; keep it running, and add another first", id)
	}
	return nil
}

// NoteRetired marks a station as retired on this peer's roster, and tells nobody.
func NoteRetired(x *exchange.Exchange, id member.ID) error {
	return x.Rosters.Amend(func(r *member.Roster) (*member.Roster, error) { return r.WithRetired(x.Self, id) })
}

// SetCopies puts the number of copies on the roster, and tells the stations.
func SetCopies(ctx context.Context, x *exchange.Exchange, setting int) error {
	err := x.Rosters.Amend(func(r *member.Roster) (*member.Roster, error) { return r.WithCopies(x.Self, setting, time.Now()) })
	if err != nil {
		return err
	}
	return Spread(op.Begin(ctx), x)
}

// Spread tells every station that it can reach of a change, and fails if that is none.
func Spread(ctx context.Context, x *exchange.Exchange) error {
	return tellStations(ctx, x, (*member.Roster).Stations, math.MaxInt)
}

// mayTakeCommits lists the stations that may take a member's commits without asking the others whether it is revoked.
func mayTakeCommits(r *member.Roster) []member.Entry {
	return append(slices.DeleteFunc(slices.Clone(r.Former()), r.HasLeft), r.Stations()...)
}

// tellStations is Spread for some stations, but also fails if it misses more than so many.
func tellStations(ctx context.Context, x *exchange.Exchange, which func(*member.Roster) []member.Entry, mayMiss int) error {
	var told sync.Map
	untold := func() (ids []member.ID) {
		for _, s := range which(x.Rosters.Roster()) {
			if _, ok := told.Load(s.ID); !ok && s.ID != x.Self.ID() {
				ids = append(ids, s.ID)
			}
		}
		return ids
	}
	alone := x.Rosters.IsOnly(x.Self.ID())
	if alone && len(untold()) <= mayMiss {
		return nil
	}
	var some atomic.Bool
	return exchange.Retry(ctx, "tell the stations of the change, which is saved here", func(ctx context.Context, _ func()) (bool, error) {
		var wg sync.WaitGroup
		for _, id := range untold() {
			wg.Go(func() {
				if x.ShareRoster(ctx, link.Target{ID: id}) == nil {
					told.Store(id, true)
					some.Store(true)
				}
			})
		}
		wg.Wait()
		if !some.Load() && !alone {
			return false, op.Unreachable("none answers")
		} else if missed := untold(); len(missed) > mayMiss {
			return false, errUntold(x.Rosters.Roster(), missed)
		}
		return true, nil
	})
}

func errUntold(r *member.Roster, missed []member.ID) error {
	const text = "it holds at those that answer, and will reach %v when they are back; until then those may still take that member's commits"
	retired := slices.DeleteFunc(slices.Clone(missed), func(id member.ID) bool { e, _ := r.Station(id); return !e.Retired })
	if len(retired) > 0 {
		return op.Unreachable(text+"; %v were retired out of reach, so revoke those too if they are gone for good", missed, retired)
	}
	return op.Unreachable(text, missed)
}
