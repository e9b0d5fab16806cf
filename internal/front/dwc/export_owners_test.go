package dwc

import (
	"bytes"
	"encoding/csv"
	"fmt"
	"io/fs"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"tidewater"
	"tidewater/internal/front/export"
	"tidewater/internal/front/rawtable"
	"tidewater/internal/front/terms"
)

func TestArchiveExport_MeasurementsOfAChangedEvent(t *testing.T) {
	for name, c := range map[string]struct{ ids, set, want string }{
		"haul_renamed":    {"a b", `"eventID":"H9"`, "C,,7, H2,,90, H9,,500,H1 H9,a,40,"},
		"cruise_renamed":  {"a b c", `"parentEventID":"C9"`, "C9,,7,C H1,,500, H1,a,40, H2,,90,"},
		"to_another_haul": {"c", `"eventID":"H1"`, "C,,7,, H1,,500,,rbzkwf3j87dw2 H1,a,40,, H1,c,90,H2,"},
		"record_moved":    {"a", `"eventID":"H9"`, "C,,7 H1,,500 H2,,90 H9,a,40"},
	} {
		t.Run(name, func(t *testing.T) {
			p := newPeer(t)
			_, err := Import(t.Context(), p, writeFile(t, "o.csv", "occurrenceID,eventID\na,H1\nb,H1\nc,H2\n"), tidewater.ImportOptions{}, Options{
				Events:       writeFile(t, "e.csv", "eventID,parentEventID\nC,\nH1,C\nH2,C\n"),
				Measurements: writeFile(t, "m.csv", "eventID,occurrenceID,measurementValue\nC,,7\nH1,,500\nH2,,90\nH1,a,40\n"),
			})
			must(t, err)
			var edits string
			for id := range strings.FieldsSeq(c.ids) {
				edits += `{"op":"patch","id":"` + id + `","set":{` + c.set + "}}\n"
			}
			_, err = p.Commit(t.Context(), strings.NewReader(edits), tidewater.CommitOptions{})
			must(t, err)
			path, files, _ := archived(t, p, export.Publication{})
			if back, _ := converted(t, path, Options{}); !strings.Contains(fmt.Sprint(back), "500") {
				t.Errorf("the archive is read as %v", back)
			}
			var m terms.Meta
			must(t, rawtable.ReadXML(files, terms.MetaFile, &m))
			text, err := fs.ReadFile(files, m.Extensions[len(m.Extensions)-1].Files[0])
			must(t, err)
			if got := strings.Join(slices.Sorted(slices.Values(strings.Fields(string(text))[1:])), " "); got != c.want {
				t.Errorf("the measurements are %s, and not %s", got, c.want)
			}
		})
	}
}

// Whatever is moved or renamed, in any order, the catches of the hauls add up as they did.
func TestArchiveExport_HasEachInheritedMeasurementOnce(t *testing.T) {
	for seed := range uint64(90) {
		p, r := newPeer(t), rand.New(rand.NewPCG(seed, 0))
		_, err := Import(t.Context(), p, writeFile(t, "o.csv", "occurrenceID,eventID\na,H1\nb,H1\nc,H1\nd,H2\ne,H2\n"), tidewater.ImportOptions{}, Options{
			Events:       writeFile(t, "e.csv", "eventID,parentEventID\nC,\nH1,C\nH2,C\n"),
			Measurements: writeFile(t, "m.csv", "eventID,occurrenceID,measurementValue\nC,,7\nH1,,500\nH2,,90\nH2,,90\nH1,a,40\nH1,b,40\n"),
		})
		must(t, err)
		var edits string
		cruise := []string{"C", "C9"}[r.IntN(2)]
		for _, id := range "abcde" {
			if seed >= 60 { // which splits hauls
				cruise = []string{"C8", "C9"}[r.IntN(2)]
			}
			edits += fmt.Sprintf(`{"op":"patch","id":"%c","set":{"eventID":"H%d","parentEventID":%q}}`+"\n", id, 1+r.IntN(4), cruise)
		}
		desk{p, t}.commit(edits)
		path, files, _ := archived(t, p, export.Publication{})
		if back, err := Import(t.Context(), p, path, tidewater.ImportOptions{Update: true}, Options{}); err != nil || back.Changed > 0 {
			t.Errorf("after\n%sthe untouched archive gives %+v, %v", edits, back.ImportCounts, err)
		}
		table, err := fs.ReadFile(files, terms.MeasurementsType.File+".txt")
		must(t, err)
		rows, err := csv.NewReader(bytes.NewReader(table)).ReadAll()
		must(t, err)
		var values []string
		for _, row := range rows[1:] {
			values = append(values, row[slices.Index(rows[0], "measurementValue")])
		}
		if slices.Sort(values); strings.Join(values, " ") != "40 40 500 7 90 90" {
			t.Errorf("after\n%sthe measurements are\n%s", edits, table)
		}
	}
}

func TestArchiveExport_OfASplitHaul(t *testing.T) {
	split := func(t *testing.T, measurements string) *tidewater.Peer {
		p := newPeer(t)
		_, err := Import(t.Context(), p, writeFile(t, "o.csv", "occurrenceID,eventID\na,H1\nb,H1\nc,H1\n"), tidewater.ImportOptions{}, Options{
			Events:       writeFile(t, "e.csv", "eventID,parentEventID,eventDate\nS1,,2020\nH1,S1,\n"),
			Measurements: writeFile(t, "m.csv", "eventID,measurementValue\n"+measurements),
		})
		must(t, err)
		desk{p, t}.commit(`{"op":"patch","id":"a","set":{"parentEventID":"S2"}}`)
		return p
	}
	t.Run("has_its_catch_once_and_is_read_back_whole", func(t *testing.T) {
		p, back := split(t, "H1,500\n"), newPeer(t)
		path, files, _ := archived(t, p, export.Publication{})
		table, err := fs.ReadFile(files, terms.MeasurementsType.File+".txt")
		if must(t, err); bytes.Count(table, []byte("500")) != 1 {
			t.Errorf("the measurements are\n%s", table)
		}
		_, err = Import(t.Context(), back, path, tidewater.ImportOptions{}, Options{})
		must(t, err)
		d := desk{back, t}
		d.want("parentEventID", `"S2"|"S1"|"S1"`)
		d.want("eventDate", `"2020"|"2020"|"2020"`)
		if got := d.values(terms.MeasurementsField); strings.Count(got, "500") != 3 {
			t.Errorf("the measurements are %s", got)
		}
	})
	t.Run("is_refused_if_its_station_has_measurements", func(t *testing.T) {
		a, err := export.Ask(t.Context(), split(t, "H1,500\nS1,7\n"), tidewater.Query{}, export.Archive)
		must(t, err)
		defer a.Close()
		wantRefusal(t, a.Write(new(bytes.Buffer), export.Layout{}), `event "H1" has two parents`)
	})
}
