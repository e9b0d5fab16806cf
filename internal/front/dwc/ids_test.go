package dwc

import (
	"errors"
	"strings"
	"testing"

	"tidewater"
	"tidewater/internal/db/head"
	"tidewater/internal/db/importer/importertest"
	"tidewater/internal/model/record"
	"tidewater/internal/peer"
)

func TestATableIsNotTakenForACorrectionOfAnother(t *testing.T) {
	const cod, sole, ray = "id,scientificName\n1,Gadus morhua\n", "id,scientificName\n1,Solea solea\n", "id,scientificName\n1,Raja\n"
	p, err := tidewater.Init(t.TempDir(), 8, tidewater.Options{})
	must(t, err)
	defer p.Close()
	const copies = "scientificName\nRaja\nRaja\n"
	for i, c := range []struct {
		file, content string
		o             Options
		replace       bool
		refused       bool
	}{
		{file: "IN2019_V01.csv", content: cod},
		{file: "IN2019_V03.csv", content: sole, refused: true},
		{file: "IN2019.csv", content: sole, refused: true},
		{file: "IN2019_V03.csv", content: sole, o: Options{Dataset: "IN2019_V03"}},
		{file: "IN2019_V04.csv", content: "id,scientificName\n2,Raja\n"},
		{file: "IN2019_V04.csv", content: ray, refused: true},
		{file: "IN2019_V01.tsv", content: "id\tscientificName\n1\tRaja\n"},
		{file: "IN2019_V02.csv", content: cod, replace: true},
		{file: "IN2019_V02.csv", content: ray},
		{file: "IN2019_V05.csv", content: sole, o: Options{Dataset: "IN2019"}},

		{file: "tows.csv", content: cod, o: Options{IDPrefix: "x/"}},
		{file: "tows.csv", content: sole, o: Options{IDPrefix: "x/"}},
		{file: "tows-v2.csv", content: ray, o: Options{IDPrefix: "x/"}, refused: true},

		{file: "own_v1.csv", content: "occurrenceID,scientificName\na,Raja\n"},
		{file: "own_v2.csv", content: "occurrenceID,scientificName\na,Solea solea\n"},

		{file: "like_v1.csv", content: copies},
		{file: "like_v2.csv", content: "scientificName\nRaja\n", refused: true},

		{file: "log.xlsx", content: twoSheets(t), o: Options{Sheet: "January"}},
		{file: "log.xlsx", content: twoSheets(t), o: Options{Sheet: "May"}, refused: true},
		{file: "book.xlsx", content: twoSheets(t), o: Options{Sheet: "May"}},
		{file: "book.xlsx", content: twoSheets(t), o: Options{Sheet: "January"}, refused: true},
		{file: "book.xlsx", content: sheetOf(t, "id|scientificName", "1|Raja"), refused: true},
	} {
		_, err := Import(t.Context(), p, writeFile(t, c.file, c.content), tidewater.ImportOptions{Replace: c.replace}, c.o)
		if refused := errors.Is(err, tidewater.ErrBadInput) && strings.Contains(err.Error(), "another file or sheet"); refused != c.refused || err != nil && !refused {
			t.Errorf("import %d, of %s: %v", i, c.file, err)
		}
	}
	r, err := p.Get(t.Context(), "IN2019:1", "")
	if must(t, err); !strings.Contains(string(r.Doc), "Solea") {
		t.Errorf("the corrected record is %s", r.Doc)
	}
}

func twoSheets(t *testing.T) string {
	sheet := func(name string) string {
		cell := func(text string) string { return `<c t="inlineStr"><is><t>` + text + `</t></is></c>` }
		return "<worksheet><sheetData><row>" + cell("id") + cell("scientificName") + "</row><row>" + cell("1") + cell(name) + "</row></sheetData></worksheet>"
	}
	return zipped(t, map[string]string{
		"xl/workbook.xml":            `<workbook><sheets><sheet name="January" id="a"/><sheet name="May" id="b"/></sheets></workbook>`,
		"xl/_rels/workbook.xml.rels": `<Relationships><Relationship Id="a" Target="a.xml"/><Relationship Id="b" Target="b.xml"/></Relationships>`,
		"xl/a.xml":                   sheet("Gadus morhua"),
		"xl/b.xml":                   sheet("Solea solea"),
	})
}

func TestAPipeNamesNoDataSet(t *testing.T) {
	for path, want := range map[string]string{"/dev/stdin": "", "/dev/fd/63": "", "/proc/self/fd/11": "", "/dev/shm/63.csv": "63"} {
		if name, _ := nameFromPath(path, false); name != want {
			t.Errorf("%s names the data set %q", path, name)
		}
	}
}

// An importSite is an atlas to import files into.
type importSite struct {
	*tidewater.Peer
	t *testing.T
}

func newImportSite(t *testing.T) importSite {
	p, err := tidewater.Init(t.TempDir(), 8, tidewater.Options{})
	must(t, err)
	t.Cleanup(func() { p.Close() })
	return importSite{p, t}
}

func (s importSite) takes(file, content string, how tidewater.ImportOptions, o Options) Result {
	s.t.Helper()
	res, err := Import(s.t.Context(), s.Peer, writeFile(s.t, file, content), how, o)
	must(s.t, err)
	return res
}

func (s importSite) refuses(file, content string, o Options) {
	s.t.Helper()
	_, err := Import(s.t.Context(), s.Peer, writeFile(s.t, file, content), tidewater.ImportOptions{}, o)
	if !errors.Is(err, tidewater.ErrBadInput) || !strings.Contains(err.Error(), "--corrects") {
		s.t.Errorf("%s was not refused with that advice: %v", file, err)
	}
}

// older imports records as an older build made them of a file.
func (s importSite) older(records string) {
	s.t.Helper()
	var edits []record.Edit
	for line := range strings.Lines(records) {
		e, err := new(record.Parser).Doc([]byte(line))
		must(s.t, err)
		e.Op = record.Import
		edits = append(edits, e)
	}
	importertest.OldCommit(s.t, peer.Of(s.Peer).DB, head.NewMarkedWriter, edits...)
}

func TestNoOtherTableSlipsPastTheLedger(t *testing.T) {
	const cod, sole, ray = "id,scientificName\n1,Gadus morhua\n", "id,scientificName\n1,Solea solea\n", "id,scientificName\n1,Raja\n"
	s, plain := newImportSite(t), tidewater.ImportOptions{}
	book := func(sheet, name string) string {
		cell := func(text string) string { return `<c t="inlineStr"><is><t>` + text + `</t></is></c>` }
		return zipped(t, map[string]string{
			"xl/workbook.xml":            `<workbook><sheets><sheet name="` + sheet + `" id="a"/></sheets></workbook>`,
			"xl/_rels/workbook.xml.rels": `<Relationships><Relationship Id="a" Target="a.xml"/></Relationships>`,
			"xl/a.xml":                   "<worksheet><sheetData><row>" + cell("id") + cell("scientificName") + "</row><row>" + cell("1") + cell(name) + "</row></sheetData></worksheet>",
		})
	}
	s.takes("log.xlsx", book("January", "Gadus"), plain, Options{})
	s.refuses("log.xlsx", book("May", "Solea"), Options{})
	s.takes("log.xlsx", book("January", "Raja"), plain, Options{Sheet: "January"})
	s.older(`{"occurrenceID":"old:1"}`)
	s.refuses("old.xlsx", book("January", "Raja"), Options{})
	s.takes("old.xlsx", book("January", "Raja"), tidewater.ImportOptions{Corrects: true}, Options{})
	s.takes("old.xlsx", book("January", "Molva"), plain, Options{})

	for name, how := range map[string]tidewater.ImportOptions{"a": {Replace: true}, "b": {Corrects: true}} {
		s.takes(name+"_V01.csv", cod, plain, Options{})
		_, err := s.Revert(t.Context(), tidewater.RevertOptions{Root: s.takes(name+"_V03.csv", sole, how, Options{}).Root})
		must(t, err)
		s.refuses(name+"_V03.csv", sole, Options{})
		s.takes(name+"_V01.csv", ray, plain, Options{})
	}

	named := func(name string) string {
		return "id,datasetName,scientificName\n1,Trawl," + name + "\n2,," + name + "\n"
	}
	s.takes("d_V01.csv", named("Gadus"), plain, Options{})
	s.refuses("d_V03.csv", "id,datasetName,scientificName\n1,Trawl,Solea\n", Options{})
	if res := s.takes("d_V02.csv", named("Raja"), tidewater.ImportOptions{Corrects: true}, Options{}); res.New != 0 || res.Changed != 2 {
		t.Errorf("a correction added %d records and changed %d", res.New, res.Changed)
	}
	s.takes("d_V02.csv", named("Molva"), plain, Options{})
}

func TestAFileWithoutAVersionIsRefusedOverWhatAnOlderBuildImported(t *testing.T) {
	s := newImportSite(t)
	s.older(`{"occurrenceID":"IN2019:1","id":"1","scientificName":"Gadus morhua"}`) // of IN2019_V01.csv
	s.refuses("IN2019.csv", "id,scientificName\n1,Solea solea\n", Options{})
}

func TestAnotherDataSetWithTheSameIDs(t *testing.T) {
	table := func(name string) string { return "occurrenceID,scientificName\n1," + name + "\n" }
	archive := func(id, name string) string {
		return zipped(t, map[string]string{
			"eml.xml":        `<eml packageId="` + id + `"><dataset><title>Survey of ` + name[:1] + `</title></dataset></eml>`,
			"occurrence.txt": table(name),
			"meta.xml": `<archive metadata="eml.xml"><core rowType="http://rs.tdwg.org/dwc/terms/Occurrence" fieldsTerminatedBy="," ignoreHeaderLines="1">` +
				`<files><location>occurrence.txt</location></files><id index="0"/>` +
				`<field index="0" term="http://rs.tdwg.org/dwc/terms/occurrenceID"/>` +
				`<field index="1" term="http://rs.tdwg.org/dwc/terms/scientificName"/></core></archive>`,
		})
	}
	plain := tidewater.ImportOptions{}
	t.Run("archive", func(t *testing.T) {
		s := newImportSite(t)
		s.takes("a.zip", archive("https://example.org/north/v1.0", "Gadus"), plain, Options{})
		s.refuses("a.zip", archive("https://example.org/south/v1.0", "Solea"), Options{})
		s.takes("b.zip", archive("https://example.org/north/v1.1", "Raja"), plain, Options{})
		s.takes("a.zip", archive("https://example.org/south/v1.0", "Solea"), plain, Options{IDPrefix: "south:"})
	})
	t.Run("option", func(t *testing.T) {
		s := newImportSite(t)
		s.takes("a.csv", table("Gadus"), plain, Options{Dataset: "north"})
		s.refuses("a.csv", table("Solea"), Options{Dataset: "south"})
		s.takes("b.csv", table("Raja"), plain, Options{Dataset: "north"})
	})
	t.Run("title", func(t *testing.T) {
		s := newImportSite(t)
		s.takes("a.zip", archive("", "Gadus"), plain, Options{})
		s.refuses("a.zip", archive("", "Solea"), Options{})
		s.takes("a.zip", archive("", "Gobius"), plain, Options{Credit: tidewater.Credit{Title: "Only a credit"}})
	})
	t.Run("one_table", func(t *testing.T) {
		s := newImportSite(t)
		s.takes("a.csv", "occurrenceID,datasetID,scientificName,eventDate\n1,north,Gadus,2020-01-01\n1,south,Solea,2020-01-01\n", plain, Options{})
		s.takes("a.csv", "occurrenceID,datasetID,scientificName,eventDate\n1,south,Raja,2020-01-01\n1,north,Molva,2020-01-01\n", plain, Options{})
		if r, err := s.Get(t.Context(), "1", ""); err != nil || !strings.Contains(string(r.Doc), "Molva") {
			t.Errorf("the first data set's record is %s: %v", r.Doc, err)
		}
	})
}

func TestTheSameFileChangesNothingThatAnOlderBuildImported(t *testing.T) {
	s := newImportSite(t)
	s.older(strings.ReplaceAll(`{"occurrenceID":"a","scientificName":"Cod~"}
{"occurrenceID":"b","eventID":"H1","measurements":[{"eventID":"H1~","measurementValue":41}]}
{"occurrenceID":"c","eventID":"1","measurements":[{"eventID":"1.0","measurementValue":52}]}`, "~", "\u00a0"))
	res := s.takes("o.csv", "occurrenceID,eventID,scientificName\na,,Cod\xa0\nb,H1,\nc,1,\n", tidewater.ImportOptions{},
		Options{Measurements: writeFile(t, "m.csv", "occurrenceID,eventID,measurementValue\nb,H1\xa0,41\nc,1.0,52\n")})
	if res.Unchanged != 3 {
		t.Errorf("%d of 3 rows are unchanged", res.Unchanged)
	}
}

func TestAnImportTakesNoMeasurementAwayUnasked(t *testing.T) {
	s := newImportSite(t)
	o := Options{Measurements: writeFile(t, "m.csv", "occurrenceID,eventID,measurementValue\na,H1-lab,41\nb,H2,52\n")}
	s.older(`{"occurrenceID":"a","eventID":"H1","measurements":[{"eventID":"H1-lab","measurementValue":41}]}`)
	if res := s.takes("o.csv", "occurrenceID,eventID\na,H1\nb,H1\n", tidewater.ImportOptions{}, o); res.Unchanged != 1 || res.New != 1 {
		t.Errorf("the same file reports %+v", res.ImportCounts)
	}
	if r, err := s.Get(t.Context(), "a", ""); err != nil || !strings.Contains(string(r.Doc), "H1-lab") {
		t.Errorf("the record is %s: %v", r.Doc, err)
	}
}
