package homes

import (
	"bytes"
	"cmp"
	"slices"

	"tidewater/internal/net/member"
	"tidewater/internal/store/prolly"
)

// newPerOld is how many new rows a segment may have for each old one, and still stay where the old ones are. The rest
// go by their own hashes, which moves little, and spreads a first load or one boat's survey over many builders.
const newPerOld = 4

// SplitsOf lists the new anchors of a stage, those that take over the most old rows first. rows estimates a task's new ones.
func SplitsOf(tasks *prolly.TaskList, rows func(task int) int) []member.Split {
	type split struct {
		member.Split
		taken uint64
	}
	var splits []split
	var pieces pieces
	var olds []prolly.Subtree
	for t := range tasks.Len() {
		anchor := tasks.Anchor(t)
		olds = tasks.AppendOld(olds[:0], t)
		// An anchor of one byte starts a range, and is never new.
		if len(anchor) < 2 || len(olds) > 0 && bytes.Equal(olds[0].Anchor, anchor) {
			continue
		}
		s := split{Split: member.Split{Anchor: anchor}}
		for _, old := range olds { // there are several if anchors have gone too
			if taken := pieces.taken(tasks, t, old); taken > s.taken {
				s.Parent, s.taken = old.Anchor, taken
			}
		}
		if uint64(rows(t)) > newPerOld*s.taken {
			s.Parent = nil
		}
		splits = append(splits, s)
	}
	slices.SortStableFunc(splits, func(a, b split) int { return cmp.Compare(b.taken, a.taken) })
	listed := make([]member.Split, len(splits))
	for i, s := range splits {
		listed[i] = s.Split
	}
	return listed
}

// pieces is the tasks from first to last, among which the old segment with an anchor is divided.
type pieces struct {
	anchor      []byte
	first, last int
}

// taken estimates how many rows of an old segment go to task t. New keys may lie evenly among the old ones, or all in
// one place, which leaves about half of those to the last piece.
func (p *pieces) taken(tasks *prolly.TaskList, t int, old prolly.Subtree) uint64 {
	if !bytes.Equal(p.anchor, old.Anchor) {
		*p = pieces{old.Anchor, t, t}
		if bytes.Compare(old.Anchor, tasks.Anchor(t)) < 0 {
			p.first--
		}
		for p.last+1 < tasks.Len() && old.Span.Overlaps(tasks.Span(p.last+1)) {
			p.last++
		}
	}
	n := p.last - p.first + 1
	if t == p.last {
		n = min(n, 2)
	}
	return old.Count / uint64(n)
}
