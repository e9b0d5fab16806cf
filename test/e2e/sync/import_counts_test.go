package sync_test

import (
	"errors"
	"strings"
	"testing"

	. "tidewater"
	"tidewater/internal/db/core"
	. "tidewater/test/harness"
)

func TestImportCountsWhatItCanCompare(t *testing.T) {
	t.Parallel()
	f := NewFleet(t, 1, 3)
	f.Load(2000)
	boat := f.Join("boat")
	Must(boat.Import(Patient, strings.NewReader(DocA(`"n":1`)), ImportOptions{}))
	boat.MustCommit(SetA(`"n":5`))
	boat.MustSync()
	Must(boat.Keep(Patient, Filter{IDFrom: "a", IDTo: "b"}))
	file := strings.NewReader(DocA(`"n":2`) + "\n" + `{"occurrenceID":"r05-new"}`)
	r := Must(boat.Import(core.Offline(Patient), file, ImportOptions{DryRun: true}))
	if r.Unchecked != 1 || r.ImportCounts == nil || *r.ImportCounts != (ImportCounts{Changed: 1, Contested: 1}) {
		t.Errorf("it reports %+v with %+v", r, r.ImportCounts)
	}
}

func TestImportThatAgreesWithAnOldHead(t *testing.T) {
	t.Parallel()
	f := NewFleet(t, 1, 3)
	f.Load(3)
	station, boat := f.Stations[0], f.Join("boat")
	boat.MustSync()
	station.MustCommit(Remove(1), Patch(2, `"n":5`))
	station.MustSync()
	for n, edited := range []bool{false, true, true} {
		_, err := boat.Import(Patient, Sightings(n, n+1), ImportOptions{})
		if errors.Is(err, ErrBadInput) != edited || !edited && err != nil {
			t.Errorf("the import of row %d gives %v", n, err)
		}
	}
}

func TestPendingImportThatAgreesKeepsTheCredit(t *testing.T) {
	t.Parallel()
	f, credit := NewFleet(t, 1, 3), Credit{Title: "Skua survey", Licence: "CC-BY-NC"}
	Must(f.Stations[0].Import(Patient, Sightings(0, 3), ImportOptions{Message: credit.Message("")}))
	boat := f.Join("boat")
	boat.MustSync()
	Must(boat.Import(Patient, Sightings(0, 3), ImportOptions{}))
	if got := Must(boat.Query(Patient, Query{Credits: true}, new(strings.Builder))).Credits; got.Joined() != credit {
		t.Errorf("the credits are %+v", got)
	}
}
