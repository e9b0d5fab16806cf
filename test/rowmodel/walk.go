package rowmodel

import (
	"cmp"
	"math/bits"
	"sync"
	"sync/atomic"
)

// MaxDepth is the most commits in a history.
const MaxDepth = 7

const writers = 3

// A root is the record that some commits make.
type root struct {
	state
	View
	known bool
}

// A walk goes through the histories that start with some commits.
type walk struct {
	History
	edits []edit
	roots [1 << MaxDepth]root
}

func (w *walk) all() Set { return only(len(w.History)) - 1 }

// at merges each set of commits once, for all the histories that have it.
func (w *walk) at(s Set) *root {
	r := &w.roots[s]
	if last := bits.Len8(uint8(s)) - 1; s != 0 && !r.known {
		r.state = w.edits[last].apply(r.state[:0], w.at(s&^only(last)).state)
		r.View, r.known = r.view(), true
	}
	return r
}

func (w *walk) push(s Step, e edit) {
	for n := only(len(w.History)); n < 2*only(len(w.History)); n++ {
		w.roots[n].known = false
	}
	w.History, w.edits = append(w.History, s), append(w.edits, e)
}

func (w *walk) pop() { w.History, w.edits = w.History[:len(w.edits)-1], w.edits[:len(w.edits)-1] }

// isPast reports whether a next commit can have seen just these. Three writers can make a history if and only if
// no four of its commits are all concurrent, so it needn't say who made which.
func (w *walk) isPast(past Set) bool {
	for n, s := range w.History {
		if past.Has(n) && s.Past&^past != 0 {
			return false
		}
	}
	return w.width(w.all()&^past) < writers
}

// width returns the most of some commits that are all concurrent.
func (w *walk) width(s Set) int {
	if s == 0 {
		return 0
	}
	last := bits.Len8(uint8(s)) - 1
	s &^= only(last)
	return max(w.width(s), 1+w.width(s&^w.History[last].Past))
}

// next calls f with each history that has one more commit. Of the orders of one history it takes only those that
// ascend, and of two that differ by an exchange of X and Y only the one that patches X first.
func (w *walk) next(f func()) {
	var last Step
	if len(w.History) > 0 {
		last = w.History[len(w.History)-1]
	}
	hasX := w.Where(Step.patches) != 0
	try := func(s Step) {
		if cmp.Or(cmp.Compare(s.Past, last.Past), cmp.Compare(s.Verb, last.Verb), s.Target-last.Target) < 0 || s.Verb == PatchY && !hasX {
			return
		}
		if e, ok := w.plan(s); ok {
			w.push(s, e)
			f()
			w.pop()
		}
	}
	for past := last.Past; past <= w.all(); past++ {
		for verb, ok := Put, w.isPast(past); ok && verb <= UndoAtSea; verb++ {
			if verb < Undo {
				try(Step{verb, 0, past})
			}
			for target := 0; verb >= Undo && target < len(w.History); target++ {
				if past.Has(target) {
					try(Step{verb, target, past})
				}
			}
		}
	}
}

// A Visitor gets a history, what its record shows, and the promise that this breaks, if any. Each history that one visitor
// gets starts with all but the last commit of an earlier one. It may not keep the history.
type Visitor func(h History, v View, broken error)

// sharedDepth is the length of the histories that the workers divide among them.
const sharedDepth = 3

// Explore visits every history of up to depth commits, and returns how many there are of each length. Each of some
// workers has a visitor, and all of those get the shortest histories.
func Explore(depth, workers int, newVisitor func() Visitor) (counts [MaxDepth + 1]int64) {
	var taken atomic.Int64
	var mu sync.Mutex
	var wg sync.WaitGroup
	for worker := range workers {
		wg.Go(func() {
			w, visit, met, mine := new(walk), newVisitor(), int64(0), taken.Add(1)
			var own [MaxDepth + 1]int64
			var descend func()
			descend = func() {
				n := len(w.History)
				if n == sharedDepth {
					if met++; met != mine {
						return
					}
					defer func() { mine = taken.Add(1) }()
				}
				if n >= sharedDepth || worker == 0 {
					own[n]++
				}
				if visit(w.History, w.at(w.all()).View, w.judge()); n < depth {
					w.next(descend)
				}
			}
			w.next(descend)
			mu.Lock()
			defer mu.Unlock()
			for n := range own {
				counts[n] += own[n]
			}
		})
	}
	wg.Wait()
	return counts
}
