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

	duringPrefix = "_during="
)

// During returns the condition that a record may be of a time from one instant up to another, of which either may be
// empty: its eventDate overlaps that time, or it has no date that can be understood.
func During(from, to string) string { return duringPrefix + from + "/" + to }

// parseDerived returns the test for one of those conditions, and nil for any other.
func parseDerived(text string) (func(record.State) bool, error) {
	switch text {
	case OnlyPresences, OnlyAbsences:
		return func(s record.State) bool { return IsAbsence(s) == (text == OnlyAbsences) }, nil
	case OnlyPlaced, OnlyUnplaced:
		return func(s record.State) bool { return isPlaced(s) == (text == OnlyPlaced) }, nil
	}
	if bounds, ok := strings.CutPrefix(text, duringPrefix); ok {
		return parseDuring(bounds)
	}
	return nil, nil
}

func isPlaced(s record.State) bool {
	_, longitude, latitude, _ := s.Indexed()
	_, ok := readPosition(longitude, latitude)
	return ok
}

func parseDuring(bounds string) (func(record.State) bool, error) {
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
	return func(s record.State) bool {
		var scratch textBuffer
		_, _, _, date := s.Indexed()
		p, dated := readPeriod(date, &scratch)
		return !dated || p.overlaps(from, to)
	}, nil
}
