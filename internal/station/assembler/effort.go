package assembler

import (
	"math"

	"tidewater/internal/merge/settle"
)

// A row that falls among old entries costs the rewriting of their leaf, which is several times its own cost. So shares
// with as many rows differ widely in time, if one has new segments and another a few rows for each of many old ones.
// A task's effort is its weight and the leaves that it is likely to rewrite, in rows. See journal/the-critical-path.md.
const (
	// entriesPerRow is how many old entries a row has rewritten, while rows are too few to share leaves by chance.
	entriesPerRow = 32
	// rewrittenPerRow is how many entries can be rewritten for the cost of applying one row.
	rewrittenPerRow = 4
	// effortStep is what the leaves' part is rounded down to.
	effortStep = 64
)

func (st *stage) estimateEfforts() {
	unsampled := st.unsampledRows()
	st.efforts = make([]int, st.tasks.Len())
	for t := range st.efforts {
		entries := 1.0
		for _, old := range st.old(t) {
			entries += float64(old.Count) / float64(1+st.pieces[old.Hash])
		}
		rewritten := entries * -math.Expm1(-float64(max(st.rowsOf(t), unsampled))*entriesPerRow/entries)
		st.efforts[t] = st.weights[t] + int(rewritten/rewrittenPerRow/effortStep)*effortStep
	}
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
