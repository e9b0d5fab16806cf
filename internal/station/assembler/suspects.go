package assembler

import (
	"slices"

	"tidewater/internal/station/epoch"
	"tidewater/internal/store/prolly"
)

// A Need is what is known of whether an offer needs a segment that is out of reach.
type Need uint8

const (
	MayNeed Need = iota
	NeedsNone
	NeedsLost  // one that a job has not found
	NeedsGroup // one whose custodians are all down
)

// Needs judges the offers, by the names of their runs. A segment is out of reach if its custodians are all down, or a
// job has not found it. Inline rows that were traced are judged exactly. Held rows are known only roughly and, for
// an index, only by job: the offers that shared a job with one at fault are not cleared.
func (a *Assembler) Needs() map[epoch.Name]Need {
	documents, last := &a.stages[epoch.Documents], &a.stages[epoch.Indexes]
	if !last.divided {
		last = documents
	}
	down := a.outOfReach(last)
	blocked := slices.Concat(down, last.notFound())
	// The documents that may have led to those tasks: all, and those whose rows can't be traced.
	sources, untraced := blocked, []int(nil)
	if last != documents {
		sources = nil
		for _, in := range last.inputs {
			if !in.mayTouch(blocked) {
				continue
			} else if sources = append(sources, in.tasks...); in.result.Rows.Held() {
				untraced = append(untraced, in.tasks...)
			}
		}
	}
	// This side may have had a stand-in's copies of the documents, which the other lacks.
	verdicts, downBefore := map[epoch.Name]Need{}, a.outOfReach(documents)
	for i, in := range documents.inputs {
		switch traced, name := a.Traces && !in.result.Rows.Held(), epoch.NameOfRuns(in.runs); {
		case traced && slices.ContainsFunc(downBefore, documents.needs[i].Has):
			verdicts[name] = NeedsGroup
		case len(sources) == 0:
		case traced && slices.ContainsFunc(down, last.needs[i].Has):
			verdicts[name] = NeedsGroup
		case traced && slices.ContainsFunc(blocked, last.needs[i].Has):
			verdicts[name] = NeedsLost
		case traced && !slices.ContainsFunc(untraced, documents.needs[i].Has), !traced && !in.mayTouch(sources):
			verdicts[name] = NeedsNone
		}
	}
	return verdicts
}

// notFound lists the tasks that start from a segment which a job still lacks.
func (st *stage) notFound() (tasks []int) {
	for _, sh := range st.all {
		if len(sh.lacked) == 0 || sh.built() {
			continue
		}
		lacked := func(old prolly.Subtree) bool { return slices.Contains(sh.lacked, old.Hash) }
		for _, t := range sh.tasks {
			if !st.reported.Has(t) && slices.ContainsFunc(st.old(t), lacked) {
				tasks = append(tasks, t)
			}
		}
	}
	return tasks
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
