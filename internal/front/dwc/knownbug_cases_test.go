package dwc

import (
	"fmt"
	"strings"
	"testing"
)

const (
	firstPlace = "0.[decimalLatitude,decimalLongitude]"
	allIDs     = "#.occurrenceID"
	oneCod     = "occurrenceID,scientificName\na,Gadus morhua\n"
	oneHaul    = "eventID,eventDate,decimalLatitude,decimalLongitude\nh1,2021-03-04,55.5,3.25\n"
	twoFish    = "occurrenceID,eventID,scientificName\na,h1,Gadus morhua\nb,h1,Molva molva\n"
)

func TestKnownBugAValueIsMisread(t *testing.T) {
	expectBugs(t, map[string]fileCase{
		"extra_field_in_meta": {zipGives(firstPlace, map[string]string{
			metaFile: metaOfTables("Occurrence o.txt occurrenceID habitat decimalLatitude decimalLongitude minimumDepthInMeters"),
			"o.txt":  "occurrenceID,decimalLatitude,decimalLongitude,minimumDepthInMeters\na,55.5,3.25,40\nb,56.5,3.25,45\n",
		}), "[55.5,3.25]", "[3.25,40]", true},
		"datum_of_the_occurrence": {givenCSV("occurrenceID,eventID,geodeticDatum\na,h1,WGS84\n").
			with("eventID,decimalLatitude,decimalLongitude,geodeticDatum\nh1,35.0,139.5,Tokyo\n", "").
			gives("0.geodeticDatum"), `"Tokyo"`, `"WGS84"`, true},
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
		"second_table_of_an_archive": {zipGives(allIDs, map[string]string{
			metaFile: metaOfTables("Event e.txt eventID", "Occurrence fish.txt - occurrenceID", "Occurrence benthos.txt - occurrenceID"),
			"e.txt":  "eventID\nh1\n", "fish.txt": "id,occurrenceID\nh1,a\n", "benthos.txt": "id,occurrenceID\nh1,b\n",
		}), `["a","b"]`, `["a"]`, false},
		"table_with_unknown_headings": {zipGives("#", map[string]string{"catch.csv": oneCod, "more/fang.csv": otherTable}), "3", "1", true},
		"sheet_with_unknown_headings": {zipGives("#", withFiles(bookWith("individualCount", "4", "0", "styles.xml"), map[string]string{
			workbookFile: `<workbook><sheets><sheet name="a" id="a"/><sheet name="b" id="b"/></sheets></workbook>`,
			"xl/b.xml": "<worksheet>" + rowOfTexts("", "Art", "Datum", "Breite") + rowOfTexts("", "Leng", "2021-03-04", "55.5") +
				rowOfTexts("", "Dorsch", "2021-03-05", "56.5") + "</worksheet>",
		})), "3", "1", true},
		"line_of_a_feature": {given{name: "a.geojson", content: `{"type":"FeatureCollection","features":[{"type":"Feature",` +
			`"geometry":{"type":"LineString","coordinates":[[3,55],[4,56]]},"properties":{"occurrenceID":"a"}}]}`}.
			gives("0.[footprintWKT]"), `["LINESTRING(3 55,4 56)"]`, "[]", true},
		"time_of_a_repeated_date": {givenCSV("occurrenceID,eventID,eventDate\na,h1,2021-03-04\n").
			with("eventID,eventDate,eventTime\nh1,2021-03-04,10:30Z\n", "").gives("0.[eventTime]"), `["10:30Z"]`, "[]", false},
		"parent_with_a_point": {givenCSV("occurrenceID,eventID\na,2\n").
			with("eventID,parentEventID,minimumDepthInMeters\n1,,40\n2,1.0,\n", "").gives("0.[minimumDepthInMeters]"), "[40]", "[]", true},
		"name_in_an_identification": {zipGives("0.[scientificName]", map[string]string{
			packageFile: `{"name":"s","resources":[{"name":"event","path":"e.csv"},{"name":"occurrence","path":"o.csv"},` +
				`{"name":"identification","path":"i.csv"}]}`,
			"e.csv": oneHaul, "o.csv": "occurrenceID,eventID\na,h1\n",
			"i.csv": "identificationID,occurrenceID,scientificName,isAcceptedIdentification\ni1,a,Gadus morhua,true\n",
		}), `["Gadus morhua"]`, "[]", true},
	})
}

func TestKnownBugAFileMakesTooManyRecords(t *testing.T) {
	expectBugs(t, map[string]fileCase{
		"split_row": {givenCSV("occurrenceID,scientificName,occurrenceRemarks,eventDate,decimalLatitude,decimalLongitude,individualCount\n" +
			"a,Gadus,calm,2020-05-05,55.1,3.5,1\nb,Gadus,net torn\nthen mended,2020-05-05,55.2,3.5,2\nc,Gadus,calm,2020-05-05,55.3,3.5,3\n" +
			"d,Gadus,not counted,2020-05-05,55.4,3.5\ne,Gadus,calm,2020-05-05,55.5,3.5,5\n").gives(allIDs), `["a","b","c","d","e"]`, "then mended", true},
		"row_of_descriptions": {givenCSV("occurrenceID,scientificName,eventDate,individualCount\nUnique id,Latin name,Date of the haul,Number caught\n" +
			"a,Gadus morhua,2020-05-05,1\nb,Gadus morhua,2020-05-05,2\n").gives(allIDs), `["a","b"]`, "Unique id", true},
		"suggested_map": {func(t *testing.T) (string, error) {
			const log = "scientificName,date\nGadus morhua,2021-03-04\n"
			return importAll(t, "#", givenCSV(log), givenCSV(log, "date=eventDate"))
		}, "1", "2", true},
		"next_revision": {func(t *testing.T) (string, error) {
			revision := func(id string) given {
				return given{name: "survey.zip", content: zipped(t, map[string]string{
					metaFile: metaOfTables("Occurrence o.txt - scientificName"), "o.txt": "id,name\n1,Gadus morhua\n",
					"eml.xml": `<eml packageId="` + id + `"><dataset><title>Survey</title></dataset></eml>`,
				})}
			}
			return importAll(t, "#", revision("edi.123.4"), revision("edi.123.5"))
		}, "1", "2", false},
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

func TestKnownBugAnExportIsWrong(t *testing.T) {
	expectBugs(t, map[string]fileCase{
		"removed_position": {func(t *testing.T) (string, error) {
			return givenCSV("occurrenceID,eventID\na,h1\nb,h2\nc,station\n").
				with("eventID,parentEventID,decimalLatitude,decimalLongitude\nstation,,55.5,3.25\nh1,station,,\nh2,station,,\n", "").
				exportedAs(t, Archive, `"decimalLatitude":null,"decimalLongitude":null`).gives(firstPlace)(t)
		}, "[]", "[55.5,3.25]", false},
		"measurement_of_an_event": {func(t *testing.T) (string, error) {
			table := givenCSV(twoFish).with(oneHaul, "eventID,occurrenceID,measurementType,measurementValue\nh1,,catch,120\nh1,a,length,41\nh1,b,length,61\n").
				exportedAs(t, Archive, "").unzipped(t, measurementsType.file+".txt")
			return fmt.Sprint(strings.Count(table, "catch"), " catches"), nil
		}, "1 catches", "2 catches", false},
		"half_a_position": {func(t *testing.T) (string, error) {
			events := givenCSV(twoFish).with(oneHaul, "").exportedAs(t, Archive, `"decimalLatitude":55.6`).unzipped(t, "event.txt")
			return fmt.Sprint("whole: ", strings.Contains(events, "decimalLatitude") == strings.Contains(events, "decimalLongitude")), nil
		}, "whole: true", "whole: false", false},
		"geological_term": {func(t *testing.T) (string, error) {
			meta := givenCSV("occurrenceID,formation\na,Chalk\n").exportedAs(t, Archive, "").unzipped(t, metaFile)
			before, _, _ := strings.Cut(meta, `formation"`)
			return before[strings.LastIndex(before, `"`)+1:], nil
		}, dwcSpace, ownSpace, false},
		"extension_in_csv": {func(t *testing.T) (string, error) {
			return given{name: "a.ndjson", content: `{"occurrenceID":"a","multimedia":[{"identifier":"1.jpg"}]}`}.
				exportedAs(t, CSV, "").gives("0.multimedia")(t)
		}, `[{"identifier":"1.jpg"}]`, `"[{`, false},
		"NA_in_parquet": {func(t *testing.T) (string, error) {
			return given{name: "a.ndjson", content: `{"occurrenceID":"a","recordedBy":"NA"}`}.exportedAs(t, GeoParquet, "").gives("0.[recordedBy]")(t)
		}, `["NA"]`, "[]", false},
	})
}
