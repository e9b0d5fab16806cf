package dwc

import (
	"slices"
	"strings"

	"tidewater/internal/model/datum"
)

// A place, a date and a depth each travel whole, from an event to its records and back: a sample's latitude with its
// cruise's longitude would be a place that nobody visited. See journal/whole-places-and-owners.md.
const (
	noGroup = iota
	placeGroup
	dateGroup
	depthGroup
	groups
)

// A groupRole is what a field does in its group.
type groupRole int

const (
	qualifies groupRole = iota // it says more of the value, and is none by itself
	restates                   // it has the value in another form
	states
)

const uncertaintyField = "coordinateUncertaintyInMeters"

// statedBy has the fields that state each group.
var statedBy = [groups][]string{
	placeGroup: {"decimalLatitude", "decimalLongitude"},
	dateGroup:  {"eventDate"},
	depthGroup: {"minimumDepthInMeters", "maximumDepthInMeters"},
}

func groupOf(name string) (group int, _ groupRole) {
	switch name {
	case "decimalLatitude", "decimalLongitude":
		return placeGroup, states
	case "footprintWKT", "verbatimCoordinates", "verbatimLatitude", "verbatimLongitude":
		return placeGroup, restates
	case datum.Field, uncertaintyField, "coordinatePrecision", "pointRadiusSpatialFit", "footprintSRS", "footprintSpatialFit",
		"verbatimSRS", "verbatimCoordinateSystem":
		return placeGroup, qualifies
	case "eventDate":
		return dateGroup, states
	case "year", "month", "day", "startDayOfYear", "endDayOfYear", "verbatimEventDate":
		return dateGroup, restates
	case "eventTime":
		return dateGroup, qualifies
	case "minimumDepthInMeters", "maximumDepthInMeters":
		return depthGroup, states
	case "verbatimDepth":
		return depthGroup, restates
	}
	return noGroup, qualifies
}

func (o object) states(group int) bool { return slices.ContainsFunc(statedBy[group], o.has) }

// tells reports whether o has a group's value in any form.
func (o object) tells(group int) bool {
	return slices.ContainsFunc(o, func(f field) bool { g, r := groupOf(f.name); return g == group && r != qualifies })
}

// sameValue reports whether two objects agree in a field, as 55.5 and 55.50 do.
func sameValue(a, b object, name string) bool {
	if a.text(name) == b.text(name) {
		return true
	} else if name == datum.Field {
		return strings.EqualFold(a.text(name), b.text(name)) || !datum.IsOther(a.text(name)) && !datum.IsOther(b.text(name))
	}
	m, isNumber := a.number(name)
	n, ok := b.number(name)
	return isNumber && ok && m == n
}

// withoutWholes removes the fields that are stale, and with one that states a group or names its datum, all the group.
func (o object) withoutWholes(isStale func(name string) bool) object {
	var stale [groups]bool
	for g, names := range statedBy {
		stale[g] = o.states(g) && (slices.ContainsFunc(names, isStale) || g == placeGroup && isStale(datum.Field))
	}
	return slices.DeleteFunc(slices.Clone(o), func(f field) bool { g, _ := groupOf(f.name); return stale[g] || isStale(f.name) })
}
