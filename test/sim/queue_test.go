package main

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"tidewater/internal/station/epoch"
)

// queueUp has each station take some large calls at once. A tenth of the stations are three times slower than the rest.
func queueUp(w *world, each int, edits uint64) {
	for i, st := range w.fleet {
		if i%10 == 9 {
			st.slow = 3
		}
		for k := range each {
			w.newCall(st, documentsOf(w, i*each+k, 8), edits)
		}
	}
}

// leaders lists the stations that take themselves for the sequencer.
func (w *world) leaders() (numbers []int) {
	for _, st := range w.fleet {
		if st.process.running() && st.process.machine.Leading() {
			numbers = append(numbers, st.number)
		}
	}
	return numbers
}

func TestLongQueue_deposesNobody(t *testing.T) {
	for name, c := range map[string]struct {
		stations, each int
		edits          uint64
	}{
		"a hundred stations": {100, 3, 450_000},
		"one long epoch":     {3, 1, 3_000_000},
		"many long epochs":   {9, 2, 2_500_000},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			w := loaded(1, c.stations, 1200)
			w.costs.documentEdit, w.costs.indexEdit = 4*w.costs.documentEdit, 4*w.costs.indexEdit
			w.observer = func(p *process, _ epoch.Action) {
				if p.machine.Deposes(w.fleet[0].id) {
					w.violate("station %d has deposed the sequencer", p.number)
				}
			}
			play(t, w, func() {
				queueUp(w, c.each, c.edits)
				w.awaitCalls()
			})
			longest := slices.MaxFunc(w.calls, func(a, b *call) int { return int(a.took - b.took) }).took
			if t.Logf("the last call took %v", longest); longest < 15*time.Minute {
				t.Error("the queue is too short to show anything")
			}
		})
	}
}

// accuse has a station hear that its sequencer keeps calls waiting.
func accuse(st, by *station) {
	st.process.step(epoch.GotUp{From: by.id, Up: epoch.Up{Deposal: &epoch.Deposal{Station: st.process.machine.Sequencer(), Left: longestTerm}}})
}

func (w *world) hasOneSequencer() bool {
	leaders := w.leaders()
	return len(leaders) == 1 && !slices.ContainsFunc(w.fleet, func(st *station) bool { return st.process.machine.Sequencer() != w.fleet[leaders[0]].id })
}

// Parts of a fleet depose whom they follow, at different times, and some miss what others do.
func TestCrossedDeposals_endInOneSequencer(t *testing.T) {
	seeds := []uint64{377, 1265, 3792} // in which the others leave a sequencer that they have not deposed
	for seed := range uint64(100) {
		seeds = append(seeds, seed)
	}
	for _, seed := range seeds {
		stations := []int{4, 6, 9, 12}[seed%4]
		if seed == 0 {
			stations = 100
		}
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			w := loaded(seed, stations, 100)
			some := func() []*station {
				return slices.DeleteFunc(slices.Clone(w.fleet), func(*station) bool { return w.chance(0.5) })
			}
			play(t, w, func() {
				for range 1 + w.dice.IntN(5) {
					order := w.dice.Perm(stations)
					heal := w.split(append(slices.DeleteFunc(some(), func(st *station) bool { return st.number == order[0] }), w.fleet[order[1]]), w.fleet, true)
					w.run(pick(w.dice, 0, 30*time.Second))
					for _, st := range some() {
						accuse(st, pick(w.dice, w.fleet...))
					}
					w.run(w.between(0, 20*time.Second))
					heal()
					w.run(w.between(0, 40*time.Second))
				}
				w.run(40 * time.Second) // for streams that have lost a message to break
				apart := time.Duration(0)
				for range 120 {
					if w.run(time.Second); !w.hasOneSequencer() {
						apart += time.Second
					}
					if apart > 10*time.Second {
						w.violate("stations %v lead", w.leaders())
					}
				}
			})
		})
	}
}

func TestDeposal_keepsTheWorkOfLargeEpochs(t *testing.T) {
	for _, stations := range []int{9, 30} {
		for at := 20 * time.Second; at < 100*time.Second; at += 18 * time.Second {
			t.Run(fmt.Sprint(stations, " at ", at), func(t *testing.T) {
				t.Parallel()
				w := loaded(uint64(at), stations, 1200)
				l := keepLedger(w, nil)
				play(t, w, func() {
					for i := range 2 * stations {
						w.newCall(w.fleet[i%stations], documentsOf(w, i, 8), 400_000)
					}
					w.run(at)
					accuse(w.fleet[1], w.fleet[5])
					w.awaitCalls()
				})
				if built, wasted := l.waste(nil); wasted > 0 || !slices.Equal(w.leaders(), []int{1}) {
					t.Errorf("stations %v lead, and %d of %d segments were built in vain", w.leaders(), wasted, built)
				}
			})
		}
	}
}

// The epoch after an inherited one also takes in the small calls that were settled meanwhile.
func TestDeposal_keepsThatWorkTheSecondTimeToo(t *testing.T) {
	t.Parallel()
	w := loaded(1, 9, 1200)
	l, inherited := keepLedger(w, nil), 0
	note := w.observer
	w.observer = func(p *process, action epoch.Action) {
		note(p, action)
		if a, ok := action.(epoch.Plan); ok && p.number == 1 && p.machine.Leading() && a.Tip == nil && a.Holding != nil {
			inherited++
			w.after(10*time.Second, func() {
				for _, st := range w.fleet {
					accuse(st, w.fleet[5])
				}
			})
		}
	}
	play(t, w, func() {
		for i := range 18 {
			w.newCall(w.fleet[i%9], documentsOf(w, i, 8), 400_000)
		}
		for i := range 20 {
			if w.newCall(w.fleet[i%9], documentsOf(w, i, 2), 10); i == 12 {
				accuse(w.fleet[1], w.fleet[5])
			}
			w.run(4 * time.Second)
		}
		w.awaitCalls()
	})
	if built, wasted := l.waste(nil); wasted > 0 || inherited == 0 || !slices.Equal(w.leaders(), []int{0}) {
		t.Errorf("stations %v lead, %d epochs followed an inherited one, and %d of %d segments were built in vain", w.leaders(), inherited, wasted, built)
	}
}

// The runs of the calls that wait have been sorted for the last sequencer's sides.
func TestNewSequencer_keepsNearToTheSides(t *testing.T) {
	t.Parallel()
	w := loaded(1, 120, 100)
	before := w.fleet[1].process.machine.Sides()
	play(t, w, func() {
		w.takeDown(false, w.fleet[0])
		w.newCall(w.fleet[9], w.someDocuments(3), 10)
		w.awaitCalls()
	})
	after := w.fleet[1].process.machine.Sides()
	moved := slices.DeleteFunc(slices.Clone(w.fleet), func(st *station) bool { return before.OnSecond(st.id) == after.OnSecond(st.id) })
	if len(moved) > len(w.fleet)/8 || after.Equal(before) {
		t.Errorf("%d stations changed sides, and the drawing is the same: %v", len(moved), after.Equal(before))
	}
}

func TestLongQueue_behindARelayDeposesNoSequencer(t *testing.T) {
	for _, stations := range []int{3, 6} {
		t.Run(fmt.Sprint(stations), func(t *testing.T) {
			t.Parallel()
			w := loaded(1, stations, 400)
			w.costs.documentEdit, w.costs.indexEdit = 4*w.costs.documentEdit, 4*w.costs.indexEdit
			last := w.fleet[stations-1]
			w.observer = func(p *process, _ epoch.Action) {
				if p.machine.Deposes(w.fleet[0].id) {
					w.violate("station %d has deposed the sequencer", p.number)
				}
			}
			play(t, w, func() {
				w.split(w.fleet[:1], []*station{last}, true)
				w.run(30 * time.Second)
				first := w.newCall(w.fleet[1], documentsOf(w, 0, 100), uint64(stations)*4_000_000)
				w.runUntil(time.Hour, func() bool { return first.queued })
				w.run(10 * time.Second)
				c := w.newCall(last, documentsOf(w, 1, 8), 100_000)
				if w.awaitCalls(); c.took < 30*time.Minute {
					w.violate("the call took only %v", c.took)
				}
			})
		})
	}
}

// A sequencer finds its own deposal too early, as it heard late of the last one. The others keep their streams to it.
func TestDeposal_reachesASequencerThatTheOthersHaveLeft(t *testing.T) {
	for _, stations := range []int{4, 9} {
		w := loaded(1, stations, 100)
		play(t, w, func() {
			heal := w.split(w.fleet[:1], w.fleet, true)
			w.run(30 * time.Second)
			for _, st := range w.fleet[1:] {
				accuse(st, w.fleet[2])
			}
			w.run(19 * time.Second)
			heal()
			w.run(8 * time.Second)
			for _, st := range w.fleet {
				accuse(st, w.fleet[2])
			}
			if w.run(15 * time.Second); !w.hasOneSequencer() {
				w.violate("of %d, stations %v lead", stations, w.leaders())
			}
		})
	}
}
