package main

import (
	"slices"
	"strings"
	"testing"
	"time"
)

// slowest returns the longest that a small and a large call took, at the stations that count.
func slowest(w *world, counts func(*station) bool) (small, large time.Duration) {
	for _, c := range w.calls {
		if edits := w.model.editsOf(c.runs); !counts(c.at.station) || edits == 0 {
			continue
		} else if edits > w.costs.inlineEdits {
			large = max(large, c.took)
		} else {
			small = max(small, c.took)
		}
	}
	return small.Round(100 * time.Millisecond), large.Round(100 * time.Millisecond)
}

// moments are spread over the burst of loseOne.
var moments = []time.Duration{time.Second, 5 * time.Second, 9 * time.Second, 13 * time.Second, 17 * time.Second, 21 * time.Second}

func unharmed(*world, *station) (end func()) { return func() {} }

// forSome ends a fault by itself.
func forSome(d time.Duration, begin func(*world, *station) func()) func(*world, *station) func() {
	return func(w *world, st *station) func() {
		w.after(d, begin(w, st))
		return func() {}
	}
}

func TestWhatALostSequencerCosts(t *testing.T) {
	cutFrom := func(n int) func(*world, *station) func() {
		return func(w *world, st *station) func() { return w.split([]*station{st}, w.fleet[n:n+1], true) }
	}
	for _, c := range []struct {
		name   string
		victim int
		fault  func(*world, *station) func()
		most   time.Duration // that a small call may take longer
	}{
		{"an owner stops", 7, losses["stopped"], 8 * time.Second},
		{"it is killed", 0, losses["killed"], 3 * time.Second},
		{"it stops", 0, losses["stopped"], 8 * time.Second},
		{"it is cut off", 0, losses["cut off"], 8 * time.Second},
		{"it stops for 10 s", 0, forSome(10*time.Second, losses["stopped"]), 8 * time.Second},
		{"it restarts after 5 s", 0, forSome(5*time.Second, losses["killed"]), 3 * time.Second},
		{"its disk hangs", 0, (*world).hangDisk, 11 * time.Second},
		{"its standby can't reach it", 0, cutFrom(1), 8 * time.Second},
		{"another can't reach it", 0, cutFrom(7), 8 * time.Second},
	} {
		t.Run(c.name, func(t *testing.T) {
			t.Parallel()
			var small, large []time.Duration
			wasted := 0
			for _, at := range moments {
				calm, w := loaded(uint64(at), 9, 400), loaded(uint64(at), 9, 400)
				others := func(st *station) bool { return st.number != c.victim }
				play(t, calm, func() { loseOne(calm, calm.fleet[c.victim], unharmed, at) })
				play(t, w, func() {
					_, x := loseOne(w, w.fleet[c.victim], c.fault, at).waste(w.fleet[c.victim])
					wasted += x
				})
				usualSmall, usualLarge := slowest(calm, others)
				nowSmall, nowLarge := slowest(w, others)
				small, large = append(small, nowSmall-usualSmall), append(large, nowLarge-usualLarge)
			}
			t.Logf("the slowest small call took longer by %v, and the slowest large one by %v; %d segments were built in vain", small, large, wasted)
			// A large call also waits for the lost station's share to be done again.
			if slices.Max(small) > c.most || slices.Max(large) > c.most+10*time.Second {
				missLimit(t, "that is too long")
			}
			// A station that can't reach the sequencer takes no jobs, so its share is done again too.
			if wasted > 0 && !strings.Contains(c.name, "reach") {
				t.Error("work was thrown away")
			}
		})
	}
}

// cutOffSite makes calls for 100 s, with or without an outage of some stations. It returns how long after the heal the last of their calls ended.
func cutOffSite(t *testing.T, within func(*station) bool, at time.Duration, cut bool) (w *world, late time.Duration) {
	const outage = 45 * time.Second
	w = loaded(uint64(at), 9, 400)
	healed := w.now + at + outage
	play(t, w, func() {
		if cut {
			w.after(at, func() {
				w.after(outage, w.split(slices.DeleteFunc(slices.Clone(w.fleet), func(st *station) bool { return !within(st) }), w.fleet, true))
			})
		}
		for i := range 100 {
			if w.newCall(w.fleet[i%9], w.someDocuments(3), 1500); i%60 < 12 {
				w.newCall(w.fleet[(i+1)%9], w.someDocuments(100), 300_000)
			}
			w.run(time.Second)
		}
		w.awaitCalls()
	})
	for _, c := range w.calls {
		if within(c.at.station) && c.began < healed && c.answer != nil {
			late = max(late, c.began+c.took-healed)
		}
	}
	return w, late
}

func TestWhatASiteThatIsCutOffCosts(t *testing.T) {
	for site, name := range []string{"the sequencer's", "the standby's", "a third"} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			// A group is three neighbours, so it has one station in each site.
			within := func(st *station) bool { return st.number%3 == site }
			outside := func(st *station) bool { return !within(st) }
			for _, at := range moments {
				calm, _ := cutOffSite(t, within, at, false)
				w, late := cutOffSite(t, within, at, true)
				usualSmall, usualLarge := slowest(calm, outside)
				small, large := slowest(w, outside)
				t.Logf("cut at %v: elsewhere, the slowest calls took %v and %v, against %v and %v; the site's own ended %v after the heal",
					at, small, large, usualSmall, usualLarge, late.Round(100*time.Millisecond))
				// Small calls miss the target: after the heal, no root is fresh until the site's own is merged.
				if large > 2*usualLarge || late > 45*time.Second {
					missLimit(t, "that is too long")
				}
				play(t, w, w.checkEnd)
			}
		})
	}
}
