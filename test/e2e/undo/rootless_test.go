package undo_test

import (
	"strings"
	"testing"

	"github.com/tidwall/gjson"

	. "tidewater"
	. "tidewater/test/harness"
)

func TestRootlessSheet(t *testing.T) {
	const (
		fish  = `{"occurrenceID":"a","n":1,"sex":"male","decimalLatitude":55,"decimalLongitude":3,"measurements":[{"measurementType":"length"}]}`
		stale = `{"occurrenceID":"a","n":1,"sex":"female"}`
		ages  = `{"_cells":{"some_rows":true},"occurrenceID":"a","sex":"female","measurements":[{"measurementType":"age"}]}`
	)
	with := func(oldNew ...string) string { return strings.NewReplacer(oldNew...).Replace(fish) }
	commits := func(lines ...string) func(*testing.T, *TestPeer) {
		return func(_ *testing.T, p *TestPeer) {
			for _, line := range lines {
				p.MustCommit(line)
				p.MustSync()
			}
		}
	}
	put := func(oldNew ...string) string { return `{"op":"put","doc":` + with(oldNew...) + "}" }
	weighed := commits(SetA(`"measurements":[{"measurementType":"length"},{"measurementType":"weight"}]`))
	for name, c := range map[string]struct {
		later            func(*testing.T, *TestPeer)
		own              bool
		sheet, conflicts string
	}{
		"first_values":      {commits(), false, stale, ""},
		"a_patch":           {commits(SetA(`"n":2`)), false, stale, "n"},
		"its_own_patch":     {commits(SetA(`"n":2`)), true, stale, "n"},
		"another_field":     {commits(SetA(`"m":2`)), false, stale, ""},
		"a_removal":         {commits(SetA(`"n":null`)), false, stale, "n"},
		"a_put":             {commits(put(`"n":1`, `"n":2`)), false, stale, "n"},
		"a_put_without":     {commits(put(`"n":1,`, "")), false, stale, "n"},
		"two_puts":          {commits(put(`"n":1`, `"n":2`), put(`"n":1`, `"n":2,"m":1`)), false, stale, "n"},
		"a_put_of_others":   {commits(put(`"n":1`, `"n":1,"m":1`)), false, `{"occurrenceID":"a","n":3,"sex":"female","new":1}`, ""},
		"a_corrected_row":   {func(t *testing.T, p *TestPeer) { desk{p.Peer, t}.bring("", with(`"n":1`, `"n":2`)) }, false, stale, "n"},
		"a_row_fills_it_in": {func(t *testing.T, p *TestPeer) { desk{p.Peer, t}.bring("", with(`"n":1`, `"n":1,"m":2`)) }, false, `{"occurrenceID":"a","m":3,"sex":"female"}`, "m"},
		"a_put_fills_it_in": {commits(put(`"n":1`, `"n":1,"m":2`)), false, `{"occurrenceID":"a","m":3,"sex":"female"}`, "m"},
		"a_revert": {func(_ *testing.T, p *TestPeer) {
			Must(p.Revert(Patient, RevertOptions{Root: p.MustCommit(SetA(`"n":2`))}))
		}, false, `{"occurrenceID":"a","n":2,"sex":"female"}`, "n"},
		"a_move": {commits(put(":3,", ":4,")), false, `{"occurrenceID":"a","sex":"female","decimalLatitude":56,"decimalLongitude":3}`,
			"decimalLongitude decimalLatitude"},
		"more_measurements":  {weighed, false, ages, ""},
		"stale_measurements": {commits(SetA(`"measurements":[]`)), false, with(`"male"`, `"female"`), "measurements"},
	} {
		for _, untyped := range []bool{false, true} {
			t.Run(name, func(t *testing.T) {
				t.Parallel()
				f := NewFleet(t, 1, 4)
				skua, tern := f.Join("boat"), f.Join("boat")
				desk{tern.Peer, t}.bring("", fish)
				tern.MustSync()
				if skua.MustSync(); c.own {
					tern = skua
				}
				c.later(t, tern)
				tern.MustSync()
				skua.MustSync()
				r := Must(skua.Import(Patient, strings.NewReader(c.sheet), ImportOptions{Update: true, Untyped: untyped}))
				skua.MustSync()
				var lines strings.Builder
				if err := skua.Conflicts(Patient, "", &lines); err != nil {
					t.Fatal(err)
				}
				var fields []string
				for _, field := range gjson.Get(lines.String(), "..#.field").Array() {
					fields = append(fields, field.Str)
				}
				if strings.Join(fields, " ") != c.conflicts || (r.Contested == 1) != (c.conflicts != "") ||
					gjson.Get(skua.All("")[0], "sex").Str != "female" {
					t.Errorf("the record is %s, with %d contested and the conflicts\n%s", skua.All(""), r.Contested, &lines)
				}
			})
		}
	}
}

func TestRootlessSheet_AtSeaKeepsBothAndCountsWhatItCannotJudge(t *testing.T) {
	t.Parallel()
	f := NewFleet(t, 1, 4)
	f.Load(400)
	station, boat := f.Stations[0], f.Join("boat")
	for _, n := range []string{"1", "2"} {
		station.MustCommit(`{"op":"put","doc":{"occurrenceID":"a","n":`+n+"}}", `{"op":"put","doc":{"occurrenceID":"b","n":1}}`)
		station.MustSync()
	}
	station.MustCommit(`{"op":"patch","id":"b","set":{"n":2}}`)
	station.MustSync()
	boat.MustSync()
	Must(boat.Keep(Patient, Filter{IDTo: "c"}))
	r := Must(boat.Import(aboard, strings.NewReader(`{"occurrenceID":"a","n":1}`+"\n"+`{"occurrenceID":"b","n":1}`), ImportOptions{Update: true}))
	if r.Changed != 2 || r.Contested != 2 || len(r.Unjudged) != 1 || strings.Join(r.Unjudged[0].Names, " ") != "a" {
		t.Errorf("it counts %+v, and says %v", r.ImportCounts, r.Unjudged)
	}
	if n := boat.MustSync().Conflicts; n != 2 {
		t.Errorf("the sync has %d conflicts, want the put's and the patch's", n)
	}
}

func TestRootlessSheet_TellsFirstRowsWhoseParentIsCollected(t *testing.T) {
	row := func(id, n string) string { return `{"occurrenceID":"` + id + `","n":` + n + "}\n" }
	for _, role := range []string{"boat", "station"} {
		t.Run(role, func(t *testing.T) {
			t.Parallel()
			f := NewFleet(t, 1, 4)
			f.Load(400)
			tern := f.Join("boat")
			desk{tern.Peer, t}.bring("", row("first", "1"), row("imported", "1"), row("put", "1"))
			parent := tern.MustSync().Root
			desk{tern.Peer, t}.bring("", row("first", "1"), row("imported", "2"), row("put", "1"), row("second", "1"))
			tern.MustCommit(`{"op":"put","doc":` + strings.TrimSpace(row("put", "2")) + "}")
			tern.MustSync()
			outlive(f, parent)
			skua := f.Stations[0]
			if role == "boat" {
				skua = f.Join("boat")
			}
			skua.MustSync()
			sheet := row("first", "3") + row("imported", "1") + row("put", "1") + row("second", "3")
			Must(skua.Import(Patient, strings.NewReader(sheet), ImportOptions{Update: true}))
			skua.MustSync()
			var lines strings.Builder
			Check(t, skua.Conflicts(Patient, "", &lines))
			if ids := gjson.Get(lines.String(), "..#.id").Raw; ids != `["imported","put"]` {
				t.Errorf("the conflicts are\n%s", &lines)
			}
		})
	}
}

func TestRootlessSheet_AtSeaUndoesNoRow(t *testing.T) {
	row := func(id, fields string) string { return `{"occurrenceID":"` + id + `",` + fields + "}\n" }
	for name, correct := range map[string]func(*testing.T, *TestPeer){
		"a_put": func(_ *testing.T, p *TestPeer) { p.MustCommit(`{"op":"put","doc":` + DocA(`"n":2,"m":1`) + "}") },
		"a_corrected_row": func(t *testing.T, p *TestPeer) {
			desk{p.Peer, t}.bring("", DocA(`"n":2,"m":1`))
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			f := NewFleet(t, 1, 4)
			f.Load(400)
			station, boat := f.Stations[0], f.Join("boat")
			desk{station.Peer, t}.bring("", DocA(`"n":1,"m":1`))
			station.MustCommit(`{"op":"put","doc":{"occurrenceID":"b","n":1}}`)
			station.MustSync()
			boat.MustSync()
			Must(boat.Keep(Patient, Filter{IDTo: "c"}))
			correct(t, station)
			station.MustSync()
			boat.MustSync()
			r := Must(boat.Import(aboard, strings.NewReader(row("a", `"n":1,"m":1`)+row("b", `"n":1`)), ImportOptions{Update: true}))
			boat.MustSync()
			var lines strings.Builder
			Check(t, boat.Conflicts(Patient, "", &lines))
			if fields := gjson.Get(lines.String(), "..#.field").Raw; r.Changed != 1 || r.Contested != 1 || fields != `["n"]` {
				t.Errorf("it counts %+v, and the conflicts are\n%s", r.ImportCounts, &lines)
			}
			// Nothing aboard shows that these are first values, so they stay too, and the sheet's are shown.
			r = Must(boat.Import(aboard, strings.NewReader(row("a", `"m":5`)+row("b", `"n":5`)), ImportOptions{Update: true}))
			boat.MustSync()
			lines.Reset()
			Check(t, boat.Conflicts(Patient, "", &lines))
			values := gjson.Get(lines.String(), "..#.[id,field,values.#.value]").Raw
			if r.Changed != 2 || r.Contested != 2 || values != `[["a","m",[5,1]],["a","n",[1,2]],["b","n",[5,1]]]` {
				t.Errorf("it counts %+v, and the conflicts are\n%s", r.ImportCounts, &lines)
			}
		})
	}
}

// The record under the row comes aboard while the sheet is read, with that of its neighbour.
func TestRootlessSheet_SparesWhatItFetchesUnderAPendingRow(t *testing.T) {
	t.Parallel()
	f := NewFleet(t, 1, 4)
	f.Load(400)
	station, boat := f.Stations[0], f.Join("boat")
	station.MustCommit(`{"op":"put","doc":`+DocA(`"n":1`)+"}", `{"op":"put","doc":{"occurrenceID":"aa","n":1}}`)
	station.MustCommit(SetA(`"n":2`))
	station.MustSync()
	boat.MustSync()
	Must(boat.Import(aboard, strings.NewReader(DocA(`"n":2`)), ImportOptions{}))
	r := Must(boat.Import(Patient, strings.NewReader(DocA(`"n":1`)+"\n"+`{"occurrenceID":"aa","n":3}`), ImportOptions{Update: true}))
	if synced := boat.MustSync(); synced.Conflicts != 1 {
		t.Errorf("it counts %+v, and the sync %d conflicts", r.ImportCounts, synced.Conflicts)
	}
}
