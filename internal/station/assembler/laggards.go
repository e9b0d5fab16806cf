package assembler

import (
	"math"
	"slices"
	"time"

	"tidewater/internal/net/member"
)

// Among hundreds, a few machines take several times as long over their shares as their pulses promise, stage after
// stage. So each lead also divides a station's speed by a drag, which rises until its shares take about as long as the
// others'. One time depends much on what the share happened to hold, so only its square root is believed.
// See journal/stages-among-hundreds.md.
const (
	// A drag rises when a share takes over fairTimes as long as the usual one, and otherwise falls.
	fairTimes = 1.25
	// mostTimes bounds how much slower or quicker one share is taken to have been.
	mostTimes = 3
	// No station counts as more than mostDrag times slower than the usual one.
	mostDrag = 4
)

// A Drag is one station's. The zero value is none.
type Drag float64

// Took takes a share that has taken so many times as long as the usual one.
func (d *Drag) Took(times float64) {
	times = min(max(times, 1.0/mostTimes), mostTimes)
	*d = min(max(*d, 1)*Drag(math.Sqrt(times/fairTimes)), mostDrag)
}

// Slow returns what is left of a speed.
func (d Drag) Slow(speed float64) float64 { return max(speed/float64(max(d, 1)), 1.0/mostDrag) }

// A time that is short, or short for its stage, says little. So leastChance is added to
// each that is compared, or one chancePart of the stage's longest job if that is more.
const (
	leastChance = 200 * time.Millisecond
	chancePart  = 16
)

// compareTimes tells the fleet how long each station took over a stage that most of a side in a large fleet have built.
func (a *Assembler) compareTimes(st *stage) {
	if !a.Large || a.isReplay() || a.Published || a.fleet.Size() < member.LargeFleet || 2*st.finished < a.crew() {
		return
	}
	built := slices.DeleteFunc(slices.Clone(st.first), func(sh *share) bool { return sh.result == nil })
	times := make([]float64, len(built))
	for i, sh := range built {
		times[i] = max(sh.result.Took, 0).Seconds() + max(leastChance, st.longest/chancePart).Seconds()
	}
	median := slices.Sorted(slices.Values(times))[len(times)/2]
	for i, sh := range built {
		a.fleet.Took(sh.owner, times[i]/median)
	}
}
