package index

import (
	"cmp"
	"strings"

	"tidewater/internal/base/op"
	"tidewater/internal/model/record"
)

// These conditions ask about what follows from a record's fields. Their names start with _, as no field's does.
const (
	OnlyPresences = "_absent=false" // something was found
	OnlyAbsences  = "_absent=true"  // something was looked for, and not found
	OnlyPlaced    = "_placed=true"  // the record has a position that an area could match
	OnlyUnplaced  = "_placed=false"
	OnlyUnnamed   = "_named=false" // it has no scientificName that the species index could list

	duringPrefix = "_during="
)

// During returns the condition that a record may be of a time from one instant up to another, of which either may be
// empty: its eventDate overlaps that time, or it has no date that can be understood.
func During(from, to string) string { return duringPrefix + from + "/" + to }

// A derived is one of those conditions.
type derived struct {
	holds func(record.State) bool
	facet Facet
}

// parseDerived returns nil for any other condition.
func parseDerived(text string) (*derived, error) {
	test := func(of func(record.State) bool, want bool) (*derived, error) {
		holds := func(s record.State) bool { return s.Live() && of(s) == want }
		return &derived{holds, testFacet(text, holds)}, nil
	}
	switch text {
	case OnlyPresences, OnlyAbsences:
		return test(IsAbsence, text == OnlyAbsences)
	case OnlyPlaced, OnlyUnplaced:
		return test(isPlaced, text == OnlyPlaced)
	case OnlyUnnamed:
		return test(IsNamed, false)
	}
	if bounds, ok := strings.CutPrefix(text, duringPrefix); ok {
		return parseDuring(bounds)
	} else if field, ok := strings.CutPrefix(text, missingPrefix); ok {
		return parseMissing(field)
	} else if parts := depthCondition.FindStringSubmatch(text); parts != nil {
		return parseDepth(parts[1], parts[2])
	}
	return nil, nil
}

// IsNamed reports whether a live record is in the species index.
func IsNamed(s record.State) bool { return s.Lookup(nameField).Quoted }

var nameField = record.NameOf("scientificName")

func isPlaced(s record.State) bool {
	_, longitude, latitude, _ := s.Indexed()
	_, ok := readPosition(longitude, latitude)
	return ok
}

func parseDuring(bounds string) (*derived, error) {
	first, end, ok := strings.Cut(bounds, "/")
	if !ok {
		return nil, op.BadInput("where %q: give a start and an end, such as 2020-02/2020-03, and leave out one that is open", duringPrefix+bounds)
	}
	from, err := filterInstant("the start", first)
	to, errTo := filterInstant("the end", end)
	if err = cmp.Or(err, errTo); err != nil {
		return nil, err
	}
	if from != nil && to != nil && from.compare(*to) >= 0 {
		return nil, op.BadInput("the time from %s to %s is empty; give the earlier one first", first, end)
	}
	return &derived{func(s record.State) bool {
		var scratch textBuffer
		_, _, _, date := s.Indexed()
		p, dated := readPeriod(date, &scratch)
		return !dated || p.overlaps(from, to)
	}, periodFacet(from, to)}, nil
}
