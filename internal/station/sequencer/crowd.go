package sequencer

import (
	"slices"
	"time"

	"tidewater/internal/net/member"
	"tidewater/internal/station/epoch"
)

// crowdSilence is how long stations must be silent together to be benched without seats.
const crowdSilence = 4 * time.Second

// benchSilentCrowd is for a large fleet that loses more stations at once than it has seats, as when a rack loses power.
// Their links take 20 s to fail. Overload has stations fall silent and come back, which raises the usual silence, so
// this waits for twice that. It benches an eighth of the fleet at most. See journal/a-tenth-loses-power.md.
func (s *Sequencer) benchSilentCrowd(stations []*station) {
	if s.Size() < member.LargeFleet || s.station(s.self).ailing > 0 {
		return
	}
	crowd := slices.DeleteFunc(slices.Clone(stations), func(st *station) bool {
		return st.symptom != epoch.Silent && st.benched != epoch.Silent
	})
	if len(crowd) <= seatsFor(len(stations)) || len(crowd) > mostAiling(len(stations)) {
		return
	}
	for _, st := range crowd {
		if st.benched == 0 && st.quiet >= max(crowdSilence, 2*s.usual.silence) {
			s.seatStation(st, epoch.Silent)
			st.withMany = true
		}
	}
}
