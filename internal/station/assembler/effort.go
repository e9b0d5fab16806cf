package assembler

import (
	"math"

	"tidewater/internal/merge/settle"
	"tidewater/internal/net/member"
	"tidewater/internal/station/epoch"
)

// A row that falls among old entries costs the rewriting of their leaf, which is several times its own cost. So shares
// with as many rows differ widely in time, if one has new segments and another a few rows for each of many old ones.
// A task's effort is its weight and the leaves that it is likely to rewrite, in rows. See journal/the-critical-path.md.
const (
	// entriesPerRow is how many old entries a row has rewritten, while rows are too few to share leaves by chance.
	entriesPerRow = 32
	// sentPerRow is how many rows can be packed and sent for the cost of applying one.
	sentPerRow = 2
	// effortStep is what the leaves' part is rounded down to.
	effortStep = 64
)

// A sharing is how a stage's work is weighed.
type sharing struct {
	// For the cost of one row, so many entries can be rewritten, or rows copied
	// once more after the root, as they are if no custodian has built them.
	rewritten, copied int
	// slack is how much more than the mean a station is given before others fetch segments to relieve it.
	slack      float64
	heavyFirst bool // see looseLast
	sending    bool // counts against the stations that hold the stage's rows
	keeps      bool // see keepAtSources
}

// sharingFor goes by the size of the fleet. Among hundreds, most of a station's time goes in moving rows, and the
// indexes wait for whichever has derived the most. See journal/even-sources.md.
func sharingFor(kind epoch.Stage, stations int) sharing {
	if kind == epoch.Documents && stations >= member.LargeFleet {
		return sharing{rewritten: 16, copied: 8, slack: 1.07, heavyFirst: true, sending: true, keeps: true}
	}
	return sharing{rewritten: 4, copied: 2, slack: 1.15, sending: kind == epoch.Indexes}
}

func (st *stage) estimateEfforts() {
	unsampled := st.unsampledRows()
	st.efforts = make([]int, st.tasks.Len())
	for t := range st.efforts {
		entries := 1 + st.entriesOf(t)
		rewritten := entries * -math.Expm1(-float64(max(st.rowsOf(t), unsampled))*entriesPerRow/entries)
		st.efforts[t] = st.weights[t] + int(rewritten/float64(st.sharing.rewritten)/effortStep)*effortStep
	}
}

// entriesOf is about how many old entries a task takes over.
func (st *stage) entriesOf(t int) (entries float64) {
	for _, old := range st.old(t) {
		entries += float64(old.Count) / float64(1+st.pieces[old.Hash])
	}
	return entries
}

// unsampledRows is about how many rows a task has if none was sampled. By Good and Turing's estimate, those tasks
// together have as many as the sample gives to the tasks that it has met once.
func (st *stage) unsampledRows() int {
	never, once := 1, 0
	for t := range st.weights {
		switch st.rowsOf(t) / settle.SampleEvery {
		case 0:
			never++
		case 1:
			once++
		}
	}
	return settle.SampleEvery * min(once, never) / never
}

// loadWithSending counts against each station the rows that a stage will pull from it, and returns all that effort. For the
// documents it counts only what is beyond the usual holder's. Those must stay even, as the indexes wait for whoever derives most.
func (c *candidates) loadWithSending(st *stage) (total int) {
	holders := map[*candidate]bool{}
	for _, in := range st.inputs {
		if in.held > 0 {
			holders[c.of(in.owner)] = true
			c.of(in.owner).sends += in.held / sentPerRow
		}
	}
	all := 0
	for one := range holders {
		all += one.sends
	}
	for one := range holders {
		if st.kind == epoch.Documents {
			one.sends = max(one.sends-max(all/len(holders), 0), 0)
		}
		one.load, total = one.load+one.sends, total+one.sends
	}
	return total
}
