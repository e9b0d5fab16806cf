package assembler

import (
	"slices"
	"time"

	"tidewater/internal/net/member"
)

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
