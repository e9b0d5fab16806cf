package dwc

import (
	"errors"
	"strings"
	"testing"

	"tidewater"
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

		{file: "log.xlsx", content: twoSheets(t)},
		{file: "log.xlsx", content: twoSheets(t), o: Options{Sheet: "May"}, refused: true},
		{file: "book.xlsx", content: twoSheets(t), o: Options{Sheet: "May"}},
		{file: "book.xlsx", content: twoSheets(t), o: Options{Sheet: "January"}, refused: true},
		{file: "book.xlsx", content: twoSheets(t), refused: true},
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
