// Package crashdisk is a disk in memory that can be copied as a power cut leaves it, while it is in use.
package crashdisk

import (
	"io"
	"sync"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// A Disk is Pebble's crashable MemFS. That takes one read lock twice in Link, Lock and ReuseForWrite,
// and deadlocks if it is cloned in between. Here those wait for a clone, and a clone for them.
type Disk struct {
	*vfs.MemFS
	cloning sync.RWMutex
}

// New returns an empty disk.
func New() *Disk { return &Disk{MemFS: vfs.NewCrashableMem()} }

// CrashClone returns what a power cut would leave.
func (d *Disk) CrashClone(cfg vfs.CrashCloneCfg) *Disk {
	d.cloning.Lock()
	defer d.cloning.Unlock()
	return &Disk{MemFS: d.MemFS.CrashClone(cfg)}
}

// Link implements vfs.FS.
func (d *Disk) Link(from, to string) error {
	d.cloning.RLock()
	defer d.cloning.RUnlock()
	return d.MemFS.Link(from, to)
}

// Lock implements vfs.FS.
func (d *Disk) Lock(name string) (io.Closer, error) {
	d.cloning.RLock()
	defer d.cloning.RUnlock()
	return d.MemFS.Lock(name)
}

// ReuseForWrite implements vfs.FS.
func (d *Disk) ReuseForWrite(from, to string, c vfs.DiskWriteCategory) (vfs.File, error) {
	d.cloning.RLock()
	defer d.cloning.RUnlock()
	return d.MemFS.ReuseForWrite(from, to, c)
}
