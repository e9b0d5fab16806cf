//go:build unix

package stamp

import (
	"io/fs"
	"syscall"
)

// Inode returns a file's number, or 0 if the system has none.
func Inode(info fs.FileInfo) uint64 {
	if stat, ok := info.Sys().(*syscall.Stat_t); ok {
		return uint64(stat.Ino)
	}
	return 0
}
