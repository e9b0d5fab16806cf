package sequencer

import (
	"testing"
	"time"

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
			s := pulsingFleet(26)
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

// Its link is so full of short messages that the others seem silent, and two of them have taken the seats.
func TestSymptoms_chokedSequencer(t *testing.T) {
	for name, c := range map[string]struct {
		sent uint32
		want epoch.Slowness
	}{"thin": {100_000, epoch.ThinLink}, "cut off": {0, 0}, "fast": {10_000_000, 0}} {
		t.Run(name, func(t *testing.T) {
			s := pulsingFleet(7)
			self, others := s.listed()[0], s.listed()[1:]
			s.self, self.pulse.Sent = self.id, c.sent
			others[0].benched, others[1].benched = epoch.Silent, epoch.Silent
			for _, st := range others {
				st.quiet, self.pulse.Backlogs = 2*leastSilence, append(self.pulse.Backlogs, epoch.Backlog{To: st.id, Bytes: 500})
			}
			for range abdicateAfter / epoch.TickInterval {
				s.noteSymptoms(s.listed())
			}
			if s.benchWorst(s.listed()); self.benched != c.want {
				t.Errorf("%v, but want: %v", self.benched, c.want)
			}
		})
	}
}

// The first backlog of its own thin link has counted against the receiver, which has taken the only seat.
func TestSymptoms_chokedSequencerThatHasBlamedAnother(t *testing.T) {
	for blamed, want := range map[int]epoch.Slowness{1: epoch.ThinLink, 2: 0} {
		s := pulsingFleet(5)
		self, others := s.listed()[0], s.listed()[1:]
		s.self, self.pulse.Sent = self.id, 100_000
		for i, st := range others {
			if self.pulse.Backlogs = append(self.pulse.Backlogs, epoch.Backlog{To: st.id, Bytes: 500}); i < blamed {
				st.benched = epoch.ThinLink
			}
		}
		for range abdicateAfter / epoch.TickInterval {
			s.noteSymptoms(s.listed())
		}
		if s.benchWorst(s.listed()); self.benched != want {
			t.Errorf("with %d others benched: %v, but want: %v", blamed, self.benched, want)
		}
	}
}

func pulsingFleet(stations byte) *Sequencer {
	s := New(member.ID{}, nil)
	for i := range stations {
		st := s.station(member.ID{i + 1})
		st.attached, st.up, st.ready, st.pulse.Speed = true, true, true, 100
		s.succession = append(s.succession, st.id)
	}
	return s
}

func TestSymptoms_slowProcessorMustLastAmongHundreds(t *testing.T) {
	s := pulsingFleet(member.LargeFleet)
	slow := s.listed()[0]
	slow.pulse.Speed = 10
	for ; slow.benched == 0 && s.now < seatTime; s.now += epoch.TickInterval {
		s.noteSymptoms(s.listed())
		s.benchWorst(s.listed())
		for _, st := range s.listed() {
			st.noteHeard()
		}
	}
	if s.now != processorAfter {
		t.Errorf("it was benched after %v", s.now)
	}
}

func TestBench_endsWithItsCause(t *testing.T) {
	late := func(from, to *station) { from.pulse.Backlogs = []epoch.Backlog{{To: to.id, Bytes: 100_000}} }
	for name, c := range map[string]struct {
		pulse func(at time.Duration, victim, other *station)
		want  epoch.Slowness
	}{
		"a link that stays thin": {func(_ time.Duration, victim, other *station) { late(other, victim) }, epoch.ThinLink},
		"one late pulse in twenty": {func(at time.Duration, victim, other *station) {
			if at < 5*time.Second || at%(20*epoch.PulseInterval) < epoch.PulseInterval {
				late(other, victim)
			}
		}, 0},
		"a slow processor afterwards": {func(at time.Duration, victim, other *station) {
			if at < 5*time.Second {
				late(other, victim)
			} else {
				victim.pulse.Speed = 10
			}
		}, epoch.SlowProcessor},
	} {
		t.Run(name, func(t *testing.T) {
			s := pulsingFleet(6)
			s.out, s.term = new(epoch.Outbox), new(term)
			victim, other := s.listed()[0], s.listed()[1]
			for ; s.now < 2*time.Minute; s.now += epoch.TickInterval {
				for _, st := range s.listed() {
					st.pulsing, st.quiet, st.pulse.Backlogs = true, 0, nil
				}
				c.pulse(s.now, victim, other)
				if s.reviewBench(); s.now == 5*time.Second && victim.benched != epoch.ThinLink || s.now > 40*time.Second && victim.benched != c.want {
					t.Fatalf("after %v: %v", s.now, victim.benched)
				}
			}
		})
	}
}

func TestBench_takesOneOfAGroupForSlowness(t *testing.T) {
	s := pulsingFleet(250)
	all := s.listed()
	s.groups = [][]member.ID{s.succession[:4], s.succession[4:8]}
	for _, st := range []*station{all[0], all[1], all[4]} {
		st.symptom, st.ailing, st.lasted = epoch.ThinLink, benchAfter, benchAfter
	}
	all[2].symptom, all[2].quiet, s.usual.silence = epoch.Silent, mostSilence, leastSilence
	all[0].benched = epoch.ThinLink
	s.benchWorst(all)
	if got := [3]epoch.Slowness{all[1].benched, all[2].benched, all[4].benched}; got != [3]epoch.Slowness{0, epoch.Silent, epoch.ThinLink} {
		t.Errorf("a slow and a silent one of its group, and a slow one of another: %q", got)
	}
}
