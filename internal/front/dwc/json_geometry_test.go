package dwc

import "testing"

func TestFeatureGeometry(t *testing.T) {
	shape := func(kind, members, properties string) func(*testing.T) (string, error) {
		return given{name: "a.geojson", content: `{"type":"FeatureCollection","features":[{"type":"Feature","geometry":{"type":"` +
			kind + `",` + members + `},"properties":{"occurrenceID":"a"` + properties + `}}]}`}.gives("0.[footprintWKT,footprintWKT_2]")
	}
	const line = `"coordinates":[[3.10,55],[4,56]]`
	wantOutcomes(t, map[string]outcome{
		"line":            {shape("LineString", line, ""), `["LINESTRING(3.10 55,4 56)"]`},
		"points":          {shape("MultiPoint", line, ""), `["MULTIPOINT((3.10 55),(4 56))"]`},
		"polygon":         {shape("Polygon", `"coordinates":[[[0,0],[1,0],[1,1],[0,0]]]`, ""), `["POLYGON((0 0,1 0,1 1,0 0))"]`},
		"point":           {shape("Point", `"coordinates":[3,55]`, ""), `[]`},
		"height":          {shape("Point", `"coordinates":[3,55,-40]`, ""), `["POINT Z(3 55 -40)"]`},
		"collection":      {shape("GeometryCollection", `"geometries":[{"type":"Point","coordinates":[3,55]}]`, ""), `["GEOMETRYCOLLECTION(POINT(3 55))"]`},
		"empty":           {shape("Polygon", `"coordinates":[[]]`, ""), `[]`},
		"same_footprint":  {shape("LineString", line, `,"footprintWKT":"LINESTRING (3.1 55, 4 56)"`), `["LINESTRING (3.1 55, 4 56)"]`},
		"other_footprint": {shape("LineString", line, `,"footprintWKT":"POINT(1 2)"`), `["POINT(1 2)","LINESTRING(3.10 55,4 56)"]`},
		"malformed":       {shape("Polygon", line, ""), "refused: record 1: the feature's geometry"},
	})
}
