package bulk

import (
	"cmp"
	"slices"

	"tidewater/internal/db/view"
	"tidewater/internal/model/record"
	"tidewater/internal/model/resave"
)

// Why a cell that differs from the parent's value is not written.
const (
	laterEdit   = "it is as exported, and a later edit stays"
	writtenOnce = "it was imported before, and a later edit stays"
	changedBack = "it is as exported, but an earlier import of this export has changed the record"
	emptiedBack = "an earlier import of this export has set it, and only `update --unset` removes a field"
)

// meetLaterEdits takes out of a row's changes those that an earlier import of the same export has written, and adds those
// that take such an import back. To agree with somebody else's later edit is an edit too.
func (s *sheet) meetLaterEdits(e *entry, changes map[string]string, untouched []string) {
	if !e.hasMoved() {
		return
	}
	for _, own := range e.own {
		for it := record.Iterate(own.fields); it.Next(); {
			field := it.Name.String()
			if valueIn(e.was, field) == "" && changes[field] == "" && e.showsOwn(field) && e.now.Lookup(it.Name).Equal(it.Value) {
				s.unwritten.add(e.id, field, emptiedBack, "", valueIn(e.now, field))
			}
		}
	}
	for field, value := range changes {
		switch now := valueIn(e.now, field); {
		case resave.Same(value, now) && (e.showsOwn(field) || e.isAnswered(field, value)):
			delete(changes, field)
		case e.isAnswered(field, value):
			s.unwritten.add(e.id, field, writtenOnce, value, now)
			delete(changes, field)
		case now != valueIn(e.was, field) && resave.Same(value, now):
			changes[field] = now // or its spelling would be a conflict
		}
	}
	for _, field := range untouched {
		// It was changed back, or this is another copy of the export. Nothing in the file tells which.
		switch was, now := valueIn(e.was, field), valueIn(e.now, field); {
		case was == now || was == "":
		case isAboveAChange(field, changes) && (!e.showsOwn(field) || e.wasBroughtAlong(field)):
		case !e.showsOwn(field) || slices.Contains(s.table.Untouched, field):
			s.unwritten.add(e.id, field, laterEdit, was, now)
		case s.table.IsMeant(field):
			changes[field] = was
		case e.wasBroughtAlong(field):
			s.unwritten.add(e.id, field, followsEvent, was, now)
		default:
			s.doubts.add(e.id, field, changedBack, was, now)
		}
	}
}

// lastOwn returns what earlier imports of the export have last written to a field, or "".
func (e *entry) lastOwn(field string) (value string, origin record.Dot) {
	for _, own := range slices.Backward(e.own) {
		for it := record.Iterate(own.fields); it.Next(); {
			if it.Name.String() == field {
				return string(it.Value.AppendJSON(nil)), own.origin
			}
		}
	}
	return "", origin
}

// isAnswered reports whether an earlier import has written a value, which is still in conflict or has since been edited.
// Otherwise it was reverted. If a wrong clock hides that edit, the value is written again, as a conflict.
func (e *entry) isAnswered(field, value string) bool {
	last, origin := e.lastOwn(field)
	if !resave.Same(value, last) {
		return false
	}
	stands := slices.ContainsFunc(e.values(field), func(v record.Value) bool { return v.Origin == origin })
	return slices.ContainsFunc(e.laterValues(field), func(v record.Value) bool {
		return stands || v.Origin == record.Dot{} || v.Origin.Compare(origin) > 0
	})
}

// showsOwn reports whether an earlier import of the export has given a field the value that it shows.
func (e *entry) showsOwn(field string) bool {
	if len(e.own) == 0 {
		return false
	}
	now := valueIn(e.now, field)
	return now != valueIn(e.was, field) && slices.ContainsFunc(e.values(field), func(v record.Value) bool {
		return string(v.JSON) == now && e.isOwn(v.Origin)
	})
}

func (e *entry) isOwn(origin record.Dot) bool {
	return slices.ContainsFunc(e.own, func(own ownEdit) bool { return own.origin == origin })
}

// seen returns the origins of the values that the sheet may replace: those of the export, and of its earlier imports.
func (e *entry) seen() (origins []record.Dot) {
	if e.was.Live() {
		e.was.Sources(func(s record.Source) { origins = append(origins, s.Origin) })
	}
	for _, own := range e.own {
		origins = append(origins, own.origin)
	}
	return origins
}

// values returns all that the parent holds of a field.
func (e *entry) values(field string) []record.Value {
	if e.held == nil {
		e.held = map[string][]record.Value{}
		for _, all := range e.now.Values() {
			e.held[all.Field] = all.Values
		}
	}
	return e.held[field]
}

// laterValues returns what others have written to a field since the export, or brought back. A removal has no JSON.
func (e *entry) laterValues(field string) (later []record.Value) {
	seen, was, now, accounted := e.seen(), valueIn(e.was, field), valueIn(e.now, field), false
	for _, v := range e.values(field) {
		shown := string(v.JSON) == now
		restored := (shown || now == "" && string(v.JSON) == "null") && now != was && !e.isOwn(v.Origin) // which keeps its first origin
		if accounted = accounted || shown; restored || string(v.JSON) != "null" && !slices.Contains(seen, v.Origin) {
			later = append(later, v)
		}
	}
	if !accounted && now != was {
		later = append(later, record.Value{JSON: []byte(now)})
	} else if own, _ := e.lastOwn(field); now == "" && own != "" && own != "null" && e.isRemovedLater(field) {
		later = append(later, record.Value{JSON: []byte("null")})
	}
	return later
}

// isRemovedLater reports whether a field is gone because somebody has unset it or left it out, and not by a revert.
func (e *entry) isRemovedLater(field string) (removed bool) {
	seen := e.seen()
	e.now.Sources(func(s record.Source) { removed = removed || s.Stamp != 0 && !slices.Contains(seen, s.Origin) })
	return removed || slices.ContainsFunc(e.values(field), func(v record.Value) bool { return !v.Displaced && !slices.Contains(seen, v.Origin) })
}

// scopeOf returns the scope in which a patch of some fields spares the values that the sheet has never shown, and
// reports whether any of those differs from the patch's. In its other fields it acts as a plain patch does.
func (e *entry) scopeOf(fields []byte) (_ record.Scope, contested bool) {
	if !e.hasMoved() {
		return record.Scope{}, false
	}
	seen, edited := e.seen(), map[string]bool{}
	var spared []record.Spare
	for it := record.Iterate(fields); it.Next(); {
		field := it.Name.String()
		for _, v := range e.laterValues(field) {
			if string(v.JSON) != valueIn(e.was, field) && !e.repeatsOwnMove(field, v) {
				contested = contested || cmp.Or(string(v.JSON), "null") != string(it.Value.AppendJSON(nil))
				edited[wholeOf(field)], spared = true, append(spared, record.Spare{Origin: v.Origin, Name: it.Name})
			}
		}
	}
	for it := record.Iterate(fields); it.Next(); {
		field := it.Name.String()
		e.now.Sources(func(s record.Source) { // which may have unset the field, or left it out, or written it as it was
			holds := func(v record.Value) bool { return v.Origin == s.Origin }
			if edited[wholeOf(field)] && !slices.Contains(seen, s.Origin) && (s.Omits || slices.ContainsFunc(e.values(field), holds)) {
				spared = append(spared, record.Spare{Origin: s.Origin, Name: it.Name})
			}
		})
	}
	if spared == nil {
		return record.Scope{}, false
	} else if !e.now.Crowded() { // a summary doesn't say whose its values are
		e.now.Sources(func(s record.Source) { seen = append(seen, s.Origin) })
	}
	return record.ScopeOf(seen...).Sparing(slices.DeleteFunc(spared, func(s record.Spare) bool { return s.Origin == record.Dot{} })...), contested
}

// wholeOf returns one name for the fields that are one value: a position, or an event with those above it.
func wholeOf(field string) string {
	if slices.Contains(view.EventFields, field) {
		return view.EventFields[0]
	}
	return max(field, record.OtherCoordinate(field))
}
