package custody

import (
	"log/slog"
	"testing"
	"time"

	"tidewater/internal/chunk"
	"tidewater/internal/exchange"
	"tidewater/internal/link"
	"tidewater/internal/member"
)

func TestAStationOfALargeFleetAsksOneWitnessForNewTokens(t *testing.T) {
	check := func(err error) {
		if t.Helper(); err != nil {
			t.Fatal(err)
		}
	}
	founder, err := member.Create(t.TempDir(), 4)
	check(err)
	roster, self := member.NewRoster(founder.Atlas()), founder
	for i := range member.SmallFleet + 2 {
		token, err := founder.Invite(member.Station)
		check(err)
		self, err = member.Redeem(token)
		check(err)
		roster, err = roster.WithStation(self, "", "", time.Unix(int64(i), 0))
		check(err)
	}
	book, err := member.OpenBook(t.TempDir(), founder.Atlas())
	check(err)
	_, err = book.Merge(roster)
	check(err)
	store, err := chunk.Open(t.TempDir(), chunk.Options{Small: true})
	check(err)
	defer store.Close()
	log := slog.New(slog.DiscardHandler)
	node := link.New(self, book, log)
	defer node.Close()
	cu, asked := &Custodian{x: exchange.New(self, book, node, store, log), store: store, self: self.ID()}, 0
	for _, id := range roster.Witnesses() {
		if cu.comparesTokensWith(id) {
			asked++
		}
	}
	if cu.keepsTokens(cu.self) || asked != 1 {
		t.Errorf("it asks %d witnesses, and must keep tokens: %v", asked, cu.keepsTokens(cu.self))
	}
}
