package gc_test

import (
	"errors"
	"io/fs"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	. "tidewater/internal/db/atlas/atlastest"
	"tidewater/internal/db/gc"
	"tidewater/internal/db/view"
	"tidewater/test/crashdisk"
)

func TestASectorThatIsBadThroughoutACollectionCostsNothingOnceItIsRead(t *testing.T) {
	collectTwiceWithoutEachSector(t, gc.MisreadTimeout, false)
}

func TestASectorThatComesBackAfterADayHasCostNothing(t *testing.T) {
	collectTwiceWithoutEachSector(t, gc.MisreadTimeout+time.Second, false)
}

// See journal/bugs/a-bad-sector-during-gc-drops-kept-data.md.
func TestBadSector_OnAFullDiskCostsNoKeptData(t *testing.T) {
	collectTwiceWithoutEachSector(t, 0, true)
}

// Each chunk that a collection reads is in turn on a sector that stays bad for so long, while the rest of the disk answers.
func collectTwiceWithoutEachSector(t *testing.T, apart time.Duration, full bool) {
	intact := crashdisk.New()
	_, boat := BoatWithAPatch(t, intact)
	boat.Offline.Store(true)
	want, _ := boat.Ask(boat.Head(), view.Query{Filter: KeptArea})
	boat.Stop()
	var now, bad atomic.Int64
	boat.Cfg.Now = func() time.Time { return time.Unix(now.Load(), 0) }
	var read sync.Map // offsets
	startWithout := func(offset int64) {
		bad.Store(-1)
		disk := intact.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: 100, RNG: rand.New(rand.NewPCG(1, 1))})
		if full {
			disk.TestingSetDiskUsage(vfs.DiskUsage{TotalBytes: 64 << 30, AvailBytes: 100 << 20})
		}
		boat.Disk = errorfs.Wrap(disk, errorfs.InjectorFunc(func(o errorfs.Op) error {
			if o.Kind != errorfs.OpFileReadAt || !strings.HasSuffix(o.Path, ".pack") {
				return nil
			} else if read.Store(o.Offset, true); o.Offset == bad.Load() {
				return &fs.PathError{Op: "read", Path: o.Path, Err: syscall.EIO}
			}
			return nil
		}))
		boat.Restart()
		bad.Store(offset)
	}
	startWithout(-1)
	Must(gc.Collect(ctx, boat.DB, gc.Policy{}))
	var offsets []int64
	read.Range(func(offset, _ any) bool { offsets = append(offsets, offset.(int64)); return true })
	slices.Sort(offsets)
	waitedFor := int64(-1)
	for _, offset := range offsets {
		startWithout(offset)
		for try := range 2 {
			if _, err := gc.Collect(ctx, boat.DB, gc.Policy{}); try == 0 && errors.Is(err, gc.ErrMisread) {
				waitedFor = offset
			}
			now.Add(int64(apart.Seconds()))
		}
		bad.Store(-1)
		Must(gc.Collect(ctx, boat.DB, gc.Policy{}))
		if got, _ := boat.Ask(boat.Head(), view.Query{Filter: KeptArea}); len(got) != len(want) {
			t.Fatalf("after a collection without offset %d, the kept area has %d records, not %d", offset, len(got), len(want))
		}
	}
	if full { // which waits for no read error
		return
	}
	startWithout(waitedFor)
	if _, err := gc.Collect(ctx, boat.DB, gc.Policy{}); !errors.Is(err, gc.ErrMisread) {
		t.Fatalf("the first collection gave %v", err)
	}
	now.Add(int64(gc.MisreadTimeout.Seconds()) + 1)
	Must(gc.Collect(ctx, boat.DB, gc.Policy{}))
}

func TestACollectionWaitsForNoReadErrorOnAFullDiskOrAClockThatWentBack(t *testing.T) {
	disk, now := &FillingDisk{FS: vfs.NewMem()}, time.Now()
	p := NewSea(t, 4).Unstarted(disk)
	p.Cfg.Now = func() time.Time { return now }
	Check(t, p.Start())
	waits := func() bool { return errors.Is(gc.AwaitDisk(p.DB, true), gc.ErrMisread) }
	if first, second := waits(), waits(); !first || !second {
		t.Error("it does not wait")
	}
	if disk.Full.Store(true); waits() {
		t.Error("it waits on a full disk")
	}
	disk.Full.Store(false)
	if now = now.Add(-2 * gc.MisreadTimeout); waits() {
		t.Error("it waits for the clock")
	}
	if Check(t, gc.AwaitDisk(p.DB, false)); !waits() {
		t.Error("after a collection without errors, it does not wait again")
	}
}
