package dwc

import (
	"fmt"
	"strings"
	"testing"

	"tidewater"
)

// wantInEachTable checks the records of some rows, as a text and as a workbook.
func wantInEachTable(t *testing.T, rows []string, want ...string) {
	t.Helper()
	for file, content := range tablesOf(t, rows...) {
		got, _ := converted(t, writeFile(t, file, content), Options{})
		wantRecords(t, got, want...)
	}
}

func TestTermsWithUnits(t *testing.T) {
	for name, c := range map[string][3]string{
		"erddap": {"decimalLatitude (degrees_north)|decimalLongitude (degrees_east)|eventDate (UTC)|depth (m)", "42.5|-69.5|2021-03-14|5",
			`"decimalLatitude":42.5,"decimalLongitude":-69.5,"eventDate":"2021-03-14","depth":"5"`},
		"converted": {"DecimalLongitude [W]|minimumDepthInMeters（ft）", "3.5|100", `"decimalLongitude":-3.5,"minimumDepthInMeters":30.48`},
		"quantity":  {"organismQuantity (g/m2)|individualCount (1)", "2.5|3", `"organismQuantity":2.5,"organismQuantityType":"g/m2","individualCount":3`},
		"no_unit":   {"sex (prey)|year (of birth)", "male|2001", `"sex (prey)":"male","year (of birth)":"2001"`},
		"other_unit": {"organismQuantity (kg)|organismQuantityType", "3|biomass",
			`"organismQuantity":3,"organismQuantityType":"biomass","organismQuantity (kg)":"3"`},
		"unfit_unit": {"individualCount (kg)|class (cm)|order (n)", "3|30|1", `"individualCount (kg)":"3","class (cm)":"30","order (n)":"1"`},
		"fit_unit":   {"individualCount (n)|sex (unitless)|eventTime (UTC)", "3|male|10:00", `"individualCount":3,"sex":"male","eventTime":"10:00"`},
		"taken":      {"eventDate|eventDate (UTC)", "2020|2021", `"eventDate":"2020","eventDate (UTC)":"2021"`},
	} {
		t.Run(name, func(t *testing.T) {
			wantInEachTable(t, []string{"occurrenceID|" + c[0], "a|" + c[1]}, `{"occurrenceID":"a",`+c[2]+`}`)
		})
	}
	for _, heading := range []string{"decimalLatitude (radians)", "eventDate (start),eventDate (end)", "minimumDepthInMeters (dbar)"} {
		refused(t, "a.csv", "occurrenceID,"+heading+"\n", Options{}, "what the brackets in")
	}
	_, sum := converted(t, writeFile(t, "a.csv", "occurrenceID,latitude (degrees_north)\na,5\n"), Options{})
	if sum.SuggestedMap["latitude (degrees_north)"] != "decimalLatitude" {
		t.Errorf("it suggests %v", sum.SuggestedMap)
	}
}

func TestTermsWithUnits_OfAFileThatWasImportedWithoutThem(t *testing.T) {
	const heading = "eventDate (UTC)"
	old := func(text string) given { return givenCSV(text, heading+"="+heading, "year (1)=year (1)") }
	withIDs, without := "occurrenceID,"+heading+",year (1)\na,2020,NaN\n", "scientificName,"+heading+",year (1)\nCod,2020,NaN\n"
	fileCase{want: `[{"eventDate":"2020","occurrenceID":"a"}]`, got: func(t *testing.T) (string, error) {
		got, err := importAll(t, "0", old(withIDs), givenCSV(withIDs))
		must(t, err)
		return "[" + canonical(t, got) + "]", nil
	}}.check(t)
	fileCase{want: "1", mayRefuse: true, got: func(t *testing.T) (string, error) {
		return importAll(t, "#", old(without), givenCSV(without))
	}}.check(t)
}

func TestElapsedTime(t *testing.T) {
	for _, c := range [][3]string{
		{"days since 2015-01-01", "1985", "2020-06-08"},
		{"days since 1900-01-01 00:00:00", "44269.5", "2021-03-16T12:00:00Z"},
		{"seconds since 1970-01-01T00:00:00Z", "1615716000", "2021-03-14T10:00:00Z"},
		{"seconds since 2020-1-1", "20210314", "2020-08-21T21:58:34Z"},
		{"hours after 2020-01-01 00:00 -6:00", "-1", "2020-01-01T05:00:00Z"},
		{"days since 2015-01-01", "-999", "-999"},
		{"days since 2015-01-01", "2020-06-08", "2020-06-08"},
	} {
		want := fmt.Sprintf(`{"occurrenceID":"a","eventDate":%q}`, c[2])
		wantInEachTable(t, []string{"occurrenceID|eventDate", "|" + c[0], "a|" + c[1]}, want)
		wantInEachTable(t, []string{"occurrenceID|eventDate (" + c[0] + ")", "a|" + c[1]}, want)
	}
	mapped := Options{Map: map[string]string{"days_since_2015-01-01": "eventDate"}}
	got, _ := converted(t, writeFile(t, "a.csv", "occurrenceID;days_since_2015-01-01\na;1985,25\n"), mapped)
	wantRecords(t, got, `{"occurrenceID":"a","eventDate":"2020-06-08T06:00:00Z"}`)
	got, _ = converted(t, writeFile(t, "a.csv", "occurrenceID;days_since_2015-01-01\na;1.985\nb;2,5\n"), mapped)
	wantRecords(t, got[:1], `{"occurrenceID":"a","eventDate":"2020-06-08"}`)
	refused(t, "a.json", `[{"occurrenceID":"a","days_since_2015-01-01":1985}]`, mapped, "never converted")
	for _, unit := range []string{"months since 1850-01-01", "days since 0001-01-01", "days since 01/02/2015", "days",
		"days since launch", "days since 2015-01-01 (noleap)"} {
		refused(t, "a.csv", "occurrenceID,eventDate\n,"+unit+"\na,1985\n", Options{}, unit)
	}
}

func TestMissingCodes(t *testing.T) {
	const head = "occurrenceID|decimalLatitude|decimalLongitude|individualCount|warp"
	const none, placed = `"verbatimLatitude":"%[1]s","verbatimLongitude":"%[1]s"`, `"decimalLatitude":%s,"decimalLongitude":%s`
	for name, c := range map[string][3]string{
		"in_a_later_count":  {"-9|-9", "-9|1", fmt.Sprintf(none, "-9")},
		"in_another_column": {"-1|-1", "1|-1", fmt.Sprintf(none, "-1")},
		"typeset":           {"−9|−9.0", "−9|1", `"verbatimLatitude":"−9","verbatimLongitude":"−9.0"`},
		"only_one":          {"55.5|-99", "-99|1", `"decimalLatitude":55.5,"verbatimLongitude":"-99"`},
		"real_longitude":    {"55.5|-9", "1|-9\nc|55|3|1|-2.5", fmt.Sprintf(placed, "55.5", "-9")},
		"its_own_letters":   {"9S|9W", "-9|1", fmt.Sprintf(placed, "-9", "-9")},
	} {
		t.Run(name, func(t *testing.T) {
			for file, content := range tablesOf(t, strings.Fields(head+" a|"+c[0]+"|| b|55|3|"+c[1])...) {
				got, _ := converted(t, writeFile(t, file, content), Options{})
				wantRecords(t, got[:1], `{"occurrenceID":"a",`+c[2]+`}`)
			}
		})
	}
	const row = `{"occurrenceID":"a","decimalLatitude":-9,"decimalLongitude":-9}`
	for name, c := range map[string][2]string{
		"shown_by_nothing":  {"a.csv", head + "\na|-9|-9||\n"},
		"beside_a_low_warp": {"a.csv", head + "\na|70.5|-9||\nb|70|3|1|-9\n"},
		"among_its_like":    {"a.csv", head + "\na|70.5|-9||\nb|70|-8.5|-9|\n"},
		"in_JSON":           {"a.json", "[" + row + "]"},
		"in_NDJSON":         {"a.ndjson", row},
	} {
		t.Run(name, func(t *testing.T) {
			path, d := writeFile(t, c[0], strings.ReplaceAll(c[1], "|", ",")), desk{newPeer(t), t}
			_, err := Import(t.Context(), d, path, tidewater.ImportOptions{}, Options{})
			wantRefusal(t, err, "--positions degrees")
			_, err = Import(t.Context(), d, path, tidewater.ImportOptions{}, Options{Spelling: Spelling{Positions: degreesAlone}})
			if must(t, err); !strings.HasPrefix(d.values("decimalLongitude"), "-9") {
				t.Errorf("the longitudes are %s", d.values("decimalLongitude"))
			}
		})
	}
	if flaws := EditFlaws(`{"op":"put","doc":{"occurrenceID":"a","decimalLatitude":-9,"decimalLongitude":-9.0}}`); len(flaws) != 1 {
		t.Errorf("the flaws are %v", flaws)
	}
}

// keepingApart has a text read as builds up to folder version 10 did.
func keepingApart(text string, o Options) Options {
	o.Map = map[string]string{}
	head, _, _ := strings.Cut(text, "\n")
	for heading := range strings.SplitSeq(head, ";") {
		if strings.HasSuffix(heading, ")") {
			o.Map[heading] = heading
		}
	}
	return o
}

func TestTermsWithUnits_DoubleNoEarlierImport(t *testing.T) {
	for name, text := range map[string]string{
		"date":         "scientificName;eventDate (UTC)\nCod;2020\nCod;2021\n",
		"beside_parts": "scientificName;eventDate (UTC);year;month;day\nCod;2020-01-02T10:00Z;2020;1;2\n",
		"position":     "scientificName;eventDate;decimalLatitude (deg);decimalLongitude (deg)\nCod;2020;55,5;3,5\n",
	} {
		t.Run(name, func(t *testing.T) {
			path, p := writeFile(t, "log.csv", text), newPeer(t)
			old, _ := converted(t, path, keepingApart(text, Options{}))
			desk{p, t}.commit(`{"op":"put","doc":` + old[0] + "}") // it is in no ledger, like another member's
			_, err := Import(t.Context(), p, path, tidewater.ImportOptions{}, Options{})
			wantRefusal(t, err, "with ids that were made without")
			for _, o := range []Options{keepingApart(text, Options{}), {IDPrefix: "other-"}} {
				_, err = Import(t.Context(), p, path, tidewater.ImportOptions{DryRun: true}, o)
				must(t, err)
			}
		})
	}
	t.Run("beside_a_row_without_a_date", func(t *testing.T) {
		const head = "scientificName,eventDate (UTC)\nCod,\n"
		fileCase{want: "2", got: func(t *testing.T) (string, error) {
			return importAll(t, "#", givenCSV(head), givenCSV(head+"Cod,2020\n"))
		}}.check(t)
	})
}

func TestTermsWithUnits_MendAnEarlierImportThatKeepsItsIDs(t *testing.T) {
	for name, c := range map[string]struct {
		text string
		how  Options
	}{
		"decimal_commas": {text: "occurrenceID;decimalLatitude (deg);decimalLongitude (deg)\na;55,5;3,5\n"},
		"date_parts":     {text: "occurrenceID;eventDate (UTC);year\na;2020-01-02;2020\n"},
		"id_columns":     {"scientificName;eventDate (UTC)\nCod;2020\n", Options{IDColumns: []string{"eventDate (UTC)"}}},
	} {
		t.Run(name, func(t *testing.T) {
			path, p := writeFile(t, "log.csv", c.text), newPeer(t)
			_, err := Import(t.Context(), p, path, tidewater.ImportOptions{}, keepingApart(c.text, c.how))
			must(t, err)
			w, err := Import(t.Context(), p, path, tidewater.ImportOptions{}, c.how)
			if must(t, err); w.Changed != 1 || w.New != 0 {
				t.Errorf("it gives %+v", w.ImportCounts)
			}
		})
	}
}

func TestARowOfTypesHasNoUnits(t *testing.T) {
	const headings, row = "object_id|object_date|object_depth_max", "net3_1|20190304|75"
	o := Options{Map: map[string]string{"object_id": "occurrenceID", "object_date": "eventDate", "object_depth_max": "maximumDepthInMeters"}}
	for _, types := range []string{"[t]|[t]|[f]", "[t]||[f]"} { // a column may have been added by hand
		for file, content := range tablesOf(t, headings, types, row) {
			got, _ := converted(t, writeFile(t, file, content), o)
			wantRecords(t, got, `{"occurrenceID":"net3_1","eventDate":"20190304","maximumDepthInMeters":75}`)
		}
	}
	for _, units := range []string{"||[f]", "[-]|[-]|[f]", "[t]|[t]|[dbar]"} {
		for file, content := range tablesOf(t, headings, units, row) {
			refused(t, file, content, o, "leaves its unit unclear")
		}
	}
}
