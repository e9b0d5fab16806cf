package object

import (
	"slices"
	"strings"

	"tidewater/internal/model/datum"
)

// A place, a date and a depth each travel whole, from an event to its records and back: a sample's latitude with its
// cruise's longitude would be a place that nobody visited. See journal/whole-places-and-owners.md.
const (
	NoGroup = iota
	PlaceGroup
	DateGroup
	DepthGroup
	Groups
)

// A groupRole is what a field does in its group.
type groupRole int

const (
	Qualifies groupRole = iota // it says more of the value, and is none by itself
	restates                   // it has the value in another form
	States
)

const UncertaintyField = "coordinateUncertaintyInMeters"

// StatedBy has the fields that state each group.
var StatedBy = [Groups][]string{
	PlaceGroup: {"decimalLatitude", "decimalLongitude"},
	DateGroup:  {"eventDate"},
	DepthGroup: {"minimumDepthInMeters", "maximumDepthInMeters"},
}

func GroupOf(name string) (group int, _ groupRole) {
	switch name {
	case "decimalLatitude", "decimalLongitude":
		return PlaceGroup, States
	case "footprintWKT", "verbatimCoordinates", "verbatimLatitude", "verbatimLongitude":
		return PlaceGroup, restates
	case datum.Field, UncertaintyField, "coordinatePrecision", "pointRadiusSpatialFit", "footprintSRS", "footprintSpatialFit",
		"verbatimSRS", "verbatimCoordinateSystem":
		return PlaceGroup, Qualifies
	case "eventDate":
		return DateGroup, States
	case "year", "month", "day", "startDayOfYear", "endDayOfYear", "verbatimEventDate":
		return DateGroup, restates
	case "eventTime":
		return DateGroup, Qualifies
	case "minimumDepthInMeters", "maximumDepthInMeters":
		return DepthGroup, States
	case "verbatimDepth":
		return DepthGroup, restates
	}
	return NoGroup, Qualifies
}

func (o Object) States(group int) bool { return slices.ContainsFunc(StatedBy[group], o.Has) }

// Tells reports whether o has a group's value in any form.
func (o Object) Tells(group int) bool {
	return slices.ContainsFunc(o, func(f Field) bool { g, r := GroupOf(f.Name); return g == group && r != Qualifies })
}

// SameValue reports whether two objects agree in a field, as 55.5 and 55.50 do.
func SameValue(a, b Object, name string) bool {
	if a.Text(name) == b.Text(name) {
		return true
	} else if name == datum.Field {
		return strings.EqualFold(a.Text(name), b.Text(name)) || !datum.IsOther(a.Text(name)) && !datum.IsOther(b.Text(name))
	}
	m, isNumber := a.Number(name)
	n, ok := b.Number(name)
	return isNumber && ok && m == n
}

// WithoutWholes removes the fields that are stale, and with one that states a group or names its datum, all the group.
func (o Object) WithoutWholes(isStale func(name string) bool) Object {
	var stale [Groups]bool
	for g, names := range StatedBy {
		stale[g] = o.States(g) && (slices.ContainsFunc(names, isStale) || g == PlaceGroup && isStale(datum.Field))
	}
	return slices.DeleteFunc(slices.Clone(o), func(f Field) bool { g, _ := GroupOf(f.Name); return stale[g] || isStale(f.Name) })
}
