package recovery_test

import (
	"errors"
	"fmt"
	"io/fs"
	"math/rand/v2"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	. "tidewater/internal/db/atlas/atlastest"
	"tidewater/internal/db/core"
	"tidewater/internal/db/gc"
	"tidewater/internal/db/importer"
	. "tidewater/internal/db/recovery/recoverytest"
	"tidewater/internal/model/history"
	"tidewater/internal/model/index"
	"tidewater/internal/store/chunk"
	"tidewater/test/crashdisk"
	"tidewater/test/knownbug"
)

// withCrashableDisk gives a boat that has done nothing yet a disk that can be copied.
func withCrashableDisk(boat *Peer) *crashdisk.Disk {
	disk := crashdisk.New()
	boat.Stop()
	boat.Disk = disk
	boat.Restart()
	return disk
}

func copyOf(disk *crashdisk.Disk) *crashdisk.Disk {
	return disk.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: 100, RNG: rand.New(rand.NewPCG(1, 1))})
}

// eachHarm starts a stopped boat on copies of its disk, each without one file or one sector.
func eachHarm(boat *Peer, intact *crashdisk.Disk, f func(harm string)) {
	var files []string
	for _, dir := range []string{"", "index/"} {
		names, _ := intact.List("/peer/" + dir)
		for _, name := range names {
			if name != "index" && name != "LOCK" {
				files = append(files, dir+name)
			}
		}
	}
	for _, name := range files {
		for sector := int64(-1); 4096*sector < Must(intact.Stat("/peer/"+name)).Size(); sector++ {
			if boat.Disk = copyOf(intact); sector < 0 {
				Check(boat.Sea.T, boat.Disk.Remove("/peer/"+name))
			} else {
				zeroSector(boat, sector, name)
			}
			boat.Restart()
			boat.Restart()
			f(fmt.Sprintf("without sector %d of %s", sector, name))
			boat.Stop()
		}
	}
}

func noise(n int) string {
	b := make([]byte, n)
	rand.NewChaCha8([32]byte{byte(n)}).Read(b)
	return fmt.Sprintf(`"noise":"%x"`, b)
}

func TestSpares_PendingCommitsOutliveAnyFileOrSector(t *testing.T) {
	station, boat, other := newVoyage(t, Put("ashore", ""))
	intact := withCrashableDisk(boat)
	boat.Call(station)
	for i := range 5 {
		boat.CommitLines(Put(fmt.Sprint("r", i), ""))
	}
	Import(boat, Doc("imported", noise(9000)))
	other.CommitLines(Put("swapped", noise(5000)))
	Swap(other, boat)
	other.Offline.Store(true)
	sealed(boat, Patch("swapped", `"n":1`), Remove("r1"))
	boat.CommitLines(Patch("r0", `"n":1`))
	tips := boat.Head().Tips
	boat.Stop()

	eachHarm(boat, intact, func(harm string) {
		Check(t, boat.Cfg.Store.Scrub(ctx, func(chunk.Hash) {}))
		if err := errors.Join(tryRepair(boat), boat.RepairRuns(ctx)); err != nil {
			t.Fatalf("%s: %v", harm, err)
		}
		h, parts, err := boat.Commits.Outgoing(ctx) // the station has only the base
		if lacks := history.WithoutTips(tips, h.Tips()); len(lacks) > 0 || len(parts) != 5 || err != nil {
			t.Fatalf("%s, the boat has %d runs, and lacks %v: %v", harm, len(parts), lacks, err)
		}
		for _, p := range parts {
			if _, err := boat.ReadRun(core.Offline(ctx), p.Info, nil); err != nil {
				t.Fatalf("%s: %v", harm, err)
			}
		}
		if spares := filesOf(boat, ".spare"); len(spares) != len(parts) {
			t.Errorf("%s, the spares are %q", harm, spares)
		}
	})
}

func TestSpares_AreMendedAndDropped(t *testing.T) {
	station, boat, other := newVoyage(t)
	run := sealed(boat, Put("a", noise(9000)))
	zeroSector(boat, 1, filesOf(boat, ".spare")...)
	boat.Restart()
	repair(boat)
	boat.DamageBlocks(run)
	if Swap(boat, other); len(other.All(other.Head())) != 1 || losses(boat) != "" {
		t.Errorf("a swap without a repair gives %v, and the losses %q", other.All(other.Head()), losses(boat))
	}
	Must(other.Commits.SetAside(ctx, run.Writer))
	if repair(other); len(filesOf(other, ".spare")) != 1 {
		t.Error("a run that is set aside has no spare")
	}
	boat.Call(station)
	other.Call(station)
	for _, p := range []*Peer{station, boat, other} {
		if repair(p); len(filesOf(p, ".spare")) > 0 || len(p.Commits.Holdings().Tips()) > 0 {
			t.Errorf("with nothing unsettled, a peer has the spares %q, and holds %v", filesOf(p, ".spare"), p.Commits.Holdings())
		}
	}
}

func TestStore_NoLostFileOrSectorGoesUnreported(t *testing.T) {
	for _, collected := range []bool{false, true} {
		station, boat, other := newVoyage(t)
		intact := withCrashableDisk(boat)
		station.CommitLines(Put("ashore", `"x":"`+strings.Repeat("x", 9000)+`"`))
		Check(t, boat.Keeper.Advance(ctx, station.Settle()))
		_, _, err := boat.Keeper.Keep(ctx, index.Filter{})
		Check(t, errors.Join(err, boat.Roots.Tag("paper", Must(boat.Roots.Resolve(ctx, "")))))
		Import(boat, Doc("imported", ""))
		other.CommitLines(Put("swapped", ""))
		if Swap(other, boat); collected {
			Must(gc.Collect(ctx, boat.DB, gc.Policy{Tight: true}))
		}
		boat.CommitLines(Put("small", ""))
		boat.Offline.Store(true)
		notes := func() string {
			listed := 0
			Check(t, history.RunIndex{Store: boat.Cfg.Store}.Each(func(history.Info) error { listed++; return nil }))
			return fmt.Sprint(boat.Commits.Holdings(), listed, Must(boat.Roots.Tags()), Must(boat.Views.Kept()), Must(importer.Trees(boat.Cfg.Store)))
		}
		want := notes()
		boat.Stop()
		eachHarm(boat, intact, func(harm string) {
			if got := notes(); got != want && losses(boat) == "" {
				t.Errorf("%s, no loss is reported, and the metadata is\n%s, not\n%s", harm, got, want)
			}
		})
	}
}

var journals = []string{"commits.journal", "commits.mirror"}

// fillJournal makes commits until the journal reaches into a sector.
func fillJournal(boat *Peer, sector int64) (commits int) {
	for ; commits == 0 || sizeOf(boat, journals[0]) < 4096*sector+1000; commits++ {
		boat.CommitLines(Put(fmt.Sprint("r", commits), `"x":"`+strings.Repeat("x", 100)+`"`))
	}
	return commits
}

func TestJournal_LostSector(t *testing.T) {
	for sector := range int64(3) {
		for _, files := range [][]string{journals[:1], journals} {
			station, boat, _ := newVoyage(t)
			commits := fillJournal(boat, 2)
			head := boat.Head()
			zeroSector(boat, sector, files...)
			boat.Restart()
			boat.Restart()
			lost, got := losses(boat), boat.All(boat.Head())
			if len(files) == 1 && (!boat.Head().Equal(head) || lost != "") {
				t.Errorf("without sector %d, %d records are left, and the losses are %q", sector, len(got), lost)
			}
			// A sector has parts of at most 15 entries.
			last := fmt.Sprint("r", commits-1)
			if len(files) == 2 && (lost == "" || len(got) < commits-15 || sector > 0 && got["r0"] == "" || sector < 2 && got[last] == "") {
				t.Errorf("without sector %d of both files, %d records are left, and the losses are %q", sector, len(got), lost)
			}
			boat.CommitLines(Put("next", ""))
			if boat.Call(station); len(station.All(station.Head())) != len(got)+1 {
				t.Errorf("without sector %d of %v, not all that is left settles", sector, files)
			}
		}
	}
}

func TestJournal_OfACopyWhoseOriginalHasSentIt(t *testing.T) {
	station, boat, _ := newVoyage(t)
	boat.Cfg.Place = "the laptop"
	boat.Restart()
	mistake := boat.CommitLines(Put("mistake", ""))
	fillJournal(boat, 2)
	boat.CommitLines(Remove("mistake"))
	backup := vfs.NewMem()
	boat.Stop()
	Must(vfs.Clone(boat.Disk, backup, "/peer", "/peer"))
	Check(t, boat.Start())
	station.Settle(Must(boat.Roots.Resolve(ctx, mistake.String())).Version) // all that has come ashore of the laptop's
	boat.Stop()
	boat.Disk, boat.Cfg.Place = backup, "its backup"
	zeroSector(boat, 0, journals...)
	Check(t, boat.Start())
	if boat.Call(station); station.All(station.Head())["mistake"] != "" {
		t.Error("the deleted record is back")
	}
}

func TestJournal_LostSectorAndLostBase(t *testing.T) {
	station, boat, _ := newVoyage(t, Put("ashore", ""))
	commits := fillJournal(boat, 2)
	zeroSector(boat, 1, journals...)
	Check(t, boat.Disk.Remove("/peer/"+filesOf(boat, ".pack")[0]))
	boat.Offline.Store(true)
	boat.Restart()
	boat.Online(func() { boat.Call(station) })
	if got := station.All(station.Head()); got["r0"] == "" || got[fmt.Sprint("r", commits-1)] == "" {
		t.Errorf("the shore has %d of %d records", len(got), commits+1)
	}
}

// The power goes at each write of the opening in turn. A second set of copies would bring the first value back.
func TestJournal_PowerCutWhileItIsReplayed(t *testing.T) {
	for sector := range int64(2) {
		_, boat, _ := newVoyage(t)
		disk := withCrashableDisk(boat)
		fillJournal(boat, 2)
		boat.CommitLines(Put("last", `"n":1`))
		boat.CommitLines(Patch("last", `"n":2`))
		zeroSector(boat, sector, journals...)
		for _, name := range journals {
			f := Must(disk.OpenReadWrite("/peer/"+name, vfs.WriteCategoryUnspecified))
			Check(t, errors.Join(f.Sync(), f.Close()))
		}
		cuts := powerCuts(boat, disk, boat.Restart)
		want, commits := Sight(boat, boat.Head()), Must(boat.Commits.Backlog(ctx, boat.Commits.Holdings())).Pending
		for i, cut := range cuts {
			boat.Stop()
			boat.Disk = cut
			boat.Restart()
			if got := Must(boat.Commits.Backlog(ctx, boat.Commits.Holdings())).Pending; got != commits || losses(boat) == "" {
				t.Fatalf("after cut %d of %d, %d commits are pending and not %d, and the losses are %q", i, len(cuts), got, commits, losses(boat))
			}
			Same(t, Sight(boat, boat.Head()), want)
		}
	}
}

// powerCuts runs f, which starts a stopped peer, and returns what its disk might hold had the power gone at any write.
func powerCuts(p *Peer, disk *crashdisk.Disk, f func()) (cuts []*crashdisk.Disk) {
	var mu sync.Mutex
	var done bool
	r := rand.New(rand.NewPCG(1, 1))
	cut := func() {
		cuts = append(cuts, disk.CrashClone(vfs.CrashCloneCfg{}), disk.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: 50, RNG: r}))
	}
	p.Disk = errorfs.Wrap(disk, errorfs.InjectorFunc(func(o errorfs.Op) error {
		mu.Lock()
		defer mu.Unlock()
		if o.Kind.ReadOrWrite() == errorfs.OpIsWrite && !done {
			cut()
		}
		return nil
	}))
	f()
	mu.Lock()
	defer mu.Unlock()
	cut()
	done = true
	return cuts
}

// failsACommit has a boat's disk die at the fsync of a commit, and returns the boat after a reboot, with that commit's error.
// A peer without volatile storage stands for a machine that is rebooted.
func failsACommit(t *testing.T, file, fields string, forGood bool) (*Peer, error) {
	var doomed, dead atomic.Bool
	s := NewSea(t, 4)
	s.Add()
	boat := s.Unstarted(errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(func(o errorfs.Op) error {
		first := o.Kind == errorfs.OpFileSyncData && strings.HasSuffix(o.Path, file) && doomed.CompareAndSwap(true, false)
		if first {
			dead.Store(forGood)
		}
		if first || dead.Load() && o.Kind != errorfs.OpFileClose {
			return &fs.PathError{Op: "use", Path: o.Path, Err: syscall.EIO}
		}
		return nil
	})))
	Check(t, boat.Start())
	doomed.Store(true)
	_, err := boat.Commit(ctx, Lines(Put("a", fields)), nil, "")
	if err == nil {
		t.Fatalf("the %s file did not fail", file)
	}
	boat.Stop()
	dead.Store(false)
	boat.Restart()
	return boat, err
}

// See journal/limits-of-recovery.md.
func TestKnownBugAFailedCommitComesBackIfTheDiskTakesNoMoreWrites(t *testing.T) {
	knownbug.Expect(t, "the commit that failed is there", func(t *testing.T) {
		if boat, _ := failsACommit(t, ".journal", "", true); len(boat.All(boat.Head())) > 0 {
			t.Error("the commit that failed is there")
		}
	})
}

func TestFailedCommit_SaysIfItMayComeBack(t *testing.T) {
	for file, fields := range map[string]string{".journal": "", ".pack": noise(100 << 10)} {
		for _, forGood := range []bool{false, true} {
			boat, err := failsACommit(t, file, fields, forGood)
			repair(boat) // no spare may bring it back
			if says := strings.Contains(err.Error(), "could not be taken back"); says && !forGood || !says && len(boat.All(boat.Head())) > 0 {
				t.Errorf("the commit gave %q, and the head has %d records", err, len(boat.All(boat.Head())))
			}
		}
	}
}
