package chunk

import (
	"sync"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"tidewater/test/crashdisk"
)

// A faultFS asks a function before each change to the disk whether it should fail.
// A write that fails is torn in half. An fsync that fails behaves as on Linux:
// the bytes stay readable, but no later fsync writes them.
type faultFS struct {
	*crashdisk.Disk
	before func(op, path string) error

	mu    sync.Mutex
	files map[string]*pageCache
}

// A pageCache tracks the bytes of a file that were written with WriteAt.
type pageCache struct{ dirty, forgotten []extent }

type extent struct{ from, to int64 }

func newFaultFS(before func(op, path string) error) *faultFS {
	return &faultFS{Disk: crashdisk.New(), before: before, files: map[string]*pageCache{}}
}

// crash returns the disk as a power cut leaves it, with this share of the unsynced blocks and names.
func (d *faultFS) crash(percent int, seed uint64) *crashdisk.Disk {
	d.mu.Lock()
	defer d.mu.Unlock()
	return d.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: percent, RNG: seeded(seed)})
}

func (d *faultFS) wrap(path string, fresh bool, f vfs.File, err error) (vfs.File, error) {
	if err != nil {
		return nil, err
	}
	d.mu.Lock()
	defer d.mu.Unlock()
	if fresh || d.files[path] == nil {
		d.files[path] = &pageCache{}
	}
	return &faultFile{f, d, path, d.files[path]}, nil
}

func (d *faultFS) Create(path string, c vfs.DiskWriteCategory) (vfs.File, error) {
	if err := d.before("create", path); err != nil {
		return nil, err
	}
	f, err := d.Disk.Create(path, c)
	return d.wrap(path, true, f, err)
}

func (d *faultFS) OpenReadWrite(path string, c vfs.DiskWriteCategory, _ ...vfs.OpenOption) (vfs.File, error) {
	f, err := d.Disk.OpenReadWrite(path, c)
	return d.wrap(path, false, f, err)
}

func (d *faultFS) OpenDir(path string) (vfs.File, error) {
	f, err := d.Disk.OpenDir(path)
	return d.wrap(path, true, f, err)
}

func (d *faultFS) Remove(path string) error {
	if err := d.before("remove", path); err != nil {
		return err
	}
	return d.Disk.Remove(path)
}

func (d *faultFS) Link(from, to string) error {
	if err := d.before("link", to); err != nil {
		return err
	}
	return d.Disk.Link(from, to)
}

func (d *faultFS) Rename(from, to string) error {
	if err := d.before("rename", to); err != nil {
		return err
	}
	d.mu.Lock()
	delete(d.files, to)
	d.mu.Unlock()
	return d.Disk.Rename(from, to)
}

type faultFile struct {
	vfs.File
	disk  *faultFS
	path  string
	cache *pageCache
}

func (f *faultFile) Write(b []byte) (int, error) {
	n, err := f.File.Write(b[:len(b)/2])
	if err != nil {
		return n, err
	}
	if err := f.disk.before("write", f.path); err != nil {
		return n, err
	}
	m, err := f.File.Write(b[n:])
	return n + m, err
}

func (f *faultFile) WriteAt(b []byte, offset int64) (int, error) {
	n, err := f.writeAt(b[:len(b)/2], offset)
	if err != nil {
		return n, err
	}
	if err := f.disk.before("write", f.path); err != nil {
		return n, err
	}
	return f.writeAt(b, offset)
}

func (f *faultFile) writeAt(b []byte, offset int64) (int, error) {
	f.disk.mu.Lock()
	defer f.disk.mu.Unlock()
	e := extent{offset, offset + int64(len(b))}
	var forgotten []extent
	for _, old := range f.cache.forgotten {
		for _, part := range []extent{{old.from, min(old.to, e.from)}, {max(old.from, e.to), old.to}} {
			if part.from < part.to {
				forgotten = append(forgotten, part)
			}
		}
	}
	f.cache.dirty, f.cache.forgotten = append(f.cache.dirty, e), forgotten
	return f.File.WriteAt(b, offset)
}

func (f *faultFile) SyncData() error { return f.Sync() }

func (f *faultFile) Sync() error {
	err := f.disk.before("sync", f.path)
	f.disk.mu.Lock()
	defer f.disk.mu.Unlock()
	dirty := f.cache.dirty
	if f.cache.dirty = nil; err != nil {
		f.cache.forgotten = append(f.cache.forgotten, dirty...)
		return err
	}
	for _, e := range f.cache.forgotten {
		shown := make([]byte, e.to-e.from)
		f.File.ReadAt(shown, e.from)
		f.File.WriteAt(make([]byte, len(shown)), e.from)
		defer f.File.WriteAt(shown, e.from)
	}
	return f.File.Sync()
}

// alter changes a file in place, as decay would.
func alter(t testing.TB, disk vfs.FS, path string, change func(data []byte)) {
	t.Helper()
	f, err := disk.OpenReadWrite(path, vfs.WriteCategoryUnspecified)
	check(t, err)
	data := readAll(t, disk, path)
	change(data)
	_, err = f.WriteAt(data, 0)
	check(t, err)
	check(t, f.Close())
}

func readAll(t testing.TB, disk vfs.FS, path string) []byte {
	t.Helper()
	info, err := disk.Stat(path)
	check(t, err)
	f, err := disk.Open(path)
	check(t, err)
	defer f.Close()
	data := make([]byte, info.Size())
	check(t, readFull(f, data, 0))
	return data
}

// snapshot copies a disk with all that has been written to it.
func snapshot(disk *crashdisk.Disk) *crashdisk.Disk {
	return disk.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: 100, RNG: seeded(0)})
}
