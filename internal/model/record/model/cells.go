package model

import (
	"cmp"
	"fmt"
	"iter"
	"maps"
	"reflect"
	"slices"
	"strings"

	"tidewater/internal/model/record"
)

// This file states the whole rule, for commits old and new, over sets of commits. It needs no log, and no order.

// The model keeps a stamp as it does a field. Both its values, and a withdrawn mark's, are no JSON.
const (
	StampField = "_stamp"
	Withdrawn  = "withdrawn"
)

// A Place names one value of a record.
type Place struct {
	Field string
	Dot   record.Dot
	Part  uint32
}

// A Cell is one value.
type Cell struct {
	Origin          record.Dot
	Value           string
	Flagged, Pinned bool // the first is the mark that an old import leaves
	Hiders          map[record.Writer]uint64
	Undone          bool
	Behind          record.Dot
	By              record.Dot // of a value that is behind: its commit or, if that is a copy that stays, the original
	Rows            record.Rows
	Named           bool // of a stamp
	// Answered is nil, but for a stamp that omits.
	Answered map[string]bool
}

// Cells are all that a record holds.
type Cells map[Place]Cell

// A Change is one commit's edit of one record.
type Change struct {
	record.Commit
	Op record.Op
	// Values are JSON text. Those of a restore only name the fields that it removes, among them perhaps StampField.
	Values map[string]string
	Listed []record.Writer // by an import
	Target record.Dot      // of a withdraw
	Scope  record.Scope    // of a patch, a delete or a restore
	// Sources are what a restore writes. Each is either one mark, or cells that differ only in their values.
	Sources []map[string]Cell
	Besides int // how many of the last of those it doesn't name
}

// fate returns what c leaves of a value that it has seen.
func (c Change) fate(field string, v Cell) (_ Cell, stays bool) {
	hasValues := len(c.Values) > 0
	c.Values = maps.Clone(c.Values)
	maps.DeleteFunc(c.Values, func(name, _ string) bool {
		return slices.ContainsFunc(c.Scope.Spared, func(s record.Spare) bool { return s.Origin == v.Origin && s.Name.String() == name })
	})
	_, named := c.Values[field]
	isMark, by := field == record.DeletedField, c.Origin()
	switch {
	case c.Op == record.Seen, c.Op == record.Withdraw && (v.Pinned || v.Origin != c.Target):
		return v, true
	case len(c.Scope.Origins) > 0 && !slices.Contains(c.Scope.Origins, v.Origin) && !slices.Contains(c.Scope.Writers, v.Origin.Writer):
		return v, true
	case c.Op == record.Withdraw:
		v.Undone = true
		return v, c.Exact && !isMark
	case c.Op == record.Patch && isMark:
		return v, c.Exact && hasValues && v.Value != "false"
	case c.Op != record.Import:
		v.Undone, v.Flagged = v.Undone || c.Scope.Undoes, v.Flagged || c.Scope.Hides
		v.Named = v.Named && (c.Op == record.Delete || c.Scope.Undoes || c.Scope.Rows.Any())
		return v.answer(maps.Keys(c.Values)), c.Op != record.Put && !isMark && !named
	case !v.Pinned && (slices.Contains(c.Listed, v.Origin.Writer) || c.Old && v.Origin.Writer == by.Writer):
		return v, false
	case isMark:
		return v, v.Value == "true" || v.Value == "false" && !c.Old || c.Hides
	case c.Old:
		v.Flagged = true
	default:
		v = v.hide(by)
	}
	return v, true
}

func (v Cell) hide(by record.Dot) Cell {
	if seq, ok := v.Hiders[by.Writer]; !ok || by.Seq < seq {
		v.Hiders = clone(v.Hiders)
		v.Hiders[by.Writer] = by.Seq
	}
	return v
}

func (v Cell) answer(fields iter.Seq[string]) Cell {
	if v.Answered != nil {
		v.Answered = clone(v.Answered)
		for field := range fields {
			v.Answered[field] = true
		}
	}
	return v
}

func (c Change) written() Cells {
	cells := Cells{}
	for i, source := range c.Sources {
		for field, v := range source {
			if field == record.DeletedField && v.Value == "false" {
				v.Origin, v.Pinned, v.Rows = c.Origin(), true, c.Scope.Rows
			}
			if _, inRow := source[StampField]; inRow && field != StampField { // only the stamp answers for others
				v.Rows = record.Rows{}.With(slices.DeleteFunc(v.Rows.List(), func(n record.RowName) bool { return n != record.RowNameOf(v.Origin) })...)
			}
			if v.Behind != (record.Dot{}) && c.Stays {
				v.By = c.Origin()
			} else if v.Behind != (record.Dot{}) {
				v.By = record.Commit{Dot: c.Dot}.Origin()
			}
			cells[Place{field, c.Dot, uint32(i + 1)}] = v
		}
	}
	if c.Op == record.Restore || c.Op == record.Seen {
		return cells
	}
	values, origin := Edit{Op: c.Op, Values: c.Values}.Written(), c.Origin()
	if c.Op == record.Withdraw {
		values[record.DeletedField], origin = Withdrawn, c.Target
	} else if c.Op.Whole() && !c.Old {
		values[StampField] = c.Op.String()
	}
	for field := range c.Values {
		if other := record.OtherCoordinate(field); other != "" && values[field] != "" && c.Exact && c.Op.Whole() {
			values[other] = cmp.Or(values[other], "null")
		}
	}
	for field, value := range values {
		v := Cell{Origin: origin, Value: value, Rows: c.Scope.Rows}
		if field == StampField && c.Exact {
			v.Answered, v.Named = map[string]bool{}, c.Hides && c.Op == record.Import
		}
		cells[Place{Field: field, Dot: c.Dot}] = v
	}
	return cells
}

// Outcome returns the record that some changes give. saw reports whether one's commit had seen another's.
func Outcome(changes []Change, saw func(later, earlier int) bool) Cells {
	cells := Cells{}
	for i, c := range changes {
		for place, v := range c.written() {
			stays := true
			for j := 0; j < len(changes) && stays; j++ {
				if saw(j, i) {
					v, stays = changes[j].fate(place.Field, v)
				}
			}
			if stays {
				cells[place] = v
			}
		}
	}
	for size := -1; size != len(cells); {
		size = len(cells)
		for _, c := range changes {
			for _, kin := range changes {
				if c.isCopyOf(kin) {
					cells.makeLike(kin, c)
				}
			}
		}
	}
	return cells
}

// Outcomes is Outcome for commits that each change some records, by id.
func Outcomes(commits map[int]map[string]Change, saw func(later, earlier int) bool) map[string]Cells {
	changes, numbers := map[string][]Change{}, map[string][]int{}
	for n, edits := range commits {
		for id, c := range edits {
			changes[id], numbers[id] = append(changes[id], c), append(numbers[id], n)
		}
	}
	records := map[string]Cells{}
	for id, ns := range numbers {
		if slices.ContainsFunc(changes[id], func(c Change) bool { return c.Op != record.Seen }) {
			records[id] = Outcome(changes[id], func(i, j int) bool { return saw(ns[i], ns[j]) })
		}
	}
	return records
}

// CellsOf converts a real record, for comparison.
func CellsOf(shares []record.Share) Cells {
	cells := Cells{}
	for _, s := range shares {
		v := Cell{Origin: s.Origin, Pinned: s.Pinned, Behind: s.Behind, Rows: s.Rows}
		if s.Behind != (record.Dot{}) {
			v.By = s.Kin().Commit
		}
		if s.Mark.Stands() {
			v.Value = marks[s.Mark]
			cells[Place{record.DeletedField, s.Dot, s.Part}] = v
		}
		if v.Flagged, v.Undone = s.Mark == record.MarkDisplaced, s.Undone; len(s.Hiders) > 0 {
			v.Hiders = maps.Collect(s.Hiders.All())
		}
		for it := record.Iterate(s.Fields); it.Next(); {
			field := v
			field.Value, field.Rows = string(it.Value.AppendJSON(nil)), s.Unstamp().Rows
			cells[Place{it.Name.String(), s.Dot, s.Part}] = field
		}
		if s.Omits {
			v.Answered = map[string]bool{}
		}
		for it := record.Iterate(s.Answered); it.Next(); {
			v.Answered[it.Name.String()] = true
		}
		if v.Value, v.Named = s.Stamp.String(), s.Named; s.Stamp != 0 {
			cells[Place{StampField, s.Dot, s.Part}] = v
		}
	}
	return cells
}

var marks = map[record.Mark]string{record.MarkLive: "false", record.MarkDeleted: "true", record.MarkWithdrawn: Withdrawn}

// byField returns each field's cells, in the order of their sources.
func (r Cells) byField() map[string][]Cell {
	stored := func(p Place) int {
		if o := r[p].Origin; p.Part > 0 || o.Time != p.Dot.Time || o.Writer != p.Dot.Writer || o.Seq != p.Dot.Seq {
			return 1
		}
		return 0
	}
	fields := map[string][]Cell{}
	for _, p := range slices.SortedFunc(maps.Keys(r), func(a, b Place) int {
		return cmp.Or(r[a].Origin.Compare(r[b].Origin), stored(a)-stored(b), a.Dot.Compare(b.Dot), cmp.Compare(a.Part, b.Part))
	}) {
		fields[p.Field] = append(fields[p.Field], r[p])
	}
	return fields
}

func (r Cells) has(want func(field string, v Cell) bool) bool {
	for p, v := range r {
		if want(p.Field, v) {
			return true
		}
	}
	return false
}

func (r Cells) displaced(v Cell) bool {
	return v.Flagged || r.has(func(field string, stamp Cell) bool {
		return field == StampField && stamp.Value == "import" && stamp.hides(v)
	})
}

// Undisplaced returns the values of the fields that are not displaced.
func (r Cells) Undisplaced() map[Place]string {
	values := map[Place]string{}
	r = r.Active()
	for p, v := range r {
		if p.Field[0] != '_' && !r.displaced(v) {
			values[p] = v.Value
		}
	}
	return values
}

// Visible returns the fields that a query shows, without the id; nil unless the record is live.
func (r Cells) Visible() map[string]string {
	if r = r.Active(); !r.live() {
		return nil
	}
	shown := map[string]string{}
	for field, values := range r.byField() {
		if values = slices.DeleteFunc(values, r.displaced); field[0] != '_' && len(values) > 0 && values[len(values)-1].Value != "null" {
			shown[field] = values[len(values)-1].Value
		}
	}
	return shown
}

// Conflicts returns, for each field in conflict, its different values in order. A withdrawn mark is a delete there.
func (r Cells) Conflicts() map[string][]string {
	found := map[string][]string{}
	if r = r.Active(); !r.live() {
		return found
	}
	for field, cells := range r.byField() {
		var values []string
		for _, v := range cells {
			values = append(values, strings.Replace(v.Value, Withdrawn, "true", 1))
		}
		shows := slices.ContainsFunc(cells, func(v Cell) bool { return !r.displaced(v) })
		if !shows || field != record.DeletedField && r.omitted(field, cells) {
			values = append(values, "null")
		}
		if values = slices.Compact(slices.Sorted(slices.Values(values))); len(values) > 1 && field != StampField {
			found[field] = values
		}
	}
	return found
}

// isImport reports whether the record has an import stamp with this origin.
func (r Cells) isImport(origin record.Dot) bool {
	return r.has(func(field string, stamp Cell) bool {
		return field == StampField && stamp.Value == "import" && stamp.Origin == origin
	})
}

// omitted reports whether a whole write has a null for a field with these cells.
func (r Cells) omitted(name string, cells []Cell) bool {
	onlyImports := !slices.ContainsFunc(cells, func(v Cell) bool { return !r.isImport(v.Origin) })
	return r.has(func(field string, stamp Cell) bool {
		if field != StampField || slices.ContainsFunc(cells, func(v Cell) bool { return v.Origin == stamp.Origin }) {
			return false
		}
		answered := r.has(func(_ string, v Cell) bool { return v.Origin == stamp.Origin && v.Answered[name] })
		return onlyImports || stamp.Answered != nil && !answered
	})
}

// conflictsFrom converts what State.Conflicts returned, for comparison.
func conflictsFrom(conflicts []record.Conflict) map[string][]string {
	found := map[string][]string{}
	for _, c := range conflicts {
		for _, v := range c.Values {
			found[c.Field] = append(found[c.Field], string(v.JSON))
		}
		found[c.Field] = slices.Compact(slices.Sorted(slices.Values(found[c.Field])))
	}
	return found
}

func (r Cells) lackedBy(other Cells) Cells {
	left := clone(r)
	maps.DeleteFunc(left, func(p Place, v Cell) bool { return reflect.DeepEqual(other[p], v) })
	return left
}

// Check compares a real record with r: its shares, what its state shows, and its conflicts.
func (r Cells) Check(state record.State, shares []record.Share, conflicts []record.Conflict) error {
	if got := CellsOf(shares); len(got.lackedBy(r))+len(r.lackedBy(got)) > 0 {
		return fmt.Errorf("the record holds\n%.20v, want\n%.20v", got.lackedBy(r), r.lackedBy(got))
	}
	shown := map[string]string{}
	for it := record.Iterate(state.AppendShown(nil)); it.Next(); {
		shown[it.Name.String()] = string(it.Value.AppendJSON(nil))
	}
	if want := r.Visible(); state.Live() != (want != nil) || !maps.Equal(shown, want) {
		return fmt.Errorf("the record shows %.20v, want %.20v, of\n%.20v", shown, want, r)
	}
	got, want := conflictsFrom(conflicts), r.Conflicts()
	// A summary takes any displaced value for a conflict.
	active := r.Active()
	mayFlag := len(want) > 0 || state.Crowded() && active.has(func(field string, v Cell) bool { return field[0] != '_' && active.displaced(v) })
	if !reflect.DeepEqual(got, want) || state.HasConflict() != (mayFlag && state.Live()) {
		return fmt.Errorf("the record's conflicts are %.20v (%v), want %.20v, of\n%.20v", got, state.HasConflict(), want, r)
	}
	return nil
}
