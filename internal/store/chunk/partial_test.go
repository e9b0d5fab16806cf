package chunk

import (
	"errors"
	"log/slog"
	"math"
	"strings"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"tidewater/test/crashdisk"
)

// A mumFS lets no file grow past a limit. Like os.File, it reports 0 bytes of a write that it has taken in part.
type mumFS struct {
	vfs.FS
	limit int64
}

type mumFile struct {
	vfs.File
	disk *mumFS
}

func (d *mumFS) Create(path string, c vfs.DiskWriteCategory) (vfs.File, error) {
	f, err := d.FS.Create(path, c)
	return mumFile{f, d}, err
}

func (d *mumFS) OpenReadWrite(path string, c vfs.DiskWriteCategory, o ...vfs.OpenOption) (vfs.File, error) {
	f, err := d.FS.OpenReadWrite(path, c, o...)
	return mumFile{f, d}, err
}

func (f mumFile) WriteAt(b []byte, offset int64) (int, error) {
	if fits := f.disk.limit - offset; fits < int64(len(b)) {
		_, _ = f.File.WriteAt(b[:max(fits, 0)], offset)
		return 0, syscall.ENOSPC
	}
	return f.File.WriteAt(b, offset)
}

func TestWhatAFullDiskTookWithoutSayingSoDoesNotComeBack(t *testing.T) {
	mem := crashdisk.New()
	disk := &mumFS{mem, math.MaxInt64}
	s := mustOpen(t, disk, roomy)
	j, _, err := s.Journal("commits")
	check(t, err)
	check(t, j.Append([]byte("saved")))
	check(t, setMeta(s, "head", "saved"))
	check(t, s.Sync())

	disk.limit = sectorSize // which the first of two copies fits in
	refused := []byte(strings.Repeat("x", 3000))
	var b Batch
	b.Set("head", refused)
	for _, err := range []error{s.Save(&b), j.Append(refused)} {
		if !errors.Is(err, ErrDiskFull) || strings.Contains(err.Error(), "taken back") || j.MayComeBack() {
			t.Fatalf("the full disk gave %v", err)
		}
	}
	s = mustOpen(t, snapshot(mem), roomy)
	_, entries, err := s.Journal("commits")
	if check(t, err); len(entries) != 1 {
		t.Errorf("the journal has %d entries", len(entries))
	}
	if head := allMeta(t, s)["head"]; head != "saved" || len(s.Lost()) > 0 {
		t.Errorf("the head is %.10q, and the losses are %q", head, s.Lost())
	}
}

// The fsync fails, and the disk then has room for only a part of the batch that takes the first back.
func TestASaveThatCouldBeOnlyPartlyTakenBackIsGoneAfterARestart(t *testing.T) {
	mem, volatile := vfs.NewMem(), t.TempDir()
	filling, failing := &mumFS{mem, math.MaxInt64}, false
	s, err := open(testDir, Options{Volatile: volatile, FS: errorfs.Wrap(filling, errorfs.InjectorFunc(func(o errorfs.Op) error {
		if !failing || o.Kind != errorfs.OpFileSyncData {
			return nil
		}
		info, err := mem.Stat(o.Path)
		check(t, err)
		filling.limit = info.Size() + 20
		return syscall.ENOSPC
	}))}, unhurried)
	check(t, err)
	check(t, saveMeta(s, "head", "saved"))
	if failing = true; saveMeta(s, "head", "failed") == nil || s.Close() == nil {
		t.Fatal("the disk did not fail")
	}
	s, err = open(testDir, Options{Volatile: volatile, FS: mem, Log: slog.New(slog.DiscardHandler)}, unhurried)
	check(t, err)
	defer s.Close()
	if head := allMeta(t, s)["head"]; head != "saved" || len(s.Lost()) > 0 {
		t.Errorf("the head is %q, and the losses are %q", head, s.Lost())
	}
}
