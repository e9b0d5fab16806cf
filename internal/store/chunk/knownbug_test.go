package chunk

import (
	"testing"

	"tidewater/test/knownbug"
)

// On a greedyFS, another program takes each byte as soon as it is free.
type greedyFS struct{ cuttingFS }

func (d greedyFS) freeing(step func() error) error {
	before := d.used()
	defer func() { d.size.Add(min(d.used()-before, 0)) }()
	return step()
}

func (d greedyFS) Remove(path string) error {
	return d.freeing(func() error { return d.cuttingFS.Remove(path) })
}

func (d greedyFS) Truncate(path string, size int64) error {
	return d.freeing(func() error { return d.cuttingFS.Truncate(path, size) })
}

// See journal/bugs/no-byte-free-stops-gc-and-release.md.
func TestKnownBugAProgramThatTakesEachFreeByteStopsACollection(t *testing.T) {
	knownbug.Expect(t, "nothing is freed", func(t *testing.T) {
		disk := greedyFS{cuttingFS{newSmallFS(1 << 30)}}
		s := mustOpen(t, disk, roomy)
		kept := putUpTo(t, s, 64)
		check(t, s.Sync())
		disk.size.Store(disk.used() - 1)
		if st, err := s.Collect(t.Context(), 0, keepOnly(kept...)); err != nil {
			t.Errorf("nothing is freed, although half the store is garbage: %+v, %v", st, err)
		}
		disk.size.Store(1 << 30)
	})
}
