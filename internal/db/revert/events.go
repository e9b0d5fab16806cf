package revert

import (
	"slices"

	"tidewater/internal/db/atlas"
	"tidewater/internal/model/record"
)

// withoutLoneEvent takes the fields that could be undone. It leaves out an event if the target had also changed one above
// it, which is to stay as it has become. Otherwise the record would be in its old haul, and in another cruise than that.
func (u undoing) withoutLoneEvent(fields names) names {
	for rank, field := range atlas.EventFields {
		name := record.NameOf(field)
		was := u.before.stored.Lookup(name)
		if !fields.has(name) && u.after.live() && !was.Equal(u.after.stored.Lookup(name)) && !was.Equal(u.now.stored.Lookup(name)) {
			fields = fields.where(func(below record.Name) bool {
				return !atlas.IsEventField(below) || !slices.Contains(atlas.EventFields[:rank], below.String())
			})
		}
	}
	return fields
}
