package dwc

import (
	"errors"
	"io"
	"strings"
	"testing"

	"tidewater"
	"tidewater/internal/base/op"
	"tidewater/internal/front/export"
	"tidewater/internal/front/object"
)

// pandas writes every number of a column so, once one of its cells is empty.
func TestPartsOfADateMayBeWrittenAsDecimals(t *testing.T) {
	got, _ := converted(t, writeFile(t, "log.csv", "occurrenceID,year,month,day\na,2020,3.0,4.0\nb,2020.0,3.00,\nc,2020,3.5,4\n"), Options{})
	wantRecords(t, got,
		`{"occurrenceID":"a","year":2020,"month":3.0,"day":4.0,"eventDate":"2020-03-04"}`,
		`{"occurrenceID":"b","year":2020.0,"month":3.00,"eventDate":"2020-03"}`,
		`{"occurrenceID":"c","year":2020,"month":3.5,"day":4,"eventDate":"2020"}`)

	events := writeFile(t, "events.csv", "eventID,eventDate\ncruise,2020-02-20/2020-03-30\n")
	got, _ = converted(t, writeFile(t, "log.csv", "occurrenceID,eventID,year,month,day\na,cruise,2020,3.0,4.0\n"), Options{Events: events})
	wantRecords(t, got, `{"occurrenceID":"a","eventID":"cruise","year":2020,"month":3.0,"day":4.0,"eventDate":"2020-03-04"}`)

	// The ids are those that earlier builds made, of the date 2020 and of none.
	got, _ = converted(t, writeFile(t, "log.csv", "scientificName,year,month,day\nCod,2020,3.0,4.0\nCod,2020.0,3.0,4.0\n"), Options{})
	wantRecords(t, got,
		`{"occurrenceID":"log:a206821aefbfc717","scientificName":"Cod","year":2020,"month":3.0,"day":4.0,"eventDate":"2020-03-04"}`,
		`{"occurrenceID":"log:bc3283f23b4ed55e","scientificName":"Cod","year":2020.0,"month":3.0,"day":4.0,"eventDate":"2020-03-04"}`)
	got, _ = converted(t, writeFile(t, "log.csv", "scientificName,year,month,day\nCod,2020,2.0,30.0\n"), Options{})
	wantRecords(t, got, `{"occurrenceID":"log:a206821aefbfc717","scientificName":"Cod","year":2020,"month":2.0,"day":30.0}`)
	got, _ = converted(t, writeFile(t, "log.ndjson", `{"scientificName":"Cod","year":2020,"month":3.0,"day":4.0}`), Options{Dataset: "log"})
	wantRecords(t, got, `{"occurrenceID":"log:bc3283f23b4ed55e","scientificName":"Cod","year":2020,"month":3.0,"day":4.0,"eventDate":"2020-03-04"}`)
}

func TestEventRecordsDoNotDependOnTheOrderOfEvents(t *testing.T) {
	for _, rows := range []string{"cruise,\ngrab,cruise\n", "grab,cruise\ncruise,\ngrab,cruise\n"} {
		events := writeFile(t, "events.csv", "eventID,parentEventID\nhaul,leg\nleg,\n"+rows)
		got, _ := converted(t, writeFile(t, "log.csv", "occurrenceID,eventID\na,haul\n"), Options{Events: events, EventRecords: true})
		if all := strings.Join(got, "\n"); len(got) != 3 || !strings.Contains(all, "event:cruise") || !strings.Contains(all, "event:grab") {
			t.Errorf("%q gives\n%s", rows, all)
		}
	}
}

func TestGeoJSONWhoseRecordsWouldBeLeftOutIsRefused(t *testing.T) {
	const feature = `{"type":"Feature","properties":{"occurrenceID":"a"}}`
	for _, features := range []string{`[{"occurrenceID":"a","scientificName":"Cod"}]`, `[null]`, `[[` + feature + `]]`, `[` + feature + `],"features":[` + feature + `]`} {
		path := writeFile(t, "log.geojson", `{"type":"FeatureCollection","features":`+features+`}`)
		if _, err := Convert(t.Context(), path, Options{}, io.Discard); !errors.Is(err, op.ErrBadInput) {
			t.Errorf("%s: %v", features, err)
		}
	}
}

func TestExportsOfOddFieldsImportAgain(t *testing.T) {
	for format, record := range map[export.Format]string{
		export.CSV:        `{"occurrenceID":"a","gear;mesh;door;warp":"x","a|b|c|d|e|f":"y"}`,
		export.GeoParquet: `{"occurrenceID":"a","tags":[]}`,
	} {
		for _, layout := range []export.Layout{{}, {RootColumn: true}} {
			content, _ := exported(t, newPeer(t, record), tidewater.Query{}, format, layout)
			got, _ := converted(t, writeFile(t, "out"+format.Extension(), content), Options{})
			wantRecords(t, got, record)
		}
	}
}

func TestAPositionThatNoAreaFindsIsAFlaw(t *testing.T) {
	const record = `{"occurrenceID":"a","decimalLatitude":"−55.5","decimalLongitude":3}`
	if _, _, placed := export.Position(record); placed || len(flawsOf(object.Parse(nil, record))) != 1 {
		t.Errorf("a typesetter's minus is placed: %v, and has the flaws %v", placed, flawsOf(object.Parse(nil, record)))
	}
}

// On import, the first of two columns that spell one term gets its name.
func TestOneMisspeltFieldDoesNotTakeTheNameOfTheOthersInAnExport(t *testing.T) {
	db := newPeer(t, `{"occurrenceID":"a","occurrenceStatus":"absent"}`, `{"occurrenceID":"b","OccurrenceStatus":"present","dwc:occurrenceStatus":"x"}`)
	const renamed = `{"occurrenceID":"b","occurrenceStatus_2":"present","occurrenceStatus_3":"x"}`
	const exact = `{"occurrenceID":"b","OccurrenceStatus":"present","dwc:occurrenceStatus":"x"}`
	for format, second := range map[export.Format]string{export.CSV: renamed, export.Archive: renamed, export.GeoParquet: exact} {
		content, _ := exported(t, db, tidewater.Query{}, format, export.Layout{RootColumn: true})
		got, _ := converted(t, writeFile(t, "out"+format.Extension(), content), Options{})
		wantRecords(t, got, `{"occurrenceID":"a","occurrenceStatus":"absent"}`, second)
	}
}

func TestAnArchiveWhoseLinesAreNotAsDescribedIsRefused(t *testing.T) {
	for _, c := range []struct {
		attributes, table string
		refused           bool
	}{
		{`ignoreHeaderLines="3"`, "Survey\n\nid,scientificName\na,Cod\nb,Ling\n", false},
		{`ignoreHeaderLines="2"`, "Survey\n\nid,scientificName\na,Cod\nb,Ling\n", false},
		{`ignoreHeaderLines="1"`, "\nid,scientificName\na,Cod\nb,Ling\n", false},
		{`ignoreHeaderLines="2"`, "id,name\n\na,Cod\nb,Ling\n", true},
		{`ignoreHeaderLines="1"`, "\na,Cod\nb,Ling\n", true},
		{`linesTerminatedBy="|"`, "a,Cod|b,Ling|", false},
		{`linesTerminatedBy="\r\n"`, "a,Cod\r\nb,Ling\r\n", false},
	} {
		path := writeFile(t, "a.zip", zipped(t, map[string]string{"o.txt": c.table, "meta.xml": `<archive><core rowType="Occurrence" ` + c.attributes +
			`><files><location>o.txt</location></files><field index="0" term="occurrenceID"/><field index="1" term="scientificName"/></core></archive>`}))
		var got strings.Builder
		_, err := Convert(t.Context(), path, Options{}, &got)
		const want = `{"occurrenceID":"a","scientificName":"Cod"}` + "\n" + `{"occurrenceID":"b","scientificName":"Ling"}` + "\n"
		if errors.Is(err, op.ErrBadInput) != c.refused || !c.refused && got.String() != want {
			t.Errorf("%q with %s gives %q, %v", c.table, c.attributes, got.String(), err)
		}
	}
}

// With a name for the data set, it would otherwise pass for one record of NDJSON.
func TestGeoJSONWithSortedKeysIsRecognised(t *testing.T) {
	record := `{"occurrenceID":"a","remarks":"` + strings.Repeat("x", 600) + `"}`
	path := writeFile(t, "log.json", `{"features":[{"geometry":null,"properties":`+record+`,"type":"Feature"}],"type":"FeatureCollection"}`)
	got, _ := converted(t, path, Options{Dataset: "log"})
	wantRecords(t, got, record)

	record = `{"features":[{"geometry":"round"}],"occurrenceID":"a"}`
	got, _ = converted(t, writeFile(t, "log.json", record), Options{})
	wantRecords(t, got, record)
}

// Plain NDJSON is refused by the database for the same reason.
func TestHalfASurrogatePairInAnIDOrANameIsRefused(t *testing.T) {
	for record, refused := range map[string]bool{
		`{"occurrenceID":"a\ud83d"}`: true, `{"occurrenceID":"a","\udc1f":1}`: true,
		`{"occurrenceID":"a\ud83d\udc1f","x":"\ud83d"}`: false, `{"occurrenceID":"a\uFFFD"}`: false, "{\"occurrenceID\":\"a\ufffd\"}": false,
	} {
		if _, err := Convert(t.Context(), writeFile(t, "log.json", "["+record+"]"), Options{}, io.Discard); errors.Is(err, op.ErrBadInput) != refused {
			t.Errorf("%s: %v", record, err)
		}
	}
}
