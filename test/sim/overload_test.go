package main

import (
	"flag"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"tidewater/internal/station/epoch"
	"tidewater/test/knownbug"
)

var (
	overloaded     = flag.Int("overloaded", 100, "how many stations the test of overload has")
	overloadedSeed = flag.Uint64("overloaded-seeds", 1, "and how many seeds")
)

// A strain is what became of a steady overload.
type strain struct {
	gaps          []time.Duration // between the seals of large epochs
	built, redone uint64          // segments of large epochs that jobs began on: once for each side, and beyond that
	failed        int
	why           map[string]int
}

// strainFleet offers about twice what the fleet can settle, for some time. A byte costs as much as on real machines, at both ends.
func strainFleet(t *testing.T, c config, length time.Duration, fault func(*world)) strain {
	w, s := loadedAs(c, 24*c.stations), strain{why: map[string]int{}}
	large, ordered, sealed := map[epoch.Flight]bool{}, map[piece]bool{}, time.Duration(0)
	w.observer = func(p *process, action epoch.Action) {
		switch a := action.(type) {
		case epoch.SendDown:
			if _, why, redoes := strings.Cut(a.Redoes, ": "); redoes {
				s.why[why]++
			}
			if a.Order != nil && a.Order.Large && p.machine.Leading() {
				large[a.Flight] = true
			}
		case epoch.Build:
			for _, task := range a.Order.Tasks {
				if at := (piece{a.Order.Epoch, string(task.Span.Lo), a.Order.Sides.OnSecond(p.id)}); a.Order.Large && ordered[at] {
					s.redone++
				} else if a.Order.Large {
					ordered[at], s.built = true, s.built+1
				}
			}
		case epoch.Countersign:
			if large[a.Flight] {
				s.gaps, sealed = append(s.gaps, w.now-sealed), w.now
			}
		case epoch.Warn:
			s.failed++
		}
	}
	play(t, w, func() {
		congest(w)
		w.costs.byteTime, w.costs.rowBytes = 55*time.Nanosecond, 100
		fault(w)
		sealed = w.now
		for i, end := 0, w.now+length; w.now < end; i++ {
			if at := w.fleet[8+i%(c.stations-8)]; at.process != nil {
				at.process.do(func() { w.newCall(at, documentsOf(w, i, 150), 200_000) })
			}
			w.run(50 * time.Second / time.Duration(c.stations))
		}
	})
	s.gaps = append(s.gaps, w.now-sealed)
	s.why[benched] = w.counts[benched]
	return s
}

func TestOverload_rootsKeepComing(t *testing.T) {
	for name, fault := range map[string]func(*world){
		"no fault":            func(*world) {},
		"a tenth loses power": aTenthLosesPower,
	} {
		for seed := range *overloadedSeed {
			t.Run(fmt.Sprint(name, "/", seed), func(t *testing.T) {
				t.Parallel()
				s := strainFleet(t, config{seed: seed, stations: *overloaded}, 8*time.Minute, fault)
				t.Logf("roots came after %v; %d segments were built, and %d again; %v", s.gaps, s.built, s.redone, s.why)
				if median, most := spread(slices.Clone(s.gaps)); len(s.gaps) < 5 {
					t.Errorf("only %d roots came", len(s.gaps)-1)
				} else if most > 2*median {
					missLimit(t, "%d roots came up to %v apart, and %v in the median", len(s.gaps)-1, most, median)
				}
				if s.redone > s.built/10 || s.failed > 0 {
					t.Errorf("%d segments of %d were built again, and %d epochs failed", s.redone, s.built, s.failed)
				}
			})
		}
	}
}

func aTenthLosesPower(w *world) {
	w.after(150*time.Second, func() {
		w.after(45*time.Second, w.takeDown(true, slices.DeleteFunc(slices.Clone(w.fleet), func(st *station) bool { return st.number%10 != 9 })...))
	})
}

// Most seeds show this, and any change to the machines moves those. See journal/one-budget.md.
func TestKnownBugALossOfPowerUnderOverloadPutsRootsFarApart(t *testing.T) {
	t.Parallel()
	knownbug.Expect(t, "over twice the median", func(t *testing.T) {
		for seed := range uint64(8) {
			s := strainFleet(t, config{seed: seed, stations: 100}, 8*time.Minute, aTenthLosesPower)
			if median, most := spread(s.gaps); most > 2*median {
				t.Fatalf("seed %d: roots came up to %v apart, which is over twice the median of %v", seed, most, median)
			}
		}
	})
}
