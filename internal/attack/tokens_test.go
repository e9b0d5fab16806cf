package attack

import (
	"log/slog"
	"slices"
	"testing"

	"tidewater"
	"tidewater/internal/chunk"
	"tidewater/internal/exchange"
	"tidewater/internal/history"
	"tidewater/internal/link"
	"tidewater/internal/member"
)

// unjoined makes a member of a token without calling join.
func (f *fleet) unjoined(token string) *rogue {
	self, log := must(member.Redeem(token)), slog.New(slog.DiscardHandler)
	book := must(member.OpenBook(f.t.TempDir(), self.Atlas()))
	store := must(chunk.Open(f.t.TempDir(), chunk.Options{Small: true}))
	node := link.New(self, book, log)
	f.t.Cleanup(func() { node.Close(); store.Close() })
	r := &rogue{Exchange: exchange.New(self, book, node, store, log), f: f, key: self}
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
