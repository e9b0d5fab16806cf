package dwc

import (
	"cmp"
	"strconv"
	"strings"
	"testing"

	"tidewater"
	"tidewater/internal/front/export"
	"tidewater/internal/front/terms"
)

// measured spells out the short names in a list, or in a table's headings.
var measured = strings.NewReplacer("ID", "measurementID", "TYPE", "measurementType", "CODE", "measurementTypeID",
	"VALUE", "measurementValue", "UNIT", "measurementUnit", "EVENT", "eventID").Replace

func TestUpdateOfMeasurements(t *testing.T) {
	const (
		length = `{"ID":"m1","TYPE":"length","CODE":"L01","VALUE":67,"UNIT":"cm"}`
		rings  = `{"TYPE":"ring","VALUE":1},{"TYPE":"ring","VALUE":2}`
		catch  = `{"TYPE":"weight","VALUE":500,"EVENT":"h1"}`
		all    = length + "," + rings + "," + catch
	)
	for name, c := range map[string]struct{ table, want string }{
		"another_type":       {"TYPE,VALUE\nf,age,4", all + `,{"TYPE":"age","VALUE":4}`},
		"by_id":              {"ID,VALUE\nf,m1,68", strings.Replace(all, "67", "68", 1)},
		"another_id":         {"ID,TYPE,VALUE\nf,m2,length,68", all + `,{"ID":"m2","TYPE":"length","VALUE":68}`},
		"a_smaller_set":      {"TYPE,VALUE\nf,ring,5", length + `,{"TYPE":"ring","VALUE":5},` + catch},
		"a_larger_set":       {"TYPE,VALUE\nf,ring,1\nf,ring,2\nf,ring,2", all + `,{"TYPE":"ring","VALUE":2}`},
		"by_code":            {"CODE,VALUE\nf,L01,68", `{"CODE":"L01","VALUE":68},` + rings + "," + catch},
		"nothing_new":        {"TYPE,VALUE\nf,length,67.0", all},
		"with_its_event":     {"EVENT,TYPE,VALUE\nf,h1,ring,5", length + `,{"TYPE":"ring","VALUE":5},` + catch},
		"a_mended_type":      {"ID,TYPE,VALUE\nf,m1,width,67", strings.Replace(all, "length", "width", 1)},
		"another_table's_id": {"ID,TYPE,VALUE\nf,m1,age,4", strings.NewReplacer("length", "age", "67", "4").Replace(all)},
		"a_shared_id": {"ID,TYPE,VALUE\nf,m1,age,4\nf,m1,length,68",
			strings.Replace(all, "67", "68", 1) + `,{"ID":"m1","TYPE":"age","VALUE":4}`},
		"a_repeated_id":   {"ID,TYPE,VALUE\nf,m2,age,4\nf,m2,age,5", all + `,{"ID":"m2","TYPE":"age","VALUE":4},{"ID":"m2","TYPE":"age","VALUE":5}`},
		"not_the_event's": {"TYPE,VALUE\nf,weight,3", all + `,{"TYPE":"weight","VALUE":3}`},
	} {
		for _, file := range []string{"ids.csv", "ids.ndjson", "export.csv", "rooted.csv"} {
			t.Run(name+"/"+file, func(t *testing.T) {
				d := newDesk(t, `{"occurrenceID":"f","eventID":"h1","measurements":[`+measured(all)+`]}`)
				sheet, root := d.export(export.CSV)
				content := cmp.Or(map[string]string{
					"ids.csv": "occurrenceID\nf\n", "ids.ndjson": `{"occurrenceID":"f"}`, "rooted.csv": "occurrenceID,_root\nf," + root,
				}[file], sheet)
				table := Options{Measurements: writeFile(t, "m.csv", "occurrenceID,"+measured(c.table)+"\n")}
				how := tidewater.ImportOptions{Corrects: name == "another_table's_id"}
				if how.Corrects {
					_, err := d.try(file, content, tidewater.ImportOptions{}, table)
					wantRefusal(t, err, "--corrects")
					d.want(terms.MeasurementsField, "["+measured(all)+"]")
				}
				for range 2 {
					_, err := d.try(file, content, how, table)
					must(t, err)
					d.want(terms.MeasurementsField, "["+measured(c.want)+"]")
					d.wantConflicts("")
				}
			})
		}
	}
	t.Run("by_a_UUID_however_it_differs", func(t *testing.T) {
		const id = "urn:uuid:7f3c2a90-5b1e-4c57-9d0a-2f6e8b1c4d77"
		d := newDesk(t, `{"occurrenceID":"f",`+measured(`"measurements":[{"ID":"`+id+`","TYPE":"length","VALUE":500}]}`))
		table := Options{Measurements: writeFile(t, "m.csv", "occurrenceID,"+measured("ID,TYPE,VALUE\nf,"+id+",total length,50\n"))}
		_, err := d.try("ids.csv", "occurrenceID\nf\n", tidewater.ImportOptions{}, table)
		must(t, err)
		d.want(terms.MeasurementsField, measured(`[{"ID":"`+id+`","TYPE":"total length","VALUE":50}]`))
	})
	t.Run("in_a_cell", func(t *testing.T) {
		d := newDesk(t, `{"occurrenceID":"f","measurements":[`+measured(length)+`]}`)
		r := d.update("a.ndjson", `{"occurrenceID":"f","measurements":[`+measured(rings)+`]}`)
		if d.want(terms.MeasurementsField, measured("["+length+","+rings+"]")); !strings.Contains(r.Summary.String(), "lacks some of its rows") {
			t.Error(r.Summary)
		}
	})
	t.Run("the_report_has_the_new_list", func(t *testing.T) {
		d := newDesk(t, `{"occurrenceID":"f","measurements":[{"measurementType":"a"}]}`)
		r := d.update("a.ndjson", `{"occurrenceID":"f","measurements":[{"measurementType":"b"}]}`)
		if want := strconv.Quote(`[{"measurementType":"a"},{"measurementType":"b"}]`); !strings.Contains(r.Summary.String(), want) {
			t.Error(r.Summary)
		}
	})
	for old, stays := range map[string]string{length: length, "[" + length + `,"thin"]`: length + `,"thin"`} {
		t.Run("beside_what_is_no_list_of_rows", func(t *testing.T) {
			d := newDesk(t, `{"occurrenceID":"f","measurements":`+measured(old)+`}`)
			d.update("a.ndjson", `{"occurrenceID":"f","measurements":[`+measured(rings)+`]}`)
			d.want(terms.MeasurementsField, measured("["+stays+","+rings+"]"))
		})
	}
	t.Run("an_export_removes_them", func(t *testing.T) {
		d := newDesk(t, `{"occurrenceID":"f","measurements":[`+measured(length+","+rings)+`]}`)
		d.update("a.csv", strings.Replace(d.sheetOf(terms.MeasurementsField, measured("["+rings+"]"), true), "r0", "f", 1))
		d.want(terms.MeasurementsField, measured("["+rings+"]"))
	})
}

func TestAPatchOfAMeasurementByItsTypeIsRefused(t *testing.T) {
	list := measured(`[{"TYPE":"length","VALUE":20}]`)
	d := newDesk(t, `{"occurrenceID":"f","measurements":`+list+`}`, `{"occurrenceID":"g","measurement:length":1}`)
	for _, set := range []string{`"measurement:length":25`, `"measurement:length":null`, `"measurementUnit:length":"cm"`} {
		_, err := d.Commit(t.Context(), strings.NewReader(`{"op":"patch","id":"f","set":{`+set+`}}`), tidewater.CommitOptions{})
		wantRefusal(t, err, "--measurements")
	}
	_, err := d.Update(t.Context(), tidewater.Update{Selection: tidewater.Selection{Filter: tidewater.Filter{IDTo: "g"}}, Unset: []string{"measurement:length"}})
	wantRefusal(t, err, "--measurements")
	_, err = d.try("a.csv", "occurrenceID,measurement:length\nf,25\n", tidewater.ImportOptions{}, Options{})
	wantRefusal(t, err, "--measurements")
	d.patch("g", `"measurement:length":null`) // which is a field of its own
	d.want("measurement:length", "|")
	d.want(terms.MeasurementsField, list+"|")
}

func TestASheetMayShowMeasurementsByTheirType(t *testing.T) {
	list := measured(`[{"TYPE":"total length","VALUE":20.50,"UNIT":"cm"},{"TYPE":"age","VALUE":3},{"TYPE":"age","VALUE":"<4"}]`)
	d := newDesk(t, `{"occurrenceID":"f","sex":"male","measurements":`+list+`}`)
	_, root := d.export(export.CSV)
	sheet := "occurrenceID,sex,measurement:total length,measurementUnit:total length,measurement:age,measurement:weight,_root\n" +
		`f,female,20.50,cm,"[3,""<4""]",,` + root + "\n"
	for cell, refusal := range map[string]string{"33.25": "--measurements", "": "cleared"} {
		_, err := d.try("a.csv", strings.Replace(sheet, "20.50", cell, 1), tidewater.ImportOptions{}, Options{})
		wantRefusal(t, err, refusal)
	}
	d.update("b.csv", strings.Replace(sheet, "20.50", "20.5", 1)) // as a spreadsheet saves it
	d.want("sex", `"female"`)
	d.update("c.ndjson", `{"occurrenceID":"f","sex":"male","measurement:total length":20.50,"measurement:age":[3,"<4"]}`)
	d.want("sex", `"male"`)
	d.want(terms.MeasurementsField, list)
}
