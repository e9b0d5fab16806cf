package chunk

import (
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// A coldness tells which reads of some files would wait for the disk. Asking costs a third as much as a read from the
// page cache, so it asks only now and then once all has been found there for a while.
type coldness struct{ warmRun atomic.Int64 }

const (
	trustedRun  = 128 // a cold read that was not foreseen costs as much as asking 40 times
	sampleEvery = 16
)

func (c *coldness) isCold(f *fileCache, offset int64, size int) bool {
	if run := c.warmRun.Add(1); run > trustedRun && run%sampleEvery != 0 || !f.lacks(offset, size) {
		return false
	}
	c.warmRun.Store(0)
	return true
}

// realPath returns the path of a file for the operating system's own calls, or nothing if it is not on the real disk.
func realPath(disk vfs.FS, path string) string {
	if disk != vfs.Default {
		return ""
	}
	return path
}
