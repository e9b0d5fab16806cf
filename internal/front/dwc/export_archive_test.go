package dwc

import (
	"archive/zip"
	"fmt"
	"io/fs"
	"strings"
	"testing"

	"tidewater"
	"tidewater/internal/front/export"
	"tidewater/internal/front/rawtable"
	"tidewater/internal/front/terms"
)

// archived exports all records. It returns the archive, its files, and the types and rows of its tables, the core first.
func archived(t *testing.T, p *tidewater.Peer, how export.Publication) (path string, files fs.FS, tables string) {
	content, _ := exported(t, p, tidewater.Query{}, export.Archive, export.Layout{Publication: how})
	z, err := zip.NewReader(strings.NewReader(content), int64(len(content)))
	must(t, err)
	var m terms.Meta
	must(t, rawtable.ReadXML(z, terms.MetaFile, &m))
	for _, table := range append([]terms.MetaTable{m.Core}, m.Extensions...) {
		text, err := fs.ReadFile(z, table.Files[0])
		must(t, err)
		tables += fmt.Sprintf(" %s:%d", terms.LocalName(table.RowType), strings.Count(string(text), "\n")-1)
	}
	return writeFile(t, "a.zip", content), z, tables[1:]
}

func TestArchiveExport_KeepsTheCoreThatCame(t *testing.T) {
	const record = `{"occurrenceID":"a","eventID":"haul","parentEventID":"cruise","eventDate":"2020"}`
	saved := func(core string) string {
		path, _, _ := archived(t, newPeer(t, record), export.Publication{Core: core})
		return path
	}
	flat := writeFile(t, "flat.csv", "occurrenceID,eventID,parentEventID\na,haul,cruise\n")
	for name, c := range map[string]struct {
		path, events, tables string
	}{
		"flat_table":      {flat, "", "Occurrence:1"},
		"table_of_events": {flat, writeFile(t, "events.csv", "eventID,eventDate\nhaul,2020\n"), "Event:2 Occurrence:1"},
		"occurrence_core": {saved(terms.OccurrenceCore), "", "Occurrence:1"},
		"event_core":      {saved(terms.EventCore), "", "Event:2 Occurrence:1"},
	} {
		t.Run(name, func(t *testing.T) {
			p := newPeer(t)
			_, err := Import(t.Context(), p, c.path, tidewater.ImportOptions{Message: "a survey"}, Options{Events: c.events})
			must(t, err)
			if _, _, tables := archived(t, p, export.Publication{}); tables != c.tables {
				t.Errorf("the tables are %s", tables)
			}
		})
	}
}

func TestArchiveExport(t *testing.T) {
	const gear, length = `{"measurementType":"gear","eventID":"cruise"}`, `{"measurementValue":%d,"eventID":"haul"}`
	inHaul := func(id, measurements string) string {
		return `{"occurrenceID":"` + id + `","eventID":"haul","parentEventID":"cruise","measurements":[` + measurements + `]}`
	}
	for name, c := range map[string]struct {
		records     []string
		core        string
		tables, has string
	}{
		"extensions": {records: []string{
			`{"occurrenceID":"a","eventID":"1","DNADerivedData":[{"dna_sequence":"ACGT","0000044":"12S"}],"multimedia":[{"identifier":"a.jpg"}]}`,
			`{"occurrenceID":"b","eventID":"1","multimedia":[{"accessURI":"b.jpg","type":"Sound","type_2":"http://purl.org/dc/dcmitype/Sound"}]}`,
		}, tables: "Occurrence:2 Multimedia:1 Multimedia:1 DNADerivedData:1",
			has: "https://w3id.org/mixs/0000044 http://rs.gbif.org/terms/dna_sequence http://purl.org/dc/terms/identifier " +
				"http://rs.tdwg.org/ac/terms/accessURI http://purl.org/dc/elements/1.1/type http://purl.org/dc/terms/type"},
		"rows_of_an_event_come_once": {records: []string{inHaul("a", fmt.Sprintf(length, 1)+","+gear), inHaul("b", fmt.Sprintf(length, 2)+","+gear)},
			tables: "Event:2 Occurrence:2 ExtendedMeasurementOrFact:3"},
		"a_row_that_one_record_lacks": {records: []string{inHaul("a", gear), inHaul("b", `{"measurementValue":1}`), inHaul("c", gear)},
			tables: "Event:2 Occurrence:3 ExtendedMeasurementOrFact:2"},
		"a_row_of_a_higher_event": {records: []string{inHaul("a", `{"measurementValue":1,"eventID":"season"}`)},
			tables: "Event:2 Occurrence:1 ExtendedMeasurementOrFact:1"},
		"own_rows_that_name_the_event": {records: []string{inHaul("a", fmt.Sprintf(length, 1))},
			tables: "Occurrence:1 ExtendedMeasurementOrFact:1"},
		"occurrences_if_asked": {records: []string{inHaul("a", gear), inHaul("b", gear)}, core: terms.OccurrenceCore,
			tables: "Occurrence:2 ExtendedMeasurementOrFact:2"},
		"a_record_without_an_event": {records: []string{`{"occurrenceID":"a","eventID":"1"}`, `{"occurrenceID":"b"}`}, tables: "Occurrence:2"},
		"events_in_a_circle": {tables: "Occurrence:2", records: []string{
			`{"occurrenceID":"a","eventID":"1","parentEventID":"2"}`, `{"occurrenceID":"b","eventID":"2","parentEventID":"1"}`}},
	} {
		t.Run(name, func(t *testing.T) {
			path, files, tables := archived(t, newPeer(t, c.records...), export.Publication{Core: c.core})
			got, _ := converted(t, path, Options{})
			if wantRecords(t, got, c.records...); tables != c.tables {
				t.Errorf("the tables are %s", tables)
			}
			text, _ := fs.ReadFile(files, terms.MetaFile)
			for term := range strings.FieldsSeq(c.has) {
				if !strings.Contains(string(text), `"`+term+`"`) {
					t.Errorf("meta.xml lacks %s", term)
				}
			}
		})
	}
	t.Run("a_published_survey_keeps_its_tables", func(t *testing.T) {
		p := newPeer(t)
		_, err := Import(t.Context(), p, "testdata/dwca-nsbs-v1.6.zip", tidewater.ImportOptions{}, Options{EventRecords: true})
		must(t, err)
		if _, _, tables := archived(t, p, export.Publication{}); tables != "Event:1429 Occurrence:16846 ExtendedMeasurementOrFact:22123" {
			t.Errorf("the tables are %s", tables)
		}
	})
	t.Run("metadata", func(t *testing.T) {
		_, files, _ := archived(t, newPeer(t), export.Publication{Title: "Cod <&> ling", Licence: "CC BY 4.0", Citation: "A survey, 2020"})
		want := tidewater.Credit{Title: "Cod <&> ling", Licence: "CC BY 4.0 (" + export.OpenLicences["CCBY"] + ")", Citation: "A survey, 2020"}
		if got := readMetadata(files, "eml.xml").credit; got != want {
			t.Errorf("got %+v", got)
		}
	})
}
