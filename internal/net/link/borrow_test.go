package link

import (
	"testing"

	"tidewater/internal/net/member"
)

func TestBorrow(t *testing.T) {
	t.Parallel()
	standing := echo
	standing.Standing = true
	bulkEcho := echo
	bulkEcho.Bulk = true
	for name, c := range map[string]struct {
		stations int
		method   Method
		busy     bool
		want     int
	}{
		"a small request takes the idle bulk connection":    {member.SmallFleet + 1, echo, false, 1},
		"it gets its own once it has had to share":          {member.SmallFleet + 1, echo, true, 2},
		"a standing stream has its own":                     {member.SmallFleet + 1, standing, false, 2},
		"so has every small request while the fleet is too": {member.SmallFleet, echo, false, 2},
	} {
		t.Run(name, func(t *testing.T) {
			f := newFleet(t)
			to, relay := f.stationBehind()
			from := f.station()
			for range c.stations - 2 {
				f.list(f.node(member.Station), "")
			}
			must(Call[string, string](t.Context(), from, at(to), bulkEcho, "first"))
			eventually(t, "the end of that stream", func() bool { return !from.pooled(at(to), true).watch.carriesBulk() })
			if c.busy {
				defer must(from.Open(t.Context(), at(to), mirror)).Close()
			}
			if got := must(Call[string, string](t.Context(), from, at(to), c.method, "second")); got != "second" {
				t.Fatalf("the answer is %q", got)
			}
			eventually(t, "the connections were made", func() bool { return relay.connections() >= c.want })
			if n := relay.connections(); n != c.want || !from.HeardSince(to.self.ID(), from.pooled(at(to), true).line.born) {
				t.Errorf("there are %d connections, not %d, or the station counts as unheard", n, c.want)
			}
		})
	}
}
