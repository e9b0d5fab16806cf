package prolly

import (
	"bytes"
	"context"
	"fmt"
	"slices"

	"tidewater/internal/store/chunk"
)

// A Task is one segment to build. Its result goes to EditTop, followed by an
// empty Subtree for each of Drops.
type Task struct {
	Span  Span      `cbor:"1,keyasint"`           // Lo is the segment's anchor
	Old   []Subtree `cbor:"2,keyasint,omitempty"` // the old segments that overlap Span
	Drops [][]byte  `cbor:"3,keyasint,omitempty"` // old anchors inside Span, which end
}

// Plan returns the segments to build, in order, for a batch of edits to the
// tree at top. added is the anchors that the batch sets, which may exist
// already, and removed those that it removes, which may not exist; both in any
// order. touched selects the keys that it changes; nil touches all 256 ranges.
// Plan reads only top nodes, and only those near the changes.
func Plan(ctx context.Context, src chunk.Source, top chunk.Hash, added, removed [][]byte, touched Selector) ([]Task, error) {
	list, err := PlanList(ctx, src, top, added, removed, touched)
	return list.All(), err
}

// PlanList is Plan for a caller that shares the tasks out.
func PlanList(ctx context.Context, src chunk.Source, top chunk.Hash, added, removed [][]byte, touched Selector) (TaskList, error) {
	p := &planner{added: explicit(added), removed: explicit(removed), touched: touched}
	for _, key := range p.added {
		if p.removed.has(key) {
			return TaskList{}, fmt.Errorf("anchor %q is both added and removed; pass only its last change", key)
		}
	}
	if top.IsZero() {
		p.vacant(RangeSpan(0).Lo, nil)
	}
	err := Walk(ctx, src, []Subtree{{Hash: top, Kind: Top}}, p, nil, func(self Subtree, n *Node) error {
		if self.Hash == top {
			p.vacant(RangeSpan(0).Lo, n.Key(0))
		}
		if !n.listsSegments() {
			return nil
		}
		for i := range n.Len() {
			s := n.child(&self, i)
			p.piece(s.Span, &s)
			p.vacant(s.Span.Hi, n.childSpan(&self, i).Hi)
		}
		return SkipChildren
	})
	if err != nil {
		return TaskList{}, err
	}
	p.begin(nil)
	p.tasks.trim()
	return p.tasks, nil
}

// explicit sorts anchors, leaving out repeats and implicit ones, which never come or go.
func explicit(anchors [][]byte) Keys {
	keys := slices.DeleteFunc(slices.Clone(anchors), func(key []byte) bool { return len(key) < 2 })
	slices.SortFunc(keys, bytes.Compare)
	return slices.CompactFunc(keys, bytes.Equal)
}

// A planner sees the key space as pieces, each starting at an old anchor: the
// old segments, and the vacant starts of ranges whose implicit segment is empty.
type planner struct {
	added, removed Keys
	touched        Selector
	tasks          TaskList
	latest         Task // is listed once the next begins
}

// Overlaps selects what must be rebuilt. That includes the piece before a
// removed anchor, which takes over its entries.
func (p *planner) Overlaps(lo, hi []byte) bool {
	return selects(p.touched, Span{Lo: lo, Hi: hi}) ||
		p.added.Overlaps(lo, hi) || p.removed.Overlaps(lo, hi) || p.removed.has(hi)
}

// vacant plans [lo, hi), where no segment lies. lo is the start of a range,
// unless the span is empty, or nil if it lies past the last range.
func (p *planner) vacant(lo, hi []byte) {
	for len(lo) > 0 && below(lo, hi) {
		end := RangeSpan(lo[0]).Hi
		p.piece(Span{Lo: lo, Hi: lower(end, hi)}, nil)
		lo = end
	}
}

// piece plans one piece, whose segment is old, or nil if it is vacant.
func (p *planner) piece(span Span, old *Subtree) {
	if !p.Overlaps(span.Lo, span.Hi) {
		return
	}
	if p.latest.Span.Lo == nil || !p.removed.has(span.Lo) {
		p.begin(span.Lo)
	}
	i, found := slices.BinarySearchFunc(p.added, span.Lo, bytes.Compare)
	if found {
		i++
	}
	for ; i < len(p.added) && below(p.added[i], span.Hi); i++ {
		p.extend(p.added[i], old)
		p.begin(p.added[i])
	}
	p.extend(span.Hi, old)
}

// begin lists the latest task, and starts the next at an anchor.
func (p *planner) begin(anchor []byte) {
	if p.latest.Span.Lo != nil {
		p.tasks.Add(p.latest)
	}
	p.latest.Span, p.latest.Old = Span{Lo: anchor}, p.latest.Old[:0]
}

// extend stretches the latest task to hi, over old.
func (p *planner) extend(hi []byte, old *Subtree) {
	t := &p.latest
	t.Span.Hi = hi
	if old != nil {
		t.Old = append(t.Old, *old)
	}
}
