package ask_test

import (
	"fmt"
	"io"
	"slices"
	"testing"

	. "tidewater"
	. "tidewater/test/harness"
)

// The box ends just short of a line of the index's grid, at 140.01229°E. Many leaves lie just beyond that, and among
// them is a record on the Tokyo datum, which puts it 0.003° further west.
func TestAreasOnWGS84(t *testing.T) {
	t.Parallel()
	const box, polygon = "139,35,140.012,36", "POLYGON((139 35,140.012 35,140.012 36,139 36,139 35))"
	f := NewFleet(t, 1, 4)
	writer := f.Join("boat")
	edits := []string{placed("m1000-enters", 140.013, 35.5, "Tokyo"), placed("leaves", 139.001, 35.5, "Tokyo"), placed("stays", 139, 35, "WGS 84")}
	for i := range 2000 {
		edits = append(edits, placed(fmt.Sprintf("m%04d", i), 140.013, 35+float64(i)/2000, "WGS84"))
	}
	writer.MustCommit(edits...)
	writer.MustSync()
	filters, want := []Filter{{WKT: polygon}, {BBox: box, Where: []string{"_bbox=WGS84"}}}, []string{"m1000-enters", "stays"}

	for _, filter := range filters {
		cold := f.Join("reader")
		if n := Must(cold.Query(Patient, Query{Filter: filter, Count: true}, io.Discard)).Records; n != 2 {
			t.Errorf("the shore counts %d for %+v", n, filter)
		}
		finds(t, cold, Query{Filter: filter}, want...)
	}
	finds(t, writer, Query{Filter: Filter{BBox: box}}, "leaves", "stays")

	// One boat keeps the box at sea, without its margin, and gains that at its next sync. The other keeps it in port.
	early, late := f.Join("boat"), f.Join("boat")
	Must(early.Ask(Patient, Query{Filter: Filter{BBox: box}, Credits: true}))
	f.CutOff(true)
	Must(early.Keep(Hasty, Filter{BBox: box}))
	for _, filter := range []Filter{{BBox: box}, {WKT: polygon}} {
		if _, err := early.Ask(Hasty, Query{Filter: filter}); err != nil || !Must(early.Measure(Hasty, filter)).Aboard {
			t.Errorf("without its margin, %+v is not aboard: %v", filter, err)
		}
	}
	f.CutOff(false)
	writer.MustCommit(`{"op":"patch","id":"m1000-enters","set":{"sex":"female"}}`)
	writer.MustSync()
	early.MustSync()
	late.MustSync()
	Must(late.Keep(Patient, Filter{BBox: box}))
	f.CutOff(true)
	for i, boat := range []*TestPeer{early, late} {
		dropCache(boat)
		for _, filter := range filters {
			if lines, err := boat.Ask(Hasty, Query{Filter: filter}); err != nil || !slices.Equal(idsOf(lines), want) {
				t.Errorf("at sea, boat %d finds %q for %+v: %v", i, idsOf(lines), filter, err)
			}
		}
	}
}
