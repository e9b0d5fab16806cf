package dwc

import (
	"errors"
	"fmt"
	"io"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"tidewater"
	"tidewater/internal/front/export"
	"tidewater/internal/front/terms"
)

func TestDegrees(t *testing.T) {
	for text, want := range map[string]string{
		"55°30.2'N": "55.503333", "55 30,2 s": "-55.503333", "N55°30′12″": "55.503333", "55:30:12.5S": "-55.503472", "-0° 30'": "-0.5",
		"12.5N": "12.5", "12°": "12", "0°S": "0", "55 30S": "-55.5",
		"55.5": "", "55°60'N": "", "55°30'E": "", "-55°30'N": "", "55.5°30'": "", "55.5.3N": "", "N": "", "": "",
	} {
		if got := Degrees("decimalLatitude", text); got != want {
			t.Errorf("%s is %q, want %q", text, got, want)
		}
	}
	if got := Degrees("decimalLongitude", "003°15'W") + Degrees("locality", "3°W"); got != "-3.25" {
		t.Errorf("got %s", got)
	}
}

func TestFlaws(t *testing.T) {
	for set, want := range map[string]string{
		`"eventDate":"2025-02-30"`: "date", `"eventDate":"2024-02-29/2024-03-01"`: "", `"eventDate":"2925-01-01"`: "date", `"eventDate":1986`: "",
		`"year":2025,"month":2,"day":29`: "date", `"month":2,"day":29`: "", `"day":31`: "", `"month":13`: "date",
		`"individualCount":-3`: "count", `"individualCount":2.5`: "count", `"individualCount":"0"`: "",
		`"decimalLatitude":0,"decimalLongitude":0.0`: "position", `"decimalLatitude":0,"decimalLongitude":180`: "",
		`"decimalLatitude":90.1,"decimalLongitude":"3E"`:      "positionposition",
		`"minimumDepthInMeters":80,"maximumDepthInMeters":30`: "depth", `"minimumDepthInMeters":20,"maximumDepthInMeters":-999`: "depth",
		`"maximumDepthInMeters":99999`: "depth", `"depth":9999.9`: "depth", `"minimumDepthInMeters":"deep"`: "depth", `"depth":"shallow"`: "",
		`"minimumDepthInMeters":0,"maximumDepthInMeters":10935`: "", `"geodeticDatum":"ED50"`: "datum", `"geodeticDatum":"WGS 84"`: "",
		`"scientificName":"Gadus\u00a0morhua"`: "name", `"scientificName":"Abra Müller"`: "",
		`"IndividualCount":1,"myOwn":1,"sex":null`: "field_name",
	} {
		got := ""
		for _, f := range EditFlaws(`{"op":"patch","id":"a","set":{` + set + `}}`) {
			if got += f.Kind; f.ID != "a" {
				t.Errorf("a flaw of %q", f.ID)
			}
		}
		if got != want {
			t.Errorf("%s has the flaws %q, want %q", set, got, want)
		}
	}
}

func refused(t *testing.T, name, content string, o Options, want string) {
	t.Helper()
	if _, err := Convert(t.Context(), writeFile(t, name, content), o, io.Discard); !errors.Is(err, tidewater.ErrBadInput) || !strings.Contains(err.Error(), want) {
		t.Errorf("%.60q: got %v, want a refusal with %q", content, err, want)
	}
}

func TestJSONArraysAndGeoJSON(t *testing.T) {
	got, _ := converted(t, writeFile(t, "a.json", "\ufeff [\n{\"occurrenceID\": \"a\",\n\"n\": [1.50, 9007199254740993]}, {\"id\":7,\"year\":1999}]"), Options{})
	wantRecords(t, got, `{"occurrenceID":"a","n":[1.50,9007199254740993]}`, `{"occurrenceID":"a:7","id":7,"year":1999,"eventDate":"1999"}`)
	features := `"features":[{"id":"f1","geometry":{"type":"Point","coordinates":[3.10,55]},"properties":{"species":"Abra alba"}},
		{"geometry":null,"properties":{"occurrenceID":"b"}}]`
	got, sum := converted(t, writeFile(t, "a.json", `{"type": "FeatureCollection", "name": "x", `+features+`, "bbox": []}`), Options{})
	wantRecords(t, got, `{"occurrenceID":"a:f1","id":"f1","species":"Abra alba","decimalLongitude":3.10,"decimalLatitude":55}`, `{"occurrenceID":"b"}`)
	if sum.SuggestedMap["species"] != "scientificName" {
		t.Errorf("suggested %v", sum.SuggestedMap)
	}
	refused(t, "a.geojson", `{"crs":{"properties":{"name":"EPSG:3857"}},`+features+`}`, Options{}, "WGS 84")
	refused(t, "a.geojson", `{`+features, Options{}, "cut short")
	refused(t, "a.json", `[{"occurrenceID":"a"}`, Options{}, "a.json, ")
	refused(t, "a.json", `[{"occurrenceID":"a"}] [{"occurrenceID":"b"}]`, Options{}, "more follows")
	refused(t, "a.json", `[{"occurrenceID":"a"},7]`, Options{}, "record 2")
}

func workbookOf(t *testing.T, rows string) string {
	return zipped(t, map[string]string{
		workbookFile:                 `<workbook xmlns:r="r"><workbookPr date1904="1"/><sheets><sheet name="Hauls" r:id="b"/><sheet name="Notes" r:id="a"/></sheets></workbook>`,
		"xl/_rels/workbook.xml.rels": `<Relationships><Relationship Id="a" Target="notes.xml"/><Relationship Id="b" Target="/xl/hauls.xml"/></Relationships>`,
		"xl/sharedStrings.xml":       `<sst><si><t>occurrenceID</t></si><si><r><t>event</t></r><r><t>Date</t></r></si><si><t>decimalLatitude</t></si></sst>`,
		"xl/styles.xml": `<styleSheet><numFmts><numFmt numFmtId="164" formatCode="dd.mm.yy"/><numFmt numFmtId="165" formatCode="0.0&quot; deg&quot;"/></numFmts>
			<cellXfs><xf numFmtId="0"/><xf numFmtId="164"/><xf numFmtId="165"/></cellXfs></styleSheet>`,
		"xl/hauls.xml": `<worksheet><sheetData><row><c t="s"><v>0</v></c><c t="s"><v>1</v></c><c t="s"><v>2</v></c></row>` + rows + `</sheetData></worksheet>`,
	})
}

func TestWorkbooks(t *testing.T) {
	got, sum := converted(t, writeFile(t, "a.xlsx", workbookOf(t, `
		<row r="2"><c r="A2"><v>12</v></c><c r="B2" s="1"><v>43830.562499999993</v></c><c r="C2" s="2"><v>55.100000000000001</v></c></row>
		<row r="9"><c r="A9" t="inlineStr"><is><t>007</t></is></c><c r="C9" t="str"><v>55°30'S</v></c></row>`)), Options{})
	wantRecords(t, got, `{"occurrenceID":"12","eventDate":"2024-01-01T13:30:00","decimalLatitude":55.1}`, `{"occurrenceID":"007","decimalLatitude":-55.5}`)
	if noted(sum, "other_sheet") != 1 {
		t.Errorf("the summary is %v", sum)
	}
	refused(t, "a.xlsx", workbookOf(t, ""), Options{Sheet: "Fish"}, `["Hauls" "Notes"]`)
	refused(t, "a.xlsx", workbookOf(t, `<row r="4"><c t="s"><v>-1</v></c></row>`), Options{}, "row 4")
	refused(t, "a.xlsx", workbookOf(t, `<row><c r="D2"><v>1</v></c></row>`), Options{}, "no heading")
	refused(t, "a.xlsx", workbookOf(t, `<row/><`), Options{}, "hauls.xml")
	refused(t, "a.xls", "\xd0\xcf\x11\xe0", Options{}, "save it as .xlsx")
}

func TestFilesThatGDALWrites(t *testing.T) {
	if _, err := exec.LookPath("ogr2ogr"); err != nil {
		t.Skip("SKIPPED: ogr2ogr is not installed; `make test-tools` says how to get it")
	}
	from := writeFile(t, "in.csv", "occurrenceID,scientificName,eventDate,decimalLatitude,decimalLongitude\na,Æga,2020-02-29,55.1,-3.25\n")
	for _, name := range []string{"a.xlsx", "a.geojson"} {
		path := filepath.Join(t.TempDir(), name)
		if out, err := exec.Command("ogr2ogr", path, from, "-oo", "AUTODETECT_TYPE=YES").CombinedOutput(); err != nil {
			t.Fatalf("%v: %s", err, out)
		}
		got, _ := converted(t, path, Options{})
		wantRecords(t, got, `{"occurrenceID":"a","scientificName":"Æga","eventDate":"2020-02-29","decimalLatitude":55.1,"decimalLongitude":-3.25}`)
	}
}

func TestNDJSONGetsADateFromItsPartsHoweverLongItIs(t *testing.T) {
	var lines strings.Builder
	for i := range surveyed {
		fmt.Fprintf(&lines, `{"occurrenceID":"%d","year":2001,"eventDate":"2002"}`+"\n", i)
	}
	fmt.Fprintf(&lines, `{"occurrenceID":"last","note":"%s","year":"2001","month":2,"day":3}`, strings.Repeat("x", 600<<10))
	p := newPeer(t)
	res, err := Import(t.Context(), p, writeFile(t, "a.ndjson", lines.String()), tidewater.ImportOptions{}, Options{})
	must(t, err)
	got, _ := exported(t, p, tidewater.Query{Filter: tidewater.Filter{To: "2002"}, Fields: []string{"eventDate"}}, export.NDJSON, export.Layout{})
	if !strings.Contains(got, `"2001-02-03"`) || strings.Count(got, "\n") != 1 || noted(res.Summary, "made_date") != 1 || res.Records != surveyed+1 {
		t.Errorf("got %.200s, and the summary %v", got, res.Summary)
	}
}

func TestAnArchivesCreditIsInEveryExportOfItsRecords(t *testing.T) {
	p := newPeer(t, `{"occurrenceID":"~mine"}`)
	_, err := Import(t.Context(), p, "testdata/dwca-nsbs-v1.6.zip", tidewater.ImportOptions{Message: "for the paper"}, Options{})
	must(t, err)
	for _, f := range []export.Format{export.CSV, export.GeoJSON, export.GeoParquet, export.Archive} {
		for _, q := range []tidewater.Query{{Limit: 2}, {Filter: tidewater.Filter{IDFrom: "~"}}} {
			content, _ := exported(t, p, q, f, export.Layout{RootColumn: true})
			path := writeFile(t, "a"+f.Extension(), content)
			records, sum := converted(t, path, Options{})
			if f == export.Archive {
				content = sum.Credit.Licence
			}
			for _, part := range []string{"North Sea Benthos Survey", "(CC-BY) 4.0 License", "creativecommons.org/licenses/by/4.0", "Craeymeersh J."} {
				if strings.Contains(content, part) != (q.Limit > 0) || strings.Contains(strings.Join(records, ""), "CC-BY") {
					t.Errorf("%s of %+v is wrong about %q", f, q, part)
				}
			}
		}
	}
}

func TestNDJSONRecordsComeBackAsTheyWentInUnlessTheyNameADay(t *testing.T) {
	const vague = `{"occurrenceID":"a","year":2001}` + "\n" + `{"occurrenceID":"b","year":2001,"month":2}` + "\n"
	const exact = `{"occurrenceID":"c","year":2001,"month":2,"day":3}` + "\n"
	for text, o := range map[string]Options{vague: {}, exact: {NoMadeDates: true}} {
		p, path := newPeer(t), writeFile(t, "a.ndjson", text)
		_, err := Import(t.Context(), p, path, tidewater.ImportOptions{}, o)
		must(t, err)
		stored, _ := exported(t, p, tidewater.Query{}, export.NDJSON, export.Layout{})
		if previewed, _ := converted(t, path, o); strings.Contains(stored+strings.Join(previewed, ""), "eventDate") {
			t.Errorf("%s is stored as %s, and previewed as %s", text, stored, previewed)
		}
	}
}

func TestReplacingGivesACreditToRecordsThatLackIt(t *testing.T) {
	p, path := newPeer(t), writeFile(t, "a.csv", "occurrenceID,individualCount\na,1\nb,2\n")
	for i, c := range []struct {
		licence string
		changed int64
	}{{"", 0}, {"CC-BY", 2}, {"CC-BY", 0}} {
		res, err := Import(t.Context(), p, path, tidewater.ImportOptions{Replace: true}, Options{Credit: tidewater.Credit{Licence: c.licence}})
		must(t, err)
		if got, _ := exported(t, p, tidewater.Query{}, export.GeoJSON, export.Layout{}); res.Changed != c.changed || !strings.Contains(got, c.licence) {
			t.Errorf("import %d changed %d records, and the export is %s", i, res.Changed, got)
		}
	}
}

func TestRecordsOwnTermsAreCredited(t *testing.T) {
	p := newPeer(t, `{"occurrenceID":"a","license":"CC_BY_NC_4_0","rightsHolder":"Havforskning"}`, `{"occurrenceID":"b","license":"CC0_1_0"}`)
	for _, f := range []export.Format{export.CSV, export.GeoJSON, export.GeoParquet, export.Archive} {
		for from, restricted := range map[string]bool{"": true, "b": false} {
			content, _ := exported(t, p, tidewater.Query{Filter: tidewater.Filter{IDFrom: from}, Fields: []string{terms.IDField}}, f, export.Layout{RootColumn: true})
			_, sum := converted(t, writeFile(t, "a"+f.Extension(), content), Options{})
			got := sum.Credit.String()
			if !strings.Contains(got, "CC0_1_0") || strings.Contains(got, "CC_BY_NC_4_0") != restricted || strings.Contains(got, "Havforskning") != restricted {
				t.Errorf("%s from %q credits %s", f, from, got)
			}
		}
	}
}

func TestRecordsOwnTermsAreBounded(t *testing.T) {
	var records []string
	for i := range 1000 {
		records = append(records, fmt.Sprintf(`{"occurrenceID":"%04d","license":"L%d","rightsHolder":"H%[1]d"}`, i, i/999))
	}
	res, err := newPeer(t, records...).Query(t.Context(), tidewater.Query{Count: true, Credits: true}, io.Discard)
	must(t, err)
	if lines := res.Credits.Lines(); len(lines) != 202 || !strings.Contains(strings.Join(lines, "\n"), "Licence: L1") {
		t.Errorf("there are %d lines, which end in %q", len(lines), lines[len(lines)-1])
	}
}
