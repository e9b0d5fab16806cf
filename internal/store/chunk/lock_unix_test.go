//go:build unix

package chunk

import (
	"errors"
	"io"
	"io/fs"
	"log/slog"
	"os"
	"path/filepath"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
)

func openReal(t *testing.T, disk vfs.FS, dir string, l limits) *Store {
	t.Helper()
	s, err := open(dir, Options{FS: disk, Log: slog.New(slog.DiscardHandler)}, l)
	check(t, err)
	t.Cleanup(func() { s.Close() })
	return s
}

func wantLocked(t *testing.T, disk vfs.FS, dir string) {
	t.Helper()
	if _, err := Open(dir, Options{FS: disk}); !errors.Is(err, ErrLocked) {
		t.Fatalf("a second opening, as %s, gave %v", dir, err)
	}
}

// A refusingFS can lock no file.
type refusingFS struct {
	vfs.FS
	err error
}

func (d refusingFS) Lock(string) (io.Closer, error) { return nil, d.err }

func TestADiskWithNoRoomToTakeTheLockOpensItsFolderOnce(t *testing.T) {
	dir, choked := t.TempDir(), refusingFS{vfs.Default, &fs.PathError{Op: "open", Path: "LOCK", Err: syscall.ENOSPC}}
	for n, disk := range []vfs.FS{vfs.Default, choked, choked, vfs.Default} {
		s := openReal(t, disk, dir, roomy)
		if n == 0 {
			check(t, saveMeta(s, "head", "saved"))
		}
		if head := allMeta(t, s)["head"]; head != "saved" || s.rebuilds > 0 {
			t.Errorf("the head is %q, after %d rebuilds", head, s.rebuilds)
		}
		for _, other := range []vfs.FS{vfs.Default, choked, vfs.Default} {
			wantLocked(t, other, dir)
		}
		check(t, s.Close())
	}
}

func TestOpen_hasOneWriter(t *testing.T) {
	dir, link := t.TempDir(), filepath.Join(t.TempDir(), "current")
	s := openReal(t, vfs.Default, dir, roomy)
	check(t, os.Symlink(dir, link))
	wantLocked(t, vfs.Default, link)
	check(t, os.Remove(filepath.Join(dir, "LOCK")))
	wantLocked(t, vfs.Default, link)
	wantLocked(t, vfs.Default, dir)
	check(t, s.Close())
	openReal(t, vfs.Default, link, roomy)
}

func TestOpen_tellsADiskWithoutLocksFromAnotherProcess(t *testing.T) {
	_, err := Open(t.TempDir(), Options{FS: refusingFS{vfs.Default, syscall.ENOLCK}})
	if !errors.Is(err, syscall.ENOLCK) || errors.Is(err, ErrLocked) {
		t.Errorf("opening gave %v", err)
	}
}
