package tidewater

import (
	"io"
	"testing"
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
