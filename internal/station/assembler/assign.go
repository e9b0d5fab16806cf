package assembler

import (
	"cmp"
	"maps"
	"slices"

	"tidewater/internal/history"
	"tidewater/internal/member"
	"tidewater/internal/prolly"
	"tidewater/internal/station/epoch"
)

// Any of a segment's custodians can build it. A stage lasts as long as its slowest
// job, and segments' sizes vary as widely as their mean. So a large epoch evens out
// the rows, and a small one picks whoever answers soonest.

// maxLosses is how often the same work may be lost before its epoch fails.
const maxLosses = 6

// giveOut makes a stage's first shares. Jobs that were found are taken as they are.
func (a *Assembler) giveOut(now epoch.Time, st *stage) {
	free := make([]bool, len(st.tasks))
	for t := range free {
		free[t] = true
	}
	for _, found := range a.Found {
		if tasks := st.match(found.Anchors, free); len(tasks) > 0 && a.fleet.Up(found.Owner) && a.nameOf(st, tasks) == found.Name {
			for _, t := range tasks {
				free[t] = false
			}
			a.start(now, st, &share{owner: found.Owner, tasks: tasks})
		}
	}
	var rest []int
	for t := range free {
		if free[t] {
			rest = append(rest, t)
		}
	}
	a.assign(now, st, rest, nil)
}

// match returns the tasks with the given anchors, or nil unless all of them are there and free.
func (st *stage) match(anchors [][]byte, free []bool) (tasks []int) {
	for _, anchor := range anchors {
		t, ok := slices.BinarySearchFunc(st.tasks, anchor, func(t prolly.Task, key []byte) int { return slices.Compare(t.Span.Lo, key) })
		if !ok || !free[t] || len(tasks) > 0 && t <= tasks[len(tasks)-1] {
			return nil
		}
		tasks = append(tasks, t)
	}
	return tasks
}

// cutUp gives the work of a lost share to others.
func (a *Assembler) cutUp(now epoch.Time, st *stage, lost *share) {
	if len(lost.owners()) >= maxLosses {
		a.fail(lost.why)
		return
	}
	if st.kind != epoch.Sort {
		a.assign(now, st, lost.tasks, lost)
		return
	}
	largest := slices.MaxFunc(lost.runs, func(x, y history.Info) int { return cmp.Compare(x.Edits, y.Edits) })
	if able := a.able(largest.Key(), lost.owners()); len(able) > 0 {
		a.start(now, st, &share{owner: able[0], runs: lost.runs, parent: lost})
	}
}

// owners lists the stations that have had a share's work. The share may be nil.
func (sh *share) owners() (ids []member.ID) {
	for ; sh != nil; sh = sh.parent {
		ids = append(ids, sh.owner)
	}
	return ids
}

// assign gives out tasks, heaviest first, as the first shares of a stage or as the parts of a lost one.
func (a *Assembler) assign(now epoch.Time, st *stage, tasks []int, lost *share) {
	assigned, load, tried := map[member.ID][]int{}, map[member.ID]int{}, lost.owners()
	cheaper := func(x, y member.ID) int { return cmp.Compare(a.fleet.Distance(x), a.fleet.Distance(y)) }
	if a.Large {
		cheaper = func(x, y member.ID) int { return cmp.Compare(load[x], load[y]) }
	}
	for _, t := range slices.SortedStableFunc(slices.Values(tasks), func(x, y int) int { return cmp.Compare(st.weights[y], st.weights[x]) }) {
		able := a.able(st.tasks[t].Span.Lo, tried)
		if len(able) == 0 {
			return
		}
		id := slices.MinFunc(able, cheaper)
		assigned[id], load[id] = append(assigned[id], t), load[id]+st.weights[t]
	}
	for _, id := range slices.SortedFunc(maps.Keys(assigned), member.ID.Compare) {
		slices.Sort(assigned[id])
		a.start(now, st, &share{owner: id, tasks: assigned[id], parent: lost})
	}
}

// able returns the stations that are equally fit for the work under a key: its custodians,
// or else those that are spared, or else suspected ones, or else a stand-in, or else one that has been tried.
// If there is none, the epoch fails.
func (a *Assembler) able(key []byte, tried []member.ID) []member.ID {
	var custodians, spared, suspected, again []member.ID
	rank := 0
	for id := range a.fleet.Order(key) {
		switch rank++; {
		case !a.fleet.Up(id):
		case slices.Contains(tried, id):
			again = append(again, id)
		case rank > member.Copies:
			return []member.ID{id}
		case a.fleet.Suspected(id):
			suspected = append(suspected, id)
		case a.fleet.Spared(id):
			spared = append(spared, id)
		default:
			custodians = append(custodians, id)
		}
		if rank == member.Copies && len(custodians)+len(spared)+len(suspected) > 0 {
			break
		}
	}
	for _, ids := range [][]member.ID{custodians, spared, suspected, again} {
		if len(ids) > 0 {
			return ids
		}
	}
	a.fail("no station is up to build segments")
	return nil
}

func (st *stage) tasksAt(numbers []int) []prolly.Task {
	tasks := make([]prolly.Task, len(numbers))
	for i, t := range numbers {
		tasks[i] = st.tasks[t]
	}
	return tasks
}

func (a *Assembler) nameOf(st *stage, tasks []int) epoch.Name {
	return epoch.NameOfJob(a.Name, st.tasksAt(tasks))
}

// start names a new share, works out which rows it needs, and orders it.
func (a *Assembler) start(now epoch.Time, st *stage, sh *share) {
	if sh.name = a.nameOf(st, sh.tasks); st.kind == epoch.Sort {
		sh.name = epoch.NameOfRuns(sh.runs)
	}
	for _, t := range sh.tasks {
		sh.weight += st.weights[t]
	}
	for _, in := range st.inputs {
		if slices.ContainsFunc(sh.tasks, in.touches.Has) {
			sh.inputs = append(sh.inputs, in)
		}
	}
	sh.began = now
	st.add(sh)
	a.send(now, st, sh)
}

// holds reports whether a share must keep its rows for others to pull. A part must, as the orders of the next stage may be out already.
func (a *Assembler) holds(st *stage, sh *share) bool {
	return st.kind != epoch.Indexes && (a.Large || sh.parent != nil)
}

func (a *Assembler) send(now epoch.Time, st *stage, sh *share) {
	sh.sent, sh.moved, sh.awaits, sh.early = now, now, nil, false
	order := epoch.Order{Epoch: a.Name, Name: sh.name, Stage: st.kind, Large: a.Large, Hold: a.holds(st, sh),
		Runs: sh.runs, Tasks: st.tasksAt(sh.tasks), Down: a.fleet.Down()}
	for _, in := range sh.inputs {
		order.Inputs = append(order.Inputs, epoch.Input{Name: in.name, Sources: in.sources})
	}
	if st.kind == epoch.Documents {
		order.Commits = new(a.Commits)
	}
	a.out.Do(epoch.SendDown{To: sh.owner, Flight: a.Flight, Down: epoch.Down{Order: &order}})
}
