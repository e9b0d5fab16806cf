package prolly

import (
	"bytes"
	"context"
	"slices"

	"tidewater/internal/store/chunk"
)

// Added returns the subtrees at or under from that are not at or under old, parents first. It opens only
// those for which open is true, and of the old ones only those that differ, so it costs what has changed.
// An old node that can't be read is passed over, and what lies under it may then be returned too.
func Added(ctx context.Context, src chunk.Source, from, old []Subtree, open func(Subtree) bool) ([]Subtree, error) {
	return addedAmong(ctx, src, from, old, open, func(Subtree) bool { return true })
}

// AddedSegments returns in order the segments under top that are not under old, as far as their anchors are wanted.
func AddedSegments(ctx context.Context, src chunk.Source, top, old chunk.Hash, wanted func(anchor []byte) bool) ([]Subtree, error) {
	inTop := func(s Subtree) bool { return s.Anchor == nil }
	tree := func(h chunk.Hash) []Subtree {
		if h.IsZero() {
			return nil
		}
		return []Subtree{{Hash: h}}
	}
	added, err := addedAmong(ctx, src, tree(top), tree(old), inTop, func(s Subtree) bool { return inTop(s) || wanted(s.Anchor) })
	added = slices.DeleteFunc(added, inTop)
	slices.SortFunc(added, func(a, b Subtree) int { return bytes.Compare(a.Anchor, b.Anchor) })
	return added, err
}

func addedAmong(ctx context.Context, src chunk.Source, from, old []Subtree, open, wanted func(Subtree) bool) (added []Subtree, err error) {
	inOld, skipped := map[chunk.Hash]bool{}, map[chunk.Hash]bool{}
	below := func(s Subtree) ([]Subtree, error) {
		if s.Kind == Leaf || !open(s) {
			return nil, nil
		}
		c, err := chunk.GetOne(ctx, src, s.Hash)
		if err != nil {
			return nil, err
		}
		n, err := s.Open(c)
		if err != nil || n.Kind() == Leaf {
			return nil, err
		}
		var children []Subtree
		for i := range n.Len() {
			if child := n.child(&s, i); wanted(child) {
				children = append(children, child)
			}
		}
		return children, nil
	}
	for len(from)+len(old) > 0 {
		var nextFrom, nextOld []Subtree
		for _, s := range old {
			inOld[s.Hash] = true
		}
		for _, s := range from {
			if skipped[s.Hash] = inOld[s.Hash]; !inOld[s.Hash] {
				children, err := below(s)
				if err != nil {
					return nil, err
				}
				added, nextFrom = append(added, s), append(nextFrom, children...)
			}
		}
		for _, s := range old {
			if !skipped[s.Hash] {
				skipped[s.Hash] = true // it may be named again
				children, _ := below(s)
				nextOld = append(nextOld, children...)
			}
		}
		from, old = nextFrom, nextOld
	}
	// If the old tree is the taller, it has named some of them only since.
	return slices.DeleteFunc(added, func(s Subtree) bool { return inOld[s.Hash] }), context.Cause(ctx)
}
