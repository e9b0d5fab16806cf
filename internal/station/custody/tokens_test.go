package custody

import (
	"log/slog"
	"testing"
	"time"

	"tidewater/internal/net/exchange"
	"tidewater/internal/net/link"
	"tidewater/internal/net/member"
	"tidewater/internal/store/chunk"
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
	rosters, err := member.OpenRosterStore(t.TempDir(), founder.Atlas())
	check(err)
	_, err = rosters.Merge(roster)
	check(err)
	store, err := chunk.Open(t.TempDir(), chunk.Options{Small: true})
	check(err)
	defer store.Close()
	log := slog.New(slog.DiscardHandler)
	node := link.New(self, rosters, log)
	defer node.Close()
	cu, asked := &Custodian{x: exchange.New(self, rosters, node, store, log), store: store, self: self.ID()}, 0
	for _, id := range roster.Witnesses() {
		if cu.comparesTokensWith(id) {
			asked++
		}
	}
	if cu.keepsTokens(cu.self) || asked != 1 {
		t.Errorf("it asks %d witnesses, and must keep tokens: %v", asked, cu.keepsTokens(cu.self))
	}
}
