package main

import (
	"flag"
	"fmt"
	"math"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"tidewater/internal/net/member"
	"tidewater/internal/station/epoch"
	"tidewater/test/knownbug"
)

var congested = flag.Int("congested", 120, "how many stations the test of congestion has")

// lossyRate is about what one connection carries over a long way that loses packets, in bytes a second.
const lossyRate = 200_000

// congest has stations stall, or lose most of their cores to the network, the more often the more work they have. So work
// that is done again adds to it. Most such spells are short, and a few last for seconds. Every station is sound.
func congest(w *world) {
	w.costs.bytesPerSecond, w.costs.rowBytes, w.costs.runBytes = lossyRate, 50, 25 // as packed
	for _, st := range w.fleet {
		usual := 1 + st.number%2
		var look func()
		look = func() {
			draw := func(of string) float64 {
				return float64(1+hashOf(of, w.seed, uint64(st.number), uint64(w.now))%1e6) / 1e6
			}
			spell := func(least, most time.Duration) time.Duration {
				return min(time.Duration(float64(least)/math.Sqrt(draw("length"))), most)
			}
			st.slow = usual
			switch luck := draw("luck") / float64(loadOf(st.process)); {
			case !st.process.running():
			case luck < 0.04 && !st.process.machine.Leading(): // the election has its own tests
				resume := w.pause(st)
				w.after(spell(400*time.Millisecond, 6*time.Second), func() { resume(); look() })
				return
			case luck < 0.06:
				st.slow = 4 * usual
				w.after(spell(time.Second, 12*time.Second), look)
				return
			}
			w.after(epoch.PulseInterval, look)
		}
		look()
	}
}

// loadOf counts a station's unfinished large jobs. Leading a side is as much as three.
func loadOf(p *process) (load int) {
	if p == nil {
		return 0
	}
	for _, j := range p.jobs {
		if j.order.Large && !j.built {
			load++
		}
	}
	if p.machine.Sequencing() {
		load += 3
	}
	return load
}

// A drained is what became of a backlog.
type drained struct {
	took                              time.Duration
	benched, redone, shares, partners int
	why                               map[string]int
}

func (d drained) String() string {
	return fmt.Sprintf("%v, %d benched, %d new partners, %d of %d shares done again %v", d.took, d.benched, d.partners, d.redone, d.shares, d.why)
}

// drain has a congested fleet settle three epochs of the largest size.
func drain(t *testing.T, c config, setUp func(*world)) drained {
	t.Helper()
	w, d := loadedAs(c, 24*c.stations), drained{why: map[string]int{}}
	play(t, w, func() {
		congest(w)
		w.observer = func(_ *process, action epoch.Action) {
			switch a := action.(type) {
			case epoch.SendDown:
				if _, why, redoes := strings.Cut(a.Redoes, ": "); redoes {
					d.redone++
					d.why[why]++
				}
			case epoch.Build:
				d.shares++
			case epoch.Overdue:
				if strings.Contains(a.Text, "new lead") {
					d.partners++
				}
			case epoch.Warn:
				d.why[a.Text]++
			}
		}
		began := w.now
		for i := range 15 * c.stations / 8 {
			w.after(times(i, 50*time.Millisecond), func() {
				if at := w.fleet[8+i%(c.stations-8)]; at.process != nil {
					at.process.do(func() { w.newCall(at, documentsOf(w, i, 150), 200_000) })
				}
			})
		}
		setUp(w)
		w.run(40 * time.Second)
		if !w.runUntil(20*time.Minute, func() bool { return !slices.ContainsFunc(w.calls, func(c *call) bool { return !c.over }) }) {
			w.violate("a call was not answered")
		}
		d.took, d.benched = w.now-began, w.counts[benched]
	})
	return d
}

func isDearer(benching, without drained) bool { return benching.took > without.took*11/10 }

// The dice alone move one run's time by a tenth, so the times of several are also added up.
func TestCongestion_redoingDoesNotFeedItself(t *testing.T) {
	t.Parallel()
	var benching, without atomic.Int64
	t.Cleanup(func() {
		if benching.Load() > without.Load()*21/20 {
			t.Errorf("the runs took %v, and %v with no benching", time.Duration(benching.Load()), time.Duration(without.Load()))
		}
	})
	for seed := range uint64(4) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			calm := drain(t, config{seed: seed, stations: *congested, noPulses: true}, func(*world) {})
			d := drain(t, config{seed: seed, stations: *congested}, func(*world) {})
			benching.Add(int64(d.took))
			without.Add(int64(calm.took))
			if t.Logf("%v; with no benching, %v", d, calm); d.benched > *congested/20 || d.redone > d.shares/50 || d.partners > 0 {
				t.Error("that is too many")
			}
			if seed < 2 && isDearer(d, calm) {
				missLimit(t, "that is too long")
			}
		})
	}
}

// About one seed in ten shows this, and any change to the machines moves those. See journal/changed-tests.md.
func TestKnownBugBenchingCanCostACongestedFleetOverATenth(t *testing.T) {
	t.Parallel()
	knownbug.Expect(t, "that is too long", func(t *testing.T) {
		for seed := range uint64(40) {
			calm := drain(t, config{seed: seed, stations: *congested, noPulses: true}, func(*world) {})
			if d := drain(t, config{seed: seed, stations: *congested}, func(*world) {}); isDearer(d, calm) {
				t.Fatalf("seed %d took %v, and %v with no benching: that is too long", seed, d.took, calm.took)
			}
		}
	})
}

// A successor knows nothing yet of how long the fleet's spells last, and is at its busiest.
func TestCongestion_aSuccessorKeepsTheLead(t *testing.T) {
	for seed := range uint64(4) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			drain(t, config{seed: seed, stations: 120}, func(w *world) {
				w.after(25*time.Second, func() { w.takeDown(false, w.fleet[0]) })
				observe := w.observer
				w.observer = func(p *process, action epoch.Action) {
					if observe(p, action); p.number > 1 && p.machine.Leading() {
						w.violate("station %d took the lead from the successor", p.number)
					}
				}
			})
		})
	}
}

// The partner is killed in the last stage, and half of its side is slow to join the next.
func TestCongestion_aNewPartnerFindsTheJobsOfThoseThatJoinLate(t *testing.T) {
	t.Parallel()
	w := loaded(1, 120, 2880)
	var burst epoch.Flight // the partner's
	var killed, stalled bool
	again := 0
	w.observer = func(p *process, action epoch.Action) {
		switch a := action.(type) {
		case epoch.Plan:
			if p.number != 0 && len(a.Offers) > 30 {
				burst = a.Flight
			}
		case epoch.Divide:
			if a.Flight == burst && a.Stage == epoch.Indexes && !killed {
				w.after(2*time.Second, func() { killed = true; w.takeDown(false, p.station) })
			}
		case epoch.SendDown:
			if a.Appointment != nil && killed && !stalled {
				stalled = true
				for _, st := range w.fleet {
					if a.Appointment.Sides.Apart(st.id, p.id) && st.id != a.Appointment.Partner && st.number%2 == 0 && st.process.running() {
						w.after(3500*time.Millisecond, w.pause(st))
					}
				}
			}
		case epoch.Build:
			if a.Order.Large && a.Order.Stage == epoch.Documents && killed && a.Order.Sides.Apart(p.id, w.fleet[0].id) {
				again++
			}
		}
	}
	play(t, w, func() {
		for i := range 60 {
			w.newCall(w.fleet[8+i], documentsOf(w, i, 150), 200_000)
		}
		w.awaitCalls()
	})
	if !stalled || again > 2*member.MaxCopies {
		t.Errorf("%d jobs of documents were built again; a new partner was appointed: %v", again, stalled)
	}
}

func TestCongestion_aPartnerThatIsReallySlowCostsLittle(t *testing.T) {
	var partner int
	rush(t, config{seed: 1, stations: 120}, func(w *world) {
		w.observer = func(p *process, action epoch.Action) {
			if _, signs := action.(epoch.Sign); signs {
				partner = p.number
			}
		}
	}, everywhere)
	for name, fault := range slowFaults {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			checkCost(t, 120, partner, fault, 10*time.Second, 10*time.Second)
		})
	}
}
