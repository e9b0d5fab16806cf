//go:build !unix

package stamp

import "io/fs"

// Inode returns a file's number, or 0 if the system has none.
func Inode(fs.FileInfo) uint64 { return 0 }
