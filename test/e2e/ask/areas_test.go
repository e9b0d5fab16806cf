package ask_test

import (
	"fmt"
	"slices"
	"testing"

	. "tidewater"
	. "tidewater/test/harness"
)

func placed(id string, longitude, latitude float64, datum string) string {
	return fmt.Sprintf(`{"op":"put","doc":{"occurrenceID":%q,"decimalLongitude":%v,"decimalLatitude":%v,"geodeticDatum":%q}}`,
		id, longitude, latitude, datum)
}

// areaHasBoth checks that an area has two records, whose ids are middle and edge.
func areaHasBoth(t *testing.T, area Filter, middle, edge string) {
	station := NewFleet(t, 1, 4).Stations[0]
	station.MustCommit(middle, edge)
	station.MustSync()
	for _, scan := range []bool{false, true} {
		got, want := idsOf(Must(station.Ask(Patient, Query{Filter: area, Scan: scan}))), []string{"edge", "middle"}
		if !slices.Equal(got, want) {
			t.Errorf("with scan %v, the area has %v, want %v", scan, got, want)
		}
	}
}

func TestBox_beyond180(t *testing.T) {
	t.Parallel()
	areaHasBoth(t, Filter{BBox: "177,-20,183,-15"}, placed("middle", 178, -17, "WGS84"), placed("edge", -178, -17, "WGS84"))
}

func TestPolygon_edgeAt180(t *testing.T) {
	t.Parallel()
	for name, sign := range map[string]float64{"east": 1, "west": -1} {
		t.Run(name, func(t *testing.T) {
			area := Filter{WKT: fmt.Sprintf("POLYGON((%[1]v 0,%[2]v 0,%[2]v 9,%[1]v 9,%[1]v 0))", sign*175, sign*180)}
			areaHasBoth(t, area, placed("middle", sign*178, 5, "WGS84"), placed("edge", -sign*180, 5, "WGS84"))
		})
	}
}

// 34.999°N on the Tokyo datum is 35.002°N on WGS 84.
func TestPolygon_otherDatumNearItsEdge(t *testing.T) {
	t.Parallel()
	area := Filter{WKT: "POLYGON((139 35,140 35,140 36,139 36,139 35))"}
	areaHasBoth(t, area, placed("middle", 139.5, 35.5, "Tokyo"), placed("edge", 139.5, 34.999, "Tokyo"))
}
