package chunk

import (
	"bytes"
	"errors"
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// One room serves chunks of every size and chain, each of which is the like of the next.
func TestLentChunksMakeTheSameHashes(t *testing.T) {
	r, s, room := seeded(1), mustOpen(t, vfs.NewMem(), roomy), NewRoom()
	defer room.Release()
	for _, size := range []int{1, hashStride, 3 * hashStride, 3*hashStride + 1, (maxStrides + 3) * hashStride, 5000} {
		c := New(noise(r, size))
		check(t, s.Put(c, Chunk{}))
		for range 12 {
			like, err := s.Lend(t.Context(), c.Hash, room)
			check(t, err)
			if !bytes.Equal(like.Data, c.Data) {
				t.Fatalf("a chunk of %d bytes came back changed", len(c.Data))
			}
			for _, n := range []int{0, len(c.Data) / hashStride * hashStride, len(c.Data)} {
				if NewLike(c.Data[:n], like).Hash != Sum(c.Data[:n]) {
					t.Fatalf("the first %d bytes of %d get a wrong hash", n, len(c.Data))
				}
			}
			at := r.IntN(len(c.Data) + 1)
			if c = NewLike(slices.Concat(c.Data[:at], noise(r, 100), c.Data[at:]), like); c.Hash != Sum(c.Data) {
				t.Fatalf("an insert at %d of %d bytes gets a wrong hash", at, len(c.Data))
			}
			check(t, s.Put(c, like))
		}
	}
}

func TestLendChecksTheHash(t *testing.T) {
	s, c, room := mustOpen(t, vfs.NewMem(), roomy), New(noise(seeded(1), 5000)), NewRoom()
	defer room.Release()
	c.Data[10]++
	check(t, s.PutFrame(Raw(c)))
	_, err := s.Lend(t.Context(), c.Hash, room)
	if missing, ok := errors.AsType[*MissingError](err); !ok || !missing.Damaged {
		t.Fatalf("Lend gives %v, want damage", err)
	}
}
