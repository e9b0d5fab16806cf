package inbox

import (
	"slices"
	"testing"

	"tidewater/internal/net/member"
)

func TestOnlyALargeFleetSparesItsWitnessesFromSorting(t *testing.T) {
	ranked, witnesses := []member.ID{{1}, {9}, {2}, {7}}, []member.ID{{1}, {2}, {3}}
	for stations, want := range map[int][]member.ID{member.LargeFleet - 1: ranked, member.LargeFleet: {{9}, {7}}} {
		if got := unspared(slices.Clone(ranked), witnesses, stations); !slices.Equal(got, want) {
			t.Errorf("among %d stations, %v may sort, and not %v", stations, got, want)
		}
	}
}
