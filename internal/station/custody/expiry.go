package custody

import (
	"cmp"
	"context"
	"slices"

	"tidewater/internal/model/history"
	"tidewater/internal/store/chunk"
	"tidewater/internal/store/prolly"
)

// A station may retain millions of roots, and a collection must not walk them all again. So it
// remembers, for each node of its share, when the newest root that has that node was last a head.
// The node expires with that root. Later collections keep unexpired nodes without looking under them.
//
// That is safe because a node gets a time only after everything under it has that time or a later one.
// In a top tree, everything means the nodes of the top tree and this station's own segments, which must
// be marked. Other stations' segments need no time, but the node gets none while this station holds
// any that their custodians have not confirmed.
//
// The times only save work. A collection walks whatever has none: roots that are older than the
// retention period but still wanted, and all roots after a start or a change of roster.
type dater struct {
	*base
	times       *chunk.Expiries
	marked      map[chunk.Hash]int64
	unconfirmed map[chunk.Hash]bool
	failed      map[chunk.Hash]bool
	pause       func()
}

// asSegment returns the name under which a node also gets a time where it is one of this station's own segments. Its plain
// time doesn't show that: once the keys before it are deleted, a node of such a segment can be another station's segment.
func asSegment(h chunk.Hash) chunk.Hash {
	h[0] = ^h[0]
	return h
}

// dateRoots gives times to the nodes of the roots that have been heads since oldest.
func (d *dater) dateRoots(ctx context.Context, roots []history.Named, oldest int64) {
	// Newest first, so that each node is visited once.
	for _, named := range slices.SortedFunc(slices.Values(roots), func(a, b history.Named) int { return cmp.Compare(b.Time, a.Time) }) {
		if root, err := history.LoadRoot(ctx, d.store, named.Hash); err == nil && named.Time >= oldest {
			for _, top := range history.Tree(root.Top) {
				d.date(ctx, top, named.Time)
			}
		}
	}
}

// date gives a subtree a time, unless it has a later one. It reports false if it could not.
func (d *dater) date(ctx context.Context, sub prolly.Subtree, time int64) bool {
	if d.times.Of(sub.Hash) >= time {
		return true
	}
	if d.pause(); d.failed[sub.Hash] || ctx.Err() != nil {
		return false
	}
	if sub.Kind != prolly.Leaf && !d.dateChildren(ctx, sub, time) || !d.times.Set(sub.Hash, time) {
		d.failed[sub.Hash] = true
	}
	return !d.failed[sub.Hash]
}

func (d *dater) dateChildren(ctx context.Context, sub prolly.Subtree, time int64) bool {
	c, err := chunk.GetOne(ctx, d.store, sub.Hash)
	if err != nil {
		return false // the collection's own walk says what is wrong
	}
	n, err := sub.Open(c)
	if err != nil || n.Kind() == prolly.Leaf {
		return err == nil
	}
	all := true
	for _, child := range n.Children(sub) {
		_, marked := d.marked[child.Hash]
		switch isSegment := sub.Anchor == nil && child.Anchor != nil; {
		case isSegment && !d.InCustody(child.Anchor):
			all = all && !d.unconfirmed[child.Hash]
		case isSegment && !marked:
			all = false
		case isSegment:
			all = d.date(ctx, child, time) && (d.times.Of(asSegment(child.Hash)) >= time || d.times.Set(asSegment(child.Hash), time)) && all
		default:
			all = d.date(ctx, child, time) && all
		}
	}
	return all
}
