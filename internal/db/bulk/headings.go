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
	if len(s.headings) > maxNames {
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
		s.fields = s.matchHeadings(known)
	}
	return s.readOptions()
}

func shown(state record.State) []byte {
	if !state.Live() {
		return nil
	}
	return state.AppendShown(nil)
}

// matchHeadings returns the field of each column whose name is not that. known has those of the records.
func (s *sheet) matchHeadings(known map[string]bool) map[string]string {
	isExport := s.roots != nil
	fields, taken, stems := map[string]string{}, map[string]bool{}, map[string]bool{}
	var lost []string
	for name, heading := range s.headings {
		switch stems[resave.Stem(heading)] = true; {
		case known[heading] && (isExport || !known[name] && !record.IsTerm(name)):
			fields[name], taken[heading] = heading, true
		case heading == name && record.IsTerm(name) || !isExport:
			taken[name] = true
		default:
			lost = append(lost, name)
		}
	}
	free := map[string][]string{}
	for _, field := range slices.Sorted(maps.Keys(known)) {
		if !taken[field] {
			free[resave.Stem(field)] = append(free[resave.Stem(field)], field)
		}
	}
	slices.Sort(lost)
	for _, name := range lost {
		stem := resave.Stem(s.headings[name])
		if first := strings.TrimRight(stem, "0123456789"); len(free[stem]) == 0 && stems[first] {
			stem = first // a program has numbered the second of two like headings
		}
		if len(free[stem]) > 0 {
			at := max(slices.Index(free[stem], name), 0)
			fields[name] = free[stem][at]
			free[stem] = slices.Delete(free[stem], at, at+1)
		} else if resave.IsRowNumbers(s.headings[name]) && s.headings["Y"] == "" {
			fields[name] = ""
		} else if slices.Contains([]string{"wkt", "wktgeom", "geom", "geometry"}, stem) {
			s.wkt = name
		}
	}
	return fields
}

// fieldOf returns "" for a column that a program has added.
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
	columns := map[string]bool{geometryColumn: s.hasPoints || s.wkt != ""}
	for name := range s.headings {
		columns[s.fieldOf(name)] = true
	}
	for _, name := range slices.Concat(s.table.Edited, s.table.Untouched) {
		switch {
		case s.isExact():
			return op.BadInput("--edited and --untouched are for tables; every value of JSON that differs is written")
		case !columns[name] && !(columns[geometryColumn] && record.OtherCoordinate(name) != ""):
			return op.BadInput("--edited or --untouched names %q, and the file has no values in such a column", name)
		case slices.Contains(s.table.Edited, name) && slices.Contains(s.table.Untouched, name):
			return op.BadInput("both --edited and --untouched name %q; choose one", name)
		}
	}
	return nil
}
