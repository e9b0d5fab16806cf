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
