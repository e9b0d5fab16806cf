package chunk

import (
	"errors"
	"fmt"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"tidewater/test/crashdisk"
)

// A cuttingFS is a smallFS that can shorten a file, at once and durably.
type cuttingFS struct{ *smallFS }

func (d cuttingFS) Truncate(path string, size int64) error {
	if err := d.before("truncate", path); err != nil {
		return err
	}
	d.mu.Lock()
	defer d.mu.Unlock()
	data, _, err := readWhatIsThere(d.Disk, path)
	if err != nil {
		return err
	}
	return errors.Join(replaceFile(d.Disk, path, data[:size]), syncDir(d.Disk, testDir))
}

func TestAFullDiskCollectsAPackFromALargerOne(t *testing.T) {
	disk := cuttingFS{newSmallFS(1 << 30)}
	s := mustOpen(t, disk, roomy)
	kept := putUpTo(t, s, 64)
	check(t, s.Close())
	disk.size.Store(disk.used() + disk.used()/15) // the reserve is still free
	s = mustOpen(t, disk, roomy)
	if st, err := s.Collect(t.Context(), 0, keepOnly(kept...)); err != nil || st.BytesFreed>>16 != 32 {
		t.Fatalf("half of the pack is unused, and Collect returned %+v, %v", st, err)
	}
	for _, c := range kept {
		mustGet(t, s, c)
	}
}

func TestAPowerCutWhileAPackIsShortenedLosesNothing(t *testing.T) {
	disk, r := cuttingFS{newSmallFS(1 << 30)}, seeded(1)
	s := mustOpen(t, disk, roomy)
	var kept, dropped []Chunk
	check(t, saveMeta(s, "deleted", "at the end"))
	for n := range 12 {
		kept, dropped = append(kept, New(noise(r, 20<<10))), append(dropped, New(noise(r, 20<<10)))
		check(t, errors.Join(s.Put(kept[n], Chunk{}), s.Put(dropped[n], Chunk{}), saveMeta(s, "head", fmt.Sprint(n))))
	}
	var b Batch
	b.Delete("deleted")
	check(t, s.Save(&b))
	var mu sync.Mutex
	var crashes []*crashdisk.Disk
	cuts, hasRoom := 0, disk.before
	disk.before = func(op, path string) error {
		mu.Lock()
		defer mu.Unlock()
		if op == "truncate" {
			cuts++
		}
		if cuts > 0 {
			crashes = append(crashes, disk.crash(len(crashes)%3*50, uint64(len(crashes))))
		}
		return hasRoom(op, path)
	}
	disk.size.Store(disk.used() + 160<<10)
	_, err := s.Collect(t.Context(), 0, keepOnly(kept...))
	if check(t, errors.Join(err, s.Close())); cuts < 2 {
		t.Fatalf("the pack was cut %d times", cuts)
	}
	for _, after := range crashes {
		for range 2 {
			s := mustOpen(t, after, roomy)
			for n := range kept {
				mustGet(t, s, kept[n])
				check(t, s.Put(dropped[n], Chunk{}))
				mustGet(t, s, dropped[n])
			}
			if meta, st := allMeta(t, s), s.Stats(); len(meta) != 1 || meta["head"] != "11" || st.Damaged+st.MetaLost > 0 {
				t.Fatalf("after a power cut the notes are %q, with %+v", meta, st)
			}
			check(t, s.Close())
			dropIndex(t, after)
		}
	}
}

// The index on disk still lists the chunk past the end of the shortened pack.
func TestAChunkThatWasMovedOffAnEndIntoABadSectorIsFoundOnceItCanBeRead(t *testing.T) {
	disk, r := cuttingFS{newSmallFS(1 << 30)}, seeded(1)
	s := mustOpen(t, disk, unhurried)
	var kept []Chunk
	for n := range 12 {
		kept = append(kept, New(noise(r, 20<<10)))
		check(t, errors.Join(s.Put(New(noise(r, 20<<10)), Chunk{}), s.Put(kept[n], Chunk{})))
	}
	check(t, s.Sync())
	var after *crashdisk.Disk
	cuts, hasRoom := 0, disk.before
	disk.before = func(op, path string) error {
		if op == "truncate" {
			if cuts++; cuts == 2 {
				after = disk.crash(100, 0)
			}
		}
		return hasRoom(op, path)
	}
	disk.size.Store(disk.used() + 160<<10)
	_, err := s.Collect(t.Context(), 0, keepOnly(kept...))
	check(t, err)
	var failing atomic.Bool
	failing.Store(true)
	s = mustOpen(t, withBadSector(after, &failing, s.packs.get(2).path, sectorSize), unhurried)
	failing.Store(false)
	check(t, s.Scrub(t.Context(), func(Hash) {}))
	for _, c := range kept {
		mustGet(t, s, c)
	}
}

// halfShortened returns the disk as it is before the second cut of a pack whose only marks were at its end, and the chunks that count.
func halfShortened(t *testing.T) (after *crashdisk.Disk, pack string, kept []Chunk) {
	disk, r := cuttingFS{newSmallFS(1 << 30)}, seeded(1)
	s := mustOpen(t, disk, roomy)
	for n := range 12 {
		kept = append(kept, New(noise(r, 20<<10)))
		check(t, errors.Join(s.Put(New(noise(r, 20<<10)), Chunk{}), s.Put(kept[n], Chunk{}), setMeta(s, fmt.Sprint(n), "saved")))
	}
	check(t, s.Sync())
	pack = s.out.pack.path
	cuts, hasRoom := 0, disk.before
	disk.before = func(op, path string) error {
		if op == "truncate" {
			if cuts++; cuts == 2 {
				after = disk.crash(0, 0)
			}
		}
		return hasRoom(op, path)
	}
	disk.size.Store(disk.used() + 160<<10)
	_, err := s.Collect(t.Context(), 0, keepOnly(kept...))
	check(t, err)
	return after, pack, kept
}

func TestDamageToAShortenedPackDoesNotPassForATornWrite(t *testing.T) {
	disk, pack, kept := halfShortened(t)
	alter(t, disk, pack, func(b []byte) { clear(b[sectorSize : 2*sectorSize]) }) // of a chunk that was dropped
	dropIndex(t, disk)
	s := mustOpen(t, disk, roomy)
	for _, c := range kept {
		mustGet(t, s, c)
	}
	if meta := allMeta(t, s); len(meta) != len(kept) || len(s.Lost()) > 0 {
		t.Errorf("the notes are %q, and the losses %q", meta, s.Lost())
	}
	if weak, err := s.lacksCopies(s.packs.get(1)); weak || err != nil {
		t.Errorf("a batch lacks a copy: %v", err)
	}
}

func TestACutBetweenAChunkAndItsSpareKeepsThemApart(t *testing.T) {
	disk, r := cuttingFS{newSmallFS(1 << 30)}, seeded(1)
	s, spare, original := mustOpen(t, disk, roomy), New(noise(r, 100)), New(noise(r, 30<<10))
	kept := []Chunk{spare, original}
	for range 8 {
		kept = append(kept, New(noise(r, 38<<10)))
		check(t, errors.Join(s.Put(kept[len(kept)-1], Chunk{}), s.Put(New(noise(r, 38<<10)), Chunk{})))
	}
	check(t, errors.Join(s.Put(New(noise(r, 20<<10)), Chunk{}), s.Put(spare, Chunk{}), s.EndSector(), s.Put(original, Chunk{}), s.Sync()))
	disk.size.Store(disk.used() + 170<<10)
	_, err := s.Collect(t.Context(), 0, keepOnly(kept...))
	check(t, err)
	a, _ := s.index.get(keyOf(original.Hash))
	b, _ := s.index.get(keyOf(spare.Hash))
	if a.pack == b.pack && a.offset/sectorSize <= (b.offset+b.size-1)/sectorSize && b.offset/sectorSize <= (a.offset+a.size-1)/sectorSize {
		t.Errorf("the chunk at %+v shares a sector with its spare at %+v", a.location, b.location)
	}
}

// The rebuild brings back a dropped chunk that the rewrite has already passed, so that to put it again writes nothing.
func TestAChunkThatIsPutAfterARebuildOutlivesTheRewriteOfItsPack(t *testing.T) {
	r := seeded(1)
	s, again, kept := mustOpen(t, vfs.NewMem(), roomy), New(noise(r, 9000)), New(noise(r, 100))
	check(t, errors.Join(s.Put(again, Chunk{}), s.Put(kept, Chunk{})))
	records := -1 // that the rewrite has come to
	_, err := s.Sweep(t.Context(), Sweep{
		Since: time.Now().Add(time.Hour), Dropped: func() { records = 0 },
		Mark: func(keep, _ func(Hash) bool) error { keep(kept.Hash); return nil },
		Pause: func() {
			if records < 0 {
				return
			} else if records++; records == 2 {
				check(t, errors.Join(s.rebuildAfter(0, errIndex), s.Put(again, Chunk{}), s.Sync()))
			}
		},
	})
	check(t, err)
	mustGet(t, s, again)
	mustGet(t, s, kept)
}

// The other tests' disks bring their own ways to cut a file, and to read past the cache.
func TestAPackOnARealDiskIsCutAndProbed(t *testing.T) {
	s, err := Open(t.TempDir(), Options{})
	check(t, err)
	defer s.Close()
	kept, truncate := New(noise(seeded(1), 5000)), truncaterOf(s.disk)
	check(t, s.Put(kept, Chunk{}))
	at, p := s.out.end(), s.out.pack
	check(t, errors.Join(s.Put(New(noise(seeded(2), 5000)), Chunk{}), s.out.roll(p)))
	check(t, s.exclusive(func() error { return s.cut(p, at, truncate) }))
	size := int64(len(readAll(t, s.disk, p.path)))
	if mustGet(t, s, kept); size != at.offset+int64(len(newMark(at.offset, 0))) || !s.answers(p, size-1) {
		t.Errorf("a pack that was cut at %d has %d bytes, or its end does not answer", at.offset, size)
	}
}

func TestAChunkThatIsPutAfterARebuildIsNotCutOff(t *testing.T) {
	disk, r := cuttingFS{newSmallFS(1 << 30)}, seeded(1)
	s, again := mustOpen(t, disk, roomy), New(noise(r, 100))
	var kept []Chunk
	for n := range 12 {
		kept = append(kept, New(noise(r, 20<<10)))
		check(t, errors.Join(s.Put(New(noise(r, 20<<10)), Chunk{}), s.Put(kept[n], Chunk{})))
	}
	check(t, errors.Join(s.Put(again, Chunk{}), s.Put(New(noise(r, 100)), Chunk{}), s.Sync()))
	disk.size.Store(disk.used() + 160<<10)
	records := -1 // of the last piece: a kept chunk, again, and one more
	_, err := s.Sweep(t.Context(), Sweep{
		Since: time.Now().Add(time.Hour), Dropped: func() { records = 0 },
		Mark: func(keep, _ func(Hash) bool) error { return keepOnly(kept...)(keep) },
		Pause: func() {
			if records < 0 {
				return
			} else if records++; records == 3 {
				check(t, errors.Join(s.rebuildAfter(0, errIndex), s.Put(again, Chunk{}), s.Sync()))
			}
		},
	})
	if !errors.Is(err, ErrDiskFull) {
		t.Errorf("the collection gave %v", err)
	}
	mustGet(t, s, again)
}
