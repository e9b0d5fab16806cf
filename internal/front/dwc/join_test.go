package dwc

import (
	"strings"
	"testing"

	"github.com/tidwall/gjson"
)

func TestAHaulKeepsItsOwnDate(t *testing.T) {
	for _, c := range []struct{ cruise, haul, want string }{
		{"2020-12-20/2021-01-15", "2021,1,5", "2021-01-05"},
		{"2020-12-20/2021-01-15", "2021,,", "2021"},
		{"2021-01-05/2021-01-15", "2021,1,5", "2021-01-05"},
		{"2021-01", "2021,1,5", "2021-01-05"},
		{"2021-01-05T10:00Z", "2021,1,5", "2021-01-05T10:00Z"},
		{"2021-01-05T10:00/11:00", "2021,1,5", "2021-01-05T10:00/11:00"},
		{"2021-01-05/2021-01-15", "2021,,", "2021-01-05/2021-01-15"},
	} {
		events := writeFile(t, "e.csv", "eventID,parentEventID,eventDate,year,month,day\ncruise,,"+c.cruise+",,,\nhaul,cruise,,"+c.haul+"\n")
		got, _ := converted(t, writeFile(t, "a.csv", "occurrenceID,eventID\na,haul\n"), Options{Events: events})
		if date := gjson.Get(got[0], "eventDate").Str; date != c.want {
			t.Errorf("a haul of %s on a cruise of %s has the date %s", c.haul, c.cruise, date)
		}
	}
}

func TestOccurrencesWithOneIDGetTheirOwnMeasurements(t *testing.T) {
	const fish = "occurrenceID,eventID\n1,h1\n1,h2\n2,h2\n"
	measured := func(rows string) Options {
		return Options{Measurements: writeFile(t, "m.csv", "eventID,occurrenceID,measurementValue\n"+rows)}
	}
	got, _ := converted(t, writeFile(t, "a.csv", fish), measured("h1,1,40\nh2,1,12\n,2,7\n"))
	for i, want := range []string{"[40]", "[12]", "[7]"} {
		if values := gjson.Get(got[i], "measurements.#.measurementValue").Raw; values != want {
			t.Errorf("fish %d has the lengths %s, want %s", i, values, want)
		}
	}
	refused(t, "a.csv", fish, measured("h1,1,40\n,1,12\n"), "m.csv, line 3: several occurrences")
}

func TestAFishGetsNoMeasurementOfAnotherHaul(t *testing.T) {
	got, sum := converted(t, writeFile(t, "a.csv", "occurrenceID,eventID,parentEventID\n1,h7,\n2,h7,\n3,,\n4,h9,leg\n"), Options{
		Events: writeFile(t, "e.csv", "eventID,parentEventID\ncruise,cruise\nh7,cruise\nh8,cruise\nbasket,h7\n"),
		Measurements: writeFile(t, "m.csv", "eventID,occurrenceID,measurementValue\n"+
			"h7,1,1\nh8,1,2\ncruise,1,3\nbasket,1,4\n,1,5\nh8,2,6\nh8,3,7\nleg,4,8\n"),
	})
	for i, want := range []string{"[1,3,4,5]", "", "[7]", "[8]"} {
		if values := gjson.Get(got[i], "measurements.#.measurementValue").Raw; values != want {
			t.Errorf("fish %d has the lengths %s, want %s", i+1, values, want)
		}
	}
	if n := noted(sum, "unused_row"); n != 2 {
		t.Errorf("%d rows are counted as left out, want 2", n)
	}
}

func TestAnOccurrencesOwnMeasurementDoesNotPassForItsEvents(t *testing.T) {
	term := func(i, name string) string {
		return `<field index="` + i + `" term="http://rs.tdwg.org/dwc/terms/` + name + `"/>`
	}
	const table = ` encoding="UTF-8" fieldsTerminatedBy="," rowType="http://rs.tdwg.org/dwc/terms/`
	path := writeFile(t, "grab.zip", zipped(t, map[string]string{
		"meta.xml": `<archive xmlns="http://rs.tdwg.org/dwc/text/"><core` + table + `Occurrence"><files><location>o.csv</location></files>` +
			`<id index="0"/>` + term("0", "occurrenceID") + term("1", "eventID") + `</core><extension` + table + `MeasurementOrFact">` +
			`<files><location>m.csv</location></files><coreid index="0"/>` + term("1", "eventID") + term("2", "measurementType") +
			term("3", "measurementValue") + `</extension></archive>`,
		"o.csv": "a,G1\nb,G1\n", "m.csv": "a,G1,abundance,10\nb,G1,abundance,10\n",
	}))
	got, _ := converted(t, path, Options{})
	const own = `","eventID":"G1","measurements":[{"measurementType":"abundance","measurementValue":10}]}`
	wantRecords(t, got, `{"occurrenceID":"a`+own, `{"occurrenceID":"b`+own)
	const was = `"_was":{"measurements":[{"eventID":"G1","measurementType":"abundance","measurementValue":10}],"datasetName":"Grab"}`
	if line := importedLines(t, path, Options{Dataset: "Grab"})[0]; !strings.Contains(line, was) {
		t.Errorf("an earlier build's import would pass for another row than %s", line)
	}
}
