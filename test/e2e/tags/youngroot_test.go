package tags_test

import (
	"bytes"
	"fmt"
	"io"
	"slices"
	"testing"
	"time"

	. "tidewater"
	"tidewater/internal/store/chunk"
	. "tidewater/test/harness"
	"tidewater/test/knownbug"
)

// A commit's root is its base and some commits. Only the base has an age, which settling those doesn't renew.
func TestRetention_StartsAgainWhenARootIsBuiltOn(t *testing.T) {
	t.Parallel()
	f := NewFleet(t, 1, 5)
	f.Load(5)
	station, boat := f.Stations[0], f.Join("boat")
	base := Must(chunk.ParseHash(boat.MustSync().Root))
	station.Rewrite(5, 1)
	f.AwaitCheckpoint()
	station.LastHeadAt(base, time.Now().Add(-2*time.Hour))
	root := boat.MustCommit(Put(100))
	want := boat.All(root)
	boat.MustSync()
	Stop(boat)
	collectOnceUnneeded(station, base)
	station.Shows(root, want)
}

// collectOnceUnneeded collects with a retention of an hour.
func collectOnceUnneeded(station *TestPeer, base chunk.Hash) {
	Eventually(station.T, "no work needed the base", func() bool {
		needed := append(Must(station.Core().DB.Roots.InUse(Patient)), station.Core().WorkingStation().Custody().Checkpoint()...)
		return !slices.Contains(needed, base) && Must(station.Status(Patient)).Unsettled == 0
	})
	station.CollectWith(time.Hour)
}

func TestRetention_StartsAgainForTheBaseOfASwap(t *testing.T) {
	t.Parallel()
	f := NewFleet(t, 1, 5)
	f.Load(5)
	station, writer, carrier := f.Stations[0], f.Join("boat").MustServe(ServeOptions{ManualSync: true}), f.Join("boat")
	writer.MustSync()
	writer.MustCommit(Put(100))
	station.Rewrite(5, 1)
	base := Must(chunk.ParseHash(carrier.MustSync().Root))
	station.Rewrite(5, 2)
	f.AwaitCheckpoint()
	station.LastHeadAt(base, time.Now().Add(-2*time.Hour))
	carrier.SyncWith(writer.Addr())
	carrier.MustSync()
	Stop(writer)
	Stop(carrier)
	if collectOnceUnneeded(station, base); station.HasGivenUp(base.String()) {
		t.Error("the root that the swap was read over has been collected")
	}
}

func TestRetire_HandsOnWhichRootsWereBuiltOn(t *testing.T) {
	t.Parallel()
	f := NewFleet(t, 1, 5)
	f.Load(5)
	station, boat := f.Stations[0], f.Join("boat")
	base := Must(chunk.ParseHash(boat.MustSync().Root))
	station.Rewrite(5, 1)
	f.AwaitCheckpoint()
	station.LastHeadAt(base, time.Now().Add(-2*time.Hour))
	boat.MustCommit(Put(100))
	boat.MustSync()
	Stop(boat)
	heir := f.Join("station").MustServe(ServeOptions{})
	f.Stations = append(f.Stations, heir)
	f.AwaitAllCopies()
	Check(t, station.Retire(Patient, ""))
	Stop(station)
	if collectOnceUnneeded(heir, base); heir.HasGivenUp(base.String()) {
		t.Error("the young commit's base has been collected")
	}
}

// backTooLate returns a boat that has handed over a commit whose base the stations had collected, and the records without it.
func backTooLate(f *Fleet) (boat *TestPeer, root string, without []string) {
	f.Load(5)
	station := f.Stations[0]
	boat = f.Join("boat")
	base := boat.MustSync().Root
	root = boat.MustCommit(Patch(1, `"n":1`), Remove(2), Put(100))
	Stop(boat)
	station.MustCommit(Patch(1, `"m":1`), Put(101))
	without = station.All(station.MustSync().Root)
	for _, s := range f.Stations {
		Eventually(f.T, "the base was given up", func() bool { s.CollectWith(Brief); return s.HasGivenUp(base) })
	}
	Start(boat)
	boat.MustSync()
	return boat, root, without
}

func TestCommitOnACollectedRoot_IsReverted(t *testing.T) {
	t.Parallel()
	for _, by := range []string{"its_boat", "its_boat_after_gc", "a_station", "another_boat"} {
		t.Run(by, func(t *testing.T) {
			t.Parallel()
			f := NewFleet(t, 3, 5)
			p, root, want := backTooLate(f)
			if by == "a_station" {
				p = f.Stations[1]
			} else if by == "another_boat" {
				p = f.Join("boat")
			} else if by == "its_boat_after_gc" {
				p.Reopen(Options{Retention: Brief})
				Eventually(t, "the boat had given up the base", func() bool { p.MustCollect(); return p.HasGivenUp(f.Loaded) })
			}
			p.MustSync()
			Must(p.Revert(Patient, RevertOptions{Root: root}))
			f.Stations[0].Shows(p.MustSync().Root, want)
		})
	}
}

func TestCommitOnACollectedRoot_IsReadByItsBoatAfterGC(t *testing.T) {
	t.Parallel()
	f := NewFleet(t, 1, 5)
	boat, root, _ := backTooLate(f)
	boat.Reopen(Options{Retention: Brief})
	Eventually(t, "the boat had given up the base", func() bool { boat.MustCollect(); return boat.HasGivenUp(f.Loaded) })
	_, err := boat.Ask(Patient, Query{Root: root, Filter: West})
	Check(t, err)
	if got, want := boat.All(root), f.Stations[0].All(root); len(want) != 5 || !slices.Equal(got, want) {
		t.Errorf("the boat reads %q, and the station %q", got, want)
	}
}

// The boat still retains the base, but has little of it. The stations have what later roots share with it.
func TestCommitOnACollectedRoot_IsReadByItsBoat(t *testing.T) {
	t.Parallel()
	const records = 3000
	ctx := WithTimeout(Patient, 15*time.Second) // which it may take to find the base collected
	for name, read := range map[string]func(p *TestPeer, root, head string, w io.Writer) (any, error){
		"query": func(p *TestPeer, root, _ string, w io.Writer) (any, error) {
			r, err := p.Query(ctx, Query{Root: root, Scan: true}, w)
			return r.Records, err
		},
		"summary": func(p *TestPeer, root, _ string, w io.Writer) (any, error) {
			r, err := p.Summary(ctx, SummaryQuery{Root: root, By: []string{"m"}, Scan: true}, w)
			return r.Records, err
		},
		"get": func(p *TestPeer, root, _ string, _ io.Writer) (any, error) {
			r, err := p.Get(ctx, IDOf(records-1), root)
			return string(r.Doc), err
		},
		"history": func(p *TestPeer, root, _ string, _ io.Writer) (any, error) {
			h, err := p.History(ctx, IDOf(records-1), root)
			return len(h.Changes), err
		},
		"diff": func(p *TestPeer, root, head string, w io.Writer) (any, error) {
			return p.DiffWith(ctx, DiffQuery{From: root, To: head}, w)
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			f := NewFleet(t, 1, 5)
			f.Load(records)
			station, boat := f.Stations[0], f.Join("boat")
			base, root := boat.MustSync().Root, boat.MustCommit(Patch(1, `"n":1`))
			station.MustCommit(Patch(records-1, `"m":1`))
			station.MustSync()
			f.AwaitCheckpoint()
			Eventually(t, "the base was given up", func() bool { station.CollectWith(Brief); return station.HasGivenUp(base) })
			head := boat.MustSync().Root
			answer := func(p *TestPeer) string {
				var out bytes.Buffer
				result, err := read(p, root, head, &out)
				Check(t, err)
				return fmt.Sprint(result, out.String())
			}
			if got, want := answer(boat), answer(station); got != want {
				t.Errorf("the boat answers %.200s, and the station %.200s", got, want)
			}
		})
	}
}

func TestKnownBugACommitOnACollectedRootCannotBeReverted(t *testing.T) {
	t.Parallel()
	knownbug.Expect(t, "collected", func(t *testing.T) {
		f := NewFleet(t, 1, 5)
		_, root, _ := backTooLate(f)
		f.Stations[0].Core().DB.Roots.MostSearched.Store(0) // as in a large atlas
		_, err := f.Stations[0].Revert(Patient, RevertOptions{Root: root})
		Check(t, err)
	})
}

// swapOnAnOldBase returns a boat that has taken a file of commits from one with an older base, its own base, and its head.
func swapOnAnOldBase(f *Fleet) (taker *TestPeer, base chunk.Hash, head string) {
	f.Load(5)
	station, writer := f.Stations[0], f.Join("boat")
	writer.MustCommit(Put(100))
	station.Rewrite(5, 1)
	taker = f.Join("boat")
	base = Must(chunk.ParseHash(taker.MustSync().Root))
	station.Rewrite(5, 2)
	f.AwaitAllCopies()
	f.AwaitCheckpoint()
	for _, s := range f.Stations {
		s.LastHeadAt(base, time.Now().Add(-2*time.Hour))
	}
	var file bytes.Buffer
	Must(writer.SyncToFile(Patient, &file))
	Stop(writer)
	return taker, base, Must(taker.SyncFromFile(Patient, &file)).Root
}

func TestRetention_OfASwapByFileOutlastsTheStationThatWasCalled(t *testing.T) {
	t.Parallel()
	f := NewFleet(t, 3, 5)
	taker, base, head := swapOnAnOldBase(f)
	want, called := taker.All(head), f.Stations[2]
	Must(taker.Sync(Patient, SyncOptions{Peer: called.Addr(), NoWait: true}))
	Stop(taker)
	f.AwaitAllCopies()
	Eventually(t, "another station had heard that the base was read over", func() bool {
		_, noted, _ := f.Stations[0].Core().Store.Meta("station/built-on/" + base.String())
		return noted
	})
	f.Drop(called)
	for _, s := range f.Stations {
		collectOnceUnneeded(s, base)
	}
	f.Stations[0].Shows(head, want)
}

func TestKnownBugTheRootOfASwapIsCollectedWithItsOlderBase(t *testing.T) {
	t.Parallel()
	knownbug.Expect(t, "was given up", func(t *testing.T) {
		f := NewFleet(t, 1, 5)
		taker, base, _ := swapOnAnOldBase(f)
		Stop(taker)
		collectOnceUnneeded(f.Stations[0], base) // while the boat is at sea
		taker.OpenAtRest()
		if taker.MustSync(); f.Stations[0].HasGivenUp(base.String()) {
			t.Error("the base of the head that the swap made was given up")
		}
	})
}
