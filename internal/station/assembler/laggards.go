package assembler

import (
	"math"
	"slices"
	"time"

	"tidewater/internal/net/member"
	"tidewater/internal/station/epoch"
)

// A station's pulse doesn't show a machine that is slow for its neighbours' sake, and among hundreds a few always take twice
// as long as the rest. Those were mostly slow at the documents too. But that time also depends on what the share happened
// to hold, so only its square root is believed, and no station gets more for having been quick. See journal/stages-among-hundreds.md.
const (
	// mostLag bounds how many times slower than the median a station is taken to have been.
	mostLag = 3
	// chanceTime is added to every time, as short ones say little.
	chanceTime = 200 * time.Millisecond
)

// slowLaggards lowers the speeds of the stations whose documents took longer than most.
func (c *candidates) slowLaggards() {
	built := slices.DeleteFunc(slices.Clone(c.stages[epoch.Documents].first), func(sh *share) bool { return sh.result == nil })
	if c.fleet.Size() < member.LargeFleet || 2*len(built) < c.fleet.Size() {
		return
	}
	times := make([]float64, len(built))
	for i, sh := range built {
		times[i] = max(sh.result.Took, 0).Seconds() + chanceTime.Seconds()
	}
	median := slices.Sorted(slices.Values(times))[len(times)/2]
	for i, sh := range built {
		c.of(sh.owner).speed /= math.Sqrt(min(max(times[i]/median, 1), mostLag))
	}
}
