package model

import (
	"maps"
	"slices"

	"tidewater/internal/model/record"
)

func (r Cells) without(unwanted func(field string, v Cell) bool) Cells {
	left := clone(r)
	maps.DeleteFunc(left, func(p Place, v Cell) bool { return unwanted(p.Field, v) })
	return left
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
	if r.stands(v.Behind) || field == record.DeletedField {
		return r.stands(v.Behind)
	}
	back := r.without(func(field string, o Cell) bool {
		return field == record.DeletedField || o.Origin != v.Origin || o.Behind == record.Dot{} || r.stands(o.Behind)
	})
	twice := back.has(func(_ string, o Cell) bool { return o.By != v.By }) && back.has(func(_ string, o Cell) bool { return o.Behind != v.Behind })
	return !twice && !r.has(func(_ string, o Cell) bool { return o.Origin == v.Behind && o.Undone })
}

func (p Place) stamp() Place { return Place{StampField, p.Dot, p.Part} }

// yields reports whether a value is of an undone row that was written again.
func (p Place) yields(v Cell) bool { return p.Part > 0 && v.Rows.Has(v.Origin) }

type names map[record.RowName]bool

func (n names) hasAny(rows record.Rows) bool {
	return slices.ContainsFunc(rows.List(), func(name record.RowName) bool { return n[name] })
}

// names returns those of the origins of some cells, and those that the cells have.
func (r Cells) names() (origins, named names) {
	origins, named = names{}, names{}
	for _, v := range r {
		origins[record.RowNameOf(v.Origin)] = true
		for _, name := range v.Rows.List() {
			named[name] = true
		}
	}
	return origins, named
}

func (r Cells) only(wanted func(p Place, v Cell) bool) Cells {
	left := clone(r)
	maps.DeleteFunc(left, func(p Place, v Cell) bool { return !wanted(p, v) })
	return left
}

func isStamp(p Place, _ Cell) bool    { return p.Field == StampField }
func isLiveMark(p Place, v Cell) bool { return p.Field == record.DeletedField && v.Value == "false" }

// ranked returns the undone rows that count for the edits which name none.
func ranked(front, others Cells) Cells {
	rank := func(v Cell) (n int) {
		if !v.Undone || v.Named || others.has(func(_ string, o Cell) bool { return v.hides(o) }) {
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
	best := 1
	for _, v := range front.only(isStamp) {
		best = max(best, rank(v))
	}
	edited := front.only(func(p Place, v Cell) bool { return isStamp(p, v) && rank(v) == best })
	return edited.without(func(_ string, v Cell) bool {
		return edited.has(func(_ string, o Cell) bool { return o.Value == "import" && o.hides(v) })
	})
}

// rows is what the rule says of a record's stamps.
type rows struct {
	stamped, live  bool
	held           names // by the live marks
	present, known names
	counting       Cells
	byName         Cells // the undone ones that count because they are held
	idle           Cells // the undone ones that don't count
	answering      names // the counting ones, and what they answer for
}

func (r Cells) rows(front, others Cells) rows {
	all := r.only(isStamp)
	k := rows{stamped: len(others.only(isStamp)) > 0, live: others.live()}
	_, k.held = others.only(isLiveMark).names()
	k.present, k.known = all.names()
	maps.Copy(k.known, k.present)
	found, _ := r.only(func(p Place, v Cell) bool {
		_, inRow := r[p.stamp()]
		return p.Field[0] != '_' && !inRow && !v.Flagged
	}).names()
	maps.Copy(found, k.known)
	picked := Cells{}
	if others.only(isLiveMark).has(func(_ string, v Cell) bool { return !found.hasAny(v.Rows) }) {
		picked = ranked(front, others)
	}
	k.byName = front.only(func(p Place, v Cell) bool {
		standsIn := slices.ContainsFunc(v.Rows.List(), func(name record.RowName) bool { return k.held[name] && !k.present[name] })
		return isStamp(p, v) && v.Undone && !k.stamped && (k.held[record.RowNameOf(v.Origin)] || standsIn)
	})
	k.counting = front.only(func(p Place, v Cell) bool {
		return isStamp(p, v) && (!v.Undone || !k.stamped && (!k.live || picked[p].Undone || k.byName[p].Undone))
	})
	k.idle = all.only(func(p Place, v Cell) bool { return v.Undone && !k.counting[p].Undone })
	counting, answered := k.counting.names()
	maps.DeleteFunc(answered, func(name record.RowName, _ bool) bool { return k.present[name] })
	maps.Copy(answered, counting)
	k.answering = answered
	return k
}

// counts judges an undone value whose source has no stamp.
func (k rows) counts(r Cells, v Cell) bool {
	ofOrigin := func(_ string, o Cell) bool { return o.Origin == v.Origin }
	isOwner := func(field string, o Cell) bool {
		return field == StampField && o.Undone && o.Origin == v.Origin && (o.Named || o.Rows.Any() || len(k.held) > 0)
	}
	switch {
	case !k.stamped && !k.live:
		return true
	case k.known.hasAny(v.Rows):
		return k.answering.hasAny(v.Rows)
	case k.stamped:
		return k.counting.has(func(field string, o Cell) bool { return ofOrigin(field, o) && o.Rows.Any() })
	case r.has(isOwner):
		return k.answering[record.RowNameOf(v.Origin)]
	}
	standIns := r.only(func(p Place, o Cell) bool {
		_, inRow := r[p.stamp()]
		return o.Undone && !inRow && k.held[record.RowNameOf(o.Origin)]
	})
	return len(k.counting)+len(standIns) > 0 || !k.idle.has(func(_ string, o Cell) bool { return !o.Named })
}

// Active returns the record without its idle values, and without the marks that are in no conflict.
func (r Cells) Active() Cells {
	front := r.without(r.waits)
	others := front.only(func(p Place, v Cell) bool { return !v.Undone || p.Field == record.DeletedField })
	k := r.rows(front, others)
	active := front.only(func(p Place, v Cell) bool {
		if _, inRow := r[p.stamp()]; !v.Undone || p.Field == record.DeletedField {
			return true
		} else if inRow {
			return k.counting[p.stamp()].Undone
		}
		return k.counts(r, v)
	})
	written := k.stamped || others.has(func(_ string, v Cell) bool { return k.isHidden(others, v) })
	active = active.without(func(field string, v Cell) bool {
		if field != record.DeletedField || v.Value == "false" {
			return false
		}
		tookBackIdleRow := v.Value == Withdrawn && written || k.idle.has(func(_ string, o Cell) bool { return o.Origin == v.Origin })
		return k.answering[v.Rows[0]] || tookBackIdleRow && !active.hasRow(v.Origin)
	})
	if !active.has(func(field string, v Cell) bool { return field == record.DeletedField && v.Value != "false" }) {
		for p, v := range k.byName {
			active[Place{record.DeletedField, p.Dot, p.Part}] = Cell{Origin: v.Origin, Value: "true"}
		}
	}
	return active.unyielded(r)
}

// isHidden reports whether a value has the first hider of some writer, and that is not an idle row which is named.
func (k rows) isHidden(others Cells, v Cell) bool {
	for w, seq := range v.Hiders {
		isFirst := !others.has(func(_ string, o Cell) bool { return o.Hiders[w] > 0 && o.Hiders[w] < seq })
		if isFirst && !k.idle.has(func(_ string, o Cell) bool { return o.Named && o.Origin.Writer == w && o.Origin.Seq == seq }) {
			return true
		}
	}
	return false
}

// unyielded returns the active cells of a record without the values that give way to the edits of their row.
func (r Cells) unyielded(whole Cells) Cells {
	left := clone(r)
	for p, v := range r.only(Place.yields) {
		for o := range r.only(func(o Place, edit Cell) bool {
			_, inRow := whole[o.stamp()]
			return o.Field[0] != '_' && !inRow && !o.yields(edit) && edit.Rows.Has(v.Origin)
		}) {
			if p.Field == StampField {
				left[p] = left[p].answer(slices.Values([]string{o.Field}))
			} else if p.Field == o.Field {
				delete(left, p)
			}
		}
	}
	return left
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
