package sequencer

import (
	"testing"

	"tidewater/internal/net/member"
	"tidewater/internal/station/epoch"
)

func TestSymptoms_standOutFromBusyStations(t *testing.T) {
	speeds := func(speeds ...uint32) func([]*station) {
		return func(all []*station) {
			for i, speed := range speeds {
				all[i].pulse.Speed = speed
			}
		}
	}
	// late has bytes from so many senders wait for each of the first stations.
	late := func(senders ...int) func([]*station) {
		return func(all []*station) {
			for i, n := range senders {
				for _, from := range all[len(all)-n:] {
					from.pulse.Backlogs = append(from.pulse.Backlogs, epoch.Backlog{To: all[i].id, Bytes: 100_000})
				}
			}
		}
	}
	for _, c := range []struct {
		name   string
		strike func([]*station)
		want   epoch.Slowness // of the first station
	}{
		{"a tenth of the speed among idle ones", speeds(12), epoch.SlowProcessor},
		{"a tenth of the speed among busy ones", speeds(12, 30, 30, 35, 40), epoch.SlowProcessor},
		{"the slowest of the busy ones", speeds(20, 30, 30, 35, 40), 0},
		{"one late connection", late(1), epoch.ThinLink},
		{"one that is getting faster", func(all []*station) { late(1)(all); all[0].notePulse(0, epoch.Pulse{Speed: 100, Received: 200_000}) }, 0},
		{"as many late connections as others have", late(7, 5, 5, 5, 5), 0},
		{"far more late connections", late(20, 5, 5, 5, 5), epoch.ThinLink},
	} {
		t.Run(c.name, func(t *testing.T) {
			s := &Sequencer{fleet: fleet{stations: map[member.ID]*station{}}}
			for i := range byte(26) {
				st := s.station(member.ID{i + 1})
				st.attached, st.pulse.Speed = true, 100
			}
			c.strike(s.listed())
			for range benchAfter / epoch.TickInterval {
				s.noteSymptoms(s.listed())
				for _, st := range s.listed() {
					st.noteHeard()
				}
			}
			if s.benchWorst(s.listed()); s.listed()[0].benched != c.want {
				t.Errorf("%v, but want: %v", s.listed()[0].benched, c.want)
			}
		})
	}
}
