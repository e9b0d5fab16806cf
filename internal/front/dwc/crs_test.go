package dwc

import (
	"io"
	"math"
	"strings"
	"testing"

	"github.com/parquet-go/parquet-go"
	"github.com/paulmach/orb"
	"github.com/paulmach/orb/encoding/wkb"
	"github.com/tidwall/gjson"

	"tidewater"
	"tidewater/internal/front/export"
)

func TestGeoParquetPoints(t *testing.T) {
	type point struct {
		X float64 `parquet:"x"`
		Y float64 `parquet:"y"`
	}
	type native struct {
		ID string `parquet:"occurrenceID"`
		At point  `parquet:"geometry"`
	}
	type binary struct {
		ID string `parquet:"occurrenceID"`
		At []byte `parquet:"geometry"`
	}
	for crs, refusal := range map[string]string{
		``: "",
		`,"crs":{"type":"GeographicCRS","name":"WGS 84"}`:                       "",
		`,"crs":{"type":"GeographicCRS","id":{"authority":"EPSG","code":4258}}`: "",
		`,"crs":{"type":"GeographicCRS","id":{"authority":"EPSG","code":4301}}`: "in 4301",
		`,"crs":{"type":"ProjectedCRS","name":"WGS 84 / UTM zone 31N"}`:         "UTM zone 31N",
		`,"crs":null`: "unstated",
	} {
		about := func(encoding string) parquet.WriterOption {
			return parquet.KeyValueMetadata("geo", `{"primary_column":"geometry","columns":{"geometry":{"encoding":"`+encoding+`"`+crs+`}}}`)
		}
		var files [2]strings.Builder
		must(t, parquet.Write(&files[0], []native{{"a", point{3.25, 55}}}, about("point")))
		must(t, parquet.Write(&files[1], []binary{{"a", wkb.MustMarshal(orb.Point{3.25, 55})}}, about("WKB")))
		for i := range files {
			if refusal != "" {
				refused(t, "a.parquet", files[i].String(), Options{}, refusal)
				converted(t, writeFile(t, "a.parquet", files[i].String()), Options{Map: map[string]string{"geometry": ""}})
				continue
			}
			got, _ := converted(t, writeFile(t, "a.parquet", files[i].String()), Options{})
			wantRecords(t, got, `{"occurrenceID":"a","decimalLongitude":3.25,"decimalLatitude":55}`)
		}
	}
}

func TestGeoJSONSystems(t *testing.T) {
	crs := func(name string) string { return `"crs":{"type":"name","properties":{"name":"` + name + `"}},` }
	file := func(top, inner string) string {
		return `{` + top + `"features":[{"properties":{"occurrenceID":"a"},"geometry":{` + inner + `"type":"Point","coordinates":[3,55]}}]}`
	}
	for _, name := range []string{"urn:ogc:def:crs:OGC:1.3:CRS84", "urn:ogc:def:crs:EPSG::4258", "EPSG:4326"} {
		converted(t, writeFile(t, "a.geojson", file(crs(name), crs(name))), Options{})
	}
	link := `"crs":{"type":"link","properties":{"href":"http://example.org/ref/epsg/4326/proj4/"}},`
	converted(t, writeFile(t, "a.geojson", file(link, "")), Options{})
	refused(t, "a.geojson", file(crs("urn:ogc:def:crs:EPSG::4230"), ""), Options{}, "EPSG::4230")
	refused(t, "a.geojson", file(crs("WGS 84 / UTM zone 31N"), ""), Options{}, "UTM")
	refused(t, "a.geojson", file("", crs("EPSG:3857")), Options{}, "record 1")
}

func TestOtherDatums(t *testing.T) {
	p := newPeer(t)
	res, err := Import(t.Context(), p, writeFile(t, "a.csv", "occurrenceID,decimalLatitude,decimalLongitude,geodeticDatum\n"+
		"a,35.25,139.5,EPSG:4301\nb,35.25,139.5,WGS 84\nc,35.25,139.5,Bermuda 1957\n"), tidewater.ImportOptions{}, Options{})
	must(t, err)
	found, err := p.Query(t.Context(), tidewater.Query{Filter: tidewater.Filter{BBox: "139,35,140,36"}, Count: true}, io.Discard)
	if must(t, err); noted(res.Summary, "other_datum") != 2 || found.OtherDatums != 2 {
		t.Errorf("a search counts %d, and the summary is\n%v", found.OtherDatums, res.Summary)
	}
	for _, fields := range [][]string{nil, {"sex"}} {
		text, _ := exported(t, p, tidewater.Query{Fields: fields}, export.GeoJSON, export.Layout{})
		at := gjson.Get(text, `features.#(id=="a").geometry.coordinates`).Array()
		if math.Hypot(at[0].Num-139.496806, at[1].Num-35.253280) > 1e-4 || strings.Count(text, "[139.5,35.25]") != 2 ||
			!strings.Contains(gjson.Get(text, "tidewater.datums").Str, "2 of the records") {
			t.Errorf("the export is %s", text)
		}
	}
}

// GDAL writes all of these, and a GIS often makes a list of each point.
func TestOnlyPoint(t *testing.T) {
	const want = `{"decimalLongitude":3.1,"decimalLatitude":-55}`
	for geometry, placed := range map[string]bool{
		`[3.1,-55]`: true, `[[3.1,-55,7]]`: true, `[{"x":3.1,"y":-55}]`: true, `"POINT (3.1 -55)"`: true,
		`"POINT Z (3.1 -55 7)"`: true, `"MULTIPOINT((3.1 -55))"`: true,
		`[null,null]`: false, `[[3.1,-55],[4,5]]`: false, `"MULTIPOINT((3.1 -55),(4 5))"`: false, `"POINT EMPTY"`: false, ``: false,
	} {
		if got := onlyPoint(geometry); (got != nil) != placed || placed && string(got.AppendJSON(nil)) != want {
			t.Errorf("%s is at %v", geometry, got)
		}
	}
	const feature = `{"type":"Feature","properties":{"occurrenceID":"a"},"geometry":{"type":"MultiPoint","coordinates":[[3.1,-55]]}}`
	path := writeFile(t, "a.geojson", `{"features":[`+feature+`,{"properties":{"occurrenceID":"b"}}]}`)
	got, _ := converted(t, path, Options{})
	wantRecords(t, got, `{"occurrenceID":"a",`+want[1:], `{"occurrenceID":"b"}`)
	if lines := importedLines(t, path, Options{}); !strings.Contains(lines[0], `"decimalLatitude":null`) || strings.Contains(lines[1], "_was") {
		t.Errorf("the literal readings are in %s", lines)
	}
	refused(t, "a.geojsonl", feature+"\n", Options{Dataset: "d"}, "in no FeatureCollection")
}
