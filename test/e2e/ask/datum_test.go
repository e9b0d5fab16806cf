package ask_test

import (
	"errors"
	"fmt"
	"io"
	"slices"
	"strings"
	"testing"

	. "tidewater"
	"tidewater/internal/db/view"
	"tidewater/internal/model/history"
	"tidewater/internal/model/index"
	"tidewater/internal/store/chunk"
	. "tidewater/test/harness"
)

// The box ends just short of a line of the index's grid, at 140.01229°E.
const tokyoBox, tokyoPolygon = "139,35,140.012,36", "POLYGON((139 35,140.012 35,140.012 36,139 36,139 35))"

// The Tokyo datum puts a record 0.003° further west.
var (
	enters = placed("m1000-enters", 140.013, 35.5, "Tokyo")
	leaves = placed("leaves", 139.001, 35.5, "Tokyo")
	stays  = placed("stays", 139, 35, "WGS 84")
)

// fleetOffTokyo settles some edits, and many leaves of records just beyond the box. It returns their writer too.
func fleetOffTokyo(t *testing.T, edits ...string) (*Fleet, *TestPeer) {
	f := NewFleet(t, 1, 4)
	writer := f.Join("boat")
	for i := range 2000 {
		edits = append(edits, placed(fmt.Sprintf("m%04d", i), 140.013, 35+float64(i)/2000, "WGS84"))
	}
	writer.MustCommit(edits...)
	writer.MustSync()
	return f, writer
}

// keeperWithoutMargin returns a boat that keeps the box as earlier builds did. It leaves the fleet cut off.
func keeperWithoutMargin(f *Fleet) *TestPeer {
	boat := f.Join("boat")
	Must(boat.Ask(Patient, Query{Filter: Filter{BBox: tokyoBox, Where: []string{"_margin=none"}}, Credits: true}))
	f.CutOff(true)
	var b chunk.Batch
	kept := index.Selection{Range: index.Cell, Filter: index.Filter{BBox: tokyoBox}}
	b.Set(view.KeepKey(kept.Filter), history.Marshal(kept))
	if err := boat.Core().DB.Persist(&b); err != nil {
		panic(err)
	}
	return boat
}

func TestAreaKeptWithoutMargin(t *testing.T) {
	q := Query{Filter: Filter{WKT: tokyoPolygon}}
	for name, edits := range map[string][]string{"among_other_datums": {enters, leaves, stays}, "with_one_in_the_margin": {enters, stays}} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			f, _ := fleetOffTokyo(t, edits...)
			boat := keeperWithoutMargin(f)
			if lines, err := boat.Ask(Hasty, q); !errors.Is(err, ErrUnreachable) || !strings.Contains(err.Error(), "_margin=none") {
				t.Errorf("at sea it finds %q, %v", idsOf(lines), err)
			}
			if lines, err := boat.Ask(Hasty, Query{Filter: Filter{WKT: tokyoPolygon, Where: []string{"_margin=none"}}}); err != nil || len(lines) != 1 {
				t.Errorf("without the margin it finds %q, %v", idsOf(lines), err)
			}
			if r, err := boat.Query(Hasty, Query{Filter: Filter{BBox: tokyoBox}}, io.Discard); err != nil || r.Records != 1 || unjudgedOf(r.Unjudged) != "datum 0 []" {
				t.Errorf("the box finds %d records, and says %q: %v", r.Records, unjudgedOf(r.Unjudged), err)
			}
			f.CutOff(false)
			finds(t, boat, q, "m1000-enters", "stays")
		})
	}
}

func TestAreasOnWGS84(t *testing.T) {
	t.Parallel()
	f, writer := fleetOffTokyo(t, enters, leaves, stays)
	filters, want := []Filter{{WKT: tokyoPolygon}, {BBox: tokyoBox}, {BBox: tokyoBox, Where: []string{"_bbox=WGS84"}}}, []string{"m1000-enters", "stays"}

	for _, filter := range filters {
		cold := f.Join("reader")
		if n := Must(cold.Query(Patient, Query{Filter: filter, Count: true}, io.Discard)).Records; n != 2 {
			t.Errorf("the shore counts %d for %+v", n, filter)
		}
		finds(t, cold, Query{Filter: filter}, want...)
	}

	// One boat keeps the box without its margin, and gains that at its next sync. The other keeps it in port.
	late, early := f.Join("boat"), keeperWithoutMargin(f)
	for _, filter := range []Filter{{BBox: tokyoBox}, {WKT: tokyoPolygon, Where: []string{"_margin=none"}}} {
		if _, err := early.Ask(Hasty, Query{Filter: filter}); err != nil || !Must(early.Measure(Hasty, filter)).Aboard {
			t.Errorf("without its margin, %+v is not aboard: %v", filter, err)
		}
	}
	f.CutOff(false)
	writer.MustCommit(`{"op":"patch","id":"m1000-enters","set":{"sex":"female"}}`)
	writer.MustSync()
	early.MustSync()
	late.MustSync()
	Must(late.Keep(Patient, Filter{BBox: tokyoBox}))
	f.CutOff(true)
	for i, boat := range []*TestPeer{early, late} {
		dropCache(boat)
		for _, filter := range filters {
			if lines, err := boat.Ask(Hasty, Query{Filter: filter}); err != nil || !slices.Equal(idsOf(lines), want) {
				t.Errorf("at sea, boat %d finds %q for %+v: %v", i, idsOf(lines), filter, err)
			}
			if size, err := boat.Measure(Hasty, filter); err != nil || !size.Aboard {
				t.Errorf("at sea, boat %d measures %+v as %+v: %v", i, filter, size, err)
			}
		}
	}
}

func TestAreaKeptWithoutMargin_isAboardOnlyIfItsQueryWorks(t *testing.T) {
	t.Parallel()
	for _, edits := range [][]string{{enters, leaves, stays}, {stays}} {
		f, _ := fleetOffTokyo(t, edits...)
		boat := keeperWithoutMargin(f)
		for _, filter := range []Filter{{WKT: tokyoPolygon}, {BBox: tokyoBox, Where: []string{"_bbox=WGS84"}}} {
			if size, err := boat.Measure(Hasty, filter); size.Aboard {
				t.Errorf("at sea %+v measures %+v, %v", filter, size, err)
			}
		}
		if size, err := boat.Measure(Hasty, Filter{WKT: tokyoPolygon, Where: []string{"_margin=none"}}); !size.Aboard {
			t.Errorf("without the margin it measures %+v, %v", size, err)
		}
	}
}
