package repair_test

import (
	"context"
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

	. "tidewater"
	"tidewater/internal/base/op"
	"tidewater/internal/model/history"
	"tidewater/internal/net/link"
	"tidewater/internal/net/member"
	"tidewater/internal/store/chunk"
	"tidewater/internal/store/prolly"
	. "tidewater/test/harness"
	"tidewater/test/knownbug"
)

func segmentsAt(p *TestPeer, root string) []prolly.Subtree {
	reader := p.Core().DB.Merger().Reader
	return Must(prolly.Segments(Patient, reader, Must(history.LoadRoot(Patient, reader, Must(chunk.ParseHash(root)))).Top, nil))
}

// leavesAt returns the leaves of some roots, all of which the peer must hold.
func leavesAt(p *TestPeer, roots ...string) map[chunk.Hash]bool {
	leaves := map[chunk.Hash]bool{}
	for _, root := range roots {
		Check(p.T, prolly.Walk(Patient, p.Core().Store, segmentsAt(p, root), nil, func(prolly.Subtree) bool { return true }, func(s prolly.Subtree, n *prolly.Node) error {
			leaves[s.Hash] = n.Kind() == prolly.Leaf
			return nil
		}))
	}
	return leaves
}

func TestARepairThatCannotMendTheHeadStillMendsOlderRoots(t *testing.T) {
	t.Parallel()
	f := NewFleet(t, 1, 5)
	only, boat := f.Stations[0], f.Join("boat")
	f.Load(20)
	want := only.All(f.Loaded)
	boat.MustSync()
	boat.MustCommit(Puts(20, 60)...)
	last := boat.LastRun()
	head := boat.MustSync().Root
	Stop(boat)
	f.AwaitAllCopies()
	Check(t, only.Core().DB.Unshelve([]history.Info{last}))
	doomed := leavesAt(only, f.Loaded, head)
	doomed[last.Hash] = true
	only.Gate = nil // so that nothing but the repair repairs
	only.Reopen(only.Options(), func() { only.Corrupt(doomed) })
	if r, err := only.Repair(Patient); r.Whole || !errors.Is(err, ErrUnreachable) {
		t.Fatalf("%+v: %v", r, err)
	}
	if got, err := only.Ask(Patient, Query{Root: f.Loaded}); err != nil || !slices.Equal(got, want) {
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
	f := NewFleet(t, 1, 5)
	only, boat := f.Stations[0], f.Join("boat")
	f.Load(20)
	roots := []string{f.Loaded, only.Rewrite(20, 1), only.Rewrite(20, 2), only.Rewrite(20, 3)}
	boat.MustSync()
	boat.MustCommit(Puts(20, 60)...)
	last := boat.LastRun()
	head := boat.MustSync().Root
	Stop(boat)
	f.AwaitAllCopies()
	Check(t, only.Core().DB.Unshelve([]history.Info{last}))
	doomed := leavesAt(only, append(roots, head)...)
	doomed[last.Hash] = true
	log, o := &slowRebuilds{each: timeout}, only.Options()
	only.Gate, o.Log = nil, slog.New(slog.NewTextHandler(log, nil))
	only.Reopen(o, func() { only.Corrupt(doomed) })
	if r, err := only.Repair(WithTimeout(Patient, timeout)); r.Whole || !errors.Is(err, ErrUnreachable) {
		t.Fatalf("%+v: %v", r, err)
	}
	if n := log.count.Load(); n > 1 {
		t.Errorf("it rebuilt %d roots, though each took the whole timeout", n)
	}
	log.each = 0
	if _, err := only.Repair(Patient); !errors.Is(err, ErrUnreachable) {
		t.Fatal(err)
	}
	for _, root := range roots {
		if n := len(only.All(root)); n != 20 {
			t.Errorf("after a repair with more time, an older root has %d records", n)
		}
	}
}

func TestWhatIsLostIsMadeAgainWhileAStationIsDown(t *testing.T) {
	t.Parallel()
	f := NewFleet(t, 3, 6)
	f.Load(100)
	f.AwaitAllCopies()
	want := f.Stations[0].All("")
	f.Drop(f.Stations[2])
	// No older root is left for a short replay, which would wait for nobody.
	for _, s := range f.Stations {
		empty, known, err := history.Names{Store: s.Core().Store}.Get(s.Core().DB.Empty().Hash)
		if Check(t, err); known {
			Must(s.Core().DB.GiveUp(empty))
		}
		lose(s)
	}
	Start(f.Stations...)
	Eventually(t, "it was made again", func() bool { v, _ := f.Stations[0].Verify(Hasty, "", VerifyOptions{}); return v.OK })
	f.Stations[1].Shows("", want)
}

func TestASegmentThatWasBuiltInPartIsCompletedWhenTwoOfItsCustodiansAreLost(t *testing.T) {
	t.Parallel()
	f := NewFleet(t, 5, 4)
	f.Load(300)
	f.AwaitAllCopies()
	holds := func(s *TestPeer, seg prolly.Subtree) bool {
		return s.Core().WorkingStation().Custody().HoldsWhole(seg.Hash)
	}
	builder, segments := f.Stations[0], segmentsAt(f.Stations[0], f.Loaded)
	seg := segments[slices.IndexFunc(segments, func(seg prolly.Subtree) bool { return !holds(builder, seg) })]
	for _, s := range f.CustodiansOf(seg.Anchor)[:2] {
		f.Drop(s)
	}
	Eventually(t, "it was on a second disk", func() bool {
		builder.Core().WorkingStation().Custody().BuiltInPart(seg)
		return holds(builder, seg)
	})
}

func TestNewSegmentsGetASecondCopyWhileTwoOfTheirCustodiansAreDown(t *testing.T) {
	t.Parallel()
	for name, noticed := range map[string]bool{"noticed": true, "noticed_only_afterwards": false} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			f := NewFleet(t, 5, 4)
			f.Load(100)
			f.AwaitAllCopies()
			first := f.Stations[0]
			old := segmentsAt(first, f.Loaded)
			down := slices.DeleteFunc(f.CustodiansOf(old[0].Anchor), func(s *TestPeer) bool { return s == first })[:2]
			a, b := down[0].Core().Self.ID(), down[1].Core().Self.ID()
			f.Drop(down[0])
			f.Drop(down[1])
			for _, s := range f.Stations {
				health := s.Core().Exchange.Health
				Eventually(t, "the others had noticed", func() bool { return health.Down(a) && health.Down(b) })
			}
			unaware, notice := context.WithCancel(t.Context())
			defer notice()
			go func() {
				for !noticed && op.Sleep(unaware, time.Millisecond) == nil {
					for _, s := range f.Stations {
						s.Core().Exchange.Health.Answered(a)
						s.Core().Exchange.Health.Answered(b)
					}
				}
			}()
			root := first.Rewrite(100, 1)
			for _, s := range f.Stations {
				Eventually(t, "each had its own share", func() bool { return s.Core().WorkingStation().Custody().Checkpoint()[0].String() == root })
			}
			notice()
			added := slices.DeleteFunc(segmentsAt(first, root), func(seg prolly.Subtree) bool {
				return slices.ContainsFunc(old, func(o prolly.Subtree) bool { return o.Hash == seg.Hash })
			})
			Eventually(t, "each new segment was on two disks", func() bool {
				return !slices.ContainsFunc(added, func(seg prolly.Subtree) bool {
					lacks := func(s *TestPeer) bool { return !s.Core().WorkingStation().Custody().HoldsWhole(seg.Hash) }
					return len(slices.DeleteFunc(slices.Clone(f.Stations), lacks)) < 2
				})
			})
		})
	}
}

func TestABoatLeavesAStationWhoseDiskHangsDuringItsCall(t *testing.T) {
	t.Parallel()
	f := NewFleet(t, 3, 5)
	var hung sync.RWMutex
	victim, o := f.Stations[2], f.Stations[2].Options()
	o = OnDisk(o, errorfs.Wrap(vfs.Default, errorfs.InjectorFunc(func(o errorfs.Op) error {
		if o.Kind.ReadOrWrite() == errorfs.OpIsWrite {
			hung.RLock()
			defer hung.RUnlock()
		}
		return nil
	})))
	victim.Reopen(o)
	f.AwaitAllCopies()
	boat := f.Join("boat")
	boat.SyncWith(victim.Addr())
	boat.MustCommit(Puts(0, 20)...)
	hung.Lock()
	defer hung.Unlock()
	boat.SyncWith(victim.Addr())
}

// Once witnesses have caught up from a station that is no witness, that one must tell all the others of its roots.
//
//test:norace
func TestInALargeFleetAFullStationHoldsUpNoRetirementAndGetsTheRootsLater(t *testing.T) {
	t.Parallel()
	f := NewFleet(t, member.SmallFleet+3, 5)
	witnesses := f.Stations[0].Core().Rosters.Roster().Witnesses()
	others := slices.DeleteFunc(slices.Clone(f.Stations), func(s *TestPeer) bool { return slices.Contains(witnesses, s.Core().Self.ID()) })
	leaving, full := others[0], others[1]
	disk, o := &BrimmingDisk{FS: vfs.Default}, full.Options()
	o = OnDisk(o, disk)
	full.Reopen(o)
	f.AwaitAllCopies()
	disk.Full.Store(true)
	root := passOnlyToWitnesses(f, leaving)
	Eventually(t, "the station retired", func() bool { return leaving.Retire(WithTimeout(Patient, 10*time.Second), "") == nil })
	f.Drop(leaving)
	disk.Full.Store(false)
	f.AwaitAllCopies()
	if len(Must(full.Core().DB.Roots.Known(Patient, root))) == 0 {
		t.Error("all_copies is true, but the station that was full has not heard of a root")
	}
}

//test:norace
func TestInALargeFleetAllCopiesWaitsUntilAStationThatWasNotToldOfARootIs(t *testing.T) {
	t.Parallel()
	f := NewFleet(t, member.SmallFleet+2, 5)
	f.AwaitAllCopies()
	witnesses := f.Stations[0].Core().Rosters.Roster().Witnesses()
	apart := f.Stations[slices.IndexFunc(f.Stations, func(s *TestPeer) bool { return !slices.Contains(witnesses, s.Core().Self.ID()) })]
	root := passOnlyToWitnesses(f, apart)
	if apart.Core().WorkingStation().Custody().Safe() {
		allKnow(f, root)
	}
	f.AwaitAllCopies()
	allKnow(f, root)
}

// A full station may be left to get a root from the witnesses only once they have it.
//
//test:norace
func TestInALargeFleetAllCopiesWaitsForARootThatTheWitnessesWereTooFullToTake(t *testing.T) {
	t.Parallel()
	f := NewFleet(t, member.SmallFleet+3, 5)
	disk := &BrimmingDisk{FS: vfs.Default}
	var witnesses, others []*TestPeer
	for _, s := range f.Stations {
		if o := s.Options(); slices.Contains(s.Core().Rosters.Roster().Witnesses(), s.Core().Self.ID()) {
			o, witnesses = OnDisk(o, disk), append(witnesses, s)
			s.Reopen(o)
		} else {
			others = append(others, s)
		}
	}
	f.AwaitAllCopies()
	disk.Full.Store(true)
	root := others[0].NameOldRoot()
	for _, s := range witnesses {
		Eventually(t, "a witness failed to catch up", func() bool {
			return errors.Is(s.Core().WorkingStation().Custody().Pull(Patient, others[0].Core().Self.ID()), chunk.ErrDiskFull)
		})
	}
	for _, s := range others {
		Eventually(t, "those with room were told", func() bool { return len(Must(s.Core().DB.Roots.Known(Patient, root))) > 0 })
	}
	disk.Full.Store(false)
	f.AwaitAllCopies()
	allKnow(f, root)
}

func allKnow(f *Fleet, root string) {
	f.T.Helper()
	for i, s := range f.Stations {
		if len(Must(s.Core().DB.Roots.Known(Patient, root))) == 0 {
			f.T.Fatalf("all is called safe, but station %d has not heard of a root", i)
		}
	}
}

// passOnlyToWitnesses gives a station such a root, and has the witnesses catch up from it.
func passOnlyToWitnesses(f *Fleet, from *TestPeer) string {
	root := from.NameOldRoot()
	for _, s := range f.Stations {
		if slices.Contains(from.Core().Rosters.Roster().Witnesses(), s.Core().Self.ID()) {
			Eventually(f.T, "a witness caught up", func() bool { return s.Core().WorkingStation().Custody().Pull(Patient, from.Core().Self.ID()) == nil })
		}
	}
	return root
}

func TestWorkGoesOnBesideAStationWhoseDiskFailsReads(t *testing.T) {
	t.Parallel()
	f := NewFleet(t, 3, 4)
	var failing atomic.Bool
	first, o := f.Stations[0], f.Stations[0].Options()
	o.Log = slog.New(slog.DiscardHandler)
	o = OnDisk(o, errorfs.Wrap(vfs.Default, errorfs.InjectorFunc(func(o errorfs.Op) error {
		if failing.Load() && o.Kind == errorfs.OpFileReadAt && strings.HasSuffix(o.Path, ".pack") {
			return syscall.EIO
		}
		return nil
	})))
	first.Reopen(o)
	f.Load(100)
	f.AwaitAllCopies()
	segments := segmentsAt(first, f.Loaded)
	boat := f.Join("boat")
	failing.Store(true)
	defer failing.Store(false)
	boat.MustCommit(Puts(100, 200)...)
	if n := len(boat.All(boat.SyncWith(f.Stations[1].Addr()).Root)); n != 200 {
		t.Errorf("the root has %d records", n)
	}

	// If it vouched for a segment that it alone has, no replay would make that again.
	_, _ = chunk.GetOne(Patient, first.Core().Store, segments[0].Hash)
	answer := Must(link.Call[map[string]any, map[string]any](Patient, f.Stations[1].Core().Node, link.Target{ID: first.Core().Self.ID()}, link.Method{Name: "holds", Bulk: true},
		map[string]any{"Roster": chunk.Hash{}, "Root": chunk.Hash{}, "Runs": nil, "Segments": []chunk.Hash{segments[0].Hash}}))
	if answer["Segments"] != nil {
		t.Error("it vouches for a segment that it can't read")
	}
}

// The root could be rebuilt, but only once there is room.
func TestAFullStationCollectsThoughARootHasLostItsTopTree(t *testing.T) {
	t.Parallel()
	f := NewFleet(t, 1, 5)
	only := f.Stations[0]
	f.Load(20)
	head := only.Rewrite(20, 1)
	want := only.All(head)
	loaded := Must(history.LoadRoot(Patient, only.Core().Store, Must(chunk.ParseHash(f.Loaded))))
	Must(only.Tag(Patient, "paper", f.Loaded))
	only.MustSync()
	disk, o := &BrimmingDisk{FS: vfs.Default}, only.Options()
	disk.Full.Store(true)
	only.Gate, o.Retention = nil, Brief
	o = OnDisk(o, disk)
	only.Reopen(o, func() { only.Corrupt(map[chunk.Hash]bool{loaded.Top: true}) })
	if _, err := only.Collect(Patient); err != nil {
		t.Fatal(err)
	}
	only.Shows(head, want)
	disk.Full.Store(false)
	Must(only.Repair(Patient))
	if n := len(only.All("paper")); n != 20 {
		t.Errorf("the root that was rebuilt has %d records", n)
	}
}

// No rebuild could make these segments again, and a boat at sea may have the tree.
func TestAFullStationKeepsTheSegmentsOfARootThatHasLostItsTopTreeAndItsCommits(t *testing.T) {
	t.Parallel()
	f := NewFleet(t, 1, 5)
	only, boat := f.Stations[0], f.Join("boat")
	boat.MustCommit(Puts(0, 20)...)
	run := boat.LastRun()
	paper := boat.MustSync().Root
	Stop(boat)
	want := only.All(paper)
	only.Rewrite(20, 1)
	top := Must(chunk.GetOne(Patient, only.Core().Store, Must(history.LoadRoot(Patient, only.Core().Store, Must(chunk.ParseHash(paper)))).Top))
	Must(only.Tag(Patient, "paper", paper))
	only.MustSync()
	f.AwaitAllCopies()
	Check(t, only.Core().DB.Unshelve([]history.Info{run}))
	disk, o := &BrimmingDisk{FS: vfs.Default}, only.Options()
	disk.Full.Store(true)
	only.Gate, o.Retention = nil, Brief
	o = OnDisk(o, disk)
	only.Reopen(o, func() { only.Corrupt(map[chunk.Hash]bool{top.Hash: true, run.Hash: true}) })
	collect := func() {
		if _, err := only.Collect(Patient); err != nil && !errors.Is(err, ErrUnreachable) {
			t.Fatal(err)
		}
	}
	collect()
	collect() // the first may spare what it has only just unmarked
	disk.Full.Store(false)
	Check(t, only.Core().Store.Put(top, chunk.Chunk{}))
	if got, err := only.Ask(Patient, Query{Root: paper}); err != nil || !slices.Equal(got, want) {
		t.Errorf("with its top tree back, the root has %d of its %d records: %v", len(got), len(want), err)
	}
}

func TestKnownBugAnEditOfARecordThatTheRootHasWrongWaitsForRecompute(t *testing.T) {
	knownbug.Expect(t, "the edit does not settle", func(t *testing.T) {
		f, _ := NewWrongFleet(t, 2)
		boat := f.Join("boat")
		boat.MustSync()
		boat.MustCommit(Patch(LostSighting, `"count":1`))
		if _, err := boat.Sync(WithTimeout(Patient, 3*time.Second), SyncOptions{}); err != nil {
			t.Errorf("the edit does not settle: %v", err)
		}
	})
}
