package folderlock

import (
	"errors"
	"io/fs"
	"syscall"

	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sys/windows"
)

func lockDirectory(vfs.FS, string) (vfs.File, error) { return nil, nil }

func unlockDirectory(f vfs.File) error { return f.Close() }

// isHeld classes an error of vfs.FS.Lock. EAGAIN is that of a disk in memory.
func isHeld(err error) bool {
	return errors.Is(err, windows.ERROR_SHARING_VIOLATION) || errors.Is(err, syscall.EAGAIN)
}

// isFull is of no use here, as the file's lock is the only one.
func isFull(error) bool { return false }

// sameFile is true, as a file that Go has opened can't be deleted or replaced.
func sameFile(_, _ fs.FileInfo) bool { return true }
