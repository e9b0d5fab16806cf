package tidewater

import (
	"errors"
	"fmt"
	"io"
	"strings"
	"testing"

	"tidewater/internal/model/index"
	"tidewater/internal/model/record"
)

func TestASyncBringsTheCreditsOfWhatIsKept(t *testing.T) {
	t.Parallel()
	f := newFleet(t, 1, 5)
	f.load(20)
	boat := f.join("boat")
	must(boat.Keep(patient, west))
	must(f.stations[0].Import(patient, sightings(20, 200), ImportOptions{Message: Credit{Licence: "CC-BY-4.0"}.Message("")}))
	f.stations[0].sync()
	boat.sync()
	f.cutOff(true)
	if got := must(boat.Query(hasty, Query{Filter: west, Credits: true}, io.Discard)).Credits; got.Incomplete || len(got.Datasets) != 1 {
		t.Errorf("at sea, the credits are %+v", got)
	}
}

func TestASyncThatFindsNothingNewBringsCreditsThatWereMissed(t *testing.T) {
	t.Parallel()
	f := newFleet(t, 1, 5)
	must(f.stations[0].Import(patient, sightings(0, 200), ImportOptions{Message: Credit{Licence: "CC-BY-4.0"}.Message("")}))
	f.stations[0].sync()
	boat := f.join("boat")
	boat.sync()
	_, _, err := boat.db.Keep(patient, index.Filter(west), func(record.State) {}) // as if the link had dropped before the credits came
	check(t, err)
	boat.sync()
	f.cutOff(true)
	if got := must(boat.Query(hasty, Query{Filter: west, Credits: true}, io.Discard)).Credits; got.Incomplete || len(got.Datasets) != 1 {
		t.Errorf("at sea, the credits are %+v", got)
	}
}

func TestAnAutomaticSyncBringsCreditsThatWereMissed(t *testing.T) {
	t.Parallel()
	f, boat := keepsWithoutCredits(t)
	must(boat.Peer.sync(patient, SyncOptions{}, true))
	f.cutOff(true)
	if got := must(boat.Query(hasty, Query{Filter: west, Credits: true}, io.Discard)).Credits; got.Incomplete || len(got.Datasets) != 1 {
		t.Errorf("at sea, the credits are %+v", got)
	}
}

func keepsWithoutCredits(t *testing.T) (*fleet, *testPeer) {
	f := newFleet(t, 1, 5)
	must(f.stations[0].Import(patient, sightings(0, 200), ImportOptions{Message: Credit{Licence: "CC-BY-4.0"}.Message("")}))
	f.stations[0].sync()
	boat := f.join("boat")
	boat.sync()
	_, _, err := boat.db.Keep(patient, index.Filter(west), func(record.State) {}) // which brings the records alone
	check(t, err)
	return f, boat
}

func TestKeepSaysThatCreditsAreOutOfReach(t *testing.T) {
	t.Parallel()
	f, boat := keepsWithoutCredits(t)
	f.cutOff(true)
	if _, err := boat.Keep(hasty, west); !errors.Is(err, ErrUnreachable) {
		t.Errorf("without the credits, keep gives %v", err)
	}
	f.cutOff(false)
	must(boat.Keep(patient, west))
	f.cutOff(true)
	must(boat.Keep(hasty, west))
}

// A message may name a commit that was never made or, if an older build wrote it, say that it had no room for some.
func TestCreditsThatNobodyHasDoNotStopAKeep(t *testing.T) {
	t.Parallel()
	f := newFleet(t, 1, 5)
	boat := f.join("boat")
	for _, named := range []string{"0123456789abcdef01234567:1", "000000000000000000000000:0"} {
		must(f.stations[0].Commit(patient, strings.NewReader(put(0)), CommitOptions{Message: Credit{Title: "Survey"}.Message("Credits of: " + named)}))
		f.stations[0].sync()
		boat.sync()
		must(boat.Keep(patient, Filter{}))
		if got := must(boat.Query(patient, Query{Credits: true}, io.Discard)).Credits; got.Incomplete != strings.HasSuffix(named, ":0") {
			t.Errorf("with %s, the credits are %+v", named, got)
		}
	}
}

func TestARevertOfVeryManyDataSetsKeepsAllTheirCredits(t *testing.T) {
	t.Parallel()
	const sets = 220
	f := newFleet(t, 1, 5)
	boat, other := f.join("boat"), f.join("boat")
	var overwrite []string
	for n := range sets {
		must(boat.Import(patient, sightings(n, n+1), ImportOptions{Message: Credit{Title: fmt.Sprint("Survey ", n)}.Message("")}))
		overwrite = append(overwrite, fmt.Sprintf(`{"op":"put","doc":{"occurrenceID":%q}}`, idOf(n)))
	}
	roots := []string{boat.commit(overwrite...)}
	for i, want := range []int{sets, 0, sets} { // the revert is undone, and made again
		roots = append(roots, must(boat.Revert(patient, RevertOptions{Root: roots[i%2]})).Root)
		boat.sync()
		other.sync()
		if got := must(other.Query(patient, Query{Credits: true}, io.Discard)).Credits; got.Incomplete || len(got.Datasets) != want {
			t.Fatalf("there are %d of %d credits, and incomplete is %v", len(got.Datasets), want, got.Incomplete)
		}
	}
}

func TestACommitOnANewerRootBringsTheCreditsOfWhatIsKept(t *testing.T) {
	t.Parallel()
	f := newFleet(t, 1, 5)
	f.load(20)
	boat := f.join("boat")
	must(boat.Keep(patient, west))
	must(f.stations[0].Import(patient, sightings(20, 200), ImportOptions{Message: Credit{Licence: "CC-BY-4.0"}.Message("")}))
	f.stations[0].sync()
	newer := must(f.stations[0].Status(patient)).Root
	must(boat.Commit(patient, strings.NewReader(putA(`"x":1`)), CommitOptions{Parent: newer}))
	f.cutOff(true)
	if got := must(boat.Query(hasty, Query{Filter: west, Credits: true}, io.Discard)).Credits; got.Incomplete || len(got.Datasets) != 1 {
		t.Errorf("at sea, the credits are %+v", got)
	}
}

func TestAResolveOnANewerRootBringsTheCreditsOfWhatIsKept(t *testing.T) {
	t.Parallel()
	f := newFleet(t, 1, 5)
	f.load(20)
	boat, station := f.join("boat"), f.stations[0]
	must(boat.Keep(patient, west))
	must(station.Import(patient, sightings(20, 200), ImportOptions{Message: Credit{Licence: "CC-BY-4.0"}.Message("")}))
	station.sync()
	parent := must(station.Commit(patient, strings.NewReader(putA(`"x":0`)), CommitOptions{})).Root
	for _, x := range []string{`"x":1`, `"x":2`} {
		must(station.Commit(patient, strings.NewReader(setA(x)), CommitOptions{Parent: parent}))
	}
	station.sync()
	must(boat.Resolve(patient, Resolution{ID: "a", Field: "x", Value: []byte("1"), Root: must(station.Status(patient)).Root}))
	f.cutOff(true)
	if got := must(boat.Query(hasty, Query{Filter: west, Credits: true}, io.Discard)).Credits; got.Incomplete || len(got.Datasets) != 1 {
		t.Errorf("at sea, the credits are %+v", got)
	}
}
