package dwc

import (
	"errors"
	"fmt"
	"strings"
	"testing"

	"tidewater"
	"tidewater/internal/front/export"
)

func TestAnExportWithAMergedRecordCanBeImportedAgain(t *testing.T) {
	big := `{"occurrenceID":"b"`
	for i := range 8 { // as from eight boats
		big += fmt.Sprintf(`,"sequence%d":"%s"`, i, strings.Repeat("acgt", 150_000))
	}
	source := newPeer(t, `{"occurrenceID":"a","sex":"female"}`, big+"}", `{"occurrenceID":"c","sex":"male"}`)
	want, _ := exported(t, source, tidewater.Query{}, export.NDJSON, export.Layout{})
	wantRecords(t, []string{strings.Split(want, "\n")[1]}, big+"}")
	for _, f := range []export.Format{export.NDJSON, export.CSV, export.GeoJSON, export.GeoParquet, export.Archive} {
		content, _ := exported(t, source, tidewater.Query{}, f, export.Layout{})
		p, path := newPeer(t), writeFile(t, "a"+f.Extension(), content)
		for _, wantNew := range []int64{3, 0} {
			res, err := Import(t.Context(), p, path, tidewater.ImportOptions{}, Options{})
			must(t, err)
			if got, _ := exported(t, p, tidewater.Query{}, export.NDJSON, export.Layout{}); got != want || res.New != wantNew || res.Changed != 0 {
				t.Errorf("%s came back as %d bytes of %d, with %d records new", f, len(got), len(want), res.New)
			}
		}
	}

	p, path := newPeer(t, `{"occurrenceID":"b","sex":"male"}`), writeFile(t, "a.ndjson", want)
	if _, err := Import(t.Context(), p, path, tidewater.ImportOptions{}, Options{}); !errors.Is(err, tidewater.ErrBadInput) {
		t.Errorf("importing it over another record: %v", err)
	}
	_, err := Import(t.Context(), p, path, tidewater.ImportOptions{Replace: true}, Options{})
	must(t, err)
	_, err = p.Sync(t.Context(), tidewater.SyncOptions{})
	must(t, err)
	if got, _ := exported(t, p, tidewater.Query{}, export.NDJSON, export.Layout{}); got != want {
		t.Errorf("replacing gave %d bytes of %d", len(got), len(want))
	}
}

func TestAnImportWithAMergedRecordIsRevertedAsAWhole(t *testing.T) {
	half := strings.Repeat("acgt", 150_000)
	text := `{"occurrenceID":"a"}` + "\n" + `{"occurrenceID":"b","x":"` + half + `","y":"` + half + `","z":"` + half + `"}` + "\n" + `{"occurrenceID":"c"}` + "\n"
	p, path := newPeer(t), writeFile(t, "a.ndjson", text)
	res, err := Import(t.Context(), p, path, tidewater.ImportOptions{}, Options{})
	must(t, err)
	_, err = p.Revert(t.Context(), tidewater.RevertOptions{Root: res.Root})
	must(t, err)
	if got, _ := exported(t, p, tidewater.Query{}, export.NDJSON, export.Layout{}); got != "" {
		t.Errorf("%d records are left", strings.Count(got, "\n"))
	}
	_, err = Import(t.Context(), p, path, tidewater.ImportOptions{}, Options{})
	must(t, err)
	if got, _ := exported(t, p, tidewater.Query{}, export.NDJSON, export.Layout{}); got != text {
		t.Errorf("importing it again gave %d bytes of %d", len(got), len(text))
	}
}
