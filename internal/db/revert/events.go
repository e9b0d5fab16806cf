package revert

import (
	"slices"

	"tidewater/internal/db/atlas"
	"tidewater/internal/model/record"
)

// withoutLoneEvent takes the fields that could be undone. It leaves out an event if one above it is to stay as it has become,
// unless the target only renamed it. Otherwise the record would be in its old haul, and in another cruise than that.
func (u undoing) withoutLoneEvent(fields names) names {
	for rank, field := range atlas.EventFields {
		name := record.NameOf(field)
		was := u.before.stored.Lookup(name)
		differed := u.leftEvent || !was.Equal(u.after.stored.Lookup(name))
		if !fields.has(name) && u.after.live() && differed && !was.Equal(u.now.stored.Lookup(name)) {
			fields = fields.where(func(below record.Name) bool {
				return !atlas.IsEventField(below) || !slices.Contains(atlas.EventFields[:rank], below.String())
			})
		}
	}
	return fields
}
