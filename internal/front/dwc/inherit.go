package dwc

import (
	"cmp"
	"slices"
	"strconv"
	"strings"

	"tidewater/internal/model/datum"
)

// inherit gives o the fields of an event that it lacks. It takes those of a group only if that mixes no two places,
// dates or depths.
func inherit(o, from object, ancestor bool) object {
	takes := [groups]bool{noGroup: true}
	for g := placeGroup; g < groups; g++ {
		takes[g] = sharesGroup(o, from, g)
	}
	taken := o.values()
	for _, f := range from {
		g, _ := groupOf(f.name)
		// A datum without coordinates is that of all those below it, and WGS 84 is assumed of any that name none.
		assumed := f.name == datum.Field && (!from.states(placeGroup) || !datum.IsOther(plain(f.value)))
		if handsDown(f.name, ancestor) && (takes[g] || assumed) && taken(f.name) == "" {
			o = append(o, f)
		}
	}
	return o
}

// handsDown is false for the fields that identify a record, or an event above its own.
func handsDown(name string, ancestor bool) bool {
	return name != idField && name != "id" && name != eventRecordField &&
		!(ancestor && slices.Contains([]string{"eventID", "parentEventID", "eventType", "type"}, name))
}

// sharesGroup reports whether o has no value of its own in a group, or repeats its event's, or that has none.
func sharesGroup(o, event object, group int) bool {
	switch {
	case group == dateGroup:
		return sharesDate(o, event)
	case !o.states(group) || !event.tells(group):
		return true
	case group == placeGroup && o.has(datum.Field) && event.has(datum.Field) && !sameValue(o, event, datum.Field):
		return false
	}
	return !slices.ContainsFunc(statedBy[group], func(name string) bool { return o.has(name) && !sameValue(o, event, name) })
}

func sharesDate(o, event object) bool {
	own := o.text("eventDate")
	if own == "" {
		return sameDate(o, event, wholeNumber)
	} else if !event.tells(dateGroup) {
		return !strings.Contains(own, ":")
	}
	date := cmp.Or(event.text("eventDate"), dateFromParts(event, wholeNumber))
	start, end, interval := strings.Cut(date, "/")
	return date == own || strings.HasPrefix(strings.Replace(start, " ", "T", 1), own+"T") && (!interval || endsOnItsDay(start, end))
}

// inheritFrom is inherit for a row and all its events. Coordinates come on their own datum, and are never more certain
// than their event says, whatever the row had without them.
func (r *row) inheritFrom(lineage []event, sum *Summary) {
	var loose object
	for _, name := range []string{datum.Field, uncertaintyField} {
		if value := r.fields.get(name); value != "" && !r.fields.states(placeGroup) {
			loose, r.fields = append(loose, field{name, value}), r.fields.without(name)
		}
	}
	for generation, e := range lineage {
		r.fields = inherit(r.fields, e.fields, generation > 0)
	}
	for _, f := range loose {
		own, isNumber := loose.number(f.name)
		events, _ := r.fields.number(f.name)
		wrong := f.name == datum.Field && !sameValue(loose, r.fields, f.name) || f.name == uncertaintyField && isNumber && own < events
		if wrong && r.fields.has(f.name) && r.fields.states(placeGroup) {
			sum.noteRead(overruled, r.at, f.name, plain(f.value), r.fields.get(f.name))
		} else {
			r.fields = r.fields.set(f.name, f.value)
		}
	}
	for _, e := range lineage {
		if name := e.fields.text(datum.Field); name != "" && !r.fields.has(datum.Field) {
			sum.noteAt(datumNotInherited, r.at, datum.Field, name)
			break
		}
	}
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

// redundant returns the fields that an event could leave out, as it would inherit the same. It must have those in kept.
func redundant(event, above object, kept map[string]bool) object {
	handed := above.values()
	var own [groups]bool
	for _, f := range event {
		if g, _ := groupOf(f.name); g != noGroup && (kept[f.name] || handed(f.name) != f.value) {
			own[g] = true
		}
	}
	return slices.DeleteFunc(slices.Clone(event), func(f field) bool {
		g, _ := groupOf(f.name)
		return own[g] || kept[f.name] || handed(f.name) != f.value
	})
}
