package dwc

import (
	"cmp"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"tidewater"
	"tidewater/internal/db/bulk"
	"tidewater/internal/front/object"
	"tidewater/internal/front/terms"
	"tidewater/internal/model/combine"
	"tidewater/internal/model/resave"
	"tidewater/internal/model/spelling"
)

// In an update, only the database can tell which cells were changed, as it has the exported values. So each row goes
// there with how it was written. The untouched cells of an export are also the best guide to its spelling, and must
// never be refused, so its dates and doubtful numbers are left for the database to read.

// leaveOpen returns the value of a cell that is left so.
func (s *respeller) leaveOpen(r *row, c cell) (value string, left bool) {
	name, text := r.fields[c.field].Name, spelling.Trim(c.text)
	switch n := spelling.ReadNumber(text); c.kind {
	case terms.Dated:
		_, isSerial := spelling.SerialDays(text)
		return object.Quoted(text), !isSerial || s.DateFormat != serialDates
	case terms.NumberText:
		return object.Quoted(text), true
	case terms.Numeric, terms.Whole:
		thousands := c.kind == terms.Whole && r.header.delimiter == "," && strings.Contains(text, ",")
		left = n.Ambiguous() && !thousands
	case terms.Quantity:
		left = n.Ambiguous() || n.Shows() == spelling.Comma
	}
	if left {
		r.written.Numbers = append(r.written.Numbers, name)
	}
	return object.Quoted(text), left
}

// describe notes how a table's row was written, now that it has been read.
func (s *respeller) describe(r *row) {
	w := &r.written
	w.Hints = resave.Hints{
		Mark: decimalMarks[s.Decimal], Dates: s.dates.given, KeepDates: s.DateFormat == keptDates,
		Semicolons: r.header.delimiter == ";", Workbook: r.header.workbook,
	}
	values := r.fields.Values()
	for _, c := range r.texts {
		value := values(c.name)
		if value != "" && c.heading != c.name && !c.mapped && c.heading != "" {
			put(&w.Headings, c.name, c.heading)
		}
		text := object.ToUTF8(c.text)
		if value == "" || text == object.Plain(value) || slices.ContainsFunc(s.scales, func(sc scale) bool { return sc.name == c.name }) ||
			!r.header.exported && spelling.ReadNumber(text).Ambiguous() {
			continue // the value says all, or the text doesn't by itself
		}
		put(&w.Texts, c.name, text)
		if c.kind.Axis() != "" && s.positions.beside[c.kind-terms.Latitude] != (companions{}) {
			b := s.positions.beside[c.kind-terms.Latitude]
			put(&w.Beside, c.name, []string{b.hemisphere, b.minutes, b.seconds})
		}
	}
}

func put[V any](m *map[string]V, key string, value V) {
	if *m == nil {
		*m = map[string]V{}
	}
	(*m)[key] = value
}

// startUpdate starts the line of a row that is to update a record. told has the blank columns that lines have named.
func (r *row) startUpdate(line []byte, told map[string]bool) []byte {
	noteBlank := func(name string) {
		if r.root != "" && name != "" && !told[name] {
			told[name], r.written.Blank = true, append(r.written.Blank, name)
		}
	}
	if r.written.Blank = nil; r.header != nil && len(told) == 0 {
		for _, c := range r.header.cols {
			noteBlank(c.name)
		}
	}
	if r.header != nil || r.feature || r.root != "" { // any other JSON is exact
		r.written.Feature, r.written.JSON, r.written.Joined = r.feature, r.header == nil, r.link != ""
		r.fields = slices.DeleteFunc(r.fields, func(f object.Field) bool {
			isBlank := len(f.Value) <= len(`"<NA>"`) && resave.IsBlank(object.Plain(f.Value))
			if isBlank {
				noteBlank(f.Name)
			}
			return isBlank
		})
	}
	if lon, ok := r.point.Number("decimalLongitude"); ok {
		lat, _ := r.point.Number("decimalLatitude")
		if r.written.Point = []float64{lon, lat}; !r.placed { // the record may be on another datum than the point
			r.fields = r.fields.Without("decimalLongitude").Without("decimalLatitude")
		}
	}
	return bulk.AppendLineStart(line, r.root, r.written)
}

// updateMeasurements writes the rows of a table to the list in a row's own cell. With no such cell, only the database
// has the list.
func (r *row) updateMeasurements(rows string, corrects bool) error {
	cell := object.Plain(r.fields.Get(terms.MeasurementsField))
	if err := bulk.CheckMeasurementIDs(r.fields.Text(terms.IDField), cell, rows); err != nil && !corrects {
		return err
	}
	list, _ := combine.Update(cell, rows)
	r.fields, r.written.SomeRows = r.fields.Set(terms.MeasurementsField, list), !strings.HasPrefix(cell, "[")
	delete(r.written.Texts, terms.MeasurementsField)
	return nil
}

// withoutOpen returns the fields of an update's row that are read already, and so can be checked for flaws.
func (r *row) withoutOpen(fields object.Object) object.Object {
	if r.root == "" {
		return fields
	}
	return slices.DeleteFunc(slices.Clone(fields), func(f object.Field) bool {
		return slices.Contains(r.written.Numbers, f.Name) ||
			f.Name == "eventDate" && !object.UsableDate(f.Value) && spelling.ReadDate(object.Plain(f.Value), 0).Fits != 0
	})
}

// noteUnwritten adds what the database has said of an update's cells.
func (s *Summary) noteUnwritten(left *tidewater.Unwritten) {
	if left == nil {
		return
	}
	n := s.count(unwritten)
	n.Count = 0
	for _, u := range left.Cells {
		example := fmt.Sprintf("%s of %q stays %q, and the file has %q: %s", object.Clip(u.Field, 80), object.Clip(u.ID, 80), u.Value, u.Cell, u.Reason)
		if n.Count += u.Count; u.Count > 1 {
			example += fmt.Sprintf(" (and %d more)", u.Count-1)
		}
		n.Examples = append(n.Examples, example)
	}
}

// sheetName returns what tells a sheet from other copies of its export, or "" for a pipe.
func sheetName(path string, o Options) string {
	if info, err := os.Stat(path); o.Name != "" || path == "-" || err != nil || info.Mode()&os.ModeNamedPipe != 0 {
		return object.ToUTF8(o.Name)
	}
	real, _ := filepath.EvalSymlinks(path)
	abs, _ := filepath.Abs(cmp.Or(real, path))
	return object.ToUTF8(abs)
}
