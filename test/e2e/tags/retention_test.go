package tags_test

import (
	"context"
	"errors"
	"fmt"
	"os"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	. "tidewater"
	"tidewater/internal/db/head"
	"tidewater/internal/model/history"
	"tidewater/internal/net/exchange"
	"tidewater/internal/net/link"
	"tidewater/internal/net/member"
	"tidewater/internal/store/chunk"
	. "tidewater/test/harness"
	"tidewater/test/knownbug"
)

func TestRootsAndTagsOutliveEveryStationThatHadThem(t *testing.T) {
	t.Parallel()
	const n = 60
	f := NewFleet(t, 1, 4)
	f.Load(n)
	founder, boat, want := f.Stations[0], f.Join("boat"), map[string][]string{}
	for i := range 8 {
		boat.MustCommit(Patch(7*i, `"count":1`))
		root, name := boat.MustSync().Root, fmt.Sprint("paper-", i)
		if i%2 == 0 {
			Must(boat.ShareTag(Patient, name, root))
			root = name
		}
		want[root] = founder.All(root)
	}
	Stop(boat)
	for range 3 {
		f.Stations = append(f.Stations, f.Join("station").MustServe(ServeOptions{ManualSync: true}))
	}
	f.AwaitAllCopies()
	heir := f.Join("station")
	founder.Reopen(founder.Options(), founder.Wipe)
	f.AwaitAllCopies()
	heir.MustServe(ServeOptions{ManualSync: true})
	for _, s := range slices.Clone(f.Stations) {
		Eventually(t, "the heir was listed", func() bool { _, ok := s.Core().Rosters.Roster().Station(heir.Core().Self.ID()); return ok })
		Check(t, s.Retire(Patient, ""))
		f.Drop(s)
	}
	for root, records := range want {
		heir.Shows(root, records)
	}
}

func TestAnEmptyDiskCountsNeitherForACollectionNorForAClaim(t *testing.T) {
	t.Parallel()
	f := NewFleet(t, 3, 5)
	f.Load(20)
	a, b, c, boat := f.Stations[0], f.Stations[1], f.Stations[2], f.Join("boat")
	a.Rewrite(20, 1)
	f.AwaitCheckpoint()
	boat.MustSync()
	Stop(c)
	Must(boat.Tag(Patient, "paper", f.Loaded))
	isClaimed := func() bool {
		boat.Core().Tags.Claim(Patient)
		_, differ, _ := boat.Core().Tags.Unclaimed()
		return !differ
	}
	Eventually(t, "the claim was accepted", isClaimed)

	Stop(a)
	b.Reopen(b.Options(), b.Wipe)
	c.Reopen(c.Options())
	c.LastHeadAt(Must(chunk.ParseHash(f.Loaded)), time.Now().Add(-2*DefaultRetention))
	for range 3 {
		if _, err := c.Collect(Patient); !errors.Is(err, ErrUnreachable) || c.HasGivenUp(f.Loaded) {
			t.Fatalf("a station collected without hearing from any that has the claim: %v", err)
		}
	}
	if Must(boat.Tag(Patient, "later", "")); isClaimed() {
		t.Error("a station that has not caught up made up the majority for a claim")
	}
}

func TestAStationTakesBackATaggedRootThatItHasCollected(t *testing.T) {
	t.Parallel()
	f := NewFleet(t, 3, 5)
	f.Load(20)
	early, boat := f.Stations[2], f.Join("boat")
	want := early.All(f.Loaded)
	f.Stations[0].Rewrite(20, 1)
	f.AwaitAllCopies()
	Eventually(t, "one station had collected the root", func() bool { early.CollectWith(Brief); return early.HasGivenUp(f.Loaded) })
	early.Reopen(early.Options(), func() {
		Eventually(t, "the root had a shared tag", func() bool { _, err := boat.ShareTag(Patient, "paper", f.Loaded); return err == nil })
	})
	f.AwaitAllCopies()
	if early.HasGivenUp(f.Loaded) {
		t.Fatal("all_copies is true, but a station has the tagged root marked as collected")
	}
	Stop(f.Stations[0], f.Stations[1], boat)
	early.Shows("paper", want)
}

func TestARefillRetainsARootThatOneStationHasCollectedAndAnotherHasNot(t *testing.T) {
	t.Parallel()
	f := NewFleet(t, 3, 5)
	f.Load(20)
	keeper, early, refilled := f.Stations[0], f.Stations[1], f.Stations[2]
	keeper.Rewrite(20, 1)
	f.AwaitCheckpoint()
	early.NoteAsGivenUp(f.Loaded)
	Stop(keeper)
	refilled.Reopen(refilled.Options(), refilled.Wipe)
	Eventually(t, "the refill had heard that the root was collected", func() bool { return refilled.HasGivenUp(f.Loaded) })
	Start(keeper)
	f.AwaitAllCopies()
	if refilled.HasGivenUp(f.Loaded) {
		t.Error("the first report counted for more than that of the station which retains the root")
	}
}

// copyWithATag copies the folder of a boat that has tagged an old root. retentionPasses makes that root old again.
func copyWithATag(t *testing.T) (f *Fleet, boat, twin *TestPeer, retentionPasses func()) {
	f = NewFleet(t, 1, 5)
	f.Load(20)
	station := f.Stations[0]
	boat, twin = f.Join("boat"), f.Join("boat")
	Must(boat.Tag(Patient, "paper", f.Loaded))
	station.Rewrite(20, 1)
	f.AwaitCheckpoint()
	now := time.Now() // an epoch holds its base until the sequencer's next tick, and only the tag is to hold it here
	Eventually(t, "the station let its epochs go", func() bool { return station.Core().DB.BuildingSince().After(now) })
	boat.Reopen(Options{}, func() {
		twin.Reopen(Options{}, func() { Check(t, errors.Join(os.RemoveAll(twin.Dir), os.CopyFS(twin.Dir, os.DirFS(boat.Dir)))) })
	})
	retentionPasses = func() { station.LastHeadAt(Must(chunk.ParseHash(f.Loaded)), time.Now().Add(-2*DefaultRetention)) }
	retentionPasses()
	return f, boat, twin, retentionPasses
}

func TestATagThatACopyRemovesHoldsWhileTheOriginalIsAway(t *testing.T) {
	t.Parallel()
	f, boat, twin, retentionPasses := copyWithATag(t)
	Check(t, twin.Untag(Patient, "paper"))
	retentionPasses()
	if f.Stations[0].MustCollect(); f.Stations[0].HasGivenUp(f.Loaded) {
		t.Error("the root was collected, although the original still has the tag")
	}
	Check(t, boat.Untag(Patient, "paper"))
	Eventually(t, "the root went with the original's tag", func() bool {
		retentionPasses()
		f.Stations[0].MustCollect()
		return f.Stations[0].HasGivenUp(f.Loaded)
	})
}

func TestATagThatTheOriginalRemovesHoldsForACopyThatHasCalled(t *testing.T) {
	t.Parallel()
	f, boat, twin, retentionPasses := copyWithATag(t)
	twin.MustSync()
	Check(t, boat.Untag(Patient, "paper"))
	retentionPasses()
	if f.Stations[0].MustCollect(); f.Stations[0].HasGivenUp(f.Loaded) {
		t.Error("the root was collected, although the copy still has the tag")
	}
}

func TestACopyThatHasNeverCalledSaysThatItsTagsAreNotClaimed(t *testing.T) {
	t.Parallel()
	_, boat, twin, _ := copyWithATag(t)
	warns := func(p *TestPeer) bool {
		return strings.Contains(strings.Join(Must(p.Status(Patient)).Waiting, "\n"), "tags")
	}
	if warns(boat) || !warns(twin) {
		t.Errorf("the original warns: %v, and the copy: %v", warns(boat), warns(twin))
	}
	if twin.MustSync(); warns(twin) {
		t.Error("the copy still warns after a sync")
	}
}

// See journal/limits-of-recovery.md.
func TestKnownBugATagLapsesForACopyThatHasNeverCalled(t *testing.T) {
	t.Parallel()
	knownbug.Expect(t, "the copy still has the tag", func(t *testing.T) {
		f, boat, _, retentionPasses := copyWithATag(t)
		Check(t, boat.Untag(Patient, "paper"))
		retentionPasses()
		if f.Stations[0].MustCollect(); f.Stations[0].HasGivenUp(f.Loaded) {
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
		Check(t, twin.Untag(Patient, "paper"))
		station := f.Stations[0]
		if station.MustCollect(); station.HasGivenUp(f.Loaded) {
			t.Error("the root went before the other folder could say that it still has the tag")
		}
		boat.MustSync()
		retentionPasses()
		if station.MustCollect(); station.HasGivenUp(f.Loaded) {
			t.Error("the root went although the other folder has synced since")
		}
	}
}

func TestARootThatTheStationsHaveCollectedIsReadFromABoatThatHoldsIt(t *testing.T) {
	t.Parallel()
	f := NewFleet(t, 1, 5)
	f.Load(20)
	station, reader := f.Stations[0], f.Join("reader")
	boat := f.Join("boat").MustServe(ServeOptions{ManualSync: true})
	boat.MustSync()
	Must(boat.Keep(Patient, Filter{}))
	station.Rewrite(20, 1)
	Eventually(t, "the root was collected", func() bool { station.CollectWith(Brief); return station.HasGivenUp(f.Loaded) })
	for _, root := range []string{f.Loaded, boat.MustCommit(Put(20))} {
		for _, p := range []*TestPeer{station, reader} {
			Eventually(t, "the root was read", func() bool {
				got, err := p.Ask(Patient, Query{Root: root})
				return err == nil && slices.Equal(got, boat.All(root))
			})
		}
	}
}

func TestARootThatTheStationsHaveCollectedIsReadFromAReadersCache(t *testing.T) {
	t.Parallel()
	f := NewFleet(t, 1, 5)
	f.Load(20)
	station := f.Stations[0]
	station.Rewrite(20, 1)
	reader := f.Join("reader").MustServe(ServeOptions{ManualSync: true})
	want := Must(reader.Ask(Patient, Query{Root: f.Loaded, Scan: true}))
	Eventually(t, "the root was collected", func() bool { station.CollectWith(Brief); return station.HasGivenUp(f.Loaded) })
	for _, p := range []*TestPeer{reader, station} {
		Eventually(t, "the root was read", func() bool {
			got, err := p.Ask(Patient, Query{Root: f.Loaded, Scan: true})
			return err == nil && slices.Equal(got, want)
		})
	}
}

func TestARootIsNotCalledCollectedWhileAStationMayRetainIt(t *testing.T) {
	t.Parallel()
	f := NewFleet(t, 2, 5)
	f.Load(20)
	keeper, early, boat := f.Stations[0], f.Stations[1], f.Join("boat")
	want := keeper.All(f.Loaded)
	boat.Rewrite(20, 1)
	f.AwaitCheckpoint()
	early.NoteAsGivenUp(f.Loaded)
	boat.NoteAsGivenUp(f.Loaded)
	if got, err := early.Ask(Patient, Query{Root: f.Loaded}); err != nil || !slices.Equal(got, want) {
		t.Errorf("with a station in reach that retains the root, another says: %v", err)
	}
	isOutOfReach := func(who string, p *TestPeer) {
		if _, err := p.Ask(Hasty, Query{Root: f.Loaded}); !errors.Is(err, ErrUnreachable) {
			t.Errorf("%s says: %v", who, err)
		}
	}
	Stop(keeper)
	isOutOfReach("the station that is left", early)
	isOutOfReach("a boat in port", boat)
	Stop(early)
	isOutOfReach("a boat at sea", boat)
}

func TestARefillThatRestartsStillTakesBackAMarkThatItHasCopied(t *testing.T) {
	t.Parallel()
	f := NewFleet(t, 3, 5)
	f.Load(20)
	keeper, early, refilled := f.Stations[0], f.Stations[1], f.Stations[2]
	keeper.Rewrite(20, 1)
	f.AwaitCheckpoint()
	early.NoteAsGivenUp(f.Loaded)
	Stop(keeper)
	refilled.Reopen(refilled.Options(), refilled.Wipe)
	Eventually(t, "the refill had heard that the root was collected", func() bool { return refilled.HasGivenUp(f.Loaded) })
	refilled.Reopen(refilled.Options())
	Start(keeper)
	f.AwaitAllCopies()
	if refilled.HasGivenUp(f.Loaded) {
		t.Error("the first report counted for more than that of the station which retains the root")
	}
}

func TestARootThatIsTaggedWhileTheOthersAreAskedIsNotGivenUp(t *testing.T) {
	t.Parallel()
	f := NewFleet(t, 3, 4)
	f.Load(10)
	f.AwaitAllCopies()
	keeper, others, boat := f.Stations[0], f.Stations[1:], f.Join("boat")
	var root chunk.Hash
	made, tagged := make(chan struct{}), make(chan struct{})
	tag := sync.OnceFunc(func() {
		defer close(tagged)
		answer, err := link.Call[exchange.Claim, exchange.ClaimAnswer](Patient, boat.Core().Node, link.Target{ID: keeper.Core().Self.ID()}, exchange.ClaimMethod,
			exchange.Claim{Tags: map[string][]chunk.Hash{"paper": {root}}})
		if len(answer.Late) > 0 {
			t.Errorf("the tag came too late: %v", err)
		}
	})
	for _, s := range others {
		link.HandleCall(s.Core().Node, link.Method{Name: "locate"}, func(context.Context, member.Member, any) ([]history.Named, error) {
			<-made
			tag() // the station gives the root up on these very answers
			return []history.Named{{Hash: root, Version: history.Settled(root), Collected: true}}, nil
		})
	}
	root = keeper.RetainWhatOthersHaveCollected(others)
	close(made)
	Eventually(t, "the root was tagged", func() bool { return !isOpen(tagged) })
	Eventually(t, "a repair had dealt with the root", func() bool {
		_, err := keeper.Repair(Hasty)
		return err == nil || strings.Contains(err.Error(), "rebuild root "+root.Short())
	})
	if keeper.HasGivenUp(root.String()) {
		t.Error("the root was given up after its tag had been accepted")
	}
}

func TestAStationDoesNotVouchForARootThatARunningCollectionMayStillDrop(t *testing.T) {
	t.Parallel()
	const n = 600 // some 75 segments of records, so that no station has them all in its custody
	f := NewFleet(t, 4, 3)
	f.Load(n)
	s, boat := f.Stations[3], f.Join("boat")
	want := f.Stations[0].All(f.Loaded)
	head := f.Stations[0].Rewrite(n, 1)
	f.AwaitCheckpoint()
	s.All(head) // so that its collection asks the others about their segments
	s.LastHeadAt(Must(chunk.ParseHash(f.Loaded)), time.Now().Add(-2*DefaultRetention))
	asked, answer, ended := make(chan struct{}), make(chan struct{}), make(chan struct{})
	tell := sync.OnceFunc(func() { close(asked) })
	for _, other := range f.Stations[:3] {
		other.Core().Node.Handle(link.Method{Name: "holds"}, func(ctx context.Context, stream *link.Stream) error {
			if stream.Peer().ID == s.Core().Self.ID() && s.HasGivenUp(f.Loaded) {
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
			_, _ = s.Core().WorkingStation().Custody().Collect(Patient, Brief, 1)
		}
	}()
	Eventually(t, "a collection had let the root expire", func() bool { return !isOpen(asked) })
	Eventually(t, "the root had a shared tag", func() bool { _, err := boat.ShareTag(Patient, "paper", f.Loaded); return err == nil })
	Eventually(t, "the station had taken it back", func() bool { return !s.HasGivenUp(f.Loaded) })
	for range 2 {
		_, _ = s.Repair(Patient)
	}
	if Must(s.Status(Patient)).Replicated && isOpen(ended) {
		t.Error("the station says that it holds its share, although its collection is about to drop some")
	}
	close(answer)
	<-ended
	Eventually(t, "it held its share", func() bool { return Must(s.Status(Patient)).Replicated })
	s.Shows("paper", want)
}

func isOpen(c <-chan struct{}) bool {
	select {
	case <-c:
		return false
	default:
		return true
	}
}

// One folder stands in turn for an image of its disk, and for the original.
func TestTag_OutlastsItsRemovalByAnImageOnceBothHaveCalled(t *testing.T) {
	t.Parallel()
	if head.VolatileDir() == "" {
		t.Skip("this system can't tell boots apart")
	}
	f, boat, _, retentionPasses := copyWithATag(t)
	boot := func(meanwhile func()) {
		claims, _, err := boat.Core().DB.Roots.TagClaims()
		Check(t, err)
		for id := range claims {
			Check(t, os.RemoveAll(head.TagNotePath(id)))
		}
		boat.Reopen(Options{}, meanwhile)
		boat.MustSync()
	}
	var toImage func()
	boot(func() { toImage = boat.Image() })
	boot(toImage)
	Check(t, boat.Untag(Patient, "paper"))
	retentionPasses()
	if f.Stations[0].MustCollect(); f.Stations[0].HasGivenUp(f.Loaded) {
		t.Error("the root was collected, although the original still has the tag")
	}
}

func TestKnownBugADiskImageRemovesItsOriginalsTag(t *testing.T) {
	t.Parallel()
	knownbug.Expect(t, "the original still has the tag", func(t *testing.T) {
		f, boat, _, retentionPasses := copyWithATag(t)
		var backToOriginal func()
		boat.Reopen(Options{}, func() { backToOriginal = boat.Image() })
		Check(t, boat.Untag(Patient, "paper"))
		boat.Reopen(Options{}, backToOriginal)
		retentionPasses()
		if f.Stations[0].MustCollect(); f.Stations[0].HasGivenUp(Must(boat.Status(Patient)).Tags["paper"]) {
			t.Error("the root was collected, although the original still has the tag")
		}
	})
}
