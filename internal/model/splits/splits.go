// Package splits finds the events that one data set's records put under different parents.
//
// Each record has its own copy of the events above it, and records merge one by one. So no check at writing can keep an
// event whole, and a split is found when it is read. See journal/splits-are-found-by-reading.md.
package splits

import (
	"cmp"
	"maps"
	"slices"

	"github.com/tidwall/gjson"

	"tidewater/internal/model/index"
	"tidewater/internal/model/spelling"
	"tidewater/internal/model/unjudged"
)

// Fields are those that say where a record is: three for its data set, and three for its events.
var Fields = []string{"datasetID", "datasetKey", "datasetName", "eventID", "parentEventID", index.HigherEventsField}

const firstEventField = 3

// An Event is one of a data set, which may have no name.
type Event struct {
	Dataset string `json:"dataset,omitempty"`
	ID      string `json:"event"`
}

// A Place is an event as one record has it. Parent is empty at the top.
type Place struct {
	Event
	Parent, ParentField string
}

// PlacesOf returns a record's event and those above it, nearest first. value returns the JSON of a field, or "".
func PlacesOf(value func(field string) string) (places []Place) {
	var dataset string
	for _, field := range Fields[:firstEventField] {
		dataset = cmp.Or(dataset, textOf(gjson.Parse(value(field))))
	}
	for rank, field := range Fields[firstEventField:] {
		for _, item := range gjson.Parse(value(field)).Array() {
			id, last := textOf(item), len(places)-1
			if id == "" || last >= 0 && places[last].ID == id { // some publishers mark the top event as its own parent
				continue
			} else if last >= 0 {
				places[last].Parent, places[last].ParentField = id, field
			}
			places = append(places, Place{Event{dataset, id}, "", Fields[min(firstEventField+rank+1, len(Fields)-1)]})
		}
	}
	return places
}

func textOf(value gjson.Result) string { return spelling.Normal(value.String()) }

// A Census has the parents that records give each event.
type Census map[Event]map[string]bool

// Ask adds the events of some places, but not their parents.
func (c Census) Ask(places []Place) {
	for _, p := range places {
		if c[p.Event] == nil {
			c[p.Event] = map[string]bool{}
		}
	}
}

// Complete adds the parents that some places give the events which were asked for.
func (c Census) Complete(places []Place) {
	for _, p := range places {
		if parents := c[p.Event]; parents != nil {
			parents[p.Parent] = true
		}
	}
}

// Add does both.
func (c Census) Add(places []Place) {
	c.Ask(places)
	c.Complete(places)
}

// Events lists them by data set.
func (c Census) Events() map[string][]string {
	events := map[string][]string{}
	for e := range c {
		events[e.Dataset] = append(events[e.Dataset], e.ID)
	}
	return events
}

// A Split is an event with its parents. One of those is empty if some records give it none.
type Split struct {
	Event
	Parents []string `json:"parents"`
}

// Splits returns the events with several parents, in order.
func (c Census) Splits() (all []Split) {
	for e, parents := range c {
		if len(parents) > 1 {
			all = append(all, Split{e, slices.Sorted(maps.Keys(parents))})
		}
	}
	slices.SortFunc(all, func(a, b Split) int { return cmp.Or(cmp.Compare(a.Dataset, b.Dataset), cmp.Compare(a.ID, b.ID)) })
	return all
}

// Notes tells of some splits, if there are any.
func Notes(all []Split) []unjudged.Note {
	var n unjudged.Count
	for _, s := range all {
		n.Add(1, s.ID)
	}
	return n.Notes("split_event", "event", "may be split between parents, and a search by one parent finds only a part; "+
		"`tidewater flaws` lists the records. If they belong together, give them one parent")
}
