package prolly

import (
	"context"
	"fmt"
	"slices"

	"tidewater/internal/store/chunk"
)

// Segments lists the selected segments under top, in order, reading only top
// nodes. Each Span runs from the anchor to the next one, or to the end of the range.
func Segments(ctx context.Context, src chunk.Source, top chunk.Hash, sel Selector) ([]Subtree, error) {
	var segments []Subtree
	err := Walk(ctx, src, []Subtree{{Hash: top, Kind: Top}}, sel, nil, func(self Subtree, n *Node) error {
		if !n.listsSegments() {
			return nil
		}
		segments = withRoom(segments, n.Len())
		for i := range n.Len() {
			if s := n.child(&self, i); selects(sel, s.Span) {
				segments = append(segments, s)
			}
		}
		return SkipChildren
	})
	if err != nil {
		return nil, err
	}
	return segments, nil
}

// withRoom makes room for n more items. It doubles a long list, which append would copy many times over.
func withRoom[T any](list []T, n int) []T {
	if len(list) < 256 || len(list)+n <= cap(list) {
		return list
	}
	return slices.Grow(list, max(n, len(list)))
}

// EditTop lists each of segs under top in place of any segment with the same
// Anchor, or removes that anchor if the Hash is zero. segs is sorted by Anchor.
// The hash of a tree without segments is zero.
func EditTop(ctx context.Context, src chunk.Source, sink chunk.Sink, top chunk.Hash, segs []Subtree) (chunk.Hash, error) {
	changes := make([]Change, len(segs))
	values := make([]byte, 0, len(segs)*(len(chunk.Hash{})+4))
	for i, s := range segs {
		changes[i].Key = s.Anchor
		value, err := SegmentRoot{s.Hash, s.Count, s.Kind}.value(values, s.Anchor)
		if err != nil {
			return chunk.Hash{}, err
		} else if value != nil {
			changes[i].Value, values = value, value[len(value):]
		}
	}
	return editTop(ctx, src, sink, top, Changes(changes))
}

func editTop(ctx context.Context, src chunk.Source, sink chunk.Sink, top chunk.Hash, e Edits) (chunk.Hash, error) {
	ed := editor{ctx: ctx, src: src, out: builder{chunks: chunk.NewRewriter(sink), top: true}, edits: e}
	ref, _, err := ed.run([]Subtree{{Hash: top}})
	return ref.Hash, err
}

// value appends the segment's value in a top node to dst. That of an empty segment is nil.
func (r SegmentRoot) value(dst, anchor []byte) ([]byte, error) {
	if r.Hash.IsZero() {
		return nil, nil
	} else if r.Count == 0 || r.Kind != Leaf && r.Kind != Inner {
		return nil, fmt.Errorf("segment %q lacks the Count or Kind that BuildSegment gave it", anchor)
	}
	return pointer{hash: r.Hash, count: r.Count, kind: r.Kind}.append(dst), nil
}

// EditTop lists the new segments under top, in place of those that their tasks started from.
func (r *Rebuilt) EditTop(ctx context.Context, src chunk.Source, sink chunk.Sink, top chunk.Hash) (chunk.Hash, error) {
	return editTop(ctx, src, sink, top, &topEdits{Rebuilt: r})
}

// topEdits sets each task's anchor, and then removes its drops.
type topEdits struct {
	*Rebuilt
	next  int
	last  Task
	value []byte
}

func (e *topEdits) Peek() ([]byte, bool) {
	if len(e.last.Drops) > 0 {
		return e.last.Drops[0], true
	} else if e.next == e.Len() {
		return nil, false
	}
	return e.Anchor(e.next), true
}

func (e *topEdits) Apply([]byte) (_ []byte, err error) {
	if len(e.last.Drops) > 0 {
		e.last.Drops = e.last.Drops[1:]
		return nil, nil
	}
	e.last, _ = e.At(e.next, e.last.Old)
	e.value, err = e.Roots[e.next].value(e.value[:0], e.last.Span.Lo)
	e.next++
	return e.value, err
}
