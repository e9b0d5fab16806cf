package fetch

import (
	"bytes"
	"context"
	"errors"

	"tidewater/internal/base/op"
	"tidewater/internal/store/chunk"
	"tidewater/internal/store/prolly"
)

func noCopy(missing *chunk.MissingError) error {
	return op.Unreachable("%w, and there is no other peer to get it from", missing)
}

// Descend walks the selected nodes depth first, asking src for one at a time,
// so that a node can be used before its siblings have arrived. enter is asked
// before a node is read.
func Descend(ctx context.Context, src chunk.Source, from []prolly.Subtree, sel prolly.Selector,
	enter func(prolly.Subtree) bool, visit func(prolly.Subtree, *prolly.Node) error) error {
	for i := range from {
		var children []prolly.Subtree
		err := prolly.Walk(ctx, src, from[i:i+1], sel, enter, func(s prolly.Subtree, n *prolly.Node) error {
			if err := visit(s, n); err != nil {
				return err
			}
			if n.Kind() != prolly.Leaf {
				children = n.Children(s)
			}
			return prolly.SkipChildren
		})
		if err == nil {
			err = Descend(ctx, src, children, sel, enter, visit)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// A survey walks the selected inner nodes that a store holds, and reads no leaves.
type survey struct {
	store  *chunk.Store
	sel    prolly.Selector
	depth  Depth
	lacked func(prolly.Subtree) // its root is not in the store
	leaf   func(prolly.Subtree) // which may not be either
	inner  func(prolly.Subtree) // unless it is nil, is passed the other nodes
	enough bool                 // set by any of them to end the walk
}

func (v *survey) walk(ctx context.Context, from []prolly.Subtree) error {
	for _, s := range from {
		switch {
		case v.enough:
			return nil
		case v.sel != nil && v.depth != Single && !v.sel.Overlaps(s.Span.Lo, s.Span.Hi), !v.depth.Reaches(s):
			continue
		case s.Kind == prolly.Leaf || v.depth == Single:
			v.leaf(s)
			continue
		}
		c, err := chunk.GetOne(ctx, v.store, s.Hash)
		if _, ok := errors.AsType[*chunk.MissingError](err); ok {
			v.lacked(s)
			continue
		} else if err != nil {
			return err
		}
		n, err := s.Open(c)
		if err != nil {
			return err
		}
		if n.Kind() == prolly.Leaf {
			s.Count = n.Count()
			v.leaf(s)
			continue
		} else if v.inner != nil {
			v.inner(s)
		}
		if err := v.walk(ctx, n.Children(s)); err != nil {
			return err
		}
	}
	return nil
}

// Missing returns, in key order, the highest selected subtrees whose roots the store lacks.
func Missing(ctx context.Context, store *chunk.Store, from []prolly.Subtree, sel prolly.Selector, depth Depth) (missing []prolly.Subtree, err error) {
	v := survey{store: store, sel: sel, depth: depth}
	v.lacked = func(s prolly.Subtree) { missing = append(missing, s) }
	v.leaf = func(s prolly.Subtree) {
		if !store.Has(s.Hash) {
			v.lacked(s)
		}
	}
	err = v.walk(ctx, from)
	return missing, err
}

// renew restarts the grace of the selected nodes, and reports whether the store holds them all.
func renew(ctx context.Context, store *chunk.Store, from []prolly.Subtree, sel prolly.Selector, depth Depth) (whole bool, err error) {
	whole = true
	var failure error
	enter := func(s prolly.Subtree) bool {
		if !whole || !depth.Reaches(s) {
			return false
		}
		whole, failure = store.Renew(s.Hash)
		return whole && s.Kind != prolly.Leaf
	}
	err = prolly.Walk(ctx, store, from, sel, enter, func(prolly.Subtree, *prolly.Node) error { return nil })
	if _, damaged := errors.AsType[*chunk.MissingError](err); damaged {
		return false, failure
	}
	return whole, errors.Join(err, failure)
}

// Count returns how many entries lie in the selected leaves, apart from those
// under the subtrees whose roots the store lacks, which it also returns.
func Count(ctx context.Context, store *chunk.Store, from []prolly.Subtree, sel prolly.Selector) (entries uint64, lacked []prolly.Subtree, err error) {
	v := survey{store: store, sel: sel}
	v.lacked = func(s prolly.Subtree) { lacked = append(lacked, s) }
	v.leaf = func(s prolly.Subtree) { entries += s.Count }
	err = v.walk(ctx, from)
	return entries, lacked, err
}

// Whole reports whether the store holds every selected node, with fewer than
// limit entries in the leaves; and if so, how many.
func Whole(ctx context.Context, store *chunk.Store, from []prolly.Subtree, sel prolly.Selector, limit uint64) (entries uint64, whole bool, err error) {
	v := survey{store: store, sel: sel}
	v.lacked = func(prolly.Subtree) { v.enough = true }
	v.leaf = func(s prolly.Subtree) {
		entries += s.Count
		v.enough = entries >= limit || !store.Has(s.Hash)
	}
	err = v.walk(ctx, from)
	return entries, !v.enough && err == nil, err
}

// HeldLeaves returns the spans of the selected leaves that the store holds.
func HeldLeaves(ctx context.Context, store *chunk.Store, from []prolly.Subtree, sel prolly.Selector) (spans prolly.Spans, err error) {
	v := survey{store: store, sel: sel, lacked: func(prolly.Subtree) {}}
	v.leaf = func(s prolly.Subtree) {
		if store.Has(s.Hash) {
			spans = append(spans, s.Span)
		}
	}
	if err := v.walk(ctx, from); err != nil {
		return nil, err
	}
	return spans, nil
}

// HeldSpans counts the selected leaves that the store holds, and returns, for each segment, the span from its first to its last.
func HeldSpans(ctx context.Context, store *chunk.Store, from []prolly.Subtree, sel prolly.Selector) (spans prolly.Spans, leaves int, err error) {
	var anchor []byte
	v := survey{store: store, sel: sel, lacked: func(prolly.Subtree) {}}
	v.leaf = func(s prolly.Subtree) {
		if !store.Has(s.Hash) {
			return
		}
		if leaves++; len(spans) == 0 || !bytes.Equal(s.Anchor, anchor) {
			spans, anchor = append(spans, s.Span), s.Anchor
		}
		spans[len(spans)-1].Hi = s.Span.Hi
	}
	err = v.walk(ctx, from)
	return spans, leaves, err
}
