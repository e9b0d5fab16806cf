package tidewater

import (
	"errors"
	"log/slog"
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
	"tidewater/internal/net/link"
	"tidewater/internal/net/member"
	"tidewater/internal/store/chunk"
	"tidewater/internal/store/prolly"
	"tidewater/test/knownbug"
)

func (p *testPeer) segmentsAt(root string) []prolly.Subtree {
	reader := p.db.Merger().Reader
	return must(prolly.Segments(patient, reader, must(history.LoadRoot(patient, reader, must(chunk.ParseHash(root)))).Top, nil))
}

// leavesAt returns the leaves of some roots, all of which the peer must hold.
func (p *testPeer) leavesAt(roots ...string) map[chunk.Hash]bool {
	leaves := map[chunk.Hash]bool{}
	for _, root := range roots {
		check(p.t, prolly.Walk(patient, p.store, p.segmentsAt(root), nil, func(prolly.Subtree) bool { return true }, func(s prolly.Subtree, n *prolly.Node) error {
			leaves[s.Hash] = n.Kind() == prolly.Leaf
			return nil
		}))
	}
	return leaves
}

func TestARepairThatCannotMendTheHeadStillMendsOlderRoots(t *testing.T) {
	t.Parallel()
	f := newFleet(t, 1, 5)
	only, boat := f.stations[0], f.join("boat")
	f.load(20)
	want := only.all(f.loaded)
	boat.sync()
	boat.commit(puts(20, 60)...)
	last := boat.lastRun()
	head := boat.sync().Root
	stop(boat)
	f.awaitAllCopies()
	check(t, only.db.Unshelve([]history.Info{last}))
	doomed := only.leavesAt(f.loaded, head)
	doomed[last.Hash] = true
	only.gate = nil // so that nothing but the repair repairs
	only.reopen(only.options(), func() { only.corrupt(doomed) })
	if r, err := only.Repair(patient); r.Whole || !errors.Is(err, ErrUnreachable) {
		t.Fatalf("%+v: %v", r, err)
	}
	if got, err := only.ask(patient, Query{Root: f.loaded}); err != nil || !slices.Equal(got, want) {
		t.Errorf("the older root, whose commits are all there, has %d of its %d records: %v", len(got), len(want), err)
	}
}

// slowRebuilds is a log that counts the roots that are rebuilt, and makes each take a while.
type slowRebuilds struct {
	each  time.Duration
	count atomic.Int32
}

func (l *slowRebuilds) Write(line []byte) (int, error) {
	if strings.Contains(string(line), "msg=rebuilt") {
		l.count.Add(1)
		time.Sleep(l.each)
	}
	return len(line), nil
}

func TestARepairThatHasFailedSpendsOnlyItsTimeoutOnOlderRoots(t *testing.T) {
	t.Parallel()
	const timeout = time.Second
	f := newFleet(t, 1, 5)
	only, boat := f.stations[0], f.join("boat")
	f.load(20)
	roots := []string{f.loaded, only.rewrite(20, 1), only.rewrite(20, 2), only.rewrite(20, 3)}
	boat.sync()
	boat.commit(puts(20, 60)...)
	last := boat.lastRun()
	head := boat.sync().Root
	stop(boat)
	f.awaitAllCopies()
	check(t, only.db.Unshelve([]history.Info{last}))
	doomed := only.leavesAt(append(roots, head)...)
	doomed[last.Hash] = true
	log, o := &slowRebuilds{each: timeout}, only.options()
	only.gate, o.Log = nil, slog.New(slog.NewTextHandler(log, nil))
	only.reopen(o, func() { only.corrupt(doomed) })
	if r, err := only.Repair(WithTimeout(patient, timeout)); r.Whole || !errors.Is(err, ErrUnreachable) {
		t.Fatalf("%+v: %v", r, err)
	}
	if n := log.count.Load(); n > 1 {
		t.Errorf("it rebuilt %d roots, though each took the whole timeout", n)
	}
	log.each = 0
	if _, err := only.Repair(patient); !errors.Is(err, ErrUnreachable) {
		t.Fatal(err)
	}
	for _, root := range roots {
		if n := len(only.all(root)); n != 20 {
			t.Errorf("after a repair with more time, an older root has %d records", n)
		}
	}
}

func TestWhatIsLostIsMadeAgainWhileAStationIsDown(t *testing.T) {
	t.Parallel()
	f := newFleet(t, 3, 6)
	f.load(100)
	f.awaitAllCopies()
	want := f.stations[0].all("")
	f.drop(f.stations[2])
	// No older root is left for a short replay, which would wait for nobody.
	for _, s := range f.stations {
		empty, known, err := history.Names{Store: s.store}.Get(s.db.Empty().Hash)
		if check(t, err); known {
			must(s.db.GiveUp(empty))
		}
		s.lose()
	}
	start(f.stations...)
	eventually(t, "it was made again", func() bool { v, _ := f.stations[0].Verify(hasty, "", VerifyOptions{}); return v.OK })
	f.stations[1].shows("", want)
}

func TestNewSegmentsGetASecondCopyWhileTwoOfTheirCustodiansAreDown(t *testing.T) {
	t.Parallel()
	f := newFleet(t, 5, 4)
	f.load(100)
	f.awaitAllCopies()
	first := f.stations[0]
	old := first.segmentsAt(f.loaded)
	down := slices.DeleteFunc(f.custodiansOf(old[0].Anchor), func(s *testPeer) bool { return s == first })[:2]
	for _, s := range down {
		f.drop(s)
	}
	for _, s := range f.stations {
		eventually(t, "the others had noticed", func() bool { return s.x.Health.Down(down[0].self.ID()) && s.x.Health.Down(down[1].self.ID()) })
	}
	var added []prolly.Subtree
	var generation int
	var madeAt time.Time
	eventually(t, "each new segment was on two disks", func() bool {
		// A stand-in may miss a root, if it takes a busy station for down or hears of the root only in a ping.
		if time.Since(madeAt) > 20*time.Second {
			generation++
			now := first.segmentsAt(first.rewrite(100, generation))
			added, old, madeAt = slices.DeleteFunc(slices.Clone(now), func(seg prolly.Subtree) bool {
				return slices.ContainsFunc(old, func(o prolly.Subtree) bool { return o.Hash == seg.Hash })
			}), now, time.Now()
		}
		return !slices.ContainsFunc(added, func(seg prolly.Subtree) bool {
			lacks := func(s *testPeer) bool { return !s.workingStation().Custody().HoldsWhole(seg.Hash) }
			return len(slices.DeleteFunc(slices.Clone(f.stations), lacks)) < 2
		})
	})
}

func TestABoatLeavesAStationWhoseDiskHangsDuringItsCall(t *testing.T) {
	t.Parallel()
	f := newFleet(t, 3, 5)
	var hung sync.RWMutex
	victim, o := f.stations[2], f.stations[2].options()
	o.disk = errorfs.Wrap(vfs.Default, errorfs.InjectorFunc(func(o errorfs.Op) error {
		if o.Kind.ReadOrWrite() == errorfs.OpIsWrite {
			hung.RLock()
			defer hung.RUnlock()
		}
		return nil
	}))
	victim.reopen(o)
	f.awaitAllCopies()
	boat := f.join("boat")
	boat.syncWith(victim.addr())
	boat.commit(puts(0, 20)...)
	hung.Lock()
	defer hung.Unlock()
	boat.syncWith(victim.addr())
}

// Once witnesses have caught up from a station that is no witness, that one must tell all the others of its roots.
func TestInALargeFleetAFullStationHoldsUpNoRetirementAndGetsTheRootsLater(t *testing.T) {
	t.Parallel()
	f := newFleet(t, member.SmallFleet+3, 5)
	witnesses := f.stations[0].rosters.Roster().Witnesses()
	others := slices.DeleteFunc(slices.Clone(f.stations), func(s *testPeer) bool { return slices.Contains(witnesses, s.self.ID()) })
	leaving, full := others[0], others[1]
	disk, o := &brimmingDisk{FS: vfs.Default}, full.options()
	o.disk = disk
	full.reopen(o)
	f.awaitAllCopies()
	disk.full.Store(true)
	root := f.passOnlyToWitnesses(leaving)
	eventually(t, "the station retired", func() bool { return leaving.Retire(WithTimeout(patient, 10*time.Second), "") == nil })
	f.drop(leaving)
	disk.full.Store(false)
	f.awaitAllCopies()
	if len(must(full.db.Known(patient, root))) == 0 {
		t.Error("all_copies is true, but the station that was full has not heard of a root")
	}
}

func TestInALargeFleetAllCopiesWaitsUntilAStationThatWasNotToldOfARootIs(t *testing.T) {
	t.Parallel()
	f := newFleet(t, member.SmallFleet+2, 5)
	f.awaitAllCopies()
	witnesses := f.stations[0].rosters.Roster().Witnesses()
	apart := f.stations[slices.IndexFunc(f.stations, func(s *testPeer) bool { return !slices.Contains(witnesses, s.self.ID()) })]
	root := f.passOnlyToWitnesses(apart)
	if apart.workingStation().Custody().Safe() {
		f.allKnow(root)
	}
	f.awaitAllCopies()
	f.allKnow(root)
}

// A full station may be left to get a root from the witnesses only once they have it.
func TestInALargeFleetAllCopiesWaitsForARootThatTheWitnessesWereTooFullToTake(t *testing.T) {
	t.Parallel()
	f := newFleet(t, member.SmallFleet+3, 5)
	disk := &brimmingDisk{FS: vfs.Default}
	var witnesses, others []*testPeer
	for _, s := range f.stations {
		if o := s.options(); slices.Contains(s.rosters.Roster().Witnesses(), s.self.ID()) {
			o.disk, witnesses = disk, append(witnesses, s)
			s.reopen(o)
		} else {
			others = append(others, s)
		}
	}
	f.awaitAllCopies()
	disk.full.Store(true)
	root := others[0].nameOldRoot()
	for _, s := range witnesses {
		eventually(t, "a witness failed to catch up", func() bool {
			return errors.Is(s.workingStation().Custody().Pull(patient, others[0].self.ID()), chunk.ErrDiskFull)
		})
	}
	for _, s := range others {
		eventually(t, "those with room were told", func() bool { return len(must(s.db.Known(patient, root))) > 0 })
	}
	disk.full.Store(false)
	f.awaitAllCopies()
	f.allKnow(root)
}

func (f *fleet) allKnow(root string) {
	f.t.Helper()
	for i, s := range f.stations {
		if len(must(s.db.Known(patient, root))) == 0 {
			f.t.Fatalf("all is called safe, but station %d has not heard of a root", i)
		}
	}
}

// nameOldRoot gives a station an old root that has no segments.
func (p *testPeer) nameOldRoot() string {
	head := p.workingStation().Head()
	log := prolly.EncodeLeaf([][]byte{[]byte("x")}, [][]byte{{0}})
	root := history.NewRoot(head.Bits, head.Top, log.Hash)
	check(p.t, errors.Join(p.store.Put(log, chunk.Chunk{}), p.store.Put(root.Chunk(), chunk.Chunk{})))
	p.lastHeadAt(root.Hash, time.Now().Add(-time.Hour))
	return root.Hash.String()
}

// passOnlyToWitnesses gives a station such a root, and has the witnesses catch up from it.
func (f *fleet) passOnlyToWitnesses(from *testPeer) string {
	root := from.nameOldRoot()
	for _, s := range f.stations {
		if slices.Contains(from.rosters.Roster().Witnesses(), s.self.ID()) {
			eventually(f.t, "a witness caught up", func() bool { return s.workingStation().Custody().Pull(patient, from.self.ID()) == nil })
		}
	}
	return root
}

func TestWorkGoesOnBesideAStationWhoseDiskFailsReads(t *testing.T) {
	t.Parallel()
	f := newFleet(t, 3, 4)
	var failing atomic.Bool
	first, o := f.stations[0], f.stations[0].options()
	o.Log = slog.New(slog.DiscardHandler)
	o.disk = errorfs.Wrap(vfs.Default, errorfs.InjectorFunc(func(o errorfs.Op) error {
		if failing.Load() && o.Kind == errorfs.OpFileReadAt && strings.HasSuffix(o.Path, ".pack") {
			return syscall.EIO
		}
		return nil
	}))
	first.reopen(o)
	f.load(100)
	f.awaitAllCopies()
	segments := first.segmentsAt(f.loaded)
	boat := f.join("boat")
	failing.Store(true)
	defer failing.Store(false)
	boat.commit(puts(100, 200)...)
	if n := len(boat.all(boat.syncWith(f.stations[1].addr()).Root)); n != 200 {
		t.Errorf("the root has %d records", n)
	}

	// If it vouched for a segment that it alone has, no replay would make that again.
	_, _ = chunk.GetOne(patient, first.store, segments[0].Hash)
	answer := must(link.Call[map[string]any, map[string]any](patient, f.stations[1].node, link.Target{ID: first.self.ID()}, link.Method{Name: "holds", Bulk: true},
		map[string]any{"Roster": chunk.Hash{}, "Root": chunk.Hash{}, "Runs": nil, "Segments": []chunk.Hash{segments[0].Hash}}))
	if answer["Segments"] != nil {
		t.Error("it vouches for a segment that it can't read")
	}
}

// The root could be rebuilt, but only once there is room.
func TestAFullStationCollectsThoughARootHasLostItsTopTree(t *testing.T) {
	t.Parallel()
	f := newFleet(t, 1, 5)
	only := f.stations[0]
	f.load(20)
	head := only.rewrite(20, 1)
	want := only.all(head)
	loaded := must(history.LoadRoot(patient, only.store, must(chunk.ParseHash(f.loaded))))
	must(only.Tag(patient, "paper", f.loaded))
	only.sync()
	disk, o := &brimmingDisk{FS: vfs.Default}, only.options()
	disk.full.Store(true)
	only.gate, o.disk, o.Retention = nil, disk, brief
	only.reopen(o, func() { only.corrupt(map[chunk.Hash]bool{loaded.Top: true}) })
	if _, err := only.Collect(patient); err != nil {
		t.Fatal(err)
	}
	only.shows(head, want)
	disk.full.Store(false)
	must(only.Repair(patient))
	if n := len(only.all("paper")); n != 20 {
		t.Errorf("the root that was rebuilt has %d records", n)
	}
}

// No rebuild could make these segments again, and a boat at sea may have the tree.
func TestAFullStationKeepsTheSegmentsOfARootThatHasLostItsTopTreeAndItsCommits(t *testing.T) {
	t.Parallel()
	f := newFleet(t, 1, 5)
	only, boat := f.stations[0], f.join("boat")
	boat.commit(puts(0, 20)...)
	run := boat.lastRun()
	paper := boat.sync().Root
	stop(boat)
	want := only.all(paper)
	only.rewrite(20, 1)
	top := must(chunk.GetOne(patient, only.store, must(history.LoadRoot(patient, only.store, must(chunk.ParseHash(paper)))).Top))
	must(only.Tag(patient, "paper", paper))
	only.sync()
	f.awaitAllCopies()
	check(t, only.db.Unshelve([]history.Info{run}))
	disk, o := &brimmingDisk{FS: vfs.Default}, only.options()
	disk.full.Store(true)
	only.gate, o.disk, o.Retention = nil, disk, brief
	only.reopen(o, func() { only.corrupt(map[chunk.Hash]bool{top.Hash: true, run.Hash: true}) })
	collect := func() {
		if _, err := only.Collect(patient); err != nil && !errors.Is(err, ErrUnreachable) {
			t.Fatal(err)
		}
	}
	collect()
	collect() // the first may spare what it has only just unmarked
	disk.full.Store(false)
	check(t, only.store.Put(top, chunk.Chunk{}))
	if got, err := only.ask(patient, Query{Root: paper}); err != nil || !slices.Equal(got, want) {
		t.Errorf("with its top tree back, the root has %d of its %d records: %v", len(got), len(want), err)
	}
}

func TestKnownBugAnEditOfARecordThatTheRootHasWrongWaitsForRecompute(t *testing.T) {
	knownbug.Expect(t, "the edit does not settle", func(t *testing.T) {
		f, _ := newWrongFleet(t, 2)
		boat := f.join("boat")
		boat.sync()
		boat.commit(patch(lostSighting, `"count":1`))
		if _, err := boat.Sync(WithTimeout(patient, 3*time.Second), SyncOptions{}); err != nil {
			t.Errorf("the edit does not settle: %v", err)
		}
	})
}
