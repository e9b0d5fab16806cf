package atlas_test

import (
	"cmp"
	"fmt"
	"io/fs"
	"math/rand/v2"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	. "tidewater/internal/db/atlas/atlastest"
	"tidewater/internal/db/gc"
	"tidewater/internal/db/importer"
	"tidewater/internal/db/recovery"
	"tidewater/internal/db/view"
	"tidewater/internal/model/history"
	"tidewater/internal/store/chunk"
	"tidewater/internal/store/prolly"
	"tidewater/test/crashdisk"
)

// misreading starts a peer on a copy of a disk, and runs f while so many reads of packs in a row fail. It reports whether any did.
func misreading(p *Peer, intact *crashdisk.Disk, first, burst int64, f func()) (struck bool) {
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
	intact := crashdisk.New()
	boat := s.Unstarted(intact)
	Check(t, boat.Start())
	boat.Offline.Store(true)
	boat.CommitLines(Put("before", ""))
	Check(t, boat.Commits.Seal())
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
		"gc":      func(p *Peer) error { _, err := gc.Collect(ctx, p.DB, gc.Policy{}); return err },
		"release": func(p *Peer) error { _, err := p.Keeper.Release(ctx, &KeptArea); return err },
		"get":     func(p *Peer) error { _, err := p.Views.Get(ctx, p.Head(), "r9"); return err },
		"import": func(p *Peer) error {
			_, err := importer.New(p.DB).Import(ctx, Lines(Doc("first", ""), Doc("third", "")), importer.Options{})
			return err
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			intact := crashdisk.New()
			_, boat := BoatWithAPatch(t, intact)
			boat.Cfg.Trees = func() ([]chunk.Hash, error) { return importer.Trees(boat.Cfg.Store) }
			boat.Offline.Store(true)
			Must(importer.New(boat.DB).Import(ctx, Lines(Doc("first", ""), Doc("second", "")), importer.Options{}))
			boat.CommitLines(Patch("r5", `"n":5`))
			boat.Stop()
			state := func() string {
				_, err := gc.Collect(ctx, boat.DB, gc.Policy{})
				kept, _ := boat.Ask(boat.Head(), view.Query{Filter: KeptArea})
				var logged []string
				err = cmp.Or(err, boat.Views.FetchPriors(ctx, boat.Head()), prolly.Scan(ctx, boat.Cfg.Store, history.Tree(Must(importer.Trees(boat.Cfg.Store))[0]), nil,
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
	if v, err := boat.Views.Snapshot(ctx, boat.Head(), view.SnapshotOptions{}); err == nil || v != nil {
		t.Errorf("without its commit, the head has a view: %v", err)
	}
}
