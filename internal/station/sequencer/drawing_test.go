package sequencer

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"tidewater/internal/net/member"
	"tidewater/internal/station/epoch"
)

// sited has its stations at some sites in turn. Only SiteOf may be called.
type sited struct {
	epoch.Roster
	sites int
}

func (r sited) SiteOf(id member.ID) string { return fmt.Sprint(int(id[0]) % r.sites) }

// randomGroups takes the first three of each from three sites, if there are just so many.
func randomGroups(ids []member.ID, copies, sites int) (groups [][]member.ID) {
	dice := rand.New(rand.NewPCG(1, 2))
	for range member.GroupCount(len(ids), copies) {
		var group []member.ID
		for len(group) < min(copies, len(ids)) {
			if i := dice.IntN(len(ids)); !slices.Contains(group, ids[i]) && (sites != 3 || len(group) >= 3 || i%3 == len(group)) {
				group = append(group, ids[i])
			}
		}
		groups = append(groups, group)
	}
	return groups
}

func TestDrawing_leavesFewGroupsOnOneSide(t *testing.T) {
	for _, c := range []struct{ stations, copies, sites, most int }{
		{2, 3, 2, 0}, {3, 3, 3, 0}, {4, 3, 4, 0}, {6, 3, 3, 0}, {250, 3, 3, 0}, {250, 4, 3, 0},
		{6, 3, 6, 10}, {16, 3, 16, 15}, {250, 4, 1, 0}, // by chance, a quarter of groups of three would be
	} {
		var ids []member.ID
		for i := range c.stations {
			ids = append(ids, member.ID{byte(i), 1})
		}
		groups := randomGroups(ids, c.copies, c.sites)
		d := newDrawing(groups, ids)
		d.search(sited{sites: c.sites}, epoch.Sides{})
		sides, onOne := d.sides(1, ids, epoch.Sides{}.OnSecond), 0
		for _, group := range groups {
			if !slices.ContainsFunc(group, func(id member.ID) bool { return sides.Apart(id, group[0]) }) {
				onOne++
			}
		}
		if t.Logf("%+v: %d of %d", c, onOne, len(groups)); onOne > c.most || len(sides.Second) != c.stations/2 && len(sides.Second) != (c.stations+1)/2 {
			t.Errorf("with %+v, %d groups are on one side, and the second has %d stations", c, onOne, len(sides.Second))
		}
	}
}

func TestDraw_placesTheStationsThatAreNotReadyYet(t *testing.T) {
	s := pulsingFleet(100)
	s.term, s.roster, s.groups = new(term), sited{sites: 4}, randomGroups(s.succession, 4, 4)
	if second := len(s.draw(s.succession[:30], true).Second); second < 42 || second > 58 {
		t.Errorf("the second side has %d stations", second)
	}
}
