package dwc

import (
	"slices"
	"strings"

	"tidewater/internal/front/object"
	"tidewater/internal/front/terms"
)

// A record names its event and that event's parent. So that a search finds it by any event above those, an import
// lists them in index.HigherEventsField.

// higherEvents is that list for one parentEventID, as JSON, or "" if there are none.
type higherEvents struct{ parent, list string }

// eventsAbove returns the list for a complete row. The next row usually has the same.
func (j *join) eventsAbove(r row) string {
	parent := r.fields.Text("parentEventID")
	if j.events == nil || parent == j.higher.parent {
		return j.higher.list
	}
	ids := []string{object.Quoted(parent)}
	for id := parent; len(ids) <= terms.MaxGenerations; ids = append(ids, object.Quoted(id)) {
		id = object.Parse(nil, j.scratch.Get(eventKey+j.linkOf(id))).Text("parentEventID")
		if id == "" || slices.Contains(ids, object.Quoted(id)) { // some publishers mark the top event as its own parent
			break
		}
	}
	if j.higher = (higherEvents{parent: parent}); len(ids) > 1 {
		j.higher.list = "[" + strings.Join(ids[1:], ",") + "]"
	}
	return j.higher.list
}
