package sync_test

import (
	"strings"
	"testing"

	. "tidewater"
	"tidewater/internal/db/atlas"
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
	r := Must(boat.Import(atlas.Offline(Patient), file, ImportOptions{DryRun: true}))
	if r.Unchecked != 1 || r.ImportCounts == nil || *r.ImportCounts != (ImportCounts{Changed: 1, Contested: 1}) {
		t.Errorf("it reports %+v with %+v", r, r.ImportCounts)
	}
}
