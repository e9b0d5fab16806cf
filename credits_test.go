package tidewater

import (
	"fmt"
	"io"
	"testing"

	"tidewater/internal/index"
	"tidewater/internal/knownbug"
	"tidewater/internal/record"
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

// An export to a file is refused while its credits are incomplete.
func TestKnownBugARevertOfVeryManyDataSetsLeavesTheirCreditsIncompleteForGood(t *testing.T) {
	t.Parallel()
	knownbug.Expect(t, "the credits are incomplete, with every commit in reach", func(t *testing.T) {
		const sets = 220
		station := newFleet(t, 1, 5).stations[0]
		var overwrite []string
		for n := range sets {
			must(station.Import(patient, sightings(n, n+1), ImportOptions{Message: Credit{Title: fmt.Sprint("Survey ", n)}.Message("")}))
			overwrite = append(overwrite, fmt.Sprintf(`{"op":"put","doc":{"occurrenceID":%q}}`, idOf(n)))
		}
		must(station.Revert(patient, RevertOptions{Root: station.commit(overwrite...)}))
		if must(station.Query(patient, Query{Credits: true}, io.Discard)).Credits.Incomplete {
			t.Fatal("the credits are incomplete, with every commit in reach")
		}
	})
}

func TestKnownBugKeepIsSilentAboutCreditsThatItLacks(t *testing.T) {
	knownbug.Expect(t, "keep succeeded, and the credits are incomplete", func(t *testing.T) {
		f := newFleet(t, 1, 5)
		must(f.stations[0].Import(patient, sightings(0, 200), ImportOptions{Message: Credit{Licence: "CC-BY-4.0"}.Message("")}))
		f.stations[0].sync()
		boat := f.join("boat")
		boat.sync()
		_, _, err := boat.db.Keep(patient, index.Filter(west), func(record.State) {}) // which brings the records alone
		check(t, err)
		f.cutOff(true)
		if _, err := boat.Keep(hasty, west); err == nil && must(boat.Query(hasty, Query{Filter: west, Credits: true}, io.Discard)).Credits.Incomplete {
			t.Error("keep succeeded, and the credits are incomplete")
		}
	})
}
