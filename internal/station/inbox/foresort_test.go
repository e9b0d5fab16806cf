package inbox

import (
	"maps"
	"slices"
	"testing"

	"tidewater/internal/net/member"
	"tidewater/internal/station/epoch"
)

func TestOpposites_spreadSortersAndSpareWitnesses(t *testing.T) {
	var line, second []member.ID
	for i := range byte(100) {
		if line = append(line, member.ID{i}); i%4 < 2 {
			second = append(second, member.ID{i})
		}
	}
	sides, witnesses, sorts := epoch.NewSides(1, second), line[:6], map[member.ID]int{}
	for _, taker := range line {
		ids := opposites(taker, line, witnesses, sides)
		unfit := func(id member.ID) bool { return !sides.Apart(id, taker) || slices.Contains(witnesses, id) }
		if len(ids) < 46 || slices.ContainsFunc(ids, unfit) {
			t.Fatalf("the calls of %v may be sorted by %v", taker, ids)
		}
		sorts[ids[0]]++
	}
	if most := slices.Max(slices.Collect(maps.Values(sorts))); len(sorts) != 94 || most > 2 {
		t.Errorf("%d stations sort a call of each, and one sorts %d", len(sorts), most)
	}
	if ids := opposites(line[0], line, witnesses, epoch.Sides{}); len(ids) > 0 {
		t.Errorf("there is no other side, but %v may sort", ids)
	}
}
