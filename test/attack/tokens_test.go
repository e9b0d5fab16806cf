package attack

import (
	"io"
	"log/slog"
	"slices"
	"strings"
	"testing"
	"time"

	"tidewater"
	"tidewater/internal/model/history"
	"tidewater/internal/net/exchange"
	"tidewater/internal/net/link"
	"tidewater/internal/net/member"
	"tidewater/internal/store/chunk"
)

// unjoined makes a member of a token without calling join.
func (f *fleet) unjoined(token string) *rogue {
	self, log := must(member.Redeem(token)), slog.New(slog.DiscardHandler)
	rosters := must(member.OpenRosterStore(f.t.TempDir(), self.Atlas()))
	store := must(chunk.Open(f.t.TempDir(), chunk.Options{Small: true}))
	node := link.New(self, rosters, log)
	f.t.Cleanup(func() { node.Close(); store.Close() })
	r := &rogue{Exchange: exchange.New(self, rosters, node, store, log), f: f, key: self}
	r.empty = r.keep(history.NewRoot(segmentBits, chunk.Hash{}, chunk.Hash{}))
	r.Serve(r)
	return r
}

func TestAUsedTokenMakesNoSecondMember(t *testing.T) {
	f := newFleet(t, 3)
	token := must(f.stations[0].Invite(patient, "boat"))
	first := &peer{t: t, dir: t.TempDir()}
	first.adopt(tidewater.Join(patient, first.dir, token, f.stations[1].addr, tidewater.Options{}))
	second, carrier := f.unjoined(token), f.rogue("boat")
	run := second.start(second.empty, "second")
	for i, s := range f.stations {
		if second.ShareRoster(patient, s.target()) == nil {
			t.Errorf("station %d serves the second member", i)
		}
		if result := must(carrier.call(s, carrier.empty, run)); len(result.Refused) != 1 {
			t.Errorf("station %d took the second member's commit from another boat", i)
		}
		first.put("first")
		if ids := must(first.ids(patient, first.sync(s).Root)); !slices.Equal(ids, []string{"first"}) {
			t.Errorf("after a call at station %d the atlas has %q", i, ids)
		}
	}
}

func TestARevokedMemberThatNeverJoinedCannotComeBack(t *testing.T) {
	f := newFleet(t, 1)
	station := f.stations[0]
	token := must(station.Invite(patient, "boat"))
	first := f.unjoined(token)
	must(first.call(station, first.empty, first.start(first.empty, "before")))
	check(t, first.Node.Close())
	check(t, station.Revoke(patient, first.Self.ID().String()))
	if f.unjoined(token).ShareRoster(patient, station.target()) == nil {
		t.Error("a new key from the revoked member's token is served")
	}
}

func TestAStationThatWasToldOfARivalFirstTakesTheWitnessesWord(t *testing.T) {
	f := newFleet(t, 3)
	founder, misled := f.stations[0], f.stations[2]
	check(t, misled.Close())
	token := must(founder.Invite(patient, "station"))
	honest := &peer{t: t, dir: t.TempDir()}
	honest.adopt(tidewater.Join(patient, honest.dir, token, founder.addr, tidewater.Options{}))
	id, _ := honest.serve().Member()
	lists := func(s *peer) func() bool {
		return func() bool {
			return slices.ContainsFunc(must(s.Status(patient)).Stations, func(s tidewater.StationStatus) bool { return s.Peer == id })
		}
	}
	eventually(t, "the others met the new station", func() bool { return lists(founder)() && lists(f.stations[1])() })

	rival := must(member.Redeem(token))
	rosters := must(member.OpenRosterStore(misled.dir, rival.Atlas()))
	must(rosters.Merge(must(rosters.Roster().WithStation(rival, "127.0.0.1:1", "", time.Unix(0, 1)))))
	eventually(t, "the misled station listed the honest one", lists(misled.reopen().serve()))
	if !lists(founder)() {
		t.Error("the rival has spread")
	}
}

// The rogue stands for a station that has missed the revocation, and asks for a second copy.
func TestAStationTakesNoCopyOfWhatARevokedBoatHandsOverElsewhere(t *testing.T) {
	f := newFleet(t, 1)
	station := f.stations[0]
	outcast, unaware := f.rogue("boat"), f.rogue("station")
	check(t, station.Revoke(patient, outcast.Self.ID().String()))
	run := outcast.start(outcast.empty, "stolen")
	s := must(unaware.Node.Open(patient, station.target(), link.Method{Name: "relay"}))
	defer s.Close()
	for _, c := range run.chunks {
		check(t, s.Queue(map[int]any{1: c.Data}))
	}
	check(t, s.Queue(map[int]any{2: run.Info, 3: outcast.Self.Member()}))
	_ = s.CloseSend() // the refusal may have come already
	if _, err := io.ReadAll(s); err == nil || !strings.Contains(err.Error(), "revoked") {
		t.Errorf("the station's receipt: %v", err)
	}
}
