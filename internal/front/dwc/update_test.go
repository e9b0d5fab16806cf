package dwc

import (
	"errors"
	"strings"
	"testing"

	"tidewater"
	"tidewater/internal/front/export"
)

func TestImportUpdate(t *testing.T) {
	const a = `{"occurrenceID":"a","eventDate":"2020-05-01","sex":"male","gear":7,"code":"12","individualCount":"3","note":"\u00e9","tags":[1]}`
	for name, c := range map[string]struct{ file, text, from, to, refusal string }{
		"one_column":       {"a.csv", "occurrenceID,sex,note\na,female,\n", `"male"`, `"female"`, ""},
		"no_date_is_made":  {"a.csv", "occurrenceID,year\na,2019\n", `"sex"`, `"year":2019,"sex"`, ""},
		"kinds_are_kept":   {"a.csv", "occurrenceID,gear,code\na,8,13\n", `7,"code":"12"`, `8,"code":"13"`, ""},
		"json_is_exact":    {"a.ndjson", `{"occurrenceID":"a","gear":"7","sex":null}`, `7,`, `"7",`, ""},
		"rows_that_agree":  {"a.csv", "occurrenceID,sex,gear\na,female,\na,female,8\n", `"male","gear":7`, `"female","gear":8`, ""},
		"rows_that_differ": {"a.csv", "occurrenceID,sex\na,female\na,male\n", "", "", "two rows"},
		"unknown_id":       {"a.csv", "occurrenceID,sex\na,female\nb,male\n", "", "", `no record "b"`},
		"no_id":            {"a.csv", "scientificName,sex\nAbra,female\n", "", "", "line 2: no occurrenceID"},
	} {
		t.Run(name, func(t *testing.T) {
			p := newPeer(t, a)
			r, err := Import(t.Context(), p, writeFile(t, c.file, c.text), tidewater.ImportOptions{Update: true}, Options{})
			if c.refusal == "" && (err != nil || r.Changed != 1) ||
				c.refusal != "" && !(errors.Is(err, tidewater.ErrBadInput) && strings.Contains(err.Error(), c.refusal)) {
				t.Fatalf("got %+v, %v", r, err)
			}
			got, _ := exported(t, p, tidewater.Query{}, export.NDJSON, export.Layout{})
			wantRecords(t, []string{got}, strings.Replace(a, c.from, c.to, 1))
		})
	}
	t.Run("an_export_that_a_spreadsheet_saved", func(t *testing.T) {
		const doc = `{"occurrenceID":"a","decimalLatitude":55.50,"code":"007","alive":true,"tagged":true,"n":1}`
		p := newPeer(t, doc)
		text := "occurrenceID;decimalLatitude;code;alive;tagged;n\r\na;55,5;7;TRUE;FALSE;2\r\n"
		_, err := Import(t.Context(), p, writeFile(t, "a.csv", text), tidewater.ImportOptions{Update: true}, Options{})
		must(t, err)
		got, _ := exported(t, p, tidewater.Query{}, export.NDJSON, export.Layout{})
		wantRecords(t, []string{got}, strings.Replace(doc, `true,"n":1`, `false,"n":2`, 1))
	})
	t.Run("an_untouched_export_changes_nothing", func(t *testing.T) {
		p := newPeer(t, append(sampleRecords(), strings.Replace(a, `"a"`, `"c","multimedia":[{"title":"t","identifier":"i"}]`, 1))...)
		for _, f := range []export.Format{export.CSV, export.GeoParquet, export.Archive, export.NDJSON} {
			content, _ := exported(t, p, tidewater.Query{}, f, export.Layout{RootColumn: true})
			r, err := Import(t.Context(), p, writeFile(t, "a"+f.Extension(), content), tidewater.ImportOptions{Update: true}, Options{})
			if must(t, err); r.Unchanged != 3 {
				t.Errorf("%s: %+v", f, r.ImportCounts)
			}
		}
	})
}
