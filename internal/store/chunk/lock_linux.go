package chunk

import (
	"io"

	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sys/unix"
)

// lockAsItIs locks a file without emptying it. The lock belongs to the open file, so it and
// the one that vfs.FS.Lock takes shut each other out, even within one process.
func lockAsItIs(disk vfs.FS, path string, noRoom error) (io.Closer, error) {
	f, err := disk.OpenReadWrite(path, vfs.WriteCategoryUnspecified)
	if err != nil {
		return nil, noRoom
	}
	if err = unix.FcntlFlock(f.Fd(), unix.F_OFD_SETLK, &unix.Flock_t{Type: unix.F_WRLCK}); err == nil {
		return f, nil
	}
	if _ = f.Close(); err == unix.EAGAIN || err == unix.EACCES {
		return nil, err
	}
	return nil, noRoom
}
