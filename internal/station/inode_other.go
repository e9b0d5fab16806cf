//go:build !unix

package station

import "io/fs"

func inode(fs.FileInfo) uint64 { return 0 }
