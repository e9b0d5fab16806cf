package history

import (
	"context"
	"encoding/binary"
	"slices"
	"testing"

	"tidewater/internal/store/chunk"
)

type nodeCounter struct {
	chunk.Memory
	read int
}

func (c *nodeCounter) Get(ctx context.Context, hashes []chunk.Hash) ([]chunk.Chunk, error) {
	c.read += len(hashes)
	return c.Memory.Get(ctx, hashes)
}

func TestNewestWritersReadsFewNodes(t *testing.T) {
	for _, writers := range []int{0, 10, 1000, 100000} {
		tips := make([]Tip, writers)
		for i := range tips {
			binary.BigEndian.PutUint32(tips[i].Writer[:], uint32(1<<24+i))
			tips[i].Seq = 1
		}
		src := new(nodeCounter)
		log, err := Root{}.AdvanceLog(t.Context(), &src.Memory, &src.Memory, slices.Clone(tips))
		if err != nil {
			t.Fatal(err)
		}
		slices.Reverse(tips)
		got, err := Root{Log: log}.NewestWriters(t.Context(), src, 64)
		if err != nil || !slices.Equal(got, tips[:min(64, writers)]) || src.read > 10 {
			t.Errorf("of %d writers, got %d from %d nodes: %v", writers, len(got), src.read, err)
		}
	}
}
