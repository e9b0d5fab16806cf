package index

import (
	"bytes"
	"encoding/json"
	"maps"
	"slices"
	"strings"

	"tidewater/internal/model/record"
)

// Selective reports whether a filter may leave out most of the records that its keys select.
func (f Filter) Selective() bool {
	if slices.ContainsFunc(f.Where, func(c string) bool { return strings.HasPrefix(c, record.IDField+"=") }) {
		return false
	}
	return len(f.Taxon)+len(f.Dataset) > 0 || f.Event+f.MinDepth+f.MaxDepth != "" ||
		slices.ContainsFunc(f.Where, func(c string) bool { return c != OnlyPresences && c != OnlyPlaced && !isOfArea(c) })
}

// HasScope reports whether a filter has a part that selects keys.
func (f Filter) HasScope() bool {
	return len(f.Species) > 0 || f.BBox+f.From+f.To+f.IDFrom+f.IDTo != "" || f.WKT != ""
}

// Within reports whether it can be shown that every match of f is one of wider, where f's taxa may be
// synonyms or not. Doubtful words of their taxa count as names.
func (f Filter) Within(wider Filter, synonyms bool) bool {
	m, err := Compile(f)
	w, errWider := Compile(wider)
	return err == nil && errWider == nil &&
		(isAmong(f.datasets(), wider.datasets()) || isAmong(m.required(datasetFields), wider.datasets())) &&
		(eventsWithin(f.events(), wider.events()) || eventsWithin(m.required(eventRanks[:2]), wider.events())) &&
		isAmong(slices.Collect(maps.Keys(m.species)), slices.Collect(maps.Keys(w.species))) && (wider.WKT == "" || f.WKT == wider.WKT) &&
		all(wider.Where, func(c string) bool { return c == OnWGS84 || slices.Contains(f.Where, c) || m.implies(c) }) &&
		(w.box == nil || m.box != nil && m.box.within(w.box)) && m.boundsWithin(w) && m.taxaWithin(w, synonyms)
}

func all[T any](list []T, holds func(T) bool) bool {
	return !slices.ContainsFunc(list, func(v T) bool { return !holds(v) })
}

// isAmong compares two lists of choices. An empty one allows anything.
func isAmong(some, more []string) bool {
	more = slices.Sorted(slices.Values(more))
	return len(more) == 0 || len(some) > 0 && all(some, func(s string) bool { _, found := slices.BinarySearch(more, s); return found })
}

// required returns a list of one text that m's conditions require of one of some fields, or nil.
func (m *Matcher) required(fields []record.Name) []string {
	for _, c := range m.conditions {
		if c.operator == "=" && c.number == nil && slices.ContainsFunc(fields, func(f record.Name) bool { return bytes.Equal(f, c.field) }) {
			return []string{string(c.text)}
		}
	}
	return nil
}

// implies reports whether one of m's conditions leaves no value that fails another.
func (m *Matcher) implies(text string) bool {
	w, err := parseCondition(text)
	return err == nil && slices.ContainsFunc(m.conditions, func(c condition) bool {
		switch {
		case !bytes.Equal(c.field, w.field), c.anyDate && !w.anyDate:
			return false
		case c.operator == "=":
			return w.saysOfValue(&c, true)
		case w.operator == "!=":
			return c.saysOfValue(&w, false)
		}
		return c.orders() && c.operator[0] == w.operator[0] && c.boundsWithin(&w)
	})
}

// saysOfValue reports whether c has some verdict on all that equals the value of another condition.
func (c *condition) saysOfValue(of *condition, verdict bool) bool {
	if _, isNumber := parseDecimal(c.text); of.number != nil && c.number == nil && (isNumber || c.date != nil) {
		return false // c tells 2020 from 2020.0
	}
	if of.date != nil && (c.date == nil || c.number != nil) {
		return false // c tells one spelling of an instant from another
	}
	onlyString := of.number == nil && !json.Valid(of.text)
	return c.holdsOf(of.text, true) == verdict && (onlyString || c.holdsOf(of.text, false) == verdict)
}

// boundsWithin compares two bounds on the same side.
func (c *condition) boundsWithin(w *condition) bool {
	within := func(order int) bool { return w.allows(order) || order == 0 && !c.allows(0) }
	switch {
	case (c.number == nil) != (w.number == nil), c.number != nil && !within(c.number.compare(w.number)):
		return false
	case c.date != nil && !w.anyDate:
		return w.date != nil && within(c.date.compare(*w.date))
	}
	return c.number != nil || w.date == nil && within(bytes.Compare(c.text, w.text))
}

func (b *box) within(w *box) bool {
	if b.south.compare(&w.south) < 0 || b.north.compare(&w.north) > 0 {
		return false
	}
	west, east := b.west.compare(&w.west) >= 0, b.east.compare(&w.east) <= 0
	if b.wraps == w.wraps {
		return west && east
	}
	return w.wraps && (west || east)
}

func (m *Matcher) boundsWithin(w *Matcher) bool {
	return (w.from == nil || m.from != nil && m.from.compare(*w.from) >= 0) &&
		(w.to == nil || m.to != nil && m.to.compare(*w.to) <= 0) &&
		(w.minDepth == nil || m.minDepth != nil && m.minDepth.compare(w.minDepth) >= 0) &&
		(w.maxDepth == nil || m.maxDepth != nil && m.maxDepth.compare(w.maxDepth) <= 0) &&
		bytes.Compare(m.scope.idFrom, w.scope.idFrom) >= 0 &&
		(w.scope.idTo == nil || m.scope.idTo != nil && bytes.Compare(m.scope.idTo, w.scope.idTo) <= 0)
}

// taxaWithin takes a species to lie in its genus only if it is no synonym.
func (m *Matcher) taxaWithin(w *Matcher, synonyms bool) bool {
	bySpecies := len(m.species) > 0
	for name := range m.species {
		bySpecies = bySpecies && w.isInTaxa([]byte(strings.TrimSpace(name)))
	}
	return len(w.taxa) == 0 || bySpecies || len(m.taxa) > 0 && (m.statedOnly || !w.statedOnly) && all(m.taxa, func(t taxon) bool {
		return slices.ContainsFunc(w.taxaLike([]byte(t[0])), func(above taxon) bool {
			return (len(t) == len(above) || len(t) > len(above) && (!synonyms || m.statedOnly)) && slices.EqualFunc(t[:len(above)], above, sameWord)
		})
	})
}
