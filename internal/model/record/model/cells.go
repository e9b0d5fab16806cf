package model

import (
	"cmp"
	"fmt"
	"maps"
	"reflect"
	"slices"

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
	// Sources are what a restore writes. Each is either one mark, or cells that differ only in their values.
	Sources []map[string]Cell
}

// fate returns what c leaves of a value that it has seen.
func (c Change) fate(field string, v Cell) (_ Cell, stays bool) {
	_, named := c.Values[field]
	isMark, by := field == record.DeletedField, c.Origin()
	switch {
	case c.Op == record.Seen:
		return v, true
	case c.Op == record.Withdraw:
		return v, v.Pinned || v.Origin != c.Target
	case c.Op != record.Import:
		return v, c.Op != record.Put && !isMark && !named
	case !v.Pinned && (slices.Contains(c.Listed, v.Origin.Writer) || c.Old && v.Origin.Writer == by.Writer):
		return v, false
	case isMark:
		return v, v.Value == "true" || v.Value == "false" && !c.Old
	case c.Old:
		v.Flagged = true
	default:
		if seq, ok := v.Hiders[by.Writer]; !ok || by.Seq < seq {
			v.Hiders = clone(v.Hiders)
			v.Hiders[by.Writer] = by.Seq
		}
	}
	return v, true
}

func (c Change) written() Cells {
	cells := Cells{}
	for i, source := range c.Sources {
		for field, v := range source {
			if field == record.DeletedField && v.Value == "false" {
				v.Origin, v.Pinned = c.Origin(), true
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
	for field, value := range values {
		cells[Place{Field: field, Dot: c.Dot}] = Cell{Origin: origin, Value: value}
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
		if r := Outcome(changes[id], func(i, j int) bool { return saw(ns[i], ns[j]) }); len(r) > 0 {
			records[id] = r
		}
	}
	return records
}

// CellsOf converts a real record, for comparison.
func CellsOf(shares []record.Share) Cells {
	cells := Cells{}
	for _, s := range shares {
		v := Cell{Origin: s.Origin, Pinned: s.Pinned}
		if s.Mark.Stands() {
			v.Value = marks[s.Mark]
			cells[Place{record.DeletedField, s.Dot, s.Part}] = v
		}
		if v.Flagged = s.Mark == record.MarkDisplaced; len(s.Hiders) > 0 {
			v.Hiders = maps.Collect(s.Hiders.All())
		}
		if v.Value = s.Stamp.String(); s.Stamp != 0 {
			cells[Place{StampField, s.Dot, s.Part}] = v
		}
		for it := record.Iterate(s.Fields); it.Next(); {
			v.Value = string(it.Value.AppendJSON(nil))
			cells[Place{it.Name.String(), s.Dot, s.Part}] = v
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
		seq, hides := v.Hiders[stamp.Origin.Writer]
		return field == StampField && stamp.Value == "import" && hides && stamp.Origin.Seq >= seq
	})
}

// Undisplaced returns the values of the fields that are not displaced.
func (r Cells) Undisplaced() map[Place]string {
	values := map[Place]string{}
	for p, v := range r {
		if p.Field[0] != '_' && !r.displaced(v) {
			values[p] = v.Value
		}
	}
	return values
}

// Visible returns the fields that a query shows, without the id; nil unless the record is live.
func (r Cells) Visible() map[string]string {
	if !r.has(func(field string, v Cell) bool { return field == record.DeletedField && v.Value == "false" }) {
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
	if r.Visible() == nil {
		return found
	}
	written := r.has(func(field string, v Cell) bool { return field == StampField || len(v.Hiders) > 0 })
	for field, cells := range r.byField() {
		var values []string
		for _, v := range cells {
			if v.Value != Withdrawn {
				values = append(values, v.Value)
			} else if !written || r.isImport(v.Origin) {
				values = append(values, "true")
			}
		}
		shows := slices.ContainsFunc(cells, func(v Cell) bool { return !r.displaced(v) })
		if !shows || field != record.DeletedField && r.omitted(cells) {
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

// omitted reports whether only imports have a field with these cells, and another whole write left it out.
func (r Cells) omitted(cells []Cell) bool {
	for _, v := range cells {
		if !r.isImport(v.Origin) {
			return false
		}
	}
	return r.has(func(field string, stamp Cell) bool {
		return field == StampField && !slices.ContainsFunc(cells, func(v Cell) bool { return v.Origin == stamp.Origin })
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

// Check compares a real record with r: its shares, what its state shows, and its conflicts.
func (r Cells) Check(state record.State, shares []record.Share, conflicts []record.Conflict) error {
	if got := CellsOf(shares); !reflect.DeepEqual(got, r) {
		return fmt.Errorf("the record holds\n%.20v, want\n%.20v", got, r)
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
	mayFlag := len(want) > 0 || state.Crowded() && r.has(func(field string, v Cell) bool { return field[0] != '_' && r.displaced(v) })
	if !reflect.DeepEqual(got, want) || state.HasConflict() != (mayFlag && state.Live()) {
		return fmt.Errorf("the record's conflicts are %.20v (%v), want %.20v, of\n%.20v", got, state.HasConflict(), want, r)
	}
	return nil
}
