package repair_test

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	. "tidewater"
	"tidewater/internal/base/op"
	"tidewater/internal/model/history"
	"tidewater/internal/model/index"
	"tidewater/internal/net/exchange"
	"tidewater/internal/net/link"
	"tidewater/internal/net/member"
	"tidewater/internal/store/chunk"
	"tidewater/internal/store/prolly"
	. "tidewater/test/harness"
)

// hoard makes some stations keep what they build from all other stations' copiers and repair passes, until they restart or are released.
// Those wait, as they would for one that is busy.
func hoard(f *Fleet, hoarders ...*TestPeer) (release func()) {
	var released atomic.Bool
	for _, s := range f.Stations {
		s.Core().WorkingStation().Custody().WaitForCopier()
	}
	for _, p := range hoarders {
		p.Core().Node.Handle(link.Method{Name: "copy"}, func(ctx context.Context, stream *link.Stream) error {
			for op.Sleep(ctx, time.Second) == nil && !released.Load() && stream.Send([]any{nil, nil}) == nil {
			}
			return errors.New("no")
		})
	}
	return func() {
		for _, p := range hoarders {
			p.Core().WorkingStation().Custody().Copier.Serve()
		}
		released.Store(true)
	}
}

func holdersOf(f *Fleet, seg prolly.Subtree) []*TestPeer {
	return slices.DeleteFunc(slices.Clone(f.Stations), func(s *TestPeer) bool { return !s.Core().Store.Has(seg.Hash) })
}

// holdAlone returns the segments of some roots that two builders have, one of each side, and no other station.
func holdAlone(f *Fleet, builders []*TestPeer, roots ...string) (segments []prolly.Subtree) {
	for _, root := range roots {
		for _, seg := range segmentsOf(builders[0], root) {
			if !slices.ContainsFunc(f.Stations, func(s *TestPeer) bool { return s.Core().Store.Has(seg.Hash) != slices.Contains(builders, s) }) {
				segments = append(segments, seg)
			}
		}
	}
	return segments
}

// withTwin returns a station and the one of the other side that shares the most custody with it. That goes to the end of the list.
// It is not the standby, which must remember the epochs.
func withTwin(f *Fleet, builder *TestPeer) []*TestPeer {
	shared := map[*TestPeer]int{}
	for _, seg := range segmentsOf(builder, f.Loaded) {
		if custodians := f.CustodiansOf(seg.Anchor); slices.Contains(custodians, builder) {
			for _, s := range custodians {
				shared[s]++
			}
		}
	}
	standby := builder.Core().Rosters.Roster().Succession()[1]
	across := slices.DeleteFunc(f.Across(builder), func(s *TestPeer) bool { return s.Core().Self.ID() == standby })
	twin := slices.MaxFunc(across, func(a, b *TestPeer) int { return shared[a] - shared[b] })
	f.Stations = append(slices.DeleteFunc(f.Stations, func(s *TestPeer) bool { return s == twin }), twin)
	return []*TestPeer{builder, twin}
}

// dropAll loses some stations at once, or the last would make the segments again before it stops.
func dropAll(f *Fleet, stations ...*TestPeer) {
	stopAtOnce(f, stations...)
	f.Stations = slices.DeleteFunc(slices.Clone(f.Stations), func(s *TestPeer) bool { return slices.Contains(stations, s) })
}

func stopAtOnce(f *Fleet, stations ...*TestPeer) {
	var stopping errgroup.Group
	for _, s := range stations {
		stopping.Go(s.Close)
	}
	Check(f.T, stopping.Wait())
}

// pickBuilders has a small epoch built, and returns the two stations, one of each side, that have built most of it together.
// The first is moved to a place in the list, and the second to its end. That one is not the standby, which must remember the epochs.
// Small epochs go to the custodians that are nearest to each lead. That is measured in the
// handshakes, which a busy machine slows unevenly, and two stations that share much custody may then build nothing in common.
func pickBuilders(f *Fleet, place int) (builders []*TestPeer) {
	sequencer := f.Stations[0]
	release := hoard(f, f.Stations...) // so that only its builders have a segment
	root := sequencer.Rewrite(100, 1)
	across, standby := f.Across(sequencer), sequencer.Core().Rosters.Roster().Succession()[1]
	own, most := f.Stations[place:], 0
	if place == 0 { // the sequencer keeps its place
		own = own[:1]
	}
	for _, builder := range own {
		for _, twin := range across {
			pair := []*TestPeer{builder, twin}
			if n := len(holdAlone(f, pair, root)); n > most && !slices.Contains(across, builder) && twin.Core().Self.ID() != standby {
				builders, most = pair, n
			}
		}
	}
	if release(); builders == nil {
		f.T.Fatalf("no station that could be number %d has built anything together with a twin", place)
	}
	at := slices.Index(f.Stations, builders[0])
	f.Stations[place], f.Stations[at] = f.Stations[at], f.Stations[place]
	f.Stations = append(slices.DeleteFunc(f.Stations, func(s *TestPeer) bool { return s == builders[1] }), builders[1])
	return builders
}

// uncopiedFleet returns a fleet in which two builders alone have segments of a large root and of some small ones
// after it. It also returns the builders, the checkpoint and those roots, and what each must hold.
func uncopiedFleet(t *testing.T, holder int) (f *Fleet, builders []*TestPeer, roots []string, want [][]string) {
	t.Parallel()
	f = NewFleet(t, 5, 6)
	f.Load(3000)
	f.AwaitCheckpoint() // or the next root is built where the last one was
	builders = pickBuilders(f, holder)
	f.AwaitCheckpoint()
	boat := f.Join("boat")
	Must(boat.Keep(Patient, Filter{}))
	hoard(f, builders...)
	roots, want = []string{boat.MustSync().Root}, [][]string{boat.All("")}
	for n, edits := range [][]string{Puts(3000, 14_000), {Patch(1, `"count":1`), Remove(2)}, Puts(20_000, 20_050)} {
		boat.MustCommit(edits...)
		want = append(want, boat.All("")) // from the commits aboard, and not from anything that the stations have built since
		roots = append(roots, boat.SyncWith(f.Stations[n+2].Addr()).Root)
	}
	if len(holdAlone(f, builders, roots[1:]...)) == 0 {
		t.Fatal("every segment is on a third station")
	}
	if st := Must(f.Stations[2].Status(Patient)); st.AllCopies || st.CheckpointLag == 0 {
		t.Fatalf("a station says that nothing is left to copy: %+v", st)
	}
	return f, builders, roots, want
}

// ShowsAll checks each root's documents and indexes, and that all then get their copies.
func showsAll(f *Fleet, roots []string, want [][]string) {
	f.T.Helper()
	reader := f.Stations[len(f.Stations)-1]
	for i, root := range roots {
		reader.Shows(root, want[i])
	}
	Eventually(f.T, "the checkpoint reached the head", func() bool { return f.Total("tidewater_checkpoint_lag_seconds") == 0 })
	if n := f.Total("tidewater_rebuilds_total"); n > 0 {
		f.T.Errorf("the whole atlas was rebuilt %v times", n)
	}
}

func TestALostBuildersShareIsBuiltAgainAfterItsRootsWereReturned(t *testing.T) {
	f, builders, roots, want := uncopiedFleet(t, 1)
	dropAll(f, builders...)
	showsAll(f, roots, want)
	if n := f.Total("tidewater_replays_total"); n > 0 {
		t.Errorf("%v roots were replayed, although the sequencer still had their epochs", n)
	}
}

func TestSegmentsThatAreLostWithTheSequencerAreReplayed(t *testing.T) {
	f, builders, roots, want := uncopiedFleet(t, 0)
	dropAll(f, builders...)
	f.Stations[2].MustCommit(Puts(30_000, 30_200)...) // a call that needs them waits
	f.Stations[2].MustSync()
	showsAll(f, roots, want)
	if f.Total("tidewater_replays_total") == 0 {
		t.Error("nothing was replayed")
	}
}

//test:large
func TestALargeEpochThatIsLostWithItsSequencerIsNotReplayedInFull(t *testing.T) {
	t.Parallel()
	f := NewFleet(t, 5, 6)
	f.Load(3000)
	f.AwaitAllCopies()
	boat, first := f.Join("boat"), f.Stations[0]
	Must(boat.Keep(Patient, Filter{}))
	builders := withTwin(f, first)
	hoard(f, builders...)
	boat.MustCommit(Puts(2000, 70_000)...)
	want := boat.All("")
	root := boat.SyncWith(f.Stations[1].Addr()).Root
	for _, s := range f.Stations[1:] {
		boat.SyncWith(s.Addr()) // whichever is the standby has heard of the epoch before this answer
	}
	if len(holdAlone(f, builders, root)) == 0 {
		t.Fatal("every segment is on a third station")
	}
	dropAll(f, builders...)
	showsAll(f, []string{root}, [][]string{want})
	if n := f.Total("tidewater_replays_total"); n > 0 {
		t.Errorf("its commits were replayed %v times", n)
	}
}

func TestSegmentsOfARecomputedRootAreReplayedFromTheFirstCommit(t *testing.T) {
	f, _ := NewWrongFleet(t, 5)
	// With these, the right version of the stale segment is one that no root has had.
	f.Stations[2].MustCommit(Patch(StaleSighting-1, `"count":1`), Patch(StaleSighting+1, `"count":1`))
	f.Stations[2].MustSync()
	f.AwaitAllCopies()
	hoard(f, f.Stations...)
	root := f.Stations[2].Recompute().Root
	segments := segmentsOf(f.Stations[2], root)
	uncopied := slices.IndexFunc(segments, func(seg prolly.Subtree) bool { return len(holdersOf(f, seg)) <= 2 })
	if uncopied < 0 {
		t.Fatal("every segment is on a third station")
	}
	dropAll(f, holdersOf(f, segments[uncopied])...)
	Stop(f.Stations...)
	Start(f.Stations...)
	Eventually(t, "the root was whole", func() bool { v, _ := f.Stations[0].Verify(Hasty, root, VerifyOptions{}); return v.OK })
}

// No station remembers an epoch, or who built what.
//
//test:large
func TestSegmentsAreReplayedAfterAllStationsStopAndTheirBuildersAreWiped(t *testing.T) {
	f, builders, roots, want := uncopiedFleet(t, 1)
	stopAtOnce(f, f.Stations...)
	builders[0].Wipe()
	builders[1].Wipe()
	Start(f.Stations...)
	f.AwaitAllCopies()
	showsAll(f, roots, want)
	if f.Total("tidewater_replays_total") == 0 {
		t.Error("nothing was replayed")
	}
}

func TestACollectionSparesTheCheckpoint(t *testing.T) {
	f, builders, roots, want := uncopiedFleet(t, 1)
	sequencer := f.Stations[0]
	sequencer.Reopen(Options{Retention: time.Nanosecond}) // so that no epoch in flight needs it
	expired := func(root string) bool {
		named, _, err := history.Names{Store: sequencer.Core().Store}.Get(Must(chunk.ParseHash(root)))
		return Must(named, err).Collected
	}
	alone := slices.DeleteFunc(holdAlone(f, builders, roots[len(roots)-1]), func(seg prolly.Subtree) bool {
		return !builders[0].Core().WorkingStation().Custody().HoldsWhole(seg.Hash) // it was a stand-in for a few rows
	})
	if len(alone) == 0 {
		t.Fatal("the builder has no whole segment that is not copied")
	}
	for _, retention := range []time.Duration{time.Hour, Brief, Brief} { // the nodes get times, which then run out
		for _, s := range f.Stations[:2] {
			Eventually(t, "a collection ran", func() bool {
				_, err := s.Core().WorkingStation().Custody().Collect(Patient, retention, 1)
				return err == nil
			})
		}
	}
	for _, seg := range alone {
		Check(t, prolly.Walk(Patient, f.Stations[1].Core().Store, []prolly.Subtree{seg}, nil, nil, func(prolly.Subtree, *prolly.Node) error { return nil }))
	}
	Eventually(t, "the root before the checkpoint expired", func() bool {
		sequencer.MustCollect()
		return expired(f.Loaded)
	})
	if expired(roots[0]) {
		t.Fatal("the checkpoint has expired")
	}
	sequencer.Shows(roots[0], want[0])
}

func TestACustodianIsSentOnlyWhatHasChanged(t *testing.T) {
	withEachNumberOfCopies(t, 10, checkOnlyChangesAreSent)
}

func checkOnlyChangesAreSent(t *testing.T, f *Fleet, copies float64) {
	// Only the packs count. The store's whole size includes its index, which may be saved at any moment.
	stored := func() (packs [][]byte) {
		for _, s := range f.Stations {
			var all []byte
			for _, path := range Must(filepath.Glob(filepath.Join(s.Dir, "store", "*.pack"))) {
				all = append(all, Must(os.ReadFile(path))...)
			}
			packs = append(packs, all)
		}
		return packs
	}
	before, entrusted := stored(), f.Entrusted()
	copied, fetched := f.Total("tidewater_custody_copied_segments_total"), f.Total("tidewater_custody_fetched_segments_total")
	f.Stations[0].MustCommit(Patch(1, `"count":1`))
	f.Stations[0].MustSync()
	f.AwaitAllCopies()
	if n := f.Total("tidewater_custody_copied_segments_total") - copied; n != copies*4 || f.Total("tidewater_custody_fetched_segments_total") != fetched {
		t.Errorf("%v segments were copied, not %v of each of a document's four", n, copies)
	}
	var grown []int
	unpadded := 0 // zeros fill a sector between the copies of some notes, and so take anything up to 4 KiB each time
	for i, packs := range stored() {
		added := packs[len(before[i]):]
		grown, unpadded = append(grown, len(added)), unpadded+len(bytes.ReplaceAll(added, make([]byte, 32), nil))
	}
	slices.Sort(grown)
	if most := grown[len(grown)-3:]; most[0]+most[1]+most[2] > 64<<10 || unpadded == 0 || unpadded > 52<<10 {
		t.Errorf("one edit took %d bytes on the stations, and %d in all without the padding", grown, unpadded)
	}
	if sent := f.Entrusted() - entrusted; sent > 64<<10 {
		t.Errorf("one edit had %d bytes built and copied", sent)
	}
}

// A job that lacks a lost segment asks its builder over and over. If that were progress, the job would never be given up.
func TestASourceThatHasNothingToCopyIsNoProgress(t *testing.T) {
	t.Parallel()
	f := NewFleet(t, 2, 4)
	wiped, asker := f.Stations[0], f.Stations[1]
	lost := prolly.Subtree{Anchor: []byte("x"), Hash: chunk.Hash{1}, Count: 1, Kind: prolly.Leaf}
	asker.Core().Exchange.Builders.Note([]exchange.Built{exchange.NewBuilt(wiped.Core().Self.ID(), [][]byte{lost.Anchor})})
	ctx := op.WithProgress(Patient, func(p op.Progress) { t.Errorf("nothing came, but the copy reported %+v", p) })
	asker.Core().WorkingStation().Custody().CopyNow(ctx, []prolly.Subtree{lost})
	if wiped.Served("copy") == 0 {
		t.Error("the builder was not asked")
	}
}

// A replay begins with two surveys, and replays come one after another. Each survey would wait for a silent station.
func TestASurveyForLostSegmentsAsksNoStationThatIsDown(t *testing.T) {
	t.Parallel()
	f := NewFleet(t, 5, 4)
	f.Load(500)
	f.AwaitAllCopies()
	asker, others := f.Stations[4], f.Stations[:4]
	for _, s := range f.Stations {
		s.Gate.Paused.Lock()
		defer s.Gate.Paused.Unlock()
	}
	Eventually(t, "the others were taken for down", func() bool {
		return !slices.ContainsFunc(others, func(s *TestPeer) bool { return !asker.Core().Exchange.Health.Down(s.Core().Self.ID()) })
	})
	ctx, cancel := context.WithTimeout(Patient, 4*time.Second) // a dial to a silent station lasts longer
	defer cancel()
	for range 5 {
		lost, err := asker.Core().WorkingStation().Custody().NewSurvey(nil).Lost(ctx, asker.Core().DB.Empty(), asker.Core().WorkingStation().Head())
		if err != nil || len(lost) == 0 {
			t.Fatalf("the stations that are down were asked for their segments: %v", err)
		}
	}
}

func TestACustodianIsSentOnlyWhatItLacksOfSegmentsThatJoinOrSplit(t *testing.T) {
	t.Parallel()
	const n = 8000
	f := NewFleet(t, 3, 10)
	f.Load(n)
	f.AwaitAllCopies()
	s := f.Stations[0]
	segments := func() []prolly.Subtree {
		return Must(prolly.Segments(Patient, s.Core().Store, s.Core().WorkingStation().Head().Top, nil))
	}
	// Of the records whose index entries are anchors, this one parts the two largest segments. A document's own key would stay.
	before, record, smaller := segments(), -1, uint64(0)
	for i, seg := range before[1:] {
		for r := range n {
			if size := min(before[i].Count, seg.Count); size > smaller && seg.Anchor[0] != 'd' && bytes.HasSuffix(seg.Anchor, []byte(IDOf(r))) {
				record, smaller = r, size
			}
		}
	}
	for i, edit := range []string{Remove(record), Put(record)} {
		was, fetched := f.Entrusted(), f.Total("tidewater_custody_fetched_segments_total")
		s.MustCommit(edit)
		s.MustSync()
		f.AwaitAllCopies()
		if got, want := len(segments()), len(before)-1+i; got != want {
			t.Fatalf("there are %d segments, not %d", got, want)
		}
		if sent := f.Entrusted() - was; sent > 32<<10 || f.Total("tidewater_custody_fetched_segments_total") != fetched {
			t.Errorf("edit %d had %d bytes built and copied, or left segments to a repair pass", i, sent)
		}
	}
}

func TestAFleetRebuildsWhatAReplayCannotMake(t *testing.T) {
	t.Parallel()
	f := NewFleet(t, 2, 6)
	f.Load(200)
	loaded := f.Stations[0].Core().WorkingStation().Head()
	f.Stations[0].Rewrite(200, 1)
	f.AwaitAllCopies()
	want := f.Stations[0].All("")
	// The only base that is left is wrong: it has the first commit, but none of its records.
	wrong := history.NewRoot(loaded.Bits, chunk.Hash{}, loaded.Log)
	for _, s := range f.Stations {
		names := history.Names{Store: s.Core().Store}
		named, _, err := names.Get(loaded.Hash)
		Must(s.Core().DB.GiveUp(Must(named, err)))
		Check(t, s.Core().Store.Put(wrong.Chunk(), chunk.Chunk{}))
		s.LastHeadAt(wrong.Hash, time.Unix(named.Time, 0))
	}
	for _, s := range f.Stations {
		lose(s)
	}
	Start(f.Stations...)
	Eventually(t, "it was rebuilt", func() bool { v, _ := f.Stations[0].Verify(Hasty, "", VerifyOptions{}); return v.OK })
	f.AwaitAllCopies()
	f.Stations[1].Shows("", want)
	if replays, rebuilds := f.Total("tidewater_replays_total"), f.Total("tidewater_rebuilds_total"); replays == 0 || rebuilds == 0 {
		t.Errorf("there were %v replays and %v rebuilds", replays, rebuilds)
	}
}

// A segment that splits off to another group is built where the old one was. If the builders' names are forgotten
// before it is copied, a search for its nodes would involve every station and boat, for each few segments.
//
//test:large
func TestSegmentsThatWereNotCopiedBeforeARestartAreFoundWithoutASearch(t *testing.T) {
	t.Parallel()
	f := NewFleet(t, 12, 6)
	f.Load(3000)
	f.AwaitCheckpoint()
	hoard(f, f.Stations...)
	boat := f.Join("boat")
	Must(boat.Keep(Patient, Filter{}))
	for _, seg := range segmentsOf(boat, Must(boat.Merge(Patient, []string{boat.MustCommit(Puts(3000, 6000)...)}))) {
		for _, s := range f.Stations {
			s.Core().Rosters.Homes().Pin(member.HashKey(seg.Anchor)) // so that no split stays
		}
	}
	want, root := boat.All(""), boat.MustSync().Root
	Stop(boat)
	if !slices.ContainsFunc(segmentsOf(f.Stations[0], root), func(seg prolly.Subtree) bool {
		return !slices.ContainsFunc(holdersOf(f, seg), func(s *TestPeer) bool {
			return slices.Index(s.Core().Exchange.Rosters.Roster().Rank(seg.Anchor), s.Core().Self.ID()) < member.MinCopies+2
		})
	}) {
		t.Fatal("every segment is on one of its likely holders")
	}
	Stop(f.Stations...)
	Start(f.Stations...)
	for _, s := range f.Stations {
		link.HandleCall(s.Core().Node, link.Method{Name: "seek"}, func(context.Context, member.Member, any) (bool, error) { return false, nil })
	}
	f.AwaitAllCopies()
	showsAll(f, []string{root}, [][]string{want})
}

func segmentsOf(p *TestPeer, root string) []prolly.Subtree {
	reader := p.Core().DB.Merger().Reader
	return Must(prolly.Segments(Patient, reader, Must(history.LoadRoot(Patient, reader, Must(chunk.ParseHash(root)))).Top, nil))
}

// More roots share the segment than are tried as a replay's base, and the head has replaced it.
func TestASegmentThatManyRootsShareIsReplayedFromBeforeTheOldest(t *testing.T) {
	t.Parallel()
	loseASharedSegment(t, 4)
}

// With so many segments, the roots also share the node of the top tree that lists it.
//
//test:large
func TestASegmentUnderANodeThatManyRootsShareIsReplayedFromBeforeTheOldest(t *testing.T) {
	t.Parallel()
	loseASharedSegment(t, 2)
}

func loseASharedSegment(t *testing.T, segmentBits int) {
	f := NewFleet(t, 1, segmentBits)
	f.Load(100)
	only := f.Stations[0]
	roots := []string{only.Rewrite(100, 1)}
	for n := range 70 {
		only.MustCommit(fmt.Sprintf(`{"op":"put","doc":{"occurrenceID":"z","count":%d}}`, n))
		roots = append(roots, only.MustSync().Root)
	}
	head := only.Rewrite(100, 2)
	f.AwaitAllCopies()
	want := only.All(roots[35])
	first, last := segmentsOf(only, roots[0]), segmentsOf(only, roots[70])
	lost := first[0].Hash
	isLost := func(seg prolly.Subtree) bool { return seg.Hash == lost }
	if !slices.ContainsFunc(last, isLost) || slices.ContainsFunc(segmentsOf(only, head), isLost) {
		t.Fatal("the segment is not one that only the older roots share")
	}
	only.Reopen(only.Options(), func() { only.Corrupt(map[chunk.Hash]bool{lost: true}) })
	_, _ = chunk.GetOne(Patient, only.Core().Store, lost)
	f.AwaitAllCopies()
	only.Shows(roots[35], want)
	if replays, rebuilds := f.Total("tidewater_replays_total"), f.Total("tidewater_rebuilds_total"); replays == 0 || rebuilds > 0 {
		t.Errorf("it took %v replays, and %v rebuilds from all commits", replays, rebuilds)
	}
}

// A leaf that the head shares with the checkpoint is lost. A replay from there would wait for it for over 20 s, in each pass.
func TestNoReplayStartsFromACheckpointThatHasLostTheSameLeaf(t *testing.T) {
	t.Parallel()
	f := NewFleet(t, 1, 14)
	f.Load(600)
	only := f.Stations[0]
	leavesOf := func(root history.Root) (leaves []chunk.Hash) {
		Check(t, prolly.Walk(Patient, only.Core().Store, history.Tree(root.Top), prolly.Spans{prolly.RangeSpan(byte(index.Documents))}, nil, func(s prolly.Subtree, _ *prolly.Node) error {
			if s.Kind == prolly.Leaf {
				leaves = append(leaves, s.Hash)
			}
			return nil
		}))
		return leaves
	}
	checkpoint := only.Core().WorkingStation().Head()
	only.MustCommit(Puts(600, 602)...)
	head, want := only.MustSync().Root, only.All("")
	shared := slices.DeleteFunc(leavesOf(only.Core().WorkingStation().Head()), func(h chunk.Hash) bool { return !slices.Contains(leavesOf(checkpoint), h) })
	doomed := map[chunk.Hash]bool{}
	for _, h := range shared {
		doomed[h] = true
	}
	log := Must(os.Create(filepath.Join(t.TempDir(), "log")))
	defer log.Close()
	only.Gate = nil
	only.Restart()
	var b chunk.Batch
	b.Set("station/checkpoint", history.Marshal([]chunk.Hash{checkpoint.Hash}))
	Check(t, only.Core().Store.ScanMeta("station/whole/", func(key string, _ []byte) error { b.Delete(key); return nil })) // as if it had been audited
	Check(t, errors.Join(only.Core().Store.Apply(&b), only.Core().Store.Sync()))
	only.Reopen(Options{Log: slog.New(slog.NewTextHandler(log, nil))}, func() { only.Corrupt(doomed) })

	Must(only.Repair(Patient))
	// The opening may have found them before the repair did.
	if found := int(only.Core().Store.Stats().Damaged); found < max(len(doomed), 1) {
		t.Fatalf("%d of %d leaves were found damaged", found, len(doomed))
	}
	only.Shows(head, want)
	// At rest every replay fails, and says so. The one that is due starts from the first commit.
	if asked := strings.Count(string(Must(os.ReadFile(log.Name()))), "replaying its commits failed"); asked != 1 {
		t.Errorf("%d replays were asked for", asked)
	}
}
