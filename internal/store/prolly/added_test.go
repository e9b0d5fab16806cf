package prolly

import (
	"context"
	"maps"
	"slices"
	"testing"

	"pgregory.net/rapid"

	"tidewater/internal/store/chunk"
)

func TestAddedIsTheDifferenceOfTwoSetsOfNodes(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		h, s, ctx := drawHistory(t), new(store), context.Background()
		before := h.update(t, s, h.update(t, s, chunk.Hash{}, h.full()), h.batch(t))
		after := h.update(t, s, before, h.batch(t))
		// A side is a whole tree, or some neighbouring segments of it, as when segments join or split.
		side := func(root chunk.Hash) (trees []Subtree, nodes map[chunk.Hash]bool) {
			if root.IsZero() {
				return nil, nil
			} else if trees = whole(root); h.bits >= 0 && rapid.Bool().Draw(t, "segments") {
				all, err := Segments(ctx, s, root, nil)
				must(t, err)
				trees = all[rapid.IntRange(0, len(all)-1).Draw(t, "first"):]
				trees = trees[:rapid.IntRange(1, len(trees)).Draw(t, "count")]
			}
			nodes = map[chunk.Hash]bool{}
			must(t, Walk(ctx, s, trees, nil, nil, func(sub Subtree, _ *Node) error { nodes[sub.Hash] = true; return nil }))
			return trees, nodes
		}
		old, held := side(before)
		from, want := side(after)
		maps.DeleteFunc(want, func(node chunk.Hash, _ bool) bool { return held[node] })
		added, err := Added(ctx, s, from, old, func(Subtree) bool { return true })
		must(t, err)
		got := map[chunk.Hash]bool{}
		for _, sub := range added {
			got[sub.Hash] = true
		}
		if len(added) != len(got) || !maps.Equal(got, want) {
			t.Fatalf("%d nodes are said to be added, %d of them different, and %d are; missing any: %v", len(added), len(got), len(want),
				slices.ContainsFunc(slices.Collect(maps.Keys(want)), func(node chunk.Hash) bool { return !got[node] }))
		}
	})
}
