package station_test

import (
	"context"
	"errors"
	"slices"
	"strings"
	"testing"
	"time"

	. "tidewater"
	"tidewater/internal/model/history"
	"tidewater/internal/model/record"
	"tidewater/internal/model/seal"
	"tidewater/internal/net/link"
	"tidewater/internal/net/member"
	"tidewater/internal/store/chunk"
	"tidewater/internal/store/prolly"
	. "tidewater/test/harness"
)

func copiesOf(f *Fleet, run history.Info) int {
	return len(slices.DeleteFunc(slices.Clone(f.Stations), func(s *TestPeer) bool { return !s.HoldsRun(run) }))
}

func TestAllCopiesWaitsForCommitsThatAreHandedOverButNotSettled(t *testing.T) {
	t.Parallel()
	f := NewFleet(t, 4, 5)
	f.AwaitAllCopies()
	boat, holder := f.Join("boat"), f.Stations[3]
	for n := range 7 {
		boat.MustCommit(Put(n))
	}
	run := boat.LastRun()
	f.LeaveWith(holder, boat, run)
	f.AwaitAllCopies()
	if n := copiesOf(f, run); n < member.MinCopies {
		t.Fatalf("every station says that all has its copies, while a run is on %d", n)
	}
	f.Drop(holder)
	Check(t, f.Stations[0].Retire(Patient, holder.Core().Self.ID().String()))
	Eventually(t, "the commits settled", func() bool { return len(Must(f.Stations[0].Log(Patient, "", 0))) == 7 })
	f.AwaitAllCopies()
}

func TestTheInboxSettlesNoRunThatIsOnOneStation(t *testing.T) {
	t.Parallel()
	f := NewFleet(t, 3, 5)
	f.AwaitAllCopies()
	boat, holder := f.Join("boat"), f.Stations[2]
	boat.MustCommit(Put(0))
	run, empty := boat.LastRun(), holder.Core().WorkingStation().Head()
	f.LeaveWith(holder, boat, run)
	Eventually(t, "the commit settled", func() bool { return holder.Core().WorkingStation().Head() != empty })
	if n := copiesOf(f, run); n < 2 {
		t.Fatalf("a settled run is on %d station", n)
	}
}

func TestARunThatCannotSettleKeepsItsCopies(t *testing.T) {
	t.Parallel()
	f := NewFleet(t, 3, 5)
	boat := f.Join("boat")
	boat.MustCommit(Put(0)) // which never comes ashore
	boat.LastRun()
	boat.MustCommit(Put(1))
	run := boat.LastRun()
	f.LeaveWith(f.Stations[2], boat, run)
	f.AwaitAllCopies()
	f.Stations[1].Reopen(Options{}, f.Stations[1].Wipe)
	f.AwaitAllCopies()
	if n := copiesOf(f, run); n < member.MinCopies {
		t.Fatalf("every station says that all has its copies, while a run is on %d", n)
	}
}

func TestCommitsThatAreLostDoNotKeepOthersFromBeingCopied(t *testing.T) {
	t.Parallel()
	f := NewFleet(t, 2, 5)
	a, b, gone, boat := f.Stations[0], f.Stations[1], f.Join("boat"), f.Join("boat")
	settle := func(p *TestPeer, n int) []history.Info {
		p.MustCommit(Put(n))
		defer p.MustSync()
		return []history.Info{p.LastRun()}
	}
	lost, kept := settle(gone, 0), settle(boat, 1)
	Stop(gone, boat)
	f.AwaitAllCopies()
	Check(t, a.Core().DB.Unshelve(lost))
	Check(t, b.Core().DB.Unshelve(slices.Concat(lost, kept)))
	b.Core().WorkingStation().Custody().Damaged()
	Eventually(t, "the run that is not lost was copied", func() bool { return b.HoldsRun(kept[0]) })
	if Must(b.Status(Patient)).AllCopies {
		t.Error("all is said to have its copies, while a run has none")
	}
}

func TestCustodiansThatEachHoldPartOfAWritersCommitsCompleteEachOther(t *testing.T) {
	t.Parallel()
	f := NewFleet(t, 2, 5)
	boat := f.Join("boat")
	var runs []history.Info
	for n := range f.Stations {
		boat.MustCommit(Put(n))
		runs = append(runs, boat.LastRun())
	}
	boat.MustSync()
	Stop(boat)
	f.AwaitAllCopies()
	for i, s := range f.Stations {
		Check(t, s.Core().DB.Unshelve(runs[i:i+1]))
	}
	Must(f.Stations[0].Repair(Patient))
	if !f.Stations[0].HoldsRun(runs[0]) {
		t.Error("repair did not fetch the run")
	}
}

func TestAllCopiesEndsAsSoonAsAReadFindsDamage(t *testing.T) {
	t.Parallel()
	f := NewFleet(t, 2, 5)
	f.Load(50)
	f.AwaitAllCopies()
	s := f.Stations[1]
	segment := Must(prolly.Segments(Patient, s.Core().Store, s.Core().WorkingStation().Head().Top, nil))[0].Hash
	s.Corrupt(map[chunk.Hash]bool{segment: true})
	if _, err := chunk.GetOne(Patient, s.Core().Store, segment); err == nil {
		t.Fatal("the segment is not damaged")
	}
	if Must(s.Status(Patient)).AllCopies && !s.Core().Store.Has(segment) {
		t.Error("all is said to have its copies, while a segment is known to be damaged")
	}
	f.AwaitAllCopies()
}

// nameUntold has the coordinator stop before it has told anyone of a root. The others hear only of the next.
func nameUntold(f *Fleet, root history.Root) {
	coordinator := f.Stations[0]
	var b chunk.Batch
	history.Names{Store: coordinator.Core().Store}.AddRoot(&b, root.Hash)
	Check(f.T, coordinator.Core().Store.Put(root.Chunk(), chunk.Chunk{}))
	Check(f.T, coordinator.Core().Store.Apply(&b))
	coordinator.Reopen(coordinator.Options())
	coordinator.MustCommit(Put(1000))
	coordinator.MustSync()
	f.AwaitAllCopies()
}

func TestAllCopiesWaitsForARootThatAStationHasSkipped(t *testing.T) {
	t.Parallel()
	f := NewFleet(t, 2, 5)
	f.Load(20)
	f.AwaitAllCopies()
	coordinator, other := f.Stations[0], f.Stations[1]
	head, leaf := coordinator.Core().WorkingStation().Head(), prolly.EncodeLeaf([][]byte{[]byte("x1")}, [][]byte{{0}})
	Check(t, coordinator.Core().Store.Put(leaf, chunk.Chunk{}))
	segment := prolly.Subtree{Anchor: []byte("x"), Hash: leaf.Hash, Count: 1, Kind: prolly.Leaf}
	skipped := history.NewRoot(head.Bits, Must(prolly.EditTop(Patient, coordinator.Core().Store, coordinator.Core().Store, head.Top, []prolly.Subtree{segment})), head.Log)
	nameUntold(f, skipped)
	if !other.Core().Store.Has(leaf.Hash) {
		t.Error("all is said to have its copies, while a segment of a retained root is on one station")
	}
}

//test:norace
func TestInALargeFleetAllCopiesCountsTheCoordinatorToo(t *testing.T) {
	t.Parallel()
	f := NewFleet(t, member.SmallFleet+1, 5) // the smallest that is large
	coordinator, other := f.Stations[0], f.Stations[member.SmallFleet]
	Eventually(t, "everything had all its copies", func() bool { return Must(other.Status(Patient)).AllCopies })
	// It alone lacks a root, which nobody can supply.
	var b chunk.Batch
	history.Names{Store: coordinator.Core().Store}.AddRoot(&b, chunk.Hash{1})
	Check(t, coordinator.Core().Store.Apply(&b))
	coordinator.Core().WorkingStation().Custody().Damaged()
	Eventually(t, "another station said so", func() bool {
		st := Must(other.Status(Patient))
		return !st.AllCopies && strings.Contains(strings.Join(st.Waiting, "\n"), coordinator.Core().Self.ID().String()+" is still fetching")
	})
	// It hears of the others only from the sequencer, as it doesn't ping them all.
	Check(t, f.Stations[10].Close())
	Eventually(t, "it pointed to the sequencer's status", func() bool {
		st := Must(other.Status(Patient))
		return strings.Contains(strings.Join(st.Waiting, "\n"), "status on "+st.Sequencer+" lists them")
	})
}

func TestAllCopiesWaitsForTheCommitsOfASecondHead(t *testing.T) {
	t.Parallel()
	f := NewFleet(t, 1, 5)
	f.Load(20)
	f.AwaitAllCopies()
	// The station hears of a root that was settled apart, with a commit that it can't get.
	s, far := f.Stations[0], history.Tip{Writer: record.Writer{1}, Seq: 1, Hash: chunk.Hash{1}}
	apart := history.NewRoot(5, chunk.Hash{}, Must(history.Root{}.AdvanceLog(Patient, s.Core().Store, s.Core().Store, []history.Tip{far})))
	s.Core().Exchange.Seals.Take(seal.Word(s.Core().Self, apart.Hash))
	Must(link.Call[map[int]any, any](Patient, s.Core().Node, link.Target{ID: s.Core().Self.ID()}, link.Method{Name: "ping"}, map[int]any{1: chunk.Hash{}, 2: []history.Root{apart}, 15: nil}))
	var st Status
	Eventually(t, "it held its share of both roots", func() bool {
		st = Must(s.Status(Patient))
		return st.Replicated && strings.Contains(strings.Join(st.Waiting, "\n"), "waiting to be merged")
	})
	if st.AllCopies {
		t.Error("all is said to have its copies, while a settled commit has none")
	}
}

func TestAStationFetchesAgainWhatItHasCollectedIfAnotherRootHasIt(t *testing.T) {
	t.Parallel()
	f := NewFleet(t, 2, 5)
	coordinator, other := f.Stations[0], f.Stations[1]
	f.Load(20)
	f.AwaitAllCopies()
	old := coordinator.Core().WorkingStation().Head()
	segment := Must(prolly.Segments(Patient, coordinator.Core().Store, old.Top, nil))[0].Hash
	coordinator.Rewrite(20, 1)
	Eventually(t, "the old segment was collected", func() bool {
		Must(other.Core().WorkingStation().Custody().Collect(Patient, Brief, 1))
		return !other.Core().Store.Has(segment)
	})
	f.AwaitAllCopies()

	late := history.NewRoot(old.Bits, old.Top, coordinator.Core().WorkingStation().Head().Log)
	nameUntold(f, late)
	if !other.Core().Store.Has(segment) {
		t.Error("all is said to have its copies, while a segment of a retained root is on one station")
	}
}

func TestAllCopiesWaitsForTheRootsOfAStationThatAnInventoryMissed(t *testing.T) {
	t.Parallel()
	f := NewFleet(t, 3, 5)
	f.Load(20)
	founder, other := f.Stations[0], f.Stations[1]
	founder.Rewrite(20, 1)
	f.AwaitAllCopies()
	founder.Core().Node.Handle(link.Method{Name: "stock"}, func(context.Context, *link.Stream) error { return errors.New("not now") })
	alone := founder.RetainAlone(f.Loaded, time.Now().Add(time.Hour))
	other.Core().WorkingStation().Custody().Damaged()
	Eventually(t, "the station had checked its share", func() bool { return Must(other.Status(Patient)).Replicated })
	if Must(other.Status(Patient)).AllCopies {
		t.Fatal("all_copies is true, although a root is on one station")
	}
	founder.Reopen(founder.Options())
	f.AwaitAllCopies()
	if len(Must(other.Core().DB.Roots.Known(Patient, alone))) == 0 {
		t.Error("the station never heard of the root")
	}
}

func TestAllCopiesDoesNotWaitForARetiredStationWhoseConnectionLingers(t *testing.T) {
	t.Parallel()
	f := NewFleet(t, 3, 5)
	f.Load(20)
	gone := f.Stations[2]
	f.Stations = f.Stations[:2]
	Check(t, gone.Retire(Patient, ""))
	gone.Core().WorkingStation().Close()
	gone.Core().Node.Handle(link.Method{Name: "stock"}, func(context.Context, *link.Stream) error { return errors.New("switched off") })
	f.Stations[0].Core().WorkingStation().Custody().Damaged()
	f.AwaitAllCopies()
}

//test:norace
func TestInALargeFleetAllCopiesWaitsForRootsThatNoWitnessKnows(t *testing.T) {
	t.Parallel()
	f := NewFleet(t, member.SmallFleet+2, 5)
	f.Load(20)
	f.Stations[0].Rewrite(20, 1)
	f.AwaitAllCopies()
	witnesses := f.Stations[0].Core().Rosters.Roster().Witnesses()
	apart := f.Stations[slices.IndexFunc(f.Stations, func(s *TestPeer) bool { return !slices.Contains(witnesses, s.Core().Self.ID()) })]
	apart.All(f.Loaded)
	alone := apart.RetainAlone(f.Loaded, time.Now()) // as if it had settled that while it was cut off
	apart.Reopen(apart.Options())
	f.AwaitAllCopies()
	for i, s := range f.Stations {
		if len(Must(s.Core().DB.Roots.Known(Patient, alone))) == 0 {
			t.Fatalf("all_copies is true, but station %d has not heard of a root", i)
		}
	}
}

//test:norace
func TestInALargeFleetAllCopiesWaitsForRootsThatWitnessesGotByCatchingUp(t *testing.T) {
	t.Parallel()
	f := NewFleet(t, member.SmallFleet+2, 5)
	f.Load(20)
	f.Stations[0].Rewrite(20, 1)
	f.AwaitAllCopies()
	witnesses := f.Stations[0].Core().Rosters.Roster().Witnesses()
	isWitness := func(s *TestPeer) bool { return slices.Contains(witnesses, s.Core().Self.ID()) }
	apart := f.Stations[slices.IndexFunc(f.Stations, func(s *TestPeer) bool { return !isWitness(s) })]
	apart.All(f.Loaded)
	alone := apart.RetainAlone(f.Loaded, time.Now().Add(-time.Hour))
	for _, s := range f.Stations {
		if isWitness(s) {
			Eventually(t, "a witness caught up", func() bool { return s.Core().WorkingStation().Custody().Pull(Patient, apart.Core().Self.ID()) == nil })
		}
	}
	apart.Reopen(apart.Options())
	f.AwaitAllCopies()
	for i, s := range f.Stations {
		if len(Must(s.Core().DB.Roots.Known(Patient, alone))) == 0 {
			t.Fatalf("all_copies is true, but station %d has not heard of a root", i)
		}
	}
}

func TestAllCopiesWaitsForATaggedRootThatOneStationKnows(t *testing.T) {
	t.Parallel()
	f := NewFleet(t, 2, 5)
	f.Load(20)
	founder, other := f.Stations[0], f.Stations[1]
	founder.Rewrite(20, 1)
	f.AwaitAllCopies()
	alone := founder.RetainAlone(f.Loaded, time.Now().Add(-time.Hour))
	Must(founder.Tag(Patient, "mine", alone))
	f.AwaitAllCopies()
	if len(Must(other.Core().DB.Roots.Known(Patient, alone))) == 0 {
		t.Error("all_copies is true, but a station has not heard of a tagged root")
	}
}
