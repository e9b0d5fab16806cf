package dwc

import (
	"fmt"
	"strings"
	"testing"
)

func TestKnownBugLinkedTablesAreMisread(t *testing.T) {
	expectBugs(t, map[string]fileCase{
		"extra_field_in_meta": {zipGives(firstPlace, map[string]string{
			metaFile: metaOfTables("Occurrence o.txt occurrenceID habitat decimalLatitude decimalLongitude minimumDepthInMeters"),
			"o.txt":  "occurrenceID,decimalLatitude,decimalLongitude,minimumDepthInMeters\na,55.5,3.25,40\nb,56.5,3.25,45\n",
		}), "[55.5,3.25]", "[3.25,40]", true},
		"datum_of_the_occurrence": {givenCSV("occurrenceID,eventID,geodeticDatum\na,h1,WGS84\n").
			with("eventID,decimalLatitude,decimalLongitude,geodeticDatum\nh1,35.0,139.5,Tokyo\n", "").
			gives("0.geodeticDatum"), `"Tokyo"`, `"WGS84"`, true},
		"second_table_of_an_archive": {zipGives(allIDs, map[string]string{
			metaFile: metaOfTables("Event e.txt eventID", "Occurrence fish.txt - occurrenceID", "Occurrence benthos.txt - occurrenceID"),
			"e.txt":  "eventID\nh1\n", "fish.txt": "id,occurrenceID\nh1,a\n", "benthos.txt": "id,occurrenceID\nh1,b\n",
		}), `["a","b"]`, `["a"]`, false},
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

func TestKnownBugRowsWithoutIDsAreDoubled(t *testing.T) {
	expectBugs(t, map[string]fileCase{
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
