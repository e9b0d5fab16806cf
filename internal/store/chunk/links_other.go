//go:build !unix

package chunk

import "io/fs"

func hardLinks(fs.FileInfo) uint64 { return 1 }
