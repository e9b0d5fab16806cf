package revert

import (
	"slices"

	"tidewater/internal/db/atlas"
	"tidewater/internal/model/record"
)

// withoutLoneEvent takes the fields that could be undone. It leaves out all events if one that the target changed is to
// stay as it has become. Otherwise the record would be in a haul, and in another cruise than that.
func (u undoing) withoutLoneEvent(fields names) names {
	for _, field := range atlas.EventFields {
		name := record.NameOf(field)
		was := u.before.stored.Lookup(name)
		differed := u.leftEvent || !was.Equal(u.after.stored.Lookup(name))
		if !fields.has(name) && u.after.live() && differed && !was.Equal(u.now.stored.Lookup(name)) {
			return fields.withoutEvents()
		}
	}
	return fields
}

func (n names) withoutEvents() names {
	return n.where(func(name record.Name) bool { return !atlas.IsEventField(name) })
}

// mayMove is false for most of the records that their undoing brings to no other place.
func (u undoing) mayMove() bool {
	return string(u.now.stored) != string(u.after.stored) || u.before.live() && !slices.Equal(livePlaces(u.before.stored), livePlaces(u.now.stored))
}

// mayStay reports whether the rest of the target's change can be undone without its move. That of a put, a row or a delete can't.
func (u undoing) mayStay() bool {
	changed := disagreeing(u.before, u.after)
	return u.now.live() && !u.crowded && !changed.has(stampField) && !changed.has(markField)
}

// undoInPlace takes back only what leaves the record in its events.
func (u undoing) undoInPlace(changed, since names) outcome {
	rest, o := changed.withoutEvents(), outcome{listed: true}
	if len(rest) > 0 {
		o.restore = u.restoration(rest, since)
	}
	if o.restore != nil {
		if next := u.now.after(o.restore); slices.Equal(livePlaces(next.stored), livePlaces(u.now.stored)) {
			u.now = next
		} else {
			o.restore = nil
		}
	}
	o.left = changed.where(u.stillShows)
	return o
}
