package prolly

import (
	"context"

	"tidewater/internal/store/chunk"
)

// TryLeaves passes visit the selected leaves of a segment, in key order. Each is valid only during its call.
//
// It is a cheaper Walk for a caller that can start again, and reads as TrySegment does: a leaf may be visited before its
// hash is checked. So if TryLeaves fails, all that was made of its leaves must be discarded.
func TryLeaves(ctx context.Context, src chunk.Source, segment Subtree, sel Selector, visit func(*Subtree, *Node) error) (err error) {
	if segment.Hash.IsZero() || !selects(sel, segment.Span) {
		return nil
	}
	w := leafWalker{ctx: ctx, src: src, sel: sel, visit: visit, chunks: chunk.NewRewriter(nil)}
	defer func() {
		for _, st := range w.path {
			st.release()
		}
		if wrong := w.chunks.Close(); wrong != nil {
			_, err = recover(), wrong // whatever has ended the walk, a wrong leaf's values may have caused it
		}
	}()
	return w.walk(&segment, 0)
}

type leafWalker struct {
	ctx    context.Context
	src    chunk.Source
	sel    Selector
	visit  func(*Subtree, *Node) error
	chunks *chunk.Rewriter
	path   []*step // root first
}

func (w *leafWalker) walk(s *Subtree, depth int) error {
	n, err := w.load(s, depth)
	if err != nil {
		return err
	} else if s.Kind, s.Count = n.kind, n.count; n.kind == Leaf {
		return w.visit(s, n)
	}
	places, hashes := make([]int, 0, n.Len()), make([]chunk.Hash, 0, n.Len())
	for i := range n.Len() {
		if selects(w.sel, n.childSpan(s, i)) {
			places, hashes = append(places, i), append(hashes, chunk.Hash(n.Value(i)))
		}
	}
	var child Subtree
	for i, expected := 0, 0; i < len(places) && err == nil; i++ {
		if n.level == 1 && i == expected {
			expected += w.chunks.Expect(n.chunk, hashes[i:])
		}
		child = n.child(s, places[i])
		err = w.walk(&child, depth+1)
	}
	return err
}

// load reads a node, which is valid until the next load at that depth.
func (w *leafWalker) load(s *Subtree, depth int) (*Node, error) {
	if w.ctx.Err() != nil {
		return nil, context.Cause(w.ctx)
	}
	if depth == len(w.path) {
		w.path = append(w.path, newStep())
	}
	st := w.path[depth]
	c, err := w.chunks.Read(w.ctx, w.src, s.Hash, st.room, s.Kind == Leaf)
	if err == nil {
		err = st.decode(c)
	}
	if err != nil {
		return nil, err
	}
	return &st.Node, s.describes(&st.Node)
}
