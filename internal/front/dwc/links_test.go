package dwc

import (
	"testing"

	"tidewater/internal/front/object"
)

func TestLinks(t *testing.T) {
	const found = "0.[eventID,parentEventID,habitat,measurements.#.measurementValue]"
	linked := func(event, events, measurements string) func(*testing.T) (string, error) {
		return givenCSV("occurrenceID,eventID\n5,"+event+"\n").
			with("eventID,parentEventID,habitat\n"+events, "eventID,occurrenceID,measurementValue\n"+measurements).gives(found)
	}
	wantOutcomes(t, map[string]outcome{
		"pandas":                {linked("2.0", "2,1.0,\n1,,mud\n", "1.0,,7\n2,5.0,8\n"), `["2","1","mud",[8,7]]`},
		"lost_zeros":            {linked("7", "007,,mud\n", "7,,1\n"), `["007","mud",[1]]`},
		"R":                     {linked("1e+05", "100000,,mud\n", ""), `["100000","mud"]`},
		"own_parent":            {linked("2", "1,01,mud\n2,01,\n", ""), `["2","01"]`},
		"other_series":          {linked("2", "1,05,mud\n2,01,\n", ""), `["2","01"]`},
		"parent_without_zeros":  {linked("02", "01,,mud\n02,1,\n", ""), `["02","01","mud"]`},
		"one_parent_is_missing": {linked("2", "1,9.0,mud\n2,1.0,\n", ""), `["2","1","mud"]`},
		"both_exist":            {linked("01", "1,,sand\n01,,mud\n", "1,,1\n"), `["01","mud"]`},
		"either":                {linked("1.0", "1,,sand\n01,,mud\n", ""), `["1.0"]`},
		"no_fractions":          {linked("1.1", "1.10,,mud\n", ""), `["1.1"]`},
		"package_keys": {zipGives("0.habitat", map[string]string{
			packageFile: `{"name":"s","resources":[{"name":"event","path":"e.csv"},{"name":"occurrence","path":"o.csv"}]}`,
			"e.csv":     "event_pk,parentEvent_fk,habitat\n1,,mud\n2,1.0,\n", "o.csv": "occurrenceID,event_fk\na,2\n",
		}), `"mud"`},
	})
	t.Run("unknown_parent", func(t *testing.T) {
		_, sum := converted(t, writeFile(t, "o.csv", twoFish), Options{Events: writeFile(t, "e.csv", "eventID,parentEventID\nh1,gone\n")})
		if noted(sum, "unknown_parent") != 1 {
			t.Errorf("the summary is %v", sum)
		}
	})
	t.Run("one_table_has_a_format", func(t *testing.T) {
		book := writeFile(t, "a.xlsx", zipped(t, bookWith("eventID", "1", `"H"000`, "styles.xml")))
		text := writeFile(t, "b.csv", "occurrenceID,eventID,habitat\na,1,mud\n")
		for occurrences, events := range map[string]string{book: text, text: book} {
			got, _ := converted(t, occurrences, Options{Events: events})
			if o := object.Parse(nil, got[0]); o.Text("habitat") != "mud" || o.Text("scientificName") != "Cod" {
				t.Errorf("the record is %s", got[0])
			}
		}
	})
	t.Run("ids_stay", func(t *testing.T) {
		got, _ := converted(t, writeFile(t, "log.csv", "scientificName,eventID\nCod,2.0\n"),
			Options{Events: writeFile(t, "e.csv", "eventID,habitat\n2,mud\n"), IDColumns: []string{"eventID", "habitat"}})
		wantRecords(t, got, `{"occurrenceID":"log:2.0:","scientificName":"Cod","eventID":"2","habitat":"mud"}`)
	})
}
