package gc

import (
	"context"
	"errors"

	"tidewater/internal/model/history"
	"tidewater/internal/model/index"
	"tidewater/internal/store/chunk"
	"tidewater/internal/store/prolly"
)

// A Marker marks the nodes of trees, of which the store may hold any part.
type Marker struct {
	store       *chunk.Store
	keep, cache func(chunk.Hash) (already bool)
	unseen      *unseen // nil unless the disk is full
}

// Whole keeps trees that the store should hold all of, and fails if it lacks an
// inner node: the nodes under that one can't be found, and would be dropped.
func (m Marker) Whole(ctx context.Context, trees ...prolly.Subtree) error {
	enter := func(s prolly.Subtree) bool { return !m.keep(s.Hash) && s.Kind != prolly.Leaf }
	return prolly.Walk(ctx, m.store, trees, nil, enter, func(prolly.Subtree, *prolly.Node) error { return nil })
}

// Keep keeps what the store holds of some trees.
func (m Marker) Keep(ctx context.Context, trees ...prolly.Subtree) error {
	return m.walk(ctx, trees, nil, m.keep)
}

// Cache keeps what the store holds of some trees, as far as there is room.
func (m Marker) Cache(ctx context.Context, trees ...prolly.Subtree) error {
	return Marker{store: m.store}.walk(ctx, trees, nil, m.cache)
}

// runs keeps what the store holds of some runs that are not shelved, and may be anything.
func (m Marker) runs(ctx context.Context, runs []chunk.Hash) {
	for _, h := range runs {
		c, _ := chunk.GetOne(ctx, m.store, h) // one that is lacking doesn't decode
		run, err := history.DecodeRun(c)
		if err != nil {
			continue
		}
		m.keep(h)
		for _, block := range run.Blocks {
			m.keep(block)
		}
	}
}

// Top keeps what the store holds of top trees, and passes f the segments
// listed in those nodes that weren't marked before.
func (m Marker) Top(ctx context.Context, trees []prolly.Subtree, f func(segment prolly.Subtree) error) error {
	for _, s := range trees {
		var err error
		if s.Anchor != nil {
			err = f(s)
		} else if !m.keep(s.Hash) {
			var children []prolly.Subtree
			if children, err = m.children(ctx, s); err == nil {
				err = m.Top(ctx, children, f)
			}
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// walk passes mark the selected nodes that the store holds, and skips those
// under one that it has had.
func (m Marker) walk(ctx context.Context, from []prolly.Subtree, sel prolly.Selector, mark func(chunk.Hash) (already bool)) error {
	for _, s := range from {
		if sel != nil && !sel.Overlaps(s.Span.Lo, s.Span.Hi) {
			continue
		} else if !m.store.Has(s.Hash) {
			m.noteUnseen(s)
			continue
		} else if mark(s.Hash) || s.Kind == prolly.Leaf {
			continue
		}
		children, err := m.children(ctx, s)
		if len(children) == 0 {
			m.noteUnseen(s)
		}
		if err == nil {
			err = m.walk(ctx, children, sel, mark)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

func (m Marker) noteUnseen(s prolly.Subtree) {
	if m.unseen != nil && s.Kind != prolly.Leaf && !m.store.Has(s.Hash) {
		m.unseen.spans = append(m.unseen.spans, s.Span)
	}
}

// children returns none for a node that the store lacks, or that is malformed:
// a root that another boat made up must not stop every collection.
func (m Marker) children(ctx context.Context, s prolly.Subtree) ([]prolly.Subtree, error) {
	c, err := chunk.GetOne(ctx, m.store, s.Hash)
	if _, missing := errors.AsType[*chunk.MissingError](err); missing {
		return nil, nil
	} else if err != nil {
		return nil, err
	}
	n, err := s.Open(c)
	if err != nil || n.Kind() == prolly.Leaf {
		return nil, nil
	}
	return n.Children(s), nil
}

// Root keeps a root's chunk and log, and returns the root: zero if the store lacks it.
func (m Marker) Root(ctx context.Context, h chunk.Hash) (history.Root, error) {
	m.keep(h)
	root, err := history.LoadRoot(ctx, m.store, h)
	if _, missing := errors.AsType[*chunk.MissingError](err); missing {
		return root, nil
	} else if err != nil {
		return root, err
	}
	return root, m.Keep(ctx, history.Tree(root.Log)...)
}

// selected keeps what the store holds of a selection. It comes after all walks
// of whole trees, as those take a marked node to mean a marked subtree.
func (m Marker) selected(ctx context.Context, root history.Root, s index.Selection) error {
	sel, err := s.Selector()
	if err != nil {
		return err
	}
	return m.walk(ctx, history.Tree(root.Top), sel, func(h chunk.Hash) bool { m.keep(h); return false })
}
