package dwc

import (
	"strings"
	"testing"

	"tidewater"
	"tidewater/internal/front/export"
	"tidewater/internal/front/terms"
)

func TestUpdate_WithNoRootReplacesOnlyWhatNeverChanged(t *testing.T) {
	row := func(n string) string { return `{"occurrenceID":"a","n":` + n + `}` }
	put := func(d desk, doc string) { d.commit(`{"op":"put","doc":` + doc + `}`) }
	bring := func(d desk, n string) string {
		r, err := Import(d.t.Context(), d, writeFile(d.t, "log.ndjson", row(n)), tidewater.ImportOptions{}, Options{})
		must(d.t, err)
		return r.Root
	}
	revert := func(d desk, root string) {
		_, err := d.Revert(d.t.Context(), tidewater.RevertOptions{Root: root})
		must(d.t, err)
	}
	for name, c := range map[string]struct {
		past      func(desk)
		conflicts string
	}{
		"a_put":                {func(d desk) { put(d, row("1")) }, ""},
		"the_same_put_again":   {func(d desk) { put(d, row("1")); put(d, row(`1,"m":2`)) }, ""},
		"a_first_patch":        {func(d desk) { put(d, `{"occurrenceID":"a"}`); d.patch("a", `"n":1`) }, ""},
		"the_same_after_undo":  {func(d desk) { revert(d, bring(d, "1")); bring(d, "1") }, ""},
		"a_patch":              {func(d desk) { put(d, row("7")); d.patch("a", `"n":1`) }, "n"},
		"a_patch_and_back":     {func(d desk) { put(d, row("1")); d.patch("a", `"n":7`); d.patch("a", `"n":1`) }, "n"},
		"a_second_put":         {func(d desk) { put(d, row("7")); put(d, row("1")) }, "n"},
		"a_removal":            {func(d desk) { put(d, row("7")); d.patch("a", `"n":null`) }, "n"},
		"a_put_after_a_delete": {func(d desk) { put(d, row("7")); d.commit(`{"op":"delete","id":"a"}`); put(d, row("1")) }, "n"},
		"a_corrected_import":   {func(d desk) { bring(d, "7"); bring(d, "1") }, "n"},
		"an_import_after_undo": {func(d desk) { revert(d, bring(d, "7")); bring(d, "1") }, "n"},
	} {
		t.Run(name, func(t *testing.T) {
			d := newDesk(t, `{"occurrenceID":"b"}`)
			c.past(d)
			preview, err := d.try("a.ndjson", row("7"), tidewater.ImportOptions{DryRun: true}, Options{})
			if must(t, err); (preview.Root == "") != (c.conflicts != "") {
				t.Errorf("the dry run names the root %q", preview.Root)
			}
			d.update("a.ndjson", row("7"))
			d.want("n", "7|")
			d.wantConflicts(c.conflicts)

			d = desk{newPeer(t, `{"occurrenceID":"b"}`), t}
			c.past(d)
			_, head := d.export(export.CSV)
			r, err := d.try("a.ndjson", row("7"), tidewater.ImportOptions{Parent: head}, Options{})
			if must(t, err); r.Contested != 0 {
				t.Errorf("with its root, it counts %+v", r.ImportCounts)
			}
			d.want("n", "7|")
			d.wantConflicts("")
		})
	}
}

func TestUpdate_WithNoRootJudgesEachMeasurement(t *testing.T) {
	const length, weight = `{"TYPE":"length","VALUE":50}`, `{"TYPE":"weight","VALUE":9999}`
	for name, c := range map[string]struct{ later, table, conflicts string }{
		"one_that_was_removed":   {length, "weight,9999", terms.MeasurementsField},
		"one_that_was_corrected": {length + `,{"TYPE":"weight","VALUE":999}`, "weight,9999", terms.MeasurementsField},
		"beside_a_removal":       {length, "length,51", ""},
		"a_new_one":              {length, "age,4", ""},
	} {
		t.Run(name, func(t *testing.T) {
			d := newDesk(t, `{"occurrenceID":"f","measurements":[`+measured(length+","+weight)+`]}`)
			d.patch("f", `"measurements":[`+measured(c.later)+`]`)
			table := Options{Measurements: writeFile(t, "m.csv", "occurrenceID,"+measured("TYPE,VALUE\nf,"+c.table+"\n"))}
			r, err := d.try("ids.csv", "occurrenceID\nf\n", tidewater.ImportOptions{}, table)
			if must(t, err); r.Changed != 1 {
				t.Errorf("it counts %+v", r.ImportCounts)
			}
			d.wantConflicts(c.conflicts)
		})
	}
}

func TestUpdate_TellsCopiesOfAnExportApart(t *testing.T) {
	for second, conflicts := range map[string]string{"deck.csv": "", "lab.csv": count, "deck (1).csv": count} {
		d := desk{newPeer(t, hauledCod), t}
		sheet, _ := d.export(export.CSV)
		d.update("deck.csv", strings.Replace(sheet, ",777,", ",25,", 1))
		d.update(second, strings.Replace(sheet, ",777,", ",40,", 1))
		d.want(count, "40")
		d.wantConflicts(conflicts)
	}
}
