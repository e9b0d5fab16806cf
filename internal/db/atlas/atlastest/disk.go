package atlastest

import (
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// A FillingDisk has only its reserve left once it is full.
type FillingDisk struct {
	vfs.FS
	Full atomic.Bool
}

func (d *FillingDisk) GetDiskUsage(string) (vfs.DiskUsage, error) {
	if d.Full.Load() {
		return vfs.DiskUsage{TotalBytes: 64 << 30, AvailBytes: 100 << 20}, nil
	}
	return vfs.DiskUsage{TotalBytes: 64 << 30, AvailBytes: 32 << 30}, nil
}
