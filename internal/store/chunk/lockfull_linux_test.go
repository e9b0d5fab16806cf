package chunk

import (
	"errors"
	"io"
	"io/fs"
	"log/slog"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"tidewater/test/knownbug"
)

// A chokedFS has no room even to empty a file, which taking a lock does.
type chokedFS struct{ vfs.FS }

func (chokedFS) Lock(path string) (io.Closer, error) {
	return nil, &fs.PathError{Op: "open", Path: path, Err: syscall.ENOSPC}
}

func TestADiskWithNoRoomToTakeTheLockOpensItsFolderOnce(t *testing.T) {
	dir, choked := t.TempDir(), chokedFS{vfs.Default}
	openOn := func(disk vfs.FS) (*Store, error) {
		return open(dir, Options{FS: disk, Log: slog.New(slog.DiscardHandler)}, roomy)
	}
	for n, disk := range []vfs.FS{vfs.Default, choked, choked, vfs.Default} {
		s, err := openOn(disk)
		check(t, err)
		if n == 0 {
			check(t, saveMeta(s, "head", "saved"))
		}
		if head := allMeta(t, s)["head"]; head != "saved" || s.rebuilds > 0 {
			t.Errorf("the head is %q, after %d rebuilds", head, s.rebuilds)
		}
		for _, other := range []vfs.FS{vfs.Default, choked, vfs.Default} {
			if _, err := openOn(other); !errors.Is(err, ErrLocked) {
				t.Errorf("a second opening gave %v", err)
			}
		}
		check(t, s.Close())
	}
}

// A disk in memory has no second kind of lock, as other systems have none.
func TestKnownBugOnOtherSystemsADiskWithNoRoomToTakeTheLockOpensNoFolder(t *testing.T) {
	knownbug.Expect(t, "the disk is full.*LOCK", func(t *testing.T) {
		mem := vfs.NewMem()
		s := mustOpen(t, mem, roomy)
		check(t, errors.Join(saveMeta(s, "head", "saved"), s.Close()))
		mustOpen(t, chokedFS{mem}, roomy)
	})
}
