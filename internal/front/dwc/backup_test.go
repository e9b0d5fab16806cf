package dwc

import (
	"bytes"
	"errors"
	"fmt"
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
	a, err := export.Ask(d.t.Context(), d, tidewater.Query{Filter: f, Credits: true, Origins: true}, export.NDJSON)
	must(d.t, err)
	defer a.Close()
	var lines, origins bytes.Buffer
	must(d.t, a.Write(&lines, export.Layout{}))
	must(d.t, a.WriteOrigins(&origins))
	path := writeFile(d.t, "backup.ndjson", lines.String())
	must(d.t, os.WriteFile(path+OriginsSuffix, origins.Bytes(), 0o600))
	return path, a.Origins
}

func TestBackup_IsRefusedBeforeAnyPartIsCommitted(t *testing.T) {
	d := newDesk(t)
	for name, year := range map[string]int{"a": 2022, "b": 2021} {
		table := "eventID," + logHeadings
		for day := 10; day < 30; day++ {
			table += fmt.Sprintf("%s%d,Gadus morhua,%d-01-%[2]d,55,3,%[2]d\n", name, day, year)
		}
		d.mustBring(table, Options{Dataset: name, Credit: tidewater.Credit{Title: name}})
	}
	path, _ := d.backUp(tidewater.Filter{})
	before, _ := d.export(export.NDJSON)
	edited := strings.Replace(strings.ReplaceAll(before, `Count":10`, `Count":100`), "2021-01-29", "2021-01-30", 1)
	must(t, os.WriteFile(path, []byte(edited), 0o600))
	for _, dry := range []bool{true, false} {
		_, err := Import(t.Context(), d, path, tidewater.ImportOptions{DryRun: dry}, Options{})
		if after, _ := d.export(export.NDJSON); !errors.Is(err, tidewater.ErrBadInput) || after != before {
			t.Errorf("with DryRun %t it gives %v, and the records are as they were: %t", dry, err, after == before)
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

func TestBackup_OfOneOriginDoesNotLicenseOtherRecords(t *testing.T) {
	d := newDesk(t)
	open := tidewater.Credit{Title: "Open", Licence: "CC0"}
	d.mustBring("occurrenceID\na\nb\n", Options{Credit: open})
	path, _ := d.backUp(tidewater.Filter{})
	again := desk{newPeer(t), t}
	_, err := Import(t.Context(), again, path, tidewater.ImportOptions{}, Options{})
	must(t, err)
	if _, got := again.backUp(tidewater.Filter{}); len(got) != 1 || got[0].Credit != open {
		t.Errorf("the records have the origins %+v", got)
	}

	must(t, os.WriteFile(path, []byte(`{"occurrenceID":"a"}`+"\n"+`{"occurrenceID":"z"}`), 0o600))
	_, err = Import(t.Context(), again, path, tidewater.ImportOptions{}, Options{})
	wantRefusal(t, err, `which data set record "z" is of`)
	again.wantCount(tidewater.Filter{}, 2)
}
