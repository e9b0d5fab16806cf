//go:build unix

package control

import (
	"io/fs"
	"syscall"
)

func idOf(folder fs.FileInfo) folderID {
	stat := folder.Sys().(*syscall.Stat_t)
	return folderID{uint64(stat.Dev), uint64(stat.Ino)}
}
