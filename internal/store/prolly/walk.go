package prolly

import (
	"context"
	"errors"
	"slices"

	"tidewater/internal/store/chunk"
)

// SkipChildren, returned by Walk's visit, leaves that node's children unread.
//
//lint:ignore ST1012 not a failure; named like fs.SkipDir
var SkipChildren = errors.New("skip this node's children")

// Walk visits the selected nodes at and under from: depth first, parents
// first, in key order. It asks src for all wanted children of a node at once,
// or for one at a time if they are very large.
//
// enter, if not nil, is asked before a selected subtree is read, those of from
// included; false skips it. It is asked about a whole batch of siblings before
// the first is visited. visit sees Kind and Count filled in, even for a root.
func Walk(ctx context.Context, src chunk.Source, from []Subtree, sel Selector,
	enter func(Subtree) bool, visit func(Subtree, *Node) error) error {
	w := walker{ctx, src, sel, enter, visit}
	for batch := range slices.Chunk(from, readBatch) {
		if err := w.walk(slices.Clone(batch)); err != nil {
			return err
		}
	}
	return nil
}

type walker struct {
	ctx   context.Context
	src   chunk.Source
	sel   Selector
	enter func(Subtree) bool
	visit func(Subtree, *Node) error
}

// walk visits the wanted ones of siblings, which it overwrites.
func (w *walker) walk(siblings []Subtree) error {
	wanted := siblings[:0]
	for _, s := range siblings {
		if !s.Hash.IsZero() && selects(w.sel, s.Span) && (w.enter == nil || w.enter(s)) {
			wanted = append(wanted, s)
		}
	}
	chunks, err := read(w.ctx, w.src, wanted)
	singly := errors.Is(err, chunk.ErrLargeBatch)
	if err != nil && !singly {
		return err
	}
	for i, s := range wanted {
		if singly {
			if chunks, err = read(w.ctx, w.src, wanted[i:i+1]); err != nil {
				return err
			}
		}
		n, err := s.Open(chunks[0])
		if chunks = chunks[1:]; err != nil {
			return err
		}
		s.Kind, s.Count = n.kind, n.count
		if err = w.visit(s, n); err == nil && n.kind != Leaf {
			err = w.walk(n.Children(s))
		}
		if err != nil && !errors.Is(err, SkipChildren) {
			return err
		}
	}
	return nil
}

// Scan passes f every entry of the selected leaves, in key order. A selected
// leaf may hold keys that sel doesn't want; f gets those too.
func Scan(ctx context.Context, src chunk.Source, from []Subtree, sel Selector, f func(key, value []byte) error) error {
	return Walk(ctx, src, from, sel, nil, func(_ Subtree, n *Node) error {
		if n.kind != Leaf {
			return nil
		}
		for i := range n.Len() {
			if err := f(n.Key(i), n.Value(i)); err != nil {
				return err
			}
		}
		return nil
	})
}

// Get returns the value of key in the tree at root, or nil if it has none.
func Get(ctx context.Context, src chunk.Source, root chunk.Hash, key []byte) ([]byte, error) {
	for s := (Subtree{Hash: root}); !s.Hash.IsZero() && s.Span.Contains(key); {
		c, err := chunk.GetOne(ctx, src, s.Hash)
		if err != nil {
			return nil, err
		}
		n, err := s.Open(c)
		if err != nil {
			return nil, err
		}
		i, found := n.Search(key)
		switch {
		case found && n.kind == Leaf:
			return n.Value(i), nil
		case found:
			s = n.child(&s, i)
		case i > 0 && n.kind != Leaf:
			s = n.child(&s, i-1)
		default:
			return nil, nil
		}
	}
	return nil, nil
}
