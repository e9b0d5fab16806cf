package attack

import (
	"context"
	"errors"
	"slices"
	"testing"
	"time"

	"tidewater"
	"tidewater/internal/model/history"
	"tidewater/internal/net/exchange"
	"tidewater/internal/net/link"
	"tidewater/internal/net/member"
	"tidewater/internal/station/custody"
	"tidewater/internal/store/chunk"
)

func (r *rogue) address() string {
	e, _ := r.Rosters.Roster().Station(r.Self.ID())
	return e.Addr
}

// It would go with each request, and be too long for any station to take.
func TestAFalseProofOfAJoinDoesNotOutlastItsStation(t *testing.T) {
	f := caughtUpFleet(t, 2)
	founder, r := f.stations[0], f.enlist()
	link.HandleCall(r.Node, exchange.JoinMethod, func(context.Context, member.Member, bool) (exchange.Result, error) {
		return exchange.Result{Root: history.NewRoot(segmentBits, chunk.Hash{}, chunk.Hash{}), Roster: r.Rosters.Roster().Encode(), Proof: make([]byte, 64<<10)}, nil
	})
	boat := &peer{t: t, dir: t.TempDir()}
	boat.adopt(tidewater.Join(patient, boat.dir, must(founder.Invite(patient, "boat")), r.address(), tidewater.Options{}))
	check(t, founder.Revoke(patient, r.Self.ID().Hex()))
	boat.reopen().put("cod")
	boat.holds(boat.sync(founder).Root, "cod")
}

// carryingAStranger returns four stations, of which two are down, and a boat that carries a commit by one whose token they have not heard of.
// That builds on a revoked member's commit, if so asked.
func carryingAStranger(t *testing.T, onRevoked bool) (f *fleet, carrier *peer, want []string) {
	f = caughtUpFleet(t, 4)
	harbour := f.stations[0]
	carrier, stranger, outcast := f.join("boat").serve(), f.unjoined(must(harbour.Invite(patient, "boat"))), f.rogue("boat")
	harbour.put("ashore")
	harbour.sync(harbour)
	parent, want := history.Settled(must(outcast.call(harbour, outcast.empty)).Root.Hash), []string{"ashore", "other"}
	if onRevoked {
		run := outcast.start(parent, "revoked")
		outcast.swap(carrier, tipsOf(run), []signed{run})
		parent, want = parent.With(run.LastTip()), append(want, "revoked")
		check(t, harbour.Revoke(patient, outcast.Self.ID().Hex()))
	}
	stranger.proveAt(f.stations[3]) // or the carrier would not swap with it
	check(t, errors.Join(f.stations[2].Close(), f.stations[3].Close()))
	run := stranger.start(parent, "other")
	stranger.swap(carrier, tipsOf(run), []signed{run})
	carrier.holds("")
	return f, carrier, want
}

func TestACarriedCommitOfAnUnknownAuthorStaysAboardWithItsPast(t *testing.T) {
	t.Parallel()
	for name, onRevoked := range map[string]bool{"alone": false, "on a revoked member's commit": true} {
		t.Run(name, func(t *testing.T) {
			f, carrier, want := carryingAStranger(t, onRevoked)
			harbour := f.stations[0]
			carrier.put("own")
			result := must(carrier.Sync(patient, tidewater.SyncOptions{Peer: harbour.addr, NoWait: true}))
			if !result.Settled {
				t.Fatalf("the boat has left with %+v, and does not know what stayed aboard", result)
			}
			if harbour.holds(result.Root, "ashore", "own"); result.Commits != 1 {
				t.Errorf("one commit was handed over, and the sync gave %+v", result)
			}
			f.stations[2].reopen().serve()
			f.stations[3].reopen().serve()
			eventually(t, "the carried commits settled", func() bool {
				result, err := carrier.Sync(patient, tidewater.SyncOptions{Peer: harbour.addr})
				ids, _ := harbour.ids(patient, result.Root)
				return err == nil && slices.Contains(ids, "other")
			})
			harbour.holds(carrier.sync(harbour).Root, append(want, "own")...)
		})
	}
}

func TestAHostileWitnessCannotUseUpAToken(t *testing.T) {
	f := caughtUpFleet(t, 2)
	founder, r := f.stations[0], f.enlistSince(time.Now().Add(-time.Hour))
	redeem := link.Method{Name: "redeem"}
	link.HandleCall(r.Node, redeem, func(ctx context.Context, _ member.Member, q custody.Redemption) (any, error) {
		madeUp := custody.Redemption{Member: member.Member{ID: member.ID{1}, Role: member.Boat, Invite: q.Member.Invite}, Credential: r.Credential()}
		for _, s := range f.stations {
			_, _ = link.Call[custody.Redemption, any](ctx, r.Node, s.target(), redeem, madeUp)
		}
		return map[string]any{"First": madeUp, "CaughtUp": true}, nil
	})
	f.joinWith(must(founder.Invite(patient, "boat")))
}
