//go:build unix

package folderlock

import (
	"errors"
	"io/fs"
	"syscall"

	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sys/unix"
)

// lockDirectory returns nil if the file system has no such lock.
func lockDirectory(disk vfs.FS, dir string) (vfs.File, error) {
	f, err := disk.OpenDir(dir)
	if err != nil {
		return nil, err
	} else if f.Fd() == vfs.InvalidFd {
		return nil, f.Close()
	}
	switch err := unix.Flock(int(f.Fd()), unix.LOCK_EX|unix.LOCK_NB); err {
	case nil:
		return f, nil
	case unix.EWOULDBLOCK:
		return nil, errors.Join(ErrHeld, f.Close())
	}
	return nil, f.Close()
}

// unlockDirectory doesn't leave that to Close, as a child process that is just starting shares the open file.
func unlockDirectory(f vfs.File) error {
	return errors.Join(unix.Flock(int(f.Fd()), unix.LOCK_UN), f.Close())
}

// isHeld classes an error of vfs.FS.Lock. Its refusal within one process has no number.
func isHeld(err error) bool {
	_, notOpened := errors.AsType[*fs.PathError](err)
	number, ok := errors.AsType[syscall.Errno](err)
	return !notOpened && (!ok || number == unix.EAGAIN || number == unix.EACCES)
}

func isFull(err error) bool { return errors.Is(err, unix.ENOSPC) || errors.Is(err, unix.EDQUOT) }

// sameFile is os.SameFile, which refuses what a vfs.FS has wrapped. A disk in memory doesn't tell its files apart.
func sameFile(a, b fs.FileInfo) bool {
	x, _ := a.Sys().(*syscall.Stat_t)
	y, _ := b.Sys().(*syscall.Stat_t)
	return x == nil || y == nil || x.Dev == y.Dev && x.Ino == y.Ino
}
