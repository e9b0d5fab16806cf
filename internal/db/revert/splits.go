package revert

import (
	"fmt"
	"slices"

	"tidewater/internal/model/record"
)

// A revert splits an event if it puts a record under a parent that the event no longer has, while others that belong with
// that record stay under another. Having the event's name proves nothing, as each station may have a haul 1. Records belong
// together if they were at one place before the target, or if they are now, at a place that has none of its earlier records.
// Separate commands that each gave a part of an event a new parent don't bar each other, or neither could be undone.

// A course is a record's places before the target, at the head, and after the revert.
type course struct{ was, is, will []place }

func courseOf(was, is, will record.State) course {
	return course{livePlaces(was), livePlaces(is), livePlaces(will)}
}

func livePlaces(s record.State) []place {
	if !s.Live() {
		return nil
	}
	return slices.DeleteFunc(placesOf(s), func(p place) bool { return p.event == "" })
}

func (c course) key() string { return fmt.Sprintf("%q", [][]place{c.was, c.is, c.will}) }

// gained returns the places to which the revert brings the record, the lowest first.
func (c course) gained() []place {
	return slices.DeleteFunc(slices.Clone(c.will), func(p place) bool { return slices.Contains(c.is, p) })
}

// name is equal for the places of all events that are called alike.
func (p place) name() place { return place{dataset: p.dataset, event: p.event} }

// A census is what the courses of some events' records say of their places.
type census struct {
	occupied map[place]bool // a record is there, and stays
	old      map[place]bool // one was there before the target, and will be
	joined   map[place]bool // one will be that is new to the event, or that the target brought

	// moved has the places, under other parents, at which records will be that were at a place before the target.
	moved map[place][]place

	// These go by name.
	unknown map[place]bool // a record that is out of reach may have moved
	doubted map[place]bool // one is taken for new, as its earlier state is out of reach
}

func newCensus() census {
	type set = map[place]bool
	return census{set{}, set{}, set{}, map[place][]place{}, set{}, set{}}
}

// namesake returns the one among some places that is called like p, and at which the record won't be.
func (c course) namesake(among []place, p place) (place, bool) {
	for _, other := range among {
		if other.name() == p.name() && !slices.Contains(c.will, other) {
			return other, true
		}
	}
	return place{}, false
}

// add counts a record, which the target may have edited.
func (n census) add(c course, inTarget bool) {
	for _, p := range c.will {
		if slices.Contains(c.is, p) {
			n.occupied[p] = true
		}
		if slices.Contains(c.was, p) {
			n.old[p] = true
			continue
		}
		from, moved := c.namesake(c.was, p)
		if moved && !slices.Contains(n.moved[from], p) {
			n.moved[from] = append(n.moved[from], p)
		}
		if !moved || inTarget {
			n.joined[p] = true
		}
	}
}

// vacant returns those of the places that a course gains at which no record is known to stay.
func (n census) vacant(c course) []place {
	return slices.DeleteFunc(c.gained(), func(p place) bool { return n.occupied[p] })
}

func (n census) splits(c course) bool {
	return slices.ContainsFunc(n.vacant(c), func(to place) bool {
		if from, found := c.namesake(c.is, to); found {
			// With no data set and no parent, those that have joined it may be of any survey.
			return from != from.name() && n.joined[from] && !n.old[from]
		}
		return slices.ContainsFunc(n.moved[to], func(p place) bool { return !n.old[p] })
	})
}

// maySplit is splits for a census that may lack records.
func (n census) maySplit(c course) bool {
	return n.splits(c) || slices.ContainsFunc(n.vacant(c), func(p place) bool { return n.unknown[p.name()] || n.doubted[p.name()] })
}
