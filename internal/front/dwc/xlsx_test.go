package dwc

import (
	"slices"
	"testing"

	"github.com/tidwall/gjson"

	"tidewater/internal/front/terms"
)

func TestCellsOfAWorkbookAreReadAsTheyAreShown(t *testing.T) {
	book := func(cell string) string {
		return zipped(t, map[string]string{
			workbookFile:                 `<workbook><sheets><sheet name="a" id="a"/></sheets></workbook>`,
			"xl/_rels/workbook.xml.rels": `<Relationships><Relationship Id="a" Target="a.xml"/></Relationships>`,
			"xl/styles.xml": `<styleSheet><numFmts><numFmt numFmtId="164" formatCode="[mm]:ss"/><numFmt numFmtId="165" formatCode="yyyy\-mm"/></numFmts>
				<cellXfs><xf/><xf numFmtId="14"/><xf numFmtId="46"/><xf numFmtId="164"/>
				<xf numFmtId="17"/><xf numFmtId="165"/></cellXfs></styleSheet>`,
			"xl/a.xml": `<worksheet><row><c r="B1" t="str"><v>occurrenceID</v></c><c t="str"><v>x</v></c></row>
				<row><c><v>0</v></c><c t="str"><v>a</v></c>` + cell + `</row></worksheet>`,
		})
	}
	for cell, want := range map[string]string{
		`<c s="2"><v>1.1041666666666667</v></c>`: `,"x":"26:30:00"`,
		`<c s="3"><v>-0.0625</v></c>`:            `,"x":"-01:30:00"`,
		`<c s="1"><v>15</v></c>`:                 `,"x":"1900-01-15"`,
		`<c s="1"><v>59.5</v></c>`:               `,"x":"1900-02-28T12:00:00"`,
		`<c s="1"><v>61</v></c>`:                 `,"x":"1900-03-01"`,
		`<c s="4"><v>44256</v></c>`:              `,"x":"2021-03"`,
		`<c s="5"><v>44256</v></c>`:              `,"x":"2021-03"`,
		`<c s="4"><v>44269</v></c>`:              `,"x":"2021-03-14"`,
		`<c s="1"><v>44256</v></c>`:              `,"x":"2021-03-01"`,
		`<c><f>2+3</f><v>5</v></c>`:              `,"x":"5"`,
		`<c t="str"><f>""</f><v/></c>`:           ``,
		`<c t="b"/>`:                             ``,
		`<c t="inlineStr"><is><t>a_x000D_b_x005F_x000D__xD83D__xDC1F_</t></is></c>`: `,"x":"a\rb_x000D_🐟"`,
	} {
		got, _ := converted(t, writeFile(t, "a.xlsx", book(cell)), Options{})
		wantRecords(t, got, `{"occurrenceID":"a"`+want+`}`)
	}
	refused(t, "a.xlsx", book(`<c><f>2+3</f><v/></c>`), Options{}, "row 2: x is a formula")
}

// bookOfCod has a record without an id, whose eventDate is the given cell. Style 1 is that of a date.
func bookOfCod(t *testing.T, properties, name, cell, after string) string {
	return zipped(t, map[string]string{
		workbookFile:                 `<workbook>` + properties + `<sheets><sheet name="a" id="a"/></sheets></workbook>`,
		"xl/_rels/workbook.xml.rels": `<Relationships><Relationship Id="a" Target="a.xml"/></Relationships>`,
		"xl/styles.xml":              `<styleSheet><cellXfs><xf/><xf numFmtId="14"/></cellXfs></styleSheet>`,
		"xl/sharedStrings.xml":       `<sst><si><t>` + name + `</t></si></sst>`,
		"xl/a.xml": `<worksheet><sheetData><row><c t="str"><v>scientificName</v></c><c t="str"><v>eventDate</v></c></row>
			<row><c t="s"><v>0</v></c>` + cell + `</row><row><c t="str"><v>Ling</v></c></row></sheetData>` + after + `</worksheet>`,
	})
}

func TestOldDatesAreReadAsTheirProgramMeantAndKeepTheirIDs(t *testing.T) {
	const calc = `<fileVersion appName="Calc"/>`
	for _, c := range []struct{ properties, name, days, want, onceName, onceDate string }{
		{calc, "Cod", "16", "1900-01-15", "Cod", "1900-01-15"},
		{calc, "Cod", "60", "1900-02-28", "Cod", "1900-02-28"},
		{"", "Cod", "15", "1900-01-15", "Cod", "1900-01-14"},
		{calc, "Cod", "-9870", "1872-12-21", "Cod", "-9870"},
		{"", "Cod", "-9869.5", "1872-12-21T12:00:00", "Cod", "-9869.5"},
		{"", "Cod_x000D_", "43831", "2020-01-01", "Cod_x000D_", "2020-01-01"},
	} {
		o := Options{Dataset: "d"}
		got, _ := converted(t, writeFile(t, "a.xlsx", bookOfCod(t, c.properties, c.name, `<c s="1"><v>`+c.days+`</v></c>`, "")), o)
		once, _ := converted(t, writeFile(t, "a.csv", "scientificName,eventDate\n"+c.onceName+","+c.onceDate+"\n"), o)
		wantRecords(t, got[:1], `{"occurrenceID":`+gjson.Get(once[0], terms.IDField).Raw+`,"scientificName":"Cod","eventDate":"`+c.want+`"}`)
	}
}

func TestCellsWhoseValueAWorkbookDoesNotGiveAreRefused(t *testing.T) {
	const recalculate, sum = `<calcPr fullCalcOnLoad="1"/>`, `<c><f>2000+20</f><v>0</v></c>`
	refused(t, "a.xlsx", bookOfCod(t, recalculate, "Cod", sum, ""), Options{}, "row 2: eventDate is a formula")
	converted(t, writeFile(t, "a.xlsx", bookOfCod(t, "", "Cod", sum, "")), Options{})

	merged := func(ref string) string {
		return bookOfCod(t, "", "Cod", `<c><v>2020</v></c>`, `<mergeCells><mergeCell ref="`+ref+`"/></mergeCells>`)
	}
	refused(t, "a.xlsx", merged("B2:B3"), Options{}, "row 2: the cells B2:B3 are merged")
	converted(t, writeFile(t, "a.xlsx", merged("B2:B3")), Options{Map: map[string]string{"eventDate": ""}})
	for _, harmless := range []string{"A3:B3", "C2:C3", "B3:B9"} {
		converted(t, writeFile(t, "a.xlsx", merged(harmless)), Options{})
	}
}

func TestLaterSheets(t *testing.T) {
	first := []string{"scientificName|haul", "Cod|1"}
	for name, c := range map[string]struct {
		rows    []string
		records bool
	}{
		"same headings":   {[]string{"haul|scientificName", "2|Ling"}, true},
		"other headings":  {[]string{"Plankton", "scientificName|eventDate", "Calanus|2020"}, true},
		"ids and names":   {[]string{"occurrenceID|scientificName", "b|Ling"}, true},
		"empty":           {nil, false},
		"blank form":      {first[:1], false},
		"list of species": {[]string{"scientificName|taxonID", "Cod|126436"}, false},
		"glossary":        {[]string{"Term|Meaning", "occurrenceID|Its id", "scientificName|Its name"}, false},
		"sequences":       {[]string{"eventID|occurrenceID|DNA_sequence", "e|a|ACGT"}, false},
		"media":           {[]string{"occurrenceID|eventID|identifier", "a|e|a.jpg"}, false},
		"named sequences": {[]string{"eventID|scientificName|DNA_sequence", "e|Ling|ACGT"}, true},
		"events":          {[]string{"eventID|eventDate", "e|2020"}, false},
		"measurements":    {[]string{"occurrenceID|eventID|measurementType", "a|e|sex"}, false},
	} {
		t.Run(name, func(t *testing.T) {
			book, o := bookOf(t, first, []string{"Notes"}, c.rows), Options{}
			if c.records {
				refused(t, "a.xlsx", book, o, `on ["c"]`)
				refused(t, "a.zip", zipped(t, map[string]string{"a.xlsx": book}), o, "--sheet")
				o.Sheet = "a"
			}
			if got, _ := converted(t, writeFile(t, "a.xlsx", book), o); columnOf(got, "scientificName") != `"Cod"` {
				t.Errorf("the first sheet gives %s", got)
			}
		})
	}
}

func TestLaterSheetsWithoutHeadings(t *testing.T) {
	wide := []string{"occurrenceID|scientificName|eventDate|lat|sex", "h1|Gadus morhua|2020-03-01|60.5|", "h2|Cod|2020-03-01|61|male"}
	narrow, words := []string{"scientificName|haul", "Cod|1"}, []string{"scientificName|locality", "Cod|Oban"}
	const row = "h3|Molva molva|2020-03-02|-59|"
	for name, c := range map[string]struct {
		first, later []string
		goesOn       bool
	}{
		"one row":         {wide, []string{row}, true},
		"many rows":       {wide, slices.Repeat([]string{row}, 500), true},
		"under a title":   {wide, []string{"Continued", row}, true},
		"above a total":   {wide, []string{row, row, "Total|2"}, true},
		"with gaps":       {wide, []string{"h3|Ling|2020-03-02|NA|female"}, true},
		"another margin":  {wide, []string{"||" + row}, true},
		"two columns":     {narrow, []string{"Ling|2"}, true},
		"only words":      {words, []string{"Ling|Mull", "Cod|Mull"}, true},
		"other words":     {words, []string{"Ling|Mull"}, true},
		"notes like rows": {words, []string{"Vessel|Skua", "Sorted by|Ann"}, true},
		"another order":   {wide, []string{"2020-03-02|-59|Molva molva|h3"}, true},
		"two swapped":     {narrow, []string{"2|Ling", "3|Hake"}, true},
		"fewer columns":   {wide, []string{"Ling|h3|2020-03-02"}, true},
		"above a note":    {wide, []string{row, "Checked"}, true},

		"notes":                {wide, []string{"Notes", "The net tore on haul 2, so its counts are low", "2020-03-05"}, false},
		"details":              {narrow, []string{"Vessel|Skua", "Year|2021", "Hauls|12"}, false},
		"a log":                {wide, []string{"2020-03-01|Left port", "2020-03-02|Gale"}, false},
		"notes on records":     {wide, []string{"h1|Thin", "h2|Tagged"}, false},
		"numbered notes":       {[]string{"occurrenceID|scientificName", "1|Cod"}, []string{"1|All counts were made by eye"}, false},
		"totals":               {narrow, []string{"Kind|Total", "Cod|12", "Ling|3"}, false},
		"notes beside words":   {words, []string{"Notes", "Sorted by|Ann and Bob on the quay"}, false},
		"species beside words": {words, []string{"scientificName|family", "Cod|Gadidae"}, false},
	} {
		t.Run(name, func(t *testing.T) {
			book, o := bookOf(t, c.first, c.later), Options{}
			if c.goesOn {
				refused(t, "a.xlsx", book, o, `without headings on ["b"]`)
				refused(t, "a.zip", zipped(t, map[string]string{"a.xlsx": book}), o, "without headings")
				o.Sheet = "a"
			}
			if got, _ := converted(t, writeFile(t, "a.xlsx", book), o); len(got) != len(c.first)-1 {
				t.Errorf("the first sheet gives %s", got)
			}
		})
	}
}
