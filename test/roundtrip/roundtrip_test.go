// Package roundtrip_test exports records, changes a few cells, has others edit meanwhile, saves the file through a real
// program, and imports it with Update. Exactly the meant edits must be written, or else nothing.
package roundtrip_test

import (
	"bytes"
	"encoding/json"
	"errors"
	"flag"
	"fmt"
	"maps"
	"os"
	"path/filepath"
	"reflect"
	"slices"
	"sync/atomic"
	"testing"

	"tidewater"
	"tidewater/internal/front/dwc"
	"tidewater/internal/front/export"
)

var (
	seeds  = flag.Uint64("seeds", 0, "how many seeds to run through LibreOffice, pandas, R and ogr2ogr")
	first  = flag.Uint64("first", 0, "the first of those")
	save   = flag.Bool("save", false, "have those programs write testdata anew")
	python = flag.String("python", "python3", "a Python that has pandas and openpyxl")
)

// anyRoot stands for the export's root in a saved file, as each atlas has its own.
const anyRoot = "5eed0123456789abcdef0123456789abcdef0123456789abcdef0123456789ab"

func check(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func TestSavedFiles(t *testing.T) {
	for seed := range uint64(2) {
		for _, r := range routes {
			name := fmt.Sprintf("%d-%s", seed, r.name)
			t.Run(name, func(t *testing.T) {
				t.Parallel()
				refusal := newStory(seed).play(t, r, func(export []byte) []byte {
					if *save {
						check(t, os.WriteFile(filepath.Join("testdata", name), r.through(t, export), 0o644))
					}
					saved, err := os.ReadFile(filepath.Join("testdata", name))
					check(t, err)
					return saved
				})
				if (refusal != nil) != slices.Contains(inDoubt, name) {
					t.Errorf("its refusal is: %v", refusal)
				}
			})
		}
	}
}

// inDoubt lists the saved files that must be refused. GDAL has read the text "12,5" as 12, and pandas has saved the
// text "=1+1" as a formula with no result.
var inDoubt = []string{"1-ogr.geojson", "1-ogr-by-geopackage.geojson", "1-pandas.xlsx"}

func TestPrograms(t *testing.T) {
	if *seeds == 0 {
		t.Skip("it needs the programs; give -seeds")
	}
	var refused atomic.Int64
	t.Cleanup(func() { t.Logf("%d of %d files were refused", refused.Load(), int(*seeds)*len(routes)) })
	for seed := *first; seed < *first+*seeds; seed++ {
		for _, r := range routes {
			t.Run(fmt.Sprintf("%d-%s", seed, r.name), func(t *testing.T) {
				t.Parallel()
				if refusal := newStory(seed).play(t, r, func(export []byte) []byte { return r.through(t, export) }); refusal != nil {
					refused.Add(1)
					t.Log("refused:", refusal)
				}
			})
		}
	}
}

// play checks one round trip, and returns its refusal, if any.
func (s story) play(t *testing.T, r route, program func(export []byte) []byte) error {
	p, err := tidewater.Init(t.TempDir(), 4, tidewater.Options{})
	check(t, err)
	defer p.Close()
	var puts, patches []doc
	for _, record := range s.records {
		puts = append(puts, doc{"op": "put", "doc": record})
	}
	commit(t, p, puts)
	export, root := s.editedExport(t, p, r.format)
	for id, set := range s.later {
		patches = append(patches, doc{"op": "patch", "id": id, "set": set})
	}
	commit(t, p, patches)
	before := records(t, p)

	saved := replaced(t, program(replaced(t, export, root, anyRoot)), anyRoot, root)
	_, err = dwc.Import(t.Context(), p, "-", tidewater.ImportOptions{Update: true}, dwc.Options{Stdin: bytes.NewReader(saved), Name: r.name})
	if err == nil {
		s.checkOutcome(t, p, before)
	} else if !s.odd || !errors.Is(err, tidewater.ErrBadInput) || !reflect.DeepEqual(records(t, p), before) {
		t.Errorf("it was refused although it is ordinary, or has changed records even so: %v", err)
	}
	return err
}

func commit(t *testing.T, p *tidewater.Peer, edits []doc) {
	var lines bytes.Buffer
	for _, edit := range edits {
		check(t, json.NewEncoder(&lines).Encode(edit))
	}
	_, err := p.Commit(t.Context(), &lines, tidewater.CommitOptions{})
	check(t, err)
}

func (s story) editedExport(t *testing.T, p *tidewater.Peer, format export.Format) (_ []byte, root string) {
	answer, err := export.Ask(t.Context(), p, tidewater.Query{}, format)
	check(t, err)
	defer answer.Close()
	var file bytes.Buffer
	check(t, answer.Write(&file, export.Layout{RootColumn: true}))
	if format == export.GeoJSON {
		return s.editGeoJSON(t, file.Bytes()), answer.Root
	}
	return s.editCSV(t, file.Bytes()), answer.Root
}

func records(t *testing.T, p *tidewater.Peer) map[string]doc {
	var lines bytes.Buffer
	_, err := p.Query(t.Context(), tidewater.Query{}, &lines)
	check(t, err)
	byID := map[string]doc{}
	for _, record := range decode[doc](t, lines.Bytes()) {
		byID[record[idField].(string)] = record
	}
	return byID
}

func conflicts(t *testing.T, p *tidewater.Peer) map[[2]string][]any {
	type conflict struct {
		ID, Field string
		Values    []struct{ Value any }
	}
	var lines bytes.Buffer
	check(t, p.Conflicts(t.Context(), "", &lines))
	values := map[[2]string][]any{}
	for _, c := range decode[conflict](t, lines.Bytes()) {
		for _, v := range c.Values {
			values[[2]string{c.ID, c.Field}] = append(values[[2]string{c.ID, c.Field}], v.Value)
		}
	}
	return values
}

// withWholePosition adds to an edit of one coordinate the other, as it was exported.
func withWholePosition(edit, exported doc) doc {
	if edit[latitude] == nil && edit[longitude] == nil {
		return edit
	}
	whole := doc{latitude: exported[latitude], longitude: exported[longitude]}
	maps.Copy(whole, edit)
	return whole
}

func (s story) checkOutcome(t *testing.T, p *tidewater.Peer, before map[string]doc) {
	after, inConflict := records(t, p), conflicts(t, p)
	if len(after) != len(before) {
		t.Errorf("%d records have become %d", len(before), len(after))
	}
	for _, exported := range s.records {
		id := exported[idField].(string)
		meant, later, fields := withWholePosition(s.meant[id], exported), withWholePosition(s.later[id], exported), doc{}
		for _, some := range []doc{before[id], after[id], meant} {
			maps.Copy(fields, some)
		}
		for field := range fields {
			got, rivals := after[id][field], inConflict[[2]string{id, field}]
			has := func(value any) bool { return slices.ContainsFunc(rivals, func(v any) bool { return same(v, value) }) }
			theirs, edited := later[field]
			right := same(got, meant[field]) && rivals == nil
			if meant[field] == nil {
				right = reflect.DeepEqual(got, before[id][field]) && rivals == nil
			} else if edited && !same(theirs, meant[field]) {
				right = has(theirs) && has(meant[field])
			}
			if !right {
				t.Errorf("%s of %s was exported as %#v, then was %#v, and the sheet meant %#v; it is %#v, with the conflict %v",
					field, id, exported[field], before[id][field], meant[field], got, rivals)
			}
		}
	}
}

// same compares a typed value with what has come of it. A cell has no type, and a program drops a number's last zeros.
func same(a, b any) bool {
	x, errA := json.Number(fmt.Sprint(a)).Float64()
	y, errB := json.Number(fmt.Sprint(b)).Float64()
	return fmt.Sprint(a) == fmt.Sprint(b) || errA == nil && errB == nil && x == y
}
