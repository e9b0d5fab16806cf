package dwc

import (
	"context"
	"errors"
	"io"
	"os"
	"slices"
	"strings"
	"testing"

	"github.com/tidwall/gjson"

	"tidewater"
	"tidewater/internal/base/op"
	"tidewater/internal/db/importer"
	"tidewater/internal/front/object"
	"tidewater/internal/front/terms"
)

// idsMadeOfDates returns the ids that rows of the events "cruise" and "haul" get from their species and dates.
func idsMadeOfDates(t *testing.T, rows string) string {
	events := writeFile(t, "events.csv", "eventID,eventDate,year,month,day\ncruise,2020-03-01/2020-03-20,,,\nhaul,,2020,4.0,9\n")
	records, _ := converted(t, writeFile(t, "log.csv", "eventID,scientificName,year,month,day\n"+rows), Options{Events: events, IDColumns: []string{"scientificName", "eventDate"}})
	for i, record := range records {
		records[i] = object.Parse(nil, record).Text(terms.IDField)
	}
	return strings.Join(records, " ")
}

func TestAnIDThatWasMadeOfAnEventsDateStays(t *testing.T) {
	const earlier = "log:Cod:2020-03-01/2020-03-20 log:Sole:2020-03-01/2020-03-20 log:Ling:2020-03-09"
	if got := idsMadeOfDates(t, "cruise,Cod,2020,3.0,4.0\ncruise,Sole,2020.0,4.0,\nhaul,Ling,,3,\n"); got != earlier {
		t.Errorf("the ids are %s, and were %s", got, earlier)
	}
}

// Earlier builds could not read the row's month, so the row took the haul's date, and no year from its parent.
func TestAnIDGetsNoPartOfADateThatItDidNotHave(t *testing.T) {
	events := writeFile(t, "events.csv", "eventID,parentEventID,eventDate,year,month\ncruise,,,2020,\nhaul,cruise,2020-04-09,,\n")
	got, _ := converted(t, writeFile(t, "log.csv", "eventID,scientificName,month\nhaul,Cod,3.0\n"), Options{Events: events, IDColumns: []string{"month", "year"}})
	if id := object.Parse(nil, got[0]).Text(terms.IDField); id != "log:3.0:" {
		t.Errorf("the id is %s", id)
	}
}

func TestAnIDColumnThatTheFileLacksIsRefused(t *testing.T) {
	table := writeFile(t, "log.csv", "scientificName,eventID,haul,tray\nCod,e,1,\n")
	events := writeFile(t, "events.csv", "eventID,station,year\ne,7,2020\n")
	list := writeFile(t, "log.json", `[{"haul":1},{"haul":2,"tray":"x"}]`)
	for _, c := range []struct{ path, columns, id string }{
		{table, "haul,statoin", ""}, {list, "haul,trey", ""},
		{table, "haul,station", "log:1:7"}, {table, "haul,tray", "log:1:"}, {table, "haul,", "log:1:"},
		{table, "haul,scientificname,eventDate", "log:1:Cod:2020"}, {list, "haul,tray", "log:1:"},
		{writeFile(t, "log.csv", "occurrenceID\na\n"), "haul,tray", `"a"`},
	} {
		var got strings.Builder
		_, err := Convert(t.Context(), c.path, Options{Events: events, IDColumns: strings.Split(c.columns, ",")}, &got)
		if errors.Is(err, op.ErrBadInput) != (c.id == "") || !strings.Contains(got.String(), c.id) {
			t.Errorf("%s gives %s, %v", c.columns, &got, err)
		}
	}
}

// A recorder is a database that keeps the lines of an import.
type recorder struct {
	tidewater.DB
	lines []string
}

func (r *recorder) Import(_ context.Context, in io.Reader, _ tidewater.ImportOptions) (tidewater.ImportResult, error) {
	text, err := io.ReadAll(in)
	r.lines = strings.Split(strings.TrimSpace(strings.Split(string(text), importer.OutlinePrefix)[0]), "\n")
	return tidewater.ImportResult{}, err
}

func importedLines(t *testing.T, path string, o Options) []string {
	db := new(recorder)
	_, err := Import(t.Context(), db, path, tidewater.ImportOptions{}, o)
	must(t, err)
	return db.lines
}

// Each NAME.ndjson in testdata/literal is what the build of commit 5e6d719c stored for these files. Never regenerate them.
func TestLiteralReading(t *testing.T) {
	const dir = "testdata/literal/"
	for name, c := range map[string]struct {
		file string
		Options
	}{
		"hashed":  {"log.csv", Options{}},
		"columns": {"log.csv", Options{IDColumns: []string{"scientificName", "eventDate", "individualCount", "month", "decimalLatitude"}}},
		"gps":     {"gps.csv", Options{}},
		"joined":  {"catch.csv", Options{Events: dir + "hauls.csv", Measurements: dir + "lengths.csv", EventRecords: true}},
		"archive": {"archive", Options{Dataset: "d"}},
	} {
		t.Run(name, func(t *testing.T) {
			stored, err := os.ReadFile(dir + name + ".ndjson")
			must(t, err)
			var got []string
			respelt := 0
			for _, line := range importedLines(t, dir+c.file, c.Options) {
				o := object.Parse(nil, line).Without("_made").Without("_repeat").Without("_was").Without("_headings").Without("_scope").Without("_unnamed")
				undo := func(name, value gjson.Result) bool {
					if respelt++; value.Type == gjson.Null {
						o = o.Without(name.Str)
					} else {
						o = o.Set(name.Str, value.Raw)
					}
					return true
				}
				gjson.Get(line, "_unnamed").ForEach(undo)
				gjson.Get(line, "_was").ForEach(undo)
				got = append(got, canonical(t, string(o.AppendJSON(nil))))
			}
			var want []string
			for line := range strings.Lines(string(stored)) {
				want = append(want, canonical(t, line))
			}
			slices.Sort(got)
			slices.Sort(want)
			if wantRecords(t, got, want...); respelt == 0 {
				t.Error("nothing was respelt")
			}
		})
	}
}

// Builds of folder version 1 gave a row its event's date in place of its own, also in its id.
func TestOldestID(t *testing.T) {
	events := writeFile(t, "events.csv", "eventID,eventDate\ncruise,2020-03-01/2020-03-20\n")
	path := writeFile(t, "log.csv", "eventID,scientificName,year,month,day\ncruise,Cod,,,\ncruise,Cod,2020,3,4\ncruise,Ling,2020,3,5\n")
	for columns, want := range map[string][]string{
		"scientificName,eventDate": {"", "log:Cod:2020-03-01/2020-03-20#2", "log:Ling:2020-03-01/2020-03-20"},
		"scientificName,day":       {"", "", ""},
	} {
		for i, line := range importedLines(t, path, Options{Events: events, IDColumns: strings.Split(columns, ",")}) {
			if got := gjson.Get(line, "_was.occurrenceID").Str; got != want[i] {
				t.Errorf("with %s, row %d had the id %q, want %q", columns, i, got, want[i])
			}
		}
	}
}

func TestStrays(t *testing.T) {
	lengths := writeFile(t, "m.csv", "occurrenceID,eventID,measurementValue\na,H1,1\na,H2,2\na,H1,3\n,H1,4\n")
	line := importedLines(t, writeFile(t, "o.csv", "occurrenceID,eventID\na,H1\n"), Options{Measurements: lengths})[0]
	line = strings.Replace(line, `"_was"`, `"literal"`, 1)
	if got := gjson.Get(line, "[_was.measurements.#.measurementValue,measurements.#.measurementValue]").Raw; got != "[[1,2,3,4],[1,3,4]]" {
		t.Errorf("the line is %s", line)
	}
}
