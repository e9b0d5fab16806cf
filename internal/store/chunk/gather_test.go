package chunk

import (
	"errors"
	"os"
	"testing"
)

func TestGather(t *testing.T) {
	opened := func(t *testing.T) *Store {
		s, err := Open(t.TempDir(), Options{Small: true})
		check(t, err)
		t.Cleanup(func() { s.Close() })
		return s
	}
	for name, c := range map[string]struct {
		bases, unsynced bool
		flip            byte // in one delta on the disk
		lost            bool
	}{
		"alone": {}, "with_bases": {bases: true}, "still_in_the_buffer": {unsynced: true},
		"flipped_bit": {flip: 1}, "damaged": {flip: 0xff, lost: true},
	} {
		t.Run(name, func(t *testing.T) {
			r, source, copy := seeded(1), opened(t), opened(t)
			var hashes []Hash
			for range 300 {
				base := New(noise(r, 1000+r.IntN(2*maxGap)))
				next := edited(r, base)
				if check(t, errors.Join(source.Put(base, Chunk{}), source.Put(next, base))); !c.bases {
					check(t, copy.Put(base, Chunk{}))
				}
				hashes = append(hashes, next.Hash)
			}
			if !c.unsynced {
				check(t, source.Sync())
				e, err := source.index.get(keyOf(hashes[100]))
				path := source.packs.get(e.pack).path
				pack, readErr := os.ReadFile(path)
				pack[e.offset+e.size-1] ^= c.flip
				check(t, errors.Join(err, readErr, os.WriteFile(path, pack, 0o600)))
			}
			var b Bundle
			var err error
			left := hashes
			if c.bases {
				left, err = source.WithBases(hashes)
				check(t, err)
			}
			for len(left) > 0 {
				if left, err = source.Gather(&b, left, nil, 8<<10); b.Len() > 20<<10 {
					t.Fatalf("a bundle has %d bytes", b.Len())
				}
				check(t, new(Unbundler).Each(b.Seal(), copy.PutFrame))
			}
			if _, missing := errors.AsType[*MissingError](err); missing != c.lost || source.Has(hashes[100]) == c.lost {
				t.Fatalf("gathering gave %v", err)
			} else if !c.lost {
				_, err = copy.Get(t.Context(), hashes)
				check(t, err)
			}
		})
	}
}
