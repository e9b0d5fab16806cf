package view

import (
	"maps"
	"slices"

	"tidewater/internal/model/index"
	"tidewater/internal/model/record"
)

type DatasetEvent struct{ Dataset, Event string }

// SoughtEvents is true for the events that records are moved to, and false for those that they only leave.
type SoughtEvents map[DatasetEvent]bool

func EventsOfDatasets(events map[string][]string) SoughtEvents {
	sought := SoughtEvents{}
	for dataset, ids := range events {
		for _, id := range ids {
			sought[DatasetEvent{dataset, id}] = true
		}
	}
	return sought
}

// Filters returns those that find the records of the events that are moved to, and few of other data sets.
func (s SoughtEvents) Filters() (filters []index.Filter) {
	byName := map[bool][]DatasetEvent{}
	for e, isTarget := range s {
		if named := index.NameOfDataset(e.Dataset) != ""; isTarget {
			byName[named] = append(byName[named], e)
		}
	}
	for named, targets := range byName {
		for some := range slices.Chunk(targets, LookupKeys) {
			events, names := map[string]bool{}, map[string]bool{}
			for _, e := range some {
				if events[e.Event] = true; named {
					names[index.NameOfDataset(e.Dataset)] = true
				}
			}
			f := index.InAnyEvent(slices.Sorted(maps.Keys(events)))
			f.Dataset = slices.Sorted(maps.Keys(names))
			filters = append(filters, f)
		}
	}
	return filters
}

// EventFields name a record's event, that event's parent, and the list of those above. A field's index is its rank.
var EventFields = []string{"eventID", "parentEventID", index.HigherEventsField}

var EventName, ParentName, HigherName = record.NameOf(EventFields[0]), record.NameOf(EventFields[1]), record.NameOf(EventFields[2])

// IsEventField reports whether a field is one of EventFields.
func IsEventField(name record.Name) bool {
	return slices.Equal(name, EventName) || slices.Equal(name, ParentName) || slices.Equal(name, HigherName)
}
