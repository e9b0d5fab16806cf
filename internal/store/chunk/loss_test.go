package chunk

import (
	"errors"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"tidewater/test/crashdisk"
)

func TestALossIsReportedUntilItIsDismissed(t *testing.T) {
	for name, harm := range map[string]func(disk vfs.FS, packs []string){
		"the end of the newest pack": func(disk vfs.FS, packs []string) {
			alter(t, disk, packs[1], func(b []byte) { clear(b[10:]) })
		},
		"the end of an older pack": func(disk vfs.FS, packs []string) {
			alter(t, disk, packs[0], func(b []byte) { clear(b[10:]) })
		},
		"the newest pack": func(disk vfs.FS, packs []string) { check(t, disk.Remove(packs[1])) },
		"an older pack":   func(disk vfs.FS, packs []string) { check(t, disk.Remove(packs[0])) },
	} {
		disk := vfs.NewMem()
		s := mustOpen(t, disk, roomy)
		check(t, errors.Join(setMeta(s, "a", "1"), s.out.roll(s.out.pack), setMeta(s, "b", "2"), s.Sync(), s.release()))
		s.closed = true
		harm(disk, filesIn(t, disk, testDir, ".pack"))
		for _, want := range []int{1, 1, 0} {
			if want == 0 {
				check(t, disk.Remove(s.LossFile()))
			}
			if s = mustOpen(t, disk, roomy); len(s.Lost()) != want {
				t.Fatalf("without %s, the losses are %q, want %d", name, s.Lost(), want)
			}
			check(t, s.Close())
		}
	}
}

func TestASavedBatchOutlivesAnySector(t *testing.T) {
	disk := crashdisk.New()
	s := mustOpen(t, disk, limits{packSize: 1 << 20, backlog: 1 << 20, replay: 1 << 20})
	for _, name := range []string{"a", "b", "c"} {
		var b Batch
		b.Set(name, make([]byte, 3000))
		check(t, s.Save(&b))
	}
	pack := s.packs.get(1)
	check(t, s.Close())
	for at := 0; at < int(pack.size.Load()); at += sectorSize {
		harmed := snapshot(disk)
		alter(t, harmed, pack.path, func(b []byte) { clear(b[at:min(at+sectorSize, len(b))]) })
		if s := mustOpen(t, harmed, roomy); len(allMeta(t, s)) != 3 || len(s.Lost()) > 0 {
			t.Errorf("without the sector at %d, %d batches are left, and the losses are %q", at, len(allMeta(t, s)), s.Lost())
		}
	}
}

// An unreadableFS fails the reads for which fails returns true.
type unreadableFS struct {
	vfs.FS
	fails func(path string, from, to int64) bool
}

func (d unreadableFS) Open(path string, o ...vfs.OpenOption) (vfs.File, error) {
	f, err := d.FS.Open(path, o...)
	if err != nil {
		return nil, err
	}
	return unreadableFile{f, d, path}, nil
}

type unreadableFile struct {
	vfs.File
	disk unreadableFS
	path string
}

func (f unreadableFile) ReadAt(b []byte, offset int64) (int, error) {
	if !strings.Contains(f.path, "/index/") && f.disk.fails(f.path, offset, offset+int64(len(b))) {
		return 0, syscall.EIO
	}
	return f.File.ReadAt(b, offset)
}

func TestReadErrorsWhileOpeningLoseNothing(t *testing.T) {
	disk, unsaved := crashdisk.New(), limits{packSize: 1 << 20, backlog: 1 << 20, replay: 1 << 20}
	s := mustOpen(t, disk, unsaved)
	var b Batch
	b.Set("head", []byte("saved"))
	entry, j := make([]byte, 3000), reopenJournal(t, s)
	check(t, errors.Join(s.Save(&b), j.Append(entry), j.Close(), s.Close()))
	opens := func(disk vfs.FS) bool {
		s, err := tryOpen(disk, unsaved)
		if err != nil {
			return false
		}
		defer s.Close()
		j, entries, err := s.Journal("notes")
		if err != nil {
			return false
		}
		if j.Close(); len(entries) != 1 || len(entries[0]) != len(entry) || allMeta(t, s)["head"] != "saved" || s.Stats().MetaLost > 0 {
			t.Fatalf("the store opened with %d entries, %v and %+v", len(entries), allMeta(t, s), s.Stats())
		}
		return true
	}
	for _, suffix := range []string{".pack", ".journal", ".mirror", receiptFile} {
		for bad := int64(0); bad <= sectorSize; bad += sectorSize {
			if !opens(unreadableFS{snapshot(disk), func(path string, from, to int64) bool {
				return strings.HasSuffix(path, suffix) && from <= bad+500 && bad < to
			}}) {
				t.Errorf("the store doesn't open with a bad sector at %d of its %s", bad, suffix)
			}
		}
	}
	for first := range 8 {
		for burst := range 60 {
			n, after := 0, snapshot(disk)
			opens(unreadableFS{after, func(string, int64, int64) bool { n++; return n > first && n <= first+burst }})
			if !opens(after) {
				t.Fatalf("the store doesn't open after %d errors in a row", burst)
			}
		}
	}
}

func TestACollectionKeepsAPackWhileALiveChunkInItCannotBeRead(t *testing.T) {
	for _, repair := range []string{"the sector is read after all", "the chunk is put again"} {
		var failing atomic.Bool
		disk := crashdisk.New()
		s := mustOpen(t, disk, roomy)
		only := New(noise(seeded(7), 3*sectorSize))
		check(t, s.Put(only, Chunk{}))
		other := putUpTo(t, s, 4)[0]
		pack := s.packs.get(1).path
		check(t, s.Close())
		s = mustOpen(t, unreadableFS{disk, func(path string, from, to int64) bool {
			return failing.Load() && path == pack && from < 2*sectorSize && sectorSize < to
		}}, roomy)
		collect := func() {
			_, err := s.Collect(t.Context(), 0, keepOnly(only, other))
			check(t, err)
		}
		failing.Store(true)
		collect()
		if repair == "the chunk is put again" {
			_, _ = GetOne(t.Context(), s, only.Hash)
			check(t, s.Put(only, Chunk{}))
		} else {
			failing.Store(false)
		}
		if _, err := GetOne(t.Context(), s, only.Hash); err != nil {
			t.Fatalf("once %s: %v", repair, err)
		}
		if collect(); s.packs.get(1) != nil {
			t.Errorf("once %s, the pack still stays", repair)
		}
		mustGet(t, s, only)
		mustGet(t, s, other)
	}
}

func TestAChunkThatABadSectorHidFromTheOpeningIsFoundOnceItCanBeRead(t *testing.T) {
	for _, by := range []string{"a scrub", "a collection"} {
		var failing atomic.Bool
		mem := crashdisk.New()
		s := mustOpen(t, mem, roomy)
		only := New(noise(seeded(7), 3*sectorSize))
		check(t, s.Put(only, Chunk{}))
		other := putUpTo(t, s, 4)[0]
		pack := s.packs.get(1).path
		check(t, s.Sync())
		disk := unreadableFS{snapshot(mem), func(path string, from, to int64) bool {
			return failing.Load() && path == pack && from < 2*sectorSize && sectorSize < to
		}}
		collect := func() {
			_, err := s.Collect(t.Context(), 0, keepOnly(only, other))
			check(t, err)
		}
		failing.Store(true)
		for range 2 {
			check(t, s.Close())
			s = mustOpen(t, disk, roomy)
			collect()
			check(t, s.Scrub(t.Context(), func(Hash) {}))
		}
		if failing.Store(false); by == "a scrub" {
			check(t, s.Scrub(t.Context(), func(Hash) {}))
		} else {
			collect()
		}
		if _, err := GetOne(t.Context(), s, only.Hash); err != nil {
			t.Fatalf("after %s: %v", by, err)
		}
		if collect(); s.packs.get(1) != nil {
			t.Errorf("after %s, the pack still stays", by)
		}
		check(t, s.Close())
		s = mustOpen(t, disk, roomy)
		mustGet(t, s, only)
		mustGet(t, s, other)
	}
}
