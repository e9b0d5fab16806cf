package repair_test

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	. "tidewater"
	"tidewater/internal/merge/fetch"
	"tidewater/internal/model/history"
	"tidewater/internal/store/chunk"
	"tidewater/internal/store/prolly"
	. "tidewater/test/harness"
)

// nameOldRoots gives every station some roots of a day ago, each with a log of its own.
func nameOldRoots(f *Fleet, n int, collected bool) (roots []history.Root) {
	head := f.Stations[0].Core().WorkingStation().Head()
	for i := range n {
		log := prolly.EncodeLeaf([][]byte{fmt.Append(nil, collected, i)}, [][]byte{{0}})
		root := history.NewRoot(head.Bits, head.Top, log.Hash)
		named := history.Named{Hash: root.Hash, Version: history.Settled(root.Hash), Time: time.Now().Unix() - 86400, Collected: collected}
		for _, s := range f.Stations {
			var b chunk.Batch
			store := s.Core().Store
			history.Names{}.Set(&b, named)
			Check(f.T, store.Put(log, chunk.Chunk{}))
			Check(f.T, store.Put(root.Chunk(), chunk.Chunk{}))
			Check(f.T, store.Apply(&b))
		}
		roots = append(roots, root)
	}
	return roots
}

func addWholeStation(f *Fleet) *TestPeer {
	s := f.Join("station").MustServe(ServeOptions{})
	f.Stations = append(f.Stations, s)
	f.AwaitAllCopies()
	return s
}

func holdsLog(s *TestPeer, root history.Root) bool {
	local := fetch.Reader{Store: s.Core().Store}
	return local.Store.Has(root.Hash) && local.Ensure(Patient, fetch.Want{From: history.Tree(root.Log)}) == nil
}

//test:large
func TestCollectedRoots(t *testing.T) {
	t.Parallel()
	t.Run("cost_nothing_again", func(t *testing.T) {
		t.Parallel()
		few, many := costOfCollectedRoots(t, 10), costOfCollectedRoots(t, 5000)
		for what, allowed := range map[string]int64{
			"chunks read by a collection": 500,
			"chunks read after a reboot":  2000, // by all stations, so the lists that are served count too
		} {
			if many[what] > few[what]+allowed {
				t.Errorf("%s: %d with few roots, and %d with many", what, few[what], many[what])
			}
		}
	})
	t.Run("a_new_station_fetches_its_share_of_the_logs", func(t *testing.T) {
		t.Parallel()
		f := NewFleet(t, 5, 5)
		f.Load(20)
		roots := nameOldRoots(f, 600, true)
		joined := addWholeStation(f)
		for _, root := range roots {
			own := slices.Contains(f.CustodiansOf(root.Hash[:]), joined)
			if holdsLog(joined, root) != own || !joined.HasGivenUp(root.Hash.String()) {
				t.Fatalf("root %s: custodian %t, holds the log %t", root.Hash.Short(), own, holdsLog(joined, root))
			}
		}
	})
	t.Run("logs_outlast_collections_and_their_first_stations", logsOutlastTheirFirstStations)
}

func costOfCollectedRoots(t *testing.T, n int) map[string]int64 {
	f := NewFleet(t, 3, 5)
	f.Load(20)
	nameOldRoots(f, n, true)
	s, costs := f.Stations[2], map[string]int64{}
	Stop(s)
	Start(s)
	f.AwaitAllCopies()
	read := func(stations ...*TestPeer) (chunks int64) {
		for _, s := range stations {
			chunks += s.Core().Store.Stats().ChunksRead
		}
		return chunks
	}
	s.MustCollect()
	before := read(s)
	s.MustCollect()
	costs["chunks read by a collection"] = read(s) - before

	before = read(f.Stations[:2]...)
	s.LosePower()
	Start(s)
	f.AwaitAllCopies()
	costs["chunks read after a reboot"] = read(f.Stations...) - before
	return costs
}

func logsOutlastTheirFirstStations(t *testing.T) {
	t.Parallel()
	f := NewFleet(t, 3, 5)
	f.Load(20)
	boat := f.Join("boat")
	Must(boat.Keep(Patient, West))
	f.Stations[0].Rewrite(20, 1)
	base := boat.MustSync().Root
	boat.MustCommit(Patch(0, `"note":"made at sea"`))
	f.Stations[0].Rewrite(20, 2)
	roots := nameOldRoots(f, 300, true)
	f.Reopen(Options{Retention: Brief})
	f.AwaitCollected(base)
	first := slices.Clone(f.Stations)
	for range 4 {
		addWholeStation(f)
	}
	for _, s := range first {
		Check(t, s.Retire(Patient, ""))
		f.Drop(s)
	}
	f.AwaitAllCopies()
	for _, s := range slices.Repeat(f.Stations, 3) {
		s.CollectWith(Brief)
	}
	for _, root := range roots {
		if slices.ContainsFunc(f.CustodiansOf(root.Hash[:]), func(s *TestPeer) bool { return !holdsLog(s, root) }) {
			t.Fatalf("a custodian lacks the log of root %s", root.Hash.Short())
		}
	}
	last := f.Stations[0]
	if doc := Must(last.Get(Patient, IDOf(0), boat.SyncWith(last.Addr()).Root)).Doc; !strings.Contains(string(doc), "made at sea") {
		t.Errorf("the late edit is missing from %s", doc)
	}
}
