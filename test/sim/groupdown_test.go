package main

import (
	"testing"
	"time"

	"tidewater/internal/station/epoch"
)

// The calls and the limit are those of TestGroupDown_largeCallsAreHeldTogether, but with fewer edits.
// See journal/a-tenth-loses-power.md.
func TestGroupDown_smallCallsAreHeldTogether(t *testing.T) {
	t.Parallel()
	const calls = 40
	var sizes []int
	w := loaded(1, 15, 12_000)
	w.observer = func(_ *process, action epoch.Action) {
		if warning, ok := action.(epoch.Warn); ok && warning.Calls > 0 {
			sizes = append(sizes, warning.Calls)
		}
	}
	play(t, w, func() {
		w.takeDown(true, w.groupOf(w.fleet[9])...)
		w.run(10 * time.Second)
		for i := range calls {
			w.newCall(w.fleet[i%6], w.someDocuments(200), 1000)
		}
		w.run(90 * time.Second)
	})
	if t.Log(sizes); len(sizes) > calls/2 {
		t.Errorf("too many epochs failed: %d, with %v calls", len(sizes), sizes)
	}
}
