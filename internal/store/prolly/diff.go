package prolly

import (
	"bytes"
	"context"
	"errors"
	"slices"

	"tidewater/internal/store/chunk"
)

// Diff passes f each selected key whose value differs between a and b, in key
// order; a nil value is absent. Each list is in key order, with disjoint spans.
//
// A subtree that both sides hold is not read, unless it is the root of a tree
// or segment on one side only, where its height is unknown until it is.
func Diff(ctx context.Context, src chunk.Source, a, b []Subtree, sel Selector, f func(key, av, bv []byte) error) error {
	d := differ{ctx: ctx, src: src, sel: sel, f: f, width: readBatch}
	for i, subtrees := range [][]Subtree{a, b} {
		subtrees, err := inOrder(subtrees)
		if err != nil {
			return err
		}
		d.sides[i].push(subtrees, sel)
	}
	for len(d.sides[0].stack)+len(d.sides[1].stack) > 0 {
		if err := d.step(); err != nil {
			return err
		}
	}
	return d.emit(nil)
}

// A differ works on a window: the next few unread subtrees of each side. So
// reads come in batches, and memory doesn't grow with the difference.
type differ struct {
	ctx   context.Context
	src   chunk.Source
	sel   Selector
	f     func(key, av, bv []byte) error
	sides [2]side
	width int    // of a window: readBatch, or less among very large nodes
	point []byte // scratch for asking sel about one key
}

type side struct {
	stack  []Subtree // unread, the lowest keys last
	window []Subtree // taken off the stack for one step, in key order
	leaves []*Node   // read, but not yet compared to their ends
	row    int       // in leaves[0]
}

// push puts the selected subtrees, which precede all others, on the stack.
func (s *side) push(subtrees []Subtree, sel Selector) {
	for _, t := range slices.Backward(subtrees) {
		if selects(sel, t.Span) {
			s.stack = append(s.stack, t)
		}
	}
}

// take fills the window, and returns the key where the rest starts, if any.
func (s *side) take(width int) (limit []byte) {
	rest := max(len(s.stack)-width, 0)
	s.window = append(s.window[:0], s.stack[rest:]...)
	slices.Reverse(s.window)
	if s.stack = s.stack[:rest]; rest > 0 {
		return s.stack[rest-1].Span.Lo
	}
	return nil
}

// step drops what the windows share, and reads the tallest of the subtrees
// that start before limit, up to which both windows are complete. The twin of
// such a subtree could hide only under a taller one, so it has none.
func (d *differ) step() error {
	a, b := &d.sides[0], &d.sides[1]
	limit := lower(a.take(d.width), b.take(d.width))
	if dropShared(a, b) >= readBatch/4 && limit != nil {
		// Refill the windows first, for a fuller batch.
		a.push(a.window, nil)
		b.push(b.window, nil)
		return nil
	}
	tallest := 0
	for _, s := range slices.Concat(a.window, b.window) {
		if below(s.Span.Lo, limit) {
			tallest = max(tallest, height(s))
		}
	}
	due := func(s Subtree) bool { return height(s) == tallest && below(s.Span.Lo, limit) }
	batch := slices.DeleteFunc(slices.Concat(a.window, b.window), func(s Subtree) bool { return !due(s) })
	chunks, err := read(d.ctx, d.src, batch)
	if errors.Is(err, chunk.ErrLargeBatch) {
		a.push(a.window, nil)
		b.push(b.window, nil)
		d.width = 1
		return nil
	} else if err != nil {
		return err
	}
	if d.width < readBatch && sizeOf(chunks) < batchBytes/4 {
		d.width *= 2
	}
	for i := range d.sides {
		if chunks, err = d.sides[i].open(due, chunks, d.sel); err != nil {
			return err
		}
	}
	if tallest > 0 {
		return nil
	}
	return d.emit(limit)
}

func sizeOf(chunks []chunk.Chunk) (bytes int) {
	for _, c := range chunks {
		bytes += len(c.Data)
	}
	return bytes
}

// dropShared removes the subtrees that are in both windows, and counts them.
func dropShared(a, b *side) int {
	shared := make(map[chunk.Hash]bool, len(a.window))
	for _, s := range a.window {
		shared[s.Hash] = false
	}
	for _, s := range b.window {
		if _, inA := shared[s.Hash]; inA {
			shared[s.Hash] = true
		}
	}
	before := len(a.window)
	isShared := func(s Subtree) bool { return shared[s.Hash] }
	a.window, b.window = slices.DeleteFunc(a.window, isShared), slices.DeleteFunc(b.window, isShared)
	return before - len(a.window)
}

// height orders subtrees so that each is taller than all under it. Leaves have 0.
func height(s Subtree) int {
	level := int(s.Level)
	if level == 0 {
		level = maxLevel + 1
	}
	switch s.Kind {
	case Leaf:
		return 0
	case Inner:
		return level
	case Top:
		return maxLevel + 1 + level
	}
	return 3 * maxLevel
}

// open returns the window to the stack, with each due subtree replaced by its
// children, or moved to leaves. It uses up one of chunks for each.
func (s *side) open(due func(Subtree) bool, chunks []chunk.Chunk, sel Selector) (unused []chunk.Chunk, err error) {
	var next []Subtree
	for _, t := range s.window {
		if !due(t) {
			next = append(next, t)
			continue
		}
		n, err := t.Open(chunks[0])
		if err != nil {
			return nil, err
		}
		switch chunks = chunks[1:]; {
		case t.Kind == Leaf:
			s.leaves = append(s.leaves, n)
		case n.kind == Leaf: // a root; it waits its turn among the other leaves
			t.Kind = Leaf
			next = append(next, t)
		default:
			next = append(next, slices.DeleteFunc(n.Children(t), func(c Subtree) bool { return !selects(sel, c.Span) })...)
		}
	}
	s.push(next, nil)
	return chunks, nil
}

// peek returns the next entry below limit, or nils.
func (s *side) peek(limit []byte) (key, value []byte) {
	if len(s.leaves) == 0 || !below(s.leaves[0].Key(s.row), limit) {
		return nil, nil
	}
	return s.leaves[0].Key(s.row), s.leaves[0].Value(s.row)
}

func (s *side) next() {
	if s.row++; s.row == s.leaves[0].Len() {
		s.leaves[0] = nil
		s.leaves, s.row = s.leaves[1:], 0
	}
}

// emit compares the entries below limit, whose leaves have all been read.
func (d *differ) emit(limit []byte) error {
	a, b := &d.sides[0], &d.sides[1]
	for {
		ak, av := a.peek(limit)
		bk, bv := b.peek(limit)
		key := lower(ak, bk)
		if key == nil {
			return nil
		}
		if bytes.Equal(key, ak) {
			a.next()
		} else {
			av = nil
		}
		if bytes.Equal(key, bk) {
			b.next()
		} else {
			bv = nil
		}
		if same := av != nil && bv != nil && bytes.Equal(av, bv); same || !d.wants(key) {
			continue
		}
		if err := d.f(key, av, bv); err != nil {
			return err
		}
	}
}

// wants asks the selector about one key. An unwanted key may lie in a leaf that
// was selected on one side only, and would look as if the other lacked it.
func (d *differ) wants(key []byte) bool {
	if d.sel == nil {
		return true
	}
	d.point = append(append(d.point[:0], key...), 0)
	return d.sel.Overlaps(key, d.point)
}
