package prolly

import (
	"errors"
	"slices"
	"testing"

	"tidewater/internal/store/chunk"
)

func TestTryLeaves(t *testing.T) {
	entries, source := rows(1000, 100), new(store)
	root := plain(t, source, chunk.Hash{}, entries)

	t.Run("visits_what_a_walk_does", func(t *testing.T) {
		s := copyWithWrongLeaf(t, source, root, -1)
		defer s.Close()
		for _, sel := range []Selector{nil, Keys{entries[3].Key, entries[700].Key}, Spans{{Lo: entries[500].Key}}, Keys{}} {
			var got, want []chunk.Hash
			must(t, TryLeaves(t.Context(), s, whole(root)[0], sel, func(leaf *Subtree, n *Node) error {
				got = append(got, leaf.Hash, chunk.Sum(n.Chunk().Data), chunk.Sum(slices.Concat(leaf.Span.Lo, leaf.Span.Hi)))
				return nil
			}))
			must(t, Walk(t.Context(), s, whole(root), sel, nil, func(leaf Subtree, n *Node) error {
				if n.Kind() == Leaf {
					want = append(want, leaf.Hash, leaf.Hash, chunk.Sum(slices.Concat(leaf.Span.Lo, leaf.Span.Hi)))
				}
				return nil
			}))
			if !slices.Equal(got, want) {
				t.Errorf("with %v, the leaves differ from a walk's", sel)
			}
		}
	})

	t.Run("fails_on_a_wrong_copy", func(t *testing.T) {
		for wrong := range source.leafPuts {
			s := copyWithWrongLeaf(t, source, root, wrong)
			err := TryLeaves(t.Context(), s, whole(root)[0], nil, func(*Subtree, *Node) error { return nil })
			if missing, ok := errors.AsType[*chunk.MissingError](err); !ok || !missing.Damaged || s.Has(missing.Hashes[0]) {
				t.Fatalf("with leaf %d wrong: got %v, want damage that the store knows of", wrong, err)
			}
			must(t, s.Close())
		}
	})
}
