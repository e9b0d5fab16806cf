package atlas_test

import (
	"cmp"
	"errors"
	"fmt"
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

	"tidewater/internal/db/atlas"
	. "tidewater/internal/db/atlas/atlastest"
	"tidewater/internal/db/importer"
	"tidewater/internal/db/recovery"
	"tidewater/internal/model/history"
	"tidewater/internal/store/chunk"
	"tidewater/internal/store/prolly"
	"tidewater/test/knownbug"
)

// misreading starts a peer on a copy of a disk, and runs f while so many reads of packs in a row fail. It reports whether any did.
func misreading(p *Peer, intact *vfs.MemFS, first, burst int64, f func()) (struck bool) {
	var armed atomic.Bool
	var reads atomic.Int64
	disk := intact.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: 100, RNG: rand.New(rand.NewPCG(1, 1))})
	p.Disk = errorfs.Wrap(disk, errorfs.InjectorFunc(func(o errorfs.Op) error {
		if armed.Load() && o.Kind == errorfs.OpFileReadAt && strings.HasSuffix(o.Path, ".pack") {
			if n := reads.Add(1); n > first && n <= first+burst {
				return &fs.PathError{Op: "read", Path: o.Path, Err: syscall.EIO}
			}
		}
		return nil
	}))
	p.Restart()
	armed.Store(true)
	defer armed.Store(false)
	f()
	return burst > 0 && reads.Load() > first
}

// The disk is away for a moment, at each read of a repair in turn. One commit is really lost.
func TestRepairGivesUpNoCommitForAMomentOfReadErrors(t *testing.T) {
	s := NewSea(t, 4)
	s.Add()
	intact := vfs.NewCrashableMem()
	boat := s.Unstarted(intact)
	Check(t, boat.Start())
	boat.Offline.Store(true)
	boat.CommitLines(Put("before", ""))
	Check(t, boat.Seal())
	lost := boat.LastRun(boat.CommitLines(Put("lost", "")))
	Must(importer.New(boat.DB).Import(ctx, Lines(Doc("after", "")), importer.Options{}))
	boat.LoseBlocks(lost)
	boat.Stop()
	for _, burst := range []int64{3, 9, 60} {
		for first := int64(0); misreading(boat, intact, first, burst, func() { _ = recovery.Repair(ctx, boat.DB, recovery.RepairOptions{}) }); first++ {
			Check(t, recovery.Repair(ctx, boat.DB, recovery.RepairOptions{}))
			if got := boat.All(boat.Head()); len(got) != 2 || Must(importer.Trees(boat.Cfg.Store))[0].IsZero() {
				t.Errorf("after %d errors from read %d on, the head has %v, and the ledger is %v", burst, first, got, Must(importer.Trees(boat.Cfg.Store))[0])
			}
		}
	}
}

// A command that fails is repeated. The boat must then be as if the disk had never been away.
func TestAMomentOfReadErrorsAtSeaLeavesNoTrace(t *testing.T) {
	for name, run := range map[string]func(p *Peer) error{
		"gc":      func(p *Peer) error { _, err := p.Collect(ctx, atlas.Policy{}); return err },
		"release": func(p *Peer) error { _, err := p.Release(ctx, &keptArea); return err },
		"get":     func(p *Peer) error { _, err := p.Get(ctx, p.Head(), "r9"); return err },
		"import": func(p *Peer) error {
			_, err := importer.New(p.DB).Import(ctx, Lines(Doc("first", ""), Doc("third", "")), importer.Options{})
			return err
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			intact := vfs.NewCrashableMem()
			_, boat := boatWithAPatch(t, intact)
			boat.Cfg.Trees = func() ([]chunk.Hash, error) { return importer.Trees(boat.Cfg.Store) }
			boat.Offline.Store(true)
			Must(importer.New(boat.DB).Import(ctx, Lines(Doc("first", ""), Doc("second", "")), importer.Options{}))
			boat.CommitLines(Patch("r5", `"n":5`))
			boat.Stop()
			state := func() string {
				_, err := boat.Collect(ctx, atlas.Policy{})
				kept, _ := boat.Ask(boat.Head(), atlas.Query{Filter: keptArea})
				var logged []string
				err = cmp.Or(err, boat.Inside().FetchPriors(ctx, boat.Head()), prolly.Scan(ctx, boat.Cfg.Store, history.Tree(Must(importer.Trees(boat.Cfg.Store))[0]), nil,
					func(id, _ []byte) error { logged = append(logged, string(id)); return nil }))
				return fmt.Sprint(len(kept), " kept records, the imported rows ", logged, " and the error ", err)
			}
			misreading(boat, intact, 0, 0, func() { Check(t, run(boat)) })
			want, step := state(), int64(1)
			if Sampling() {
				step = 7
			}
			for _, burst := range []int64{3, 30} {
				var err error
				for first := int64(0); misreading(boat, intact, first, burst, func() { err = run(boat) }); first += step {
					if err != nil {
						Check(t, run(boat))
					}
					if got := state(); got != want {
						t.Fatalf("after %d errors from read %d on, the boat has %s, not %s", burst, first, got, want)
					}
				}
			}
		})
	}
}

// An import makes do with any view that it gets.
func TestAViewThatCannotBeMadeIsNotReturned(t *testing.T) {
	s := NewSea(t, 4)
	s.Add()
	boat := s.Add()
	boat.Offline.Store(true)
	lost := boat.LastRun(boat.CommitLines(Put("a", "")))
	Check(t, boat.Unshelve([]history.Info{lost}))
	if v, err := boat.Snapshot(ctx, boat.Head(), atlas.SnapshotOptions{}); err == nil || v != nil {
		t.Errorf("without its commit, the head has a view: %v", err)
	}
}

func TestASectorThatIsBadThroughoutACollectionCostsNothingOnceItIsRead(t *testing.T) {
	collectTwiceWithoutEachSector(t, atlas.MisreadTimeout, false)
}

func TestASectorThatComesBackAfterADayHasCostNothing(t *testing.T) {
	collectTwiceWithoutEachSector(t, atlas.MisreadTimeout+time.Second, false)
}

// See journal/bugs/a-bad-sector-during-gc-drops-kept-data.md.
func TestKnownBugASectorThatIsBadOnAFullDiskCostsTheKeptDataUnderIt(t *testing.T) {
	knownbug.Expect(t, "the kept area has", func(t *testing.T) { collectTwiceWithoutEachSector(t, 0, true) })
}

// Each chunk that a collection reads is in turn on a sector that stays bad for so long, while the rest of the disk answers.
func collectTwiceWithoutEachSector(t *testing.T, apart time.Duration, full bool) {
	intact := vfs.NewCrashableMem()
	_, boat := boatWithAPatch(t, intact)
	boat.Offline.Store(true)
	want, _ := boat.Ask(boat.Head(), atlas.Query{Filter: keptArea})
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
	Must(boat.Collect(ctx, atlas.Policy{}))
	var offsets []int64
	read.Range(func(offset, _ any) bool { offsets = append(offsets, offset.(int64)); return true })
	slices.Sort(offsets)
	waitedFor := int64(-1)
	for _, offset := range offsets {
		startWithout(offset)
		for try := range 2 {
			if _, err := boat.Collect(ctx, atlas.Policy{}); try == 0 && errors.Is(err, atlas.ErrMisread) {
				waitedFor = offset
			}
			now.Add(int64(apart.Seconds()))
		}
		bad.Store(-1)
		Must(boat.Collect(ctx, atlas.Policy{}))
		if got, _ := boat.Ask(boat.Head(), atlas.Query{Filter: keptArea}); len(got) != len(want) {
			t.Fatalf("after a collection without offset %d, the kept area has %d records, not %d", offset, len(got), len(want))
		}
	}
	startWithout(waitedFor)
	if _, err := boat.Collect(ctx, atlas.Policy{}); !errors.Is(err, atlas.ErrMisread) {
		t.Fatalf("the first collection gave %v", err)
	}
	now.Add(int64(atlas.MisreadTimeout.Seconds()) + 1)
	Must(boat.Collect(ctx, atlas.Policy{}))
}

func TestACollectionWaitsForNoReadErrorOnAFullDiskOrAClockThatWentBack(t *testing.T) {
	disk, now := &fillingDisk{FS: vfs.NewMem()}, time.Now()
	p := NewSea(t, 4).Unstarted(disk)
	p.Cfg.Now = func() time.Time { return now }
	Check(t, p.Start())
	waits := func() bool { return errors.Is(p.Inside().AwaitDisk(true), atlas.ErrMisread) }
	if first, second := waits(), waits(); !first || !second {
		t.Error("it does not wait")
	}
	if disk.full.Store(true); waits() {
		t.Error("it waits on a full disk")
	}
	disk.full.Store(false)
	if now = now.Add(-2 * atlas.MisreadTimeout); waits() {
		t.Error("it waits for the clock")
	}
	if Check(t, p.Inside().AwaitDisk(false)); !waits() {
		t.Error("after a collection without errors, it does not wait again")
	}
}
