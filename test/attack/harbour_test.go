package attack

import (
	"bytes"
	"errors"
	"slices"
	"strings"
	"testing"
	"time"

	"tidewater/internal/model/history"
	"tidewater/internal/net/exchange"
	"tidewater/internal/net/link"
	"tidewater/internal/net/member"
	"tidewater/internal/station/custody"
	"tidewater/internal/store/chunk"
)

func caughtUpFleet(t *testing.T, stations int) *fleet {
	f := newFleet(t, stations)
	for _, s := range f.stations {
		s.sync(s)
	}
	return f
}

func TestAnAuthorThatAHarbourDoesNotKnowKeepsNoOtherCommitAboard(t *testing.T) {
	f := caughtUpFleet(t, 4)
	harbour, carrier, stranger := f.stations[0], f.rogue("boat"), f.unjoined(must(f.stations[0].Invite(patient, "boat")))
	check(t, errors.Join(f.stations[2].Close(), f.stations[3].Close()))
	own, others := carrier.start(carrier.empty, "own"), stranger.start(stranger.empty, "other")
	eventually(t, "the carrier's own commit settled", func() bool {
		result, err := carrier.call(harbour, carrier.empty, own, others)
		if err == nil {
			t.Fatalf("the call has left a commit aboard, and ended with %+v", result)
		}
		ids, _ := harbour.ids(patient, "")
		if slices.Contains(ids, "other") {
			t.Fatal("a commit was taken from one who may be no member")
		}
		return slices.Contains(ids, "own") && strings.Contains(err.Error(), "stays aboard")
	})
}

// Such a note is left by a join that was cut off from the witnesses, and then repeated in another folder.
func TestAStationsWrongNoteOfATokenIsPutRightWithoutACallOfItsMember(t *testing.T) {
	f := caughtUpFleet(t, 3)
	token, misled, boat := must(f.stations[0].Invite(patient, "boat")), f.stations[2], f.rogue("boat")
	check(t, misled.Close())
	joined, failed := f.unjoined(token), must(member.Redeem(token))
	eventually(t, "the member was admitted", func() bool { return joined.ShareRoster(patient, f.stations[0].target()) == nil })
	eventually(t, "most witnesses had noted it", func() bool { return joined.ShareRoster(patient, f.stations[1].target()) == nil })
	store := must(chunk.Open(misled.dir+"/store", chunk.Options{}))
	var b chunk.Batch
	b.Set("station/token/"+failed.Member().Invite.Hex(), history.Marshal(custody.Redemption{Member: failed.Member(), Credential: failed.Credential()}))
	check(t, errors.Join(store.Apply(&b), store.Close()))
	misled.reopen().serve()
	row := slices.Concat(exchange.ListHolders([]member.Member{joined.Self.Member()})[:]...)
	eventually(t, "the list that boats take to sea had the true member", func() bool {
		page, _ := link.Call[exchange.HolderRequest, exchange.HolderPage](patient, boat.Node, misled.target(), exchange.HoldersMethod, exchange.HolderRequest{Bytes: 1 << 20})
		for _, part := range page.Parts {
			if bytes.Contains(part, row) {
				return true
			}
		}
		return false
	})
}

func TestOnlyItsOwnProofAdmitsAMemberAtAStationThatMissedItsJoin(t *testing.T) {
	f := caughtUpFleet(t, 3)
	founder, cutOff := f.stations[0], f.stations[2]
	check(t, cutOff.Close())
	token := must(founder.Invite(patient, "boat"))
	first, second, unlisted := f.unjoined(token), f.unjoined(token), f.unjoined(must(founder.Invite(patient, "station")))
	var joined exchange.Result
	eventually(t, "the member joined", func() (ok bool) {
		joined, _ = link.Call[bool, exchange.Result](patient, first.Node, founder.target(), exchange.JoinMethod, true)
		return joined.Root.Valid()
	})
	check(t, errors.Join(founder.Close(), f.stations[1].Close()))
	cutOff.reopen().serve()
	for i, proof := range [][]byte{joined.Proof, joined.Proof[:7], second.ProveJoin(second.Self.Member()), unlisted.ProveJoin(second.Self.Member())} {
		if second.Node.Show(proof); second.ShareRoster(patient, cutOff.target()) == nil {
			t.Errorf("with proof %d, the second member is served", i)
		}
	}
	first.Node.Show(joined.Proof)
	check(t, first.ShareRoster(patient, cutOff.target()))
}

// A boat believes no station that has heard of fewer stations than it has.
func TestABoatThatListsAThiefSyncsAgainOnceThatTokenIsRevoked(t *testing.T) {
	f := newFleet(t, 1)
	founder := f.stations[0]
	boat, token := f.join("boat"), must(founder.Invite(patient, "station"))
	f.joinWith(token)
	check(t, boat.Close())
	thief := must(member.Redeem(token))
	rosters := must(member.OpenRosterStore(boat.dir, thief.Atlas()))
	must(rosters.Merge(must(rosters.Roster().WithStation(thief, "127.0.0.1:1", "", time.Now()))))
	check(t, founder.Revoke(patient, token))
	boat.reopen().sync(founder)
	if stations := must(founder.Status(patient)).Stations; len(stations) != 1 {
		t.Errorf("the thief is listed: %v", stations)
	}
}
