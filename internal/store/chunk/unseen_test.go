package chunk

import (
	"errors"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
)

func TestAWaryCollectionSparesWhatANodeOnABadSectorMayReferTo(t *testing.T) {
	for _, hidden := range []bool{false, true} { // the index was rebuilt without the node
		var failing atomic.Bool
		mem, r := vfs.NewMem(), seeded(1)
		node, leaf, garbage := New(noise(r, 4*sectorSize)), New(noise(r, 2*sectorSize)), New(noise(r, 100))
		s := mustOpen(t, mem, tiny)
		check(t, errors.Join(s.Put(node, Chunk{}), s.Put(leaf, Chunk{}), s.Put(garbage, Chunk{}), s.Close()))
		disk := withBadSector(mem, &failing, s.packs.get(1).path, sectorSize)
		collect := func() {
			_, err := s.Sweep(t.Context(), Sweep{Since: time.Now().Add(time.Hour), Wary: true, Mark: func(keep, _ func(Hash) bool) error {
				keep(node.Hash)
				if _, err := GetOne(t.Context(), s, node.Hash); err == nil {
					keep(leaf.Hash)
				}
				return nil
			}})
			check(t, err)
		}
		if failing.Store(true); hidden {
			dropIndex(t, mem)
		}
		s = mustOpen(t, disk, tiny)
		collect()
		check(t, s.Close())
		if hidden {
			dropIndex(t, mem)
		}
		s = mustOpen(t, disk, tiny)
		check(t, s.out.roll(s.out.pack))
		time.Sleep(time.Millisecond) // so that the clock has moved
		later := New(noise(r, 100))
		check(t, s.Put(later, Chunk{}))
		if collect(); s.Has(later.Hash) {
			t.Error("what came later is not collected")
		}
		failing.Store(false)
		if collect(); s.Has(garbage.Hash) || len(filesIn(t, mem, testDir, sparedName)) > 0 {
			t.Error("the garbage is still spared once all can be read")
		}
		mustGet(t, s, leaf)
	}
}

// See journal/bugs/a-bad-sector-during-gc-drops-kept-data.md.
func TestBadSector_ASecondOneCostsNoNewerData(t *testing.T) {
	var first, second atomic.Bool
	mem, r := vfs.NewMem(), seeded(1)
	older, node, leaf := New(noise(r, 4*sectorSize)), New(noise(r, 4*sectorSize)), New(noise(r, 2*sectorSize))
	s := mustOpen(t, mem, roomy)
	check(t, errors.Join(s.Put(older, Chunk{}), s.Close()))
	disk := withBadSector(mem, &first, s.packs.get(1).path, sectorSize)
	collect := func() {
		_, err := s.Sweep(t.Context(), Sweep{Since: time.Now().Add(time.Hour), Wary: true, Mark: func(keep, _ func(Hash) bool) error {
			keep(older.Hash)
			keep(node.Hash)
			_, _ = GetOne(t.Context(), s, older.Hash)
			if _, err := GetOne(t.Context(), s, node.Hash); err == nil {
				keep(leaf.Hash)
			}
			return nil
		}})
		check(t, err)
	}
	first.Store(true)
	s = mustOpen(t, disk, roomy)
	collect()
	check(t, s.out.roll(s.out.pack))
	time.Sleep(time.Millisecond) // so that the clock has moved
	check(t, errors.Join(s.Put(node, Chunk{}), s.Put(leaf, Chunk{})))
	disk = withBadSector(disk, &second, s.out.pack.path, sectorSize)
	check(t, s.Close())
	s = mustOpen(t, disk, roomy)
	second.Store(true)
	if collect(); !s.Has(leaf.Hash) {
		t.Error("the leaf is dropped")
	}
}

// A rebuild of the index renews the time of every chunk, as the replay after a crash does for those that were moved.
func TestWhatAWaryCollectionSparesOutlivesARewriteAndAReplay(t *testing.T) {
	for _, scrubbed := range []bool{false, true} {
		var failing atomic.Bool
		mem, r := vfs.NewMem(), seeded(1)
		node, leaf := New(noise(r, 4*sectorSize)), New(noise(r, 2*sectorSize))
		s := mustOpen(t, mem, roomy)
		check(t, errors.Join(s.Put(node, Chunk{}), s.Put(leaf, Chunk{})))
		for range 20 { // so that the pack is sparse
			check(t, saveMeta(s, "note", string(noise(r, sectorSize))))
		}
		check(t, s.Close())
		disk := withBadSector(mem, &failing, s.packs.get(1).path, sectorSize)
		failing.Store(true)
		for range 2 {
			dropIndex(t, mem)
			s = mustOpen(t, disk, roomy)
			_, err := s.Sweep(t.Context(), Sweep{Since: time.Now().Add(time.Hour), Wary: true, Mark: func(_, _ func(Hash) bool) error { return nil }})
			if check(t, err); scrubbed {
				_, err = s.rewritePack(t.Context(), s.packs.get(1), nil, func() {})
			}
			mustGet(t, s, leaf)
			check(t, errors.Join(err, s.Close()))
		}
	}
}

func TestBadSector_OnlyWhatMayBeUnseenIsSparedByContent(t *testing.T) {
	var bad atomic.Bool
	mem, r := vfs.NewMem(), seeded(1)
	node, leaf, garbage := New(noise(r, 4*sectorSize)), New(noise(r, 2*sectorSize)), New(noise(r, 2*sectorSize))
	s := mustOpen(t, mem, roomy)
	check(t, errors.Join(s.Put(node, Chunk{}), s.Put(leaf, Chunk{}), s.Put(garbage, Chunk{}), s.Close()))
	s = mustOpen(t, withBadSector(mem, &bad, s.packs.get(1).path, sectorSize), roomy)
	bad.Store(true)
	_, err := s.Sweep(t.Context(), Sweep{
		Since: time.Now().Add(time.Hour), MayBeUnseen: func(c Chunk) bool { return c.Hash == leaf.Hash },
		Mark: func(keep, _ func(Hash) bool) error {
			keep(node.Hash)
			_, _ = GetOne(t.Context(), s, node.Hash)
			return nil
		},
	})
	if err != nil || !s.Has(leaf.Hash) || s.Has(garbage.Hash) {
		t.Errorf("the leaf stays: %v; the garbage stays: %v; %v", s.Has(leaf.Hash), s.Has(garbage.Hash), err)
	}
}
