package dwc

import (
	"strings"
	"testing"

	"tidewater/internal/front/terms"
)

func openDocumentOf(t *testing.T, rows ...string) string {
	text := ""
	for _, r := range rows {
		text += "<table-row><table-cell><p>" + strings.ReplaceAll(r, "|", "</p></table-cell><table-cell><p>") + "</p></table-cell></table-row>"
	}
	return zipped(t, map[string]string{"content.xml": "<table>" + text + "</table>"})
}

func TestOtherTables(t *testing.T) {
	first := []string{"occurrenceID|scientificName|eventDate|lat|lon|gear", "h1|Gadus morhua|2020-03-01|60.5|3|trawl"}
	for name, c := range map[string]struct {
		rows    string
		records bool
	}{
		"unknown_headings":   {"Art|Datum|Breite/Leng|2021-03-04|55.5", true},
		"two_columns":        {"Art|Anzahl/Leng|4/Dorsch|2", true},
		"only_words":         {"Art|Ort/Leng|Kiel", true},
		"dates_and_names":    {"Datum|Art/2021-03-04|Leng", true},
		"under_details":      {"Vessel|Skua/Year|2021/Cruise|7/Gear|GOV/Art|Hol|Anzahl/Leng|1|4", true},
		"species_by_haul":    {"Hol|Dorsch|Leng/1|4|0/2|3|1", true},
		"on_its_side":        {"scientificName|Cod|Ling/eventDate|2021-03-04|2021-03-05/individualCount|4|2", true},
		"one_known_heading":  {"scientificName|Anzahl/Leng|4", true},
		"names_and_places":   {"scientificName|station name/Leng|Kiel", true},
		"catches_of_events":  {"eventID|Art|Anzahl/e|Leng|4/e|Dorsch|2", true},
		"bycatch":            {"eventID|vernacularName|sex/e|porpoise|female/f|seal|male", true},
		"places_like_labels": {"Gebiet|Art|Anzahl/Area A|Leng|4/Area B|Dorsch|2", true},
		"names_with_authors": {"Art|Anzahl/Abra alba (W. Wood 1802)|4/Nephtys hombergii Savigny in Lamarck|2", true},
		"diary_of_species":   {"2021-03-04|Gadus morhua/2021-03-05|Molva molva", true},
		"species_of_events":  {"eventID|eventDate|Species/e|2021|Leng/f|2021|Dorsch", true},
		"totals_of_species":  {"Species|Total/Leng|4/Dorsch|2", true},
		"ranks_are_no_terms": {"Name|Rang|Anzahl/Abra|genus|4/Gadidae|family|2/Gadiformes|order|1", true},

		"sentences":       {"Notes/The net tore on the second haul", false},
		"details":         {"Vessel|Skua/Chief scientist|Ann Berg/Year|2021/Licence|CC-BY", false},
		"unknown_details": {"Vessel|Skua/Skipper|Ann Berg/Year|2021/Home port|Oban/Winch|No 2", false},
		"glossary":        {"term|meaning/occurrenceID|The row's id/scientificName|The Latin name", false},
		"wide_glossary":   {"Feld|Typ|Beispiel/scientificName|Text|Gadus morhua/lat|Zahl|60.5/lon|Zahl|3", false},
		"legend":          {"Code|Meaning/M|male/F|female", false},
		"changes":         {"Version|Date|Change/1|2021-03-04|First release/2|2021-04-01|Depths corrected", false},
		"list_of_species": {"scientificName|AphiaID|Common name|family/Gadus morhua|126436|Cod|Gadidae", false},
		"template":        {first[0] + "/Unique id|Latin name|Day of the haul", false},
		"vocabulary":      {"sex|lifeStage/male|adult/female|larva", false},
		"numbered_notes":  {"No|Note/1|Net torn/2|Gale", false},
		"codes":           {"M|male/F|female/U|unknown", false},
		"unmapped_list":   {"Species|Common name/Gadus morhua|Cod/Molva molva|Ling", false},
		"blank_form":      {first[0], false},
	} {
		rows := strings.Split(c.rows, "/")
		main, others := tablesOf(t, first...)["a.csv"], tablesOf(t, rows...)
		files := map[string]string{"later.xlsx": bookOf(t, first, rows)}
		others["a.ods"], others["more/a.csv"] = openDocumentOf(t, rows...), others["a.csv"]
		for other, content := range others {
			files[strings.ReplaceAll(other, "/", "-")+".zip"] = zipped(t, map[string]string{"catch.csv": main, other: content})
		}
		for file, content := range files {
			t.Run(name+"/"+file, func(t *testing.T) {
				if c.records {
					refused(t, file, content, Options{}, "by itself")
				} else if got, sum := converted(t, writeFile(t, file, content), Options{}); columnOf(got, terms.IDField) != `"h1"` ||
					noted(sum, "other_sheet")+noted(sum, "other_table") != 1 {
					t.Errorf("got %s, and the summary\n%v", got, sum)
				}
			})
		}
	}
}

func TestOtherTables_areJoinedAndChangeNoID(t *testing.T) {
	fish, events := []string{"catalogNumber|scientificName|eventID", "7|Cod|e"}, []string{"eventID|eventDate|datasetName", "e|2020|Survey"}
	sizes := []string{"eventID|measurementType", "e|gear"}
	const fields = `"catalogNumber":"7","scientificName":"Cod","eventID":"e","eventDate":"2020","datasetName":"Survey",` +
		`"measurements":[{"eventID":"e","measurementType":"gear"}]}`
	book := writeFile(t, "a.xlsx", bookOf(t, fish, events, sizes))
	for _, path := range []string{book, writeFile(t, "a.zip", zipped(t, map[string]string{
		"o.csv": tablesOf(t, fish...)["a.csv"], "hauls/e.csv": tablesOf(t, events...)["a.csv"], "m.xlsx": sheetOf(t, sizes...),
	}))} {
		got, _ := converted(t, path, Options{})
		wantRecords(t, got, `{"occurrenceID":"a:7",`+fields)
	}
	got, _ := converted(t, book, Options{Sheet: "a", Events: book, Measurements: book})
	wantRecords(t, got, `{"occurrenceID":"Survey:7",`+fields)
	got, _ = converted(t, book, Options{IDColumns: []string{"eventDate", "catalogNumber"}})
	wantRecords(t, got, `{"occurrenceID":"a:2020:7",`+fields)
	refused(t, "a.xlsx", bookOf(t, fish, events, events), Options{}, `on ["c"]`)
	refused(t, "a.xlsx", sheetOf(t, fish...), Options{Measurements: writeFile(t, "e.xlsx", bookOf(t, events, fish))}, "no sheet of")
}
