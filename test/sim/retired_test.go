package main

import (
	"slices"
	"testing"
	"time"

	"tidewater/internal/merge/settle"
	"tidewater/internal/net/member"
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

func TestANewCustodianIsGivenNoSmallJobThatAnotherHasTheSegmentFor(t *testing.T) {
	w := loaded(1, 7, 400)
	before, built, fetched := w.roster(), 0, 0
	w.observer = func(p *process, action epoch.Action) {
		if a, ok := action.(epoch.Build); ok && w.roster() != before {
			for _, seg := range settle.OldSegments(a.Order.Tasks) {
				hasIt := func(id member.ID) bool { return !w.station(id).retired && !a.Order.Sides.Apart(id, p.id) }
				if !slices.ContainsFunc(before.custodians(seg.Anchor), hasIt) {
					continue // no station of its side has it
				} else if built++; !slices.Contains(before.custodians(seg.Anchor), p.id) {
					fetched++
				}
			}
		}
	}
	play(t, w, func() {
		w.run(time.Minute)
		for _, st := range []*station{w.fleet[3], w.fleet[6]} {
			st.retired = true
			w.changeRoster(w.fleet[0])
		}
		w.newCall(w.fleet[1], w.someDocuments(40), 40)
		w.awaitCalls()
	})
	if built < 20 || fetched > built/10 { // a few segments are joined to others
		t.Errorf("%d of %d segments were built where they had to be fetched", fetched, built)
	}
}

// Most witnesses have rebooted, so they must hear every station that has not retired.
func TestRetirement_isRepeatedIfASnapshotUndoesItUntold(t *testing.T) {
	w := loaded(1, 9, 400)
	play(t, w, func() {
		resume := w.resumeOne(w.fleet[8])
		w.run(time.Minute)
		w.giveUp(w.fleet[8], false, w.fleet[0])
		resume()
		w.takeDown(true, slices.Clone(w.fleet[1:5])...)()
		w.checkEnd()
	})
	if w.counts["change of roster repeated"] != 1 {
		t.Error("the snapshot did not undo the retirement")
	}
}
