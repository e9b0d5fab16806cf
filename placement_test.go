package tidewater

import (
	"context"
	"fmt"
	"slices"
	"testing"
	"time"

	"tidewater/internal/base/op"
	"tidewater/internal/merge/credit"
	"tidewater/internal/model/history"
	"tidewater/internal/net/link"
	"tidewater/internal/net/member"
)

// commitLargeAndSmall makes n large runs, each followed by a small one, and returns them all.
func (p *testPeer) commitLargeAndSmall(n int) (runs []history.Info) {
	for i := range n {
		edits := make([]string, 4096)
		for j := range edits {
			edits[j] = fmt.Sprintf(`{"op":"put","doc":{"occurrenceID":"%d-%04d","remarks":"long enough for a run of its own"}}`, i, j)
		}
		p.commit(edits...)
		runs = append(runs, p.lastRun())
		p.commit(put(i))
		runs = append(runs, p.lastRun())
	}
	return runs
}

func (f *fleet) custodiansOf(key []byte) []*testPeer {
	ids := f.stations[0].rosters.Roster().Custodians(key)
	return slices.DeleteFunc(slices.Clone(f.stations), func(s *testPeer) bool { return !slices.Contains(ids, s.self.ID()) })
}

// awaitPlaced waits until each run is on its custodians, and on no other station.
func (f *fleet) awaitPlaced(runs []history.Info) {
	f.t.Helper()
	f.awaitAllCopies()
	for _, run := range runs {
		for _, s := range f.custodiansOf(run.Key()) {
			if !s.holdsRun(run) {
				f.t.Fatalf("all is said to have its copies, while a custodian lacks commit %d", run.First)
			}
		}
	}
	eventually(f.t, "the other stations dropped the runs", func() bool {
		for _, s := range f.stations {
			s.collect()
		}
		return !slices.ContainsFunc(runs, func(run history.Info) bool { return f.copiesOf(run) != member.Copies })
	})
}

func TestAWritersLargeRunsAreSpreadOverTheStations(t *testing.T) {
	t.Parallel()
	f := newFleet(t, 7, 10)
	boat := f.join("boat")
	runs := boat.commitLargeAndSmall(3)
	boat.sync()
	stop(boat)
	f.awaitPlaced(runs)
	ofWriter := f.custodiansOf(runs[0].Writer[:])
	if !slices.ContainsFunc(runs, func(run history.Info) bool { return !slices.Equal(f.custodiansOf(run.Key()), ofWriter) }) {
		t.Fatal("all the runs are on the same three stations")
	}

	// An empty disk fills again, though no log says which commits are large.
	for _, s := range f.custodiansOf(runs[0].Key())[:2] {
		s.reopen(Options{}, s.wipe)
	}
	f.awaitPlaced(runs)

	// Earlier builds kept all of a writer's runs on its own custodians.
	for _, s := range ofWriter {
		check(t, s.db.Shelve(patient, runs))
	}
	for _, s := range f.stations {
		if !slices.Contains(ofWriter, s) {
			s.reopen(Options{}, s.wipe)
		}
	}
	if log := must(f.join("reader").Log(patient, "", 0)); len(log) != len(runs) {
		t.Fatalf("%d of %d commits are found", len(log), len(runs))
	}
	f.awaitPlaced(runs)
}

func TestAStationThatRestartsNeedsNoOtherCustodianToCheckItsRuns(t *testing.T) {
	t.Parallel()
	for range 20 { // placement depends on the stations' random keys
		if restartsWithoutARunsCustodians(t) {
			return
		}
	}
	t.Fatal("in every fleet, every large run was on three witnesses")
}

// restartsWithoutARunsCustodians reports false if its fleet has no run to try that with.
func restartsWithoutARunsCustodians(t *testing.T) bool {
	f := newFleet(t, 7, 10)
	boat := f.join("boat")
	runs := boat.commitLargeAndSmall(4)
	boat.sync()
	stop(boat)
	f.awaitPlaced(runs)
	for _, s := range f.stations {
		must(s.Repair(patient))
	}
	// Most witnesses must stay up, but the run's custodians may be any three stations.
	ofWriter, witnesses := f.custodiansOf(runs[0].Writer[:]), f.stations[0].rosters.Roster().Witnesses()
	for _, run := range runs {
		down := f.custodiansOf(run.Key())
		if slices.Equal(down, ofWriter) || !slices.ContainsFunc(down, func(s *testPeer) bool { return !slices.Contains(witnesses, s.self.ID()) }) {
			continue
		}
		stop(down...)
		s := ofWriter[slices.IndexFunc(ofWriter, func(s *testPeer) bool { return !slices.Contains(down, s) })]
		s.reopen(Options{})
		must(s.Repair(patient))
		return true
	}
	stop(f.stations...)
	return false
}

func TestAChainOfRunsSettlesFromTheInboxesOfDifferentStations(t *testing.T) {
	t.Parallel()
	f := newFleet(t, 6, 10)
	boat := f.join("boat")
	runs := boat.commitLargeAndSmall(2)
	for _, run := range runs {
		for _, s := range f.custodiansOf(run.Key()) {
			f.relay(s, boat, run)
		}
	}
	stop(boat)
	eventually(t, "the commits settled", func() bool { return len(must(f.stations[0].Log(patient, "", 0))) == len(runs) })
	f.awaitPlaced(runs)
}

func TestAStationDropsTheRunsThatItPassedOnWithoutWaitingForTheirGrace(t *testing.T) {
	t.Parallel()
	f := newFleet(t, 6, 10)
	boat := f.join("boat")
	run := boat.commitLargeAndSmall(1)[0]
	taker := f.stations[slices.IndexFunc(f.stations, func(s *testPeer) bool { return !slices.Contains(f.custodiansOf(run.Key()), s) })]
	boat.syncWith(taker.addr())
	stop(boat)
	f.awaitAllCopies()
	if taker.workingStation().Custody().Surplus() == 0 {
		t.Error("the run is not counted as a reason to collect")
	}
	eventually(t, "the run was unshelved", func() bool { taker.collect(); return !taker.holdsRun(run) })
	if taker.store.Has(run.Hash) {
		t.Error("the run is still on the disk")
	}
}

// Asked for under its writer's key, each large run would be searched for on every station and boat.
func TestTheCreditOfALargeRunIsReadFromItsOwnCustodians(t *testing.T) {
	t.Parallel()
	f := newFleet(t, 12, 10)
	boat := f.join("boat")
	runs := boat.commitLargeAndSmall(6)
	boat.sync()
	stop(boat)
	f.awaitPlaced(runs)
	reader := f.join("reader")
	reader.sync()
	for _, s := range f.stations {
		link.HandleCall(s.node, link.Method{Name: "seek"}, func(context.Context, member.Member, any) (bool, error) { return false, nil })
	}
	tally := credit.Tally{runs[0].Writer: {}}
	for _, run := range runs {
		tally[run.Writer][run.First] = 1
	}
	finder := credit.Finder{Reader: reader.db.Merger().Reader, FindRuns: reader.db.FindRuns}
	if credits, err := finder.Find(op.WithTimeout(t.Context(), 20*time.Second), tally); err != nil || credits.Incomplete {
		t.Errorf("without a search of the fleet, the credits are %+v: %v", credits, err)
	}
}
