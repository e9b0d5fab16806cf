package index

import (
	"slices"
	"strings"

	"github.com/tidwall/gjson"
)

// EventKeys returns the fields that place a record among events. An EventTree takes their values, as JSON.
func EventKeys() (keys []string) {
	for _, name := range slices.Concat(eventRanks, datasetFields) {
		keys = append(keys, name.String())
	}
	return keys
}

// An EventTree has the events that some records put under one.
type EventTree struct {
	top   string
	inner map[datasetEvent]bool
}

// A datasetEvent has its data set, as each may have a station "1".
type datasetEvent struct{ dataset, id string }

// NewEventTree returns the tree of an event, with nothing under it.
func NewEventTree(top string) *EventTree { return &EventTree{top, map[datasetEvent]bool{}} }

// readEvents returns what EventsOf does, and a text that is equal for the records of one data set.
func readEvents(values []string) (ids []string, dataset string) {
	ids = []string{gjson.Parse(values[0]).String(), gjson.Parse(values[1]).String()}
	for _, id := range gjson.Parse(gjson.Parse(values[2]).String()).Array() { // as membership.each reads it
		ids = append(ids, id.String())
	}
	return ids, strings.Join(values[len(eventRanks):], eventSeparator)
}

// Add takes a record that names the top event.
func (t *EventTree) Add(values []string) {
	ids, dataset := readEvents(values)
	for _, id := range ids[:max(slices.Index(ids, t.top), 0)] {
		if id != "" {
			t.inner[datasetEvent{dataset, id}] = true
		}
	}
}

// Inner lists the ids of the events under the top.
func (t *EventTree) Inner() (ids []string) {
	for e := range t.inner {
		ids = append(ids, e.id)
	}
	slices.Sort(ids)
	return slices.Compact(ids)
}

// Misses reports whether a record's parent event is under the top, though it names no event above that.
func (t *EventTree) Misses(values []string) (parent string, missed bool) {
	ids, dataset := readEvents(values)
	return ids[1], len(ids) == 2 && ids[0] != t.top && t.inner[datasetEvent{dataset, ids[1]}]
}
