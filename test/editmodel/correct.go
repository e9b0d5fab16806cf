package editmodel

// ID is the field by which a correction picks one record.
const ID = "occurrenceID"

// Correct returns the edits of an update or a deletion by filter: e, for each record that shows value in field.
// It also counts those that will show otherwise.
func (r Root) Correct(field, value string, e Edit) (edits map[string]Edit, changed int64) {
	edits = map[string]Edit{}
	for id, record := range r {
		if shown := record.View().Shown; shown != nil && (shown[field] == value || field == ID && id == value) {
			if edits[id] = e; e.Op == Delete || len(e.Row.without(shown)) > 0 {
				changed++
			}
		}
	}
	return edits, changed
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
			edits[id] = Edit{Op: Patch, Row: row.without(shown)}
		}
	}
	return edits, refused
}
