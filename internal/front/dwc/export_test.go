package dwc

import (
	"archive/zip"
	"bytes"
	"errors"
	"fmt"
	"io"
	"slices"
	"strings"
	"testing"

	"github.com/parquet-go/parquet-go"
	"github.com/rivo/uniseg"
	"github.com/tidwall/gjson"

	"tidewater"
	"tidewater/internal/front/export"
	"tidewater/internal/front/scratch"
	"tidewater/internal/front/terms"
)

func newPeer(t *testing.T, records ...string) *tidewater.Peer {
	p, err := tidewater.Init(t.TempDir(), 8, tidewater.Options{})
	must(t, err)
	t.Cleanup(func() { must(t, p.Close()) })
	if len(records) > 0 {
		_, err = Import(t.Context(), p, "-", tidewater.ImportOptions{}, Options{Stdin: strings.NewReader(strings.Join(records, "\n"))})
		must(t, err)
	}
	return p
}

func exported(t *testing.T, db tidewater.DB, q tidewater.Query, f export.Format, l export.Layout) (content, root string) {
	t.Helper()
	a, err := export.Ask(t.Context(), db, q, f)
	must(t, err)
	defer a.Close()
	var out strings.Builder
	must(t, a.Write(&out, l))
	return out.String(), a.Root
}

func sampleRecords() []string {
	return []string{
		`{"occurrenceID":"a","scientificName":"Gadus morhua","eventDate":"2020-05-01","decimalLatitude":60.5,"decimalLongitude":-3.25,` +
			`"individualCount":9007199254740993,"net size/mm":"5\" mesh,\nfine","measurements":[{"measurementType":"length","measurementValue":41.5},{"measurementValue":"ripe"}]}`,
		`{"occurrenceID":"b","scientificName":"鱈 \u001b[2J","decimalLatitude":91,"decimalLongitude":0,"geometry":"mine"}`,
	}
}

func TestExportsImportAsTheSameRecordsAndNameTheirRoot(t *testing.T) {
	p := newPeer(t, sampleRecords()...)
	for _, f := range []export.Format{export.NDJSON, export.CSV, export.GeoParquet, export.Archive} {
		t.Run(string(f), func(t *testing.T) {
			content, root := exported(t, p, tidewater.Query{}, f, export.Layout{RootColumn: true})
			got, _ := converted(t, writeFile(t, "a"+f.Extension(), content), Options{})
			wantRecords(t, got, sampleRecords()...)
			if again, _ := exported(t, p, tidewater.Query{Root: root}, f, export.Layout{RootColumn: true}); again != content {
				t.Error("the same root gave other bytes")
			}
			if f == export.Archive {
				z, err := zip.NewReader(strings.NewReader(content), int64(len(content)))
				must(t, err)
				if name := readMetadata(z, "eml.xml").name; name != "tidewater:"+root {
					t.Errorf("the archive calls itself %q", name)
				}
			} else if f != export.NDJSON && !strings.Contains(content, root) {
				t.Error("the root is not named")
			}
		})
	}
}

func TestGeoJSON(t *testing.T) {
	content, root := exported(t, newPeer(t, sampleRecords()...), tidewater.Query{Fields: []string{"eventDate"}}, export.GeoJSON, export.Layout{})
	wantRecords(t, []string{content}, `{"type":"FeatureCollection","root":"`+root+`","tidewater":{"root":"`+root+`","filter":{},"records":2},"features":[
		{"type":"Feature","id":"a","geometry":{"type":"Point","coordinates":[-3.25,60.5]},
		 "properties":{"occurrenceID":"a","eventDate":"2020-05-01","decimalLatitude":60.5,"decimalLongitude":-3.25}},
		{"type":"Feature","id":"b","geometry":null,"properties":{"occurrenceID":"b","decimalLatitude":91,"decimalLongitude":0}}]}`)
}

func TestGeoParquetGeometry(t *testing.T) {
	content, _ := exported(t, newPeer(t, sampleRecords()...), tidewater.Query{}, export.GeoParquet, export.Layout{})
	file, err := parquet.OpenFile(strings.NewReader(content), int64(len(content)))
	must(t, err)
	if geo, _ := file.Lookup("geo"); gjson.Get(geo, "primary_column").Str != "geometry_" || file.Schema().Fields()[0].Name() != terms.IDField {
		t.Errorf("metadata %s, schema %v", geo, file.Schema())
	}
	got, _ := converted(t, writeFile(t, "a.parquet", content), Options{Map: map[string]string{"decimalLatitude": "", "decimalLongitude": ""}})
	if lon, lat, _ := export.Position(got[0]); lon != -3.25 || lat != 60.5 || strings.Contains(got[1], "decimalL") {
		t.Errorf("from the geometry alone: %q", got)
	}
}

func TestEmptyAnswersAreValidFiles(t *testing.T) {
	p := newPeer(t)
	for _, f := range []export.Format{export.CSV, export.GeoParquet, export.Archive} {
		content, _ := exported(t, p, tidewater.Query{}, f, export.Layout{})
		got, _ := converted(t, writeFile(t, "a"+f.Extension(), content), Options{})
		wantRecords(t, got)
	}
	if content, _ := exported(t, p, tidewater.Query{}, export.GeoJSON, export.Layout{}); !gjson.Valid(content) {
		t.Errorf("not JSON: %s", content)
	}
}

func TestTable(t *testing.T) {
	p := newPeer(t, append(sampleRecords(), `{"occurrenceID":"`+strings.Repeat("long:", 30)+`42"}`)...)
	got, _ := exported(t, p, tidewater.Query{}, export.Table, export.Layout{Width: 70})
	want := `occurrenceID           scientificName  eventDate   latitude  longitude
a                      Gadus morhua    2020-05-01      60.5      -3.25
b                      鱈  [2J                           91          0
long:long:…ng:long:42
(4 more fields: pick some with --fields, or see all with --format ndjson)
`
	if got != want || uniseg.StringWidth(strings.Split(got, "\n")[2]) != 70 {
		t.Errorf("got\n%swant\n%s", got, want)
	}
}

func TestImportingAgainChangesOnlyWhatDiffers(t *testing.T) {
	p := newPeer(t)
	load := func(rows string) (Result, error) {
		return Import(t.Context(), p, writeFile(t, "trawl.csv", "scientificName,eventID,individualCount\n"+rows), tidewater.ImportOptions{}, Options{})
	}
	first, err := load("Cod,1,1\nLing,1,2\nCod,2,3\n")
	must(t, err)
	again, err := load("Cod,1,1\nLing,1,2\nCod,2,3\n")
	must(t, err)
	if first.New != 3 || again.Unchanged != 3 || again.Root == first.Root {
		t.Errorf("first %+v, again %+v", first.ImportResult, again.ImportResult)
	}
	if _, err := load("Hake,1,1\nCod,1,5,5\n"); !errors.Is(err, tidewater.ErrBadInput) || !strings.Contains(err.Error(), "trawl.csv, line 3") {
		t.Errorf("a bad row gave %v", err)
	}
	corrected, err := load("Cod,2,3\nLing,1,20\nCod,1,1\n")
	must(t, err)
	var diff bytes.Buffer
	must(t, p.Diff(t.Context(), first.Root, corrected.Root, &diff))
	if corrected.Changed != 1 || bytes.Count(diff.Bytes(), []byte("\n")) != 1 || gjson.Get(diff.String(), "after.individualCount").Int() != 20 {
		t.Errorf("%+v changed:\n%s", corrected.ImportResult, &diff)
	}
}

func TestSummaryAgreesWithQueries(t *testing.T) {
	rows := "occurrenceID,eventDate,decimalLatitude,decimalLongitude\n" +
		"a,2020-01-01T10:00+02,90,-180\nb,2020/13/04,90.1,0\nc,1986-04/05,12°ish,0\nd,32.12.2020,,0\ne,2021-02-29,1e1,-0\n"
	p := newPeer(t)
	res, err := Import(t.Context(), p, writeFile(t, "a.csv", rows), tidewater.ImportOptions{}, Options{})
	must(t, err)
	var found []int64
	for _, f := range []tidewater.Filter{{BBox: "-180,-90,180,90"}, {From: "0001"}} {
		r, err := p.Query(t.Context(), tidewater.Query{Filter: f}, io.Discard)
		must(t, err)
		found = append(found, r.Records)
	}
	if !slices.Equal(found, []int64{2, 2}) || res.Summary.NoPlace != 3 || res.Summary.NoDate != 3 {
		t.Errorf("queries by place and date found %v, and the summary says:\n%v", found, res.Summary)
	}
}

func TestSpoolSpills(t *testing.T) {
	var s scratch.Spool
	defer s.Close()
	want := bytes.Repeat([]byte("0123456"), scratch.SpoolMemory/3)
	for part := range slices.Chunk(want, 1<<20) {
		_, err := s.Write(part)
		must(t, err)
	}
	r, err := s.Reader()
	must(t, err)
	if got, err := io.ReadAll(r); err != nil || s.File == nil || !bytes.Equal(got, want) {
		t.Errorf("read %d of %d bytes back, %v", len(got), len(want), err)
	}
}

func TestExportOfManyBlocks(t *testing.T) {
	var records []string
	for n := range 5 * scratch.BlockBytes / 500 {
		odd := []string{`"x"`, `"a\"},\\"`, `"[,}"`}[n%3]
		records = append(records, fmt.Sprintf(`{"occurrenceID":"%05d","note":%s,"pad":"%0500d","individualCount":%d}`, n, odd, n, n))
	}
	p := newPeer(t, records...)
	for _, f := range []export.Format{export.CSV, export.GeoJSON} {
		content, _ := exported(t, p, tidewater.Query{}, f, export.Layout{RootColumn: true})
		got, _ := converted(t, writeFile(t, "a"+f.Extension(), content), Options{})
		wantRecords(t, got, records...)
	}
}
