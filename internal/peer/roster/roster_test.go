package roster

import (
	"testing"
	"time"

	"tidewater/internal/net/member"
)

func must[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}

// A boat that knows only the founder and the missed station has one voucher.
func TestEnlist_MakesUpForAStationThatHasMissedTheUpgradeToWarrants(t *testing.T) {
	founder := must(member.Create(t.TempDir(), 4))
	ashore, aboard := must(member.OpenRosterStore(t.TempDir(), founder.Atlas())), must(member.OpenRosterStore(t.TempDir(), founder.Atlas()))
	for i, station := 0, founder; i < 3; i, station = i+1, must(member.Redeem(must(founder.Invite(member.Station)))) {
		if must(ashore.Merge(must(ashore.Roster().WithStation(station, "host:1", "", time.Unix(int64(i), 0))))); i < 2 {
			must(aboard.Merge(ashore.Roster()))
		}
	}
	if err := Enlist(founder, ashore, "host:1", ""); err != nil {
		t.Fatal(err)
	}
	if must(aboard.MergeFrom(founder.ID(), ashore.Roster().Encode())); len(aboard.Roster().Stations()) != 3 {
		t.Errorf("the boat lists %v", aboard.Roster().Stations())
	}
}
