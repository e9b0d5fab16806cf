package dwc

import (
	"bytes"
	"os"
	"reflect"
	"strings"
	"testing"

	"tidewater"
	"tidewater/internal/front/export"
	"tidewater/internal/front/scratch"
	"tidewater/test/corpus"
)

// backUp returns the path of an export as NDJSON, with its origins beside it, and those.
func (d desk) backUp(f tidewater.Filter) (string, []tidewater.Origin) {
	return d.backUpAs(export.NDJSON, f)
}

func (d desk) backUpAs(format export.Format, f tidewater.Filter) (string, []tidewater.Origin) {
	a, err := export.Ask(d.t.Context(), d, tidewater.Query{Filter: f, Credits: true, Origins: true}, format)
	must(d.t, err)
	defer a.Close()
	var lines, origins bytes.Buffer
	must(d.t, a.Write(&lines, export.Layout{RootColumn: true}))
	must(d.t, a.WriteOrigins(&origins))
	path := writeFile(d.t, "backup"+format.Extension(), lines.String())
	must(d.t, os.WriteFile(path+OriginsSuffix, origins.Bytes(), 0o600))
	return path, a.Origins
}

func TestAnExportGivesEachRecordItsOwnCredit(t *testing.T) {
	d := newDesk(t)
	for id, licence := range map[string]string{"a": "CC0", "b": "CC-BY-NC"} {
		d.mustBring("occurrenceID,decimalLatitude,decimalLongitude,note\n"+id+",55.5,3.5,=1\n", Options{Credit: tidewater.Credit{Licence: licence}})
	}
	want, _ := d.export(export.NDJSON)
	for _, format := range []export.Format{export.CSV, export.GeoJSON, export.GeoParquet} {
		path, _ := d.backUpAs(format, tidewater.Filter{})
		again, licences := desk{newPeer(t), t}, map[string]string{"a": "CC0", "b": "CC-BY-NC"}
		if format == export.CSV {
			sheet, err := os.ReadFile(path)
			must(t, err)
			must(t, os.WriteFile(path, append(sheet, "added,56,4,,,\n"...), 0o600))
			licences["added"] = "CC-BY-NC; CC0"
		}
		for _, fresh := range []int{len(licences), 0} {
			r, err := Import(t.Context(), again, path, tidewater.ImportOptions{}, Options{})
			if must(t, err); r.New != int64(fresh) || r.Changed != 0 {
				t.Errorf("%s has %d new records and %d changed, want %d and none", format, r.New, r.Changed, fresh)
			}
		}
		for id, licence := range licences {
			if _, origins := again.backUp(tidewater.Filter{IDFrom: id, IDTo: id + "\x00"}); origins[0].Licence != licence {
				t.Errorf("from %s, the licence of %s is %q", format, id, origins[0].Licence)
			}
		}
		got, _ := again.export(export.NDJSON)
		for line := range strings.Lines(want) {
			if !strings.Contains(got, line) {
				t.Errorf("%s comes back as %s", format, got)
			}
		}
	}
}

func TestBackup_BringsBackEachRecordsOrigin(t *testing.T) {
	d := newDesk(t, `{"occurrenceID":"b"}`)
	open, closed := tidewater.Credit{Title: "Open", Licence: "CC0"}, tidewater.Credit{Title: "Closed", Licence: "CC-BY-NC"}
	for ids, how := range map[string]tidewater.ImportOptions{
		"a d": {Message: open.Message("")},
		"c e": {Message: closed.Message(""), NamedAfter: tidewater.FileName{Dataset: "Skua"}},
	} {
		lines := `{"occurrenceID":"` + strings.ReplaceAll(ids, " ", "\"}\n{\"occurrenceID\":\"") + `"}`
		_, err := d.Import(t.Context(), strings.NewReader(lines), how)
		must(t, err)
	}
	d.patch("e", `"n":1`)
	path, _ := d.backUp(tidewater.Filter{})
	again := desk{newPeer(t), t}
	for _, want := range []tidewater.ImportCounts{{New: 5}, {Unchanged: 5}} {
		r, err := Import(t.Context(), again, path, tidewater.ImportOptions{}, Options{NoMadeDates: true})
		if must(t, err); *r.ImportCounts != want || r.Gone != nil {
			t.Errorf("it counts %+v, and %+v are gone", r.ImportCounts, r.Gone)
		}
	}
	embargoed := tidewater.Origin{Credit: closed, Names: []string{"Skua"}}
	for id, want := range map[string]tidewater.Origin{"a": {Credit: open}, "b": {}, "c": embargoed, "d": {Credit: open}, "e": embargoed} {
		if _, got := again.backUp(tidewater.Filter{IDFrom: id, IDTo: id + "~"}); !reflect.DeepEqual(got, []tidewater.Origin{want}) {
			t.Errorf("%s has the origins %+v, want %+v", id, got, want)
		}
	}
	again.want("n", "||||1")

	must(t, os.WriteFile(path, []byte(`{"occurrenceID":"a"}`+"\n"+`{"occurrenceID":"z"}`), 0o600))
	empty := desk{newPeer(t), t}
	_, err := Import(t.Context(), empty, path, tidewater.ImportOptions{}, Options{})
	wantRefusal(t, err, `which data set record "z" is of`)
	empty.wantCount(tidewater.Filter{}, 0)
}

func FuzzOrigins(f *testing.F) {
	corpus.Add(f, `{"title":"a"}`+"\n{}\n"+`[1,"x"]`+"\n")
	f.Fuzz(func(t *testing.T, text string) {
		b := &backup{originOf: scratch.NewMap(1 << 20)}
		defer b.originOf.Close()
		if err := b.parseOrigins(strings.NewReader(text), "a"); err == nil && len(b.origins) == 0 {
			t.Errorf("%q passes with no origin", text)
		}
	})
}
