package atlas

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

	"tidewater/internal/model/history"
	"tidewater/internal/store/prolly"
	"tidewater/test/knownbug"
)

// misreading starts a peer on a copy of a disk, and runs f while so many reads of packs in a row fail. It reports whether any did.
func (p *peer) misreading(intact *vfs.MemFS, first, burst int64, f func()) (struck bool) {
	var armed atomic.Bool
	var reads atomic.Int64
	disk := intact.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: 100, RNG: rand.New(rand.NewPCG(1, 1))})
	p.disk = errorfs.Wrap(disk, errorfs.InjectorFunc(func(o errorfs.Op) error {
		if armed.Load() && o.Kind == errorfs.OpFileReadAt && strings.HasSuffix(o.Path, ".pack") {
			if n := reads.Add(1); n > first && n <= first+burst {
				return &fs.PathError{Op: "read", Path: o.Path, Err: syscall.EIO}
			}
		}
		return nil
	}))
	p.restart()
	armed.Store(true)
	defer armed.Store(false)
	f()
	return burst > 0 && reads.Load() > first
}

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
		for first := int64(0); boat.misreading(intact, first, burst, func() { _ = boat.Salvage(ctx, noneAshore) }); first++ {
			check(t, boat.Salvage(ctx, noneAshore))
			if got := boat.all(boat.Head()); len(got) != 2 || must(boat.importLog()).root.IsZero() {
				t.Errorf("after %d errors from read %d on, the head has %v, and the import log is %v", burst, first, got, must(boat.importLog()).root)
			}
		}
	}
}

// A command that fails is repeated. The boat must then be as if the disk had never been away.
func TestAMomentOfReadErrorsAtSeaLeavesNoTrace(t *testing.T) {
	for name, run := range map[string]func(p *peer) error{
		"gc":      func(p *peer) error { _, err := p.Collect(ctx, Policy{}); return err },
		"release": func(p *peer) error { _, err := p.Release(ctx, &keptArea); return err },
		"get":     func(p *peer) error { _, err := p.Get(ctx, p.Head(), "r9"); return err },
		"import": func(p *peer) error {
			_, err := p.Import(ctx, lines(doc("first", ""), doc("third", "")), ImportOptions{})
			return err
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			intact := vfs.NewCrashableMem()
			_, boat := boatWithAPatch(t, intact)
			boat.offline.Store(true)
			must(boat.Import(ctx, lines(doc("first", ""), doc("second", "")), ImportOptions{}))
			boat.commit(patch("r5", `"n":5`))
			boat.stop()
			state := func() string {
				_, err := boat.Collect(ctx, Policy{})
				kept, _ := boat.ask(boat.Head(), Query{Filter: keptArea})
				var logged []string
				err = cmp.Or(err, boat.fetchPriors(ctx, boat.Head()), prolly.Scan(ctx, boat.store, history.Tree(must(boat.importLog()).root), nil,
					func(id, _ []byte) error { logged = append(logged, string(id)); return nil }))
				return fmt.Sprint(len(kept), " kept records, the imported rows ", logged, " and the error ", err)
			}
			boat.misreading(intact, 0, 0, func() { check(t, run(boat)) })
			want, step := state(), int64(1)
			if sampling() {
				step = 7
			}
			for _, burst := range []int64{3, 30} {
				var err error
				for first := int64(0); boat.misreading(intact, first, burst, func() { err = run(boat) }); first += step {
					if err != nil {
						check(t, run(boat))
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
	s := newSea(t, 4)
	s.add()
	boat := s.add()
	boat.offline.Store(true)
	lost := boat.lastRun(boat.commit(put("a", "")))
	check(t, boat.Unshelve([]history.Info{lost}))
	if v, err := boat.view(ctx, boat.Head()); err == nil || v != nil {
		t.Errorf("without its commit, the head has a view: %v", err)
	}
}

func TestASectorThatIsBadThroughoutACollectionCostsNothingOnceItIsRead(t *testing.T) {
	collectTwiceWithoutEachSector(t, misreadTimeout, false)
}

func TestASectorThatComesBackAfterADayHasCostNothing(t *testing.T) {
	collectTwiceWithoutEachSector(t, misreadTimeout+time.Second, false)
}

// See journal/bugs/a-bad-sector-during-gc-drops-kept-data.md.
func TestKnownBugASectorThatIsBadOnAFullDiskCostsTheKeptDataUnderIt(t *testing.T) {
	knownbug.Expect(t, "the kept area has", func(t *testing.T) { collectTwiceWithoutEachSector(t, 0, true) })
}

// Each chunk that a collection reads is in turn on a sector that stays bad for so long, while the rest of the disk answers.
func collectTwiceWithoutEachSector(t *testing.T, apart time.Duration, full bool) {
	intact := vfs.NewCrashableMem()
	_, boat := boatWithAPatch(t, intact)
	boat.offline.Store(true)
	want, _ := boat.ask(boat.Head(), Query{Filter: keptArea})
	boat.stop()
	var now, bad atomic.Int64
	boat.cfg.Now = func() time.Time { return time.Unix(now.Load(), 0) }
	var read sync.Map // offsets
	startWithout := func(offset int64) {
		bad.Store(-1)
		disk := intact.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: 100, RNG: rand.New(rand.NewPCG(1, 1))})
		if full {
			disk.TestingSetDiskUsage(vfs.DiskUsage{TotalBytes: 64 << 30, AvailBytes: 100 << 20})
		}
		boat.disk = errorfs.Wrap(disk, errorfs.InjectorFunc(func(o errorfs.Op) error {
			if o.Kind != errorfs.OpFileReadAt || !strings.HasSuffix(o.Path, ".pack") {
				return nil
			} else if read.Store(o.Offset, true); o.Offset == bad.Load() {
				return &fs.PathError{Op: "read", Path: o.Path, Err: syscall.EIO}
			}
			return nil
		}))
		boat.restart()
		bad.Store(offset)
	}
	startWithout(-1)
	must(boat.Collect(ctx, Policy{}))
	var offsets []int64
	read.Range(func(offset, _ any) bool { offsets = append(offsets, offset.(int64)); return true })
	slices.Sort(offsets)
	waitedFor := int64(-1)
	for _, offset := range offsets {
		startWithout(offset)
		for try := range 2 {
			if _, err := boat.Collect(ctx, Policy{}); try == 0 && errors.Is(err, errMisread) {
				waitedFor = offset
			}
			now.Add(int64(apart.Seconds()))
		}
		bad.Store(-1)
		must(boat.Collect(ctx, Policy{}))
		if got, _ := boat.ask(boat.Head(), Query{Filter: keptArea}); len(got) != len(want) {
			t.Fatalf("after a collection without offset %d, the kept area has %d records, not %d", offset, len(got), len(want))
		}
	}
	startWithout(waitedFor)
	if _, err := boat.Collect(ctx, Policy{}); !errors.Is(err, errMisread) {
		t.Fatalf("the first collection gave %v", err)
	}
	now.Add(int64(misreadTimeout.Seconds()) + 1)
	must(boat.Collect(ctx, Policy{}))
}

func TestACollectionWaitsForNoReadErrorOnAFullDiskOrAClockThatWentBack(t *testing.T) {
	disk, now := &fillingDisk{FS: vfs.NewMem()}, time.Now()
	p := newSea(t, 4).unstarted(disk)
	p.cfg.Now = func() time.Time { return now }
	check(t, p.start())
	waits := func() bool { return errors.Is(p.awaitDisk(true), errMisread) }
	if first, second := waits(), waits(); !first || !second {
		t.Error("it does not wait")
	}
	if disk.full.Store(true); waits() {
		t.Error("it waits on a full disk")
	}
	disk.full.Store(false)
	if now = now.Add(-2 * misreadTimeout); waits() {
		t.Error("it waits for the clock")
	}
	if check(t, p.awaitDisk(false)); !waits() {
		t.Error("after a collection without errors, it does not wait again")
	}
}
