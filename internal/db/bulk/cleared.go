package bulk

import (
	"cmp"
	"maps"
	"slices"

	"github.com/tidwall/gjson"

	"tidewater/internal/model/record"
	"tidewater/internal/model/resave"
)

// An export had a value in each cell whose record had one, so a cell that is now empty was cleared: by somebody who wants
// the value gone, or by a program that could not read it. In any other sheet, an empty cell says nothing.

const clearedCell = "the cell has been cleared, which removes the value if it is meant"

func (s *sheet) findClearable() {
	if s.clearable = map[string]bool{}; s.roots == nil {
		return
	}
	for name := range s.blank {
		s.clearable[s.fieldOf(name)] = true
	}
	for name := range s.headings {
		s.clearable[s.fieldOf(name)] = true
	}
	s.measured = slices.DeleteFunc(slices.Sorted(maps.Keys(s.clearable)), func(field string) bool { return !isMeasured(field) })
}

// clearedIn returns the fields that a row was exported with, and has empty cells for.
func (s *sheet) clearedIn(e *entry) (cleared []string) {
	if e.root == "" {
		return nil
	}
	filled := map[string]bool{}
	for it := record.Iterate(e.fields); it.Next(); {
		filled[s.fieldOf(it.Name.String())] = true
	}
	for it := record.Iterate(shown(e.was)); it.Next(); {
		field := it.Name.String()
		if s.clearable[field] && !filled[field] && !resave.ReadsAsEmpty(valueIn(e.was, field)) &&
			(e.Point == nil || record.OtherCoordinate(field) == "") && !s.mayBeUnderOthers(e, field) {
			cleared = append(cleared, field)
		}
	}
	for _, field := range s.measured {
		if !filled[field] && !slices.Contains(cleared, field) && !resave.ReadsAsEmpty(cmp.Or(valueIn(e.was, field), `""`)) {
			cleared = append(cleared, field)
		}
	}
	return cleared
}

// mayBeUnderOthers reports whether a field is a list of events' rows alone, which an archive may file under other records.
func (s *sheet) mayBeUnderOthers(e *entry, field string) bool {
	list := gjson.Parse(valueIn(e.was, field))
	return s.table.Joined && !s.blank[field] && !slices.ContainsFunc(list.Array(), func(row gjson.Result) bool {
		return row.IsObject() && !row.Get("eventID").Exists()
	})
}

// decideCleared adds the removal of a row's cleared cells to its changes, if they are meant.
func (s *sheet) decideCleared(e *entry, changes map[string]string) {
	for _, field := range s.clearedIn(e) {
		switch now := valueIn(e.now, field); {
		case now == "":
		case slices.Contains(s.table.Edited, field):
			changes[field] = "null"
		case slices.Contains(s.table.Untouched, field):
			s.unwritten.add(e.id, field, clearedCell, "", now)
		default:
			s.doubts.add(e.id, field, clearedCell, "", now)
		}
	}
}
