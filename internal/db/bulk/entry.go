package bulk

import (
	"bytes"
	"cmp"
	"maps"
	"slices"
	"strings"

	"tidewater/internal/base/op"
	"tidewater/internal/model/index"
	"tidewater/internal/model/record"
	"tidewater/internal/model/resave"
)

// An entry is one record three ways: in the sheet, as the sheet has shown it, and as the parent has it.
type entry struct {
	row
	key, id  []byte
	was, now record.State
	own      []ownEdit // that earlier imports of the same export have made, oldest first

	held      map[string][]record.Value // see values
	shortList string                    // the measurements in its cell, if the record has others too
	wholeList string                    // those and the others
}

func (s *sheet) newEntry(key []byte, sorted [][]byte, was, now record.State) (e *entry, err error) {
	e = &entry{key: key, id: index.ID(key), was: was, now: now}
	if !was.Live() && !now.Live() {
		return nil, op.BadInput("there is no record %q to update, so nothing was changed; correct that id, or remove its row", e.id)
	}
	if e.row, err = joinRows(e.id, sorted); err == nil && e.hasMoved() {
		e.own, err = s.earlier.of(key)
		err = cmp.Or(err, s.sides.checkHeld(e))
	}
	if s.geometry != nil && e.Point == nil {
		e.takePointFrom(s.geometry)
	}
	return e, cmp.Or(err, s.completeMeasurements(e))
}

// hasMoved reports whether anybody may have written to the record since its export.
func (e *entry) hasMoved() bool { return !bytes.Equal(e.was, e.now) }

// valueIn returns a field as JSON, or "". As in an export, it may stand for measurements.
func valueIn(state record.State, field string) string {
	if !state.Live() {
		return ""
	} else if isMeasured(field) {
		f, _ := index.ParseField(field) // with no type, it is a plain field
		return string(f.AppendAll(nil, state))
	}
	return string(state.Field(field))
}

func isMeasured(field string) bool {
	return strings.HasPrefix(field, index.MeasurementPrefix) || strings.HasPrefix(field, index.UnitPrefix)
}

// writeExactly writes every value that differs in more than how a string is escaped.
func (s *sheet) writeExactly(c *correction, e *entry) error {
	var differing []byte
	for it := record.Iterate(e.fields); it.Next(); {
		shown := e.now.Lookup(it.Name)
		if shown.IsNull() && len(it.Name) > len(index.MeasurementPrefix) {
			if read := valueIn(e.now, it.Name.String()); read != "" {
				shown = record.TextOfJSON([]byte(read))
			}
		}
		if !it.Value.Equal(shown) && !(shown.Quoted && it.Value.Quoted && bytes.Equal(shown.Unescaped(nil), it.Value.Unescaped(nil))) {
			differing = record.AppendField(differing, it.Name, it.Value)
		}
	}
	if differing == nil {
		return nil
	}
	return s.writeOrHold(c, e, withGivenEvents(e.patch(differing), e.fields))
}

func (e *entry) patch(fields []byte) record.Edit {
	return record.Edit{Op: record.Patch, ID: e.id, Fields: fields}
}

// eachCell passes f the row's cells, with their fields and exported values.
func (s *sheet) eachCell(e *entry, f func(field string, c resave.Cell, was string)) {
	for it := record.Iterate(e.fields); it.Next(); {
		column := it.Name.String()
		c := resave.Cell{Value: string(it.Value.AppendJSON(nil)), Text: e.Texts[column], Number: slices.Contains(e.Numbers, column)}
		if slices.ContainsFunc(e.Beside[column], e.differsIn) {
			c.Text = ""
		}
		field := s.fieldOf(column)
		was := valueIn(e.was, field)
		isFeatureID := field == "id" && was == "" && resave.Plain(c.Value) == string(e.id) // which a GIS makes a column
		if !isFeatureID {
			f(field, c, was)
		}
	}
}

func (e *entry) differsIn(column string) bool {
	for it := record.Iterate(e.fields); it.Next(); {
		if it.Name.String() == column {
			return resave.Plain(string(it.Value.AppendJSON(nil))) != resave.Plain(valueIn(e.was, column))
		}
	}
	return false
}

// observe shows the table an entry's cells, and reports whether there is anything to decide.
func (s *sheet) observe(e *entry) bool {
	differs := s.observePoint(e)
	s.eachCell(e, func(field string, c resave.Cell, was string) {
		differs = s.table.Observe(field, c, was) || differs
		if e.showsOwn(field) && !resave.Same(c.Value, valueIn(e.now, field)) {
			s.table.Dispute(field)
		}
	})
	return differs || e.hasMoved() || len(s.clearedIn(e)) > 0
}

// decide writes what somebody has changed in an entry's row.
func (s *sheet) decide(c *correction, e *entry) error {
	changes, untouched, err := s.changesIn(e, c.result.Records)
	if err == nil {
		untouched, err = s.decidePoint(e, changes, untouched)
	}
	if err != nil || len(changes) == 0 && !e.now.Live() {
		return err
	} else if !e.now.Live() {
		return op.BadInput("record %q has been deleted since the file was exported, and its row is changed, so nothing was changed; "+
			"remove that row, or revert the deletion", e.id)
	}
	sheetShows := maps.Clone(changes)
	s.meetLaterEdits(e, changes, untouched)
	if len(changes) == 0 {
		return nil
	}
	for _, field := range []string{record.LatitudeField, record.LongitudeField} { // a position is whole, as this export's sheets have it
		if other := record.OtherCoordinate(field); changes[field] != "" && changes[other] == "" && e.hasMoved() && !e.showsOwn(other) {
			if value := cmp.Or(sheetShows[other], valueIn(e.was, other)); value != "" || valueIn(e.now, other) != "" {
				changes[other] = cmp.Or(value, "null")
			}
		}
	}
	s.addGivenEvents(e, changes, sheetShows, untouched)
	patch, err := s.patchOf(e, changes)
	if err != nil {
		return err
	}
	return s.writeOrHold(c, e, patch)
}

// changesIn returns the values of a row's changed cells, and the fields of the others.
func (s *sheet) changesIn(e *entry, records int64) (changes map[string]string, untouched []string, err error) {
	changes = map[string]string{}
	s.eachCell(e, func(field string, c resave.Cell, was string) {
		v, failed := s.table.Decide(field, c, was, cmp.Or(was, valueIn(e.now, field)))
		if failed != nil {
			err = cmp.Or(err, op.BadInput("nothing was changed, as %q of record %q is %.80s, %w", field, e.id, resave.Plain(c.Value), failed))
		}
		if was == "" && c.Value == `"NA"` && s.roots != nil && int64(s.table.Cells(field)) == records && !s.table.IsMeant(field) {
			v = resave.Verdict{Loss: "R writes NA for an empty cell", Cell: "NA", Doubt: !slices.Contains(s.table.Untouched, field)}
		}
		if slices.Contains(s.rowNumbers, field) && !s.table.IsMeant(field) {
			v = resave.Verdict{Loss: "a program has numbered the rows", Cell: resave.Plain(c.Value)}
		}
		if s.noteLoss(e, field, v); v.Value != "" && v.Value != was {
			changes[field] = v.Value
		} else {
			untouched = append(untouched, field)
		}
	})
	s.decideCleared(e, changes)
	return changes, untouched, err
}

func (s *sheet) patchOf(e *entry, changes map[string]string) (record.Edit, error) {
	var set []byte
	for field, value := range changes {
		set = append(append(record.AppendString(append(set, ','), []byte(field)), ':'), value...)
	}
	patch, err := s.parser.Edit(slices.Concat([]byte(`{"op":"patch","id":"x","set":{`), set[1:], []byte("}}")))
	if err != nil {
		return patch, op.BadInput("record %q: %w", e.id, err)
	}
	return e.patch(patch.Fields), nil
}

// write commits a row's whole patch, which replaces only what the sheet has shown.
func (s *sheet) write(c *correction, e *entry, patch record.Edit) (err error) {
	scope, contested := e.scopeOf(patch.Fields)
	if s.roots == nil {
		patch = patch.WithWholePosition(e.now)
	}
	if s.hasNoRoot() {
		if scope, contested, err = s.corrections.scopeOf(e, s.sides.parent.snapshot, patch.Fields); err != nil {
			return err
		}
	}
	if s.wrote = true; contested {
		s.contested++
	}
	return c.write(patch.Within(scope), e.now)
}
