package main

import (
	"fmt"
	"slices"
	"sync"
	"testing"
	"time"

	"tidewater/internal/net/member"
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
func rush(t *testing.T, c config, setUp func(*world), counts func(*station) bool) (w *world, small, large time.Duration) {
	t.Helper()
	stations := c.stations
	w = loadedAs(c, max(1200, 24*stations))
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

// usualTimes has the slowest small and large calls of a rush with no fault, by the fleet's size and the site that doesn't count.
var usualTimes sync.Map

// checkCost strikes at five moments of a rush. A boat leaves a benched station, which the simulator's don't. So only the calls at other sites count.
func checkCost(t *testing.T, stations, victim int, fault func(*world, *station) func(), mostSmall, mostLarge time.Duration) {
	c, elsewhere := config{seed: 1, stations: stations}, func(st *station) bool { return st.number%sites != victim%sites }
	key := [2]int{stations, victim % sites}
	usual, known := usualTimes.Load(key)
	if !known {
		_, small, large := rush(t, c, func(*world) {}, elsewhere)
		usual, _ = usualTimes.LoadOrStore(key, [2]time.Duration{small, large})
	}
	usualSmall, usualLarge := usual.([2]time.Duration)[0], usual.([2]time.Duration)[1]
	var smalls, larges []time.Duration
	for _, share := range []float64{0.05, 0.25, 0.45, 0.65, 0.85} {
		strike := func(w *world) {
			w.after(time.Duration(share*float64(usualLarge)), func() { fault(w, w.fleet[victim]) })
		}
		_, small, large := rush(t, c, strike, elsewhere)
		smalls, larges = append(smalls, small-usualSmall), append(larges, large-usualLarge)
	}
	t.Logf("small calls took %v and %v more; large ones %v and %v more", usualSmall, smalls, usualLarge, larges)
	if slices.Max(smalls) > mostSmall || slices.Max(larges) > mostLarge {
		missLimit(t, "that is too long")
	}
}

func TestSlowStation_costs(t *testing.T) {
	for _, stations := range []int{6, 26, 250} {
		try := func(name string, victim int, fault func(*world, *station) func(), mostSmall, mostLarge time.Duration) {
			t.Run(fmt.Sprint(stations, "/", name), func(t *testing.T) {
				t.Parallel()
				checkCost(t, stations, victim, fault, mostSmall, mostLarge)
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

// overload has every station stall for up to some time, again and again, and change its speed in between.
func overload(w *world, longest time.Duration) {
	for _, st := range w.fleet {
		var stall func(n uint64)
		stall = func(n uint64) {
			draw := func(of string, below time.Duration) time.Duration {
				return time.Duration(hashOf(of, w.seed, uint64(st.number), n) % uint64(below))
			}
			st.slow = 1 + int(draw("slow", 3))
			w.after(draw("gap", 8*longest), func() {
				resume := w.pause(st)
				w.after(draw("stall", longest), func() { resume(); stall(n + 1) })
			})
		}
		stall(0)
	}
}

// No stall is long enough for its station to be taken for down, so every suspicion is false.
func TestSlowStation_falseSuspicionsDoNotSpread(t *testing.T) {
	for stations, stall := range map[int]time.Duration{6: 4 * time.Second, 26: 4 * time.Second, 250: 8 * time.Second} {
		t.Run(fmt.Sprint(stations), func(t *testing.T) {
			t.Parallel()
			var with, without time.Duration
			var replays, usualReplays, mistakes int
			for seed := range uint64(max(2, 100/stations)) {
				calm, _, usual := rush(t, config{seed: seed, stations: stations, noPulses: true}, func(w *world) { overload(w, stall) }, everywhere)
				w, _, large := rush(t, config{seed: seed, stations: stations}, func(w *world) { overload(w, stall) }, everywhere)
				if w.counts[benched] > 0 { // a seed with none would only thin out the others' cost
					with, without = with+large, without+usual
				}
				most := max(2, stations/50) * int(1+w.now/(30*time.Second))
				if n := w.counts[benched]; n == 0 && stations < member.LargeFleet || n > most || w.counts[benchedReplayed] > 0 {
					t.Errorf("seed %d: %d stations were benched in %v, with %d replays", seed, n, w.now, w.counts[benchedReplayed])
				}
				mistakes += w.counts[benched]
				replays, usualReplays = replays+w.counts["replay planned"], usualReplays+calm.counts["replay planned"]
			}
			t.Logf("the slowest calls took %v in all, with %d replays; with no benching, %v and %d", with, replays, without, usualReplays)
			if mistakes == 0 {
				t.Error("nobody was benched, so this shows nothing")
			}
			if with > without*5/4 {
				missLimit(t, "that is too long")
			}
			if replays > usualReplays*5/4 {
				t.Error("that is too many")
			}
		})
	}
}

// steadily makes a large call every ten seconds, and returns each change in whether a station is benched.
func steadily(w *world, victim *station, length time.Duration) (changes []bool) {
	was := w.fleet[1].process.bench.Of(victim.id) != 0
	for i := range int(length / epoch.TickInterval) {
		if i%100 == 0 {
			w.newCall(w.fleet[1], w.someDocuments(100), 400_000)
		}
		w.run(epoch.TickInterval)
		if is := w.fleet[1].process.bench.Of(victim.id) != 0; is != was {
			changes, was = append(changes, is), is
		}
	}
	return changes
}

func TestSlowStation_returnsWithoutFlapping(t *testing.T) {
	for _, name := range []string{"processor", "disk", "link"} {
		for _, victim := range []int{0, 5} {
			t.Run(fmt.Sprint(name, "/", victim), func(t *testing.T) {
				t.Parallel()
				w := loaded(1, 6, 400)
				play(t, w, func() {
					end := slowFaults[name](w, w.fleet[victim])
					if changes := steadily(w, w.fleet[victim], 3*time.Minute); len(changes) == 0 || len(changes) > 5 {
						t.Errorf("while it was slow, it was benched and returned as %v", changes)
					}
					end()
					if changes := steadily(w, w.fleet[victim], 4*time.Minute); !slices.Equal(changes, []bool{false}) {
						missLimit(t, "once it was sound, it was benched and returned as %v", changes)
					}
					w.checkEnd()
				})
			})
		}
	}
}

func TestSlowStation_amongThree(t *testing.T) {
	for name, fault := range slowFaults {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			try := func(noPulses bool) (*world, time.Duration, time.Duration) {
				return rush(t, config{seed: 1, stations: 3, noPulses: noPulses},
					func(w *world) { fault(w, w.fleet[2]) }, func(st *station) bool { return st.number != 2 })
			}
			_, usualSmall, usualLarge := try(true)
			w, small, large := try(false)
			t.Logf("the slowest calls took %v and %v, against %v and %v", small, large, usualSmall, usualLarge)
			if w.counts[benched] > 0 || large > usualLarge*11/10 {
				t.Errorf("that is too long, or some of %d benchings", w.counts[benched])
			}
		})
	}
}

func TestShares_followSpeed(t *testing.T) {
	t.Parallel()
	checkSharesFollowSpeed(t)
}

func checkSharesFollowSpeed(t *testing.T) {
	took := func(noPulses bool) (sum time.Duration) {
		for seed := range uint64(3) {
			w := loadedAs(config{seed: seed, stations: 12, noPulses: noPulses}, 3000)
			for _, st := range w.fleet {
				st.slow = 1 + st.number%2
			}
			play(t, w, func() {
				w.run(30 * time.Second)
				for i := range 24 {
					w.newCall(w.fleet[i%12], documentsOf(w, i, 150), 100_000)
				}
				w.awaitCalls()
			})
			_, large := slowest(w, everywhere)
			sum += large
		}
		return sum
	}
	equal, measured := took(true), took(false)
	if t.Logf("three bursts took %v with equal shares, and %v by speed", equal, measured); measured > equal*9/10 {
		missLimit(t, "that gains too little")
	}
}
