package dwc

import (
	"html"
	"strings"
	"testing"

	"tidewater/internal/front/terms"
	"tidewater/test/corpus"
)

func rowOfTexts(more string, texts ...string) string {
	return `<row><c t="str"><v>` + strings.Join(texts, `</v></c><c t="str"><v>`) + `</v></c>` + more + `</row>`
}

// bookWith has one record of cod without an id, whose field is a number in a format.
func bookWith(field, number, format, styles string) map[string]string {
	return map[string]string{
		workbookFile: `<workbook><sheets><sheet name="a" id="a"/></sheets></workbook>`,
		"xl/_rels/workbook.xml.rels": `<Relationships><Relationship Id="a" Target="a.xml"/>` +
			`<Relationship Id="s" Type="http://schemas.openxmlformats.org/officeDocument/2006/relationships/styles" Target="` +
			styles + `"/></Relationships>`,
		"xl/" + styles: `<styleSheet><numFmts><numFmt numFmtId="164" formatCode="` + html.EscapeString(format) + `"/></numFmts>` +
			`<cellXfs><xf/><xf numFmtId="164"/></cellXfs></styleSheet>`,
		"xl/a.xml": "<worksheet>" + rowOfTexts("", "scientificName", field) + rowOfTexts(`<c s="1"><v>`+number+`</v></c>`, "Cod") + "</worksheet>",
	}
}

func TestNumberFormats(t *testing.T) {
	const code, depth, lat = "catalogNumber", "minimumDepthInMeters", "decimalLatitude"
	for _, c := range [][4]string{
		{"organismQuantity", "0.25", "0%", `"25%"`},
		{"measurementValue", "0.0725", "0%", `"7.25%"`},
		{"cover", "-0.07", "0.0%", `"-7.0%"`},
		{"organismQuantity", "25", `0"% cover"`, "25"},
		{"organismQuantity", "25", `0\%`, "25"},
		{code, "7", "0000", `"0007"`},
		{code, "12345", "0000", `"12345"`},
		{code, "7.5", "00", `"07.5"`},
		{code, "7", `"ZM 2021-"000`, `"ZM 2021-007"`},
		{code, "7", `\HGeneral`, `"H7"`},
		{code, "1234", `000\-00`, `"012-34"`},
		{code, "7", `[>99]0;000`, `"007"`},
		{code, "0", `000;-000;"-"`, `"0"`},
		{code, "12345678901234567", "0000", `"12345678901234567"`},
		{"individualCount", "3", "00", "3"},
		{"organismQuantity", "3", "00", "3"},
		{"weight", "1234.567", "#,##0.0", `"1234.567"`},
		{"weight", "12", `0.00" kg"`, `"12"`},
		{"weight", "12", `_($* #,##0_);_($* (#,##0);_($* "-"_);_(@_)`, `"12"`},
		{"weight", "12", "0E+00", `"12"`},
		{"weight", "2.5", "# ??/16", `"2.5"`},
		{"weight", "12", `[Color10][$-409]General`, `"12"`},
		{depth, "1500", `0.0," km"`, "1500"},
		{depth, "1500", `[>=1000]0.0," km";0" m"`, "1500"},
		{depth, "1500", `#,##0" ft"`, "457.2"},
		{lat, "55.5", `0.00" degs"`, "55.5"},
		{"measurementValue", "125", `#'##0`, "125"},
		{depth, "30", `0" ft"`, "9.144"},
		{depth, "30", `0.0" m"`, "30"},
		{lat, "33.5", `0.00"°S"`, "-33.5"},
		{lat, "-33.5", `0.0"N";0.0"S"`, "-33.5"},
		{lat, "-33.5", `00.0;[Red]00.0`, "-33.5"},
		{lat, "3.1234567", `00.00"°"`, "3.1234567"},
		{lat, "5530.6", `00"°"00.0"'"`, "55.51"},
		{"month", "44269", "mmmm", "3"},
		{"year", "44269", "yyyy", "2021"},
		{"eventDate", "44256", `[$-409]mmmm\ yyyy;@`, `"2021-03"`},
		{"eventDate", "44256", `[$-x-sysdate]dddd\,\ mmmm\ dd\,\ yyyy`, `"2021-03-01"`},
		{"eventDate", "44256", `yyyy"年"m"月"d"日"`, `"2021-03-01"`},
		{"eventDate", "44256", `yyyy年m月d日`, `"2021-03-01"`},
		{"eventDate", "44256", `DD.MM.YYYY`, `"2021-03-01"`},
		{"eventTime", "0.5", `h:mm AM/PM`, `"12:00:00"`},
	} {
		got, _ := converted(t, writeFile(t, "a.xlsx", zipped(t, bookWith(c[0], c[1], c[2], "styles.xml"))), Options{})
		if value := columnOf(got, c[0]); value != c[3] {
			t.Errorf("%s %s in the format %s is %s, want %s", c[0], c[1], c[2], value, c[3])
		}
	}
}

func TestNumberFormats_changeNoMadeID(t *testing.T) {
	got, _ := converted(t, writeFile(t, "a.xlsx", zipped(t, bookWith("catalogNumber", "7", "0000", "styles.xml"))), Options{})
	wantRecords(t, got, `{"occurrenceID":"a:7","scientificName":"Cod","catalogNumber":"0007"}`)
}

func FuzzNumberFormat(f *testing.F) {
	corpus.Add(f, `[<=99]"a"00\-0.0#%;[$-409]h:mm;?/8;@`, 7.5)
	f.Fuzz(func(t *testing.T, code string, n float64) {
		for _, name := range []string{"x", "decimalLatitude", "depth"} {
			if shown := parseNumberFormat(code).show(n, column{name: name, kind: terms.KindOf(name)}); len(shown) > 10_000 {
				t.Errorf("%v is shown in %d bytes", n, len(shown))
			}
		}
	})
}

func TestWorkbookParts(t *testing.T) {
	o := Options{IDColumns: []string{"eventDate"}}
	got, _ := converted(t, writeFile(t, "a.xlsx", zipped(t, bookWith("eventDate", "45124", "yyyy-mm-dd", "styles2.xml"))), o)
	wantRecords(t, got, `{"occurrenceID":"a:45124","scientificName":"Cod","eventDate":"2023-07-17"}`)

	const strict = "http://purl.oclc.org/ooxml/officeDocument/relationships/"
	book := zipped(t, map[string]string{
		"_rels/.rels": `<Relationships><Relationship Id="a" Type="` + strict + `officeDocument" Target="/b/main.xml"/></Relationships>`,
		"b/main.xml":  `<workbook><sheets><sheet name="a" id="a"/></sheets></workbook>`,
		"b/_rels/main.xml.rels": `<Relationships><Relationship Id="a" Target="../my%20sheet.xml"/>` +
			`<Relationship Id="s" Type="` + strict + `sharedStrings" Target="texts.xml"/></Relationships>`,
		"b/Texts.xml":  `<sst><si><t>occurrenceID</t></si><si><t>x</t></si></sst>`,
		"my sheet.xml": `<worksheet><row><c t="s"><v>0</v></c></row><row><c t="s"><v>1</v></c></row></worksheet>`,
	})
	for _, name := range []string{"a.xlsx", "upload"} {
		got, _ = converted(t, writeFile(t, name, book), Options{})
		wantRecords(t, got, `{"occurrenceID":"x"}`)
	}
}
