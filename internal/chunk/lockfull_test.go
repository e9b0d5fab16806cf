package chunk

import (
	"errors"
	"io"
	"io/fs"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"tidewater/internal/knownbug"
)

// A chokedFS has no room even to empty a file, which taking a lock does.
type chokedFS struct{ vfs.FS }

func (chokedFS) Lock(path string) (io.Closer, error) {
	return nil, &fs.PathError{Op: "open", Path: path, Err: syscall.ENOSPC}
}

// See journal/a-full-btrfs-opens-no-folder.md.
func TestKnownBugADiskWithNoRoomToTakeTheLockOpensNoFolder(t *testing.T) {
	knownbug.Expect(t, "the disk is full.*LOCK", func(t *testing.T) {
		mem := vfs.NewMem()
		s := mustOpen(t, mem, roomy)
		check(t, errors.Join(saveMeta(s, "head", "saved"), s.Close()))
		mustOpen(t, chokedFS{mem}, roomy)
	})
}
