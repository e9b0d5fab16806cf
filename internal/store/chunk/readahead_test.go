package chunk

import (
	"bytes"
	"errors"
	"slices"
	"strings"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
)

// agedLeaves returns n leaves and the frames of their history: each is whole at first, and gets a delta in three epochs.
func agedLeaves(n int) (leaves []Chunk, frames []Frame) {
	r := seeded(1)
	for range n {
		c := New(noise(r, 4<<10))
		leaves, frames = append(leaves, c), append(frames, Raw(c))
	}
	for range 3 {
		for i, old := range leaves {
			leaves[i] = edited(r, old)
			frames = append(frames, Pack(leaves[i], old))
		}
	}
	return leaves, frames
}

func putAll(t testing.TB, s *Store, frames []Frame) {
	t.Helper()
	if orphans, err := s.PutFrames(frames); err != nil || len(orphans) > 0 {
		t.Fatalf("%d orphans: %v", len(orphans), err)
	}
}

// readExpected announces all the leaves but the first, calls between and reads them. It returns those that are missing.
func readExpected(t *testing.T, s *Store, leaves []Chunk, between func()) (missing []int) {
	t.Helper()
	w, room := NewRewriter(s), NewRoom()
	defer w.Close()
	var hashes []Hash
	for _, c := range leaves[1:] {
		hashes = append(hashes, c.Hash)
	}
	for i, want := range leaves {
		c, err := w.Read(t.Context(), s, want.Hash, room, false)
		if _, ok := errors.AsType[*MissingError](err); ok {
			missing = append(missing, i)
		} else if err != nil || !bytes.Equal(c.Data, want.Data) {
			t.Fatalf("leaf %d came back changed: %v", i, err)
		} else if i == 0 {
			w.Expect(c, hashes)
			between()
		}
	}
	return missing
}

func TestExpect(t *testing.T) {
	t.Run("reads_neighbours_at_once", func(t *testing.T) {
		for _, n := range []int{10, 40} {
			reads := 0
			disk := errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(func(op errorfs.Op) error {
				if op.Kind == errorfs.OpFileReadAt && strings.HasSuffix(op.Path, ".pack") {
					reads++
				}
				return nil
			}))
			leaves, frames := agedLeaves(n)
			s := mustOpen(t, disk, roomy)
			putAll(t, s, frames)
			check(t, s.Close())
			if missing := readExpected(t, mustOpen(t, disk, roomy), leaves, func() { reads = 0 }); missing != nil || reads == 0 || reads > 1+n/15+3 {
				t.Errorf("%d leaves took %d reads; missing: %v", n-1, reads, missing)
			}
		}
	})

	t.Run("packs_rewritten_meanwhile", func(t *testing.T) {
		leaves, frames := agedLeaves(60)
		s := mustOpen(t, vfs.NewMem(), tiny)
		putAll(t, s, frames)
		missing := readExpected(t, s, leaves, func() {
			_, err := s.Collect(t.Context(), 0, keepOnly(leaves[:10]...))
			check(t, err)
		})
		if len(missing) != 50 || missing[0] != 10 {
			t.Errorf("these are missing: %v", missing)
		}
	})

	t.Run("damaged_delta", func(t *testing.T) {
		leaves, frames := agedLeaves(10)
		disk := vfs.NewMem()
		s := mustOpen(t, disk, roomy)
		putAll(t, s, frames)
		check(t, s.Close())
		alter(t, disk, filesIn(t, disk, testDir, ".pack")[0], func(data []byte) { data[bytes.Index(data, frames[25].Body)] ^= 0xff })
		s = mustOpen(t, disk, roomy)
		if missing := readExpected(t, s, leaves, func() {}); !slices.Equal(missing, []int{5}) || s.Has(leaves[5].Hash) {
			t.Errorf("these are missing: %v", missing)
		}
	})
}

func TestPutFrames(t *testing.T) {
	t.Run("returns_orphans", func(t *testing.T) {
		leaves, frames := agedLeaves(30)
		s := mustOpen(t, vfs.NewMem(), tiny)
		orphans, err := s.PutFrames(frames[1:])
		if err != nil || len(orphans) != 3 {
			t.Fatalf("got %d orphans, %v; want the first leaf's 3 deltas", len(orphans), err)
		}
		putAll(t, s, append(frames[:1], orphans...))
		for _, c := range leaves {
			mustGet(t, s, c)
		}
	})

	t.Run("bounds_chains", func(t *testing.T) {
		r, s := seeded(1), mustOpen(t, vfs.NewMem(), tiny)
		c := testLeaf(r, 40)
		putAll(t, s, []Frame{Raw(c)})
		for range 3 * maxChain {
			next := edited(r, c)
			putAll(t, s, []Frame{Pack(next, c)})
			if c = next; mustGet(t, s, c).deltas >= maxChain {
				t.Fatal("a chain is too long")
			}
		}
	})
}
