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
