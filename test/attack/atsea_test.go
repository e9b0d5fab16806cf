package attack

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"testing"
	"time"

	"tidewater"
	"tidewater/internal/db/head"
	"tidewater/internal/net/link"
	"tidewater/internal/net/member"
	inner "tidewater/internal/peer"
	"tidewater/test/knownbug"
	"tidewater/test/testnet"
)

func TestABoatThatSailedBeforeATokenWasUsed_ServesOnlyItsFirstMember(t *testing.T) {
	f := newFleet(t, 1)
	boat, token := f.join("boat"), must(f.stations[0].Invite(patient, "boat"))
	check(t, inner.Of(boat.Peer).Exchange.RefreshHolders(patient)) // a join waits for that only briefly
	check(t, boat.Close())
	first, second := f.joinWith(token).serve(), f.unjoined(token)
	others := inner.Of(f.stations[0].Peer).Exchange.JoinProof(inner.Of(first.Peer).Self.Member(), nil)
	check(t, f.stations[0].Close())
	boat.reopen().serve()

	l := testnet.Listen()
	go second.Node.Serve(l)
	own := second.Self.Member()
	for name, proof := range map[string][]byte{"no": nil, "the first's": others, "its own": second.JoinProof(own, second.ProveJoin(own))} {
		second.Node.Show(proof)
		if err := second.ShareRoster(patient, boat.target()); !errors.Is(err, link.ErrDenied) {
			t.Errorf("with %s proof, the second member is served: %v", name, err)
		}
		second.Node.Handle(link.Method{Name: "swap", Least: member.Boat}, func(_ context.Context, s *link.Stream) error {
			return cmp.Or(s.Recv(new(any)),
				s.Send(map[string]any{"Holdings": head.Holdings{Head: second.empty}, "Roster": second.Rosters.Roster().Encode(), "Proof": proof}))
		})
		if _, err := boat.Sync(patient, tidewater.SyncOptions{Peer: l.Addr().String()}); !errors.Is(err, link.ErrDenied) {
			t.Errorf("with %s proof, a swap with the second member gives %v", name, err)
		}
	}

	first.put("by file")
	var file bytes.Buffer
	must(first.SyncToFile(patient, &file))
	must(boat.SyncFromFile(patient, &file))
	first.put("called")
	must(boat.Sync(patient, tidewater.SyncOptions{Peer: first.addr}))
	first.put("calling")
	must(first.Sync(patient, tidewater.SyncOptions{Peer: boat.addr}))
	boat.holds("", "by file", "called", "calling")
}

func TestABoatAtSea_SwapsWithAMemberOfStationsThatItNeverKnew(t *testing.T) {
	f := newFleet(t, 1)
	founder, boat := f.stations[0], f.join("boat")
	token := must(founder.Invite(patient, "boat"))
	check(t, boat.Close())
	next := f.join("station").serve()
	next.sync(next)
	check(t, founder.Retire(patient, ""))
	check(t, founder.Close())
	f.stations[0] = next
	late := f.joinWith(token)
	check(t, next.Close())
	late.put("late")
	must(late.Sync(patient, tidewater.SyncOptions{Peer: boat.reopen().serve().addr}))
	boat.holds("", "late")
}

func TestABoatAtSea_ServesAMemberWhoseStationWasRevokedSince(t *testing.T) {
	f := newFleet(t, 1)
	founder, boat := inner.Of(f.stations[0].Peer), f.join("boat")
	check(t, inner.Of(boat.Peer).Exchange.RefreshHolders(patient))
	late, gone := f.rogue("boat"), f.rogue("station")
	roster := must(founder.Rosters.Roster().WithStation(gone.Self, "127.0.0.1:1", "", time.Now()))
	must(inner.Of(boat.Peer).Rosters.Merge(must(roster.WithRevoked(founder.Self, gone.Self.ID()))))
	check(t, f.stations[0].Close())
	boat.serve()
	for _, proof := range [][]byte{gone.JoinProof(late.Self.Member(), nil), gone.ProveJoin(late.Self.Member())} {
		late.Node.Show(proof)
		check(t, late.ShareRoster(patient, boat.target()))
	}
}

func TestABoatAtSea_ServesNoStationThatItHasNotHeardOf(t *testing.T) {
	f := newFleet(t, 1)
	boat, token := f.join("boat"), must(f.stations[0].Invite(patient, "station"))
	f.joinWith(token)
	check(t, f.stations[0].Close())
	if f.unjoined(token).ShareRoster(patient, boat.serve().target()) == nil {
		t.Error("the thief of a station's token is served")
	}
}

func TestAStationThatMissedAStationsJoin_ServesItAndNotItsThief(t *testing.T) {
	t.Parallel()
	f := startFleet(t, 3)
	for _, s := range f.stations {
		s.sync(s)
	}
	away, token := f.stations[2], must(f.stations[0].Invite(patient, "station"))
	check(t, away.Close())
	joined := f.joinWith(token)
	check(t, errors.Join(f.stations[0].Close(), f.stations[1].Close()))
	if f.unjoined(token).ShareRoster(patient, away.reopen().serve().target()) == nil {
		t.Error("the thief is served")
	}
	joined.serve()
	eventually(t, "the station that had joined was listed", func() bool { return lists(away, inner.Of(joined.Peer).Self) })
}

func TestKnownBugABoatAtSeaServesAMemberThatWasRevokedSince(t *testing.T) {
	t.Parallel()
	knownbug.Expect(t, "a revoked boat has swapped", func(t *testing.T) {
		f := startFleet(t, 1)
		stolen, boat := f.join("boat"), f.join("boat")
		check(t, boat.Close())
		id, _ := stolen.Member()
		check(t, f.stations[0].Revoke(patient, id))
		check(t, f.stations[0].Close())
		if _, err := stolen.Sync(patient, tidewater.SyncOptions{Peer: boat.reopen().serve().addr}); err == nil {
			t.Error("a revoked boat has swapped")
		}
	})
}

// The boat must take an unknown station's word on a join, as all that it knows may have been replaced.
func TestKnownBugABoatAtSeaServesAThiefOnTheWordOfAStationsThief(t *testing.T) {
	t.Parallel()
	knownbug.Expect(t, "the thief is served", func(t *testing.T) {
		f := startFleet(t, 1)
		founder, boat := f.stations[0], f.join("boat")
		check(t, boat.Close())
		forStation, forBoat := must(founder.Invite(patient, "station")), must(founder.Invite(patient, "boat"))
		f.joinWith(forStation)
		f.joinWith(forBoat)
		check(t, founder.Close())
		thief := f.unjoined(forBoat)
		thief.Node.Show(f.unjoined(forStation).JoinProof(thief.Self.Member(), nil))
		if thief.ShareRoster(patient, boat.reopen().serve().target()) == nil {
			t.Error("the thief is served")
		}
	})
}
