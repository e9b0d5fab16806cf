package inbox

import (
	"slices"
	"testing"

	"tidewater/internal/net/member"
	"tidewater/internal/station/epoch"
)

func TestOpposites_spreadSortersEvenly(t *testing.T) {
	var line, second []member.ID
	for i := range byte(100) {
		if line = append(line, member.ID{i}); i%4 < 2 {
			second = append(second, member.ID{i})
		}
	}
	sides, sorts := epoch.NewSides(1, second), map[member.ID]int{}
	for _, taker := range line {
		ids := opposites(taker, line, sides)
		unfit := func(id member.ID) bool { return !sides.Apart(id, taker) }
		if len(ids) != 50 || slices.ContainsFunc(ids, unfit) {
			t.Fatalf("the calls of %v may be sorted by %v", taker, ids)
		}
		sorts[ids[0]]++
	}
	if len(sorts) != len(line) {
		t.Errorf("%d stations sort the calls of %d", len(sorts), len(line))
	}
	if ids := opposites(line[0], line, epoch.Sides{}); len(ids) > 0 {
		t.Errorf("there is no other side, but %v may sort", ids)
	}
}
