package chunk

import (
	"errors"
	"math"
	"strings"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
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
	mem := vfs.NewCrashableMem()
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
