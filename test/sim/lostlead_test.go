package main

import (
	"slices"
	"testing"
	"time"

	"tidewater/internal/station/epoch"
)

func TestASequencerThatIsLostAfterTheVoteLeavesNothingToBuildAgain(t *testing.T) {
	t.Parallel()
	w := loaded(1, 6, 2000)
	play(t, w, func() {
		built := 0
		w.observer = func(p *process, action epoch.Action) {
			if a, ok := action.(epoch.Build); ok && p.number == 0 {
				built += len(a.Order.Tasks)
			}
		}
		c := w.newCall(w.fleet[3], w.someDocuments(200), 300_000)
		if w.runUntil(time.Minute, func() bool { return c.over }); built == 0 {
			t.Fatal("the sequencer has built nothing")
		}
		w.run(usualCosts.mostRoundTrip / 2) // for the standby to hear of the epoch
		end := w.takeDown(false, w.fleet[0])
		w.observer = func(p *process, action epoch.Action) {
			if a, ok := action.(epoch.SendDown); ok && a.Order != nil {
				t.Errorf("station %d has ordered a job again", p.number)
			}
		}
		w.run(time.Minute)
		w.observer = nil
		end()
		w.checkEnd()
	})
}

func TestANewSequencerKeepsTheSidesForTheCallsThatWait(t *testing.T) {
	t.Parallel()
	for seed := range uint64(4) {
		w := loaded(seed, 6, 400)
		play(t, w, func() {
			sides := w.fleet[1].process.machine.Sides()
			for _, st := range w.fleet[1:] {
				w.newCall(st, w.someDocuments(100), 50_000)
				w.run(300 * time.Millisecond)
			}
			end := w.takeDown(false, w.fleet[0])
			w.observer = func(_ *process, action epoch.Action) {
				if a, ok := action.(epoch.Build); ok && !a.Order.Sides.Equal(sides) {
					t.Errorf("with seed %d, a job is built under new sides", seed)
				}
			}
			if !w.runUntil(time.Minute, func() bool { return !slices.ContainsFunc(w.calls, func(c *call) bool { return !c.over }) }) {
				t.Error("a call has not ended")
			}
			w.observer = nil
			end()
			w.checkEnd()
		})
	}
}
