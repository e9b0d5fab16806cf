package dwc

import (
	"slices"
	"strconv"
	"strings"
)

// inherit gives o the fields of an event that it lacks. A place, a date or a
// depth is taken whole or not at all: a sample's latitude with its cruise's
// longitude would be a place that nobody visited.
func inherit(o, from object, ancestor bool, read func(string) (int, error)) object {
	var has [groups]bool
	has[placeGroup] = o.has("decimalLatitude") || o.has("decimalLongitude")
	has[dateGroup] = o.has("eventDate") || !sameDate(o, from, read)
	has[depthGroup] = o.has("minimumDepthInMeters") || o.has("maximumDepthInMeters")
	taken := o.values()
	for _, f := range from {
		identifies := slices.Contains([]string{"eventID", "parentEventID", "eventType", "type"}, f.name)
		if f.name != idField && f.name != "id" && !(ancestor && identifies) && !has[groupOf(f.name)] && taken(f.name) == "" {
			o = append(o, f)
		}
	}
	return o
}

// sameDate reports whether an event's date agrees with as much of year, month and day as o has.
func sameDate(o, event object, read func(string) (int, error)) bool {
	date := event.text("eventDate")
	start, end, interval := strings.Cut(date, "/")
	for i, name := range []string{"year", "month", "day"} {
		own, err := read(o.text(name))
		if err != nil {
			continue
		}
		if n, err := read(event.text(name)); err == nil && n != own {
			return false
		}
		// A day is never traded for a date that is vaguer, such as a cruise's weeks.
		n, known := datePart(start, i)
		if known && n != own || date != "" && name == "day" && (!known || interval && !endsOnItsDay(start, end)) {
			return false
		}
	}
	return true
}

var calendarDate = lazyRegexp(`^(\d{4})(?:-?(\d\d)(?:-?(\d\d))?)?(?:\D|$)`)

// datePart returns the year (0), month (1) or day (2) that a date is written with.
func datePart(date string, i int) (n int, known bool) {
	parts := calendarDate().FindStringSubmatch(date)
	if parts == nil {
		return 0, false
	}
	n, err := strconv.Atoi(parts[1+i])
	return n, err == nil
}

// endsOnItsDay reports whether an interval that starts on a whole day ends on the same one.
func endsOnItsDay(start, end string) bool {
	day, _, _ := strings.Cut(strings.Replace(start, " ", "T", 1), "T")
	return strings.HasPrefix(end, day) || strings.Index(end, ":") == len("15")
}

const (
	noGroup = iota
	placeGroup
	dateGroup
	depthGroup
	groups
)

func groupOf(name string) int {
	switch name {
	case "decimalLatitude", "decimalLongitude", "coordinateUncertaintyInMeters", "coordinatePrecision", "footprintWKT",
		"verbatimCoordinates", "verbatimLatitude", "verbatimLongitude":
		return placeGroup
	case "eventDate", "eventTime", "year", "month", "day", "startDayOfYear", "endDayOfYear", "verbatimEventDate":
		return dateGroup
	case "minimumDepthInMeters", "maximumDepthInMeters", "verbatimDepth":
		return depthGroup
	}
	return noGroup
}
