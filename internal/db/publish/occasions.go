package publish

import (
	"bytes"
	"cmp"
	"slices"
	"sort"

	"tidewater/internal/model/record"
)

// A record gives away the place of a hidden one if they share an occasion. A hidden record has these:
//
//   - its event, with all that lies under that;
//   - the records of the events above its own, but not of the others under those, or one skate would blur a whole cruise;
//   - its position, within its parent event, as the samples of a station inherit one;
//   - its place on its day, as a haul may have no id, or several.
//
// Every record of its event has the last two as well, as it may have no position of its own. And a record that is at such a
// place takes its own event with it, whose other records may have that in words. There it ends.

// A mark is what the rules ask of a record, or of those of an occasion.
type mark struct {
	cell int32   // in microdegrees; 0 stands for exact
	sets ruleSet // the rules of its data sets
}

// A link is one that some record states between two events.
type link struct{ from, to key }

// occasions finds the records that share an occasion with hidden ones. All records are passed to each of addLinks and
// markEvents, markPlaces and markNeighbours in turn, with a call of spread after the first and the last.
type occasions struct {
	sets     *ruleSets
	marks    map[key]mark
	up, down []link // sorted by spread
	sorted   int    // how many links there were when they were last compacted
	fresh    []link // events with new marks, each after its kind

	shelves map[key]shelf // nil unless some record has a shape
}

func newOccasions(sets *ruleSets) *occasions { return &occasions{sets: sets, marks: map[key]mark{}} }

func (o *occasions) join(a, b mark) mark {
	return mark{max(a.cell, b.cell), o.sets.union(a.sets, b.sets)}
}

// add reports whether a key's mark has grown.
func (o *occasions) add(at key, m mark) bool {
	was, known := o.marks[at]
	if m = o.join(was, m); known && m == was {
		return false
	}
	o.marks[at] = m
	return true
}

func (o *occasions) ofEvent(kind byte, event key) mark { return o.marks[keyOf(kind, event, 0)] }

func (o *occasions) markEvent(kind byte, event key, m mark) {
	if m != (mark{}) && o.add(keyOf(kind, event, 0), m) {
		o.fresh = append(o.fresh, link{key(kind), event})
	}
}

func sortLinks(links []link) []link {
	slices.SortFunc(links, func(a, b link) int { return cmp.Or(cmp.Compare(a.from, b.from), cmp.Compare(a.to, b.to)) })
	return slices.Compact(links)
}

func linksFrom(links []link, event key) []link {
	links = links[sort.Search(len(links), func(i int) bool { return links[i].from >= event }):]
	return links[:sort.Search(len(links), func(i int) bool { return links[i].from > event })]
}

func (o *occasions) addLinks(events []key) {
	for i := 1; i < len(events); i++ {
		o.up = append(o.up, link{events[i-1], events[i]})
	}
	if len(o.up) > 2*o.sorted+1<<16 { // most records repeat the links of others
		o.up = sortLinks(o.up)
		o.sorted = len(o.up)
	}
}

// markEvents marks those of a record that the rules hide for its own sake.
func (o *occasions) markEvents(events []key, own mark) {
	for i := 0; i < len(events) && own != (mark{}); i++ {
		if i > 0 {
			o.add(keyOf(eventLink, events[i-1], events[i]), mark{})
		} else {
			o.markEvent(underEvent, events[0], own)
		}
		o.markEvent(aboveEvent, events[i], own)
	}
}

// spread carries the new marks of events along all links. What lies under an event above a data set's is among that.
func (o *occasions) spread() {
	if o.down == nil && len(o.fresh) > 0 {
		o.up, o.down = sortLinks(o.up), []link{}
		for _, l := range o.up {
			o.down = append(o.down, link{l.to, l.from})
		}
		o.down = sortLinks(o.down)
	}
	for len(o.fresh) > 0 {
		last := o.fresh[len(o.fresh)-1]
		o.fresh = o.fresh[:len(o.fresh)-1]
		kind, links := byte(last.from), o.down
		m := o.ofEvent(kind, last.to)
		if kind == aboveEvent {
			links = o.up
			o.markEvent(amongEvent, last.to, mark{sets: m.sets})
		}
		for _, l := range linksFrom(links, last.to) {
			o.markEvent(kind, l.to, m)
		}
	}
}

// markPlaces marks those of a record that is hidden, or is in or under the event of one. One that names its data set
// claims its event for that.
func (o *occasions) markPlaces(w whereabouts, own mark, named bool) {
	var parents []key
	if len(w.events) > 0 {
		own = o.join(own, o.ofEvent(underEvent, w.events[0]))
		for _, l := range linksFrom(o.up, w.events[0]) {
			parents = append(parents, l.to)
		}
		if named && o.ofEvent(amongEvent, w.events[0]).sets != 0 {
			o.add(keyOf(claimedEvent, w.events[0], 0), mark{})
		}
	}
	if own == (mark{}) {
		return
	}
	o.markPlace(w, own, parents)
}

func (o *occasions) markPlace(w whereabouts, m mark, parents []key) {
	w.eachPlace(true, func(at key) { o.add(at, m) })
	for _, parent := range parents {
		for _, p := range w.points {
			o.add(keyOf(inParent, p, parent), m)
		}
	}
	if o.shelves == nil {
		o.add(keyOf(withoutShapes, 0, 0), mark{})
		return
	}
	w.eachShelf(true, parents, func(at key, s spot) {
		if o.add(at, mark{}) {
			o.shelves[at] = shelf{}
		}
		o.shelves[at][s] = o.join(o.shelves[at][s], m)
	})
}

// noteShape must be passed every record before any place is marked.
func (o *occasions) noteShape(s record.State) {
	if o.shelves == nil && bytes.ContainsRune(s.Lookup(footprintField).Bytes, ',') {
		o.shelves = map[key]shelf{}
	}
}

// markNeighbours marks the event of a record that is at a marked place.
func (o *occasions) markNeighbours(w whereabouts) {
	if len(w.events) > 0 {
		if m, under := o.byPlace(w), o.ofEvent(underEvent, w.events[0]); o.join(m, under) != under {
			o.markEvent(besideEvent, w.events[0], m)
		}
	}
}

func (o *occasions) byPlace(w whereabouts) (m mark) {
	w.eachPlace(false, func(at key) { m = o.join(m, o.marks[at]) })
	if len(o.shelves) > 0 {
		w.eachShelf(false, w.events, func(at key, own spot) {
			for s, theirs := range o.shelves[at] {
				if s.first <= own.last && own.first <= s.last && s.meets(own.stretch) {
					m = o.join(m, theirs)
				}
			}
		})
	}
	for _, p := range w.points {
		if most, marked := o.marks[keyOf(hasAny, p, 0)]; marked && len(w.events) > 0 && o.join(m, most) != m {
			for _, event := range o.ancestry(w.events) {
				m = o.join(m, o.marks[keyOf(inParent, p, event)])
			}
		}
	}
	return m
}

// mostAncestors is more levels than events have. It ends a circle of links.
const mostAncestors = 64

// ancestry returns some events, and those above them.
func (o *occasions) ancestry(events []key) []key {
	events = slices.Clone(events)
	for i := 0; i < min(len(events), mostAncestors); i++ {
		o.add(keyOf(nearEvent, events[i], 0), mark{}) // a new link from it would count
		for _, l := range linksFrom(o.up, events[i]) {
			if len(events) < mostAncestors && !slices.Contains(events, l.to) {
				events = append(events, l.to)
			}
		}
	}
	return events
}

// shared returns what a record's occasions ask of it. Its sets count only if it names no data set itself.
func (o *occasions) shared(w whereabouts) mark {
	m, claimed := o.byPlace(w), false
	for _, event := range w.events {
		m = o.join(m, o.join(o.ofEvent(underEvent, event), o.ofEvent(besideEvent, event)))
		_, isClaimed := o.marks[keyOf(claimedEvent, event, 0)]
		claimed = claimed || isClaimed
	}
	if len(w.events) > 0 {
		if m = o.join(m, o.ofEvent(aboveEvent, w.events[0])); !claimed {
			m = o.join(m, o.ofEvent(amongEvent, w.events[0]))
		}
	}
	return m
}

// isApart reports, given a test of the keys that have marks, whether a record gets no mark and changes none.
func (w whereabouts) isApart(has func(key) bool) bool {
	touches := len(w.shape) > 0 && has(keyOf(withoutShapes, 0, 0))
	w.eachShelf(false, w.events, func(at key, _ spot) { touches = touches || has(at) })
	w.eachPlace(false, func(at key) { touches = touches || has(at) })
	for _, p := range w.points {
		touches = touches || has(keyOf(hasAny, p, 0))
	}
	for i, event := range w.events {
		is := func(kind byte) bool { return has(keyOf(kind, event, 0)) }
		leadsOn := i+1 < len(w.events) && !has(keyOf(eventLink, event, w.events[i+1]))
		touches = touches || is(underEvent) || is(besideEvent) || is(amongEvent) || is(aboveEvent) && (i == 0 || leadsOn) || is(nearEvent) && leadsOn ||
			is(tellingEvent)
	}
	return !touches
}
