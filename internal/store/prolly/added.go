package prolly

import (
	"bytes"
	"cmp"
	"context"
	"slices"

	"tidewater/internal/store/chunk"
)

// Added returns the subtrees at or under from that are not at or under old, parents first. It opens only
// those for which open is true, and of the old ones only those that differ, so it costs what has changed.
// An old node that can't be read is passed over, and what lies under it may then be returned too.
func Added(ctx context.Context, src chunk.Source, from, old []Subtree, open func(Subtree) bool) (added []Subtree, err error) {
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
		return n.Children(s), nil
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

// AddedSegments returns in order the segments under top that are not under old, as far as their anchors are wanted.
// Every station calls it for every root, so it compares the entries of the nodes that differ, and asks only about those that do.
// As in Added, an old node that can't be read is passed over.
func AddedSegments(ctx context.Context, src chunk.Source, top, old chunk.Hash, wanted func(anchor []byte) bool) (added []Subtree, err error) {
	now, was, err := differingLowest(ctx, src, top, old)
	if err != nil {
		return nil, err
	}
	before := oldEntries{nodes: was}
	err = Walk(ctx, src, now, nil, nil, func(self Subtree, n *Node) error {
		for i := range n.Len() {
			if !before.has(ctx, src, n.Key(i), n.Value(i)) && wanted(n.Key(i)) {
				s := n.child(&self, i)
				s.Anchor, s.Span.Hi = bytes.Clone(s.Anchor), bytes.Clone(s.Span.Hi) // or they would keep all the node's keys in memory
				s.Span.Lo = s.Anchor
				added = append(withRoom(added, 1), s)
			}
		}
		return SkipChildren
	})
	if err = cmp.Or(err, context.Cause(ctx)); err != nil {
		return nil, err
	}
	return added, nil
}

// differingLowest returns in order the nodes that list segments, and that are under only one of two top trees.
func differingLowest(ctx context.Context, src chunk.Source, top, old chunk.Hash) (now, was []Subtree, err error) {
	if top == old {
		return nil, nil, nil
	}
	if now, err = openTop(ctx, src, top); err != nil {
		return nil, nil, err
	}
	was, _ = openTop(ctx, src, old)
	for {
		a, b := side{window: now}, side{window: was}
		dropShared(&a, &b)
		switch now, was = a.window, b.window; {
		case len(now) > 0 && len(was) > 0 && was[0].Level > now[0].Level:
			was, _ = childrenOf(ctx, src, was)
		case len(now) == 0 || now[0].Level == 1:
			return now, was, nil
		default:
			if now, err = childrenOf(ctx, src, now); err != nil {
				return nil, nil, err
			}
		}
	}
}

// openTop returns the children of a top tree's root or, if those are segments, the root itself.
func openTop(ctx context.Context, src chunk.Source, top chunk.Hash) ([]Subtree, error) {
	if top.IsZero() {
		return nil, nil
	}
	children, err := childrenOf(ctx, src, []Subtree{{Hash: top, Kind: Top}})
	if err == nil && children[0].Kind != Top {
		return []Subtree{{Hash: top, Kind: Top, Level: 1}}, nil
	}
	return children, err
}

// childrenOf returns the children of some nodes, up to the first that can't be read.
func childrenOf(ctx context.Context, src chunk.Source, nodes []Subtree) (children []Subtree, _ error) {
	for _, s := range nodes {
		n, err := s.load(ctx, src)
		if err != nil {
			return children, err
		}
		children = append(children, n.Children(s)...)
	}
	return children, nil
}

func (s Subtree) load(ctx context.Context, src chunk.Source) (*Node, error) {
	c, err := chunk.GetOne(ctx, src, s.Hash)
	if err != nil {
		return nil, err
	}
	return s.Open(c)
}

// oldEntries goes through the entries of some nodes, which are in key order.
type oldEntries struct {
	nodes []Subtree // that are yet to be read
	node  *Node
	at    int
}

// has reports whether there is such an entry. It must be asked in key order.
func (e *oldEntries) has(ctx context.Context, src chunk.Source, key, value []byte) bool {
	for {
		for ; e.node != nil && e.at < e.node.Len(); e.at++ {
			if order := bytes.Compare(e.node.Key(e.at), key); order >= 0 {
				return order == 0 && bytes.Equal(e.node.Value(e.at), value)
			}
		}
		if len(e.nodes) == 0 {
			return false
		}
		e.node, _ = e.nodes[0].load(ctx, src)
		e.nodes, e.at = e.nodes[1:], 0
	}
}
