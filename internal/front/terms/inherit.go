package terms

import (
	"cmp"
	"fmt"
	"slices"
	"strconv"
	"strings"

	"tidewater/internal/front/object"
	"tidewater/internal/model/datum"
)

// Inherit gives o the fields of an event that it lacks. It takes those of a group only if that mixes no two places,
// dates or depths.
func Inherit(o, from object.Object, ancestor bool) object.Object {
	takes := [object.Groups]bool{object.NoGroup: true}
	for g := object.PlaceGroup; g < object.Groups; g++ {
		takes[g] = sharesGroup(o, from, g)
	}
	taken := o.Values()
	for _, f := range from {
		g, _ := object.GroupOf(f.Name)
		// A datum without coordinates is that of all those below it, and WGS 84 is assumed of any that name none.
		assumed := f.Name == datum.Field && (!from.States(object.PlaceGroup) || !datum.IsOther(object.Plain(f.Value)))
		if HandsDown(f.Name, ancestor) && (takes[g] || assumed) && taken(f.Name) == "" {
			o = append(o, f)
		}
	}
	return o
}

// HandsDown is false for the fields that identify a record, or an event above its own.
func HandsDown(name string, ancestor bool) bool {
	return name != IDField && name != "id" && name != EventRecordField &&
		!(ancestor && slices.Contains([]string{"eventID", "parentEventID", "eventType", "type"}, name))
}

// sharesGroup reports whether o has no value of its own in a group, or repeats its event's, or that has none.
func sharesGroup(o, event object.Object, group int) bool {
	switch {
	case group == object.DateGroup:
		return sharesDate(o, event)
	case !o.States(group) || !event.Tells(group):
		return true
	case group == object.PlaceGroup && o.Has(datum.Field) && event.Has(datum.Field) && !object.SameValue(o, event, datum.Field):
		return false
	}
	return !slices.ContainsFunc(object.StatedBy[group], func(name string) bool { return o.Has(name) && !object.SameValue(o, event, name) })
}

func sharesDate(o, event object.Object) bool {
	own := o.Text("eventDate")
	if own == "" {
		return SameDate(o, event, WholeNumber)
	} else if !event.Tells(object.DateGroup) {
		return !strings.Contains(own, ":")
	}
	date := cmp.Or(event.Text("eventDate"), DateFromParts(event, WholeNumber))
	start, end, interval := strings.Cut(date, "/")
	return date == own || strings.HasPrefix(strings.Replace(start, " ", "T", 1), own+"T") && (!interval || endsOnItsDay(start, end))
}

// SameDate reports whether an event's date agrees with as much of year, month and day as o has.
func SameDate(o, event object.Object, read func(string) (int, error)) bool {
	date := event.Text("eventDate")
	start, end, interval := strings.Cut(date, "/")
	for i, name := range []string{"year", "month", "day"} {
		own, err := read(o.Text(name))
		if err != nil {
			continue
		}
		if n, err := read(event.Text(name)); err == nil && n != own {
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

var calendarDate = object.LazyRegexp(`^(\d{4})(?:-?(\d\d)(?:-?(\d\d))?)?(?:\D|$)`)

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

// Redundant returns the fields that an event could leave out, as it would inherit the same. It must have those in kept.
func Redundant(event, above object.Object, kept map[string]bool) object.Object {
	handed := above.Values()
	var own [object.Groups]bool
	for _, f := range event {
		if g, _ := object.GroupOf(f.Name); g != object.NoGroup && (kept[f.Name] || handed(f.Name) != f.Value) {
			own[g] = true
		}
	}
	return slices.DeleteFunc(slices.Clone(event), func(f object.Field) bool {
		g, _ := object.GroupOf(f.Name)
		return own[g] || kept[f.Name] || handed(f.Name) != f.Value
	})
}

// SameEvent reports whether two ids differ only by space around them, or as "1" and "1.0" do.
func SameEvent(a, b string) bool {
	a, b = strings.TrimSpace(a), strings.TrimSpace(b)
	m, errA := WholeNumber(a)
	n, errB := WholeNumber(b)
	return a == b || errA == nil && errB == nil && m == n
}

const MaxGenerations = 100

// DateFromParts spells year, month and day as a date, as far as they go, if there is no eventDate.
func DateFromParts(o object.Object, read func(string) (int, error)) string {
	if o.Has("eventDate") || !o.Has("year") {
		return ""
	}
	year, err := read(o.Text("year"))
	if err != nil || year < 1000 { // "98" is no year of the first century
		return ""
	}
	date := strconv.Itoa(year)
	for _, name := range []string{"month", "day"} {
		n, err := read(o.Text(name))
		if err != nil || n < 1 {
			break
		}
		date += fmt.Sprintf("-%02d", n)
	}
	if !object.UsableDate(object.Quoted(date)) {
		return ""
	}
	return date
}

// WholeNumber reads "3", and also "3.0", as pandas writes it in a column that has an empty cell.
func WholeNumber(text string) (int, error) {
	if whole, fraction, _ := strings.Cut(text, "."); strings.Trim(fraction, "0") == "" {
		text = whole
	}
	return strconv.Atoi(text)
}

// IsLocalDate reports whether a record's date may be one in a local spelling. An export in CSV puts quotes around it,
// and around no heading, as no program does that respells dates.
func IsLocalDate(value string) bool { return object.HasDigit(value) && !object.UsableDate(value) }
