package chunk

import (
	"errors"
	"testing"
)

// markAll does what a passing read error would.
func markAll(t *testing.T, s *Store, chunks []Chunk) {
	for _, c := range chunks {
		e, err := s.index.get(keyOf(c.Hash))
		check(t, errors.Join(err, s.markDamaged(row{keyOf(c.Hash), e})))
	}
}

func TestACollectionFindsRoomForTheMarkedChunksThatItMoves(t *testing.T) {
	disk := cuttingFS{newSmallFS(1 << 30)}
	s := mustOpen(t, disk, roomy)
	kept := putUpTo(t, s, 64)
	check(t, s.Sync())
	markAll(t, s, kept)
	disk.size.Store(disk.used() + 1<<20)
	if st, err := s.Collect(t.Context(), 0, keepOnly(kept...)); err != nil || st.BytesFreed>>16 != 32 {
		t.Errorf("with 1 MiB free and 2 MiB to move, Collect returned %+v, %v", st, err)
	}
	if st, err := s.Collect(t.Context(), 0, keepOnly(kept...)); err != nil || st.PacksRewritten > 0 {
		t.Errorf("the next, with nothing to free, returned %+v, %v", st, err)
	}
	for _, c := range kept {
		mustGet(t, s, c)
	}
}

func TestACollectionNeedsNoRoomForRecordsThatAreGone(t *testing.T) {
	disk := cuttingFS{newSmallFS(1 << 30)}
	s := mustOpen(t, disk, roomy)
	kept := putUpTo(t, s, 64)
	check(t, s.Sync())
	alter(t, disk.Disk, s.packs.get(1).path, func(b []byte) { clear(b[:len(b)-sectorSize]) })
	markAll(t, s, kept)
	disk.size.Store(disk.used() + 1<<20)
	if st, err := s.Collect(t.Context(), 0, keepOnly(kept...)); err != nil || st.BytesFreed>>16 != 64 {
		t.Errorf("with nothing left to move, Collect returned %+v, %v", st, err)
	}
}
