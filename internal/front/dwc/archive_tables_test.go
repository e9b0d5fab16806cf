package dwc

import (
	"strings"
	"testing"

	"tidewater/internal/front/terms"
)

func TestArchive_SeveralTablesOfOccurrences(t *testing.T) {
	tables := func(core, second, rows string) map[string]string {
		return map[string]string{
			terms.MetaFile: metaOfTables(core, "Occurrence fish.txt - occurrenceID scientificName", second+" more.txt - occurrenceID scientificName"),
			"e.txt":        "id\nh1\n", "fish.txt": "id,key,name\nh1,a,Cod\n", "more.txt": "id,key,name\n" + rows,
		}
	}
	const names = "#.[scientificName,occurrence]"
	wantOutcomes(t, map[string]outcome{
		"with_ids":        {zipGives(allIDs, tables("Event e.txt eventID", "Occurrence", "h1,b,Abra\nh1,a,Mya\n")), `["a","a#2","b"]`},
		"without":         {zipGives(names, tables("Event e.txt eventID", "Occurrence", "h1,,Abra\n")), `[["Cod"],["Abra"]]`},
		"of_specimens":    {zipGives(allIDs, tables("Event e.txt eventID", "PreservedSpecimen", "h1,b,Abra\n")), `["a","b"]`},
		"beside_the_core": {zipGives(allIDs, tables("Occurrence e.txt occurrenceID", "Occurrence", "")), "refused: as its core and in the extension"},
	})
}

func TestArchive_ColumnsAreWhereMetaHasThem(t *testing.T) {
	const sound = "occurrenceID,decimalLatitude,decimalLongitude"
	read := func(named, headings, row string) func(*testing.T) (string, error) {
		meta := metaOfTables("Occurrence o.txt occurrenceID " + named)
		if headings == "" {
			meta = strings.Replace(meta, `Lines="1"`, `Lines="0"`, 1)
		}
		return zipGives(firstPlace, map[string]string{terms.MetaFile: meta, "o.txt": strings.TrimSpace(headings+"\n"+row) + "\n"})
	}
	const both, shifted = "decimalLatitude decimalLongitude", "refused: may have shifted"
	wantOutcomes(t, map[string]outcome{
		"extra_field":          {read("habitat "+both, sound, "a,55.5,3.25"), shifted},
		"own_headings":         {read("habitat "+both, "id,lat,lon", "a,55.5,3.25"), shifted},
		"no_headings":          {read("habitat "+both, "", "a,55.5,3.25"), shifted},
		"uncounted_headings":   {read(both, "", sound+"\nz,55.5,3.25"), "[55.5,3.25]"},
		"uncounted_prefixed":   {read(both, "", "dwc:occurrenceID,dwc:decimalLatitude,dwc:decimalLongitude\nz,55.5,3.25"), "[55.5,3.25]"},
		"uncounted_in_words":   {read(both, "", "Occurrence ID,Decimal latitude,decimal_longitude\nz,55.5,3.25"), "[55.5,3.25]"},
		"uncounted_swapped":    {read("decimalLongitude decimalLatitude locality", "", sound+",locality\na,55.5,3.25,Oban"), shifted},
		"under_a_title":        {read(both, "Log,,", sound+"\nz,55.5,3.25"), "[55.5,3.25]"},
		"headings_again":       {read(both, sound, "a,55.5,3.25\n"+sound), "refused: these are headings"},
		"missing_field":        {read(both, "occurrenceID,tray,decimalLatitude,decimalLongitude", "a,7,55.5,3.25"), shifted},
		"swapped":              {read("decimalLongitude decimalLatitude", sound, "a,55.5,3.25"), shifted},
		"extra_last_field":     {read(both+" habitat", sound, "a,55.5,3.25"), "[55.5,3.25]"},
		"after_a_like_heading": {read(both+" locality habitat", sound+",LocalityName", "a,55.5,3.25,Oban"), "[55.5,3.25]"},
		"misspelt":             {read(both, "id,Breite,decimalLongtude", "a,55.5,3.25"), "[55.5,3.25]"},
		"mapped_on_purpose":    {read("verbatimLatitude "+both, "id,decimalLatitude,lat,lon", "a,55 30,55.5,3.25"), "[55.5,3.25]"},
	})
}

func TestAcceptedName(t *testing.T) {
	named := func(own, rows string) func(*testing.T) (string, error) {
		return zipGives("0.[scientificName,family]", map[string]string{
			packageFile: `{"name":"s","resources":[{"name":"occurrence","path":"o.csv"},{"name":"identification","path":"i.csv"}]}`,
			"o.csv":     "occurrenceID,scientificName\na," + own + "\n", "i.csv": "occurrenceID,scientificName,family,isAcceptedIdentification\n" + rows,
		})
	}
	wantOutcomes(t, map[string]outcome{
		"accepted": {named("", "a,Molva,Lotidae,\na,Gadus,Gadidae,TRUE\n"), `["Gadus","Gadidae"]`},
		"only_one": {named("", "a,Gadus,,\n"), `["Gadus"]`},
		"rejected": {named("", "a,Gadus,,false\n"), `[]`},
		"in_doubt": {named("", "a,Gadus,,\na,Molva,,\n"), `[]`},
		"own_name": {named("Molva", "a,Gadus,Gadidae,true\n"), `["Molva"]`},
	})
}
