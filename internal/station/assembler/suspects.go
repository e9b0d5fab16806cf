package assembler

import (
	"slices"

	"tidewater/internal/station/epoch"
	"tidewater/internal/store/prolly"
)

// Cleared returns the names of the offers' rows that can't have led to a segment whose custodians are all down.
// For a segment of an index, that is known only by job: the offers that shared a job with one at fault are not cleared.
func (a *Assembler) Cleared() map[epoch.Name]bool {
	documents, indexes := &a.stages[epoch.Documents], &a.stages[epoch.Indexes]
	tasks := a.outOfReach(documents)
	if indexes.divided {
		blocked := a.outOfReach(indexes)
		tasks = nil
		for _, in := range indexes.inputs {
			if in.mayTouch(blocked) {
				tasks = append(tasks, in.tasks...)
			}
		}
	}
	cleared := map[epoch.Name]bool{}
	for _, in := range documents.inputs {
		if len(tasks) > 0 && !in.mayTouch(tasks) {
			cleared[in.name] = true
		}
	}
	return cleared
}

// Blocked counts the tasks so far that start from a segment whose custodians are all down.
func (a *Assembler) Blocked() int {
	return len(a.outOfReach(&a.stages[epoch.Documents])) + len(a.outOfReach(&a.stages[epoch.Indexes]))
}

// mayTouch reports whether some of the tasks may need the rows. Where inline rows lie is not known here.
func (in *input) mayTouch(tasks []int) bool {
	return len(tasks) > 0 && !in.result.Rows.Held() || slices.ContainsFunc(tasks, in.touches.Has)
}

// outOfReach lists the tasks that start from a segment whose custodians are all down.
func (a *Assembler) outOfReach(st *stage) (tasks []int) {
	isDown := func(seg prolly.Subtree) bool {
		rank := 0
		for id := range a.fleet.Order(seg.Anchor) {
			if rank++; rank > a.fleet.Copies() || a.fleet.Up(id) {
				break
			} else if rank == a.fleet.Copies() {
				return true
			}
		}
		return false
	}
	for t := range st.tasks.Len() {
		if slices.ContainsFunc(st.old(t), isDown) {
			tasks = append(tasks, t)
		}
	}
	return tasks
}
