package main

import (
	"testing"
	"time"

	"tidewater/internal/station/epoch"
)

func TestABoatWhoseCallFailsAfterCalmCallsAgain(t *testing.T) {
	t.Parallel()
	w := loaded(1, 3, 40)
	first, second := w.addBoat(), w.addBoat()
	first.commit([]int{1}, 5)
	second.known = first.known
	second.commit([]int{2}, 5)
	second.callAt(w.fleet[1].process, second.pending().minus(first.known)) // so it must wait for the first
	doomed := &call{}
	doomed.ended = func(*epoch.Answer) { first.call = nil }
	first.call = doomed
	w.after(20*time.Second, func() { doomed.end(nil) })
	play(t, w, w.checkEnd)
}

func TestAFleetThatRepeatsAJobInVainGetsNoMoreTime(t *testing.T) {
	t.Parallel()
	for repeats, want := range map[bool]time.Duration{true: 10 * time.Minute, false: 20 * time.Minute} {
		w := loaded(1, 3, 40)
		w.addBoat().commit([]int{1}, 1<<30)
		began := w.now
		for i := range 2 {
			w.after(times(i+1, time.Minute), func() {
				w.fleet[0].busy += 5 * time.Minute
				if repeats || i == 0 {
					w.fleet[0].process.watch(epoch.Tick{}, []epoch.Action{epoch.Build{Order: &epoch.Order{}}})
				}
			})
		}
		if play(t, w, func() { w.awaitCalm(func() bool { return false }) }); (w.now - began).Round(time.Minute) != want {
			t.Errorf("with repeats %v, calm was awaited for %v", repeats, w.now-began)
		}
	}
}
