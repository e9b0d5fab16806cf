package attack

import (
	"context"
	"crypto/ed25519"
	"encoding/base64"
	"errors"
	"slices"
	"testing"
	"time"

	"tidewater"
	"tidewater/internal/db/head"
	"tidewater/internal/model/history"
	"tidewater/internal/net/link"
	"tidewater/internal/net/member"
	"tidewater/internal/peer/roster"
	"tidewater/internal/station/custody"
	"tidewater/internal/store/chunk"
	"tidewater/test/harness"
	"tidewater/test/testnet"
)

func (f *fleet) joinWith(token string) *peer {
	p := &peer{t: f.t, dir: f.t.TempDir()}
	p.adopt(tidewater.Join(patient, p.dir, token, f.stations[0].addr, tidewater.Options{}))
	return p
}

// certifiedBy returns the credential that a token gives to any key.
func certifiedBy(token string, id member.ID) []byte {
	const grantSize = 99
	raw := must(base64.RawURLEncoding.DecodeString(token[len("tw1"):]))
	grant, seed := raw[len(id):][:grantSize], raw[len(id)+grantSize:][:ed25519.SeedSize]
	certified := slices.Concat(grant, id[:])
	return append(certified, ed25519.Sign(ed25519.NewKeyFromSeed(seed), append([]byte("tidewater member\x00"), certified...))...)
}

func TestAUsedTokenCannotHaveItsBoatBarred(t *testing.T) {
	f := newFleet(t, 3)
	founder := f.stations[0]
	token := must(founder.Invite(patient, "boat"))
	honest, other, outcast, forger := f.joinWith(token), f.join("boat").serve(), f.rogue("boat"), f.rogue("boat")
	check(t, founder.Revoke(patient, outcast.Self.ID().String()))
	check(t, forger.ShareRoster(patient, founder.target()))
	if !must(forger.Rosters.Merge(forger.Rosters.Roster().WithBarred(certifiedBy(token, outcast.Self.ID())))) {
		t.Fatal("no bar was forged")
	}
	for _, s := range f.stations {
		check(t, forger.ShareRoster(patient, s.target()))
	}
	forger.swap(other, nil, nil)
	honest.put("cod")
	must(honest.Sync(patient, tidewater.SyncOptions{Peer: other.addr}))
	for _, s := range f.stations {
		honest.sync(s)
	}
}

func TestARevokedKeyThatShowsItselfHasItsUnusedTokenBarred(t *testing.T) {
	f := newFleet(t, 3)
	founder := f.stations[0]
	token := must(founder.Invite(patient, "boat"))
	outcast, onlooker := f.unjoined(token), f.rogue("reader")
	core := harness.CoreOf(founder.Peer) // as revoke does if it can't look the id up
	check(t, roster.Revoke(patient, core.Exchange, core.Directory, outcast.Self.ID()))
	if outcast.ShareRoster(patient, founder.target()) == nil {
		t.Fatal("a revoked member is served")
	}
	eventually(t, "the token was barred", func() bool {
		check(t, onlooker.ShareRoster(patient, link.Target{ID: onlooker.Rosters.Roster().Stations()[0].ID}))
		return onlooker.Rosters.Roster().Revoked(must(member.Redeem(token)).Member())
	})
}

func TestAStationsTokenIsItsOwnBeforeItFirstServes(t *testing.T) {
	f := newFleet(t, 1)
	founder := f.stations[0]
	token := must(founder.Invite(patient, "station"))
	honest, thief, reader := f.joinWith(token), f.unjoined(token), f.rogue("reader")
	if _, err := link.Call[custody.Redemption, any](patient, thief.Node, founder.target(), link.Method{Name: "redeem"}, custody.Redemption{}); err == nil {
		t.Error("the thief may call what only stations may")
	}
	must(reader.Rosters.Merge(must(reader.Rosters.Roster().WithStation(thief.Self, "127.0.0.1:1", "", time.Unix(0, 1)))))
	check(t, reader.ShareRoster(patient, founder.target()))
	if stations := must(founder.Status(patient)).Stations; len(stations) != 1 {
		t.Fatalf("the thief is listed: %v", stations)
	}
	honest.serve()
	eventually(t, "the honest station was listed", func() bool { return len(must(founder.Status(patient)).Stations) == 2 })
}

// Such a note is left where a second member has called while the station was cut off.
func TestAStationsWrongNoteOfATokenIsPutRightAfterARestart(t *testing.T) {
	f := newFleet(t, 3)
	token := must(f.stations[0].Invite(patient, "boat"))
	first, second, misled := f.joinWith(token), f.unjoined(token), f.stations[2]
	for _, s := range f.stations {
		first.sync(s)
	}
	check(t, misled.Close())
	store := must(chunk.Open(misled.dir+"/store", chunk.Options{}))
	var b chunk.Batch
	b.Set("station/token/"+second.Self.Member().Invite.Hex(), history.Marshal(custody.Redemption{Member: second.Self.Member(), Credential: second.Credential()}))
	check(t, store.Apply(&b))
	check(t, store.Close())
	misled.reopen().serve()
	eventually(t, "the second member was refused", func() bool { return errors.Is(second.ShareRoster(patient, misled.target()), link.ErrDenied) })
	first.sync(misled)
}

func TestABoatLearnsOfNewStationsOnlyFromAStation(t *testing.T) {
	f := newFleet(t, 1)
	founder := f.stations[0]
	boat, forger, token := f.join("boat").serve(), f.rogue("boat"), must(founder.Invite(patient, "station"))
	f.joinWith(token)
	must(forger.Rosters.Merge(must(forger.Rosters.Roster().WithStation(must(member.Redeem(token)), "127.0.0.1:1", "", time.Unix(0, 1)))))
	forger.swap(boat, nil, nil)
	check(t, forger.ShareRoster(patient, boat.target()))
	if stations := must(member.OpenRosterStore(boat.dir, forger.Self.Atlas())).Roster().Stations(); len(stations) != 1 {
		t.Errorf("the boat would call at a thief: %v", stations)
	}
}

func TestABoatLearnsOfAStationInASwapOnTheWordOfThoseThatItLists(t *testing.T) {
	f := newFleet(t, 1)
	founder := f.stations[0]
	far, near, forger := f.join("boat").serve(), f.join("boat").serve(), f.rogue("boat")
	added, _ := f.join("station").serve().Member()
	stations := func() []member.Entry {
		return must(member.OpenRosterStore(far.dir, forger.Self.Atlas())).Roster().Stations()
	}
	eventually(t, "a boat told another of the new station", func() bool {
		near.sync(founder)
		must(near.Sync(patient, tidewater.SyncOptions{Peer: far.addr}))
		return len(stations()) == 2 && stations()[1].ID.String() == added
	})

	thief := must(member.Redeem(must(founder.Invite(patient, "station"))))
	roster := must(forger.Rosters.Roster().WithStation(thief, "127.0.0.1:1", "", time.Now()))
	roster = must(roster.WithWarrant(thief, time.Now(), thief.Member()))
	s := must(forger.Node.Open(patient, far.target(), link.Method{Name: "swap"}))
	defer s.Close()
	check(t, s.Send(map[string]any{"Holdings": head.Holdings{Head: forger.empty}, "Roster": roster.Encode(), "Proof": forger.proof}))
	check(t, errors.Join(s.Recv(new(any)), s.Recv(new(any)))) // the second comes once it has taken in the greeting
	if len(stations()) != 2 {
		t.Errorf("the boat would call at a thief: %v", stations())
	}
}

func TestACutOffStationServesNoSecondMemberOfAToken(t *testing.T) {
	f := startFleet(t, 3)
	cutOff := f.stations[2]
	check(t, cutOff.Close())
	token := must(f.stations[0].Invite(patient, "boat"))
	f.joinWith(token)
	second := f.unjoined(token)
	check(t, errors.Join(f.stations[0].Close(), f.stations[1].Close()))
	if second.ShareRoster(patient, cutOff.reopen().serve().target()) == nil {
		t.Error("the second member is served")
	}
}

func TestABoatAtSeaServesNoSecondMemberOfAToken(t *testing.T) {
	f := newFleet(t, 1)
	station := f.stations[0]
	boat, token := f.join("boat").serve(), must(station.Invite(patient, "boat"))
	first, second := f.joinWith(token).serve(), f.unjoined(token)
	eventually(t, "a call had told the boat whose token it is", func() bool {
		boat.sync(station)
		return errors.Is(second.ShareRoster(patient, boat.target()), link.ErrDenied)
	})
	check(t, station.Close())
	boat.reopen().serve()
	if err := second.ShareRoster(patient, boat.target()); !errors.Is(err, link.ErrDenied) {
		t.Errorf("the second member is served: %v", err)
	}
	l := testnet.Listen()
	second.Node.Handle(link.Method{Name: "swap", Least: member.Boat}, func(_ context.Context, s *link.Stream) error {
		if s.Recv(new(any)) == nil {
			t.Error("the boat has begun a swap with the second member")
		}
		return nil
	})
	go second.Node.Serve(l)
	if _, err := boat.Sync(patient, tidewater.SyncOptions{Peer: l.Addr().String()}); !errors.Is(err, link.ErrDenied) {
		t.Errorf("a swap with the second member: %v", err)
	}
	must(boat.Sync(patient, tidewater.SyncOptions{Peer: first.addr}))
}
