package model

import (
	"maps"

	"tidewater/internal/model/record"
)

func (r Cells) without(unwanted func(field string, v Cell) bool) Cells {
	left := clone(r)
	maps.DeleteFunc(left, func(p Place, v Cell) bool { return unwanted(p.Field, v) })
	return left
}

// written reports whether the record is more than rows that were taken back, and edits of them.
func (r Cells) written() bool {
	return r.has(func(field string, v Cell) bool { return !v.Undone && (field == StampField || len(v.Hiders) > 0) })
}

func (r Cells) live() bool {
	return r.has(func(field string, v Cell) bool { return field == record.DeletedField && v.Value == "false" })
}

// stands reports whether an origin has a value that is not behind another, undone, a flagged null, or the mark that took it back.
func (r Cells) stands(origin record.Dot) bool {
	undone := r.has(func(_ string, v Cell) bool { return v.Origin == origin && v.Undone })
	return r.has(func(field string, v Cell) bool {
		return v.Origin == origin && !v.Undone && v.Behind == record.Dot{} && !(v.Flagged && v.Value == "null") &&
			(field != record.DeletedField || v.Value != Withdrawn && !undone)
	})
}

// waits reports whether a value is behind a rival that is not known to be undone.
func (r Cells) waits(field string, v Cell) bool {
	if v.Behind == (record.Dot{}) {
		return false
	}
	return r.stands(v.Behind) || field != record.DeletedField && !r.has(func(field string, o Cell) bool {
		isSecond := field != record.DeletedField && o.Origin == v.Origin && o.Behind != record.Dot{} && o.By != v.By && o.Behind != v.Behind
		return o.Origin == v.Behind && o.Undone || isSecond && !r.stands(o.Behind)
	})
}

// Active returns the record without its idle values, and without the deletes that only took back idle rows.
func (r Cells) Active() Cells {
	front := r.without(r.waits)
	others := front.without(func(_ string, v Cell) bool { return v.Undone })
	stamped := others.has(func(field string, _ Cell) bool { return field == StampField })
	rank := func(p Place) (n int) {
		v, inFront := front[p]
		if !inFront || p.Field != StampField || !v.Undone || others.has(func(_ string, o Cell) bool { return v.hides(o) }) {
			return 0
		}
		if v.Answered == nil || len(v.Answered) > 0 {
			n += 2
		}
		if others.has(func(field string, o Cell) bool {
			return field == record.DeletedField && o.Value != "false" && o.Origin == v.Origin
		}) {
			n++
		}
		return n + 1
	}
	best, edited := 1, clone(front)
	for p := range front {
		best = max(best, rank(p))
	}
	maps.DeleteFunc(edited, func(p Place, _ Cell) bool { return rank(p) < best })
	idle, rows, rowCounts := map[Place]bool{}, map[record.Dot]bool{}, false
	for p, v := range r.without(func(field string, v Cell) bool { return field != StampField || !v.Undone }) {
		_, inFront := front[p]
		_, isEdited := edited[p]
		hidden := edited.has(func(_ string, o Cell) bool { return o.Value == "import" && o.hides(v) })
		if idle[p] = !inFront || stamped || front.live() && (!isEdited || hidden); idle[p] {
			rows[v.Origin] = true
		}
		rowCounts = rowCounts || !idle[p]
	}
	active := clone(front)
	maps.DeleteFunc(active, func(p Place, v Cell) bool {
		isIdle, isRow := idle[Place{StampField, p.Dot, p.Part}]
		return isIdle || v.Undone && !isRow && (stamped || front.live() && len(rows) > 0 && !rowCounts)
	})
	return active.without(func(field string, v Cell) bool {
		return field == record.DeletedField && v.Value != "false" && rows[v.Origin] && !active.hasRow(v.Origin)
	})
}

// hides reports whether a stamp's origin, or an earlier one of its writer, is among a value's hiders.
func (v Cell) hides(o Cell) bool {
	seq, ok := o.Hiders[v.Origin.Writer]
	return ok && v.Origin.Seq >= seq
}

// hasRow reports whether the record has a stamp with this origin that is an import's, or that omits.
func (r Cells) hasRow(origin record.Dot) bool {
	return r.isImport(origin) || r.has(func(_ string, v Cell) bool { return v.Origin == origin && v.Answered != nil })
}
