package flight

import (
	"context"
	"testing"

	"tidewater/internal/store/chunk"
)

type countingSource struct {
	chunk.Memory
	reads int
}

func (s *countingSource) Get(ctx context.Context, hashes []chunk.Hash) ([]chunk.Chunk, error) {
	s.reads += len(hashes)
	return s.Memory.Get(ctx, hashes)
}

func TestTheTopCacheKeepsTheNodesThatAreInUseAndDropsTheRest(t *testing.T) {
	var store countingSource
	src := cachedSource{new(topCache), &store}
	var hashes []chunk.Hash
	for i := range 4 * topCacheBytes >> 20 {
		node := chunk.New(append(make([]byte, 1<<20), byte(i)))
		sure(0, store.Put(node, chunk.Chunk{}))
		hashes = append(hashes, node.Hash)
		if got := sure(src.Get(t.Context(), []chunk.Hash{hashes[0], node.Hash})); got[0].Hash != hashes[0] || got[1].Hash != node.Hash {
			t.Fatalf("node %d is mixed up with another", i)
		}
	}
	before := store.reads
	if before > len(hashes)+1 {
		t.Errorf("%d nodes took %d reads", len(hashes), before)
	}
	if sure(src.Get(t.Context(), hashes[1:2])); store.reads == before {
		t.Error("a node that was read long ago is still kept")
	}
}
