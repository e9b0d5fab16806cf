package chunk

import (
	"errors"
	"sync/atomic"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"tidewater/test/crashdisk"
)

// unhurried leaves all that follows a checkpoint to the next opening.
var unhurried = limits{packSize: 1 << 20, backlog: 1 << 20, replay: 1 << 20, cacheSize: 1 << 20, pages: 1}

func saveMeta(s *Store, name, value string) error {
	var b Batch
	b.Set(name, []byte(value))
	return s.Save(&b)
}

// withBadSector returns a disk on which one sector can't be read while failing is true.
func withBadSector(disk vfs.FS, failing *atomic.Bool, file string, at int64) vfs.FS {
	at -= at % sectorSize
	return unreadableFS{disk, func(path string, from, to int64) bool {
		return failing.Load() && path == file && from < at+sectorSize && at < to
	}}
}

func TestWhatWasKeptApartOutlivesAnySectorAfterACollection(t *testing.T) {
	disk, r := crashdisk.New(), seeded(1)
	s, spare, original := mustOpen(t, disk, roomy), New(noise(r, 100)), New(noise(r, 100))
	check(t, errors.Join(s.Put(spare, Chunk{}), s.EndSector(), s.Put(original, Chunk{}), saveMeta(s, "head", "saved")))
	for range 2 {
		putUpTo(t, s, 1)
		st, err := s.Collect(t.Context(), 0, keepOnly(spare, original))
		if check(t, err); st.PacksRewritten != 1 {
			t.Fatalf("%d packs were rewritten", st.PacksRewritten)
		}
	}
	pack := s.out.pack
	check(t, s.Close())
	for at := 0; at < int(pack.size.Load()); at += sectorSize {
		harmed := snapshot(disk)
		alter(t, harmed, pack.path, func(b []byte) { clear(b[at:min(at+sectorSize, len(b))]) })
		s := mustOpen(t, harmed, roomy)
		if check(t, s.Scrub(t.Context(), func(Hash) {})); !s.Has(spare.Hash) && !s.Has(original.Hash) {
			t.Errorf("the sector at %d took both a chunk and its spare", at)
		}
		if allMeta(t, s)["head"] != "saved" || len(s.Lost()) > 0 {
			t.Errorf("without the sector at %d, the notes are %q and the losses %q", at, allMeta(t, s), s.Lost())
		}
	}
}

// The process ends before the index has heard of the move, so that it still names the pack that is gone.
func TestAChunkThatWasMovedIntoABadSectorIsFoundOnceItCanBeRead(t *testing.T) {
	disk, only := crashdisk.New(), New(noise(seeded(7), 3*sectorSize))
	s := mustOpen(t, disk, unhurried)
	check(t, s.Put(only, Chunk{}))
	putUpTo(t, s, 1)
	_, err := s.Collect(t.Context(), 0, keepOnly(only))
	check(t, err)
	var failing atomic.Bool
	failing.Store(true)
	s = mustOpen(t, withBadSector(snapshot(disk), &failing, s.out.pack.path, sectorSize), unhurried)
	failing.Store(false)
	_, err = s.Collect(t.Context(), 0, keepOnly(only))
	check(t, err)
	mustGet(t, s, only)
}

// That sector has the mark too, so the chunk passes for a write that was cut short.
func TestAChunkInABadLastSectorIsFoundOnceItCanBeRead(t *testing.T) {
	for _, found := range []string{"by the opening", "by a rebuild"} {
		var failing atomic.Bool
		mem, only, later := crashdisk.New(), New(noise(seeded(7), 3*sectorSize)), New(noise(seeded(8), 100))
		s := mustOpen(t, mem, unhurried)
		check(t, errors.Join(s.Put(only, Chunk{}), s.Close()))
		disk := withBadSector(mem, &failing, s.out.pack.path, 3*sectorSize)
		failing.Store(found == "by the opening")
		if s = mustOpen(t, disk, unhurried); !failing.Swap(true) {
			check(t, s.rebuildAfter(0, errIndex))
		}
		check(t, errors.Join(s.Put(later, Chunk{}), s.Sync()))
		for _, bad := range []bool{true, false} {
			failing.Store(bad)
			_, err := s.Collect(t.Context(), 0, keepOnly(only, later))
			check(t, err)
		}
		for range 2 {
			mustGet(t, s, only)
			mustGet(t, s, later)
			check(t, s.Close())
			s = mustOpen(t, disk, unhurried)
		}
	}
}

// A rebuild brings back a chunk that was dropped, so that to put it again writes nothing. The old index would drop it once more.
func TestAnIndexThatWasDiscardedStaysAwayAfterAPowerCut(t *testing.T) {
	for _, by := range []string{"the opening", "hand"} {
		disk, again := crashdisk.New(), New(noise(seeded(7), 100))
		s := mustOpen(t, disk, unhurried)
		kept := putUpTo(t, s, 1)
		check(t, s.Put(again, Chunk{}))
		_, err := s.Collect(t.Context(), 0, keepOnly(kept...))
		check(t, errors.Join(err, s.Close()))
		var failing atomic.Bool
		if failing.Store(by != "hand"); by == "hand" {
			dropIndex(t, disk)
		}
		var once atomic.Int32 // of the three tries to read the checkpoint's fingerprint
		s = mustOpen(t, unreadableFS{disk, func(path string, _, _ int64) bool {
			return failing.Load() && path == s.out.pack.path && once.Add(1) <= 3
		}}, unhurried)
		check(t, errors.Join(s.Put(again, Chunk{}), saveMeta(s, "head", "needs it")))
		mustGet(t, mustOpen(t, disk.CrashClone(vfs.CrashCloneCfg{}), unhurried), again)
	}
}

// Has can't return an error, and a collection skips all under a node that is not held.
func TestAnIndexThatCannotBeReadCountsAsADiskThatIsAway(t *testing.T) {
	var away atomic.Bool
	c := New(noise(seeded(7), 100))
	s := mustOpen(t, unreadableFS{vfs.NewMem(), func(string, int64, int64) bool { return away.Load() }}, roomy)
	check(t, errors.Join(s.Put(c, Chunk{}), s.Sync()))
	away.Store(true)
	if s.rebuildAfter(0, errIndex) == nil {
		t.Fatal("the index was rebuilt")
	}
	held := false
	if err := s.Steadily(func() error { held = s.Has(c.Hash); return nil }); err == nil && !held {
		t.Error("the chunk passes for one that is not there")
	}
	away.Store(false)
	mustGet(t, s, c)
}

// An awayFS has lost its disk, and still serves what its cache has.
type awayFS struct{ vfs.FS }

func (awayFS) ReadPastCache(string, int64) error { return syscall.EIO }

func TestTheCacheDoesNotPassForADiskThatAnswers(t *testing.T) {
	var away atomic.Bool
	mem, r := vfs.NewMem(), seeded(7)
	s, c := mustOpen(t, mem, roomy), New(noise(r, 100))
	check(t, errors.Join(s.Put(New(noise(r, 2*sectorSize)), Chunk{}), s.Put(c, Chunk{}), s.Put(New(noise(r, 2*sectorSize)), Chunk{}), s.Close()))
	s = mustOpen(t, awayFS{withBadSector(mem, &away, s.out.pack.path, 2*sectorSize)}, roomy)
	away.Store(true)
	if err := s.Steadily(func() error { _, _ = GetOne(t.Context(), s, c.Hash); return nil }); err != errOutage {
		t.Errorf("the chunk passes for lost: %v", err)
	}
}
