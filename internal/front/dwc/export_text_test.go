package dwc

import (
	"archive/zip"
	"encoding/csv"
	"io"
	"io/fs"
	"strings"
	"testing"

	"tidewater"
	"tidewater/internal/front/export"
	"tidewater/internal/front/object"
	"tidewater/internal/front/rawtable"
	"tidewater/internal/front/terms"
	"tidewater/test/corpus"
)

// wantBack checks that a file brings a desk's records into a new atlas.
func (d desk) wantBack(name, content string) {
	d.t.Helper()
	again := desk{newPeer(d.t), d.t}
	importInto(d.t, again.Peer, writeFile(d.t, name, content), tidewater.ImportOptions{})
	want, _ := d.export(export.NDJSON)
	if got, _ := again.export(export.NDJSON); got != want {
		d.t.Errorf("%s comes back as\n%s, and not\n%s", name, got, want)
	}
}

func TestCSVExport_StartsNoFormula(t *testing.T) {
	d := newDesk(t, `{"occurrenceID":"=a","=x":"=1+1","b":"+SUM(1,2)","c":"@A1","d":"-2+3","e":"'=1","f":"-1.5","g":"-","h":"'tis","decimalLongitude":-5.5}`)
	for _, l := range []export.Layout{{RootColumn: true}, {}} {
		sheet, _ := exported(t, d, tidewater.Query{}, export.CSV, l)
		rows, err := csv.NewReader(strings.NewReader(sheet)).ReadAll()
		must(t, err)
		if got := rows[0][2] + " " + strings.Join(rows[1][:10], " "); got != `'=x '=a -5.5 '=1+1 '+SUM(1,2) '@A1 '-2+3 ''=1 -1.5 - 'tis` {
			t.Errorf("the cells are %s", got)
		}
		if d.wantBack("a.csv", sheet); d.update("a.csv", sheet).Changed != 0 {
			t.Error("the untouched export changes its record")
		}
	}
}

func TestAQuerysCSVHasNoRootUnlessItNeedsAGuard(t *testing.T) {
	for record, want := range map[string]string{`"b":"-1.5"`: "occurrenceID,b", `"b":"=1+1"`: "occurrenceID,b,_root", `"@b":1`: "occurrenceID,'@b,_root"} {
		sheet, _ := exported(t, newPeer(t, `{"occurrenceID":"a",`+record+"}"), tidewater.Query{}, export.CSV, export.Layout{})
		if !strings.HasPrefix(sheet, want+"\n") || strings.Contains(sheet, ",=") {
			t.Errorf("the table is %q", sheet)
		}
	}
}

func TestGeoParquet_KeepsEveryDigit(t *testing.T) {
	d := newDesk(t, `{"occurrenceID":"a","decimalLatitude":55.100000000000001,"n":0.12345678901234567891}`,
		`{"occurrenceID":"b","decimalLatitude":55.2,"n":9007199254740993}`, `{"occurrenceID":"c","n":1e-400}`, `{"occurrenceID":"d","n":0.5}`)
	content, _ := d.export(export.GeoParquet)
	if d.wantBack("a.parquet", content); d.update("a.parquet", content).Changed != 0 {
		t.Error("the untouched export changes its records")
	}
	edited := row{fields: object.Object{{Name: "n", Value: "0.2"}}}
	if edited.restoreDigits([]byte(`{"n":0.10000000000000000001}`)); edited.fields[0].Value != "0.2" {
		t.Errorf("a number that was changed becomes %v", edited.fields)
	}
	plain, _ := desk{newPeer(t, `{"occurrenceID":"a","n":0.30000000000000004,"m":1.500000000000000000}`), t}.export(export.GeoParquet)
	if strings.Contains(plain, terms.DigitsColumn) {
		t.Error("numbers that doubles hold get a column for their digits")
	}
}

func TestGeoParquet_HasNoLongValueInItsFooter(t *testing.T) {
	long := strings.Repeat("acgt", 10_000)
	d := newDesk(t, `{"occurrenceID":"a","x":"`+long+`"}`, `{"occurrenceID":"b","x":"short","y":"`+long+`"}`)
	content, _ := d.export(export.GeoParquet)
	footer, start, err := rawtable.ReadFooter(io.NewSectionReader(strings.NewReader(content), 0, int64(len(content))))
	must(t, err)
	if ids := footer.RowGroups[0].Columns[0].MetaData.Statistics; len(content)-int(start) > len(long) || string(ids.MaxValue) != "b" {
		t.Errorf("the footer has %d bytes, and the ids go up to %q", len(content)-int(start), ids.MaxValue)
	}
	d.wantBack("a.parquet", content)
}

func TestImport_KeepsTheApostrophesOfATableThatIsNoExport(t *testing.T) {
	d := newDesk(t)
	d.mustBring("occurrenceID,'=x\n'-17,'+' means present\n", Options{})
	if got, _ := d.export(export.NDJSON); got != `{"occurrenceID":"'-17","'=x":"'+' means present"}`+"\n" {
		t.Errorf("it gives %s", got)
	}
}

func FuzzGuarded(f *testing.F) {
	for _, text := range []string{"=1", "'=1", "'-5", " =1", "--", "'"} {
		corpus.Add(f, text)
	}
	f.Fuzz(func(t *testing.T, text string) {
		if cell := terms.Guarded(text); terms.Unguarded(cell) != text || strings.IndexAny(strings.TrimLeft(cell, " \t\r\n"), "=+@") == 0 {
			t.Errorf("%q is written as %q", text, cell)
		}
	})
}

func TestArchiveExport_BringsBackWhatLooksLikeItsOwnMarks(t *testing.T) {
	d := newDesk(t, `{"occurrenceID":"a","tagged":"tagged","released":"released","credits":"Photo: the mate"}`,
		`{"occurrenceID":"b","root":"prop"}`, `{"occurrenceID":"c","tagged":"tagged","released":"released"}`)
	content, _ := d.export(export.Archive)
	d.wantBack("a.zip", content)
}

func TestArchiveExport_WithSomeFieldsKeepsMeasurementsWithTheirEvents(t *testing.T) {
	record := func(id, haul string) string {
		return `{"occurrenceID":"` + id + `","eventID":"` + haul + `","parentEventID":"C","measurements":[` +
			`{"eventID":"` + haul + `","measurementValue":400},{"eventID":"C","measurementValue":900}]}`
	}
	d := newDesk(t, record("a", "H1"), record("b", "H2"))
	content, _ := exported(t, d, tidewater.Query{Fields: []string{"eventID", terms.MeasurementsField}}, export.Archive, export.Layout{})
	z, err := zip.NewReader(strings.NewReader(content), int64(len(content)))
	must(t, err)
	table, err := fs.ReadFile(z, terms.TypeOfList(terms.MeasurementsField, nil).File+".txt")
	must(t, err)
	var owners []string
	for line := range strings.Lines(string(table)) {
		if strings.Contains(line, "900") {
			owners = append(owners, line[:strings.IndexAny(line, ",\t")])
		}
	}
	if strings.Join(owners, " ") != "C" {
		t.Errorf("the cruise's catch is under %v:\n%s", owners, table)
	}
}
