package chunk

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"runtime"
	"slices"
	"syscall"

	"github.com/cockroachdb/pebble/v2/vfs"

	"tidewater/internal/base/folderlock"
)

var (
	// ErrLocked is returned by Open if the folder is open elsewhere.
	ErrLocked = folderlock.ErrHeld
	// ErrDiskFull is returned by writes. Nothing is lost, and they work again once there is room.
	ErrDiskFull = errors.New("the disk is full")
	// ErrClosed is returned by a Store or Journal after Close.
	ErrClosed = errors.New("the store is closed")
)

// writeError says which file could not be written, and classes a lack of space as ErrDiskFull.
func writeError(path string, err error) error {
	switch {
	case err == nil || errors.Is(err, ErrDiskFull):
		return err
	case IsNoSpace(err):
		return fmt.Errorf("%w: free some space and try again (writing %s: %w)", ErrDiskFull, path, err)
	}
	return fmt.Errorf("writing %s: %w", path, err)
}

// IsNoSpace reports whether the operating system has refused a write for want of room.
func IsNoSpace(err error) bool {
	const handleDiskFull, diskFull = syscall.Errno(39), syscall.Errno(112)
	if runtime.GOOS == "windows" && (errors.Is(err, handleDiskFull) || errors.Is(err, diskFull)) {
		return true
	}
	return errors.Is(err, syscall.ENOSPC) || errors.Is(err, syscall.EDQUOT)
}

// IsFault reports whether an error comes of this machine's disk, files or limits. It then says nothing of the data
// that was being read or written, nor of the peer that sent it.
func IsFault(err error) bool {
	_, ofFile := errors.AsType[*fs.PathError](err)
	_, ofSystem := errors.AsType[syscall.Errno](err)
	own := []error{ErrDiskFull, ErrClosed, errIndex, errOutage, errDeleted, errBroken, folderlock.ErrMoved}
	return ofFile || ofSystem || slices.ContainsFunc(own, func(e error) bool { return errors.Is(err, e) })
}

// IsLinked reports whether a file on the real disk has another name. That may be a backup's, so it must not be changed in place.
func IsLinked(path string) bool {
	info, err := os.Lstat(path)
	return err == nil && (info.Mode()&fs.ModeSymlink != 0 || hardLinks(info) > 1)
}

// reserveOf returns the space that is kept for the index, for metadata and for Collect.
func reserveOf(usage vfs.DiskUsage) uint64 { return min(128<<20, usage.TotalBytes/16) }

// fitPackSize limits a pack to half the reserve, so that Collect can rewrite one on a full disk.
func fitPackSize(disk vfs.FS, dir string, size int64) int64 {
	usage, err := disk.GetDiskUsage(dir)
	if err != nil {
		return size
	}
	return min(size, max(int64(reserveOf(usage)/2), writeSize))
}

// checkReserve refuses n more bytes if they would eat into the reserve.
func checkReserve(disk vfs.FS, dir string, n int) error {
	return checkRoom(disk, dir, int64(n), reserveOf)
}

// coreOf returns the part of the reserve that not even a journal may use. It is enough to hand commits over, and to collect.
func coreOf(usage vfs.DiskUsage) uint64 { return min(8<<20, reserveOf(usage)/2) }

func checkRoom(disk vfs.FS, dir string, n int64, keptOf func(vfs.DiskUsage) uint64) error {
	usage, err := disk.GetDiskUsage(dir)
	if err != nil {
		return nil // no way to know; the write itself will tell
	}
	if reserve := keptOf(usage); usage.AvailBytes < reserve+uint64(n) {
		return fmt.Errorf("%w: %s has %d KiB left, and %d KiB are kept in reserve; free some space and try again",
			ErrDiskFull, dir, usage.AvailBytes>>10, reserve>>10)
	}
	return nil
}

// readFull tries again after an I/O error, which may be no more than a loose cable.
func readFull(f io.ReaderAt, b []byte, offset int64) error {
	for tries := 1; ; tries++ {
		n, err := f.ReadAt(b, offset)
		if n == len(b) {
			return nil
		} else if tries == 3 || !errors.Is(err, syscall.EIO) {
			return cmp.Or(err, io.EOF)
		}
	}
}

// appendAt writes b at the end of what counts of a file, and returns how much of it may be there.
// The count of a WriteAt that fails won't do: os.File reports 0 however much the disk has taken.
func appendAt(f vfs.File, b []byte, offset int64) (int, error) {
	n, err := f.WriteAt(b, offset)
	if err == nil {
		return n, nil
	}
	if info, statErr := f.Stat(); statErr == nil {
		return int(min(max(info.Size()-offset, 0), int64(len(b)))), err
	}
	return len(b), err
}

func syncDir(disk vfs.FS, dir string) error {
	d, err := disk.OpenDir(dir)
	if err != nil {
		return err
	}
	return errors.Join(d.Sync(), d.Close())
}

// syncNames makes dir's entries durable. With ancestors it does the same for the
// folders above, which a process that was interrupted may have left unsynced.
func syncNames(disk vfs.FS, dir string, ancestors bool) error {
	err := syncDir(disk, dir)
	for ; err == nil && ancestors && disk.PathDir(dir) != dir; dir = disk.PathDir(dir) {
		err = syncDir(disk, disk.PathDir(dir))
		for _, notOurs := range []error{fs.ErrPermission, errors.ErrUnsupported, syscall.EINVAL, syscall.EROFS} {
			if errors.Is(err, notOurs) {
				return nil
			}
		}
	}
	return err
}

func lockDir(disk vfs.FS, dir string) (*folderlock.Lock, error) {
	lock, err := folderlock.Take(disk, dir, "LOCK")
	if errors.Is(err, ErrLocked) {
		return nil, fmt.Errorf("%w: %s; wait for it to finish, or stop it", ErrLocked, dir)
	}
	return lock, writeError(disk.PathJoin(dir, "LOCK"), err)
}
