package main

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"tidewater/internal/station/epoch"
)

// A tally is what stations have been asked to build.
type tally struct {
	segments []int // by station
	sorted   set   // commits
	replays  int
}

func (t *tally) total() (n int) {
	for _, segments := range t.segments {
		n += segments
	}
	return n
}

// loseAtTheVote makes one large call. As soon as that is answered, and before any copy, it has strike take some stations
// away, which must include both builders of some segment. They stay away until the root can be read. It returns what was built before and after, and how long the reader waited.
func loseAtTheVote(w *world, documents int, strike func() (ends []func())) (before, after *tally, wait time.Duration) {
	before, after = &tally{segments: make([]int, len(w.fleet))}, &tally{segments: make([]int, len(w.fleet))}
	now, replays := before, w.counts["replay planned"]
	w.observer = func(p *process, action epoch.Action) {
		if a, ok := action.(epoch.Build); ok {
			now.segments[p.number] += len(a.Order.Tasks)
			now.sorted = now.sorted.union(w.model.setOf(a.Order.Runs))
		}
	}
	c := w.newCall(w.fleet[3], w.someDocuments(documents), 300_000)
	w.runUntil(time.Minute, func() bool { return c.over })
	now = after
	ends, began := strike(), w.now
	lost := func(it *item) bool { return w.fleet[3].process.holderOf(it) == nil }
	if !slices.ContainsFunc(w.segmentsOf(c.answer.Root), lost) {
		w.violate("no segment was lost")
	} else if !w.runUntil(time.Minute, func() bool { return !slices.ContainsFunc(w.segmentsOf(c.answer.Root), lost) }) {
		w.violate("the root can't be read")
	}
	wait = w.now - began
	w.run(time.Minute)
	w.observer, after.replays = nil, w.counts["replay planned"]-replays
	for _, end := range ends {
		end()
	}
	w.checkEnd()
	return before, after, wait
}

// twins returns the two builders of a segment of the last call's root that has no copy yet. The first is on the side of a lead.
// Neither is the sequencer, its standby or the call's station, and with the sequencer they are no whole group.
func twins(w *world, lead *station) (builder, twin *station) {
	sides := w.fleet[0].process.machine.Sides()
	for _, it := range w.segmentsOf(w.calls[len(w.calls)-1].answer.Root) {
		had := it.hadBy.list()
		if len(had) != 2 || slices.ContainsFunc(had, func(n int) bool { return n <= 1 || n == 3 || n == 8 }) {
			continue
		} else if builder, twin = w.fleet[had[0]], w.fleet[had[1]]; sides.Apart(builder.id, lead.id) {
			return twin, builder
		}
		return builder, twin
	}
	w.violate("every segment has a third copy, or one on a station that is needed")
	return nil, nil
}

func TestABuilderThatIsLostAloneCostsNothing(t *testing.T) {
	t.Parallel()
	w := loaded(1, 9, 2000)
	play(t, w, func() {
		c := w.newCall(w.fleet[3], w.someDocuments(200), 300_000)
		w.runUntil(time.Minute, func() bool { return c.over })
		builder, _ := twins(w, w.fleet[0])
		end := w.destroy(builder)
		w.observer = func(p *process, action epoch.Action) {
			if _, ok := action.(epoch.Build); ok {
				t.Errorf("station %d built something again", p.number)
			}
		}
		if slices.ContainsFunc(w.segmentsOf(c.answer.Root), func(it *item) bool { return w.fleet[3].process.holderOf(it) == nil }) {
			t.Error("the root can't be read")
		}
		w.run(time.Minute)
		w.observer = nil
		end()
		w.checkEnd()
	})
}

func TestABuilderThatIsLostAfterTheVoteCostsOnlyItsShare(t *testing.T) {
	for how, lose := range map[string]func(*world, *station) (end func()){
		"destroyed": (*world).destroy, "stopped": losses["stopped"], "cut off": losses["cut off"],
		"wiped": func(w *world, st *station) func() {
			w.forget(st, 0)()
			return func() {}
		},
	} {
		t.Run(how, func(t *testing.T) {
			t.Parallel()
			w := loaded(1, 9, 2000)
			play(t, w, func() {
				var builder, twin *station
				before, after, wait := loseAtTheVote(w, 200, func() []func() {
					builder, twin = twins(w, w.fleet[0])
					return []func(){lose(w, builder), lose(w, twin)}
				})
				t.Logf("it had built %d of %d segments; %d were built again, in %v", before.segments[builder.number], before.total(), after.total(), wait)
				if after.total() != before.segments[builder.number] {
					t.Error("that is not its share")
				}
			})
		})
	}
}

func TestABuilderThatIsLostWithTheSequencerCostsOnlyItsShare(t *testing.T) {
	for documents, changed := range map[int]int{1000: 40, 2000: 200, 16_000: 40} {
		t.Run(fmt.Sprint(documents, " documents"), func(t *testing.T) {
			t.Parallel()
			w := loaded(1, 9, documents)
			play(t, w, func() {
				w.run(time.Minute)
				var builder, twin *station
				before, after, wait := loseAtTheVote(w, changed, func() []func() {
					builder, twin = twins(w, w.fleet[1])
					return []func(){w.destroy(builder), w.destroy(twin), w.takeDown(true, w.fleet[0])}
				})
				t.Logf("it had built %d of %d segments; %d were built again, in %v", before.segments[builder.number], before.total(), after.total(), wait)
				if after.total() != before.segments[builder.number] || len(after.sorted.list()) > 0 {
					t.Errorf("that is not its share, or commits %v were sorted again", after.sorted.list())
				}
			})
		})
	}
}

func TestAReplayCostsWhatItsCommitsDidWhateverTheAtlas(t *testing.T) {
	for _, documents := range []int{1000, 16_000} {
		t.Run(fmt.Sprint(documents, " documents"), func(t *testing.T) {
			t.Parallel()
			w := loaded(1, 9, documents)
			play(t, w, func() {
				w.run(time.Minute)
				before, after, wait := loseAtTheVote(w, 40, func() []func() {
					builder, twin := twins(w, w.fleet[0])
					w.takeDown(false, w.fleet[1])() // so that the standby forgets the epoch too
					return []func(){w.destroy(builder), w.destroy(twin), w.takeDown(true, w.fleet[0])}
				})
				t.Logf("of %d segments the call changed %d, and the replay built %d, in %v", len(w.segmentsOf(w.fleet[3].heads[0])), before.total(), after.total(), wait)
				if last := len(w.model.commits) - 1; after.replays != 1 || !slices.Equal(after.sorted.list(), []int{last}) {
					t.Errorf("%d replays sorted commits %v, where one should sort commit %d", after.replays, after.sorted.list(), last)
				}
				if after.total() >= before.total()/2 {
					t.Error("that is no less than one side's work on the call itself")
				}
			})
		})
	}
}

// oldestUncopied returns the age of the oldest root since the last one of which most stations have their shares.
func oldestUncopied(w *world) (age time.Duration) {
	for _, pub := range slices.Backward(w.published) {
		if lacking := slices.DeleteFunc(slices.Clone(w.fleet), func(st *station) bool { return !st.process.lacks(pub.root) }); 2*len(lacking) < len(w.fleet) {
			break
		}
		age = w.now - pub.at
	}
	return age
}

func TestUnderOverloadTheLagOfTheCopiesIsBounded(t *testing.T) {
	t.Parallel()
	// Copies cost so much more than building here that they would fall ever further behind.
	longest := func(calls int) (most time.Duration) {
		w := loaded(1, 9, 1500)
		w.costs.copySegment = 600 * time.Millisecond
		play(t, w, func() {
			for i := range calls {
				w.newCall(w.fleet[i%len(w.fleet)], w.someDocuments(100), 400_000)
			}
			w.runUntil(3*time.Hour, func() bool {
				if w.now%time.Second < epoch.TickInterval {
					most = max(most, oldestUncopied(w))
				}
				return !slices.ContainsFunc(w.calls, func(c *call) bool { return !c.over })
			})
			t.Logf("%d calls took %v, and the copies lagged by %v at most", calls, w.now.Round(time.Second), most.Round(time.Second))
			w.checkEnd()
		})
		return most
	}
	if short, long := longest(150), longest(450); long > short*5/4 {
		t.Error("the lag grows with the backlog")
	}
}

// No machine decides when commits are on two disks, so no seeded bug shows that this is still checked.
func TestARootIsUnsafeUntilItsCommitsHaveBeenOnTwoDisks(t *testing.T) {
	t.Parallel()
	w := loaded(1, 9, 100)
	c := w.addBoat().commit(w.someDocuments(3), 10)
	root := w.model.rootOf(set{}.with(c.number))
	w.checker.sealed[root] = true
	for disks, want := range []string{"unsafe root: commit", "unsafe root: commit", "unsafe root: segment"} {
		if err := w.attempt(func() { w.checkRoot(root) }); !strings.Contains(fmt.Sprint(err), want) {
			t.Errorf("with the commit on %d disks and its segments on none, the check says %v", disks, err)
		}
		w.fleet[disks].store(c.run)
	}
}
