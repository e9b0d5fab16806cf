package station_test

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	. "tidewater"
	"tidewater/internal/base/op"
	"tidewater/internal/merge/credit"
	"tidewater/internal/model/history"
	"tidewater/internal/net/link"
	"tidewater/internal/net/member"
	"tidewater/internal/store/chunk"
	"tidewater/internal/store/prolly"
	. "tidewater/test/harness"
)

// commitLargeAndSmall makes n large runs, each followed by a small one, and returns them all.
func commitLargeAndSmall(p *TestPeer, n int) (runs []history.Info) {
	for i := range n {
		edits := make([]string, 4096)
		for j := range edits {
			edits[j] = fmt.Sprintf(`{"op":"put","doc":{"occurrenceID":"%d-%04d","remarks":"long enough for a run of its own"}}`, i, j)
		}
		p.MustCommit(edits...)
		runs = append(runs, p.LastRun())
		p.MustCommit(Put(i))
		runs = append(runs, p.LastRun())
	}
	return runs
}

// awaitPlaced waits until each run is on its custodians, and on no other station.
func awaitPlaced(f *Fleet, runs []history.Info) {
	f.T.Helper()
	f.AwaitAllCopies()
	for _, run := range runs {
		for _, s := range f.CustodiansOf(run.Key()) {
			if !s.HoldsRun(run) {
				f.T.Fatalf("all is said to have its copies, while a custodian lacks commit %d", run.First)
			}
		}
	}
	Eventually(f.T, "the other stations dropped the runs", func() bool {
		for _, s := range f.Stations {
			s.MustCollect()
		}
		return !slices.ContainsFunc(runs, func(run history.Info) bool { return copiesOf(f, run) != member.MinCopies })
	})
}

func TestAWritersLargeRunsAreSpreadOverTheStations(t *testing.T) {
	t.Parallel()
	f := NewFleet(t, 7, 10)
	boat := f.Join("boat")
	runs := commitLargeAndSmall(boat, 3)
	boat.MustSync()
	Stop(boat)
	awaitPlaced(f, runs)
	ofWriter := f.CustodiansOf(runs[0].Writer[:])
	if !slices.ContainsFunc(runs, func(run history.Info) bool { return !slices.Equal(f.CustodiansOf(run.Key()), ofWriter) }) {
		t.Fatal("all the runs are on the same three stations")
	}

	// An empty disk fills again, though no log says which commits are large.
	for _, s := range f.CustodiansOf(runs[0].Key())[:2] {
		s.Reopen(Options{}, s.Wipe)
	}
	awaitPlaced(f, runs)

	// Earlier builds kept all of a writer's runs on its own custodians.
	for _, s := range ofWriter {
		Check(t, s.Core().DB.Shelve(Patient, runs))
	}
	for _, s := range f.Stations {
		if !slices.Contains(ofWriter, s) {
			s.Reopen(Options{}, s.Wipe)
		}
	}
	if log := Must(f.Join("reader").Log(Patient, "", 0)); len(log) != len(runs) {
		t.Fatalf("%d of %d commits are found", len(log), len(runs))
	}
	awaitPlaced(f, runs)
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
	f := NewFleet(t, 7, 10)
	boat := f.Join("boat")
	runs := commitLargeAndSmall(boat, 4)
	boat.MustSync()
	Stop(boat)
	awaitPlaced(f, runs)
	for _, s := range f.Stations {
		Must(s.Repair(Patient))
	}
	// Most witnesses must stay up, but the run's custodians may be any three stations.
	ofWriter, witnesses := f.CustodiansOf(runs[0].Writer[:]), f.Stations[0].Core().Rosters.Roster().Witnesses()
	for _, run := range runs {
		down := f.CustodiansOf(run.Key())
		if slices.Equal(down, ofWriter) || !slices.ContainsFunc(down, func(s *TestPeer) bool { return !slices.Contains(witnesses, s.Core().Self.ID()) }) {
			continue
		}
		Stop(down...)
		s := ofWriter[slices.IndexFunc(ofWriter, func(s *TestPeer) bool { return !slices.Contains(down, s) })]
		s.Reopen(Options{})
		Must(s.Repair(Patient))
		return true
	}
	Stop(f.Stations...)
	return false
}

func TestOtherWritersRunsCostAStationLittleAndOnlyOnce(t *testing.T) {
	t.Parallel()
	f := NewFleet(t, 7, 10)
	boat := f.Join("boat")
	var run history.Info
	for i := range 200 {
		boat.MustCommit(Put(i))
		run = boat.LastRun()
	}
	boat.MustSync()
	Stop(boat)
	f.AwaitAllCopies()
	ofWriter := f.CustodiansOf(run.Writer[:])
	asked := func(method string) (n int64) {
		for _, s := range ofWriter {
			n += s.Served(method)
		}
		return n
	}
	others := slices.DeleteFunc(slices.Clone(f.Stations), func(s *TestPeer) bool { return slices.Contains(ofWriter, s) })
	s, lookups, questions := others[len(others)-1], asked("runs"), asked("runs.small")
	s.Reopen(Options{}, s.Wipe)
	if f.AwaitAllCopies(); asked("runs") > lookups || asked("runs.small") == questions {
		t.Fatal("an empty station had the runs described, and didn't just ask whether they are small")
	}
	questions = asked("runs.small")
	s.Reopen(Options{})
	if f.AwaitAllCopies(); asked("runs") > lookups || asked("runs.small") > questions {
		t.Fatal("it asked after them again when it had restarted")
	}
}

func TestAStationThatHasLostNotesChecksAllItsRunsAgain(t *testing.T) {
	t.Parallel()
	f := NewFleet(t, 5, 10)
	boat := f.Join("boat")
	runs := commitLargeAndSmall(boat, 1)
	boat.MustSync()
	Stop(boat)
	awaitPlaced(f, runs)
	s := f.CustodiansOf(runs[0].Key())[0]
	var b chunk.Batch
	history.RunIndex{}.Remove(&b, runs[0])
	Check(t, s.Core().Store.Apply(&b))
	s.Core().WorkingStation().Forgot()
	awaitPlaced(f, runs)
}

func TestAChainOfRunsSettlesFromTheInboxesOfDifferentStations(t *testing.T) {
	t.Parallel()
	f := NewFleet(t, 6, 10)
	boat := f.Join("boat")
	runs := commitLargeAndSmall(boat, 2)
	for _, run := range runs {
		for _, s := range f.CustodiansOf(run.Key()) {
			f.Relay(s, boat, run)
		}
	}
	Stop(boat)
	Eventually(t, "the commits settled", func() bool { return len(Must(f.Stations[0].Log(Patient, "", 0))) == len(runs) })
	awaitPlaced(f, runs)
}

func TestAStationDropsTheRunsThatItPassedOnWithoutWaitingForTheirGrace(t *testing.T) {
	t.Parallel()
	f := NewFleet(t, 6, 10)
	boat := f.Join("boat")
	run := commitLargeAndSmall(boat, 1)[0]
	taker := f.Stations[slices.IndexFunc(f.Stations, func(s *TestPeer) bool { return !slices.Contains(f.CustodiansOf(run.Key()), s) })]
	boat.SyncWith(taker.Addr())
	Stop(boat)
	f.AwaitAllCopies()
	if taker.Core().WorkingStation().Custody().Surplus() == 0 {
		t.Error("the run is not counted as a reason to collect")
	}
	Eventually(t, "the run was unshelved", func() bool { taker.MustCollect(); return !taker.HoldsRun(run) })
	if taker.Core().Store.Has(run.Hash) {
		t.Error("the run is still on the disk")
	}
}

// Asked for under its writer's key, each large run would be searched for on every station and boat.
//
//test:large
func TestTheCreditOfALargeRunIsReadFromItsOwnCustodians(t *testing.T) {
	t.Parallel()
	f := NewFleet(t, 12, 10)
	boat := f.Join("boat")
	runs := commitLargeAndSmall(boat, 6)
	boat.MustSync()
	Stop(boat)
	awaitPlaced(f, runs)
	reader := f.Join("reader")
	reader.MustSync()
	for _, s := range f.Stations {
		link.HandleCall(s.Core().Node, link.Method{Name: "seek"}, func(context.Context, member.Member, any) (bool, error) { return false, nil })
	}
	tally := credit.Tally{runs[0].Writer: {}}
	for _, run := range runs {
		tally[run.Writer][credit.Written{Seq: run.First}] = 1
	}
	finder := credit.Finder{Reader: reader.Core().DB.Merger().Reader, FindRuns: reader.Core().DB.Commits.FindRuns}
	if credits, err := finder.Find(op.WithTimeout(t.Context(), 20*time.Second), tally); err != nil || credits.Incomplete {
		t.Errorf("without a search of the fleet, the credits are %+v: %v", credits, err)
	}
}

// A boat starts a new writer after each reboot. The station that took them all at once has since restarted.
//
//test:large
func TestAChainOfManyWritersSettlesFromAnInbox(t *testing.T) {
	t.Parallel()
	const writers = 48
	f := NewFleet(t, 2, 5)
	boat := f.Join("boat")
	empty := boat.MustSync().Root
	commitOn := func(parent string, n int) string {
		return Must(boat.Commit(Patient, strings.NewReader(Put(n)), CommitOptions{Parent: parent})).Root
	}
	chain := []string{empty}
	for n := range writers {
		chain = append(chain, commitOn(chain[n], n))
		commitOn(empty, writers+n) // which the next lacks, so that it needs a new writer
	}
	_, parts, err := boat.Core().DB.Commits.Outgoing(Patient)
	Check(t, err)
	for _, part := range slices.Backward(parts) {
		if slices.Contains(chain, part.Tip.String()) {
			f.Relay(f.Stations[1], boat, part.Info)
		}
	}
	Stop(boat)
	Eventually(t, "the commits settled", func() bool { return len(Must(f.Stations[1].Log(Patient, "", 0))) == writers })
}

// When all stations start together, each has just failed to dial those that were a moment later.
func TestAStationThatHasJustStartedIsAskedForItsSegments(t *testing.T) {
	t.Parallel()
	f := NewFleet(t, 4, 4)
	f.Load(100)
	f.AwaitAllCopies()
	var segments []prolly.Subtree
	for _, s := range slices.Repeat(f.Stations, 5) { // a ping may clear the failure at any moment
		segments = Must(prolly.Segments(Patient, s.Core().DB.Merger().Reader, s.Core().WorkingStation().Head().Top, nil))
		for _, other := range f.Stations {
			s.Core().Exchange.Health.Failed(other.Core().Self.ID())
		}
		if lost := s.Core().WorkingStation().Custody().Locate(Patient, segments); len(lost) > 0 {
			t.Fatalf("%d segments count as lost, though all stations are up", len(lost))
		}
	}

	// Nor is a station too hasty if the others can't be dialled yet. It waits for seconds only, and a busy machine may stand still for those.
	early := f.Stations[slices.IndexFunc(f.Stations, func(s *TestPeer) bool {
		return slices.ContainsFunc(segments, func(seg prolly.Subtree) bool { return !s.Core().WorkingStation().Custody().HoldsWhole(seg.Hash) })
	})]
	for range 8 {
		f.CutOff(true)
		early.Reopen(early.Options())
		lost := make(chan int)
		go func() { lost <- len(early.Core().WorkingStation().Custody().Locate(Patient, segments)) }()
		time.Sleep(300 * time.Millisecond)
		if f.CutOff(false); <-lost == 0 {
			return
		}
	}
	t.Error("segments count as lost every time, though their holders are only a moment late")
}
