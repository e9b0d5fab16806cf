package main

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"tidewater/internal/station/epoch"
)

func slowBy(factor int) func(*world, *station) func() {
	return func(_ *world, st *station) func() {
		st.slow = factor
		return func() { st.slow = 1 }
	}
}

func cutOffItsSite(w *world, st *station) (end func()) {
	return w.split(slices.DeleteFunc(slices.Clone(w.fleet), func(other *station) bool { return other.number%sites != st.number%sites }), w.fleet, true)
}

var slowFaults = map[string]func(*world, *station) (end func()){
	"silent": (*world).pause, "processor": slowBy(10), "disk": (*world).wearDisk, "link": (*world).thinLink,
}

// rush has a large call made for every two stations, and at least six, within three seconds. Small calls trickle in for twenty.
func rush(t *testing.T, seed uint64, stations int, setUp func(*world), counts func(*station) bool) (w *world, small, large time.Duration) {
	t.Helper()
	w = loaded(seed, stations, max(1200, 24*stations))
	play(t, w, func() {
		callAt := func(at time.Duration, n, documents int, edits uint64) {
			w.after(at, func() {
				if st := w.fleet[n%stations]; st.process.running() {
					w.newCall(st, documentsOf(w, n, documents), edits)
				}
			})
		}
		calls := max(6, 2*stations/5)
		for i := range calls {
			callAt(times(i, 3*time.Second)/time.Duration(calls), i+1, 150, 100_000)
		}
		for i := range 20 {
			callAt(times(i, time.Second), 7*i, 3, 100)
		}
		setUp(w)
		w.run(20 * time.Second)
		open := func(c *call) bool { return c.answer == nil && counts(c.at.station) }
		if !w.runUntil(10*time.Minute, func() bool { return !slices.ContainsFunc(w.calls, open) }) {
			w.violate("a call was not answered")
		}
	})
	small, large = slowest(w, counts)
	return w, small, large
}

// documentsOf picks a call's documents without the dice, so that a fault doesn't change the load.
func documentsOf(w *world, call, n int) (docs []int) {
	for i := range n {
		docs = append(docs, int(hashOf("document", uint64(call), uint64(i), uint64(n))%uint64(w.shape.documents)))
	}
	return docs
}

func everywhere(*station) bool { return true }

// A boat leaves a benched station, which the simulator's don't. So only the calls at other stations count.
func TestSlowStation_costs(t *testing.T) {
	for _, stations := range []int{6, 26, 250} {
		try := func(name string, victim int, fault func(*world, *station) func(), mostSmall, mostLarge time.Duration) {
			t.Run(fmt.Sprint(stations, "/", name), func(t *testing.T) {
				t.Parallel()
				elsewhere := func(st *station) bool { return st.number%sites != victim%sites }
				_, usualSmall, usualLarge := rush(t, 1, stations, func(*world) {}, elsewhere)
				var smalls, larges []time.Duration
				for _, share := range []float64{0.05, 0.25, 0.45, 0.65, 0.85} {
					strike := func(w *world) {
						w.after(time.Duration(share*float64(usualLarge)), func() { fault(w, w.fleet[victim]) })
					}
					_, small, large := rush(t, 1, stations, strike, elsewhere)
					smalls, larges = append(smalls, small-usualSmall), append(larges, large-usualLarge)
				}
				t.Logf("small calls took %v and %v more; large ones %v and %v more", usualSmall, smalls, usualLarge, larges)
				if slices.Max(smalls) > mostSmall || slices.Max(larges) > mostLarge {
					t.Error("that is too long")
				}
			})
		}
		for name, fault := range slowFaults {
			try("owner/"+name, min(stations-1, 8), fault, 3*time.Second, 5*time.Second)
			try("sequencer/"+name, 0, fault, 10*time.Second, 10*time.Second)
		}
		try("site/other", 2, cutOffItsSite, 10*time.Second, 10*time.Second)
		try("site/sequencer", 0, cutOffItsSite, 10*time.Second, 10*time.Second)
	}
}

var _ = epoch.Silent
