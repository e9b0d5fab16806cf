package dwc

import "testing"

func TestCellsOfAWorkbookAreReadAsTheyAreShown(t *testing.T) {
	book := func(cell string) string {
		return zipped(t, map[string]string{
			workbookFile:                 `<workbook><sheets><sheet name="a" id="a"/></sheets></workbook>`,
			"xl/_rels/workbook.xml.rels": `<Relationships><Relationship Id="a" Target="a.xml"/></Relationships>`,
			"xl/styles.xml": `<styleSheet><numFmts><numFmt numFmtId="164" formatCode="[mm]:ss"/></numFmts>
				<cellXfs><xf/><xf numFmtId="14"/><xf numFmtId="46"/><xf numFmtId="164"/></cellXfs></styleSheet>`,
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
