package stamp

import (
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
