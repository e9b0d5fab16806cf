package main

import (
	"slices"
	"time"

	"tidewater/internal/model/history"
	"tidewater/internal/station/epoch"
)

// These faults strike between a vote and the copies, at a station that alone has some of the new segments.

// A trap waits for the next root that has new segments.
type trap struct {
	strike func(*world, *station) (end func())
	other  fault // for the sequencer
	ends   []func()
}

// inWindow makes a fault wait for its moment. Two times in five it takes the sequencer down too.
func inWindow(strike func(*world, *station) (end func())) func(*world, *station) func() {
	return func(w *world, _ *station) func() {
		t := &trap{strike: strike, other: pick(w.dice, lastingFaults...)}
		w.traps = append(w.traps, t)
		return func() {
			w.traps = slices.DeleteFunc(w.traps, func(other *trap) bool { return other == t })
			for _, end := range t.ends {
				end()
			}
		}
	}
}

// spring sets off the oldest trap, during a vote or soon after it.
func (w *world) spring(sequencer *station, v epoch.Vote) {
	if len(w.traps) == 0 || len(v.Flights) == 0 {
		return
	}
	t := w.traps[0]
	w.after(w.between(0, pick(w.dice, 400*time.Millisecond, 3*time.Second)), func() {
		holders := w.onlyHolders(v.Root)
		if !slices.Contains(w.traps, t) || len(holders) == 0 {
			return
		}
		victim := pick(w.dice, holders...)
		end := t.strike(w, victim)
		if end == nil {
			return
		}
		w.traps, t.ends = slices.DeleteFunc(w.traps, func(other *trap) bool { return other == t }), append(t.ends, end)
		w.counts["only holder struck"]++
		w.record(victim, "!", "struck as the only holder")
		if !w.chance(0.4) {
			return
		} else if end := t.other.begin(w, sequencer); end != nil {
			t.ends = append(t.ends, end)
			w.counts["only holder struck with the sequencer"]++
			w.record(sequencer, "!", "struck with the only holder")
		}
	})
}

// onlyHolders lists the stations that alone have some segment of a root, or its late top nodes.
func (w *world) onlyHolders(root history.Root) []*station {
	items := slices.Concat(w.segmentsOf(root), w.lateNodesOf(root))
	return slices.DeleteFunc(slices.Clone(w.fleet), func(st *station) bool {
		return !slices.ContainsFunc(items, func(it *item) bool { return it.copies == 1 && st.has(it) })
	})
}

// destroy takes a station away with its disk. In the end it is retired or, if it can't be, replaced by an empty one.
func (w *world) destroy(st *station) (end func()) {
	if st.process == nil || !w.canLose(st) {
		return nil
	}
	restart := w.takeDown(true, st)
	st.goBack(0)
	return func() {
		if end := w.retire(st); end != nil {
			end()
		}
		restart()
	}
}

// rollBack takes from a disk what it has got lately.
func (w *world) rollBack(st *station) (end func()) {
	return w.forget(st, max(w.now-w.between(0, 10*time.Second), 0))
}

// blackOut cuts every station's power. Half the time one of them also loses what it wrote last.
func (w *world) blackOut(st *station) (end func()) {
	if end = w.takeDown(true, slices.Clone(w.fleet)...); end != nil && w.chance(0.5) && w.canLose(st) {
		st.goBack(max(w.now-w.between(0, 3*time.Second), 0))
	}
	return end
}
