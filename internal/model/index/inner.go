package index

import (
	"bytes"
	"maps"
	"slices"
	"strings"

	"tidewater/internal/model/record"
	"tidewater/internal/model/spelling"
)

// An Inner collects the taxa and events that records show to lie under those of a filter.
type Inner struct {
	filter  Filter
	matcher *Matcher
	// below and above have the names at lower and at higher ranks than a record's name of one of the filter's taxa.
	below, above, events map[string]bool
}

// NewInner returns one that has seen no record.
func NewInner(f Filter) (*Inner, error) {
	m, err := Compile(f)
	return &Inner{f, m, map[string]bool{}, map[string]bool{}, map[string]bool{}}, err
}

// Add notes what one record shows.
func (in *Inner) Add(s record.State) {
	if len(in.filter.Taxon) > 0 {
		in.addTaxa(s)
	}
	if i := slices.IndexFunc(in.matcher.memberships, func(c membership) bool { return c.kind == eventKind }); i >= 0 {
		in.addEvents(s, in.matcher.memberships[i].wanted)
	}
}

func (in *Inner) addTaxa(s record.State) {
	names := lineage(s, taxonRanks)
	at := slices.IndexFunc(names, func(name []byte) bool { return in.matcher.isInTaxa(bytes.TrimSpace(name)) })
	if at >= 0 {
		addAll(in.below, names[:at])
		addAll(in.above, names[at+1:])
	}
}

func (in *Inner) addEvents(s record.State, wanted map[string]bool) {
	ids := lineage(s, eventRanks)
	addAll(in.events, ids[:max(slices.IndexFunc(ids, func(id []byte) bool { return wanted[spelling.Normal(string(id))] }), 0)])
}

// lineage returns a record's values of some fields, in their order.
func lineage(s record.State, ranks []record.Name) (values [][]byte) {
	for i := range ranks {
		membership{fields: ranks[i : i+1]}.each(s, func(value []byte) { values = append(values, value) })
	}
	return values
}

func addAll(set map[string]bool, values [][]byte) {
	for _, v := range values {
		if len(v) > 0 && !set[string(v)] {
			set[string(v)] = true
		}
	}
}

// TaxonKeys returns the keys of the filter's own taxa.
func (in *Inner) TaxonKeys() []string { return in.matcher.TaxonKeys() }

// Filter returns the filter with all that was found as further choices, and with the taxa that have some keys.
func (in *Inner) Filter(keys []string) Filter {
	above := firstWords(in.above)
	keys = append(slices.DeleteFunc(firstWords(in.below), func(key string) bool {
		_, found := slices.BinarySearch(above, key)
		return found
	}), keys...)
	slices.Sort(keys)
	f := in.filter
	f.Taxon = slices.Concat(f.Taxon, slices.DeleteFunc(slices.Compact(keys), func(key string) bool { return TaxonKey(key) == "" }))
	f.Event = strings.Join(append([]string{f.Event}, slices.Sorted(maps.Keys(in.events))...), eventSeparator)
	return f
}

// firstWords returns, in order, the keys of the genera or higher taxa with which some names begin.
func firstWords(names map[string]bool) (words []string) {
	for name := range names {
		if keys := NameKeys(name); len(keys) > 0 {
			words = append(words, keys[len(keys)-1])
		}
	}
	slices.Sort(words)
	return words
}

// anyDateMark, a noncharacter, follows a bound that also holds of every date.
const anyDateMark = "\U0010FFFF"

// WithDates widens each bound on a number that has years within it, so that any date meets it too. A bound such as
// n>=1000 is also one on dates, so only then does it lie within n>=50.
func (f Filter) WithDates() Filter {
	f.Where = slices.Clone(f.Where)
	for i, text := range f.Where {
		c, err := parseCondition(text + anyDateMark)
		if err == nil && c.anyDate && (c.holdsOf([]byte("1000"), false) || c.holdsOf([]byte("9999"), false)) {
			f.Where[i] += anyDateMark
		}
	}
	return f
}
