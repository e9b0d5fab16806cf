package tidewater

import (
	"context"
	"errors"
	"fmt"
	"os"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"tidewater/internal/model/history"
	"tidewater/internal/net/exchange"
	"tidewater/internal/net/link"
	"tidewater/internal/net/member"
	"tidewater/internal/station/custody"
	"tidewater/internal/store/chunk"
	"tidewater/test/knownbug"
)

// These tests do what all_copies and retire permit, the moment that they permit it.

// retainAlone gives one station an old root that no other has heard of. It has no segment of its own.
func (p *testPeer) retainAlone(treeOf string, at time.Time) string {
	head := p.workingStation().Head()
	root := history.NewRoot(head.Bits, must(history.LoadRoot(patient, p.store, must(chunk.ParseHash(treeOf)))).Top, head.Log)
	check(p.t, p.store.Put(root.Chunk(), chunk.Chunk{}))
	p.lastHeadAt(root.Hash, at)
	return root.Hash.String()
}

// recordAlone gives the founder a name and a used token that no other station has. It returns a check for both.
func (f *fleet) recordAlone(n byte) (has func(*testPeer) bool) {
	founder := f.stations[0]
	boat := must(member.Redeem(must(founder.self.Invite(member.Boat))))
	invite := boat.Member().Invite
	must(founder.directory.SetName(invite, fmt.Sprint("Skua ", n)))
	must(founder.workingStation().Custody().Redeem(custody.Redemption{Member: boat.Member(), Credential: boat.Credential()}))
	return func(s *testPeer) bool {
		return s.directory.Name(invite) != "" && slices.ContainsFunc(must(custody.Joined(s.store)), func(m member.Member) bool { return m.Invite == invite })
	}
}

func TestRetireHandsOnRootsThatHaveNoSegmentOfTheirOwn(t *testing.T) {
	t.Parallel()
	f := newFleet(t, 2, 5)
	f.load(20)
	founder, heir := f.stations[0], f.stations[1]
	want, middle := founder.all(f.loaded), founder.rewrite(20, 1)
	wantMiddle := founder.all(middle)
	founder.rewrite(20, 2)
	f.awaitAllCopies()
	old := founder.retainAlone(f.loaded, time.Now().Add(-time.Hour))
	heir.noteAsGivenUp(middle) // as if its clock were fast
	check(t, founder.Retire(patient, ""))
	stop(founder)
	for root, want := range map[string][]string{old: want, middle: wantMiddle} {
		if got := must(heir.ask(WithTimeout(patient, 20*time.Second), Query{Root: root})); !slices.Equal(got, want) || heir.hasGivenUp(root) {
			t.Errorf("root %s has %d of its %d records", root, len(got), len(want))
		}
	}
}

func TestRetireDoesNotEndWhileTheHeirLacksARecord(t *testing.T) {
	t.Parallel()
	f := newFleet(t, 2, 5)
	f.load(20)
	f.awaitAllCopies()
	founder := f.stations[0]
	founder.node.Handle(link.Method{Name: "stock"}, func(context.Context, *link.Stream) error { return errors.New("not now") })
	has := f.recordAlone(1)
	if err := founder.Retire(WithTimeout(patient, 5*time.Second), ""); !errors.Is(err, ErrUnreachable) && !has(f.stations[1]) {
		t.Errorf("the heir lacks a used token, and retire ended with: %v", err)
	}
}

func TestAllCopiesAndRetireWaitForNamesAndUsedTokens(t *testing.T) {
	t.Parallel()
	f := newFleet(t, 3, 5)
	f.load(20)
	f.awaitAllCopies()
	founder := f.stations[0]
	for n, step := range []struct {
		what string
		do   func()
	}{
		{"all_copies", func() {
			eventually(t, "all had its copies", func() bool { return must(founder.Status(patient)).AllCopies })
		}},
		{"verify", func() { must(founder.Verify(patient, "", VerifyOptions{AllCopies: true})) }},
		{"retire", func() { check(t, founder.Retire(patient, "")) }},
	} {
		has := f.recordAlone(byte(n + 1))
		if step.do(); !has(f.stations[1]) || !has(f.stations[2]) {
			t.Errorf("%s said that all is safe, but a station lacks a name or a used token", step.what)
		}
	}
}

func TestAllCopiesWaitsForTheRootsOfAStationThatAnInventoryMissed(t *testing.T) {
	t.Parallel()
	f := newFleet(t, 3, 5)
	f.load(20)
	founder, other := f.stations[0], f.stations[1]
	founder.rewrite(20, 1)
	f.awaitAllCopies()
	founder.node.Handle(link.Method{Name: "stock"}, func(context.Context, *link.Stream) error { return errors.New("not now") })
	alone := founder.retainAlone(f.loaded, time.Now().Add(time.Hour))
	other.workingStation().Custody().Damaged()
	eventually(t, "the station had checked its share", func() bool { return must(other.Status(patient)).Replicated })
	if must(other.Status(patient)).AllCopies {
		t.Fatal("all_copies is true, although a root is on one station")
	}
	founder.reopen(founder.options())
	f.awaitAllCopies()
	if len(must(other.db.Known(patient, alone))) == 0 {
		t.Error("the station never heard of the root")
	}
}

func TestAllCopiesDoesNotWaitForARetiredStationWhoseConnectionLingers(t *testing.T) {
	t.Parallel()
	f := newFleet(t, 3, 5)
	f.load(20)
	gone := f.stations[2]
	f.stations = f.stations[:2]
	check(t, gone.Retire(patient, ""))
	gone.workingStation().Close()
	gone.node.Handle(link.Method{Name: "stock"}, func(context.Context, *link.Stream) error { return errors.New("switched off") })
	f.stations[0].workingStation().Custody().Damaged()
	f.awaitAllCopies()
}

func TestRootsAndTagsOutliveEveryStationThatHadThem(t *testing.T) {
	t.Parallel()
	const n = 60
	f := newFleet(t, 1, 4)
	f.load(n)
	founder, boat, want := f.stations[0], f.join("boat"), map[string][]string{}
	for i := range 8 {
		boat.commit(patch(7*i, `"count":1`))
		root, name := boat.sync().Root, fmt.Sprint("paper-", i)
		if i%2 == 0 {
			must(boat.ShareTag(patient, name, root))
			root = name
		}
		want[root] = founder.all(root)
	}
	stop(boat)
	for range 3 {
		f.stations = append(f.stations, f.join("station").serve(ServeOptions{ManualSync: true}))
	}
	f.awaitAllCopies()
	heir := f.join("station")
	founder.reopen(founder.options(), founder.wipe)
	f.awaitAllCopies()
	heir.serve(ServeOptions{ManualSync: true})
	for _, s := range slices.Clone(f.stations) {
		eventually(t, "the heir was listed", func() bool { _, ok := s.rosters.Roster().Station(heir.self.ID()); return ok })
		check(t, s.Retire(patient, ""))
		f.drop(s)
	}
	for root, records := range want {
		heir.shows(root, records)
	}
}

func TestACommitThatCannotSettleIsHandedOn(t *testing.T) {
	t.Parallel()
	f := newFleet(t, 3, 5)
	boat, leaving := f.join("boat"), f.stations[2]
	boat.commit(put(0)) // which never comes ashore
	boat.lastRun()
	boat.commit(put(1))
	run := boat.lastRun()
	f.leaveWith(leaving, boat, run)
	check(t, leaving.Retire(patient, ""))
	f.drop(leaving)
	for _, s := range f.stations {
		if !s.holdsRun(run) || must(s.Status(patient)).Unsettled != 1 {
			t.Error("a custodian lacks the commit, or is not trying to settle it")
		}
	}
}

func TestAnEmptyDiskCountsNeitherForACollectionNorForAClaim(t *testing.T) {
	t.Parallel()
	f := newFleet(t, 3, 5)
	f.load(20)
	a, b, c, boat := f.stations[0], f.stations[1], f.stations[2], f.join("boat")
	a.rewrite(20, 1)
	f.awaitCheckpoint()
	boat.sync()
	stop(c)
	must(boat.Tag(patient, "paper", f.loaded))
	isClaimed := func() bool { boat.claimTags(patient); _, differ, _ := boat.unclaimed(); return !differ }
	eventually(t, "the claim was accepted", isClaimed)

	stop(a)
	b.reopen(b.options(), b.wipe)
	c.reopen(c.options())
	c.lastHeadAt(must(chunk.ParseHash(f.loaded)), time.Now().Add(-2*DefaultRetention))
	for range 3 {
		if _, err := c.Collect(patient); !errors.Is(err, ErrUnreachable) || c.hasGivenUp(f.loaded) {
			t.Fatalf("a station collected without hearing from any that has the claim: %v", err)
		}
	}
	if must(boat.Tag(patient, "later", "")); isClaimed() {
		t.Error("a station that has not caught up made up the majority for a claim")
	}
}

func TestAStationTakesBackATaggedRootThatItHasCollected(t *testing.T) {
	t.Parallel()
	f := newFleet(t, 3, 5)
	f.load(20)
	early, boat := f.stations[2], f.join("boat")
	want := early.all(f.loaded)
	f.stations[0].rewrite(20, 1)
	f.awaitAllCopies()
	eventually(t, "one station had collected the root", func() bool { early.collectWith(brief); return early.hasGivenUp(f.loaded) })
	early.reopen(early.options(), func() {
		eventually(t, "the root had a shared tag", func() bool { _, err := boat.ShareTag(patient, "paper", f.loaded); return err == nil })
	})
	f.awaitAllCopies()
	if early.hasGivenUp(f.loaded) {
		t.Fatal("all_copies is true, but a station has the tagged root marked as collected")
	}
	stop(f.stations[0], f.stations[1], boat)
	early.shows("paper", want)
}

func TestARefillRetainsARootThatOneStationHasCollectedAndAnotherHasNot(t *testing.T) {
	t.Parallel()
	f := newFleet(t, 3, 5)
	f.load(20)
	keeper, early, refilled := f.stations[0], f.stations[1], f.stations[2]
	keeper.rewrite(20, 1)
	f.awaitCheckpoint()
	early.noteAsGivenUp(f.loaded)
	stop(keeper)
	refilled.reopen(refilled.options(), refilled.wipe)
	eventually(t, "the refill had heard that the root was collected", func() bool { return refilled.hasGivenUp(f.loaded) })
	start(keeper)
	f.awaitAllCopies()
	if refilled.hasGivenUp(f.loaded) {
		t.Error("the first report counted for more than that of the station which retains the root")
	}
}

// copyWithATag copies the folder of a boat that has tagged an old root. retentionPasses makes that root old again.
func copyWithATag(t *testing.T) (f *fleet, boat, twin *testPeer, retentionPasses func()) {
	f = newFleet(t, 1, 5)
	f.load(20)
	station := f.stations[0]
	boat, twin = f.join("boat"), f.join("boat")
	must(boat.Tag(patient, "paper", f.loaded))
	station.rewrite(20, 1)
	f.awaitCheckpoint()
	boat.reopen(Options{}, func() {
		twin.reopen(Options{}, func() { check(t, errors.Join(os.RemoveAll(twin.dir), os.CopyFS(twin.dir, os.DirFS(boat.dir)))) })
	})
	retentionPasses = func() { station.lastHeadAt(must(chunk.ParseHash(f.loaded)), time.Now().Add(-2*DefaultRetention)) }
	retentionPasses()
	return f, boat, twin, retentionPasses
}

func TestATagThatACopyRemovesHoldsWhileTheOriginalIsAway(t *testing.T) {
	t.Parallel()
	f, boat, twin, retentionPasses := copyWithATag(t)
	check(t, twin.Untag(patient, "paper"))
	retentionPasses()
	if f.stations[0].collect(); f.stations[0].hasGivenUp(f.loaded) {
		t.Error("the root was collected, although the original still has the tag")
	}
	check(t, boat.Untag(patient, "paper"))
	eventually(t, "the root went with the original's tag", func() bool {
		retentionPasses()
		f.stations[0].collect()
		return f.stations[0].hasGivenUp(f.loaded)
	})
}

func TestATagThatTheOriginalRemovesHoldsForACopyThatHasCalled(t *testing.T) {
	t.Parallel()
	f, boat, twin, retentionPasses := copyWithATag(t)
	twin.sync()
	check(t, boat.Untag(patient, "paper"))
	retentionPasses()
	if f.stations[0].collect(); f.stations[0].hasGivenUp(f.loaded) {
		t.Error("the root was collected, although the copy still has the tag")
	}
}

func TestKnownBugATagLapsesForACopyThatHasNeverCalled(t *testing.T) {
	t.Parallel()
	knownbug.Expect(t, "the copy still has the tag", func(t *testing.T) {
		f, boat, _, retentionPasses := copyWithATag(t)
		check(t, boat.Untag(patient, "paper"))
		retentionPasses()
		if f.stations[0].collect(); f.stations[0].hasGivenUp(f.loaded) {
			t.Error("the root was collected, although the copy still has the tag")
		}
	})
}

func TestATagThatACopyOfTheFolderRemovesStillHoldsItsRoot(t *testing.T) {
	t.Parallel()
	for _, swapped := range []bool{false, true} {
		f, boat, twin, retentionPasses := copyWithATag(t)
		if swapped {
			boat, twin = twin, boat
		}
		check(t, twin.Untag(patient, "paper"))
		station := f.stations[0]
		if station.collect(); station.hasGivenUp(f.loaded) {
			t.Error("the root went before the other folder could say that it still has the tag")
		}
		boat.sync()
		retentionPasses()
		if station.collect(); station.hasGivenUp(f.loaded) {
			t.Error("the root went although the other folder has synced since")
		}
	}
}

func TestARootThatTheStationsHaveCollectedIsReadFromABoatThatHoldsIt(t *testing.T) {
	t.Parallel()
	f := newFleet(t, 1, 5)
	f.load(20)
	station, reader := f.stations[0], f.join("reader")
	boat := f.join("boat").serve(ServeOptions{ManualSync: true})
	boat.sync()
	must(boat.Keep(patient, Filter{}))
	station.rewrite(20, 1)
	eventually(t, "the root was collected", func() bool { station.collectWith(brief); return station.hasGivenUp(f.loaded) })
	for _, root := range []string{f.loaded, boat.commit(put(20))} {
		for _, p := range []*testPeer{station, reader} {
			eventually(t, "the root was read", func() bool {
				got, err := p.ask(patient, Query{Root: root})
				return err == nil && slices.Equal(got, boat.all(root))
			})
		}
	}
}

func TestARootThatTheStationsHaveCollectedIsReadFromAReadersCache(t *testing.T) {
	t.Parallel()
	f := newFleet(t, 1, 5)
	f.load(20)
	station := f.stations[0]
	station.rewrite(20, 1)
	reader := f.join("reader").serve(ServeOptions{ManualSync: true})
	want := must(reader.ask(patient, Query{Root: f.loaded, Scan: true}))
	eventually(t, "the root was collected", func() bool { station.collectWith(brief); return station.hasGivenUp(f.loaded) })
	for _, p := range []*testPeer{reader, station} {
		eventually(t, "the root was read", func() bool {
			got, err := p.ask(patient, Query{Root: f.loaded, Scan: true})
			return err == nil && slices.Equal(got, want)
		})
	}
}

func TestARootIsNotCalledCollectedWhileAStationMayRetainIt(t *testing.T) {
	t.Parallel()
	f := newFleet(t, 2, 5)
	f.load(20)
	keeper, early, boat := f.stations[0], f.stations[1], f.join("boat")
	want := keeper.all(f.loaded)
	boat.rewrite(20, 1)
	f.awaitCheckpoint()
	early.noteAsGivenUp(f.loaded)
	boat.noteAsGivenUp(f.loaded)
	if got, err := early.ask(patient, Query{Root: f.loaded}); err != nil || !slices.Equal(got, want) {
		t.Errorf("with a station in reach that retains the root, another says: %v", err)
	}
	isOutOfReach := func(who string, p *testPeer) {
		if _, err := p.ask(hasty, Query{Root: f.loaded}); !errors.Is(err, ErrUnreachable) {
			t.Errorf("%s says: %v", who, err)
		}
	}
	stop(keeper)
	isOutOfReach("the station that is left", early)
	isOutOfReach("a boat in port", boat)
	stop(early)
	isOutOfReach("a boat at sea", boat)
}

func TestARefillThatRestartsStillTakesBackAMarkThatItHasCopied(t *testing.T) {
	t.Parallel()
	f := newFleet(t, 3, 5)
	f.load(20)
	keeper, early, refilled := f.stations[0], f.stations[1], f.stations[2]
	keeper.rewrite(20, 1)
	f.awaitCheckpoint()
	early.noteAsGivenUp(f.loaded)
	stop(keeper)
	refilled.reopen(refilled.options(), refilled.wipe)
	eventually(t, "the refill had heard that the root was collected", func() bool { return refilled.hasGivenUp(f.loaded) })
	refilled.reopen(refilled.options())
	start(keeper)
	f.awaitAllCopies()
	if refilled.hasGivenUp(f.loaded) {
		t.Error("the first report counted for more than that of the station which retains the root")
	}
}

func TestARootThatIsTaggedWhileTheOthersAreAskedIsNotGivenUp(t *testing.T) {
	t.Parallel()
	f := newFleet(t, 3, 4)
	f.load(10)
	f.awaitAllCopies()
	keeper, others, boat := f.stations[0], f.stations[1:], f.join("boat")
	var root chunk.Hash
	made, tagged := make(chan struct{}), make(chan struct{})
	tag := sync.OnceFunc(func() {
		defer close(tagged)
		answer, err := link.Call[exchange.Claim, exchange.ClaimAnswer](patient, boat.node, link.Target{ID: keeper.self.ID()}, exchange.ClaimMethod,
			exchange.Claim{Tags: map[string][]chunk.Hash{"paper": {root}}})
		if len(answer.Late) > 0 {
			t.Errorf("the tag came too late: %v", err)
		}
	})
	for _, s := range others {
		var calls atomic.Int32
		link.HandleCall(s.node, link.Method{Name: "locate"}, func(context.Context, member.Member, any) ([]history.Named, error) {
			if <-made; calls.Add(1) > 1 { // the first is to see whether the root is worth a search
				tag()
			}
			return []history.Named{{Hash: root, Version: history.Settled(root), Collected: true}}, nil
		})
	}
	root = keeper.retainWhatOthersHaveCollected(others)
	close(made)
	eventually(t, "the root was tagged", func() bool { return !isOpen(tagged) })
	eventually(t, "a repair had dealt with the root", func() bool {
		_, err := keeper.Repair(hasty)
		return err == nil || strings.Contains(err.Error(), "rebuild root "+root.Short())
	})
	if keeper.hasGivenUp(root.String()) {
		t.Error("the root was given up after its tag had been accepted")
	}
}

func TestAStationDoesNotVouchForARootThatARunningCollectionMayStillDrop(t *testing.T) {
	t.Parallel()
	const n = 600 // some 75 segments of records, so that no station has them all in its custody
	f := newFleet(t, 4, 3)
	f.load(n)
	s, boat := f.stations[3], f.join("boat")
	want := f.stations[0].all(f.loaded)
	head := f.stations[0].rewrite(n, 1)
	f.awaitCheckpoint()
	s.all(head) // so that its collection asks the others about their segments
	s.lastHeadAt(must(chunk.ParseHash(f.loaded)), time.Now().Add(-2*DefaultRetention))
	asked, answer, ended := make(chan struct{}), make(chan struct{}), make(chan struct{})
	tell := sync.OnceFunc(func() { close(asked) })
	for _, other := range f.stations[:3] {
		other.node.Handle(link.Method{Name: "holds"}, func(ctx context.Context, stream *link.Stream) error {
			if stream.Peer().ID == s.self.ID() && s.hasGivenUp(f.loaded) {
				tell()
				select {
				case <-answer:
				case <-ctx.Done():
				}
			}
			return errors.New("not now")
		})
	}
	go func() {
		defer close(ended)
		for isOpen(asked) && t.Context().Err() == nil {
			_, _ = s.workingStation().Custody().Collect(patient, brief, 1)
		}
	}()
	eventually(t, "a collection had let the root expire", func() bool { return !isOpen(asked) })
	eventually(t, "the root had a shared tag", func() bool { _, err := boat.ShareTag(patient, "paper", f.loaded); return err == nil })
	eventually(t, "the station had taken it back", func() bool { return !s.hasGivenUp(f.loaded) })
	for range 2 {
		_, _ = s.Repair(patient)
	}
	if must(s.Status(patient)).Replicated && isOpen(ended) {
		t.Error("the station says that it holds its share, although its collection is about to drop some")
	}
	close(answer)
	<-ended
	eventually(t, "it held its share", func() bool { return must(s.Status(patient)).Replicated })
	s.shows("paper", want)
}

func isOpen(c <-chan struct{}) bool {
	select {
	case <-c:
		return false
	default:
		return true
	}
}

func TestInALargeFleetAllCopiesWaitsForRootsThatNoWitnessKnows(t *testing.T) {
	t.Parallel()
	f := newFleet(t, member.SmallFleet+2, 5)
	f.load(20)
	f.stations[0].rewrite(20, 1)
	f.awaitAllCopies()
	witnesses := f.stations[0].rosters.Roster().Witnesses()
	apart := f.stations[slices.IndexFunc(f.stations, func(s *testPeer) bool { return !slices.Contains(witnesses, s.self.ID()) })]
	apart.all(f.loaded)
	alone := apart.retainAlone(f.loaded, time.Now()) // as if it had settled that while it was cut off
	apart.reopen(apart.options())
	f.awaitAllCopies()
	for i, s := range f.stations {
		if len(must(s.db.Known(patient, alone))) == 0 {
			t.Fatalf("all_copies is true, but station %d has not heard of a root", i)
		}
	}
}

func TestInALargeFleetAllCopiesWaitsForRootsThatWitnessesGotByCatchingUp(t *testing.T) {
	t.Parallel()
	f := newFleet(t, member.SmallFleet+2, 5)
	f.load(20)
	f.stations[0].rewrite(20, 1)
	f.awaitAllCopies()
	witnesses := f.stations[0].rosters.Roster().Witnesses()
	isWitness := func(s *testPeer) bool { return slices.Contains(witnesses, s.self.ID()) }
	apart := f.stations[slices.IndexFunc(f.stations, func(s *testPeer) bool { return !isWitness(s) })]
	apart.all(f.loaded)
	alone := apart.retainAlone(f.loaded, time.Now().Add(-time.Hour))
	for _, s := range f.stations {
		if isWitness(s) {
			eventually(t, "a witness caught up", func() bool { return s.workingStation().Custody().Pull(patient, apart.self.ID()) == nil })
		}
	}
	apart.reopen(apart.options())
	f.awaitAllCopies()
	for i, s := range f.stations {
		if len(must(s.db.Known(patient, alone))) == 0 {
			t.Fatalf("all_copies is true, but station %d has not heard of a root", i)
		}
	}
}

func TestAllCopiesWaitsForATaggedRootThatOneStationKnows(t *testing.T) {
	t.Parallel()
	f := newFleet(t, 2, 5)
	f.load(20)
	founder, other := f.stations[0], f.stations[1]
	founder.rewrite(20, 1)
	f.awaitAllCopies()
	alone := founder.retainAlone(f.loaded, time.Now().Add(-time.Hour))
	must(founder.Tag(patient, "mine", alone))
	f.awaitAllCopies()
	if len(must(other.db.Known(patient, alone))) == 0 {
		t.Error("all_copies is true, but a station has not heard of a tagged root")
	}
}
