package sync_test

import (
	"io"
	"testing"

	. "tidewater"
	"tidewater/internal/db/core"
	. "tidewater/test/harness"
)

func TestAHeldAreaHasItsCreditsAtSea(t *testing.T) {
	t.Parallel()
	f := NewFleet(t, 1, 5)
	for n, title := range []string{"Cod", "Sole"} {
		surveyor := f.Join("boat")
		Must(surveyor.Import(Patient, Sightings(n, n+1), ImportOptions{Message: Credit{Title: title}.Message("")}))
		surveyor.MustSync()
	}
	boat := f.Join("boat")
	boat.MustSync()
	Must(boat.Keep(Patient, Filter{BBox: West.BBox, Where: []string{"scientificName=Species 0"}}))
	boat.MustSync()
	f.CutOff(true)
	got := Must(boat.Query(core.Offline(Patient), Query{Filter: West, Credits: true}, io.Discard))
	if credits := len(got.Credits.Datasets); got.Records != 2 || credits != 2 || got.Credits.Incomplete {
		t.Errorf("the area has %d records and %d credits, and incomplete is %v; want 2 of each", got.Records, credits, got.Credits.Incomplete)
	}
}
