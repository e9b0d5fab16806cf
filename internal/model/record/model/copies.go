package model

import (
	"maps"

	"tidewater/internal/model/record"
)

func (c Change) isCopy() bool { return c.Origin() != (record.Commit{Dot: c.Dot}).Origin() }

// isCopyOf reports whether c is a copy that stays, of what another change is, or is known to be a copy of.
func (c Change) isCopyOf(o Change) bool {
	if !o.Stays && (o.Op == record.Restore || o.Op == record.Withdraw) { // their sources don't say that they are copies
		o.Original = record.Dot{}
	}
	return c.Stays && c.isCopy() && c.Origin() == o.Origin()
}

func (r Cells) fieldsOf(dot record.Dot, part uint32) map[string]string {
	fields := map[string]string{}
	for p, v := range r {
		if p.Dot == dot && p.Part == part && p.Field[0] != '_' {
			fields[p.Field] = v.Value
		}
	}
	return fields
}

// makeLike takes from a change's values what those of its copy have lost, and hides them as far, if they are the same values.
func (r Cells) makeLike(c, copied Change) {
	parts := map[uint32]bool{}
	for place := range copied.written() {
		has, had := r.fieldsOf(c.Dot, place.Part), copied.written().fieldsOf(copied.Dot, place.Part)
		if c.Stays && c.isCopy() {
			has = c.written().fieldsOf(c.Dot, place.Part)
		} else { // it may have lost some already
			maps.DeleteFunc(had, func(field, _ string) bool { return has[field] == "" })
		}
		parts[place.Part] = maps.Equal(has, had)
	}
	for place, v := range r {
		if place.Dot != c.Dot || !parts[place.Part] {
			continue
		}
		like, stays := r[Place{place.Field, copied.Dot, place.Part}]
		if v.Flagged, v.Undone = v.Flagged || like.Flagged, v.Undone || like.Undone; like.Answered == nil {
			v.Answered = nil
		}
		v.Named = v.Named && like.Named
		for w, seq := range like.Hiders {
			v = v.hide(record.Dot{Writer: w, Seq: seq})
		}
		if r[place] = v.answer(maps.Keys(like.Answered)); !stays {
			delete(r, place)
		}
	}
}
