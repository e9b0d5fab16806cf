package bulk

import (
	"cmp"
	"context"
	"encoding/csv"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"

	"tidewater/internal/base/op"
	"tidewater/internal/model/record"
	"tidewater/internal/model/resave"
	"tidewater/internal/model/spelling"
)

// maxNames bounds a sheet's columns, and the names of its records' fields that are tried for them.
const maxNames = 1 << 17

func (s *sheet) addHeadings(r row) error {
	s.hasPoints = s.hasPoints || r.Point != nil
	for it := record.Iterate(r.fields); it.Next(); {
		if name := it.Name.String(); s.headings[name] == "" {
			s.headings[name] = cmp.Or(r.Headings[name], name)
		}
	}
	for _, name := range r.Blank {
		s.blank[name] = true
	}
	if max(len(s.headings), len(s.blank)) > maxNames {
		return fmt.Errorf("the rows have more than %d different fields; import them in parts", maxNames)
	}
	return nil
}

var errAllFound = errors.New("every heading names a field")

// findFields finds the field that each column was exported from. An import would respell a heading such as "Sex", and
// R changes "depth (m)". It then checks that the options name columns.
func (s *sheet) findFields(ctx context.Context) error {
	unfound, known := map[string]bool{}, map[string]bool{}
	for _, heading := range s.headings {
		if !record.IsTerm(heading) {
			unfound[heading] = true
		}
		if isMeasured(heading) {
			known[heading] = true
		}
	}
	if len(unfound) > 0 {
		err := s.eachEntry(ctx, s.in.Rows(), func(e *entry) error {
			for it := record.Iterate(shown(e.was)); len(known) < maxNames && it.Next(); {
				known[it.Name.String()] = true
				delete(unfound, it.Name.String())
			}
			if len(unfound) == 0 && s.roots != nil {
				return errAllFound
			}
			return nil
		})
		if err != nil && err != errAllFound {
			return err
		}
		if err := s.matchHeadings(ctx, known); err != nil {
			return err
		}
	}
	s.findClearable()
	return s.readOptions()
}

func shown(state record.State) []byte {
	if !state.Live() {
		return nil
	}
	return state.AppendShown(nil)
}

// A stray is an export's column whose heading is no field's name. A program has renamed or added it, or the user has.
type stray struct {
	agreeing      map[string]int // by each field that it may be, how many of its cells have that field's value
	cells, digits int
}

// matchHeadings finds the field of each column whose name is not that. known has those of the records.
func (s *sheet) matchHeadings(ctx context.Context, known map[string]bool) error {
	strays := s.straysAmong(known)
	if len(strays) == 0 {
		return nil
	}
	rows, atXY := 0, false
	err := s.eachEntry(ctx, s.in.Rows(), func(e *entry) error {
		rows++
		atXY = atXY || strays[xy[0]] != nil && strays[xy[1]] != nil && e.isPlacedBy(xy)
		for it := record.Iterate(e.fields); it.Next(); {
			if column := strays[it.Name.String()]; column != nil {
				column.add(string(it.Value.AppendJSON(nil)), e.was)
			}
		}
		return nil
	})
	if atXY {
		s.geometry = xy
	}
	taken := map[string]bool{}
	for _, name := range slices.Sorted(maps.Keys(strays)) {
		column, heading := strays[name], s.headings[name]
		if field := column.field(heading, taken); field != "" {
			s.fields[name], taken[field] = field, true
		} else if resave.IsRowNumbers(heading) && column.digits == rows && s.headings["Y"] == "" {
			s.rowNumbers = append(s.rowNumbers, name)
		} else if slices.Contains([]string{"wkt", "wktgeom", "geom", "geometry"}, resave.Stem(heading)) {
			s.geometry = []string{name}
		}
	}
	return err
}

// straysAmong matches the headings that are fields' very names, and returns the other columns of an export.
func (s *sheet) straysAmong(known map[string]bool) map[string]*stray {
	isExport := s.roots != nil
	strays, taken, stems := map[string]*stray{}, map[string]bool{}, map[string]bool{}
	s.fields = map[string]string{}
	for name, heading := range s.headings {
		switch stems[resave.Stem(heading)] = true; {
		case known[heading] && (isExport || !known[name] && !record.IsTerm(name)):
			s.fields[name], taken[heading] = heading, true
		case heading == name && record.IsTerm(name) || !isExport:
			taken[name] = true
		default:
			strays[name] = &stray{agreeing: map[string]int{}}
		}
	}
	free := map[string][]string{}
	for _, field := range slices.Sorted(maps.Keys(known)) {
		if stem := resave.Stem(field); !taken[field] && len(free[stem]) < maxAlike {
			free[stem] = append(free[stem], field)
		}
	}
	for name, column := range strays {
		stem := resave.Stem(s.headings[name])
		if first := strings.TrimRight(stem, "0123456789"); len(free[stem]) == 0 && stems[first] {
			stem = first // a program has numbered the second of two like headings
		}
		for _, field := range free[stem] {
			column.agreeing[field] = 0
		}
	}
	return strays
}

// maxAlike bounds the fields that are tried for one column.
const maxAlike = 16

func (c *stray) add(value string, was record.State) {
	if c.cells++; spelling.Digits(resave.Plain(value)) {
		c.digits++
	}
	for field := range c.agreeing {
		if resave.MayBeUntouched(value, valueIn(was, field)) {
			c.agreeing[field]++
		}
	}
}

// field returns the one that most of the column's cells agree with, or that a program gives just this heading, or else "".
func (c *stray) field(heading string, taken map[string]bool) string {
	for _, field := range slices.Sorted(maps.Keys(c.agreeing)) {
		if !taken[field] && (2*c.agreeing[field] >= c.cells || resave.IsRenamed(heading, field)) {
			return field
		}
	}
	return ""
}

func (s *sheet) fieldOf(column string) string {
	if field, ok := s.fields[column]; ok {
		return field
	}
	return column
}

// readOptions hands the table the columns that the user has settled.
func (s *sheet) readOptions() error {
	edited, errEdited := csv.NewReader(strings.NewReader(s.Edited)).ReadAll()
	untouched, err := csv.NewReader(strings.NewReader(s.Untouched)).ReadAll()
	if err = cmp.Or(errEdited, err); err != nil {
		return op.BadInput("--edited and --untouched take names with commas between them: %w", err)
	}
	s.table.Edited, s.table.Untouched = slices.Concat(edited...), slices.Concat(untouched...)
	columns := map[string]bool{geometryColumn: s.hasPoints || s.geometry != nil}
	for name := range s.headings {
		columns[s.fieldOf(name)] = true
	}
	for _, name := range slices.Concat(s.table.Edited, s.table.Untouched) {
		switch {
		case s.isExact():
			return op.BadInput("--edited and --untouched are for tables; every value of JSON that differs is written")
		case !columns[name] && !s.clearable[name] && !(columns[geometryColumn] && record.OtherCoordinate(name) != ""):
			return op.BadInput("--edited or --untouched names %q, and the file has no values in such a column", name)
		}
	}
	return nil
}
