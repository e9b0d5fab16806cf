package repair_test

import (
	"bytes"
	"errors"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	. "tidewater"
	"tidewater/internal/model/history"
	"tidewater/internal/store/chunk"
	"tidewater/internal/store/prolly"
	. "tidewater/test/harness"
)

func TestStationsThatAreWipedInTurnKeepOldRootsTagsAndCommits(t *testing.T) {
	t.Parallel()
	const n = 100
	f := NewFleet(t, 3, 5)
	f.Load(n)
	boat := f.Join("boat")
	old, tagged := boat.Rewrite(n, 1), boat.Rewrite(n, 2)
	Must(boat.Tag(Patient, "cited", tagged))
	head := boat.Rewrite(n, 3)
	want := map[string][]string{old: boat.All(old), tagged: boat.All(tagged), head: boat.All(head)}
	Check(t, boat.Close())
	f.AwaitAllCopies()
	for _, s := range f.Stations {
		s.Reopen(Options{}, s.Wipe)
		f.AwaitAllCopies()
	}
	last := f.Stations[2]
	for _, s := range slices.Clone(f.Stations[:2]) {
		if s.Metric(t, "tidewater_rebuilds_total")+s.Metric(t, "tidewater_replays_total") > 0 {
			t.Fatal("a root had to be rebuilt")
		}
		Check(t, s.Close())
	}
	for root, records := range want {
		last.Shows(root, records)
	}
	if log := Must(last.Log(Patient, "", 0)); len(log) != 4 {
		t.Fatalf("%d of 4 commits are left", len(log))
	}
	f.Reopen(Options{Retention: Brief})
	f.AwaitCollected(old)
	last.Shows(tagged, want[tagged])
}

func TestDamageIsMendedOnStationsAndBoats(t *testing.T) {
	t.Parallel()
	const n = 400
	f := NewFleet(t, 2, 6)
	f.Load(n)
	f.AwaitAllCopies()
	station, boat := f.Stations[1], f.Join("boat")
	Must(boat.Keep(Patient, West))
	want, wantWest := station.All(""), Must(boat.Ask(Patient, Query{Filter: West}))

	boat.Reopen(Options{}, boat.Decay(3001))
	if r := Must(boat.Repair(Patient)); boat.Metric(t, "tidewater_store_damaged_total") == 0 || !r.Whole {
		t.Fatalf("the boat's repair: %+v", r)
	}
	// The station isn't asked to repair: it repairs what a scrub comes across.
	station.Reopen(Options{}, station.Decay(5003))
	damaged := func() (n int) {
		Check(t, station.Core().Store.Scrub(Patient, func(chunk.Hash) { n++ }))
		return n
	}
	damaged()
	if station.Metric(t, "tidewater_store_damaged_total") == 0 {
		t.Fatal("nothing was damaged")
	}
	Eventually(t, "the station mended itself", func() bool { return damaged() == 0 && Must(station.Status(Patient)).Replicated })

	f.Drop(f.Stations[0])
	station.Gate.SetShut(true)
	station.Shows("", want)
	Must(station.Log(Patient, "", 0))
	if got, err := boat.Ask(Hasty, Query{Filter: West}); err != nil || !slices.Equal(got, wantWest) {
		t.Fatalf("the kept area gave %d of %d records: %v", len(got), len(wantWest), err)
	}
}

func TestAStationThatLosesNotesSaysSoAndCatchesUp(t *testing.T) {
	t.Parallel()
	f := NewFleet(t, 2, 5)
	f.Load(100)
	f.AwaitAllCopies()
	station := f.Stations[1]
	want := station.All("")
	station.Reopen(Options{}, func() {
		Check(t, os.RemoveAll(filepath.Join(station.Dir, "store", "index")))
		for _, path := range Must(filepath.Glob(filepath.Join(station.Dir, "store", "*.pack"))) {
			data := bytes.ReplaceAll(Must(os.ReadFile(path)), []byte("station/heads"), []byte("station/ruins"))
			Check(t, os.WriteFile(path, data, 0o600))
		}
	})
	if waiting := Must(station.Status(Patient)).Waiting; !strings.Contains(strings.Join(waiting, "\n"), "lost notes") {
		t.Fatalf("status says only %q", waiting)
	}
	f.AwaitAllCopies()
	Eventually(t, "it voted again", func() bool { return f.Stations[0].MustSync().Fresh })
	f.Drop(f.Stations[0])
	station.Core().WorkingStation().Forgot() // as its upkeep does when it first looks, which may be this late
	station.Shows("", want)
}

// lose stops a station, and damages the leaves of some segments of its head, in every range.
func lose(p *TestPeer) {
	root := p.Core().WorkingStation().Head()
	doomed := map[chunk.Hash]bool{}
	segments := Must(prolly.Segments(Patient, p.Core().Store, root.Top, nil))
	everyThird := func(s prolly.Subtree) bool {
		return slices.IndexFunc(segments, func(seg prolly.Subtree) bool { return bytes.Equal(seg.Anchor, s.Anchor) })%3 == 0
	}
	Check(p.T, prolly.Walk(Patient, p.Core().Store, segments, nil, everyThird, func(s prolly.Subtree, n *prolly.Node) error {
		doomed[s.Hash] = n.Kind() == prolly.Leaf
		return nil
	}))
	Check(p.T, p.Close())
	p.Corrupt(doomed)
}

func TestASegmentWithNoCopyLeftIsRebuiltFromTheCommits(t *testing.T) {
	t.Parallel()
	for name, stations := range map[string]int{"by repair on the only station": 1, "unasked in a fleet": 2} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			f := NewFleet(t, stations, 6)
			f.Load(200)
			f.Stations[0].Rewrite(50, 1)
			f.AwaitAllCopies()
			want := f.Stations[0].All("")
			for _, s := range f.Stations {
				lose(s)
			}
			if only := f.Stations[0]; stations == 1 {
				only.Gate = nil
				only.Reopen(Options{})
				if r := Must(only.Repair(Patient)); only.Metric(t, "tidewater_store_damaged_total") == 0 || !r.Whole {
					t.Fatalf("%+v", r)
				}
			} else {
				f.Reopen(Options{})
				Eventually(t, "it was rebuilt", func() bool { v, _ := only.Verify(Hasty, "", VerifyOptions{}); return v.OK })
				f.AwaitAllCopies()
				if f.Total("tidewater_rebuilds_total")+f.Total("tidewater_replays_total") == 0 {
					t.Fatal("nothing was lost")
				}
			}
			f.Stations[0].Shows("", want)
		})
	}
}

func TestAPeerWithPendingCommitsStartsAlthoughItsBaseIsDamaged(t *testing.T) {
	t.Parallel()
	for _, part := range []string{"root", "log"} {
		f := NewFleet(t, 2, 5)
		f.Load(20)
		f.AwaitAllCopies()
		for i, p := range []*TestPeer{f.Join("boat"), f.Stations[1]} {
			p.MustSync()
			base := Must(history.LoadRoot(Patient, p.Core().Store, p.Core().DB.Head().Bases[0]))
			p.MustCommit(Put(100 + i))
			doomed := map[chunk.Hash]bool{base.Hash: part == "root", base.Log: part == "log"}
			p.Reopen(Options{}, func() { p.Corrupt(doomed) })
			p.MustCommit(Put(200 + i))
			root := p.MustSync().Root
			if p.Metric(t, "tidewater_store_damaged_total") == 0 {
				t.Fatalf("the %s wasn't damaged", part)
			}
			if got, want := len(f.Stations[0].All(root)), 22+2*i; got != want {
				t.Errorf("with the %s damaged, %d of %d records settled", part, got, want)
			}
		}
	}
}

func TestTheOnlyStationRebuildsItsTopTree(t *testing.T) {
	t.Parallel()
	f := NewFleet(t, 1, 5)
	f.Load(100)
	only := f.Stations[0]
	want, top := only.All(""), only.Core().WorkingStation().Head().Top
	only.Reopen(Options{}, func() { only.Corrupt(map[chunk.Hash]bool{top: true}) })
	Eventually(t, "it was rebuilt", func() bool { return only.Metric(t, "tidewater_rebuilds_total") > 0 })
	only.Shows("", want)
}

func TestARefillDoesNotSearchForTheLogsOfCollectedRoots(t *testing.T) {
	t.Parallel()
	f := NewFleet(t, 2, 5)
	f.Load(20)
	keeper, wiped := f.Stations[0], f.Stations[1]
	head := keeper.Core().WorkingStation().Head()
	var b chunk.Batch
	for i := range 40 {
		root := history.NewRoot(head.Bits, head.Top, chunk.Hash{byte(i), 1})
		Check(t, keeper.Core().Store.Put(root.Chunk(), chunk.Chunk{}))
		history.Names{Store: keeper.Core().Store}.Set(&b, history.Named{Hash: root.Hash, Version: history.Settled(root.Hash), Collected: true})
	}
	f.AwaitAllCopies()
	Check(t, keeper.Core().Store.Apply(&b))
	searches := keeper.Served("seek")
	wiped.Reopen(Options{}, wiped.Wipe)
	f.AwaitAllCopies()
	if n := keeper.Served("seek") - searches; n > 0 {
		t.Errorf("the refill waited for %d searches", n)
	}
}

// The trees of an old root vanish when the others collect it, which a station that is refilling can't know.
func TestARefillSearchesOnlyOnceForARootWhoseSegmentsAreGone(t *testing.T) {
	t.Parallel()
	f := NewFleet(t, 2, 5)
	f.Load(20)
	f.AwaitAllCopies()
	keeper, wiped := f.Stations[0], f.Stations[1]
	gone := make([]prolly.Subtree, 200)
	for i := range gone {
		gone[i] = prolly.Subtree{Anchor: []byte{'x', byte(i)}, Hash: chunk.Hash{byte(i), 1}, Count: 1, Kind: prolly.Leaf}
	}
	forge := Forger{Fleet: f, Root: keeper.Core().WorkingStation().Head()}
	forge.Name(Must(prolly.EditTop(Patient, keeper.Core().Store, forge, forge.Root.Top, gone)), forge.Root.Log)
	searches := keeper.Served("seek")
	wiped.Reopen(Options{}, wiped.Wipe)
	Eventually(t, "the first look ended", func() bool {
		return strings.Contains(strings.Join(Must(wiped.Status(Patient)).Waiting, "\n"), "lacks part of its share")
	})
	// A search is at most 9 passes, and the next look may have begun its own.
	if n := keeper.Served("seek") - searches; n > 18 {
		t.Errorf("the look made %d passes over the fleet", n)
	}
}

// Fetched a node at a time, with a rest after each, the top trees of some hundred roots took minutes.
func TestACollectionFetchesTheTopTreesThatItLacksALevelAtATime(t *testing.T) {
	t.Parallel()
	const roots = 3
	f := NewFleet(t, 2, 5)
	f.Load(20)
	f.AwaitAllCopies()
	keeper, behind := f.Stations[0], f.Stations[1]
	segments := make([]prolly.Subtree, 20000)
	behind.Gate = nil // so that nothing but the collection fetches
	behind.Reopen(Options{})
	var tops []chunk.Hash
	for r := range roots {
		for i := range segments {
			segments[i] = prolly.Subtree{Anchor: []byte{'x', byte(i >> 8), byte(i)}, Hash: chunk.Hash{byte(r), byte(i), byte(i >> 8), 1}, Count: 1, Kind: prolly.Leaf}
		}
		tops = append(tops, nameRootWith(keeper, segments))
	}
	served := func() int64 { return keeper.Served("walk") + keeper.Served("walk.bulk") }
	before := served()
	Must(behind.Collect(Patient))
	walks := served() - before
	var levels int64
	for _, top := range tops {
		levels += int64(Must(prolly.Decode(Must(chunk.GetOne(Patient, behind.Core().Store, top)))).Children(history.Tree(top)[0])[0].Level) + 1
	}
	if walks > 2*levels { // a request that stalls is made again
		t.Errorf("%d requests fetched top trees of %d levels in all", walks, levels)
	}
}

// nameRootWith has one station retain a root that is its head but for some segments, and returns its top.
func nameRootWith(p *TestPeer, segments []prolly.Subtree) chunk.Hash {
	head := p.Core().WorkingStation().Head()
	root := history.NewRoot(head.Bits, Must(prolly.EditTop(Patient, p.Core().Store, p.Core().Store, head.Top, segments)), head.Log)
	Check(p.T, p.Core().Store.Put(root.Chunk(), chunk.Chunk{}))
	var b chunk.Batch
	history.Names{Store: p.Core().Store}.AddRoot(&b, root.Hash)
	Check(p.T, p.Core().Store.Apply(&b))
	return root.Top
}

func TestARepairThatCannotMendTheHeadSaysSoWithoutSearchingForOlderRoots(t *testing.T) {
	t.Parallel()
	keeper, asked := stationsWithAllLost(t)
	for i := range 200 {
		nameRootWith(keeper, []prolly.Subtree{{Anchor: []byte("x"), Hash: chunk.Hash{1, byte(i)}, Count: 1, Kind: prolly.Leaf}})
	}
	searches := keeper.Served("seek")
	if r, err := asked.Repair(Hasty); r.Whole || !errors.Is(err, ErrUnreachable) {
		t.Fatalf("%+v: %v", r, err)
	}
	if n := keeper.Served("seek") - searches; n > 12 {
		t.Errorf("the repair made %d passes over the fleet", n)
	}
}

// A station whose clock was set back retains hundreds of roots that the others have let go. When its share
// grew, it searched for the segments of one after the other, for 5 s each, before it asked whether they were retained.
func TestARootThatTheOthersHaveCollectedIsGivenUpWithoutASearch(t *testing.T) {
	t.Parallel()
	f := NewFleet(t, 3, 4)
	f.Load(10)
	f.AwaitAllCopies()
	keeper, others := f.Stations[0], f.Stations[1:]
	searches := func() int64 { return others[0].Usage("seek").Calls + others[1].Usage("seek").Calls }
	before := searches()
	root := keeper.RetainWhatOthersHaveCollected(others)
	Eventually(t, "the root was given up", func() bool { return keeper.HasGivenUp(root.String()) })
	if n := searches() - before; n > 0 {
		t.Errorf("its segment was searched for %d times", n)
	}
}

func TestInAFleetOfTwoAFastClockTakesNoRootFromTheOtherStation(t *testing.T) {
	t.Parallel()
	f := NewFleet(t, 2, 4)
	f.Load(10)
	keeper, fast := f.Stations[0], f.Stations[1]
	keeper.Rewrite(10, 1)
	keeper.Rewrite(10, 2)
	f.AwaitAllCopies()
	fast.NoteAsGivenUp(f.Loaded)
	gapped := keeper.RetainWhatOthersHaveCollected(f.Stations[1:])
	Eventually(t, "a repair had dealt with the root that has a gap", func() bool {
		_, err := keeper.Repair(Hasty)
		return err == nil || strings.Contains(err.Error(), "rebuild root "+gapped.Short())
	})
	if keeper.HasGivenUp(f.Loaded) || keeper.HasGivenUp(gapped.String()) {
		t.Error("a root was given up on one station's word")
	}
}

func TestOneWitnessCannotSayThatARootIsCollected(t *testing.T) {
	t.Parallel()
	f := NewFleet(t, 5, 4)
	f.AwaitAllCopies()
	root := chunk.Hash{1}
	for n, s := range f.Stations[1:4] {
		var b chunk.Batch
		history.Names{Store: s.Core().Store}.Set(&b, history.Named{Hash: root, Version: history.Settled(root), Collected: true})
		Check(t, s.Core().Store.Apply(&b))
		if n < 2 && f.Stations[0].Core().Exchange.MostHaveCollected(Patient, root) {
			t.Errorf("%d of the four other witnesses were enough", n+1)
		}
	}
	Eventually(t, "three were enough", func() bool { return f.Stations[0].Core().Exchange.MostHaveCollected(Patient, root) })
}

// It runs before the parallel tests. Their peers share its process, and under the race detector stall all of that for seconds.
func TestAStationsRepairOfWhatIsLostForGoodEndsInTime(t *testing.T) {
	for _, timeout := range []time.Duration{time.Second, 3 * time.Second} {
		t.Run(timeout.String(), func(t *testing.T) {
			t.Parallel()
			_, asked := stationsWithAllLost(t)
			began := time.Now()
			if _, err := asked.Repair(WithTimeout(Patient, timeout)); !errors.Is(err, ErrUnreachable) {
				t.Fatalf("the repair ended with: %v", err)
			}
			if took := time.Since(began); took > timeout+1500*time.Millisecond {
				t.Fatalf("it took %v, with a timeout of %v", took, timeout)
			}
		})
	}
}

// stationsWithAllLost returns two stations that have lost the segments of their head, and its commits.
func stationsWithAllLost(t *testing.T) (keeper, asked *TestPeer) {
	f := NewFleet(t, 2, 5)
	keeper, asked, boat := f.Stations[0], f.Stations[1], f.Join("boat")
	boat.MustCommit(Puts(0, 100)...)
	runs := []history.Info{boat.LastRun()}
	boat.MustSync()
	Stop(boat)
	f.AwaitAllCopies()
	for _, s := range f.Stations {
		Check(t, s.Core().DB.Unshelve(runs))
	}
	for _, s := range f.Stations {
		lose(s)
	}
	asked.Gate = nil // so that nothing but the repair fetches
	asked.Reopen(Options{})
	keeper.Reopen(Options{})
	return keeper, asked
}
