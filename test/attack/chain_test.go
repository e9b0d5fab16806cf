package attack

import (
	"cmp"
	"context"
	"errors"
	"sync/atomic"
	"testing"
	"time"

	"tidewater"
	"tidewater/internal/base/op"
	"tidewater/internal/model/history"
	"tidewater/internal/net/exchange"
	"tidewater/internal/net/link"
	"tidewater/internal/net/member"
	inner "tidewater/internal/peer"
	"tidewater/internal/station/custody"
	"tidewater/internal/store/chunk"
	"tidewater/test/knownbug"
	"tidewater/test/testnet"
)

func lists(p *peer, station *member.Identity) bool {
	return inner.Of(p.Peer).Rosters.Roster().Lists(station.ID())
}

// noteToken has a rogue witness name the member that it was last told of.
func (r *rogue) noteToken() *atomic.Pointer[custody.Redemption] {
	holder := new(atomic.Pointer[custody.Redemption])
	link.HandleCall(r.Node, link.Method{Name: "redeem"}, func(_ context.Context, _ member.Member, q custody.Redemption) (any, error) {
		if !q.Member.ID.IsZero() {
			holder.Store(&q)
		}
		if noted := holder.Load(); noted != nil && noted.Member.Invite == q.Member.Invite {
			q = *noted
		}
		return map[string]any{"First": q, "CaughtUp": true}, nil
	})
	return holder
}

// The true station has joined and has yet to serve, so that no roster has an entry for its token.
func TestAHostileWitnessWithAUsedTokenMakesNoSecondStation(t *testing.T) {
	f := caughtUpFleet(t, 3)
	founder, away, boat := f.stations[0], f.stations[2], f.join("boat").serve()
	hostile, token := f.enlist(), must(founder.Invite(patient, "station"))
	boat.sync(founder)
	hostile.noteToken()
	check(t, away.Close())
	honest, puppet, l := f.joinWith(token), f.unjoined(token), testnet.Listen()
	go puppet.Node.Serve(l)
	away.reopen().serve()

	check(t, hostile.ShareRoster(patient, founder.target()))
	forged := must(hostile.Rosters.Roster().WithStation(puppet.Self, l.Addr().String(), "", time.Unix(0, 1)))
	forged = must(must(forged.WithWarrant(hostile.Self, time.Now())).WithWarrant(puppet.Self, time.Now(), puppet.Self.Member()))
	must(hostile.Rosters.Merge(forged))
	must(puppet.Rosters.Merge(forged))
	note := custody.Redemption{Member: puppet.Self.Member(), Credential: puppet.Credential()}
	for _, s := range f.stations {
		_, _ = link.Call[custody.Redemption, any](patient, hostile.Node, s.target(), link.Method{Name: "redeem"}, note)
		warrant, _ := link.Call[member.Member, []byte](patient, hostile.Node, s.target(), link.Method{Name: "join.warrant"}, note.Member)
		if len(warrant) > 0 {
			t.Error("a witness vouches for the puppet")
		}
	}
	for _, p := range append(f.stations, boat) {
		check(t, hostile.ShareRoster(patient, p.target()))
		_ = puppet.ShareRosterNews(patient, p.target())
		if puppet.ShareRoster(patient, p.target()) == nil || lists(p, puppet.Self) {
			t.Errorf("the peer at %s serves or lists the puppet", p.addr)
		}
	}

	puppet.Node.Handle(exchange.SyncMethod, func(ctx context.Context, s *link.Stream) error {
		return errors.Join(s.Send(exchange.Notice{Roster: forged.Encode()}), swallow(ctx, s))
	})
	if _, _ = boat.Sync(tidewater.WithTimeout(patient, 3*time.Second), tidewater.SyncOptions{Peer: l.Addr().String()}); lists(boat, puppet.Self) {
		t.Error("a boat that is pointed at the puppet lists it")
	}

	link.HandleCall(hostile.Node, exchange.JoinMethod, func(context.Context, member.Member, bool) (exchange.Result, error) {
		return exchange.Result{Root: history.NewRoot(segmentBits, chunk.Hash{}, chunk.Hash{}), Roster: forged.Encode()}, nil
	})
	newcomer := &peer{t: t, dir: t.TempDir()}
	newcomer.adopt(tidewater.Join(patient, newcomer.dir, must(founder.Invite(patient, "boat")), hostile.address(), tidewater.Options{}))
	if lists(newcomer, puppet.Self) {
		t.Error("a boat that joins at the hostile station lists the puppet")
	}

	honest.serve()
	for _, s := range f.stations {
		eventually(t, "the true station was listed", func() bool { return lists(s, inner.Of(honest.Peer).Self) })
	}
}

// Each then has the founder's warrant alone, which is not enough once a second station is listed.
func TestStationsThatAllJoinBeforeAnyServesAreListed(t *testing.T) {
	f := newFleet(t, 1)
	boat := f.join("boat")
	for range 7 {
		f.stations = append(f.stations, f.join("station"))
	}
	for _, s := range f.stations[1:] {
		s.serve()
	}
	for _, p := range append(f.stations, boat) {
		eventually(t, "all were listed", func() bool {
			if p == boat {
				boat.sync(f.stations[7])
			}
			return len(inner.Of(p.Peer).Rosters.Roster().Stations()) == len(f.stations)
		})
	}
}

// To the station that was away, the puppet's is a first join, with one witness of three down.
func TestKnownBugAHostileWitnessOfThreeMakesAStationWithOneThatMissedAJoin(t *testing.T) {
	t.Parallel()
	knownbug.Expect(t, "the puppet is served", func(t *testing.T) {
		f := startFleet(t, 2)
		founder, misled, hostile := f.stations[0], f.stations[1], f.enlist()
		token := must(founder.Invite(patient, "station"))
		holder := hostile.noteToken()
		f.awaitCaughtUp() // it takes both to replace two witnesses by three
		check(t, misled.Close())
		f.joinWith(token)
		check(t, founder.Close())
		holder.Store(nil)
		puppet, target := f.unjoined(token), misled.reopen().serve().target()
		if exchange.Retry(patient, "be served", func(ctx context.Context, _ func()) (bool, error) {
			_, err := link.Call[bool, exchange.Result](ctx, puppet.Node, target, exchange.JoinMethod, true)
			err = cmp.Or(err, puppet.ShareRoster(ctx, target))
			return !errors.Is(err, op.ErrUnreachable), err
		}) == nil {
			t.Error("the puppet is served")
		}
	})
}
