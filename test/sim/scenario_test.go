package main

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"tidewater/internal/station/epoch"
)

// loaded returns a fleet at rest that holds some data, in about 180 segments.
func loaded(seed uint64, stations int) *world {
	w := newWorld(config{seed: seed, stations: stations, costs: usualCosts, shape: shape{documents: 2000, anchorEvery: 22}})
	w.run(3 * time.Second)
	b, all := w.addBoat(), make([]int, w.shape.documents)
	for i := range all {
		all[i] = i
	}
	b.commit(all, 10_000)
	b.callAt(w.fleet[0].process, b.pending())
	w.awaitCalls()
	w.run(3 * time.Second)
	w.calls = nil
	return w
}

// newCall has a boat that is up to date make one commit, and hand it in.
func (w *world) newCall(at *station, docs []int, edits uint64) *call {
	b := w.addBoat()
	b.settled = w.model.commitsOf(at.heads[0])
	b.known = b.settled
	b.commit(docs, edits)
	return b.callAt(at.process, b.pending())
}

func play(t *testing.T, w *world, script func()) {
	t.Helper()
	if err := w.attempt(script); err != nil {
		t.Fatal(err)
	}
}

// A ledger notes which large jobs were built, and by whom, and what went wrong for calls.
type ledger struct {
	builders  map[piece][]*station
	names     map[*process]map[epoch.Flight]epoch.Name
	published map[epoch.Name]bool
	troubles  []string
}

// A piece is one segment of one epoch.
type piece struct {
	epoch  epoch.Name
	anchor string
}

// keepLedger leaves out the calls, votes and failures at one station, which may be nil.
func keepLedger(w *world, except *station) *ledger {
	l := &ledger{builders: map[piece][]*station{}, names: map[*process]map[epoch.Flight]epoch.Name{}, published: map[epoch.Name]bool{}}
	w.observer = func(p *process, action epoch.Action) {
		switch a := action.(type) {
		case epoch.Build:
			for _, t := range a.Order.Tasks {
				if at := (piece{a.Order.Epoch, string(t.Span.Lo)}); a.Order.Large {
					l.builders[at] = append(l.builders[at], p.station)
				}
			}
		case epoch.SendDown:
			if l.names[p] == nil {
				l.names[p] = map[epoch.Flight]epoch.Name{}
			}
			if a.Order != nil {
				l.names[p][a.Flight] = a.Order.Epoch
			}
		case epoch.Vote:
			for _, number := range a.Flights {
				l.published[l.names[p][number]] = true
			}
		case epoch.Warn:
			if p.station != except {
				l.troubles = append(l.troubles, a.Text+": "+a.Why)
			}
		case epoch.Tell:
			if p.station != except && a.Waiting != "" {
				l.troubles = append(l.troubles, "a call waits: "+a.Waiting)
			}
		}
	}
	return l
}

// waste counts the segments that stations other than one built, and those of them that they built twice or for nothing.
func (l *ledger) waste(except *station) (built, wasted int) {
	for at, builders := range l.builders {
		n := len(slices.DeleteFunc(slices.Clone(builders), func(st *station) bool { return st == except }))
		if built += n; l.published[at.epoch] {
			n--
		}
		wasted += max(n, 0)
	}
	return built, wasted
}

var losses = map[string]func(*world, *station) (end func()){
	"killed":  func(w *world, st *station) func() { return w.takeDown(false, st) },
	"stopped": (*world).pause,
	"cut off": func(w *world, st *station) func() { return w.split([]*station{st}, w.fleet, true) },
}

// loseOne takes a station away in the midst of a burst of large calls and a trickle of small ones, until all others are answered.
func loseOne(w *world, victim *station, lose func(*world, *station) func(), at time.Duration) (l *ledger) {
	l = keepLedger(w, victim)
	for i := range 40 {
		w.after(times(i, time.Second), func() {
			if st := w.fleet[i%len(w.fleet)]; st.process.running() {
				w.newCall(st, w.someDocuments(3), 1500)
			}
			if st := w.fleet[(i+1)%len(w.fleet)]; i < 12 && st.process.running() {
				w.newCall(st, w.someDocuments(100), 300_000)
			}
		})
	}
	w.run(at)
	w.record(victim, "!", "lost")
	end := lose(w, victim)
	w.run(40*time.Second - at)
	open := func(c *call) bool { return c.answer == nil && c.at.station != victim }
	if !w.runUntil(time.Minute, func() bool { return !slices.ContainsFunc(w.calls, open) }) {
		w.violate("a call at another station was not answered")
	}
	w.run(20 * time.Second) // for epochs that only the victim's calls are in
	w.observer = nil
	end()
	w.checkEnd()
	return l
}

func TestWhenOneStationIsLostOnlyItsShareIsDoneAgain(t *testing.T) {
	// Station 0 is the sequencer, 1 its standby, 3 another witness, and 7 none of these. All own segments and take calls.
	for _, victim := range []int{0, 1, 3, 7} {
		for how, lose := range losses {
			t.Run(fmt.Sprint("station ", victim, " ", how), func(t *testing.T) {
				t.Parallel()
				var built, wasted int
				for at := time.Second; at < 26*time.Second; at += 2500 * time.Millisecond {
					w := loaded(uint64(at), 9)
					play(t, w, func() {
						l := loseOne(w, w.fleet[victim], lose, at)
						b, x := l.waste(w.fleet[victim])
						if built, wasted = built+b, wasted+x; x > 0 || len(l.troubles) > 0 {
							t.Errorf("lost at %v: other stations built %d of %d segments in vain; troubles: %q", at, x, b, slices.Compact(l.troubles))
						}
					})
				}
				t.Logf("other stations built %d of %d segments in vain", wasted, built)
			})
		}
	}
}
