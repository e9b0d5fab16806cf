package sequencer

import (
	"slices"
	"testing"

	"tidewater/internal/net/member"
	"tidewater/internal/station/epoch"
)

func TestIsCrippled(t *testing.T) {
	for _, c := range []struct {
		first, second, lost int // from the second side
		want                bool
	}{
		{50, 50, 24, false},
		{50, 50, 25, true},
		{4, 2, 1, false},
		{5, 4, 2, true},
		{71, 29, 7, false},
		{71, 29, 15, true},
	} {
		var all []member.ID
		for i := range c.first + c.second {
			all = append(all, member.ID{byte(i)})
		}
		s := &Sequencer{term: new(term)}
		s.workers, s.Sides = all, epoch.NewSides(1, all[c.first:])
		if got := s.isCrippled(slices.Clone(all[:len(all)-c.lost])); got != c.want {
			t.Errorf("%+v: got %v", c, got)
		}
	}
}
