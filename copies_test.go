package tidewater

import (
	"io"
	"slices"
	"strings"
	"testing"

	"tidewater/internal/model/history"
	"tidewater/internal/model/record"
	"tidewater/internal/net/link"
	"tidewater/internal/net/member"
	"tidewater/internal/store/chunk"
	"tidewater/internal/store/prolly"
)

// These tests are of what "all copies" promises: that any two stations may now be lost.

// lastRun seals a boat's pending commits, and returns the run that ends them.
func (p *testPeer) lastRun() history.Info {
	_, parts, err := p.db.Outgoing(patient)
	check(p.t, err)
	return parts[len(parts)-1].Info
}

// leaveWith puts a boat's run on one station alone. So it is when the station
// that took the run has relayed it to one custodian, and then lost its disk.
func (f *fleet) leaveWith(holder, boat *testPeer, run history.Info) {
	f.relay(holder, boat, run)
	stop(boat)
}

// relay puts a boat's run in a station's inbox.
func (f *fleet) relay(holder, boat *testPeer, run history.Info) {
	from := f.stations[0]
	if from == holder {
		from = f.stations[1]
	}
	stream := must(from.node.Open(patient, link.Target{ID: holder.self.ID()}, link.Method{Name: "relay"}))
	defer stream.Close()
	check(f.t, boat.db.EachRunChunk(patient, run, func(c chunk.Chunk) error { return stream.Send(map[int]any{1: c.Data}) }))
	check(f.t, stream.Send(map[int]any{2: run}))
	check(f.t, stream.CloseSend())
	must(io.Copy(io.Discard, stream))
}

func (p *testPeer) holdsRun(run history.Info) bool { return history.RunIndex{Store: p.store}.Has(run) }

func (f *fleet) copiesOf(run history.Info) int {
	return len(slices.DeleteFunc(slices.Clone(f.stations), func(s *testPeer) bool { return !s.holdsRun(run) }))
}

func TestAllCopiesWaitsForCommitsThatAreHandedOverButNotSettled(t *testing.T) {
	t.Parallel()
	f := newFleet(t, 4, 5)
	f.awaitAllCopies()
	boat, holder := f.join("boat"), f.stations[3]
	for n := range 7 {
		boat.commit(put(n))
	}
	run := boat.lastRun()
	f.leaveWith(holder, boat, run)
	f.awaitAllCopies()
	if n := f.copiesOf(run); n < member.Copies {
		t.Fatalf("every station says that all has its copies, while a run is on %d", n)
	}
	f.drop(holder)
	check(t, f.stations[0].Retire(patient, holder.self.ID().String()))
	eventually(t, "the commits settled", func() bool { return len(must(f.stations[0].Log(patient, "", 0))) == 7 })
	f.awaitAllCopies()
}

func TestTheInboxSettlesNoRunThatIsOnOneStation(t *testing.T) {
	t.Parallel()
	f := newFleet(t, 3, 5)
	f.awaitAllCopies()
	boat, holder := f.join("boat"), f.stations[2]
	boat.commit(put(0))
	run, empty := boat.lastRun(), holder.workingStation().Head()
	f.leaveWith(holder, boat, run)
	eventually(t, "the commit settled", func() bool { return holder.workingStation().Head() != empty })
	if n := f.copiesOf(run); n < 2 {
		t.Fatalf("a settled run is on %d station", n)
	}
}

func TestARunThatCannotSettleKeepsItsCopies(t *testing.T) {
	t.Parallel()
	f := newFleet(t, 3, 5)
	boat := f.join("boat")
	boat.commit(put(0)) // which never comes ashore
	boat.lastRun()
	boat.commit(put(1))
	run := boat.lastRun()
	f.leaveWith(f.stations[2], boat, run)
	f.awaitAllCopies()
	f.stations[1].reopen(Options{}, f.stations[1].wipe)
	f.awaitAllCopies()
	if n := f.copiesOf(run); n < member.Copies {
		t.Fatalf("every station says that all has its copies, while a run is on %d", n)
	}
}

func TestCommitsThatAreLostDoNotKeepOthersFromBeingCopied(t *testing.T) {
	t.Parallel()
	f := newFleet(t, 2, 5)
	a, b, gone, boat := f.stations[0], f.stations[1], f.join("boat"), f.join("boat")
	settle := func(p *testPeer, n int) []history.Info {
		p.commit(put(n))
		defer p.sync()
		return []history.Info{p.lastRun()}
	}
	lost, kept := settle(gone, 0), settle(boat, 1)
	stop(gone, boat)
	f.awaitAllCopies()
	check(t, a.db.Unshelve(lost))
	check(t, b.db.Unshelve(slices.Concat(lost, kept)))
	b.workingStation().Custody().Damaged()
	eventually(t, "the run that is not lost was copied", func() bool { return b.holdsRun(kept[0]) })
	if must(b.Status(patient)).AllCopies {
		t.Error("all is said to have its copies, while a run has none")
	}
}

func TestCustodiansThatEachHoldPartOfAWritersCommitsCompleteEachOther(t *testing.T) {
	t.Parallel()
	f := newFleet(t, 2, 5)
	boat := f.join("boat")
	var runs []history.Info
	for n := range f.stations {
		boat.commit(put(n))
		runs = append(runs, boat.lastRun())
	}
	boat.sync()
	stop(boat)
	f.awaitAllCopies()
	for i, s := range f.stations {
		check(t, s.db.Unshelve(runs[i:i+1]))
	}
	must(f.stations[0].Repair(patient))
	if !f.stations[0].holdsRun(runs[0]) {
		t.Error("repair did not fetch the run")
	}
}

func TestAllCopiesEndsAsSoonAsAReadFindsDamage(t *testing.T) {
	t.Parallel()
	f := newFleet(t, 2, 5)
	f.load(50)
	f.awaitAllCopies()
	s := f.stations[1]
	segment := must(prolly.Segments(patient, s.store, s.workingStation().Head().Top, nil))[0].Hash
	s.corrupt(map[chunk.Hash]bool{segment: true})
	if _, err := chunk.GetOne(patient, s.store, segment); err == nil {
		t.Fatal("the segment is not damaged")
	}
	if must(s.Status(patient)).AllCopies && !s.store.Has(segment) {
		t.Error("all is said to have its copies, while a segment is known to be damaged")
	}
	f.awaitAllCopies()
}

// nameUntold has the coordinator stop before it has told anyone of a root. The others hear only of the next.
func (f *fleet) nameUntold(root history.Root) {
	coordinator := f.stations[0]
	var b chunk.Batch
	history.Names{Store: coordinator.store}.AddRoot(&b, root.Hash)
	check(f.t, coordinator.store.Put(root.Chunk(), chunk.Chunk{}))
	check(f.t, coordinator.store.Apply(&b))
	coordinator.reopen(coordinator.options())
	coordinator.commit(put(1000))
	coordinator.sync()
	f.awaitAllCopies()
}

func TestAllCopiesWaitsForARootThatAStationHasSkipped(t *testing.T) {
	t.Parallel()
	f := newFleet(t, 2, 5)
	f.load(20)
	f.awaitAllCopies()
	coordinator, other := f.stations[0], f.stations[1]
	head, leaf := coordinator.workingStation().Head(), prolly.EncodeLeaf([][]byte{[]byte("x1")}, [][]byte{{0}})
	check(t, coordinator.store.Put(leaf, chunk.Chunk{}))
	segment := prolly.Subtree{Anchor: []byte("x"), Hash: leaf.Hash, Count: 1, Kind: prolly.Leaf}
	skipped := history.NewRoot(head.Bits, must(prolly.EditTop(patient, coordinator.store, coordinator.store, head.Top, []prolly.Subtree{segment})), head.Log)
	f.nameUntold(skipped)
	if !other.store.Has(leaf.Hash) {
		t.Error("all is said to have its copies, while a segment of a retained root is on one station")
	}
}

func TestInALargeFleetAllCopiesCountsTheCoordinatorToo(t *testing.T) {
	t.Parallel()
	f := newFleet(t, member.SmallFleet+1, 5) // the smallest that is large
	coordinator, other := f.stations[0], f.stations[member.SmallFleet]
	eventually(t, "everything had all its copies", func() bool { return must(other.Status(patient)).AllCopies })
	// It alone lacks a root, which nobody can supply.
	var b chunk.Batch
	history.Names{Store: coordinator.store}.AddRoot(&b, chunk.Hash{1})
	check(t, coordinator.store.Apply(&b))
	coordinator.workingStation().Custody().Damaged()
	eventually(t, "another station said so", func() bool {
		st := must(other.Status(patient))
		return !st.AllCopies && strings.Contains(strings.Join(st.Waiting, "\n"), coordinator.self.ID().String()+" is still fetching")
	})
	// It hears of the others only from the sequencer, as it doesn't ping them all.
	check(t, f.stations[10].Close())
	eventually(t, "it pointed to the sequencer's status", func() bool {
		st := must(other.Status(patient))
		return strings.Contains(strings.Join(st.Waiting, "\n"), "status on "+st.Sequencer+" lists them")
	})
}

func TestAllCopiesWaitsForTheCommitsOfASecondHead(t *testing.T) {
	t.Parallel()
	f := newFleet(t, 1, 5)
	f.load(20)
	f.awaitAllCopies()
	// The station hears of a root that was settled apart, with a commit that it can't get.
	s, far := f.stations[0], history.Tip{Writer: record.Writer{1}, Seq: 1, Hash: chunk.Hash{1}}
	apart := history.NewRoot(5, chunk.Hash{}, must(history.Root{}.AdvanceLog(patient, s.store, s.store, []history.Tip{far})))
	must(link.Call[map[int]any, any](patient, s.node, link.Target{ID: s.self.ID()}, link.Method{Name: "ping"}, map[int]any{1: chunk.Hash{}, 2: []history.Root{apart}, 15: nil}))
	var st Status
	eventually(t, "it held its share of both roots", func() bool {
		st = must(s.Status(patient))
		return st.Replicated && strings.Contains(strings.Join(st.Waiting, "\n"), "waiting to be merged")
	})
	if st.AllCopies {
		t.Error("all is said to have its copies, while a settled commit has none")
	}
}

func TestAStationFetchesAgainWhatItHasCollectedIfAnotherRootHasIt(t *testing.T) {
	t.Parallel()
	f := newFleet(t, 2, 5)
	coordinator, other := f.stations[0], f.stations[1]
	f.load(20)
	f.awaitAllCopies()
	old := coordinator.workingStation().Head()
	segment := must(prolly.Segments(patient, coordinator.store, old.Top, nil))[0].Hash
	coordinator.rewrite(20, 1)
	eventually(t, "the old segment was collected", func() bool {
		must(other.workingStation().Custody().Collect(patient, brief, 1))
		return !other.store.Has(segment)
	})
	f.awaitAllCopies()

	late := history.NewRoot(old.Bits, old.Top, coordinator.workingStation().Head().Log)
	f.nameUntold(late)
	if !other.store.Has(segment) {
		t.Error("all is said to have its copies, while a segment of a retained root is on one station")
	}
}
