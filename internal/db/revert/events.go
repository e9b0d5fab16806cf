package revert

import (
	"slices"

	"tidewater/internal/db/view"
	"tidewater/internal/model/record"
	"tidewater/internal/model/splits"
)

// withoutLoneEvent takes the fields that could be undone. It leaves out all events if one that the target changed is to
// stay as it has become. Otherwise the record would be in a haul, and in another cruise than that.
func (u undoing) withoutLoneEvent(fields names) names {
	for _, field := range view.EventFields {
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
	return n.where(func(name record.Name) bool { return !view.IsEventField(name) })
}

// lostPlaces returns where a record was before the target, and is no longer. To bring it back may split those events.
func (u undoing) lostPlaces() []splits.Place {
	isSame := func(field string) bool {
		name := record.NameOf(field)
		return u.before.stored.Lookup(name).Equal(u.now.stored.Lookup(name))
	}
	if !u.before.live() || u.now.live() && !slices.ContainsFunc(splits.Fields, func(field string) bool { return !isSame(field) }) {
		return nil
	}
	now := view.PlacesOf(u.now.stored)
	return slices.DeleteFunc(view.PlacesOf(u.before.stored), func(p splits.Place) bool { return slices.Contains(now, p) })
}
