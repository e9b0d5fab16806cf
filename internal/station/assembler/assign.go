package assembler

import (
	"cmp"
	"maps"
	"math"
	"slices"

	"tidewater/internal/history"
	"tidewater/internal/member"
	"tidewater/internal/prolly"
	"tidewater/internal/settle"
	"tidewater/internal/station/epoch"
)

// Any station can build a segment, but one that lacks the old version must fetch that while
// boats wait. So a segment is built where the old one is: on its custodians or, until they
// have copied it, on its last builder. That goes for a segment that splits off too, although it
// belongs to other custodians. They fetch it afterwards, like any copy.
//
// A stage lasts as long as its slowest job, and segments' sizes vary as widely as their mean. So
// a large epoch evens out the rows, and pays for a fetch where a station would otherwise have
// more than its share. A small one picks whoever answers soonest.

// maxLosses is how often the same work may be lost before its epoch fails.
const maxLosses = 6

// giveOut makes a stage's first shares. Jobs that were found are taken as they are.
func (a *Assembler) giveOut(now epoch.Time, st *stage) {
	free := make([]bool, len(st.tasks))
	for t := range free {
		free[t] = a.needs(st, st.tasks[t])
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

// needs reports whether a task must be built. A replay needs those of its segments, and all documents if it needs their rows.
func (a *Assembler) needs(st *stage, t prolly.Task) bool {
	_, lost := slices.BinarySearchFunc(a.Remake, t.Span.Lo, func(seg prolly.Subtree, key []byte) int { return slices.Compare(seg.Anchor, key) })
	return a.Remake == nil || lost || st.kind == epoch.Documents && a.losesIndexes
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
		id := slices.MinFunc(able, func(x, y member.ID) int { return cmp.Compare(st.openAt(x), st.openAt(y)) })
		a.start(now, st, &share{owner: id, runs: lost.runs, parent: lost})
	}
}

// openAt counts the shares that a station has yet to do.
func (st *stage) openAt(id member.ID) (n int) {
	for _, sh := range st.all[st.offered:] {
		if sh.owner == id && sh.open() {
			n++
		}
	}
	return n
}

// owners lists the stations that have had a share's work. The share may be nil.
func (sh *share) owners() (ids []member.ID) {
	for ; sh != nil; sh = sh.parent {
		ids = append(ids, sh.owner)
	}
	return ids
}

// slack is how much more than the mean a station is given before others fetch segments to relieve it.
const slack = 1.15

// assign gives out tasks, heaviest first, as the first shares of a stage or as the parts of a lost one.
func (a *Assembler) assign(now epoch.Time, st *stage, tasks []int, lost *share) {
	assigned, load, tried, total := map[member.ID][]int{}, map[member.ID]int{}, lost.owners(), 0
	for _, t := range tasks {
		total += st.weights[t]
	}
	fair := int(slack * float64(total) / float64(max(a.fleet.Size()-len(a.fleet.Down()), 1)))
	for _, t := range slices.SortedStableFunc(slices.Values(tasks), func(x, y int) int { return cmp.Compare(st.weights[y], st.weights[x]) }) {
		able := a.able(st.tasks[t].Span.Lo, tried)
		if len(able) == 0 {
			return
		}
		old, custodians := a.oldOf(st, t), slices.Clip(able)
		// What is made again goes to a custodian, since readers are told only of first builders.
		if lost == nil && a.Remake == nil && !a.Published {
			able = a.withHolders(able, old)
		}
		id := slices.MinFunc(able, func(x, y member.ID) int {
			if !a.Large {
				return cmp.Or(cmp.Compare(old.cost(x), old.cost(y)), cmp.Compare(a.fleet.Distance(x), a.fleet.Distance(y)))
			}
			// A fetch costs its source as much again. Building elsewhere than on a custodian costs one more copy of the rows, later.
			excess := func(id member.ID) int {
				rows := max(load[id]+st.weights[t], fair) + 2*old.cost(id)
				if !slices.Contains(custodians, id) {
					rows += st.weights[t] / fetchedPerRow
				}
				return rows
			}
			return cmp.Or(cmp.Compare(excess(x), excess(y)), cmp.Compare(load[x], load[y]))
		})
		assigned[id], load[id] = append(assigned[id], t), load[id]+st.weights[t]+old.cost(id)
	}
	for _, id := range slices.SortedFunc(maps.Keys(assigned), member.ID.Compare) {
		slices.Sort(assigned[id])
		a.start(now, st, &share{owner: id, tasks: assigned[id], parent: lost})
	}
}

// An oldSegment is one that a task starts from.
type oldSegment struct {
	custodians []member.ID
	builder    *Builder // if the custodians may not have it yet
	entries    int      // about how many of them the task takes over
}

type oldSegments []oldSegment

// oldOf describes the segments that a task starts from. One that splits is taken to do so evenly.
func (a *Assembler) oldOf(st *stage, t int) (olds oldSegments) {
	for _, seg := range st.tasks[t].Old {
		old := oldSegment{entries: int(min(seg.Count, math.MaxInt32)) / st.pieces[seg.Hash]}
		for id := range a.fleet.Order(seg.Anchor) {
			if old.custodians = append(old.custodians, id); len(old.custodians) == member.Copies {
				break
			}
		}
		if b, ok := a.fleet.Builder(seg.Hash); ok && a.fleet.Up(b.Station) {
			old.builder = &b
		}
		olds = append(olds, old)
	}
	return olds
}

// fetchedPerRow is how many entries of a segment can be fetched for the cost of applying one row.
const fetchedPerRow = 2

// cost is what a station must fetch before it can start, in rows. A custodian that is behind needs only what has changed.
func (olds oldSegments) cost(id member.ID) (rows int) {
	for _, old := range olds {
		switch custodian := slices.Contains(old.custodians, id); {
		case old.builder != nil && old.builder.Station == id, old.builder == nil && custodian:
		case custodian:
			rows += 1 + min(old.builder.Rows, old.entries)/fetchedPerRow
		default:
			rows += 1 + old.entries/fetchedPerRow
		}
	}
	return rows
}

// withHolders adds to a task's candidates the stations that have its old segments, as far as they are fit for work.
func (a *Assembler) withHolders(able []member.ID, olds oldSegments) []member.ID {
	for _, old := range olds {
		holders := slices.DeleteFunc(slices.Clone(old.custodians), func(id member.ID) bool { return !a.fleet.Up(id) || a.fleet.Spared(id) })
		if old.builder != nil {
			holders = []member.ID{old.builder.Station}
		}
		for _, id := range holders {
			if !a.spares(id) && !a.fleet.Suspected(id) && !slices.Contains(able, id) {
				able = append(able, id)
			}
		}
	}
	return able
}

// locate lists the builders of those old segments of an order that its owner may have to fetch from them.
func (a *Assembler) locate(owner member.ID, tasks []prolly.Task) (locations []epoch.Location) {
	for _, seg := range settle.OldSegments(tasks) {
		if b, ok := a.fleet.Builder(seg.Hash); ok && b.Station != owner {
			locations = append(locations, epoch.Location{Station: b.Station, Anchors: [][]byte{seg.Anchor}})
		}
	}
	return locations
}

// able returns the stations that are equally fit for the work under a key: its custodians,
// or else those that are spared, or else suspected ones, or else a stand-in, or else one that has been tried.
// The epoch's own spare is not spared work that has been lost, as the other custodians have their own shares.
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
		case a.fleet.Spared(id) || a.spares(id) && len(tried) == 0:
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

// sparingFleet is how many stations must be up for one to be spared, which then costs an eighth at most.
const sparingFleet = 8

func (a *Assembler) spares(id member.ID) bool {
	return id == a.Spare && a.fleet.Size()-len(a.fleet.Down()) >= sparingFleet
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
	order := epoch.Order{Epoch: a.Name, Name: sh.name, Stage: st.kind, Large: a.Large, Hold: a.holds(st, sh), Urgent: a.rooted(),
		Runs: sh.runs, Tasks: st.tasksAt(sh.tasks), Down: a.fleet.Down()}
	order.Locations = a.locate(sh.owner, order.Tasks)
	for _, in := range sh.inputs {
		order.Inputs = append(order.Inputs, epoch.Input{Name: in.name, Sources: in.sources})
	}
	if st.kind == epoch.Documents {
		order.Commits = new(a.Commits)
	}
	a.out.Do(epoch.SendDown{To: sh.owner, Flight: a.Flight, Down: epoch.Down{Order: &order}})
}
