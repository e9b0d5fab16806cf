package assembler

import (
	"cmp"
	"slices"
)

// A burst's new records make a few large segments for each group of custodians, so some groups get twice the mean.
// But such a task is loose: it takes over few old entries, and any station can build it for the price of one more
// copy. Loose tasks are given out last, and level what the others have left uneven.
const (
	// leastLoose is the rows for which that is worth a look at every station.
	leastLoose = 4096
	// A loose task has looseRows for each old entry, at least.
	looseRows = 2
)

func (st *stage) isLoose(t int) bool {
	return st.rowsOf(t) >= leastLoose && float64(st.rowsOf(t)) >= looseRows*st.entriesOf(t)
}

// keepAtSources gives loose tasks to the station that holds most of their rows, as a survey's new records lie together.
// Building those rows costs it about what sending them would, and nobody has to receive them. Their segments move later,
// when no boat waits. With what its custody will bring, no station gets over the mean share. It returns the other tasks.
func (c *candidates) keepAtSources(st *stage, tasks []int, mean int) []int {
	if st.mains == nil || !st.sharing.keeps {
		return tasks
	}
	var olds oldSegments
	bound := c.boundEfforts(st, tasks)
	return slices.DeleteFunc(tasks, func(t int) bool {
		main := st.mains[t]
		if !st.isLoose(t) || 2*main.Rows < st.rowsOf(t) {
			return false
		}
		to := c.of(st.inputs[main.Input].owner)
		if !to.trusted || to.spared || to.timeFor(bound[to]+to.load+st.efforts[t]) > mean {
			return false
		}
		olds = c.appendOld(olds[:0], st, t, c.groupOf(st.tasks.Anchor(t)))
		to.tasks, to.load = append(to.tasks, t), to.load+st.efforts[t]+olds.cost(to)
		to.sends -= 2 * main.Rows / sentPerRow // both ends of the way
		return true
	})
}

// boundEfforts returns about how much of the tasks that are not loose each custodian can't pass on to another.
func (c *candidates) boundEfforts(st *stage, tasks []int) map[*candidate]int {
	bound := map[*candidate]int{}
	for _, t := range tasks {
		if key := st.tasks.Anchor(t); !st.isLoose(t) {
			able := c.ableFor(key, c.groupOf(key))
			for _, one := range able {
				bound[one] += st.efforts[t] / (len(able) * len(able))
			}
		}
	}
	return bound
}

// looseLast moves the loose tasks to the end, and returns how many others there are. Among hundreds, one
// that is half of a fair share by itself stays in front. Given out last, it would come on top of a station's other tasks.
func (st *stage) looseLast(tasks []int, fair int) (_ []int, bound int) {
	var loose []int
	tasks = slices.DeleteFunc(tasks, func(t int) bool {
		isLoose := st.isLoose(t) && (!st.sharing.heavyFirst || st.efforts[t] < fair/2)
		if isLoose {
			loose = append(loose, t)
		}
		return isLoose
	})
	return append(tasks, loose...), len(tasks)
}

// withIdlest adds to a task's candidates the station that would end it first.
func (c *candidates) withIdlest(able []*candidate, effort int) []*candidate {
	if c.fit == nil {
		c.fit = []*candidate{}
		for id := range c.fleet.Order(c.Name[:]) {
			if one := c.of(id); one.trusted && !one.spared {
				c.fit = append(c.fit, one)
			}
		}
	}
	if len(c.fit) == 0 {
		return able
	}
	return append(able, slices.MinFunc(c.fit, func(a, b *candidate) int {
		return cmp.Compare(a.timeFor(a.load+effort), b.timeFor(b.load+effort))
	}))
}
