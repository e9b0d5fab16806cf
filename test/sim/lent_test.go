package main

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"tidewater/internal/net/member"
	"tidewater/internal/station/epoch"
)

// halfOfAGroup returns the two custodians that some group has on one side, if the partner is not among its four.
func halfOfAGroup(w *world, sides epoch.Sides, second bool, from int) []*station {
	for _, st := range w.fleet[from:] {
		group := w.groupOf(st)
		half := slices.DeleteFunc(slices.Clone(group), func(st *station) bool { return sides.OnSecond(st.id) != second })
		if len(half) == 2 && !slices.ContainsFunc(group, func(st *station) bool { return st.id == st.process.machine.Partner() }) {
			return half
		}
	}
	return nil
}

// Each side loses all its custodians of one group, while a burst is being uploaded. See journal/lent-custodians.md.
func TestAGroupThatLacksASide_isLentACustodian(t *testing.T) {
	t.Parallel()
	for seed := uint64(1); seed <= 3; seed++ {
		for _, power := range []bool{false, true} {
			t.Run(fmt.Sprint(seed, "/power=", power), func(t *testing.T) {
				t.Parallel()
				w := loadedAs(config{seed: seed, stations: member.LargeFleet}, 2400)
				w.longestUpload = 10 * time.Second
				play(t, w, func() {
					w.run(time.Minute)
					drawn := w.fleet[0].process.machine.Sides()
					down := slices.Concat(halfOfAGroup(w, drawn, false, 45), halfOfAGroup(w, drawn, true, 75))
					var restart func()
					w.after(2*time.Second, func() { restart = w.takeDown(power, down...) })
					if orphans := burstOfOrphans(w); len(down) != 4 || orphans > 0 {
						t.Errorf("with %d stations down, %d segments were built on a side that had none of their custodians", len(down), orphans)
					}
					restart()
					w.run(2 * time.Minute)
					if burstOfOrphans(w); !slices.Equal(w.fleet[0].process.machine.Sides().Second, drawn.Second) {
						t.Error("the next burst, with all stations back, did not have the sides as they were drawn")
					}
				})
			})
		}
	}
}

// burstOfOrphans makes some large calls, and counts the segments that a side builds with none of their custodians up.
func burstOfOrphans(w *world) (orphans int) {
	w.observer = func(p *process, action epoch.Action) {
		a, ok := action.(epoch.Build)
		if !ok || !a.Order.Large {
			return
		}
		isHere := func(id member.ID) bool { return w.station(id).process.running() && !a.Order.Sides.Apart(id, p.id) }
		for _, task := range a.Order.Tasks {
			if !slices.ContainsFunc(p.roster.custodians(task.Span.Lo), isHere) {
				orphans++
			}
		}
	}
	for i, st := range w.fleet[:40] {
		w.newCall(st, documentsOf(w, i, 150), 100_000)
	}
	w.awaitCalls()
	return orphans
}
