package marks

import (
	"encoding/binary"
	"testing"

	"tidewater/internal/store/chunk"
	"tidewater/internal/store/prolly"
)

func TestMarkWhole_TakesMoreThanABatchHolds(t *testing.T) {
	store, err := chunk.Open(t.TempDir(), chunk.Options{})
	if err != nil {
		t.Fatal(err)
	}
	defer store.Close()
	segments := make([]prolly.Subtree, chunk.MaxSize/(len(wholePrefix)+2*len(chunk.Hash{})+10))
	for i := range segments {
		binary.BigEndian.PutUint32(segments[i].Hash[:], uint32(i))
	}
	m := New(store)
	if err := m.MarkWhole(segments); err != nil {
		t.Fatal(err)
	}
	if !m.HoldsWhole(segments[0].Hash) || !m.HoldsWhole(segments[len(segments)-1].Hash) {
		t.Error("a segment lacks its mark")
	}
}
