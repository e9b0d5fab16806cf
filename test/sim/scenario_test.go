package main

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"tidewater/internal/model/history"
	"tidewater/internal/station/epoch"
	"tidewater/internal/store/prolly"
)

// loaded returns a fleet at rest that holds some documents, in a quarter as many segments.
func loaded(seed uint64, stations, documents int) *world {
	return loadedAs(config{seed: seed, stations: stations}, documents)
}

func loadedAs(c config, documents int) *world {
	c.costs, c.shape = usualCosts, shape{documents: documents, anchorEvery: 8}
	w := newWorld(c)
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
	lacked    []string // why epochs have failed for want of a segment that no station in reach had
}

// A piece is one segment of one epoch, on one side.
type piece struct {
	epoch  epoch.Name
	anchor string
	second bool
}

// keepLedger leaves out the calls, votes and failures at one station, which may be nil.
func keepLedger(w *world, except *station) *ledger {
	l := &ledger{builders: map[piece][]*station{}, names: map[*process]map[epoch.Flight]epoch.Name{}, published: map[epoch.Name]bool{}}
	w.observer = func(p *process, action epoch.Action) {
		switch a := action.(type) {
		case epoch.Build:
			for _, t := range a.Order.Tasks {
				if at := (piece{a.Order.Epoch, string(t.Span.Lo), a.Order.Sides.OnSecond(p.id)}); a.Order.Large {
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
			if p.isLost(a.Why) {
				l.lacked = append(l.lacked, a.Why)
			} else if p.station != except {
				l.troubles = append(l.troubles, a.Text+": "+a.Why)
			}
		case epoch.Tell:
			if p.station != except && a.Waiting != "" && !slices.Contains(l.lacked, a.Waiting) {
				l.troubles = append(l.troubles, "a call waits: "+a.Waiting)
			}
		}
	}
	return l
}

// isLost reports whether a failure is that of a small epoch which needs a segment that only a lost station had built.
// It doesn't wait for that to be made again, and its calls are offered anew. A large epoch that fails shows as waste.
func (p *process) isLost(why string) bool {
	return slices.ContainsFunc(p.w.model.items, func(it *item) bool {
		return why == notFound(it) && !p.inReach(p.w.fleet[it.builder]) && it.missed
	})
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
func loseOne(w *world, victim *station, lose func(*world, *station) func(), at time.Duration) *ledger {
	return loseOneOr(w, victim, lose, at, func() { w.violate("a call at another station was not answered") })
}

// loseOneOr calls late if those take over a minute more, and then gives them ten.
func loseOneOr(w *world, victim *station, lose func(*world, *station) func(), at time.Duration, late func()) (l *ledger) {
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
	answered := func() bool { return !slices.ContainsFunc(w.calls, open) }
	if !w.runUntil(time.Minute, answered) {
		if late(); !w.runUntil(10*time.Minute, answered) {
			w.violate("a call at another station was never answered")
		}
	}
	w.run(20 * time.Second) // for epochs that only the victim's calls are in
	w.observer = nil
	end()
	w.checkEnd()
	return l
}

func TestWhenOneStationIsLostOnlyItsShareIsDoneAgain(t *testing.T) {
	// Station 0 is the sequencer, 1 its standby and a witness, and 7 neither. All own segments and take calls.
	for _, victim := range []int{0, 1, 7} {
		for how, lose := range losses {
			t.Run(fmt.Sprint("station ", victim, " ", how), func(t *testing.T) {
				t.Parallel()
				var built, wasted int
				for at := time.Second; at < 26*time.Second; at += 2500 * time.Millisecond {
					w := loaded(uint64(at), 9, 400)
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

func TestAStationThatSeemsUpButHoldsUpJobsIsPassedOver(t *testing.T) {
	for how, hamper := range map[string]func(*world, *station) (end func()){
		"its disk hangs":           (*world).hangDisk,
		"it can't reach one other": func(w *world, st *station) func() { return w.split([]*station{st}, w.fleet[5:6], true) },
		"it is 50 times slower": func(_ *world, st *station) func() {
			st.slow = 50
			return func() { st.slow = 1 }
		},
	} {
		t.Run(how, func(t *testing.T) {
			t.Parallel()
			for _, at := range []time.Duration{time.Second, 6 * time.Second, 11 * time.Second} {
				w := loaded(uint64(at), 9, 400)
				play(t, w, func() {
					loseOneOr(w, w.fleet[7], hamper, at, func() { missLimit(t, "a call at another station was not answered in time") })
				})
			}
		})
	}
}

// needsLostData reports whether a call's commit, applied alone to a root, changes a segment that no running station has.
func needsLostData(w *world, c *call, root history.Root) bool {
	m, p := w.model, w.fleet[0].process
	after := m.tops[m.rootOf(m.commitsOf(root).union(c.runs)).Top]
	return slices.ContainsFunc(m.tops[root.Top], func(seg prolly.Subtree) bool {
		kept := slices.ContainsFunc(after, func(s prolly.Subtree) bool { return s.Hash == seg.Hash })
		return !kept && !seg.Hash.IsZero() && p.holderOf(m.byHash[seg.Hash]) == nil
	})
}

func spread(times []time.Duration) (median, most time.Duration) {
	slices.Sort(times)
	return times[len(times)/2].Round(10 * time.Millisecond), times[len(times)-1].Round(10 * time.Millisecond)
}

func TestAGroupThatIsDownHoldsUpOnlyTheCallsThatNeedIt(t *testing.T) {
	// The target is no delay at all, and it is missed: a call that shares an epoch with one that
	// needs the group is settled again without it. The limits only keep that from getting worse.
	for _, c := range []struct {
		name         string
		calls        int
		gap          time.Duration
		edits        uint64
		median, most float64 // times as long as with all stations up
	}{
		{"small calls", 120, 500 * time.Millisecond, 10, 1.25, 2},
		{"a burst of large calls", 30, 0, 20_000, 2, 4},
	} {
		t.Run(c.name, func(t *testing.T) {
			t.Parallel()
			load := func(w *world) {
				for i := range c.calls {
					w.newCall(w.fleet[i%6], []int{i * 16}, c.edits)
					w.run(c.gap)
				}
				w.run(time.Minute)
			}
			calm, w := loaded(1, 15, 2000), loaded(1, 15, 2000)
			play(t, calm, func() { load(calm) })
			play(t, w, func() {
				end := w.takeDown(true, w.groupOf(w.fleet[9])...)
				w.run(10 * time.Second)
				load(w)
				var usual, now []time.Duration
				for i, call := range w.calls {
					switch {
					case call.answer != nil:
						usual, now = append(usual, calm.calls[i].took), append(now, call.took)
					case !needsLostData(w, call, w.fleet[0].heads[0]):
						t.Errorf("call %d needs nothing of the group, and was not answered", i)
					case call.told.Waiting == "":
						t.Errorf("call %d is not told what it waits for", i)
					}
				}
				usualMedian, usualMost := spread(usual)
				median, most := spread(now)
				t.Logf("%d calls wait. The other %d took a median of %v and at most %v, against %v and %v", c.calls-len(now), len(now), median, most, usualMedian, usualMost)
				if len(now) == c.calls {
					t.Error("no call needed the group")
				} else if median.Seconds() > c.median*usualMedian.Seconds() || most.Seconds() > c.most*usualMost.Seconds() {
					t.Error("that is too long")
				}
				end()
				w.checkEnd()
			})
		})
	}
}

// burst hands in large calls all at once, and returns how many edits were settled in a second.
func burst(t *testing.T, stations, calls int) (rate float64) {
	w := loaded(1, stations, 3000)
	play(t, w, func() {
		l, began, before := keepLedger(w, nil), w.now, w.model.editsOf(w.checker.fresh)
		for i := range calls {
			w.newCall(w.fleet[i%stations], w.someDocuments(40), 100_000)
		}
		w.awaitCalls()
		took := w.now - began
		rate = float64(w.model.editsOf(w.checker.fresh)-before) / took.Seconds()
		var busy, most time.Duration
		for _, st := range w.fleet {
			busy, most = busy+st.busy, max(most, st.busy)
		}
		mean := busy.Seconds() / float64(stations)
		t.Logf("%d calls took %v, at %.0f edits a second. The cores were %.0f%% busy, and the busiest did %.2fx the mean",
			calls, took, rate, 100*mean/took.Seconds(), most.Seconds()/mean)
		if _, wasted := l.waste(nil); wasted > 0 || len(l.troubles) > 0 {
			t.Errorf("with %d calls, %d segments were built in vain; troubles: %q", calls, wasted, slices.Compact(l.troubles))
		}
		if i := slices.IndexFunc(w.calls, func(c *call) bool { return !c.queued }); i >= 0 {
			t.Errorf("call %d of %d was never told its place", i, calls)
		}
		w.checkEnd()
	})
	return rate
}

func TestUnderOverloadCallsQueueAndThroughputHolds(t *testing.T) {
	t.Parallel()
	// Twelve stations settle about 50 such calls in the 30 s that a port call should take.
	var peak, rate float64
	for _, calls := range []int{10, 50, 150, 500} {
		rate = burst(t, 12, calls)
		peak = max(peak, rate)
	}
	if rate < 0.9*peak {
		t.Errorf("at ten times what the shore can take, throughput is %.0f%% of its peak", 100*rate/peak)
	}
}

func TestGroupDown_largeCallsAreHeldTogether(t *testing.T) {
	t.Parallel()
	const calls = 40
	w, failed := loaded(1, 15, 12_000), 0
	play(t, w, func() {
		end := w.takeDown(true, w.groupOf(w.fleet[9])...)
		w.run(10 * time.Second)
		w.observer = func(_ *process, action epoch.Action) {
			if a, ok := action.(epoch.Warn); ok && a.Calls > 0 {
				failed++
			}
		}
		for i := range calls {
			w.newCall(w.fleet[i%6], w.someDocuments(200), 20_000)
		}
		before := w.fleet[0].heads[0]
		w.run(90 * time.Second)
		if t.Logf("%d epochs failed", failed); failed > calls/2 {
			t.Error("that is too many")
		}
		gotThrough := 0
		for i, c := range w.calls {
			if c.answer != nil && !needsLostData(w, c, before) {
				gotThrough++
			} else if c.told.Waiting == "" {
				t.Errorf("call %d is not told what it waits for", i)
			}
		}
		if t.Logf("%d calls needed nothing of the group", gotThrough); gotThrough > calls/4 { // about a tenth do
			t.Error("too few were held to show anything")
		}
		end()
		w.checkEnd()
	})
}
