package sequencer

import (
	"math"

	"tidewater/internal/net/member"
)

// Among hundreds, a few machines take several times as long over their shares as their pulses promise, stage after
// stage. So a station's speed is also divided by a drag, which rises until its shares take about as long as the
// others'. One time depends much on what the share happened to hold, so only its square root is believed.
// See journal/stages-among-hundreds.md.
const (
	// A drag rises when a share takes over fairTimes as long as the usual one, and otherwise falls.
	fairTimes = 1.25
	// mostTimes bounds how much slower or quicker one share is taken to have been.
	mostTimes = 3
)

func (f *fleet) Took(id member.ID, times float64) {
	if st := f.stations[id]; st != nil {
		times = min(max(times, 1.0/mostTimes), mostTimes)
		st.drag = min(max(st.drag, 1)*math.Sqrt(times/fairTimes), slowFactor)
	}
}

// Speed is 1 for the median station, and for one of which nothing is known.
func (f *fleet) Speed(id member.ID) float64 {
	return max(f.speedByPulse(id)/max(f.stations[id].drag, 1), 1.0/slowFactor)
}
