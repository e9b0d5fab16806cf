package custody

import (
	"slices"
	"testing"

	"tidewater/internal/store/chunk"
	"tidewater/internal/store/prolly"
)

func TestVoucher(t *testing.T) {
	cu, _ := withLostHead(t)
	cu.store.PassAudit(cu.store.BeginAudit())
	var segments []prolly.Subtree
	for value, nodes := range []int{3, 2} { // the second lacks a leaf
		first, second := prolly.EncodeLeaf([][]byte{[]byte("x1")}, [][]byte{{byte(value)}}), prolly.EncodeLeaf([][]byte{[]byte("x2")}, [][]byte{{byte(value)}})
		inner := prolly.EncodeInner(1, []prolly.Ref{{Key: []byte("x1"), Hash: first.Hash, Count: 1}, {Key: []byte("x2"), Hash: second.Hash, Count: 1}})
		for _, c := range []chunk.Chunk{inner, first, second}[:nodes] {
			if err := cu.store.Put(c, chunk.Chunk{}); err != nil {
				t.Fatal(err)
			}
		}
		segments = append(segments, prolly.Subtree{Hash: inner.Hash})
	}
	if err := cu.MarkWhole(segments); err != nil {
		t.Fatal(err)
	}
	req := vouchRequest{Holds: holdsRequest{Segments: []chunk.Hash{segments[0].Hash, segments[1].Hash}}}
	for range 2 {
		before := cu.store.Stats().ChunksRead
		a, err := cu.vouch(t.Context(), req, func() {})
		if audited := cu.store.Audited(); err != nil || !slices.Equal(a.Holds.Segments, []int{0}) || !audited.IsZero() {
			t.Errorf("it vouches for %v, and goes by the audit of %v: %v", a.Holds.Segments, audited, err)
		}
		if read := cu.store.Stats().ChunksRead - before; read < 4 {
			t.Errorf("a request had only %d nodes read", read)
		}
	}
}
