package sequencer

import (
	"slices"
	"testing"
	"time"

	"tidewater/internal/net/member"
	"tidewater/internal/station/epoch"
)

func TestPatience_followsRecoveries(t *testing.T) {
	const silent, slow, s = epoch.Silent, epoch.SlowProcessor, time.Second
	for name, c := range map[string]struct {
		symptom   epoch.Slowness
		recovered int           // stations
		after     time.Duration // so long
		partner   bool
		want      time.Duration
	}{
		"silence in a calm fleet":      {silent, 0, 0, false, leastSilence},
		"after one has recovered":      {silent, 1, 3 * s, false, leastSilence},
		"after two have":               {silent, 2, 3 * s, false, 4500 * time.Millisecond},
		"after two long outages":       {silent, 2, 15 * s, false, mostSilence},
		"of the partner":               {silent, 0, 0, true, 2 * leastSilence},
		"slowness in a calm fleet":     {slow, 0, 0, false, processorAfter},
		"after two busy spells":        {slow, 2, 8 * s, false, 12 * s},
		"after two faults":             {slow, 2, 40 * s, false, processorAfter},
		"of the partner, after spells": {slow, 2, 4 * s, true, 12 * s},
	} {
		t.Run(name, func(t *testing.T) {
			seq := pulsingFleet(member.LargeFleet)
			all := seq.listed()
			if seq.term = new(term); c.partner {
				seq.Partner = all[0].id
			}
			tick := func(ailing ...*station) {
				for _, st := range all {
					ails := slices.Contains(ailing, st)
					if st.pulse.Speed = 100; ails && c.symptom == slow {
						st.pulse.Speed = 10
					}
					if !ails || c.symptom != silent {
						st.noteHeard()
					}
				}
				seq.noteSymptoms(all)
			}
			for range c.after / epoch.TickInterval {
				tick(all[1 : 1+c.recovered]...)
			}
			for range abdicateAfter / epoch.TickInterval {
				tick()
			}
			var took time.Duration
			for ; !seq.isDue(all[0]) && took < time.Minute; took += epoch.TickInterval {
				tick(all[0])
			}
			if took < c.want*9/10 || took > c.want+epoch.TickInterval {
				t.Errorf("it was due after %v, and not %v", took, c.want)
			}
		})
	}
}

func TestPatience_followsAStationsOwnLateness(t *testing.T) {
	for late, want := range map[time.Duration]time.Duration{0: leastSilence, time.Second: 5 * time.Second, 5 * time.Second: mostSilence} {
		seq := pulsingFleet(member.LargeFleet)
		st := seq.listed()[1]
		st.gap, st.symptom = epoch.PulseInterval+late, epoch.Silent
		for !seq.hasLasted(st) {
			st.quiet += epoch.TickInterval
		}
		if st.quiet < want || st.quiet > want+2*epoch.TickInterval {
			t.Errorf("after a pulse that was %v late, it was due after %v, and not %v", late, st.quiet, want)
		}
	}
}

func TestPatience_doublesForSilenceDuringALargeEpoch(t *testing.T) {
	seq := pulsingFleet(member.LargeFleet)
	st := seq.listed()[1]
	st.symptom, st.quiet, seq.term = epoch.Silent, 2*leastSilence, new(term)
	if !seq.hasLasted(st) {
		t.Error("an idle fleet waits longer")
	}
	if seq.large.flights = []*flight{{}}; seq.hasLasted(st) {
		t.Error("a busy fleet doesn't")
	}
}
