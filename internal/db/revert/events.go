package revert

import (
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
