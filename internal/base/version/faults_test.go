package version_test

import (
	"sync/atomic"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"tidewater"
	"tidewater/test/harness"
)

// A dyingDisk fails the store's nth change, and all that follow it.
func dyingDisk(n int64) (disk vfs.FS, died func() bool) {
	var changes atomic.Int64
	return errorfs.Wrap(vfs.Default, errorfs.InjectorFunc(func(o errorfs.Op) error {
		if o.Kind.ReadOrWrite() == errorfs.OpIsWrite && o.Kind != errorfs.OpFileClose && changes.Add(1) >= n {
			return syscall.EIO
		}
		return nil
	})), func() bool { return changes.Load() >= n }
}

// checkMigrated tries a boat of importsArchive whose first opening went wrong.
func checkMigrated(t *testing.T, r recordedImports, station, boat *peer) {
	carriesOn(t, r, station, boat)
	if got := boat.load("hauls-fixed.csv"); got.Unchanged != 22 {
		t.Errorf("a file that was imported before gives %+v", got)
	}
	station.stop()
}

func TestMigrationThatIsCutShortIsDoneAgain(t *testing.T) {
	t.Parallel()
	binary := thisBuild(t)
	for n := int64(1); !t.Failed(); n++ {
		var r recordedImports
		station, boat := pairIn(t, binary, unpack(t, importsArchive, &r))
		disk, died := dyingDisk(n)
		p, err := tidewater.Open(boat.dir, harness.OnDisk(tidewater.Options{}, disk))
		whole := !died()
		if err == nil {
			_ = p.Close()
		}
		if checkMigrated(t, r, station, boat); whole {
			t.Logf("the first opening makes %d changes", n-1)
			check(t, err)
			return
		}
	}
}

func TestMigrationNeedsNoFreeBlock(t *testing.T) {
	t.Parallel()
	var r recordedImports
	station, boat := pairIn(t, thisBuild(t), unpack(t, importsArchive, &r))
	full := &harness.BrimmingDisk{FS: errorfs.Wrap(vfs.Default, errorfs.InjectorFunc(func(o errorfs.Op) error {
		if o.Kind == errorfs.OpFileWrite || o.Kind == errorfs.OpFileWriteAt || o.Kind == errorfs.OpFilePreallocate {
			return syscall.ENOSPC
		}
		return nil
	}))}
	full.Full.Store(true)
	p, err := tidewater.Open(boat.dir, harness.OnDisk(tidewater.Options{}, full))
	check(t, err)
	if _, err := p.Get(t.Context(), "h5", ""); err != nil {
		t.Errorf("a record that is aboard can't be read: %v", err)
	}
	_ = p.Close() // it can't save what it has changed
	checkMigrated(t, r, station, boat)
}
