package custody

import (
	"context"
	"io"
	"slices"

	"tidewater/internal/merge/fetch"
	"tidewater/internal/model/history"
	"tidewater/internal/store/chunk"
	"tidewater/internal/store/prolly"
)

// A shortfall is what a walk of top trees and logs found to be lacking of this station's share.
type shortfall struct {
	segments []prolly.Subtree
	walked   []chunk.Hash
	putOff   []prolly.Subtree          // nodes that it left out, as it had listed enough
	parents  map[chunk.Hash]chunk.Hash // of those segments and nodes
}

// listLacking makes the store hold a root's chunk, log and top tree. It lists the segments to fetch, up to about most.
func (p *pass) listLacking(ctx context.Context, from fetch.Reader, h chunk.Hash, most int) (l shortfall, err error) {
	root, err := history.LoadRoot(ctx, from, h)
	if err != nil {
		return l, err
	}
	p.state.diffs.advance(p.state.seen, root.Top, p.lacksAdded)
	trees := append(history.Tree(root.Log), history.Tree(root.Top)...)
	l.parents = map[chunk.Hash]chunk.Hash{}
	enter := func(sub prolly.Subtree) bool {
		if sub.Anchor == nil && len(l.segments) >= most {
			l.putOff = append(l.putOff, sub)
			return false
		} else if sub.Anchor == nil {
			return !p.state.seen.has(sub.Hash) && (sub.Kind != prolly.Leaf || !p.store.Has(sub.Hash))
		}
		if p.keepsSegment(sub.Anchor) && !p.foundWhole(sub.Hash) {
			l.segments, l.parents[sub.Hash] = append(l.segments, sub), l.walked[len(l.walked)-1]
		}
		return false
	}
	err = prolly.Walk(ctx, from, trees, nil, enter, func(sub prolly.Subtree, node *prolly.Node) error {
		l.walked = append(l.walked, sub.Hash)
		if node.Kind() == prolly.Top && node.Level() > 1 {
			for _, child := range node.Children(sub) {
				l.parents[child.Hash] = sub.Hash
			}
		}
		return nil
	})
	p.metrics.walked.Add(float64(len(l.walked)))
	return l, err
}

// foundWhole is HoldsWhole, but remembers a mark for the rest of the pass, as seen does for the nodes above it.
// The versions of a top node list mostly the same segments, and each look-up may read the disk.
func (p *pass) foundWhole(segment chunk.Hash) bool {
	if p.marked.has(segment) {
		return true
	} else if !p.store.Has(segment) || !p.HoldsWhole(segment) {
		return false
	}
	if p.marked.len() >= maxMarked {
		p.marked.clear()
	}
	p.marked.add(segment)
	return true
}

// readMarks tells foundWhole of as many marks as it has room for. Reading them in order costs a fraction of looking them up.
func (p *pass) readMarks() {
	_ = p.eachWhole(func(segment chunk.Hash, _ int64) error { // the rest are looked up
		if p.marked.add(segment); p.marked.len() >= maxMarked/2 {
			return io.EOF
		}
		return nil
	})
}

// noteWhole adds to seen the nodes of a finished walk that are above none of the segments which are still lacking,
// and none of the nodes that were put off.
func (l shortfall) noteWhole(seen *hashSet, lacking []prolly.Subtree) {
	above := map[chunk.Hash]bool{}
	for _, seg := range slices.Concat(lacking, l.putOff) {
		for h, ok := l.parents[seg.Hash]; ok && !above[h]; h, ok = l.parents[h] {
			above[h] = true
		}
	}
	for _, h := range l.walked {
		if !above[h] {
			seen.add(h)
		}
	}
}
