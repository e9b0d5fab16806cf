package atlas

import (
	"io/fs"
	"math/rand/v2"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
)

// The disk is away for a moment, at each read of a repair in turn. One commit is really lost.
func TestRepairGivesUpNoCommitForAMomentOfReadErrors(t *testing.T) {
	s := newSea(t, 4)
	s.add()
	intact := vfs.NewCrashableMem()
	boat := s.unstarted(intact)
	check(t, boat.start())
	boat.offline.Store(true)
	boat.commit(put("before", ""))
	check(t, boat.Seal())
	lost := boat.lastRun(boat.commit(put("lost", "")))
	must(boat.Import(ctx, lines(doc("after", "")), ImportOptions{}))
	boat.loseBlocks(lost)
	boat.stop()
	for _, burst := range []int64{3, 9, 60} {
		for first, reached := int64(0), true; reached; first++ {
			var armed atomic.Bool
			var reads atomic.Int64
			disk := intact.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: 100, RNG: rand.New(rand.NewPCG(1, 1))})
			boat.disk = errorfs.Wrap(disk, errorfs.InjectorFunc(func(o errorfs.Op) error {
				if armed.Load() && o.Kind == errorfs.OpFileReadAt && strings.HasSuffix(o.Path, ".pack") {
					if n := reads.Add(1); n > first && n <= first+burst {
						return &fs.PathError{Op: "read", Path: o.Path, Err: syscall.EIO}
					}
				}
				return nil
			}))
			check(t, boat.start())
			armed.Store(true)
			_ = boat.Salvage(ctx, noneAshore)
			armed.Store(false)
			reached = reads.Load() > first
			check(t, boat.Salvage(ctx, noneAshore))
			if got := boat.all(boat.Head()); len(got) != 2 || must(boat.importLog()).root.IsZero() {
				t.Errorf("after %d errors from read %d on, the head has %v, and the import log is %v", burst, first, got, must(boat.importLog()).root)
			}
			boat.stop()
		}
	}
}
