//go:build unix

package member

import (
	"os"
	"syscall"
)

// makePrivate makes a directory unless it is there, and reports whether it is this user's alone, and no link.
func makePrivate(dir string) bool {
	_ = os.Mkdir(dir, 0o700)
	info, err := os.Lstat(dir)
	if err != nil {
		return false
	}
	stat, ok := info.Sys().(*syscall.Stat_t)
	return ok && int(stat.Uid) == os.Getuid() && info.IsDir() && info.Mode().Perm() == 0o700
}

// isOwn reports whether dir is this user's directory, in which no other can write.
func isOwn(dir string) bool {
	info, err := os.Stat(dir)
	if err != nil {
		return false
	}
	stat, ok := info.Sys().(*syscall.Stat_t)
	return ok && int(stat.Uid) == os.Getuid() && info.IsDir() && info.Mode().Perm()&0o722 == 0o700
}
