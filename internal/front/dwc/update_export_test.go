package dwc

import (
	"archive/zip"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"tidewater"
	"tidewater/internal/front/export"
	"tidewater/internal/front/object"
	"tidewater/internal/front/terms"
)

const (
	hauledCod = `{"occurrenceID":"a","decimalLatitude":55.5,"decimalLongitude":3.25,"individualCount":777,"sex":"male","EW":"W",` +
		`"eventID":"h1","Habitat":"mud","% cover":"5"}`
	hauledBream = `{"occurrenceID":"b","decimalLatitude":35.5,"decimalLongitude":139.75,"geodeticDatum":"Tokyo","individualCount":5,` +
		`"eventID":"h2","scientificName":"Pagrus major ","minimumDepthInMeters":"12,5","eventDate":"25/12/2020"}`
	count = "individualCount"
)

func (d desk) commit(edit string) {
	_, err := d.Commit(d.t.Context(), strings.NewReader(edit), tidewater.CommitOptions{})
	must(d.t, err)
}

func (d desk) patch(id, set string) {
	d.commit(fmt.Sprintf(`{"op":"patch","id":%q,"set":{%s}}`, id, set))
}

// update imports a file in which some texts are replaced.
func (d desk) update(name, content string, oldNew ...string) Result {
	d.t.Helper()
	r, err := d.try(name, strings.NewReplacer(oldNew...).Replace(content), tidewater.ImportOptions{}, Options{})
	must(d.t, err)
	return r
}

// wantConflicts checks the fields that are in conflict.
func (d desk) wantConflicts(fields string) {
	d.t.Helper()
	var lines strings.Builder
	must(d.t, d.Conflicts(d.t.Context(), "", &lines))
	var got []string
	for line := range strings.Lines(lines.String()) {
		got = append(got, object.Parse(nil, line).Text("field"))
	}
	if strings.Join(got, " ") != fields {
		d.t.Errorf("the conflicts are not in %q:\n%s", fields, &lines)
	}
}

func TestUpdateFindsTheRoot(t *testing.T) {
	for name, c := range map[string]struct {
		format export.Format
		layout export.Layout
		resave []string
	}{
		"csv":                 {export.CSV, export.Layout{RootColumn: true}, nil},
		"csv_by_R":            {export.CSV, export.Layout{RootColumn: true}, []string{"_root", "X_root", "% cover", "X..cover"}},
		"csv_by_a_database":   {export.CSV, export.Layout{RootColumn: true}, []string{"_root", "ROOT", "EW", "ew"}},
		"csv_with_semicolons": {export.CSV, export.Layout{RootColumn: true}, []string{`"12,5"`, "12,5", ",", ";"}},
		"geojson_properties":  {export.GeoJSON, export.Layout{RootColumn: true}, []string{`"root"`, `"name"`}},
		"geojson_members":     {export.GeoJSON, export.Layout{}, nil},
		"parquet_column":      {export.GeoParquet, export.Layout{RootColumn: true}, []string{"tidewater", "elsewhere"}},
		"parquet_metadata":    {export.GeoParquet, export.Layout{}, nil},
		"archive":             {export.Archive, export.Layout{}, nil},
		"archive_of_events":   {export.Archive, export.Layout{Publication: export.Publication{Core: terms.EventCore}}, nil},
	} {
		t.Run(name, func(t *testing.T) {
			d := newDesk(t, hauledCod, hauledBream)
			content, _ := exported(t, d, tidewater.Query{}, c.format, c.layout)
			d.patch("a", `"individualCount":40,"sex":null,"Habitat":"sand","% cover":"6","decimalLatitude":56`)
			d.patch("b", `"scientificName":"Pagrus","minimumDepthInMeters":125,"eventDate":"2021-12-25","sex":"male"`)
			before, _ := d.export(export.NDJSON)
			r := d.update("a"+c.format.Extension(), content, c.resave...)
			if after, _ := d.export(export.NDJSON); after != before || !strings.Contains(r.Summary.String(), `individualCount of "a" stays "40"`) {
				t.Errorf("the records are\n%sand the summary is\n%s", after, r.Summary)
			}
			d.wantConflicts("")
		})
	}
	t.Run("after_the_features", func(t *testing.T) {
		d := newDesk(t, hauledCod)
		_, root := d.export(export.CSV)
		d.patch("a", `"individualCount":40`)
		d.update("a.geojson", `{"features":[{"properties":`+hauledCod+`}],"root":"`+root+`"}`)
		d.want(count, "40")
	})
	t.Run("beside_an_unpacked_table", func(t *testing.T) {
		d, dir := newDesk(t, hauledCod), t.TempDir()
		content, _ := exported(t, d, tidewater.Query{}, export.Archive, export.Layout{Publication: export.Publication{Core: terms.EventCore}})
		archive, err := zip.NewReader(strings.NewReader(content), int64(len(content)))
		must(t, err)
		must(t, os.CopyFS(dir, archive))
		d.patch("a", `"individualCount":40`)
		r, err := Import(t.Context(), d, filepath.Join(dir, "occurrence.txt"), tidewater.ImportOptions{Update: true}, Options{})
		if must(t, err); r.Changed != 0 {
			t.Error("it has changed the record")
		}
	})
	t.Run("of_each_row", func(t *testing.T) {
		d := newDesk(t, hauledCod, hauledBream)
		_, first := d.export(export.CSV)
		d.patch("b", `"individualCount":6`)
		_, second := d.export(export.CSV)
		d.patch("a", `"individualCount":8`)
		d.patch("b", `"individualCount":9`)
		d.update("a.csv", "occurrenceID,individualCount,_root\na,777,"+first+"\nb,6,"+second+"\n")
		d.want(count, "8|9")
		_, err := d.try("a.csv", "occurrenceID,individualCount,_root_x,_root_y\nb,5,"+first+","+second+"\n", tidewater.ImportOptions{}, Options{})
		wantRefusal(t, err, "names two roots")
	})
	t.Run("or_says_how_to_go_on", func(t *testing.T) {
		d := newDesk(t, hauledCod)
		sheet, root := d.export(export.CSV)
		_, err := d.try("a.csv", strings.Replace(sheet, root, root[:20], 1), tidewater.ImportOptions{}, Options{})
		wantRefusal(t, err, "not the root that the export wrote")
		sheet = strings.NewReplacer(root, strings.Repeat("ab", 32), ",777,", ",9,").Replace(sheet)
		_, err = d.try("a.csv", sheet, tidewater.ImportOptions{}, Options{})
		wantRefusal(t, err, "--root "+root[:12])
		_, err = d.try("a.csv", sheet, tidewater.ImportOptions{Parent: root[:12]}, Options{})
		must(t, err)
		d.want(count, "9")
	})
}

func TestUpdateMeetsLaterEdits(t *testing.T) {
	for name, c := range map[string]struct{ later, from, to, conflicts string }{
		"same_cell":      {`"individualCount":8`, ",777,", ",9,", count},
		"same_value":     {`"individualCount":9`, ",777,", ",9.0,", ""},
		"another_cell":   {`"sex":"female"`, ",777,", ",9,", ""},
		"removed_field":  {`"individualCount":null`, ",777,", ",9,", count},
		"empty_cell":     {`"scientificName":"Abra"`, "a,,,55.5", "a,Gadus,,55.5", "scientificName"},
		"other_axis":     {`"decimalLongitude":4`, ",55.5,", ",56.5,", "decimalLongitude decimalLatitude"},
		"written_as_was": {`"individualCount":777`, ",777,", ",9,", ""},
	} {
		t.Run(name, func(t *testing.T) {
			d := newDesk(t, hauledCod, hauledBream)
			sheet, _ := d.export(export.CSV)
			d.patch("a", c.later)
			if r := d.update("a.csv", sheet, c.from, c.to); (r.Contested == 1) != (c.conflicts != "") {
				t.Errorf("it counts %+v", r.ImportCounts)
			}
			d.wantConflicts(c.conflicts)
		})
	}
	t.Run("left_out_by_a_put", func(t *testing.T) {
		d := newDesk(t, hauledCod)
		sheet, _ := d.export(export.CSV)
		d.commit(`{"op":"put","doc":{"occurrenceID":"a"}}`)
		d.update("a.csv", sheet, ",777,", ",9,")
		d.wantConflicts(count)
		d.want("sex", "")
	})
	t.Run("in_a_row_that_was_written_again", func(t *testing.T) {
		d := newDesk(t, hauledCod, hauledBream)
		sheet, _ := d.export(export.CSV)
		d.commit(`{"op":"put","doc":` + strings.Replace(hauledCod, "male", "unknown", 1) + "}")
		d.update("a.csv", sheet, ",777,", ",9,", "male", "female", "a,,,55.5", "a,Gadus,,55.5")
		d.wantConflicts("sex")
	})
	for _, field := range []string{count, "lifeStage"} {
		t.Run("reverted_"+field, func(t *testing.T) {
			d := newDesk(t, hauledCod)
			d.patch("a", object.Quoted(field)+":8")
			sheet, root := d.export(export.CSV)
			_, err := d.Revert(t.Context(), tidewater.RevertOptions{Root: root})
			must(t, err)
			d.update("a.csv", sheet, ",8,", ",9,", "male", "female")
			d.want(field, "9")
			d.wantConflicts(field)
		})
	}
	t.Run("deleted", func(t *testing.T) {
		d := newDesk(t, hauledCod, hauledBream)
		sheet, _ := d.export(export.CSV)
		d.commit(`{"op":"delete","id":"a"}`)
		_, err := d.try("a.csv", strings.Replace(sheet, ",777,", ",9,", 1), tidewater.ImportOptions{}, Options{})
		wantRefusal(t, err, "has been deleted since")
		d.update("a.csv", sheet, "Tokyo", "WGS84")
		d.want("geodeticDatum", `"WGS84"`)
	})
	t.Run("on_the_root_of_its_dry_run", func(t *testing.T) {
		d := newDesk(t, hauledCod)
		sheet, _ := d.export(export.CSV)
		sheet = strings.Replace(sheet, "male", "female", 1)
		d.patch("a", `"individualCount":8`)
		r, err := d.try("a.csv", sheet, tidewater.ImportOptions{DryRun: true}, Options{})
		must(t, err)
		_, err = d.try("a.csv", sheet, tidewater.ImportOptions{Parent: r.Preview.Root}, Options{})
		must(t, err)
		d.want(count, "8")
		d.want("sex", `"female"`)
	})
}

func TestUpdateAgain(t *testing.T) {
	start := func(t *testing.T) (d desk, sheet, first string) {
		d = newDesk(t, hauledCod, hauledBream)
		sheet, _ = d.export(export.CSV)
		return d, sheet, d.update("a.csv", sheet, ",777,", ",9,").Root
	}
	t.Run("edited_again", func(t *testing.T) {
		d, sheet, _ := start(t)
		d.update("a.csv", sheet, ",777,", ",10,")
		d.patch("a", `"sex":"unknown"`)
		d.update("a.csv", sheet, ",777,", ",11,", "male", "female")
		d.want(count, "11|5")
		d.wantConflicts("sex")
	})
	t.Run("corrected_meanwhile", func(t *testing.T) {
		d, sheet, _ := start(t)
		d.patch("a", `"individualCount":777`)
		d.update("a.csv", sheet, ",777,", ",9,", "male", "female")
		d.want(count, "777|5")
		d.wantConflicts("")
	})
	t.Run("after_it_has_only_agreed", func(t *testing.T) {
		d := newDesk(t, hauledCod)
		sheet, _ := d.export(export.CSV)
		for _, n := range []string{"9", "10"} {
			d.patch("a", `"individualCount":`+n)
			if r := d.update("a.csv", sheet, ",777,", ",9,"); r.Changed+r.Contested != 0 {
				t.Errorf("it counts %+v", r.ImportCounts)
			}
			d.want(count, n)
			d.wantConflicts("")
		}
	})
	t.Run("after_its_revert", func(t *testing.T) {
		d, sheet, first := start(t)
		_, err := d.Revert(t.Context(), tidewater.RevertOptions{Root: first})
		must(t, err)
		d.update("a.csv", sheet, ",777,", ",9,")
		d.want(count, "9|5")
		d.wantConflicts("")
	})
	t.Run("the_other_coordinate", func(t *testing.T) {
		d := newDesk(t, hauledCod)
		sheet, root := d.export(export.CSV)
		d.update("a.csv", sheet, ",55.5,", ",57.1,")
		d.update("a.csv", "occurrenceID,decimalLongitude,_root\na,-3.25,"+root+"\n")
		d.want("decimalLatitude", "57.1")
		d.want("decimalLongitude", "-3.25")
	})
	t.Run("filled_in", func(t *testing.T) {
		d := newDesk(t, hauledCod, hauledBream)
		sheet, _ := d.export(export.CSV)
		sheet = strings.Replace(sheet, "a,,,55.5", "a,Gadus,,55.5", 1)
		_, err := d.Revert(t.Context(), tidewater.RevertOptions{Root: d.update("a.csv", sheet).Root})
		must(t, err)
		d.update("a.csv", sheet)
		d.want("scientificName", `"Gadus"|"Pagrus major "`)
		d.patch("a", `"scientificName":null`)
		d.update("a.csv", sheet)
		d.want("scientificName", `|"Pagrus major "`)
		d.update("a.csv", sheet, "Gadus", "Molva")
		d.wantConflicts("scientificName")
	})
	t.Run("moved_to_another_event", func(t *testing.T) {
		d := newDesk(t, `{"occurrenceID":"a","eventID":"h1","parentEventID":"p1"}`, `{"occurrenceID":"b","eventID":"h2","parentEventID":"p2"}`)
		sheet, _ := d.export(export.CSV)
		for range 2 {
			d.update("a.csv", sheet, "h1", "h2")
			d.want("parentEventID", `"p2"|"p2"`)
		}
	})
	t.Run("after_the_revert_of_its_conflict", func(t *testing.T) {
		d := newDesk(t, hauledCod)
		sheet, _ := d.export(export.CSV)
		d.patch("a", `"individualCount":40`)
		_, err := d.Revert(t.Context(), tidewater.RevertOptions{Root: d.update("a.csv", sheet, ",777,", ",9,").Root})
		must(t, err)
		d.wantConflicts("")
		d.update("a.csv", sheet, ",777,", ",9,")
		d.wantConflicts(count)
	})
	t.Run("changed_back", func(t *testing.T) {
		d, sheet, _ := start(t)
		_, err := d.try("a.csv", sheet, tidewater.ImportOptions{}, Options{})
		wantRefusal(t, err, `--edited "individualCount"`)
		_, err = d.try("a.csv", sheet, tidewater.ImportOptions{Untouched: count}, Options{})
		must(t, err)
		d.want(count, "9|5")
		_, err = d.try("a.csv", sheet, tidewater.ImportOptions{Edited: count}, Options{})
		must(t, err)
		d.update("a.csv", sheet)
		d.want(count, "777|5")
		d.wantConflicts("")
	})
	t.Run("emptied_again", func(t *testing.T) {
		d, sheet, _ := start(t)
		d.update("a.csv", sheet, ",777,", ",9,", "a,,,55.5", "a,Gadus,,55.5")
		if r := d.update("a.csv", sheet, ",777,", ",9,"); !strings.Contains(r.Summary.String(), `scientificName of "a" stays "Gadus"`) {
			t.Error(r.Summary)
		}
	})
}

func TestUpdateRefusesAnIDThatHasLostItsZeros(t *testing.T) {
	d := newDesk(t, `{"occurrenceID":"007","sex":"male"}`, `{"occurrenceID":"7","sex":"female"}`)
	_, root := d.export(export.CSV)
	_, err := d.try("a.csv", "occurrenceID,sex,_root\n7,male,"+root+"\n", tidewater.ImportOptions{}, Options{})
	wantRefusal(t, err, `more like record "007"`)
}

func TestUpdateRefusesTextThatAGISHasReadAsANumber(t *testing.T) {
	d := newDesk(t, `{"occurrenceID":"a","individualCount":"30 or so"}`)
	layer, _ := d.export(export.GeoJSON)
	_, err := d.try("a.geojson", strings.Replace(layer, `"30 or so"`, "30", 1), tidewater.ImportOptions{}, Options{})
	wantRefusal(t, err, "only the number")
}

func TestUpdateFromAnArchive(t *testing.T) {
	const list = `[{"measurementType":"length ","measurementValue":41.50,"n":1},{"measurementType":"weight","measurementValue":700}]`
	d := newDesk(t, `{"occurrenceID":"a","eventID":"h","locality":"Mull","measurements":`+list+`}`,
		`{"occurrenceID":"e","eventID":"h","basisOfRecord":"Event","decimalLatitude":55,"decimalLongitude":3}`)
	content, _ := exported(t, d, tidewater.Query{}, export.Archive, export.Layout{Publication: export.Publication{Core: terms.EventCore}})
	archive, err := zip.NewReader(strings.NewReader(content), int64(len(content)))
	must(t, err)
	var edited strings.Builder
	z := zip.NewWriter(&edited)
	for _, f := range archive.File {
		text, err := fs.ReadFile(archive, f.Name)
		must(t, err)
		must(t, export.AddFile(z, f.Name, strings.NewReader(strings.Replace(string(text), ",700,", ",750,", 1))))
	}
	must(t, z.Close())
	d.update("a.zip", edited.String())
	d.want("measurements", strings.Replace(list, "700", "750", 1)+"|")
	d.want("decimalLatitude", "|55")
}

func TestMovedPoint(t *testing.T) {
	const from, to, lat, lon = "[3.25,55.5]", "[4.5,56.75]", "decimalLatitude", "decimalLongitude"
	start := func(t *testing.T) (desk, string) {
		d := newDesk(t, hauledCod, hauledBream)
		layer, _ := d.export(export.GeoJSON)
		return d, layer
	}
	t.Run("moves_the_record", func(t *testing.T) {
		d, layer := start(t)
		for range 2 {
			d.update("a.geojson", layer, from, to)
			d.want(lat, "56.75|35.5")
			d.want(lon, "4.5|139.75")
		}
	})
	t.Run("on_its_own_datum", func(t *testing.T) {
		d, layer := start(t)
		x, y, _ := object.Parse(nil, hauledBream).WGS84()
		d.update("a.geojson", layer, fmt.Sprintf("[%v,%v]", x, y), "[140.5,36.25]")
		if layer, _ = d.export(export.GeoJSON); !strings.Contains(layer, "[140.5,36.25]") || strings.Contains(d.values(lon)+"|", "140.5|") {
			t.Error(layer)
		}
	})
	t.Run("in_parquet", func(t *testing.T) {
		d, _ := start(t)
		moved, _ := exported(t, newPeer(t, `{"occurrenceID":"a","decimalLatitude":56.75,"decimalLongitude":4.5}`), tidewater.Query{}, export.GeoParquet, export.Layout{})
		_, root := d.export(export.CSV)
		_, err := d.try("a.parquet", moved, tidewater.ImportOptions{Parent: root}, Options{Map: map[string]string{lat: "", lon: ""}})
		must(t, err)
		d.want(lat, "56.75|35.5")
	})
	t.Run("saved_as_a_table", func(t *testing.T) {
		d, _ := start(t)
		_, root := d.export(export.CSV)
		d.update("a.csv", "WKT,fid,id,occurrenceID,decimalLatitude,_root\nPOINT (4.5 56.75),1,a,a,55.5,"+root+"\n")
		for field, values := range map[string]string{lat: "56.75|35.5", "WKT": "|", "fid": "|", "id": "|"} {
			d.want(field, values)
		}
	})
	t.Run("saved_as_X_and_Y", func(t *testing.T) {
		d, _ := start(t)
		_, root := d.export(export.CSV)
		d.update("a.csv", "X,Y,occurrenceID,_root\n4.5,56.75,a,R\n139.75,35.5,b,R\n", "R", root)
		d.want(lat, "56.75|35.5")
		d.want("X", "|")
		d.update("a.csv", "X,Y,occurrenceID,_root\n1,2,b,R\n", "R", root)
		d.want("X", `|"1"`)
	})
	t.Run("saved_on_another_datum", func(t *testing.T) {
		d, _ := start(t)
		_, root := d.export(export.CSV)
		sheet := fmt.Sprintf("WKT,occurrenceID,_root\nPOINT (3.2514 55.5007),a,%s\nPOINT (139.7512 35.5013),b,%[1]s\n", root)
		_, err := d.try("a.csv", sheet, tidewater.ImportOptions{}, Options{})
		wantRefusal(t, err, "every point has moved")
	})
	t.Run("beside_an_emptied_property", func(t *testing.T) {
		d, layer := start(t)
		layer = strings.NewReplacer(from, to, `"male"`, `""`).Replace(layer)
		_, err := d.try("a.geojson", layer, tidewater.ImportOptions{}, Options{})
		wantRefusal(t, err, "has been cleared")
		_, err = d.try("a.geojson", layer, tidewater.ImportOptions{Untouched: "sex"}, Options{})
		must(t, err)
		d.want("sex", `"male"|`)
	})
	t.Run("in_a_file_with_no_root", func(t *testing.T) {
		d, layer := start(t)
		layer = strings.NewReplacer(from, to, `"root"`, `"hash"`).Replace(layer)
		rootless := Options{Map: map[string]string{terms.RootColumn: ""}}
		_, err := d.try("a.geojson", layer, tidewater.ImportOptions{}, rootless)
		wantRefusal(t, err, `--edited "geometry"`)
		_, err = d.try("a.geojson", layer, tidewater.ImportOptions{Edited: "geometry"}, rootless)
		must(t, err)
		d.want(lat, "56.75|35.5")
	})
	t.Run("only_the_coordinates", func(t *testing.T) {
		d, layer := start(t)
		d.update("a.geojson", layer, ":55.5", ":57")
		d.want(lat, "57|35.5")
	})
	t.Run("and_the_coordinates", func(t *testing.T) {
		d, layer := start(t)
		_, err := d.try("a.geojson", strings.NewReplacer(from, to, ":55.5", ":57").Replace(layer), tidewater.ImportOptions{}, Options{})
		wantRefusal(t, err, "make them agree")
		d.update("a.geojson", layer, from, to, ":55.5", ":56.75", ":3.25", ":4.5")
		d.want(lat, "56.75|35.5")
	})
	t.Run("in_a_plain_import", func(t *testing.T) {
		_, layer := start(t)
		layer = strings.Replace(layer, from, to, 1)
		_, err := Convert(t.Context(), writeFile(t, "a.geojson", layer), Options{}, new(strings.Builder))
		wantRefusal(t, err, "the point is at 56.75, 4.5")
		_, sum := converted(t, writeFile(t, "a.geojson", strings.NewReplacer("_root", "hash", `"root"`, `"hash"`).Replace(layer)), Options{})
		if !strings.Contains(sum.String(), `record 1: point "56.75, 4.5"`) || strings.Contains(sum.String(), "record 2: point") {
			t.Error(sum)
		}
	})
}

func TestImportOfAResavedExport(t *testing.T) {
	root := strings.Repeat("ab", 32)
	got, _ := converted(t, writeFile(t, "a.csv", "occurrenceID,eventDate,decimalLongitude,EW,minimumDepthInMeters,root,X_credits,X_root\n"+
		`a,3/4/2021,"3,25",W,"1,125",prop,Skua,`+root+"\nb,3/14/2021,,,,,,"+root+"\n"), Options{})
	wantRecords(t, got, `{"occurrenceID":"a","eventDate":"2021-03-04","decimalLongitude":3.25,"EW":"W","minimumDepthInMeters":1.125,"root":"prop"}`,
		`{"occurrenceID":"b","eventDate":"2021-03-14"}`)
	refused(t, "a.csv", "occurrenceID,eventDate,_root\r\na,3/4/2021,"+root+"\r\n", Options{}, "--date-format")
}

func TestAnExportWithALongListComesBack(t *testing.T) {
	record := `{"occurrenceID":"a","casts":[` + strings.Repeat(`{"a":"b"},`, 90_000) + `{}]}`
	d := newDesk(t, record)
	for _, f := range []export.Format{export.CSV, export.Archive} {
		content, _ := d.export(f)
		if got, _ := converted(t, writeFile(t, "a"+f.Extension(), content), Options{}); strings.TrimSpace(got[0]) != record {
			t.Errorf("%s gives %.100s", f, got[0])
		}
		if r := d.update("a"+f.Extension(), content); r.Changed != 0 {
			t.Errorf("%s changes the record", f)
		}
	}
}
