package main

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"tidewater/test/knownbug"
)

// callEverything makes a call that touches every segment, while some stations are down.
func (s *storm) callEverything(down []*station) {
	s.takeDown(false, down...)
	all := make([]int, s.shape.documents)
	for i := range all {
		all[i] = i
	}
	c := s.newCall(s.fleet[1], all, 10_000)
	if !s.runUntil(90*time.Second, func() bool { return c.answer != nil }) {
		s.violate("no progress: with a tenth down, the call was last told %+v", c.told)
	}
}

func TestATenthOfThirtyStationsLeavesACopy(t *testing.T) {
	t.Parallel()
	s := &storm{world: loaded(1, 30, 2000)}
	play(t, s.world, func() { s.callEverything(s.groupOf(s.fleet[10])[:3]) })
}

// Promise 15 says that calls go on with a tenth of the stations down. See journal/bugs/a-tenth-down-stops-work.md.
func TestKnownBugATenthOfFortyStationsCanHoldAllFourCopies(t *testing.T) {
	t.Parallel()
	knownbug.Expect(t, "no progress: with a tenth down", func(t *testing.T) {
		s := &storm{world: loaded(1, 40, 2000)}
		play(t, s.world, func() { s.callEverything(s.groupOf(s.fleet[10])) })
	})
}

// No group of custodians is wholly among them. A loss of power breaks no connection, so they only fall silent.
func TestATenthOfALargeFleet_costs(t *testing.T) {
	t.Parallel()
	const outage, most = 46 * time.Second, 10 * time.Second
	c, survives := config{seed: 1, stations: 250}, func(st *station) bool { return st.number%10 != 9 }
	_, usualSmall, usualLarge := rush(t, c, func(*world) {}, survives)
	for name, power := range map[string]bool{"killed": false, "power": true} {
		for _, at := range []time.Duration{time.Second, 7 * time.Second, 10 * time.Second} {
			t.Run(fmt.Sprint(name, "/", at), func(t *testing.T) {
				t.Parallel()
				_, small, large := rush(t, c, func(w *world) {
					w.after(at, func() { w.after(outage, w.takeDown(power, slices.DeleteFunc(slices.Clone(w.fleet), survives)...)) })
				}, survives)
				if small-usualSmall > most || large-usualLarge > most {
					t.Errorf("the slowest calls took %v and %v, against %v and %v", small, large, usualSmall, usualLarge)
				}
			})
		}
	}
}

// See journal/bugs/waits-that-remain-after-a-loss.md.
func TestKnownBugSmallCallsWaitForMoreThanAnEighthThatHang(t *testing.T) {
	t.Parallel()
	knownbug.Expect(t, "a small call took", func(t *testing.T) {
		survives := func(st *station) bool { return st.number%5 != 4 }
		_, small, _ := rush(t, config{seed: 1, stations: 100}, func(w *world) {
			w.after(time.Second, func() {
				w.after(46*time.Second, w.takeDown(true, slices.DeleteFunc(slices.Clone(w.fleet), survives)...))
			})
		}, survives)
		if small > 12*time.Second {
			t.Errorf("a small call took %v", small)
		}
	})
}
