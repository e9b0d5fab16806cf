package exchange

import (
	"fmt"
	"maps"
	"slices"
	"testing"
	"time"

	"tidewater/internal/net/member"
	"tidewater/internal/store/chunk"
)

func TestAlternatives_AreEvenInWhateverOrderTheSitesJoined(t *testing.T) {
	t.Parallel()
	const stations, boatsEach, each = 48, 100, 3
	founder := must(member.Create(t.TempDir(), leastParcelBits))
	store := must(member.OpenRosterStore(t.TempDir(), founder.Atlas()))
	roster := store.Roster()
	for i := range stations {
		self := must(member.Redeem(must(founder.Invite(member.Station))))
		roster = must(roster.WithStation(self, "127.0.0.1:1", fmt.Sprint(4*i/stations), time.Unix(int64(1_800_000_000+i), 0)))
	}
	named := map[member.ID]int{}
	for i := range stations * boatsEach {
		at := roster.Stations()[i%stations]
		for _, id := range Alternatives(roster, member.ID(chunk.Sum(fmt.Append(nil, i))), at.ID, each, func(member.ID) bool { return false }) {
			if entry, _ := roster.Station(id); entry.Site != at.Site || id == at.ID {
				t.Fatalf("a boat at %s in site %s is sent on to %s in %s", at.ID, at.Site, id, entry.Site)
			}
			named[id]++
		}
	}
	if most := slices.Max(slices.Collect(maps.Values(named))); most > boatsEach*each*3/2 {
		t.Errorf("one station is named %d times, and the mean is %d", most, boatsEach*each)
	}
}
