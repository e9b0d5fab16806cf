package dwc

import (
	"cmp"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/tidwall/gjson"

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
		"an_import_taken_back": {func(d desk) { put(d, row("1")); revert(d, bring(d, "7")) }, "n"},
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

func TestUpdate_WithNoRootUndoesNothingInRandomHistories(t *testing.T) {
	for seed := range uint64(40) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			d, random := newDesk(t, `{"occurrenceID":"b"}`), rand.New(rand.NewPCG(seed, 0))
			var steps, roots, shown []string
			for range 6 {
				step, root := d.randomStep(random, roots)
				if root != "" {
					steps, roots = append(steps, step), append(roots, root)
				}
				value, _, _ := strings.Cut(d.values("n"), "|")
				shown = append(shown, value)
			}
			now := shown[len(shown)-1]
			at := slices.IndexFunc(shown, func(old string) bool { return old != "" && old != now })
			if at < 0 || !strings.Contains(d.values(terms.IDField), `"a"`) {
				return
			}
			if _, err := d.try("a.ndjson", `{"occurrenceID":"a","n":`+shown[at]+`}`, tidewater.ImportOptions{}, Options{}); err != nil {
				wantRefusal(t, err, "--root")
				return
			}
			var conflicts strings.Builder
			must(t, d.Conflicts(t.Context(), "", &conflicts))
			sides := gjson.Get(conflicts.String(), `..#(field=="n").values.#.value`).Array()
			if !slices.ContainsFunc(sides, func(side gjson.Result) bool { return side.Raw == cmp.Or(now, "null") }) {
				t.Errorf("after %q, a sheet with the old %s replaces %q, and the conflicts are %q", steps, shown[at], now, &conflicts)
			}
		})
	}
}

// randomStep writes to the record a. It returns no root if that was refused.
func (d desk) randomStep(random *rand.Rand, roots []string) (step, root string) {
	value := []string{"1", "2", "3", "null"}[random.IntN(4)]
	doc := fmt.Sprintf(`{"occurrenceID":"a","m":%d,"n":%s}`, random.IntN(2), value)
	edits := []string{`{"op":"put","doc":` + doc + `}`, `{"op":"patch","id":"a","set":{"n":` + value + `}}`, `{"op":"delete","id":"a"}`}
	switch n := random.IntN(len(edits) + 4); {
	case n < len(edits):
		r, _ := d.Commit(d.t.Context(), strings.NewReader(edits[n]), tidewater.CommitOptions{})
		return edits[n], r.Root
	case n < len(edits)+2 || roots == nil:
		r, _ := d.Import(d.t.Context(), strings.NewReader(doc), tidewater.ImportOptions{Corrects: true, Replace: random.IntN(4) == 0})
		return "import " + doc, r.Root
	}
	n := max(len(roots)-1-random.IntN(2), 0)
	r, _ := d.Revert(d.t.Context(), tidewater.RevertOptions{Root: roots[n]})
	return fmt.Sprint("revert ", n), r.Root
}
