package station

import (
	"errors"
	"sync/atomic"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"tidewater/internal/store/chunk"
)

// A failingDisk can be made to have no room, or to hang or give errors when a file is synced.
type failingDisk struct {
	vfs.FS
	full, broken, hung atomic.Bool
}

func (d *failingDisk) GetDiskUsage(string) (vfs.DiskUsage, error) {
	if d.full.Load() {
		return vfs.DiskUsage{TotalBytes: 1 << 40}, nil
	}
	return vfs.DiskUsage{TotalBytes: 1 << 40, AvailBytes: 1 << 39}, nil
}

func (d *failingDisk) Create(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	f, err := d.FS.Create(name, category)
	return failingFile{f, d}, err
}

func (d *failingDisk) OpenReadWrite(name string, category vfs.DiskWriteCategory, opts ...vfs.OpenOption) (vfs.File, error) {
	f, err := d.FS.OpenReadWrite(name, category, opts...)
	return failingFile{f, d}, err
}

type failingFile struct {
	vfs.File
	disk *failingDisk
}

func (f failingFile) Sync() error { return f.SyncData() }

func (f failingFile) SyncData() error {
	for f.disk.hung.Load() {
		time.Sleep(time.Second)
	}
	if f.disk.broken.Load() {
		return syscall.EIO
	}
	return f.File.SyncData()
}

func TestAStationFindsOutThatItCannotWriteAndThatItCanAgain(t *testing.T) {
	disk := &failingDisk{FS: vfs.NewMem()}
	store, err := chunk.Open("store", chunk.Options{FS: disk})
	if err != nil {
		t.Fatal(err)
	}
	defer store.Close()
	var w diskWatch
	expect := func(want error) {
		t.Helper()
		for range 2 {
			if err := w.check(store); !errors.Is(err, want) {
				t.Fatalf("got %v, not %v", err, want)
			}
		}
	}
	w.doubt()
	expect(nil)
	disk.full.Store(true)
	expect(chunk.ErrDiskFull)
	disk.full.Store(false)
	disk.broken.Store(true)
	w.doubt()
	expect(syscall.EIO)
	disk.broken.Store(false)
	expect(nil)
}

func TestDiskWatch_stuckWhileTheStoreHangs(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		disk := &failingDisk{FS: vfs.NewMem()}
		store, err := chunk.Open("store", chunk.Options{FS: disk})
		if err != nil {
			t.Fatal(err)
		}
		defer store.Close()
		var w diskWatch
		disk.hung.Store(true)
		w.doubt()
		go w.check(store)
		for i, want := range []bool{false, true, false} {
			disk.hung.Store(i < 2)
			if time.Sleep(hungAfter * 2 / 3); w.stuck() != want {
				t.Errorf("at look %d, stuck is not %v", i, want)
			}
		}
	})
}
