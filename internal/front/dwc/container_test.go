package dwc

import (
	"archive/tar"
	"bytes"
	"io"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"tidewater/internal/front/terms"
)

func tarred(t *testing.T, files map[string]string) string {
	var b bytes.Buffer
	w := tar.NewWriter(&b)
	for name, content := range files {
		must(t, w.WriteHeader(&tar.Header{Name: name, Size: int64(len(content))}))
		_, err := io.WriteString(w, content)
		must(t, err)
	}
	must(t, w.Close())
	return b.String()
}

func metaOf(attributes, location string) string {
	return `<archive><core ` + attributes + `><files><location>` + location + `</location></files>` +
		`<field index="0" term="occurrenceID"/><field index="1" term="eventDate"/></core></archive>`
}

func TestContainers(t *testing.T) {
	type files = map[string]string
	const table, row, usual = "occurrenceID,eventDate\na,1978-12-02\n", "a,1978-12-02\n", `rowType="Occurrence"`
	for name, content := range map[string]files{
		"simple records":       {"meta.xml": metaOf(`rowType="http://rs.tdwg.org/dwc/xsd/simpledarwincore/SimpleDarwinRecord"`, "o.txt"), "o.txt": row},
		"two folders down":     {"a/b/meta.xml": metaOf(usual, "./data/o.txt"), "a/b/data/o.txt": row, "__MACOSX/a/meta.xml": "\x00"},
		"an address":           {"meta.xml": metaOf(usual, "http://example.org/d/my%20o.txt"), "my o.txt": row},
		"Windows' names":       {"META.XML": metaOf(usual, `data\O.TXT`), "data/o.txt": row},
		"a gzipped table":      {"meta.xml": metaOf(usual, "o.txt.gz"), "o.txt.gz": gzipped(t, row)},
		"day first":            {"meta.xml": metaOf(usual+` dateFormat="DDMMYYYY"`, "o.txt"), "o.txt": "a,02121978\n"},
		"month first":          {"meta.xml": metaOf(usual+` dateFormat="MM-DD-YYYY"`, "o.txt"), "o.txt": "a,12-02-1978\n"},
		"a hint that is idle":  {"meta.xml": metaOf(usual+` dateFormat="DD/MM/YYYY" encoding="Shift_JIS"`, "o.txt"), "o.txt": row},
		"a table from a Mac":   {"d/o.csv": table, "d/.DS_Store": "", "d/._o.csv": "\x00", "__MACOSX/d/._o.csv": "\x00"},
		"a workbook and notes": {"o.xlsx": sheetOf(t, "occurrenceID|eventDate", "a|1978-12-02"), "notes.txt": "Calm, no wind\n"},
		"a table and notes":    {"o.csv": table, "notes.txt": "Calm, no wind\n", "area.geojson": `{"features":[{"properties":{"n":1}}]}`},
		"under notes":          {"data/2021/o.csv": table, "notes.txt": "Calm\n", "photos.zip": zipped(t, files{"a.jpg": ""})},
		"an old workbook":      {"o.csv": table, "notes.xls": "\xd0\xcf\x11\xe0 Mesh size"},
		"with a note":          {"o.csv": table, "README.txt": "Read me", "citations.txt": "Cite me"},
		"no extension":         {"catch": table, "LICENSE": "Free, to all", "AUTHORS": "Ann Berg\n", "tool": "\x7fELF\x00"},
		"named as notes":       {"o.csv": table, "survey_metadata.csv": "Schiff,Skua\nLeitung,Ann Berg\nHafen,Kiel\nJahr,2021\n"},
		"a copy and a map":     {"o.csv": table, "o.gpkg": "\x00", "study_area.dbf": "\x00"},
		"a year for one":       {"catch.2021": table},
		"code page 437":        {"Relev\x82s/\x82t\x82.csv": table},
		"gzipped in a zip":     {"o.csv.gz": gzipped(t, table)},
		"a workbook":           {"o.xlsx": sheetOf(t, "occurrenceID|eventDate", "a|1978-12-02")},
		"JSON":                 {"o.json": `[{"occurrenceID":"a","eventDate":"1978-12-02"}]`},
		"a zip in a zip":       {"dwca.zip": zipped(t, files{"meta.xml": metaOf(usual, "o.txt"), "o.txt": row})},
	} {
		for file, packed := range map[string]string{"a.zip": zipped(t, content), "a.tgz": gzipped(t, tarred(t, content))} {
			t.Run(name+"/"+file, func(t *testing.T) {
				got, _ := converted(t, writeFile(t, file, packed), Options{})
				wantRecords(t, got, `{"occurrenceID":"a","eventDate":"1978-12-02"}`)
			})
		}
	}
	for want, content := range map[string]files{
		"its 2 tables":       {"2020.csv": table, "2021.csv": "Art,Datum\nCod,2021\n"},
		`and "2021.csv"`:     {"2020.csv": table, "2021.csv": table},
		`and "2020/o.csv"`:   {"o.csv": table, "2020/o.csv": table},
		`and "p.xlsx"`:       {"o.csv": table, "p.xlsx": sheetOf(t, "Title", "scientificName", "Cod")},
		`and "q.xlsx"`:       {"o.csv": table, "q.xlsx": bookOf(t, []string{"Cover"}, []string{"occurrenceID|year", "b|2020"})},
		`and "p.xls"`:        {"o.csv": table, "p.xls": "\xd0\xcf\x11\xe0\x0e\x00\x00scientificName"},
		`and "q.xls"`:        {"o.csv": table, "q.xls": "\xd0\xcf\x11\xe0" + strings.Join(strings.Split("OccurrenceID", ""), "\x00")},
		`and "p.ods"`:        {"o.csv": table, "p.ods": openDocumentOf(t, "scientificName", "Cod")},
		`"gear.xls" may`:     {"o.csv": table, "gear.xls": "\xd0\xcf\x11\xe0 Mesh size"},
		`beside it "p.csv"`:  {"a/meta.xml": metaOf(usual, "o.txt"), "a/o.txt": row, "p.csv": "Art,Anzahl\nLeng,4\n"},
		`"2021.gpkg" may`:    {"o.csv": table, "2021.gpkg": "\x00"},
		"save it as .xlsx":   {"mimetype": "", "content.xml": "", "meta.xml": ""},
		"is not text":        {"o.csv": "SQLite format 3\x00"},
		`and "p.dat"`:        {"o.csv": table, "p.dat": table},
		`9/o.csv"`:           {"o.csv": table, "1/2/3/4/5/6/7/8/9/o.csv": table},
		`and "p.json"`:       {"o.csv": table, "p.json": `[{"occurrenceID":"b"}]`},
		`and "p.zip"`:        {"o.csv": table, "p.zip": zipped(t, files{"p.csv": table})},
		`and "o.csv"`:        {"o.csv": table, "old/2019/meta.xml": metaOf(usual, "o.txt"), "old/2019/o.txt": row},
		`and "b/c/meta.xml"`: {"a/meta.xml": metaOf(usual, "o.txt"), "a/o.txt": row, "b/c/meta.xml": metaOf(usual, "o.txt")},
		"--map species=":     {"notes.txt": "Calm\n", "o.xlsx": sheetOf(t, "species", "Cod")},
		"no file that is":    {"notes.pdf": ""},
		"YYYYDDMM":           {"meta.xml": metaOf(usual+` dateFormat="YYYYDDMM"`, "o.txt"), "o.txt": "a,20111012\n"},
		"put it beside":      {"meta.xml": metaOf(usual, "http://example.org/o.txt")},
		`"20111012" is no d`: {"meta.xml": metaOf(usual+` dateFormat="DDMMYYYY"`, "o.txt"), "o.txt": "a,20111012\n"},
	} {
		refused(t, "a.zip", zipped(t, content), Options{}, want)
	}
}

func TestContainersOfSeveralTables(t *testing.T) {
	const want = `{"occurrenceID":"a","eventID":"e","eventDate":"2020","measurements":[{"measurementType":"sex"}]}`
	tables := map[string]string{"o.csv": "occurrenceID,eventID\na,e\n", "e.csv": "eventID,eventDate\ne,2020\n", "m.txt": "occurrenceID\tmeasurementType\na\tsex\n"}
	got, _ := converted(t, writeFile(t, "a.zip", zipped(t, tables)), Options{})
	wantRecords(t, got, want)
	alone := func(name string) string {
		return writeFile(t, name+".zip", zipped(t, map[string]string{name: tables[name]}))
	}
	got, _ = converted(t, alone("o.csv"), Options{Events: alone("e.csv"), Measurements: alone("m.txt")})
	wantRecords(t, got, want)

	_, sum := converted(t, writeFile(t, "a.zip", zipped(t, map[string]string{"o.csv": tables["o.csv"], "2020/notes.csv": "Calm all day\n"})), Options{})
	if noted(sum, "other_table") != 1 {
		t.Errorf("a table that is not read goes unmentioned:\n%v", sum)
	}
	got, _ = converted(t, "testdata/literal/archive/meta.xml", Options{})
	if dates := columnOf(got, "eventDate"); dates != `"1978-12-21"` {
		t.Errorf("an extension with a coreId has the dates %s", dates)
	}
}

func TestContainersThatUnpackToTooMuch(t *testing.T) {
	zeros := strings.Repeat(gzipped(t, strings.Repeat("\x00", 16<<20)), 64) // gzip's members add up
	var head bytes.Buffer
	must(t, tar.NewWriter(&head).WriteHeader(&tar.Header{Name: "o.csv", Size: 1 << 30}))
	for name, content := range map[string]string{
		"a.tgz":         gzipped(t, head.String()) + zeros,
		"alone.zip":     zipped(t, map[string]string{"o.parquet.gz": zeros}),
		"looked at.zip": zipped(t, map[string]string{"o.csv": "occurrenceID\na\n", "p.xlsx.gz": zeros}),
	} {
		refused(t, name, content, Options{}, "unpack it yourself")
	}
}

func TestZipNames(t *testing.T) {
	const usual, row = `rowType="Occurrence"`, "a,1978-12-02\n"
	for _, files := range []map[string]string{
		{`survey\`: "", `survey\meta.xml`: metaOf(usual, "o.txt"), `survey\o.txt`: row},
		{`\meta.xml`: metaOf(usual, "o.txt"), `\o.txt`: row},
		{"meta.xml": metaOf(usual, "Relevés.txt"), "Relev\x82s.txt": row},
	} {
		got, _ := converted(t, writeFile(t, "a.zip", zipped(t, files)), Options{})
		wantRecords(t, got, `{"occurrenceID":"a","eventDate":"1978-12-02"}`)
	}
}

func TestFolder_followsNoLinkOutOfIt(t *testing.T) {
	dir := filepath.Dir(writeFile(t, terms.MetaFile, metaOf(`rowType="Occurrence"`, "o.txt")))
	must(t, os.Symlink(writeFile(t, "private", "a,1978\n"), filepath.Join(dir, "o.txt")))
	if _, err := Convert(t.Context(), dir, Options{}, io.Discard); err == nil || !strings.Contains(err.Error(), "o.txt") {
		t.Errorf("got %v", err)
	}
}
