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

// rosterOf returns a roster of n stations, and the youngest of them.
func rosterOf(t *testing.T, n int) (roster *member.Roster, youngest *member.Identity) {
	founder, err := member.Create(t.TempDir(), 4)
	if err != nil {
		t.Fatal(err)
	}
	roster = member.NewRoster(founder.Atlas())
	for i := range n {
		token, err := founder.Invite(member.Station)
		if err == nil {
			youngest, err = member.Redeem(token)
		}
		if err == nil {
			roster, err = roster.WithStation(youngest, "", "", time.Unix(int64(i), 0))
		}
		if err != nil {
			t.Fatal(err)
		}
	}
	return roster, youngest
}

func TestAStationOfALargeFleetAsksOneWitnessForNewTokens(t *testing.T) {
	check := func(err error) {
		if t.Helper(); err != nil {
			t.Fatal(err)
		}
	}
	roster, self := rosterOf(t, member.SmallFleet+2)
	rosters, err := member.OpenRosterStore(t.TempDir(), self.Atlas())
	check(err)
	_, err = rosters.Merge(roster)
	check(err)
	store, err := chunk.Open(t.TempDir(), chunk.Options{Small: true})
	check(err)
	defer store.Close()
	log := slog.New(slog.DiscardHandler)
	node := link.New(self, rosters, log)
	defer node.Close()
	cu, asked := &registry{base: &base{x: exchange.New(self, rosters, node, store, log), store: store, self: self.ID()}}, 0
	for _, id := range roster.Witnesses() {
		if cu.comparesTokensWith(id) {
			asked++
		}
	}
	if cu.keepsTokens(cu.self) || asked != 1 {
		t.Errorf("it asks %d witnesses, and must keep tokens: %v", asked, cu.keepsTokens(cu.self))
	}
}
