//go:build unix

package chunk

import (
	"errors"
	"log/slog"
	"os"
	"path/filepath"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// A tightDisk is the real one, with little room left once it is tight.
type tightDisk struct {
	vfs.FS
	tight bool
}

func (*tightDisk) Truncate(path string, size int64) error { return os.Truncate(path, size) }

func (d *tightDisk) GetDiskUsage(string) (vfs.DiskUsage, error) {
	if d.tight {
		return vfs.DiskUsage{TotalBytes: 1 << 30, AvailBytes: 160 << 10}, nil
	}
	return vfs.DiskUsage{TotalBytes: 1 << 30, AvailBytes: 1 << 29}, nil
}

func TestAPackThatABackupSharesIsNotCut(t *testing.T) {
	disk, r, backup := &tightDisk{FS: vfs.Default}, seeded(1), t.TempDir()
	s, err := open(t.TempDir(), Options{FS: disk, Log: slog.New(slog.DiscardHandler)}, roomy)
	check(t, err)
	defer s.Close()
	var kept []Chunk
	for n := range 12 {
		kept = append(kept, New(noise(r, 20<<10)))
		check(t, errors.Join(s.Put(New(noise(r, 20<<10)), Chunk{}), s.Put(kept[n], Chunk{})))
	}
	p := s.out.pack
	check(t, errors.Join(s.out.roll(p), os.Link(p.path, filepath.Join(backup, filepath.Base(p.path)))))
	disk.tight = true
	if _, err := s.Collect(t.Context(), 0, keepOnly(kept...)); !errors.Is(err, ErrDiskFull) {
		t.Errorf("the collection gave %v", err)
	}
	restored, err := Open(backup, Options{})
	check(t, err)
	defer restored.Close()
	for _, c := range kept {
		mustGet(t, s, c)
		mustGet(t, restored, c)
	}
}
