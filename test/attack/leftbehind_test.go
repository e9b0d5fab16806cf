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

// A boat shows its lists in the greeting of each swap.
func TestAHostileStationLeavesNoListThatWeighsDownSwaps(t *testing.T) {
	f := caughtUpFleet(t, 2)
	founder, boat, r := f.stations[0], f.rogue("boat"), f.enlist()
	check(t, boat.ShareRoster(patient, founder.target()))
	check(t, boat.Node.Close())
	boat.Node = link.New(boat.Self, boat.Rosters, nil) // which is connected to the rogue alone
	defer boat.Node.Close()
	must(boat.Node.Connect(patient, link.Target{ID: r.Self.ID()}))
	keeps := func(signer member.ID, bytes int) bool {
		link.HandleCall(r.Node, exchange.StationListMethod, func(context.Context, member.Member, chunk.Hash) (exchange.StationList, error) {
			rows := make([]byte, bytes)
			return exchange.StationList{Signer: signer, Stations: rows, Signature: r.Self.Sign(append([]byte("stations\x00"), rows...))}, nil
		})
		check(t, boat.RefreshStationLists(patient))
		return len(boat.StationLists()) > 0
	}
	if keeps(r.Self.ID(), 1<<20) || keeps(must(member.Load(founder.dir)).ID(), 16) {
		t.Fatal("the boat keeps a list that is too long, or in another's name")
	}
	if !keeps(r.Self.ID(), 16) {
		t.Fatal("the boat keeps no list")
	}
	check(t, founder.Revoke(patient, r.Self.ID().Hex()))
	if check(t, boat.ShareRoster(patient, founder.target())); len(boat.StationLists()) > 0 {
		t.Error("the boat still shows the list of a revoked station")
	}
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
