package sync_test

import (
	"errors"
	"fmt"
	"io"
	"strings"
	"testing"

	"tidewater/internal/peer"

	. "tidewater"
	"tidewater/internal/model/index"
	"tidewater/internal/model/record"
	. "tidewater/test/harness"
)

func TestASyncBringsTheCreditsOfWhatIsKept(t *testing.T) {
	t.Parallel()
	f := NewFleet(t, 1, 5)
	f.Load(20)
	boat := f.Join("boat")
	Must(boat.Keep(Patient, West))
	Must(f.Stations[0].Import(Patient, Sightings(20, 200), ImportOptions{Message: Credit{Licence: "CC-BY-4.0"}.Message("")}))
	f.Stations[0].MustSync()
	boat.MustSync()
	f.CutOff(true)
	if got := Must(boat.Query(Hasty, Query{Filter: West, Credits: true}, io.Discard)).Credits; got.Incomplete || len(got.Datasets) != 1 {
		t.Errorf("at sea, the credits are %+v", got)
	}
}

func TestASyncThatFindsNothingNewBringsCreditsThatWereMissed(t *testing.T) {
	t.Parallel()
	f := NewFleet(t, 1, 5)
	Must(f.Stations[0].Import(Patient, Sightings(0, 200), ImportOptions{Message: Credit{Licence: "CC-BY-4.0"}.Message("")}))
	f.Stations[0].MustSync()
	boat := f.Join("boat")
	boat.MustSync()
	_, _, err := boat.Core().DB.Keeper.Keep(Patient, index.Filter(West), func(record.State) {}) // as if the link had dropped before the credits came
	Check(t, err)
	boat.MustSync()
	f.CutOff(true)
	if got := Must(boat.Query(Hasty, Query{Filter: West, Credits: true}, io.Discard)).Credits; got.Incomplete || len(got.Datasets) != 1 {
		t.Errorf("at sea, the credits are %+v", got)
	}
}

func TestAnAutomaticSyncBringsCreditsThatWereMissed(t *testing.T) {
	t.Parallel()
	f, boat := keepsWithoutCredits(t)
	Must(boat.Core().RunSync(Patient, peer.SyncOptions{}, true))
	f.CutOff(true)
	if got := Must(boat.Query(Hasty, Query{Filter: West, Credits: true}, io.Discard)).Credits; got.Incomplete || len(got.Datasets) != 1 {
		t.Errorf("at sea, the credits are %+v", got)
	}
}

func keepsWithoutCredits(t *testing.T) (*Fleet, *TestPeer) {
	f := NewFleet(t, 1, 5)
	Must(f.Stations[0].Import(Patient, Sightings(0, 200), ImportOptions{Message: Credit{Licence: "CC-BY-4.0"}.Message("")}))
	f.Stations[0].MustSync()
	boat := f.Join("boat")
	boat.MustSync()
	_, _, err := boat.Core().DB.Keeper.Keep(Patient, index.Filter(West), func(record.State) {}) // which brings the records alone
	Check(t, err)
	return f, boat
}

func TestKeepSaysThatCreditsAreOutOfReach(t *testing.T) {
	t.Parallel()
	f, boat := keepsWithoutCredits(t)
	f.CutOff(true)
	if _, err := boat.Keep(Hasty, West); !errors.Is(err, ErrUnreachable) {
		t.Errorf("without the credits, keep gives %v", err)
	}
	f.CutOff(false)
	Must(boat.Keep(Patient, West))
	f.CutOff(true)
	Must(boat.Keep(Hasty, West))
}

// A message may name a commit that was never made or, if an older build wrote it, say that it had no room for some.
func TestCreditsThatNobodyHasDoNotStopAKeep(t *testing.T) {
	t.Parallel()
	f := NewFleet(t, 1, 5)
	boat := f.Join("boat")
	for _, named := range []string{"0123456789abcdef01234567:1", "000000000000000000000000:0"} {
		Must(f.Stations[0].Commit(Patient, strings.NewReader(Put(0)), CommitOptions{Message: Credit{Title: "Survey"}.Message("Credits of: " + named)}))
		f.Stations[0].MustSync()
		boat.MustSync()
		Must(boat.Keep(Patient, Filter{}))
		if got := Must(boat.Query(Patient, Query{Credits: true}, io.Discard)).Credits; got.Incomplete != strings.HasSuffix(named, ":0") {
			t.Errorf("with %s, the credits are %+v", named, got)
		}
	}
}

func TestARevertOfVeryManyDataSetsKeepsAllTheirCredits(t *testing.T) {
	t.Parallel()
	const sets = 220
	f := NewFleet(t, 1, 5)
	boat, other := f.Join("boat"), f.Join("boat")
	var overwrite []string
	for n := range sets {
		Must(boat.Import(Patient, Sightings(n, n+1), ImportOptions{Message: Credit{Title: fmt.Sprint("Survey ", n)}.Message("")}))
		overwrite = append(overwrite, fmt.Sprintf(`{"op":"put","doc":{"occurrenceID":%q}}`, IDOf(n)))
	}
	roots := []string{boat.MustCommit(overwrite...)}
	for i, want := range []int{sets, 0, sets} { // the revert is undone, and made again
		roots = append(roots, Must(boat.Revert(Patient, RevertOptions{Root: roots[i%2]})).Root)
		boat.MustSync()
		other.MustSync()
		if got := Must(other.Query(Patient, Query{Credits: true}, io.Discard)).Credits; got.Incomplete || len(got.Datasets) != want {
			t.Fatalf("there are %d of %d credits, and incomplete is %v", len(got.Datasets), want, got.Incomplete)
		}
	}
}

func TestACommitOnANewerRootBringsTheCreditsOfWhatIsKept(t *testing.T) {
	t.Parallel()
	f := NewFleet(t, 1, 5)
	f.Load(20)
	boat := f.Join("boat")
	Must(boat.Keep(Patient, West))
	Must(f.Stations[0].Import(Patient, Sightings(20, 200), ImportOptions{Message: Credit{Licence: "CC-BY-4.0"}.Message("")}))
	f.Stations[0].MustSync()
	newer := Must(f.Stations[0].Status(Patient)).Root
	Must(boat.Commit(Patient, strings.NewReader(PutA(`"x":1`)), CommitOptions{Parent: newer}))
	f.CutOff(true)
	if got := Must(boat.Query(Hasty, Query{Filter: West, Credits: true}, io.Discard)).Credits; got.Incomplete || len(got.Datasets) != 1 {
		t.Errorf("at sea, the credits are %+v", got)
	}
}

func TestAResolveOnANewerRootBringsTheCreditsOfWhatIsKept(t *testing.T) {
	t.Parallel()
	f := NewFleet(t, 1, 5)
	f.Load(20)
	boat, station := f.Join("boat"), f.Stations[0]
	Must(boat.Keep(Patient, West))
	Must(station.Import(Patient, Sightings(20, 200), ImportOptions{Message: Credit{Licence: "CC-BY-4.0"}.Message("")}))
	station.MustSync()
	parent := Must(station.Commit(Patient, strings.NewReader(PutA(`"x":0`)), CommitOptions{})).Root
	for _, x := range []string{`"x":1`, `"x":2`} {
		Must(station.Commit(Patient, strings.NewReader(SetA(x)), CommitOptions{Parent: parent}))
	}
	station.MustSync()
	Must(boat.Resolve(Patient, Resolution{ID: "a", Field: "x", Value: []byte("1"), Root: Must(station.Status(Patient)).Root}))
	f.CutOff(true)
	if got := Must(boat.Query(Hasty, Query{Filter: West, Credits: true}, io.Discard)).Credits; got.Incomplete || len(got.Datasets) != 1 {
		t.Errorf("at sea, the credits are %+v", got)
	}
}
