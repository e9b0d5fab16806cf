package chunk

import (
	"errors"
	"fmt"
	"log/slog"
	"math"
	"os"
	"runtime"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"tidewater/test/crashdisk"
)

func openWithDoubts(t *testing.T, disk vfs.FS, volatile string) *Store {
	s, err := open(testDir, Options{FS: disk, Volatile: volatile, Log: slog.New(slog.DiscardHandler)}, unhurried)
	check(t, err)
	t.Cleanup(func() { s.Close() })
	return s
}

// One Save's fsync fails. Before that is taken back another's works, and the disk dies before the mark and the receipt.
func TestASaveThatWorkedIsNotErasedWithOneThatFailedBeforeIt(t *testing.T) {
	var s *Store
	var left atomic.Int64 // fsyncs, until the disk dies
	left.Store(1000)
	mem, volatile, other := vfs.NewMem(), t.TempDir(), make(chan error, 1)
	s = openWithDoubts(t, errorfs.Wrap(mem, errorfs.InjectorFunc(func(o errorfs.Op) error {
		if left.Load() <= 0 && o.Kind != errorfs.OpFileClose {
			return syscall.EIO
		} else if o.Kind != errorfs.OpFileSyncData || left.Add(-1) != 1 {
			return nil
		}
		var b Batch
		b.Set("tag", []byte("saved"))
		go func() { other <- s.exclusive(func() error { return errors.Join(s.apply(&b, true, nil), s.sync()) }) }()
		for ; s.gate.TryRLock(); runtime.Gosched() { // until that is next
			s.gate.RUnlock()
		}
		return syscall.EIO
	})), volatile)
	check(t, saveMeta(s, "head", "saved"))
	if left.Store(2); saveMeta(s, "head", "failed") == nil {
		t.Fatal("the disk did not fail")
	}
	check(t, <-other)
	_ = s.Close()
	if meta := allMeta(t, openWithDoubts(t, mem, volatile)); meta["tag"] != "saved" {
		t.Errorf("the notes are %q", meta)
	}
}

// Such a note may be from a copy of the folder, or from whoever made the folder of notes first.
func TestANoteErasesNothingThatAMarkConfirms(t *testing.T) {
	mem, volatile := vfs.NewMem(), t.TempDir()
	s := openWithDoubts(t, mem, volatile)
	check(t, saveMeta(s, "head", "saved"))
	var note []byte
	p := s.out.pack
	for sc := p.scan(0, p.size.Load()); sc.next(); {
		note = fmt.Appendln(note, sc.offset, 1000)
	}
	check(t, errors.Join(s.Close(), os.WriteFile(s.doubtPath(p, p.size.Load()), note, 0o600)))
	s = openWithDoubts(t, mem, volatile)
	if meta := allMeta(t, s); meta["head"] != "saved" || s.Losses() > 0 {
		t.Errorf("the notes are %q, after %d losses", meta, s.Losses())
	}
}

// A pack that ends in a torn write gets no mark, so only the receipt says that another user has confirmed the batch.
func TestANoteErasesNothingWithoutTheReceipt(t *testing.T) {
	mem, volatile := vfs.NewMem(), t.TempDir()
	s := openWithDoubts(t, mem, volatile)
	check(t, saveMeta(s, "head", "first"))
	at, p := s.out.end(), s.out.pack
	check(t, errors.Join(saveMeta(s, "head", "shown"), s.Close()))
	alter(t, mem, p.path, func(b []byte) { clear(b[len(b)-headerSize:]) }) // the mark
	check(t, os.WriteFile(s.doubtPath(p, p.size.Load()), fmt.Appendln(nil, at.offset, at.ordinal), 0o600))
	check(t, mem.Remove(mem.PathJoin(testDir, receiptFile)))
	if meta := allMeta(t, openWithDoubts(t, mem, volatile)); meta["head"] != "shown" {
		t.Errorf("the notes are %q", meta)
	}
}

func TestAnOpeningThatFailsDoesNotUseUpTheNote(t *testing.T) {
	var doomed, dead atomic.Bool
	mem, volatile := vfs.NewMem(), t.TempDir()
	disk := errorfs.Wrap(mem, errorfs.InjectorFunc(func(o errorfs.Op) error {
		if doomed.Load() && o.Kind == errorfs.OpFileSyncData {
			dead.Store(true)
		}
		if dead.Load() && (o.Kind == errorfs.OpFileSyncData || o.Kind == errorfs.OpFileWriteAt || o.Kind == errorfs.OpFileReadAt) {
			return syscall.EIO
		}
		return nil
	}))
	s := openWithDoubts(t, disk, volatile)
	check(t, saveMeta(s, "head", "saved"))
	if doomed.Store(true); saveMeta(s, "head", "failed") == nil || s.Close() == nil {
		t.Fatal("the disk did not fail")
	}
	if _, err := open(testDir, Options{FS: disk, Volatile: volatile, Log: slog.New(slog.DiscardHandler)}, unhurried); err == nil {
		t.Fatal("the dead disk opened")
	}
	if meta := allMeta(t, openWithDoubts(t, mem, volatile)); meta["head"] != "saved" {
		t.Errorf("the notes are %q", meta)
	}
}

func TestANoteFollowsAPackThatGrowsWithoutAnFsync(t *testing.T) {
	mem, volatile := vfs.NewMem(), t.TempDir()
	filling, failing := &mumFS{mem, math.MaxInt64}, false
	s := openWithDoubts(t, errorfs.Wrap(filling, errorfs.InjectorFunc(func(o errorfs.Op) error {
		if !failing || o.Kind != errorfs.OpFileSyncData {
			return nil
		}
		info, err := mem.Stat(o.Path)
		check(t, err)
		filling.limit = info.Size()
		return syscall.ENOSPC
	})), volatile)
	check(t, saveMeta(s, "head", "saved"))
	if failing = true; saveMeta(s, "head", "failed") == nil {
		t.Fatal("the disk did not fail")
	}
	if filling.limit += 20; s.Close() == nil {
		t.Fatal("the disk took all")
	}
	if meta := allMeta(t, openWithDoubts(t, mem, volatile)); meta["head"] != "saved" {
		t.Errorf("the notes are %q", meta)
	}
}

func TestAnOpeningThatCannotEraseAFailedSaveDoesNotShowIt(t *testing.T) {
	var doomed, dead atomic.Bool
	mem, volatile := crashdisk.New(), t.TempDir()
	disk := errorfs.Wrap(mem, errorfs.InjectorFunc(func(o errorfs.Op) error {
		if o.Kind == errorfs.OpFileSyncData && doomed.Swap(false) {
			dead.Store(true)
		}
		if dead.Load() && (o.Kind == errorfs.OpFileSyncData || o.Kind == errorfs.OpFileWriteAt) {
			return syscall.EIO
		}
		return nil
	}))
	s := openWithDoubts(t, disk, volatile)
	check(t, saveMeta(s, "head", "saved"))
	if doomed.Store(true); saveMeta(s, "head", "failed") == nil {
		t.Fatal("the disk did not fail")
	}
	for range 2 {
		_ = s.Close()
		s = openWithDoubts(t, disk, volatile)
		if meta := allMeta(t, s); meta["head"] != "saved" || saveMeta(s, "tag", "failed") == nil {
			t.Fatalf("while the disk takes no writes, the notes are %q", meta)
		}
	}
	dead.Store(false)
	check(t, saveMeta(s, "tag", "saved"))
	for _, share := range []int{0, 100} { // of what no fsync has covered; the note is gone too
		s := mustOpen(t, mem.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: share, RNG: seeded(1)}), roomy)
		if meta := allMeta(t, s); meta["head"] != "saved" || meta["tag"] != "saved" || s.Losses() > 0 {
			t.Errorf("after a power cut the notes are %q, with %d losses", meta, s.Losses())
		}
	}
}

func TestAnOpeningThatIsKilledDoesNotBringAFailedSaveBack(t *testing.T) {
	var doomed, dead, opening atomic.Bool
	type remains struct {
		disk     vfs.FS
		volatile string
	}
	kills := make(chan remains, 1000)
	mem, volatile := crashdisk.New(), t.TempDir()
	disk := errorfs.Wrap(mem, errorfs.InjectorFunc(func(o errorfs.Op) error {
		if o.Kind != errorfs.OpFileSyncData && o.Kind != errorfs.OpFileWriteAt || !strings.HasSuffix(o.Path, ".pack") {
			return nil
		}
		if opening.Load() {
			left := remains{mem.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: 100, RNG: seeded(1)}), t.TempDir()}
			kills <- left
			return os.CopyFS(left.volatile, os.DirFS(volatile))
		}
		if dead.Load() || doomed.Load() && o.Kind == errorfs.OpFileSyncData {
			dead.Store(true)
			return syscall.EIO
		}
		return nil
	}))
	s := openWithDoubts(t, disk, volatile)
	check(t, saveMeta(s, "head", "saved"))
	if doomed.Store(true); saveMeta(s, "head", "failed") == nil || s.Close() == nil {
		t.Fatal("the disk did not fail")
	}
	opening.Store(true)
	check(t, openWithDoubts(t, disk, volatile).Close())
	if close(kills); len(kills) == 0 {
		t.Fatal("the opening wrote nothing")
	}
	for left := range kills {
		if meta := allMeta(t, openWithDoubts(t, left.disk, left.volatile)); meta["head"] != "saved" {
			t.Errorf("the notes are %q", meta)
		}
	}
}
