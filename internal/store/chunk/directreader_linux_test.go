package chunk

import (
	"bytes"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"golang.org/x/sys/unix"
)

// coldStore returns a store on the real disk, of which nothing is in the page cache. spoil may change its one pack.
func coldStore(t *testing.T, frames []Frame, small bool, spoil func([]byte)) *Store {
	dir, o := t.TempDir(), Options{Small: small, Log: slog.New(slog.DiscardHandler)}
	s, err := Open(dir, o)
	check(t, err)
	putAll(t, s, frames)
	check(t, s.Close())
	s, err = Open(dir, o)
	check(t, err)
	t.Cleanup(func() { check(t, s.Close()) })
	packs, _ := filepath.Glob(filepath.Join(dir, "*.pack"))
	lists, _ := filepath.Glob(filepath.Join(dir, "index", "*.list"))
	data, err := os.ReadFile(packs[0])
	spoil(data)
	check(t, errors.Join(err, os.WriteFile(packs[0], data, 0o600)))
	for _, path := range append(packs, lists...) {
		f, err := os.Open(path)
		check(t, err)
		check(t, errors.Join(f.Sync(), unix.Fadvise(int(f.Fd()), 0, 0, unix.FADV_DONTNEED), f.Close()))
	}
	return s
}

func TestReadAhead_fromTheDisk(t *testing.T) {
	const n, spoilt = 2400, 6 // every other leaf is more than a direct reader has room for
	leaves, frames := agedLeaves(n)
	var hashes []Hash
	for i := 0; i < n; i += 2 {
		hashes = append(hashes, leaves[i].Hash)
	}
	for _, small := range []bool{false, true} {
		t.Run(fmt.Sprint("small_", small), func(t *testing.T) {
			s := coldStore(t, frames, small, func(pack []byte) { pack[bytes.Index(pack, frames[spoilt].Body)+9] ^= 0xff })
			ahead, w, room := s.NewReadAhead(), NewRewriter(s), NewRoom()
			defer ahead.Close()
			defer w.Close()
			w.Use(ahead)
			read := func(from, to int) (missing []int) {
				for i := from; i < to; i += 2 {
					c, err := w.Read(t.Context(), s, leaves[i].Hash, room, false)
					if lacksBase(err) {
						missing = append(missing, i)
					} else if err != nil || !bytes.Equal(c.Data, leaves[i].Data) {
						t.Fatalf("leaf %d came back changed: %v", i, err)
					}
				}
				return missing
			}
			ahead.Expect(hashes[n/4:]) // whose reads are given up while they are under way
			ahead.Expect(hashes[10:])
			if read(20, n) != nil {
				t.Error("sound leaves are missing")
			}
			if d := ahead.records.disk; d != nil && (small || len(d.reads) > 0 && !d.reads[len(d.reads)-1].whole) {
				t.Error("direct reads have failed, or were made for a small store")
			}
			ahead.Expect(hashes[:10])
			if missing := read(0, 20); !slices.Equal(missing, []int{spoilt}) || s.Has(leaves[spoilt].Hash) {
				t.Errorf("these are missing: %v", missing)
			}
		})
	}
}
