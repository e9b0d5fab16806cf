package record

import "slices"

// Stamps is what must be known of all of a record's sources before any one value can be judged.
// The zero value is that of a record with no stamp. It serves one goroutine.
type Stamps struct {
	idleness
	imports  imports
	list     []stamp
	sorted   bool // list descends by origin, and has each once
	omitting bool // some stamp omits
}

type stamp struct {
	origin, dot     Dot
	imported, omits bool
	answered        []byte
}

// leavesOut reports whether the stamp has a null for a field that its origin has no value of.
func (s *stamp) leavesOut(name Name) bool {
	it := Iterate(s.answered)
	for it.Next() && it.Name.Compare(name) < 0 {
	}
	return s.omits && string(it.Name) != string(name)
}

// StampsOf returns the stamps of all of a record's shares.
func StampsOf(shares []Share) *Stamps {
	st, _ := Survey(eachOf(shares)) // its own passes never fail
	return st
}

// add takes one of the record's sources that aren't idle. It keeps none of its memory.
func (st *Stamps) add(s *Source) {
	if s.Stamp == 0 {
		return
	}
	added := stamp{origin: s.Origin, dot: s.Dot, imported: s.Stamp == Import, omits: s.Omits}
	if n := len(st.list); n > 0 && string(st.list[n-1].answered) == string(s.Answered) {
		added.answered = st.list[n-1].answered // one patch may have answered thousands
	} else {
		added.answered = slices.Clone(s.Answered)
	}
	st.list, st.sorted, st.omitting = append(st.list, added), false, st.omitting || s.Omits
	if s.Stamp == Import {
		st.imports.add(s.Origin)
	}
}

// Displaces reports whether an Import keeps the values of s from being shown. A hider does so only while the record
// has a stamp of that import, or of a later one of its writer. So values show again once those are taken back.
func (st *Stamps) Displaces(s Source) bool { return st.displaces(s.Mark, s.Hiders) }

func (st *Stamps) displaces(mark Mark, hiders Hiders) bool {
	return mark == MarkDisplaced || st.imports.hide(hiders)
}

// Deletes reports whether s is in conflict with a live mark. An undone row that counts is so itself, if its mark is gone.
func (st *Stamps) Deletes(s *Source) bool {
	return st.contests(s) || st.uncontested && s.Undone && s.Stamp != 0 && st.holds(s)
}

// contests reports whether the mark of s is in conflict with a live one. A withdrawn mark is so in two cases. If the record
// has no stamp and no hider, it was no more than the row that was taken back, and someone has edited that. If it has a
// stamp of the mark's origin, that row is there by way of a commit which the withdraw had not seen, such as a copy.
// Otherwise no mark is that only took back a row which is idle, and none that was written again after a redo had answered it.
func (st *Stamps) contests(s *Source) bool {
	if !s.Mark.Stands() || s.Mark == MarkLive || s.Rows.Any() && st.counting[s.Rows[0]] {
		return false
	}
	row := st.of(s.Origin)
	return row.imported || row.omits || (s.Mark == MarkDeleted || !st.stamped && !st.hidden) && !st.rows[s.Origin]
}

func (st *Stamps) byOrigin() []stamp {
	if st.sorted {
		return st.list
	}
	slices.SortFunc(st.list, func(a, b stamp) int {
		if a.origin == b.origin {
			return b.dot.Compare(a.dot)
		}
		return b.origin.Compare(a.origin)
	})
	kept := st.list[:0]
	for _, s := range st.list {
		if last := len(kept) - 1; last >= 0 && kept[last].origin == s.origin {
			k := &kept[last]
			k.imported, k.omits, k.answered = k.imported || s.imported, k.omits || s.omits, overlay(k.answered, s.answered)
		} else {
			kept = append(kept, s)
		}
	}
	st.list, st.sorted = kept, true
	return kept
}

// of returns the stamps with an origin as one, which is zero if there are none.
func (st *Stamps) of(origin Dot) stamp {
	list := st.byOrigin()
	if i, found := slices.BinarySearchFunc(list, origin, func(s stamp, origin Dot) int { return origin.Compare(s.origin) }); found {
		return list[i]
	}
	return stamp{}
}

// imported reports whether the record has an import stamp with this origin.
func (st *Stamps) imported(origin Dot) bool { return st.of(origin).imported }

// mayOmit is false if no field can have an omitter.
func (st *Stamps) mayOmit() bool { return st.omitting || len(st.list) > 1 && st.imports != nil }

// omitter takes the origins of a field's values, and sorts them. It returns the last whole write that has a null for the field.
func (st *Stamps) omitter(name Name, origins []Dot) (_ stamp, ok bool) {
	if !st.mayOmit() {
		return stamp{}, false
	}
	onlyImports := !slices.ContainsFunc(origins, func(o Dot) bool { return !st.imported(o) })
	slices.SortFunc(origins, Dot.Compare)
	for _, s := range st.byOrigin() {
		if _, has := slices.BinarySearchFunc(origins, s.origin, Dot.Compare); !has && (onlyImports || s.leavesOut(name)) {
			return s, true
		}
	}
	return stamp{}, false
}

// Omission takes the origins of a field's values, and sorts them. It returns the null of a whole write that left the field out.
// One that omits has that until it is answered. Any has it if only imports have the field, as those undo no removal in silence.
func (st *Stamps) Omission(name Name, origins []Dot) (_ Value, ok bool) {
	s, ok := st.omitter(name, origins)
	return Value{JSON: []byte("null"), Dot: s.dot, Origin: s.origin, Displaced: true}, ok
}

// Omitters takes the origins of a field's values. It returns those of the last few stamps that omit the field.
func (st *Stamps) Omitters(name Name, origins []Dot, most int) (omitters []Dot) {
	slices.SortFunc(origins, Dot.Compare)
	for _, s := range st.byOrigin() {
		if _, has := slices.BinarySearchFunc(origins, s.origin, Dot.Compare); !has && s.leavesOut(name) {
			if omitters = append(omitters, s.origin); len(omitters) == most {
				break
			}
		}
	}
	return omitters
}
