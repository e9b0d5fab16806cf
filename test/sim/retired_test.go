package main

import (
	"testing"
	"time"

	"tidewater/internal/station/epoch"
)

// Calls come faster than segments are copied, so the last builder of a segment is always the cheapest one for its next version.
func TestARetiredStationIsGivenNoMoreSegmentsToBuild(t *testing.T) {
	for victim := range 5 {
		w := loaded(1, 5, 400)
		st, before, after := w.fleet[victim], 0, 0
		count := &before
		w.observer = func(p *process, action epoch.Action) {
			if a, ok := action.(epoch.Build); ok && p.station == st {
				*count += len(a.Order.Tasks)
			}
		}
		play(t, w, func() {
			for i := range 100 {
				w.after(times(i, time.Second/5), func() { w.newCall(w.fleet[(victim+1)%5], w.someDocuments(30), 1500) })
			}
			w.run(5 * time.Second)
			st.retired = true
			w.changeRoster(st)
			w.run(10 * time.Second)
			count = &after
			w.run(5 * time.Second)
			w.awaitCalls()
		})
		if before == 0 || after > 0 {
			t.Errorf("station %d built %d segments at first, and %d long after it had retired", victim, before, after)
		}
	}
}
