package dwc

import (
	"maps"
	"strings"
	"testing"
)

func TestKnownBugAValueIsMisread(t *testing.T) {
	expectBugs(t, map[string]fileCase{
		"depth_at_a_distance": {givenCSV("occurrenceID,Depth at 3 nm\na,5\n", "Depth at 3 nm=maximumDepthInMeters").
			gives("0.maximumDepthInMeters"), "5", "9260", true},
		"depth_in_inches": {givenCSV("occurrenceID,Depth (in)\na,30\n", "Depth (in)=maximumDepthInMeters").
			gives("0.maximumDepthInMeters"), "0.762", "30", true},
		"count_with_a_point": {givenCSV("occurrenceID,decimalLatitude,individualCount\na,55.5,12.345\n").
			gives("0.individualCount"), "12345", "12.345", true},
		"percentage":    {zipGives("0.organismQuantity", bookWith("organismQuantity", "0.25", "0%", "styles.xml")), `"25%"`, "0.25", true},
		"shown_zeros":   {zipGives("0.catalogNumber", bookWith("catalogNumber", "7", "0000", "styles.xml")), `"0007"`, `"7"`, true},
		"parts_by_name": {zipGives("0.dateIdentified", bookWith("dateIdentified", "45124", "yyyy-mm-dd", "styles2.xml")), `"2023-07-17"`, "45124", false},
		"rectangle": {givenCSV(oneCod).with("", "occurrenceID,measurementType,measurementValue\na,ICES rectangle,37E9\na,ICES rectangle,37F1\n").
			gives("0.measurements.#.measurementValue"), `["37E9","37F1"]`, "[37E9,", false},
		"respelt_export_in_doubt": {givenCSV("occurrenceID,eventDate,decimalLatitude,_root\n" + `a,3/4/2021,"55,5",` + strings.Repeat("ab", 32) + "\n").
			gives("0.eventDate"), "a refusal", "3/4/2021", true},
	})
}

func TestKnownBugPartOfAFileIsLeftOut(t *testing.T) {
	const otherTable = "Art,Datum,Breite\nLeng,2021-03-04,55.5\nDorsch,2021-03-05,56.5\n"
	expectBugs(t, map[string]fileCase{
		"table_with_unknown_headings": {zipGives("#", map[string]string{"catch.csv": oneCod, "more/fang.csv": otherTable}), "3", "1", true},
		"sheet_with_unknown_headings": {zipGives("#", withFiles(bookWith("individualCount", "4", "0", "styles.xml"), map[string]string{
			workbookFile: `<workbook><sheets><sheet name="a" id="a"/><sheet name="b" id="b"/></sheets></workbook>`,
			"xl/b.xml": "<worksheet>" + rowOfTexts("", "Art", "Datum", "Breite") + rowOfTexts("", "Leng", "2021-03-04", "55.5") +
				rowOfTexts("", "Dorsch", "2021-03-05", "56.5") + "</worksheet>",
		})), "3", "1", true},
	})
}

func TestKnownBugAFileMakesTooManyRecords(t *testing.T) {
	expectBugs(t, map[string]fileCase{
		"split_row": {givenCSV("occurrenceID,scientificName,occurrenceRemarks,eventDate,decimalLatitude,decimalLongitude,individualCount\n" +
			"a,Gadus,calm,2020-05-05,55.1,3.5,1\nb,Gadus,net torn\nthen mended,2020-05-05,55.2,3.5,2\nc,Gadus,calm,2020-05-05,55.3,3.5,3\n" +
			"d,Gadus,not counted,2020-05-05,55.4,3.5\ne,Gadus,calm,2020-05-05,55.5,3.5,5\n").gives(allIDs), `["a","b","c","d","e"]`, "then mended", true},
		"row_of_descriptions": {givenCSV("occurrenceID,scientificName,eventDate,individualCount\nUnique id,Latin name,Date of the haul,Number caught\n" +
			"a,Gadus morhua,2020-05-05,1\nb,Gadus morhua,2020-05-05,2\n").gives(allIDs), `["a","b"]`, "Unique id", true},
	})
}

func TestKnownBugASoundZipIsRefused(t *testing.T) {
	expectBugs(t, map[string]fileCase{
		"no_extension":  {zipGives(allIDs, map[string]string{"catch": oneCod}), `["a"]`, "no file that is named like a table", false},
		"accented_name": {zipGives(allIDs, map[string]string{"Relev\x82s.csv": oneCod}), `["a"]`, "invalid file name", false},
		"backslashes": {zipGives(allIDs, map[string]string{
			`survey\meta.xml`: metaOfTables("Occurrence o.txt occurrenceID scientificName"), `survey\o.txt`: oneCod,
		}), `["a"]`, "file does not exist", false},
		"glossary": {zipGives(allIDs, map[string]string{
			"catch.csv": oneCod, "terms.csv": "term,meaning\noccurrenceID,The row's id\nscientificName,The Latin name\n",
		}), `["a"]`, "has occurrences in both", false},
	})
}

func rowOfTexts(more string, texts ...string) string {
	return `<row><c t="str"><v>` + strings.Join(texts, `</v></c><c t="str"><v>`) + `</v></c>` + more + `</row>`
}

// bookWith has one record, whose field is a number in a format.
func bookWith(field, number, format, stylesFile string) map[string]string {
	return map[string]string{
		workbookFile: `<workbook><sheets><sheet name="a" id="a"/></sheets></workbook>`,
		"xl/_rels/workbook.xml.rels": `<Relationships><Relationship Id="a" Target="a.xml"/><Relationship Id="b" Target="b.xml"/>` +
			`<Relationship Id="s" Type="http://schemas.openxmlformats.org/officeDocument/2006/relationships/styles" Target="` +
			stylesFile + `"/></Relationships>`,
		"xl/" + stylesFile: `<styleSheet><numFmts><numFmt numFmtId="164" formatCode="` + format + `"/></numFmts>` +
			`<cellXfs><xf/><xf numFmtId="164"/></cellXfs></styleSheet>`,
		"xl/a.xml": "<worksheet>" + rowOfTexts("", idField, field) + rowOfTexts(`<c s="1"><v>`+number+`</v></c>`, "a") + "</worksheet>",
	}
}

func withFiles(files, more map[string]string) map[string]string {
	maps.Copy(files, more)
	return files
}
