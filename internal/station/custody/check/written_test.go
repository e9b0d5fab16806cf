package check

import (
	"slices"
	"testing"

	"tidewater/internal/store/chunk"
	"tidewater/internal/store/prolly"
)

func TestWrittenLists(t *testing.T) {
	version := func(n byte, hi string) prolly.Subtree {
		return prolly.Subtree{Hash: chunk.Hash{n}, Anchor: []byte("a"), Span: prolly.Span{Lo: []byte("a"), Hi: []byte(hi)}}
	}
	ch := new(Checker)
	for n := byte(2); n < 9; n++ {
		ch.Built(version(n, "z"), []prolly.Subtree{version(n-1, "z")}, Written{nodes: []chunk.Hash{{n}}})
	}
	ch.Built(version(9, "m"), []prolly.Subtree{version(8, "z")}, Written{nodes: []chunk.Hash{{9}}})
	for name, c := range map[string]struct {
		wanted, held, dropped byte
		nodes                 []chunk.Hash
	}{
		"next_version":          {3, 2, 0, []chunk.Hash{{3}}},
		"version_skipped":       {3, 1, 0, []chunk.Hash{{2}, {3}}},
		"skipped_and_collected": {3, 1, 2, nil},
		"nothing_held":          {3, 0, 0, nil},
		"built_elsewhere":       {1, 0, 0, nil},
		"far_behind":            {8, 1, 0, nil},
		"split":                 {9, 8, 0, []chunk.Hash{{9}}},
		"skipped_and_split":     {9, 7, 0, nil},
	} {
		t.Run(name, func(t *testing.T) {
			nodes, ok := ch.Beyond(chunk.Hash{c.wanted}, func(h chunk.Hash) bool { return h[0] == c.held }, func(h chunk.Hash) bool { return h[0] != c.dropped })
			if ok != (c.nodes != nil) || !slices.Equal(nodes, c.nodes) {
				t.Errorf("got %v, %v", nodes, ok)
			}
		})
	}
	t.Run("bounded", func(t *testing.T) {
		for n := byte(10); n < 20; n++ {
			ch.Built(prolly.Subtree{Hash: chunk.Hash{n}, Anchor: []byte{n}}, nil, Written{nodes: make([]chunk.Hash, maxListed/4)})
		}
		if w := &ch.Lists; len(w.all) != 3 || len(w.byHash) != 3 || len(w.byAnchor) != 3 {
			t.Errorf("%d lists are kept, of %d nodes", len(w.byHash), w.size)
		}
	})
}
