package prolly

import (
	"context"
	"fmt"
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"tidewater/internal/store/chunk"
)

// A scale notes the most bytes that one Get has returned.
type scale struct {
	*chunk.Store
	most int
}

func (s *scale) Get(ctx context.Context, hashes []chunk.Hash) ([]chunk.Chunk, error) {
	chunks, err := s.Store.Get(ctx, hashes)
	bytes := 0
	for _, c := range chunks {
		bytes += len(c.Data)
	}
	s.most = max(s.most, bytes)
	return chunks, err
}

func TestHugeLeavesAreNotUnpackedAllAtOnce(t *testing.T) {
	const leaves, leafBytes, limit = 200, 4 << 20, 40 << 20
	store, err := chunk.Open("/store", chunk.Options{FS: vfs.NewMem()})
	must(t, err)
	defer store.Close()
	// tree makes a leaf for each key. Both trees have the same under every third, and the later leaves are small.
	tree := func(mark byte) []Subtree {
		var refs []Ref
		for i := range leaves {
			key, value := fmt.Appendf(nil, "k%03d", i), []byte{0}
			if i < 30 {
				value = make([]byte, leafBytes)
			}
			if i%3 != 0 {
				value[0] = mark
			}
			leaf := EncodeLeaf([][]byte{key}, [][]byte{value})
			must(t, store.Put(leaf, chunk.Chunk{}))
			refs = append(refs, Ref{Key: key, Hash: leaf.Hash, Count: 1})
		}
		root := EncodeInner(1, refs)
		must(t, store.Put(root, chunk.Chunk{}))
		return []Subtree{{Hash: root.Hash}}
	}
	a, b := tree(1), tree(2)
	var all, differing, got []string
	for i := range leaves {
		if all = append(all, fmt.Sprintf("k%03d", i)); i%3 != 0 {
			differing = append(differing, all[i])
		}
	}

	src := &scale{Store: store}
	must(t, Scan(t.Context(), src, a, nil, func(key, _ []byte) error { got = append(got, string(key)); return nil }))
	if !slices.Equal(got, all) || src.most > limit {
		t.Errorf("a walk read %d MiB at once, and gave %q", src.most>>20, got)
	}
	src.most, got = 0, nil
	must(t, Diff(t.Context(), src, a, b, nil, func(key, _, _ []byte) error { got = append(got, string(key)); return nil }))
	if !slices.Equal(got, differing) || src.most > limit {
		t.Errorf("a diff read %d MiB at once, and gave %q", src.most>>20, got)
	}
}
