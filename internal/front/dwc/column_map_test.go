package dwc

import "testing"

// A field form's export has a KEY in each table, and the catch has its haul's as PARENT_KEY.
func TestTablesWithTheirOwnNamesForTheLink(t *testing.T) {
	const (
		hauls = "eventDate,decimalLatitude,decimalLongitude,KEY\n2024-05-01,55.5,3.25,uuid:6f\n"
		catch = "scientificName,PARENT_KEY,KEY\nGadus morhua,uuid:6f,uuid:6f/catch[1]\n"
		want  = `{"occurrenceID":"uuid:6f/catch[1]","scientificName":"Gadus morhua","eventID":"uuid:6f",
			"eventDate":"2024-05-01","decimalLatitude":55.5,"decimalLongitude":3.25}`
	)
	mapped := func(events string, pairs ...string) Options {
		m, err := ParseMap(append(pairs, "PARENT_KEY=eventID"))
		must(t, err)
		return Options{Map: m, Events: events}
	}
	events := writeFile(t, "hauls.csv", hauls)
	got, _ := converted(t, writeFile(t, "catch.csv", "scientificName,PARENT_KEY,occurrenceID\nGadus morhua,uuid:6f,uuid:6f/catch[1]\n"),
		mapped(events, "KEY=eventID"))
	wantRecords(t, got, want)

	both := writeFile(t, "form.zip", zipped(t, map[string]string{"form/hauls.csv": hauls, "form/catch.csv": catch}))
	for _, pairs := range [][]string{
		{"hauls.csv:KEY=eventID", "KEY=occurrenceID"}, {"KEY=eventID", "catch.csv:KEY=occurrenceID"},
		{"hauls.csv:KEY=eventID", "catch.csv:KEY=occurrenceID"},
	} {
		got, _ = converted(t, writeFile(t, "catch.csv", catch), mapped(events, pairs...))
		wantRecords(t, got, want)
		got, _ = converted(t, both, mapped("", pairs...))
		wantRecords(t, got, want)
	}
	refused(t, "catch.csv", catch, mapped(events, "KEY=eventID"), `--map gives both "PARENT_KEY" and "KEY" the name "eventID"`)
	refused(t, "catch.csv", catch, mapped(events, "hauls.csv:KEY=eventID", "haul.csv:KEY=x"), `has no column "haul.csv:KEY"`)
	refused(t, "catch.ndjson", `{"occurrenceID":"a","KEY":"1","PARENT_KEY":"2"}`, mapped("", "KEY=eventID"), `"eventID" comes twice`)
}
