package tidewater

import (
	"bytes"
	"context"
	"errors"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"tidewater/internal/base/op"
	"tidewater/internal/model/history"
	"tidewater/internal/net/exchange"
	"tidewater/internal/net/link"
	"tidewater/internal/net/member"
	"tidewater/internal/store/chunk"
	"tidewater/internal/store/prolly"
)

func (f *fleet) total(metric string) (sum float64) {
	for _, s := range f.stations {
		sum += s.metric(f.t, metric)
	}
	return sum
}

// hoard makes a station keep what it builds from all other stations' copiers and repair passes, until it restarts.
// They wait for it, as they would for one that is busy.
func (p *testPeer) hoard() {
	p.node.Handle(link.Method{Name: "copy"}, func(ctx context.Context, stream *link.Stream) error {
		for op.Sleep(ctx, time.Second) == nil && stream.Send([]any{nil, nil}) == nil {
		}
		return errors.New("no")
	})
}

// holdsAlone returns the segments of some roots that no other station has.
func (f *fleet) holdsAlone(holder *testPeer, roots ...string) (segments []prolly.Subtree) {
	for _, name := range roots {
		root := must(history.LoadRoot(patient, holder.db.Merger().Reader, must(chunk.ParseHash(name))))
		for _, seg := range must(prolly.Segments(patient, holder.db.Merger().Reader, root.Top, nil)) {
			if !slices.ContainsFunc(f.stations, func(s *testPeer) bool { return s.store.Has(seg.Hash) != (s == holder) }) {
				segments = append(segments, seg)
			}
		}
	}
	return segments
}

func (f *fleet) awaitCheckpoint() {
	f.awaitAllCopies()
	eventually(f.t, "the checkpoint reached the head", func() bool { return f.total("tidewater_checkpoint_lag_seconds") == 0 })
}

// placeBuilder moves to a place in the list the first station from there on that has built part of the head since load.
// Small epochs go to the custodians that are nearest to the sequencer. That is measured in the
// handshakes, which a busy machine slows unevenly, and two stations of five may then never build anything.
func (f *fleet) placeBuilder(place int) {
	sequencer := f.stations[0]
	loaded := must(history.LoadRoot(patient, sequencer.store, must(chunk.ParseHash(f.loaded))))
	built := must(prolly.AddedSegments(patient, sequencer.store, sequencer.workingStation().Head().Top, loaded.Top, func([]byte) bool { return true }))
	rest := f.stations[place:]
	at := slices.IndexFunc(rest, func(s *testPeer) bool {
		return slices.ContainsFunc(built, func(seg prolly.Subtree) bool {
			return slices.Index(sequencer.x.Builders.Of(seg.Anchor), s.self.ID()) == 0
		})
	})
	if at < 0 || place == 0 && at > 0 {
		f.t.Fatalf("no station that could be number %d has built anything", place)
	}
	rest[0], rest[at] = rest[at], rest[0]
}

// uncopiedFleet returns a fleet in which one station alone has segments of a large root and of some small ones
// after it. It also returns the checkpoint and those roots, and what each must hold.
func uncopiedFleet(t *testing.T, holder int) (f *fleet, roots []string, want [][]string) {
	t.Parallel()
	f = newFleet(t, 5, 6)
	f.load(3000)
	f.awaitCheckpoint() // or the next root is built where the last one was
	f.stations[0].rewrite(100, 1)
	f.awaitCheckpoint()
	f.placeBuilder(holder)
	boat := f.join("boat")
	must(boat.Keep(patient, Filter{}))
	f.stations[holder].hoard()
	roots, want = []string{boat.sync().Root}, [][]string{boat.all("")}
	for n, edits := range [][]string{puts(3000, 14_000), {patch(1, `"count":1`), remove(2)}, puts(20_000, 20_050)} {
		boat.commit(edits...)
		want = append(want, boat.all("")) // from the commits aboard, and not from anything that the stations have built since
		roots = append(roots, boat.syncWith(f.stations[n+2].addr()).Root)
	}
	if len(f.holdsAlone(f.stations[holder], roots[1:]...)) == 0 {
		t.Fatal("every segment is on a second station")
	}
	if st := must(f.stations[2].Status(patient)); st.AllCopies || st.CheckpointLag == 0 {
		t.Fatalf("a station says that nothing is left to copy: %+v", st)
	}
	return f, roots, want
}

// showsAll checks each root's documents and indexes, and that all then get their copies.
func (f *fleet) showsAll(roots []string, want [][]string) {
	f.t.Helper()
	reader := f.stations[len(f.stations)-1]
	for i, root := range roots {
		reader.shows(root, want[i])
	}
	eventually(f.t, "the checkpoint reached the head", func() bool { return f.total("tidewater_checkpoint_lag_seconds") == 0 })
	if n := f.total("tidewater_rebuilds_total"); n > 0 {
		f.t.Errorf("the whole atlas was rebuilt %v times", n)
	}
}

func TestALostBuildersShareIsBuiltAgainAfterItsRootsWereReturned(t *testing.T) {
	f, roots, want := uncopiedFleet(t, 1)
	f.drop(f.stations[1])
	f.showsAll(roots, want)
	if n := f.total("tidewater_replays_total"); n > 0 {
		t.Errorf("%v roots were replayed, although the sequencer still had their epochs", n)
	}
}

func TestSegmentsThatAreLostWithTheSequencerAreReplayed(t *testing.T) {
	f, roots, want := uncopiedFleet(t, 0)
	f.drop(f.stations[0])
	f.stations[2].commit(puts(30_000, 30_200)...) // a call that needs them waits
	f.stations[2].sync()
	f.showsAll(roots, want)
	if f.total("tidewater_replays_total") == 0 {
		t.Error("nothing was replayed")
	}
}

func TestALargeEpochThatIsLostWithItsSequencerIsNotReplayedInFull(t *testing.T) {
	t.Parallel()
	f := newFleet(t, 5, 6)
	f.load(3000)
	f.awaitAllCopies()
	boat, first := f.join("boat"), f.stations[0]
	must(boat.Keep(patient, Filter{}))
	first.hoard()
	boat.commit(puts(2000, 70_000)...)
	want := boat.all("")
	root := boat.syncWith(f.stations[1].addr()).Root
	for _, s := range f.stations[1:] {
		boat.syncWith(s.addr()) // whichever is the standby has heard of the epoch before this answer
	}
	if len(f.holdsAlone(first, root)) == 0 {
		t.Fatal("every segment is on a second station")
	}
	f.drop(first)
	f.showsAll([]string{root}, [][]string{want})
	if n := f.total("tidewater_replays_total"); n > 0 {
		t.Errorf("its commits were replayed %v times", n)
	}
}

func TestSegmentsOfARecomputedRootAreReplayedFromTheFirstCommit(t *testing.T) {
	f, _ := newWrongFleet(t, 5)
	// With these, the right version of the stale segment is one that no root has had.
	f.stations[2].commit(patch(staleSighting-1, `"count":1`), patch(staleSighting+1, `"count":1`))
	f.stations[2].sync()
	f.awaitAllCopies()
	for _, s := range f.stations {
		s.hoard()
	}
	root := f.stations[2].recompute().Root
	holder := slices.IndexFunc(f.stations, func(s *testPeer) bool { return len(f.holdsAlone(s, root)) > 0 })
	if holder < 0 {
		t.Fatal("every segment is on a second station")
	}
	f.drop(f.stations[holder])
	stop(f.stations...)
	start(f.stations...)
	eventually(t, "the root was whole", func() bool { v, _ := f.stations[0].Verify(hasty, root, VerifyOptions{}); return v.OK })
}

// No station remembers an epoch, or who built what.
func TestSegmentsAreReplayedAfterAllStationsStopAndTheirBuilderIsWiped(t *testing.T) {
	f, roots, want := uncopiedFleet(t, 1)
	stop(f.stations...)
	f.stations[1].wipe()
	start(f.stations...)
	f.awaitAllCopies()
	f.showsAll(roots, want)
	if f.total("tidewater_replays_total") == 0 {
		t.Error("nothing was replayed")
	}
}

func TestACollectionSparesTheCheckpoint(t *testing.T) {
	f, roots, want := uncopiedFleet(t, 1)
	sequencer := f.stations[0]
	sequencer.reopen(Options{Retention: time.Nanosecond}) // so that no epoch in flight needs it
	expired := func(root string) bool {
		named, _, err := history.Names{Store: sequencer.store}.Get(must(chunk.ParseHash(root)))
		return must(named, err).Collected
	}
	alone := f.holdsAlone(f.stations[1], roots[len(roots)-1])
	for _, retention := range []time.Duration{time.Hour, brief, brief} { // the nodes get times, which then run out
		for _, s := range f.stations[:2] {
			eventually(t, "a collection ran", func() bool {
				_, err := s.workingStation().Custody().Collect(patient, retention, 1)
				return err == nil
			})
		}
	}
	for _, seg := range alone {
		check(t, prolly.Walk(patient, f.stations[1].store, []prolly.Subtree{seg}, nil, nil, func(prolly.Subtree, *prolly.Node) error { return nil }))
	}
	eventually(t, "the root before the checkpoint expired", func() bool {
		sequencer.collect()
		return expired(f.loaded)
	})
	if expired(roots[0]) {
		t.Fatal("the checkpoint has expired")
	}
	sequencer.shows(roots[0], want[0])
}

// entrusted returns the bytes that the stations have built or copied, even those that they had already.
func (f *fleet) entrusted() (sum int64) {
	for _, s := range f.stations {
		sum += s.workingStation().Custody().Entrusted()
	}
	return sum
}

func TestACustodianIsSentOnlyWhatHasChanged(t *testing.T) {
	t.Parallel()
	f := newFleet(t, 3, 10)
	f.load(8000)
	f.awaitAllCopies()
	// Only the packs count. The store's whole size includes its index, which may be saved at any moment.
	stored := func() (sum int64) {
		for _, s := range f.stations {
			for _, path := range must(filepath.Glob(filepath.Join(s.dir, "store", "*.pack"))) {
				sum += must(os.Stat(path)).Size()
			}
		}
		return sum
	}
	before, entrusted := stored(), f.entrusted()
	copied, fetched := f.total("tidewater_custody_copied_segments_total"), f.total("tidewater_custody_fetched_segments_total")
	f.stations[0].commit(patch(1, `"count":1`))
	f.stations[0].sync()
	f.awaitAllCopies()
	if n := f.total("tidewater_custody_copied_segments_total") - copied; n != 2*4 || f.total("tidewater_custody_fetched_segments_total") != fetched {
		t.Errorf("%v segments were copied, not two copies of a document's four", n)
	}
	if grown := stored() - before; grown <= 0 || grown > 64<<10 {
		t.Errorf("one edit took %d bytes on the three stations", grown)
	}
	if sent := f.entrusted() - entrusted; sent > 64<<10 {
		t.Errorf("one edit had %d bytes built and copied", sent)
	}
}

// A job that lacks a lost segment asks its builder over and over. If that were progress, the job would never be given up.
func TestASourceThatHasNothingToCopyIsNoProgress(t *testing.T) {
	t.Parallel()
	f := newFleet(t, 2, 4)
	wiped, asker := f.stations[0], f.stations[1]
	lost := prolly.Subtree{Anchor: []byte("x"), Hash: chunk.Hash{1}, Count: 1, Kind: prolly.Leaf}
	asker.x.Builders.Note([]exchange.Built{exchange.NewBuilt(wiped.self.ID(), [][]byte{lost.Anchor})})
	ctx := op.WithProgress(patient, func(p op.Progress) { t.Errorf("nothing came, but the copy reported %+v", p) })
	asker.workingStation().Custody().CopyNow(ctx, []prolly.Subtree{lost})
	if wiped.served("copy") == 0 {
		t.Error("the builder was not asked")
	}
}

// A replay begins with two surveys, and replays come one after another. Each survey would wait for a silent station.
func TestASurveyForLostSegmentsAsksNoStationThatIsDown(t *testing.T) {
	t.Parallel()
	f := newFleet(t, 5, 4)
	f.load(500)
	f.awaitAllCopies()
	asker, others := f.stations[4], f.stations[:4]
	var lost []prolly.Subtree
	eventually(t, "no ping came during a survey", func() bool {
		for _, s := range others {
			asker.x.Health.Failed(s.self.ID())
		}
		lost = must(asker.workingStation().Custody().Lost(patient, asker.db.Empty(), asker.workingStation().Head()))
		return !slices.ContainsFunc(others, func(s *testPeer) bool { return !asker.x.Health.Down(s.self.ID()) })
	})
	if len(lost) == 0 {
		t.Error("the stations that are taken to be down were asked for their segments")
	}
}

func TestACustodianIsSentOnlyWhatItLacksOfSegmentsThatJoinOrSplit(t *testing.T) {
	t.Parallel()
	const n = 8000
	f := newFleet(t, 3, 10)
	f.load(n)
	f.awaitAllCopies()
	s := f.stations[0]
	segments := func() []prolly.Subtree {
		return must(prolly.Segments(patient, s.store, s.workingStation().Head().Top, nil))
	}
	// Of the records whose index entries are anchors, this one parts the two largest segments. A document's own key would stay.
	before, record, smaller := segments(), -1, uint64(0)
	for i, seg := range before[1:] {
		for r := range n {
			if size := min(before[i].Count, seg.Count); size > smaller && seg.Anchor[0] != 'd' && bytes.HasSuffix(seg.Anchor, []byte(idOf(r))) {
				record, smaller = r, size
			}
		}
	}
	for i, edit := range []string{remove(record), put(record)} {
		was, fetched := f.entrusted(), f.total("tidewater_custody_fetched_segments_total")
		s.commit(edit)
		s.sync()
		f.awaitAllCopies()
		if got, want := len(segments()), len(before)-1+i; got != want {
			t.Fatalf("there are %d segments, not %d", got, want)
		}
		if sent := f.entrusted() - was; sent > 32<<10 || f.total("tidewater_custody_fetched_segments_total") != fetched {
			t.Errorf("edit %d had %d bytes built and copied, or left segments to a repair pass", i, sent)
		}
	}
}

func TestAFleetRebuildsWhatAReplayCannotMake(t *testing.T) {
	t.Parallel()
	f := newFleet(t, 2, 6)
	f.load(200)
	loaded := f.stations[0].workingStation().Head()
	f.stations[0].rewrite(200, 1)
	f.awaitAllCopies()
	want := f.stations[0].all("")
	// The only base that is left is wrong: it has the first commit, but none of its records.
	wrong := history.NewRoot(loaded.Bits, chunk.Hash{}, loaded.Log)
	for _, s := range f.stations {
		names := history.Names{Store: s.store}
		named, _, err := names.Get(loaded.Hash)
		must(s.db.GiveUp(must(named, err)))
		check(t, s.store.Put(wrong.Chunk(), chunk.Chunk{}))
		s.lastHeadAt(wrong.Hash, time.Unix(named.Time, 0))
	}
	for _, s := range f.stations {
		s.lose()
	}
	start(f.stations...)
	eventually(t, "it was rebuilt", func() bool { v, _ := f.stations[0].Verify(hasty, "", VerifyOptions{}); return v.OK })
	f.awaitAllCopies()
	f.stations[1].shows("", want)
	if replays, rebuilds := f.total("tidewater_replays_total"), f.total("tidewater_rebuilds_total"); replays == 0 || rebuilds == 0 {
		t.Errorf("there were %v replays and %v rebuilds", replays, rebuilds)
	}
}

// A segment that has split off is built where the old one was. If the builders' names are forgotten
// before it is copied, a search for its nodes would involve every station and boat, for each few segments.
func TestSegmentsThatWereNotCopiedBeforeARestartAreFoundWithoutASearch(t *testing.T) {
	t.Parallel()
	f := newFleet(t, 12, 6)
	f.load(3000)
	f.awaitCheckpoint()
	for _, s := range f.stations {
		s.hoard()
	}
	boat := f.join("boat")
	must(boat.Keep(patient, Filter{}))
	boat.commit(puts(3000, 6000)...)
	want, root := boat.all(""), boat.sync().Root
	stop(boat)
	if !slices.ContainsFunc(f.stations, func(s *testPeer) bool {
		return slices.ContainsFunc(f.holdsAlone(s, root), func(seg prolly.Subtree) bool {
			return slices.Index(s.x.Rosters.Roster().Rank(seg.Anchor), s.self.ID()) >= member.Copies+2
		})
	}) {
		t.Fatal("every segment is on one of its likely holders")
	}
	stop(f.stations...)
	start(f.stations...)
	for _, s := range f.stations {
		link.HandleCall(s.node, link.Method{Name: "seek"}, func(context.Context, member.Member, any) (bool, error) { return false, nil })
	}
	f.awaitAllCopies()
	f.showsAll([]string{root}, [][]string{want})
}
