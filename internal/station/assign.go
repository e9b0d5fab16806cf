package station

import (
	"bytes"
	"cmp"
	"math"
	"slices"

	"tidewater/internal/member"
	"tidewater/internal/op"
	"tidewater/internal/prolly"
	"tidewater/internal/settle"
)

// Any of a segment's custodians can build it. A stage lasts as long as its
// slowest builder, and segments' sizes vary as widely as their mean. So a large
// round evens out the rows, and a small one picks whoever answers soonest.

// taskRows is what a task costs apart from its rows, in rows.
const taskRows = 100

// weigh estimates the work of each task from the inputs' samples.
func weigh(tasks []prolly.Task, held []input) []int {
	weights := slices.Repeat([]int{taskRows}, len(tasks))
	for _, in := range held {
		for _, key := range in.sample {
			t, starts := slices.BinarySearchFunc(tasks, key, func(t prolly.Task, key []byte) int { return bytes.Compare(t.Span.Lo, key) })
			if !starts {
				t--
			}
			if t >= 0 {
				weights[t] += settle.SampleEvery
			}
		}
	}
	return weights
}

// firstTry reports whether a small round has yet to ask any builder of this stage.
func (st *stage) firstTry() bool { return !st.bulk && len(st.shares) == 0 }

// assign gives out the tasks that have too few good shares, heaviest first. Each builder's are in order.
func (st *stage) assign(good func(*share) bool, down []member.ID) (map[member.ID][]int, error) {
	counts, due := st.counts(good), []int(nil)
	for t, count := range counts {
		if count < st.needed() {
			due = append(due, t)
		}
	}
	slices.SortStableFunc(due, func(a, b int) int { return cmp.Compare(st.weights[b], st.weights[a]) })
	assigned, load, distance := map[member.ID][]int{}, map[member.ID]int{}, map[member.ID]int{}
	cost := func(id member.ID) int { return 0 }
	if st.bulk {
		cost = func(id member.ID) int { return load[id] }
		if st.s.inLargeFleet() {
			load[st.s.self] = math.MaxInt / 2 // everyone is waiting for the coordinator's core
		}
	} else if st.firstTry() && st.builders == 1 {
		cost = func(id member.ID) int {
			if _, known := distance[id]; !known {
				distance[id] = int(st.s.distance(id).Milliseconds())
			}
			return distance[id]
		}
	}
	for _, t := range due {
		wanted := st.builders - counts[t]
		able, custodians := st.able(t, wanted, good, down)
		if counts[t]+len(able) < st.needed() {
			return nil, op.Unreachable("too few stations are up to build and keep segments")
		}
		if custodians {
			slices.SortStableFunc(able, func(a, b member.ID) int { return cmp.Compare(cost(a), cost(b)) })
		}
		for _, id := range able[:min(wanted, len(able))] {
			assigned[id], load[id] = append(assigned[id], t), load[id]+st.weights[t]
		}
	}
	for _, tasks := range assigned {
		slices.Sort(tasks)
	}
	return assigned, nil
}

// able returns the stations that are up and not yet at work on a task, in its
// anchor's order: its custodians if those are as many as wanted, and else all.
func (st *stage) able(t, wanted int, good func(*share) bool, down []member.ID) (_ []member.ID, custodians bool) {
	unfit := func(id member.ID) bool {
		return slices.Contains(down, id) || slices.ContainsFunc(st.shares, func(sh *share) bool {
			if sh.builder != id || !good(sh) {
				return false
			}
			_, has := slices.BinarySearch(sh.tasks, t)
			return has
		})
	}
	roster, anchor := st.s.roster(), st.tasks[t].Span.Lo
	if able := slices.DeleteFunc(slices.Clone(roster.Custodians(anchor)), unfit); len(able) >= wanted {
		return able, true
	}
	return slices.DeleteFunc(roster.Rank(anchor), unfit), false
}
