package stamp

import (
	"errors"
	"os"
	"path/filepath"
	"time"

	"golang.org/x/sys/unix"
)

// BirthTime returns when a file was made, in Unix ns, or 0 if the file system doesn't say.
func BirthTime(path string) int64 {
	var stat unix.Statx_t
	if unix.Statx(unix.AT_FDCWD, path, 0, unix.STATX_BTIME, &stat) != nil || stat.Mask&unix.STATX_BTIME == 0 {
		return 0
	}
	return time.Unix(stat.Btime.Sec, int64(stat.Btime.Nsec)).UnixNano()
}

// KeepsInodes reports whether the files in dir have the same numbers whenever their disk is mounted. FAT and exFAT store
// none, so their drivers make them up.
func KeepsInodes(dir string) bool {
	var system unix.Statfs_t
	var stat unix.Stat_t
	if statfs(dir, &system) != nil || unix.Stat(dir, &stat) != nil {
		return true
	}
	switch system.Type {
	case unix.MSDOS_SUPER_MAGIC, unix.EXFAT_SUPER_MAGIC:
		return false
	case unix.FUSE_SUPER_MAGIC: // which doesn't say what it serves. Without a device, that may be one folder for many machines
		return unix.Major(stat.Dev) == 0 || !refusesLinks(dir)
	}
	return true
}

var statfs, link = unix.Statfs, os.Link // tests replace them

// refusesLinks reports whether a file in dir can't have a second name, as it can wherever names lead to inodes.
func refusesLinks(dir string) bool {
	entries, _ := os.ReadDir(dir)
	for _, e := range entries {
		if e.Type().IsRegular() {
			second := filepath.Join(dir, File+".link")
			err := link(filepath.Join(dir, e.Name()), second)
			_ = os.Remove(second)
			return errors.Is(err, unix.EPERM) || errors.Is(err, errors.ErrUnsupported)
		}
	}
	return false
}

const attribute = "user.tidewater.stamped"

// markDirectory notes in the directory itself that it has had a stamp, if the file system has extended attributes.
func markDirectory(dir string) {
	if !isMarked(dir) {
		_ = unix.Setxattr(dir, attribute, []byte{'1'}, 0)
	}
}

func isMarked(dir string) bool {
	_, err := unix.Getxattr(dir, attribute, nil)
	return err == nil
}
