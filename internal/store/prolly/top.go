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
		if s.Hash.IsZero() {
			continue
		}
		if s.Count == 0 || s.Kind != Leaf && s.Kind != Inner {
			return chunk.Hash{}, fmt.Errorf("segment %q lacks the Count or Kind that BuildSegment gave it", s.Anchor)
		}
		start := len(values)
		values = pointer{hash: s.Hash, count: s.Count, kind: s.Kind}.append(values)
		changes[i].Value = values[start:]
	}
	ed := editor{ctx: ctx, src: src, out: builder{chunks: chunk.NewRewriter(sink), top: true}, edits: Changes(changes)}
	ref, _, err := ed.run([]Subtree{{Hash: top}})
	return ref.Hash, err
}
