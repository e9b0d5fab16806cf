package main

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"tidewater/internal/station/epoch"
)

func TestWorkGoesOnBesideAStationThatCannotDoItsPart(t *testing.T) {
	for _, f := range flaws {
		for _, victim := range []int{0, 1, 4} {
			t.Run(fmt.Sprint(f, " ", victim), func(t *testing.T) {
				t.Parallel()
				s := &storm{world: loaded(1, 6, 400)}
				play(t, s.world, func() { s.flawOne(f, s.fleet[victim]) })
			})
		}
	}
}

func TestTheSequencerNamesAStationThatItPassesOver(t *testing.T) {
	for _, f := range []flaw{fullDisk, hidden, halfHidden, losesRows} {
		t.Run(string(f), func(t *testing.T) {
			t.Parallel()
			w := loaded(1, 6, 400)
			w.fleet[4].flaw = f
			play(t, w, func() {
				w.run(5 * time.Second)
				w.newCall(w.fleet[1], w.someDocuments(100), 50_000)
				w.awaitCalls()
			})
			if named := w.fleet[0].process.machine.PassedOver(); len(named) != 1 || named[0].Station != w.fleet[4].id {
				t.Errorf("it names %v", named)
			}
			w.fleet[4].flaw = ""
			if w.run(time.Hour); w.fleet[0].process.machine.PassedOver() != nil {
				t.Error("the station is never taken back")
			}
		})
	}
}

func TestTwoStationsThatLoseRowsAreFoundAmongMany(t *testing.T) {
	t.Parallel()
	w := loaded(1, 20, 400)
	w.fleet[7].flaw, w.fleet[18].flaw = losesRows, losesRows
	play(t, w, func() {
		w.newCall(w.fleet[7], w.someDocuments(300), 50_000)
		w.awaitCalls()
	})
}

// Calls without commits need a sequencer too, and it must not keep changing.
func TestOneStationLeadsWhateverDisksAreFull(t *testing.T) {
	for name, c := range map[string]struct {
		full, down []int
		leader     int
	}{
		"all":                          {full: []int{0, 1, 2, 3, 4, 5}},
		"all but the last two":         {full: []int{0, 1, 2, 3}, leader: 4},
		"the first, with half down":    {full: []int{0}, down: []int{3, 4, 5}, leader: 1},
		"all that are not down":        {full: []int{1, 2, 3, 4}, down: []int{0, 5}, leader: 1},
		"all, and then not the second": {full: []int{0, 1, 2, 3, 4, 5}, leader: 1},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			w := loaded(1, 6, 40)
			play(t, w, func() {
				for _, n := range c.full {
					w.fleet[n].flaw = fullDisk
				}
				for _, n := range c.down {
					w.fleet[n].stop(false)
				}
				if w.run(20 * time.Second); len(c.full) == len(w.fleet) && c.leader > 0 {
					w.fleet[c.leader].flaw = ""
					w.run(20 * time.Second)
				}
				for range time.Minute / epoch.TickInterval {
					w.run(epoch.TickInterval)
					if slices.ContainsFunc(w.fleet, func(st *station) bool {
						return st.process != nil && st.process.machine.Sequencer() != w.fleet[c.leader].id
					}) {
						w.violate("not all follow station %d", c.leader)
					}
				}
			})
		})
	}
}

// A new stream gives a station that has spoiled the sums another chance, but not at the same calls.
func TestAStationThatLosesRowsCannotSpoilEveryTryByOpeningNewStreams(t *testing.T) {
	t.Parallel()
	w := loaded(1, 6, 400)
	sequencer, culprit := w.fleet[0].process, w.fleet[4]
	culprit.flaw = losesRows
	var reopen func()
	reopen = func() {
		if sequencer.machine.PassesOver(culprit.id) {
			sequencer.step(epoch.Opened{From: culprit.id})
			sequencer.step(epoch.GotUp{From: culprit.id, Up: epoch.Up{Hello: &epoch.Hello{Ready: true}}})
		}
		w.after(epoch.TickInterval, reopen)
	}
	play(t, w, func() {
		w.run(5 * time.Second)
		reopen()
		c := w.newCall(w.fleet[1], w.someDocuments(100), 50_000)
		if !w.runUntil(90*time.Second, func() bool { return c.answer != nil }) {
			w.violate("no progress: the call was last told %+v", c.told)
		}
	})
}
