package editmodel

import (
	"fmt"
	"slices"
)

// ID is the field by which a correction picks one record.
const ID = "occurrenceID"

// Correct returns the edits of an update or a deletion by filter: e, for each record that shows value in field.
// A patch has only the values that its record shows otherwise. It also counts the records that match.
func (r Root) Correct(field, value string, e Edit) (edits map[string]Edit, matches int64) {
	edits = map[string]Edit{}
	for id, record := range r {
		if shown := record.View().Shown; shown != nil && (shown[field] == value || field == ID && id == value) {
			if matches++; e.Op == Delete {
				edits[id] = Edit{Op: Delete, PickedBy: field}
			} else if row := e.Row.without(shown); len(row) > 0 {
				edits[id] = Edit{Op: Patch, Row: row, PickedBy: field}
			}
		}
	}
	return edits, matches
}

// CheckCorrection judges the scope of an edit in bulk, which must make no choice in a conflict, and spare nothing else
// but what corrects says. That takes a field, and the commits that first wrote its value and that hold it now.
func (r Record) CheckCorrection(e Edit, corrects func(field string, origin, holder *Commit) (may, must bool)) error {
	view := r.View()
	if r = r.active(); e.Op == Delete && view.Conflicts[e.PickedBy] != nil {
		if e.Scope == nil {
			return fmt.Errorf("the delete chooses a value of %s in %v", e.PickedBy, view)
		} else if len(e.Scope) == 0 {
			return nil
		}
	}
	for field, value := range e.Row {
		isUnshown := func(other string) bool { return other != value && other != view.Shown[field] }
		for _, v := range r.cellsOf(field) {
			isSpared := slices.Contains(e.Spared[v.origin], field)
			isReplaced := !isSpared && (e.Scope == nil || slices.Contains(e.Scope, v.origin))
			mayStay := func(o cell) bool {
				may, _ := corrects(field, o.origin, o.by)
				return o.origin == v.origin && (may || isUnshown(o.value))
			}
			if _, must := corrects(field, v.origin, v.by); must && v.value != value && isReplaced {
				return fmt.Errorf("the patch replaces the correction %s=%s of %v", field, v.value, view)
			} else if isUnshown(v.value) && isReplaced {
				return fmt.Errorf("the patch replaces %s=%s, which %v doesn't show", field, v.value, view)
			} else if isSpared && !r.cellsOf(field).any(mayStay) {
				return fmt.Errorf("the patch spares %s=%s of %v", field, v.value, view)
			}
		}
	}
	if e.Scope == nil {
		return nil
	}
	return r.CheckScope(e)
}

// without returns the values that another row lacks.
func (row Row) without(other Row) Row {
	rest := Row{}
	for field, value := range row {
		if other[field] != value {
			rest[field] = value
		}
	}
	return rest
}

// Fill returns the edits of an import that updates: a patch of each row's values that its record shows otherwise.
// It is refused unless all the records are there.
func (r Root) Fill(rows map[string]Row) (edits map[string]Edit, refused bool) {
	edits = map[string]Edit{}
	for id, row := range rows {
		shown := r[id].View().Shown
		if refused = refused || shown == nil; len(row.without(shown)) > 0 {
			edits[id] = Edit{Op: Patch, Row: row.without(shown), PickedBy: ID}
		}
	}
	return edits, refused
}
