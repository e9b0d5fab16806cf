package tidewater

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"tidewater/internal/model/history"
	"tidewater/internal/store/chunk"
	"tidewater/internal/store/prolly"
	"tidewater/test/testnet"
)

func TestOldRootsGoUnlessTaggedOnAnyPeer(t *testing.T) {
	t.Parallel()
	const n = 150
	f := newFleet(t, 4, 5)
	f.load(n)
	writer, tagger, stale := f.join("boat"), f.join("boat"), f.join("reader")
	first := stale.sync().Root
	tagged := writer.rewrite(n, 1)
	must(tagger.Tag(patient, "cited", tagged))
	want := writer.all(tagged)
	commit := writer.commit(put(n))
	plain := writer.rewrite(n, 2)
	head := writer.rewrite(n, 3)
	wantHead := writer.all(head)

	f.stations[1].collect()
	if f.stations[1].hasGivenUp(plain) {
		t.Fatal("a root was collected within the retention period")
	}
	f.reopen(Options{Retention: brief})
	f.awaitCollected(plain, first)
	fresh := f.join("reader")
	if !fresh.isCollected(plain) || !stale.isCollected("") {
		t.Fatal("a read of a collected root did not say so")
	}
	fresh.shows(tagged, want)
	fresh.shows(head, wantHead)
	if got := fresh.all(commit); len(got) != n+1 {
		t.Fatalf("a commit on the tagged root has %d records", len(got))
	}
	for _, p := range []*testPeer{f.join("reader"), f.stations[0]} {
		if h := must(p.History(patient, idOf(0), head)); len(h.Changes) != 4 || h.Truncated {
			t.Fatalf("with older roots collected, a record's history has %d of its 4 edits", len(h.Changes))
		}
	}
	if log := must(fresh.Log(patient, "", 0)); len(log) != 5 {
		t.Fatalf("%d of 5 commits are left", len(log))
	}

	check(t, tagger.Untag(patient, "cited"))
	f.awaitCollected(tagged)
}

func TestACommitOnACollectedRootStillSettles(t *testing.T) {
	t.Parallel()
	const n = 100
	f := newFleet(t, 1, 5)
	f.load(n)
	station, boat := f.stations[0], f.join("boat")
	must(boat.Keep(patient, west))
	base := boat.sync().Root
	boat.commit(patch(0, `"note":"made at sea"`))
	for generation := range 4 {
		station.rewrite(n, generation+1)
	}
	before := must(station.Status(patient)).DiskBytes
	f.reopen(Options{Retention: brief})
	eventually(t, "the disk was freed", func() bool { return station.collect().DiskBytes < before*2/3 && station.isCollected(base) })
	boat.sync()
	if doc := must(station.Get(patient, idOf(0), boat.sync().Root)).Doc; !strings.Contains(string(doc), "made at sea") {
		t.Fatalf("the edit is missing from %s", doc)
	}
	boat.answers(Query{Filter: west}, station, "")
}

func TestABoatsCacheIsBoundedAndSparesWhatItNeedsOffline(t *testing.T) {
	t.Parallel()
	const n, cache = 2000, 4 << 10
	f := newFleet(t, 1, 7)
	f.load(n)
	boat := f.join("boat")
	must(boat.Keep(patient, west))
	must(boat.Keep(patient, east))
	const pinned = 17                        // in the east
	cached := []int{10, 231, 452, 670, 1311} // in neither area
	boat.commit(patch(pinned, `"note":1`))
	must(boat.Release(patient, &east))
	for _, i := range cached {
		boat.commit(patch(i, `"note":2`))
	}
	boat.commit(put(n))
	wantWest := must(boat.ask(patient, Query{Filter: west}))
	boat.all("")
	must(boat.Verify(patient, "", VerifyOptions{}))
	full := boat.collect().DiskBytes

	f.cutOff(true)
	if _, err := boat.ask(hasty, Query{}); err != nil {
		t.Fatalf("a collection emptied a cache that had room: %v", err)
	}
	boat.reopen(Options{CacheBytes: cache})
	if left := boat.collect().DiskBytes; left > full/2 {
		t.Fatalf("%d of %d bytes are left", left, full)
	}
	boat.reopen(Options{})
	if got, err := boat.ask(hasty, Query{Filter: west}); err != nil || !slices.Equal(got, wantWest) {
		t.Fatalf("the kept area gave %d of %d records: %v", len(got), len(wantWest), err)
	}
	for _, i := range append(cached, pinned, n) {
		must(boat.Get(hasty, idOf(i), ""))
	}
	if _, err := boat.ask(hasty, Query{}); err == nil {
		t.Fatal("nothing was evicted")
	}
	f.cutOff(false)
	boat.answers(Query{}, f.stations[0], boat.sync().Root)
}

func TestAStationDropsWhatIsNotItsShareOnlyOnceTheCustodiansHaveIt(t *testing.T) {
	t.Parallel()
	const n = 300
	f := newFleet(t, 1, 4)
	f.load(n)
	founder, small := f.stations[0], Options{Retention: brief, CacheBytes: 1}
	want := founder.all("")
	founder.reopen(small)
	all := founder.keptChunks()

	// These are on the roster, and take most of the custody, but fetch nothing.
	for range 4 {
		f.stations = append(f.stations, f.join("station"))
	}
	for _, s := range f.stations[1:] {
		s.gate = &gate{Listener: testnet.Listen()}
		check(t, s.gate.Close())
		check(t, s.enlist(s.addr(), ""))
		check(t, s.spreadRoster(patient))
	}
	if _, err := founder.Collect(hasty); err == nil {
		t.Fatal("a station collected without hearing from the witnesses")
	}
	founder.gate.setShut(true) // it can ask them, but they can't fetch from it
	for _, s := range f.stations[1:] {
		s.reopen(small)
	}
	founder.collect()
	for _, s := range f.stations[1:] {
		check(t, s.Close())
	}
	founder.shows("", want)

	// Custody goes by the stations' random ids, so the founder's share is three fifths only on average.
	var foreign int64
	for _, seg := range must(prolly.Segments(patient, founder.store, founder.workingStation().Head().Top, nil)) {
		if !founder.workingStation().Custody().InCustody(seg.Anchor) {
			check(t, prolly.Walk(patient, founder.store, []prolly.Subtree{seg}, nil, nil, func(prolly.Subtree, *prolly.Node) error { foreign++; return nil }))
		}
	}
	if foreign == 0 {
		t.Fatal("the founder is a custodian of every segment")
	}
	f.reopen(small)
	eventually(t, "the founder handed the rest back", func() bool { return founder.keptChunks() <= all-foreign })
	f.drop(f.stations[1])
	f.drop(f.stations[1])
	f.stations[1].shows("", want)
}

func TestCollectionIsSafeBesideRoundsAndQueries(t *testing.T) {
	t.Parallel()
	const n, rounds = 120, 6
	f := newFleet(t, 4, 6)
	f.load(n)
	small := Options{Retention: brief, CacheBytes: 1}
	f.reopen(small)
	boats := []*testPeer{f.join("boat"), f.join("boat")}
	for _, b := range boats {
		b.reopen(small)
		must(b.Keep(patient, west))
	}
	ctx, stop := context.WithCancel(patient)
	var collectors, writers sync.WaitGroup
	for _, p := range slices.Concat(f.stations, boats) {
		collectors.Go(func() {
			for ; ctx.Err() == nil; time.Sleep(150 * time.Millisecond) {
				_, _ = p.Collect(ctx) // what counts is what is left
			}
		})
	}
	for i, b := range boats {
		writers.Go(func() {
			for round := range rounds {
				edits := patch(20*round%n+i, fmt.Sprintf(`"round":%d`, round)) + "\n" + put(n+2*round+i)
				must(b.Commit(patient, strings.NewReader(edits), CommitOptions{}))
				must(b.Sync(patient, SyncOptions{}))
				must(b.ask(patient, Query{Filter: west}))
				must(f.stations[round%4].ask(patient, Query{Filter: east}))
			}
		})
	}
	writers.Wait()
	stop()
	collectors.Wait()
	f.awaitAllCopies()
	want := f.stations[0].all(boats[0].sync().Root)
	if len(want) != n+2*rounds {
		t.Fatalf("%d records are left", len(want))
	}
	for _, s := range f.stations {
		s.collect()
		if s.metric(t, "tidewater_rebuilds_total")+s.metric(t, "tidewater_replays_total") > 0 || s.metric(t, "tidewater_store_damaged_total") > 0 {
			t.Fatal("a collection dropped something that had to be rebuilt")
		}
	}
	f.drop(f.stations[0])
	f.drop(f.stations[0])
	f.stations[0].shows("", want)
}

func TestATagThatComesTooLateIsReported(t *testing.T) {
	t.Parallel()
	f := newFleet(t, 2, 5)
	f.load(20)
	boat, writer := f.join("boat"), f.join("boat")
	old := boat.sync().Root
	f.cutOff(true)
	must(boat.Tag(hasty, "at-sea", old))
	f.cutOff(false)
	writer.sync()
	writer.rewrite(20, 1)
	f.reopen(Options{Retention: brief})
	f.awaitCollected(old)

	if late := boat.syncWith(f.stations[0].addr()).LateTags; !slices.Equal(late, []string{"at-sea"}) {
		t.Errorf("sync calls %q late", late)
	}
	must(boat.Tag(patient, "in-time", ""))
	if _, err := boat.Tag(patient, "again", old); !errors.Is(err, ErrCollected) {
		t.Errorf("tagging the root again gave %v", err)
	}
	check(t, boat.Untag(patient, "again"))
	boat.restart()
	if waiting := must(boat.Status(patient)).Waiting; len(waiting) != 1 || !strings.Contains(waiting[0], `"at-sea" came too late`) {
		t.Errorf("status says %q", waiting)
	}
	if check(t, boat.Untag(patient, "at-sea")); len(boat.sync().LateTags) > 0 {
		t.Error("a tag that was deleted is still late")
	}
}

// lastHeadAt says when a root was last a head. A time ahead retains it with no grace for its chunks.
func (p *testPeer) lastHeadAt(root chunk.Hash, at time.Time) {
	var b chunk.Batch
	history.Names{Store: p.store}.Set(&b, history.Named{Hash: root, Version: history.Settled(root), Time: at.Unix()})
	check(p.t, p.store.Apply(&b))
}

func (p *testPeer) collectWith(retention time.Duration) chunk.CollectStats {
	return must(p.workingStation().Custody().Collect(patient, retention, 1))
}

func TestACollectionDoesNotWalkTheRootsThatAnEarlierOneHas(t *testing.T) {
	t.Parallel()
	const n, roots = 200, 12
	f := newFleet(t, 1, 4)
	f.load(n)
	s, want := f.stations[0], map[string][]string{}
	for generation := range roots {
		root := s.rewrite(n, generation+1)
		want[root] = s.all(root)
	}
	f.awaitAllCopies()
	for root := range want {
		s.lastHeadAt(must(chunk.ParseHash(root)), time.Now().Add(time.Hour))
	}
	reads := func() int64 {
		before := s.store.Stats().ChunksRead
		s.collectWith(brief)
		return s.store.Stats().ChunksRead - before
	}
	if first, later := reads(), min(reads(), reads()); later > first/3 {
		t.Errorf("the first collection read %d chunks, and a later one %d", first, later)
	}
	for root, records := range want {
		s.shows(root, records)
		top := must(history.LoadRoot(patient, s.store, must(chunk.ParseHash(root)))).Top
		if slices.ContainsFunc(must(prolly.Segments(patient, s.store, top, nil)), func(seg prolly.Subtree) bool {
			return !s.workingStation().Custody().HoldsWhole(seg.Hash)
		}) {
			t.Fatal("a segment of a retained root has lost its mark")
		}
	}
}

func TestWhatACollectionRemembersExpiresWithItsRoots(t *testing.T) {
	t.Parallel()
	const n = 200
	f := newFleet(t, 1, 4)
	f.load(n)
	s := f.stations[0]
	for generation := range 4 {
		s.rewrite(n, generation+1)
	}
	want, all := s.all(""), s.collectWith(time.Hour).Kept
	eventually(t, "the old roots were dropped", func() bool { return s.collectWith(brief).Kept < all/3 })
	s.shows("", want)
}

func TestLaterCollectionsStillKeepWhatTheCustodiansLack(t *testing.T) {
	t.Parallel()
	f := newFleet(t, 4, 4)
	f.load(10)
	f.awaitAllCopies()
	s := f.stations[0]
	custody := s.workingStation().Custody()
	s.gate.setShut(true) // it can ask the others, but they can't fetch from it
	// retain names a root of one segment that is not this station's to keep.
	retain := func(name string) (chunk.Chunk, prolly.Subtree) {
		leaf := prolly.EncodeLeaf([][]byte{[]byte("x1")}, [][]byte{[]byte(name)})
		segment := prolly.Subtree{Anchor: []byte("x"), Hash: leaf.Hash, Count: 1, Kind: prolly.Leaf}
		for custody.InCustody(segment.Anchor) {
			segment.Anchor = append(segment.Anchor, 0)
		}
		head := s.workingStation().Head()
		root := history.NewRoot(head.Bits, must(prolly.EditTop(patient, s.store, s.store, chunk.Hash{}, []prolly.Subtree{segment})), head.Log)
		check(t, s.store.Put(root.Chunk(), chunk.Chunk{}))
		s.lastHeadAt(root.Hash, time.Now().Add(time.Hour))
		return leaf, segment
	}
	survives := func(leaf chunk.Chunk) bool {
		for range 3 {
			time.Sleep(2 * brief)
			s.collectWith(brief)
		}
		return s.store.Has(leaf.Hash)
	}

	leaf, _ := retain("early")
	check(t, s.store.Put(leaf, chunk.Chunk{}))
	if !survives(leaf) {
		t.Error("the only copy of an unmarked segment was dropped")
	}
	leaf, segment := retain("late")
	s.collectWith(brief)
	check(t, s.store.Put(leaf, chunk.Chunk{}))
	check(t, custody.MarkWhole([]prolly.Subtree{segment}))
	if !survives(leaf) {
		t.Error("the only copy of a segment that came after its root was dropped")
	}
}

// retainSegment names a root that has only one segment, and was last a head at some time.
func (p *testPeer) retainSegment(segment prolly.Subtree, at time.Time) {
	head := p.workingStation().Head()
	root := history.NewRoot(head.Bits, must(prolly.EditTop(patient, p.store, p.store, chunk.Hash{}, []prolly.Subtree{segment})), head.Log)
	check(p.t, p.store.Put(root.Chunk(), chunk.Chunk{}))
	p.lastHeadAt(root.Hash, at)
}

// Once the keys before it are deleted, a leaf of one station's segment can be the first segment of its range, which is another's.
func TestASegmentThatWasPartOfAnExpiredOneIsKeptForItsCustodians(t *testing.T) {
	t.Parallel()
	f := newFleet(t, 4, 4)
	f.load(10)
	f.awaitAllCopies()
	s := f.stations[0]
	custody := s.workingStation().Custody()
	s.gate.setShut(true) // it can ask the others, but they can't fetch from it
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

	s.retainSegment(foreign, time.Now().Add(time.Hour))
	s.collectWith(time.Hour)
	for _, c := range []chunk.Chunk{first, second, inner} {
		check(t, s.store.Put(c, chunk.Chunk{}))
	}
	check(t, custody.MarkWhole([]prolly.Subtree{own}))
	s.retainSegment(own, time.Now().Add(-time.Minute))
	s.collectWith(time.Hour)
	check(t, custody.MarkWhole([]prolly.Subtree{foreign})) // as a replay would
	marked := time.Now()
	eventually(t, "the mark was old", func() bool { return s.db.BusySince().After(marked.Add(100 * brief)) })
	eventually(t, "the expired segment was dropped", func() bool { s.collectWith(brief); return !s.store.Has(first.Hash) })
	if !s.store.Has(second.Hash) || !custody.HoldsWhole(second.Hash) {
		t.Error("the only copy of a segment of a retained root was dropped")
	}
}

// A repair builds nothing that another station holds, so however long it searches, the others collect as if it were idle.
func TestARepairHoldsUpNoOtherStationsCollection(t *testing.T) {
	t.Parallel()
	f := newFleet(t, 2, 4)
	f.load(10)
	f.awaitAllCopies()
	searcher, s := f.stations[0], f.stations[1]
	s.gate.setShut(true) // it can ask the other, but the other can't fetch from it
	searcher.retainSegment(prolly.Subtree{Anchor: []byte("x"), Hash: chunk.Hash{1}, Count: 1, Kind: prolly.Leaf}, time.Now().Add(time.Hour))
	searcher.workingStation().Custody().Damaged()
	stray := chunk.New([]byte("nothing names this"))
	eventually(t, "a chunk that was put during a search was dropped during the same search", func() bool {
		began := searcher.db.BusySince()
		check(t, s.store.Put(stray, chunk.Chunk{}))
		time.Sleep(2 * brief)
		s.collectWith(brief)
		return !s.store.Has(stray.Hash) && searcher.db.BusySince().Equal(began)
	})
}

func TestASegmentThatIsDamagedAfterItsRootGotATimeIsMendedAndKept(t *testing.T) {
	t.Parallel()
	f := newFleet(t, 2, 6)
	f.load(300)
	other, s := f.stations[0], f.stations[1]
	old := must(chunk.ParseHash(other.rewrite(300, 1)))
	want := other.all(old.String())
	other.rewrite(300, 2)
	f.awaitAllCopies()
	s.lastHeadAt(old, time.Now().Add(time.Hour))
	s.collectWith(brief)

	doomed := map[chunk.Hash]bool{}
	for _, seg := range must(prolly.Segments(patient, s.store, must(history.LoadRoot(patient, s.store, old)).Top, nil)) {
		doomed[seg.Hash] = true
	}
	s.corrupt(doomed)
	for h := range doomed {
		_, _ = chunk.GetOne(patient, s.store, h)
	}
	if s.store.Losses() == 0 {
		t.Fatal("nothing is damaged")
	}
	eventually(t, "it was mended between collections", func() bool {
		_, err := s.workingStation().Custody().Collect(patient, brief, 1)
		return err == nil && s.workingStation().Custody().Whole()
	})
	s.collectWith(brief)
	f.drop(other)
	s.shows(old.String(), want)
	if s.metric(t, "tidewater_rebuilds_total")+s.metric(t, "tidewater_replays_total") > 0 {
		t.Error("part of the root had to be made again")
	}
}

func TestAHistoryThatEndsAtCollectedRootsIsAPart(t *testing.T) {
	t.Parallel()
	f := newFleet(t, 1, 10)
	f.load(1)
	station := f.stations[0]
	old := station.rewrite(1, 1)
	station.rewrite(1, 2)
	edits := make([]string, 250_000) // more than a history searches
	for i := range edits {
		edits[i] = fmt.Sprintf(`{"op":"put","doc":{"occurrenceID":"x%d"}}`, i)
	}
	station.commit(edits...)
	station.sync()
	f.reopen(Options{Retention: brief})
	f.awaitCollected(old)
	if h, err := f.stations[0].History(patient, idOf(0), ""); !errors.Is(err, ErrPartial) || !h.Truncated || len(h.Changes) == 0 {
		t.Errorf("%d of 3 edits came with %v; truncated: %v", len(h.Changes), err, h.Truncated)
	}
}
