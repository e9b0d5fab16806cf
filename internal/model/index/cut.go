package index

import (
	"slices"

	"tidewater/internal/model/record"
)

// The entries of a record that merges have made huge have only its first fields. Whoever needs a later one has to look
// the record up.

// MayBeCut reports whether a state may lack fields for want of room.
func MayBeCut(s record.State) bool { return len(s) >= record.MaxShown-2*record.MaxSize }

// LastField returns the name of the last field that a state has.
func LastField(s record.State) (last record.Name) {
	_, shown := s.Cut()
	for it := record.Iterate(shown); it.Next(); {
		last = it.Name
	}
	return last
}

// MayLack reports whether a field may be among those that a state had no room for.
func MayLack(s record.State, field record.Name) bool {
	return MayBeCut(s) && field.Compare(LastField(s)) > 0
}

// MayMatch is Match, but takes each condition on such a field to hold.
func (m *Matcher) MayMatch(id []byte, s record.State) bool { return m.asFarAs(s).Match(id, s) }

// MatchesAsCut reports whether a state matches, whatever fields it had no room for.
func (m *Matcher) MatchesAsCut(id []byte, s record.State) bool {
	return m.Match(id, s) && !(MayBeCut(s) && slices.ContainsFunc(m.derived, (*derived).isOfMissing))
}

// asFarAs returns m without those conditions.
func (m *Matcher) asFarAs(s record.State) *Matcher {
	if !MayBeCut(s) {
		return m
	}
	rest := *m
	rest.conditions = slices.DeleteFunc(slices.Clone(m.conditions), func(c condition) bool {
		return !c.ofID && (MayLack(s, c.field) || (c.listed || c.IsMeasured()) && c.Own(s).IsNull())
	})
	rest.memberships = slices.DeleteFunc(slices.Clone(m.memberships), func(c membership) bool { return MayLack(s, c.fields[len(c.fields)-1]) })
	if _, _, hasDepth := readDepths(s); !hasDepth && MayLack(s, depthNames[2]) {
		rest.minDepth, rest.maxDepth = nil, nil
		rest.derived = slices.DeleteFunc(slices.Clone(m.derived), func(d *derived) bool { return d.facet.Name == depthFacetName })
	}
	return &rest
}
