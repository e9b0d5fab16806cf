package sequencer

import (
	"testing"
	"time"
)

func TestSilentCrowd(t *testing.T) {
	for name, c := range map[string]struct {
		stations   byte
		silent     int
		quiet, gap time.Duration // the gap is what the others have lately shown
		benched    int
	}{
		"a tenth":                  {250, 25, crowdSilence, 0, 25},
		"only for a moment":        {250, 25, crowdSilence / 2, 0, 0},
		"few enough for the seats": {250, 5, crowdSilence, 0, 0},
		"over an eighth":           {250, 32, crowdSilence, 0, 0},
		"while others stall too":   {250, 25, 2 * crowdSilence, 3 * time.Second, 0},
		"where links fail as soon": {50, 5, crowdSilence, 0, 0},
	} {
		t.Run(name, func(t *testing.T) {
			s, benched := pulsingFleet(c.stations), 0
			s.self = s.listed()[c.stations-1].id
			for i, st := range s.listed() {
				if st.gap = c.gap; i < c.silent {
					st.quiet = c.quiet
				}
			}
			s.noteSymptoms(s.listed())
			s.benchSilentCrowd(s.listed())
			for _, st := range s.listed() {
				if st.benched != 0 {
					benched++
				}
			}
			if benched != c.benched {
				t.Errorf("%d were benched", benched)
			}
		})
	}
}
