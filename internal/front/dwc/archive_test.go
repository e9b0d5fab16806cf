package dwc

import (
	"errors"
	"io"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"tidewater/internal/base/op"
)

const eventMeta = `<?xml version="1.0" encoding="ISO-8859-1"?>
<archive xmlns="http://rs.tdwg.org/dwc/text/">
 <core rowType="http://rs.tdwg.org/dwc/terms/Event" fieldsTerminatedBy="|" fieldsEnclosedBy="'" encoding="ISO-8859-1">
  <files><location>e.txt</location></files><id index="0"/>
  <field index="1" term="http://rs.tdwg.org/dwc/terms/eventID"/>
  <field index="2" term="http://rs.tdwg.org/dwc/terms/parentEventID"/>
  <field index="3" term="http://rs.tdwg.org/dwc/terms/decimalLatitude"/>
  <field index="4" term="http://rs.tdwg.org/dwc/terms/decimalLongitude"/>
  <field index="5" term="http://rs.tdwg.org/dwc/terms/locality"/>
 </core>
 <extension rowType="http://rs.tdwg.org/dwc/terms/Occurrence" fieldsTerminatedBy="\t" fieldsEnclosedBy="">
  <files><location>o1.txt</location><location>o2.txt</location></files><coreid index="0"/>
  <field index="1" term="http://rs.tdwg.org/dwc/terms/occurrenceID"/>
  <field term="http://rs.tdwg.org/dwc/terms/year" default="2001"/>
 </extension>
 <extension rowType="http://rs.tdwg.org/dwc/terms/MeasurementOrFact" ignoreHeaderLines="1">
  <files><location>m.txt</location></files><coreid index="0"/>
  <field index="1" term="http://rs.tdwg.org/dwc/terms/occurrenceID"/>
  <field index="2" term="http://rs.tdwg.org/dwc/terms/measurementValue"/>
 </extension>
 <extension rowType="http://rs.gbif.org/terms/1.0/Multimedia">
  <files><location>p.txt</location></files><coreid index="0"/>
  <field index="1" term="http://purl.org/dc/terms/identifier"/>
 </extension>
</archive>`

func eventArchive() map[string]string {
	return map[string]string{
		"in/meta.xml": eventMeta,
		// A child before its parent, ids that aren't eventIDs, half a position, an event without occurrences, a repeat.
		"in/e.txt":  "2|haul|cruise|||\n1|cruise|cruise|60|5|'Troms\xf8|N'\n3|half|cruise|61||\n4|water|cruise|||\n2|again||||\n",
		"in/o1.txt": "2\ta\n3\t\"b\n",
		"in/o2.txt": "9\tc\n",
		"in/m.txt":  "id,occurrenceID,value\n1,,windy\n2,a,12\n4,,35.1\n2,nobody,1\n",
		"in/p.txt":  "2,haul.jpg\n",
	}
}

func TestEventCore(t *testing.T) {
	const common = `"year":2001,"eventDate":"2001"`
	const wind = `{"measurementValue":"windy","eventID":"1"}`
	want := []string{
		`{"occurrenceID":"a",` + common + `,"eventID":"haul","parentEventID":"cruise","decimalLatitude":60,"decimalLongitude":5,"locality":"Tromsø|N",
		  "measurements":[{"measurementValue":12},` + wind + `],"multimedia":[{"identifier":"haul.jpg","eventID":"2"}]}`,
		`{"occurrenceID":"\"b",` + common + `,"eventID":"half","parentEventID":"cruise","decimalLatitude":61,"locality":"Tromsø|N","measurements":[` + wind + `]}`,
		`{"occurrenceID":"c",` + common + `}`,
	}
	unpacked := t.TempDir()
	for name, content := range eventArchive() {
		must(t, os.WriteFile(filepath.Join(unpacked, filepath.Base(name)), []byte(content), 0o600))
	}
	archive := zipped(t, eventArchive())
	for name, c := range map[string]struct {
		path string
		Options
	}{
		"zipped":           {path: writeFile(t, "a.zip", archive)},
		"unpacked":         {path: unpacked},
		"gzipped on stdin": {"-", Options{Stdin: strings.NewReader(gzipped(t, archive))}},
		"joined on disk":   {unpacked, Options{Memory: 1}},
		"spilled midway":   {unpacked, Options{Memory: 900}},
	} {
		t.Run(name, func(t *testing.T) {
			t.Setenv("TMPDIR", t.TempDir())
			got, sum := converted(t, c.path, c.Options)
			wantRecords(t, got, want...)
			for kind, n := range map[string]int64{"unused_event": 1, "unused_row": 2, "repeated_event": 1, "unknown_event": 1, "no_place": 2} {
				if noted(sum, kind) != n {
					t.Errorf("want %d of %s in:\n%v", n, kind, sum)
				}
			}
			if left, _ := os.ReadDir(os.TempDir()); len(left) > 0 {
				t.Errorf("scratch files remain: %v", left)
			}
		})
	}
}

func TestBrokenArchives(t *testing.T) {
	for want, change := range map[string]func(map[string]string){
		"o1.txt, line 1: the parentEventID":    func(f map[string]string) { f["in/e.txt"] = "2|haul|cruise|||\n1|cruise|haul\n" },
		"names a file that can't be read":      func(f map[string]string) { delete(f, "in/o2.txt") },
		"a.zip: m.txt, line 2: 4 cells":        func(f map[string]string) { f["in/m.txt"] = "a,b,c\n1,,2,5\n" },
		"a.zip: meta.xml: XML syntax error on": func(f map[string]string) { f["in/meta.xml"] = eventMeta[:300] },
		"has no meta.xml":                      func(f map[string]string) { delete(f, "in/meta.xml") },
		"has no occurrences": func(f map[string]string) {
			f["in/meta.xml"] = strings.Replace(eventMeta, "terms/Occurrence", "Other", 1)
		},
	} {
		files := eventArchive()
		change(files)
		_, err := Convert(t.Context(), writeFile(t, "a.zip", zipped(t, files)), Options{}, io.Discard)
		if !errors.Is(err, op.ErrBadInput) || !strings.Contains(err.Error(), want) {
			t.Errorf("got %v, want bad input with %q", err, want)
		}
	}
}

func TestLooseTablesAreJoined(t *testing.T) {
	got, _ := converted(t, writeFile(t, "o.zip", zipped(t, map[string]string{"o.csv": "occurrenceID\teventID\teventDate\na\te\t2020-05-02\n"})), Options{})
	wantRecords(t, got, `{"occurrenceID":"a","eventID":"e","eventDate":"2020-05-02"}`)
	got, _ = converted(t, writeFile(t, "o.csv", "occurrenceID,eventID,eventDate\na,e,2020-05-02\n"), Options{
		Events:       writeFile(t, "e.csv.gz", gzipped(t, "eventID,eventDate,day,habitat\ne,2020-05-01,1,reef\n")),
		Measurements: writeFile(t, "m.tsv", "occurrenceID\tmeasurementType\tmeasurementValue\na\tlength\t4.50\n"),
	})
	wantRecords(t, got, `{"occurrenceID":"a","eventID":"e","eventDate":"2020-05-02","habitat":"reef",
		"measurements":[{"measurementType":"length","measurementValue":4.50}]}`)
}

func TestEmptyLinesNeitherHideARecordNorMakeOneOfTheHeadings(t *testing.T) {
	archive := func(table string) string {
		return writeFile(t, "a.zip", zipped(t, map[string]string{"o.txt": table, "meta.xml": `<archive><core rowType="Occurrence" ignoreHeaderLines="2">` +
			`<files><location>o.txt</location></files><field index="0" term="occurrenceID"/><field index="1" term="genus"/><field index="2" term="taxonRank"/></core></archive>`}))
	}
	if _, err := Convert(t.Context(), archive("occurrenceID,genus,taxonRank\n\na,Gadus,genus\nb,Molva,genus\n"), Options{}, io.Discard); !errors.Is(err, op.ErrBadInput) {
		t.Errorf("a record of the rank genus passes for headings: %v", err)
	}
	got, _ := converted(t, archive("\nSurvey\noccurrenceID,genus,taxonRank\na,Gadus,genus\n"), Options{})
	wantRecords(t, got, `{"occurrenceID":"a","genus":"Gadus","taxonRank":"genus"}`)
}

func TestAZipOfSeveralArchivesIsRefused(t *testing.T) {
	const meta = `<archive><core rowType="Occurrence"><files><location>o.txt</location></files><field index="0" term="occurrenceID"/></core></archive>`
	for _, c := range []struct {
		files   map[string]string
		refused bool
	}{
		{map[string]string{"2020/meta.xml": meta, "2020/o.txt": "a\n", "2021/meta.xml": meta, "2021/o.txt": "b\n"}, true},
		{map[string]string{"2020/meta.xml": meta, "2020/o.txt": "a\n"}, false},
		{map[string]string{"meta.xml": meta, "o.txt": "a\n", "old/meta.xml": meta, "older/meta.xml": meta}, false},
	} {
		if _, err := Convert(t.Context(), writeFile(t, "a.zip", zipped(t, c.files)), Options{}, io.Discard); errors.Is(err, op.ErrBadInput) != c.refused {
			t.Errorf("%q: %v", c.files, err)
		}
	}
}
