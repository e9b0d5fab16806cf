package tags_test

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	. "tidewater"
	"tidewater/internal/model/history"
	"tidewater/internal/peer/roster"
	"tidewater/internal/store/chunk"
	"tidewater/internal/store/prolly"
	. "tidewater/test/harness"
	"tidewater/test/testnet"
)

func TestOldRootsGoUnlessTaggedOnAnyPeer(t *testing.T) {
	t.Parallel()
	const n = 150
	f := NewFleet(t, 4, 5)
	f.Load(n)
	writer, tagger, stale := f.Join("boat"), f.Join("boat"), f.Join("reader")
	first := stale.MustSync().Root
	tagged := writer.Rewrite(n, 1)
	Must(tagger.Tag(Patient, "cited", tagged))
	want := writer.All(tagged)
	commit := writer.MustCommit(Put(n))
	plain := writer.Rewrite(n, 2)
	head := writer.Rewrite(n, 3)
	wantHead := writer.All(head)

	f.Stations[1].MustCollect()
	if f.Stations[1].HasGivenUp(plain) {
		t.Fatal("a root was collected within the retention period")
	}
	f.Reopen(Options{Retention: Brief})
	f.AwaitCollected(plain, first)
	fresh := f.Join("reader")
	if !fresh.IsCollected(plain) || !stale.IsCollected("") {
		t.Fatal("a read of a collected root did not say so")
	}
	fresh.Shows(tagged, want)
	fresh.Shows(head, wantHead)
	if got := fresh.All(commit); len(got) != n+1 {
		t.Fatalf("a commit on the tagged root has %d records", len(got))
	}
	for _, p := range []*TestPeer{f.Join("reader"), f.Stations[0]} {
		if h := Must(p.History(Patient, IDOf(0), head)); len(h.Changes) != 4 || h.Truncated {
			t.Fatalf("with older roots collected, a record's history has %d of its 4 edits", len(h.Changes))
		}
	}
	if log := Must(fresh.Log(Patient, "", 0)); len(log) != 5 {
		t.Fatalf("%d of 5 commits are left", len(log))
	}

	Check(t, tagger.Untag(Patient, "cited"))
	f.AwaitCollected(tagged)
}

func TestACommitOnACollectedRootStillSettles(t *testing.T) {
	t.Parallel()
	const n = 100
	f := NewFleet(t, 1, 5)
	f.Load(n)
	station, boat := f.Stations[0], f.Join("boat")
	Must(boat.Keep(Patient, West))
	base := boat.MustSync().Root
	boat.MustCommit(Patch(0, `"note":"made at sea"`))
	for generation := range 4 {
		station.Rewrite(n, generation+1)
	}
	before := Must(station.Status(Patient)).DiskBytes
	f.Reopen(Options{Retention: Brief})
	Eventually(t, "the disk was freed", func() bool { return station.MustCollect().DiskBytes < before*2/3 && station.IsCollected(base) })
	boat.MustSync()
	if doc := Must(station.Get(Patient, IDOf(0), boat.MustSync().Root)).Doc; !strings.Contains(string(doc), "made at sea") {
		t.Fatalf("the edit is missing from %s", doc)
	}
	boat.Answers(Query{Filter: West}, station, "")
}

func TestABoatsCacheIsBoundedAndSparesWhatItNeedsOffline(t *testing.T) {
	t.Parallel()
	const n, cache = 2000, 4 << 10
	f := NewFleet(t, 1, 7)
	f.Load(n)
	boat := f.Join("boat")
	Must(boat.Keep(Patient, West))
	Must(boat.Keep(Patient, East))
	const pinned = 17                        // in the east
	cached := []int{10, 231, 452, 670, 1311} // in neither area
	boat.MustCommit(Patch(pinned, `"note":1`))
	Must(boat.Release(Patient, &East))
	for _, i := range cached {
		boat.MustCommit(Patch(i, `"note":2`))
	}
	boat.MustCommit(Put(n))
	wantWest := Must(boat.Ask(Patient, Query{Filter: West}))
	boat.All("")
	Must(boat.Verify(Patient, "", VerifyOptions{}))
	full := boat.MustCollect().DiskBytes

	f.CutOff(true)
	if _, err := boat.Ask(Hasty, Query{}); err != nil {
		t.Fatalf("a collection emptied a cache that had room: %v", err)
	}
	boat.Reopen(Options{CacheBytes: cache})
	if left := boat.MustCollect().DiskBytes; left > full/2 {
		t.Fatalf("%d of %d bytes are left", left, full)
	}
	boat.Reopen(Options{})
	if got, err := boat.Ask(Hasty, Query{Filter: West}); err != nil || !slices.Equal(got, wantWest) {
		t.Fatalf("the kept area gave %d of %d records: %v", len(got), len(wantWest), err)
	}
	for _, i := range append(cached, pinned, n) {
		Must(boat.Get(Hasty, IDOf(i), ""))
	}
	if _, err := boat.Ask(Hasty, Query{}); err == nil {
		t.Fatal("nothing was evicted")
	}
	f.CutOff(false)
	boat.Answers(Query{}, f.Stations[0], boat.MustSync().Root)
}

func TestAStationDropsWhatIsNotItsShareOnlyOnceTheCustodiansHaveIt(t *testing.T) {
	t.Parallel()
	const n = 300
	f := NewFleet(t, 1, 4)
	f.Load(n)
	founder, small := f.Stations[0], Options{Retention: Brief, CacheBytes: 1}
	want := founder.All("")
	founder.Reopen(small)
	all := founder.KeptChunks()

	// These are on the roster, and take most of the custody, but fetch nothing.
	for range 4 {
		f.Stations = append(f.Stations, f.Join("station"))
	}
	for _, s := range f.Stations[1:] {
		s.Gate = &Gate{Listener: testnet.Listen()}
		Check(t, s.Gate.Close())
		Check(t, roster.Enlist(s.Core().Self, s.Core().Rosters, s.Addr(), ""))
		Check(t, roster.Spread(Patient, s.Core().Exchange))
	}
	if _, err := founder.Collect(Hasty); err == nil {
		t.Fatal("a station collected without hearing from the witnesses")
	}
	founder.Gate.SetShut(true) // it can ask them, but they can't fetch from it
	for _, s := range f.Stations[1:] {
		s.Reopen(small)
	}
	founder.MustCollect()
	for _, s := range f.Stations[1:] {
		Check(t, s.Close())
	}
	founder.Shows("", want)

	// Custody goes by the stations' random ids, so the founder's share is three fifths only on average.
	var foreign int64
	for _, seg := range Must(prolly.Segments(Patient, founder.Core().Store, founder.Core().WorkingStation().Head().Top, nil)) {
		if !founder.Core().WorkingStation().Custody().InCustody(seg.Anchor) {
			Check(t, prolly.Walk(Patient, founder.Core().Store, []prolly.Subtree{seg}, nil, nil, func(prolly.Subtree, *prolly.Node) error { foreign++; return nil }))
		}
	}
	if foreign == 0 {
		t.Fatal("the founder is a custodian of every segment")
	}
	f.Reopen(small)
	Eventually(t, "the founder handed the rest back", func() bool { return founder.KeptChunks() <= all-foreign })
	f.Drop(f.Stations[1])
	f.Drop(f.Stations[1])
	f.Stations[1].Shows("", want)
}

func TestCollectionIsSafeBesideRoundsAndQueries(t *testing.T) {
	t.Parallel()
	const n, rounds = 120, 6
	f := NewFleet(t, 4, 6)
	f.Load(n)
	small := Options{Retention: Brief, CacheBytes: 1}
	f.Reopen(small)
	boats := []*TestPeer{f.Join("boat"), f.Join("boat")}
	for _, b := range boats {
		b.Reopen(small)
		Must(b.Keep(Patient, West))
	}
	ctx, stop := context.WithCancel(Patient)
	var collectors, writers sync.WaitGroup
	for _, p := range slices.Concat(f.Stations, boats) {
		collectors.Go(func() {
			for ; ctx.Err() == nil; time.Sleep(150 * time.Millisecond) {
				_, _ = p.Collect(ctx) // what counts is what is left
			}
		})
	}
	for i, b := range boats {
		writers.Go(func() {
			for round := range rounds {
				edits := Patch(20*round%n+i, fmt.Sprintf(`"round":%d`, round)) + "\n" + Put(n+2*round+i)
				Must(b.Commit(Patient, strings.NewReader(edits), CommitOptions{}))
				Must(b.Sync(Patient, SyncOptions{}))
				Must(b.Ask(Patient, Query{Filter: West}))
				Must(f.Stations[round%4].Ask(Patient, Query{Filter: East}))
			}
		})
	}
	writers.Wait()
	stop()
	collectors.Wait()
	f.AwaitAllCopies()
	want := f.Stations[0].All(boats[0].MustSync().Root)
	if len(want) != n+2*rounds {
		t.Fatalf("%d records are left", len(want))
	}
	for _, s := range f.Stations {
		s.MustCollect()
		if s.Metric(t, "tidewater_rebuilds_total")+s.Metric(t, "tidewater_replays_total") > 0 || s.Metric(t, "tidewater_store_damaged_total") > 0 {
			t.Fatal("a collection dropped something that had to be rebuilt")
		}
	}
	f.Drop(f.Stations[0])
	f.Drop(f.Stations[0])
	f.Stations[0].Shows("", want)
}

func TestATagThatComesTooLateIsReported(t *testing.T) {
	t.Parallel()
	f := NewFleet(t, 2, 5)
	f.Load(20)
	boat, writer := f.Join("boat"), f.Join("boat")
	old := boat.MustSync().Root
	f.CutOff(true)
	Must(boat.Tag(Hasty, "at-sea", old))
	f.CutOff(false)
	writer.MustSync()
	writer.Rewrite(20, 1)
	f.Reopen(Options{Retention: Brief})
	f.AwaitCollected(old)

	if late := boat.SyncWith(f.Stations[0].Addr()).LateTags; !slices.Equal(late, []string{"at-sea"}) {
		t.Errorf("sync calls %q late", late)
	}
	Must(boat.Tag(Patient, "in-time", ""))
	if _, err := boat.Tag(Patient, "again", old); !errors.Is(err, ErrCollected) {
		t.Errorf("tagging the root again gave %v", err)
	}
	Check(t, boat.Untag(Patient, "again"))
	boat.Restart()
	if waiting := Must(boat.Status(Patient)).Waiting; len(waiting) != 1 || !strings.Contains(waiting[0], `"at-sea" came too late`) {
		t.Errorf("status says %q", waiting)
	}
	if Check(t, boat.Untag(Patient, "at-sea")); len(boat.MustSync().LateTags) > 0 {
		t.Error("a tag that was deleted is still late")
	}
}

func TestALateTagDoesNotMakeACollectedRootKnown(t *testing.T) {
	t.Parallel()
	f := NewFleet(t, 2, 5)
	f.Load(20)
	writer := f.Join("boat")
	writer.MustSync()
	writer.Rewrite(20, 1)
	old := writer.MustSync().Root
	named := Must(writer.Core().DB.Roots.Resolve(Patient, old))
	writer.Rewrite(20, 2)
	writer.MustSync()
	writer.Restart()
	f.Reopen(Options{Retention: Brief})
	f.AwaitCollected(old)

	boat := f.Join("boat")
	Check(t, boat.Core().DB.Roots.Tag("at-sea", named)) // as on a neighbour's word: it has never been this boat's head
	if late := boat.MustSync().LateTags; len(late) != 1 {
		t.Fatalf("sync calls %q late", late)
	}
	if known := Must(boat.Core().DB.Roots.Known(Patient, old)); len(known) > 0 {
		t.Errorf("the boat tells the stations that it knows %+v", known)
	}
	boat.Restart() // so that it has yet to dial
	if _, err := boat.Core().DB.Roots.Resolve(Patient, "at-sea"); !errors.Is(err, ErrCollected) {
		t.Errorf("looking the tag up gave %v", err)
	}
}

func TestACollectionDoesNotWalkTheRootsThatAnEarlierOneHas(t *testing.T) {
	t.Parallel()
	const n, roots = 200, 12
	f := NewFleet(t, 1, 4)
	f.Load(n)
	s, want := f.Stations[0], map[string][]string{}
	for generation := range roots {
		root := s.Rewrite(n, generation+1)
		want[root] = s.All(root)
	}
	f.AwaitAllCopies()
	for root := range want {
		s.LastHeadAt(Must(chunk.ParseHash(root)), time.Now().Add(time.Hour))
	}
	// The loaded root expires in the first collection, however quick all this has been, and no epoch holds what is left of it.
	now := time.Now()
	Eventually(t, "the station let its epochs go", func() bool { return s.Core().DB.BusySince().After(now) })
	s.LastHeadAt(Must(chunk.ParseHash(f.Loaded)), now.Add(-time.Hour))
	reads := func() int64 {
		before := s.Core().Store.Stats().ChunksRead
		s.CollectWith(Brief)
		return s.Core().Store.Stats().ChunksRead - before
	}
	if first, later := reads(), min(reads(), reads()); later > first/3 {
		t.Errorf("the first collection read %d chunks, and a later one %d", first, later)
	}
	for root, records := range want {
		s.Shows(root, records)
		top := Must(history.LoadRoot(Patient, s.Core().Store, Must(chunk.ParseHash(root)))).Top
		if slices.ContainsFunc(Must(prolly.Segments(Patient, s.Core().Store, top, nil)), func(seg prolly.Subtree) bool {
			return !s.Core().WorkingStation().Custody().HoldsWhole(seg.Hash)
		}) {
			t.Fatal("a segment of a retained root has lost its mark")
		}
	}
}

func TestWhatACollectionRemembersExpiresWithItsRoots(t *testing.T) {
	t.Parallel()
	const n = 200
	f := NewFleet(t, 1, 4)
	f.Load(n)
	s := f.Stations[0]
	for generation := range 4 {
		s.Rewrite(n, generation+1)
	}
	want, all := s.All(""), s.CollectWith(time.Hour).Kept
	Eventually(t, "the old roots were dropped", func() bool { return s.CollectWith(Brief).Kept < all/3 })
	s.Shows("", want)
}

func TestLaterCollectionsStillKeepWhatTheCustodiansLack(t *testing.T) {
	t.Parallel()
	f := NewFleet(t, 4, 4)
	f.Load(10)
	f.AwaitAllCopies()
	s := f.Stations[0]
	custody := s.Core().WorkingStation().Custody()
	s.Gate.SetShut(true) // it can ask the others, but they can't fetch from it
	// retain names a root of one segment that is not this station's to keep.
	retain := func(name string) (chunk.Chunk, prolly.Subtree) {
		leaf := prolly.EncodeLeaf([][]byte{[]byte("x1")}, [][]byte{[]byte(name)})
		segment := prolly.Subtree{Anchor: []byte("x"), Hash: leaf.Hash, Count: 1, Kind: prolly.Leaf}
		for custody.InCustody(segment.Anchor) {
			segment.Anchor = append(segment.Anchor, 0)
		}
		head := s.Core().WorkingStation().Head()
		root := history.NewRoot(head.Bits, Must(prolly.EditTop(Patient, s.Core().Store, s.Core().Store, chunk.Hash{}, []prolly.Subtree{segment})), head.Log)
		Check(t, s.Core().Store.Put(root.Chunk(), chunk.Chunk{}))
		s.LastHeadAt(root.Hash, time.Now().Add(time.Hour))
		return leaf, segment
	}
	survives := func(leaf chunk.Chunk) bool {
		for range 3 {
			time.Sleep(2 * Brief)
			s.CollectWith(Brief)
		}
		return s.Core().Store.Has(leaf.Hash)
	}

	leaf, _ := retain("early")
	Check(t, s.Core().Store.Put(leaf, chunk.Chunk{}))
	if !survives(leaf) {
		t.Error("the only copy of an unmarked segment was dropped")
	}
	leaf, segment := retain("late")
	s.CollectWith(Brief)
	Check(t, s.Core().Store.Put(leaf, chunk.Chunk{}))
	Check(t, custody.MarkWhole([]prolly.Subtree{segment}))
	if !survives(leaf) {
		t.Error("the only copy of a segment that came after its root was dropped")
	}
}

// Once the keys before it are deleted, a leaf of one station's segment can be the first segment of its range, which is another's.
func TestASegmentThatWasPartOfAnExpiredOneIsKeptForItsCustodians(t *testing.T) {
	t.Parallel()
	f := NewFleet(t, 4, 4)
	f.Load(10)
	f.AwaitAllCopies()
	s := f.Stations[0]
	custody := s.Core().WorkingStation().Custody()
	s.Gate.SetShut(true) // it can ask the others, but they can't fetch from it
	anchor := func(own bool) []byte {
		key := []byte("x")
		for custody.InCustody(key) != own {
			key = append(key, 0)
		}
		return key
	}
	first, second := prolly.EncodeLeaf([][]byte{[]byte("x1")}, [][]byte{{1}}), prolly.EncodeLeaf([][]byte{[]byte("x2")}, [][]byte{{2}})
	inner := prolly.EncodeInner(1, []prolly.Ref{{Key: []byte("x1"), Hash: first.Hash, Count: 1}, {Key: []byte("x2"), Hash: second.Hash, Count: 1}})
	own := prolly.Subtree{Anchor: anchor(true), Hash: inner.Hash, Count: 2, Kind: prolly.Inner}
	foreign := prolly.Subtree{Anchor: anchor(false), Hash: second.Hash, Count: 1, Kind: prolly.Leaf}

	s.RetainSegment(foreign, time.Now().Add(time.Hour))
	s.CollectWith(time.Hour)
	for _, c := range []chunk.Chunk{first, second, inner} {
		Check(t, s.Core().Store.Put(c, chunk.Chunk{}))
	}
	Check(t, custody.MarkWhole([]prolly.Subtree{own}))
	s.RetainSegment(own, time.Now().Add(-time.Minute))
	s.CollectWith(time.Hour)
	Check(t, custody.MarkWhole([]prolly.Subtree{foreign})) // as a replay would
	marked := time.Now()
	Eventually(t, "the mark was old", func() bool { return s.Core().DB.BusySince().After(marked.Add(100 * Brief)) })
	Eventually(t, "the expired segment was dropped", func() bool { s.CollectWith(Brief); return !s.Core().Store.Has(first.Hash) })
	if !s.Core().Store.Has(second.Hash) || !custody.HoldsWhole(second.Hash) {
		t.Error("the only copy of a segment of a retained root was dropped")
	}
}

// A repair builds nothing that another station holds, so however long it searches, the others collect as if it were idle.
func TestARepairHoldsUpNoOtherStationsCollection(t *testing.T) {
	t.Parallel()
	f := NewFleet(t, 2, 4)
	f.Load(10)
	f.AwaitAllCopies()
	searcher, s := f.Stations[0], f.Stations[1]
	s.Gate.SetShut(true) // it can ask the other, but the other can't fetch from it
	searcher.RetainSegment(prolly.Subtree{Anchor: []byte("x"), Hash: chunk.Hash{1}, Count: 1, Kind: prolly.Leaf}, time.Now().Add(time.Hour))
	searcher.Core().WorkingStation().Custody().Damaged()
	stray := chunk.New([]byte("nothing names this"))
	Eventually(t, "a chunk that was put during a search was dropped during the same search", func() bool {
		began := searcher.Core().DB.BusySince()
		Check(t, s.Core().Store.Put(stray, chunk.Chunk{}))
		time.Sleep(2 * Brief)
		s.CollectWith(Brief)
		return !s.Core().Store.Has(stray.Hash) && searcher.Core().DB.BusySince().Equal(began)
	})
}

func TestASegmentThatIsDamagedAfterItsRootGotATimeIsMendedAndKept(t *testing.T) {
	t.Parallel()
	f := NewFleet(t, 2, 6)
	f.Load(300)
	other, s := f.Stations[0], f.Stations[1]
	old := Must(chunk.ParseHash(other.Rewrite(300, 1)))
	want := other.All(old.String())
	other.Rewrite(300, 2)
	f.AwaitAllCopies()
	s.LastHeadAt(old, time.Now().Add(time.Hour))
	s.CollectWith(Brief)

	doomed := map[chunk.Hash]bool{}
	for _, seg := range Must(prolly.Segments(Patient, s.Core().Store, Must(history.LoadRoot(Patient, s.Core().Store, old)).Top, nil)) {
		doomed[seg.Hash] = true
	}
	s.Corrupt(doomed)
	for h := range doomed {
		_, _ = chunk.GetOne(Patient, s.Core().Store, h)
	}
	if s.Core().Store.Losses() == 0 {
		t.Fatal("nothing is damaged")
	}
	Eventually(t, "it was mended between collections", func() bool {
		_, err := s.Core().WorkingStation().Custody().Collect(Patient, Brief, 1)
		return err == nil && s.Core().WorkingStation().Custody().Whole()
	})
	s.CollectWith(Brief)
	f.Drop(other)
	s.Shows(old.String(), want)
	if s.Metric(t, "tidewater_rebuilds_total")+s.Metric(t, "tidewater_replays_total") > 0 {
		t.Error("part of the root had to be made again")
	}
}

//test:large
func TestAHistoryThatEndsAtCollectedRootsIsAPart(t *testing.T) {
	t.Parallel()
	f := NewFleet(t, 1, 10)
	f.Load(1)
	station := f.Stations[0]
	old := station.Rewrite(1, 1)
	station.Rewrite(1, 2)
	edits := make([]string, 250_000) // more than a boat searches
	for i := range edits {
		edits[i] = fmt.Sprintf(`{"op":"put","doc":{"occurrenceID":"x%d"}}`, i)
	}
	station.MustCommit(edits...)
	station.MustSync()
	disk := &BrimmingDisk{FS: vfs.Default}
	f.Reopen(OnDisk(Options{Retention: Brief}, disk))
	f.AwaitCollected(old)
	boat := f.Join("boat")
	boat.MustSync()
	disk.Full.Store(true) // so that there is no index of ids
	if h := Must(boat.History(Patient, IDOf(0), "")); len(h.Changes) != 3 {
		t.Errorf("a station's search has found %d of 3 edits", len(h.Changes))
	}
	station.Core().DB.Roots.MostSearched.Store(uint64(len(edits)))
	for _, p := range []*TestPeer{station, boat} {
		if h, err := p.History(Patient, IDOf(0), ""); !errors.Is(err, ErrPartial) || !h.Truncated || len(h.Changes) == 0 {
			t.Errorf("%d of 3 edits came with %v; truncated: %v", len(h.Changes), err, h.Truncated)
		}
	}
	disk.Full.Store(false)
	if h := Must(boat.History(Patient, IDOf(0), "")); len(h.Changes) != 3 {
		t.Errorf("the index has found %d of 3 edits", len(h.Changes))
	}
}

func TestABoatOnACollectedRootStartsNoSearchForItsOldLeaves(t *testing.T) {
	t.Parallel()
	f := NewFleet(t, 3, 6)
	f.Load(2000)
	boat := f.Join("boat")
	boat.MustSync()
	Must(boat.Keep(Patient, West))
	db := boat.Core().DB
	kept := Must(Must(db.Views.Kept())[0].Selector())
	old := Must(prolly.Segments(Patient, db.Store(), Must(db.Base(Patient, db.Head())).Top, kept))[0]
	f.Stations[0].Rewrite(2000, 1)
	f.AwaitAllCopies()
	f.Reopen(Options{Retention: Brief})
	f.AwaitCollected(f.Loaded)
	for _, s := range f.Stations {
		Eventually(t, "an old segment was gone", func() bool { s.MustCollect(); return !s.Core().Store.Has(old.Hash) })
	}
	f.AwaitAllCopies()
	served := func(method string) (n int64) {
		for _, s := range f.Stations {
			n += s.Served(method)
		}
		return n
	}
	searches := served("seek")
	root := boat.MustSync().Root
	if searches = served("seek") - searches; searches > 0 || served("recipes") == 0 {
		t.Errorf("%d orders for recipes have led to %d searches", served("recipes"), searches)
	}
	f.CutOff(true)
	boat.Answers(Query{Filter: West}, f.Stations[0], root)
}
