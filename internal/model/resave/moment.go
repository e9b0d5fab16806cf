package resave

import (
	"cmp"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"sync"
	"time"

	"tidewater/internal/model/spelling"
)

func lazyRegexp(pattern string) func() *regexp.Regexp {
	return sync.OnceValue(func() *regexp.Regexp { return regexp.MustCompile(pattern) })
}

// A moment is a date, a time of day or both, in the parts of ISO 8601.
type moment struct {
	date, separator string
	clock           string // always with seconds
	fraction        string // without zeros at its end
	zone            string
}

var isoMoment = lazyRegexp(`^(\d{4}(?:-\d\d){0,2})?(?:(^|[T ])(\d\d:\d\d)(:\d\d)?(?:\.(\d+))?(Z|[-+]\d\d:\d\d)?)?$`)

func parseMoment(iso string) (moment, bool) {
	m := isoMoment().FindStringSubmatch(iso)
	if m == nil || iso == "" {
		return moment{}, false
	} else if m[3] != "" {
		m[3] += cmp.Or(m[4], ":00")
	}
	return moment{m[1], m[2], m[3], strings.TrimRight(m[5], "0"), strings.Replace(m[6], "+00:00", "Z", 1)}, true
}

// isISODate reports whether a text is a month or a day that exists, with or without a time.
func isISODate(text string) bool {
	if len(text) < len("2006-01") || text[4] != '-' {
		return false
	}
	m, _ := parseMoment(text)
	_, err := time.Parse(time.DateOnly[:len(m.date)], m.date)
	return m.date != "" && err == nil
}

const midnight = "00:00:00"

// The precisions of a time, which follow those of a year, a month and a day.
const toMinute, toSecond = 4, 5

func (m moment) precision() extent {
	p := strings.Count(m.date, "-") + 1
	if m.clock != "" && !strings.HasSuffix(m.clock, ":00") {
		p = toSecond
	} else if m.clock != "" && m.clock != midnight || m.date == "" {
		p = toMinute
	}
	return extent{p, p}
}

// shape tells apart the moments that a program may read from those that it may leave as text.
func (m moment) shape() string {
	if m.zone != "" {
		return m.separator + "Z"
	}
	return m.separator
}

func (m moment) time() time.Time {
	t, _ := time.Parse(time.RFC3339Nano, cmp.Or(m.date, someDay)+"T"+cmp.Or(m.clock, midnight)+"."+m.fraction+"0"+cmp.Or(m.zone, "Z"))
	return t
}

const someDay = "2000-01-01"

var wholeHour = lazyRegexp(`(\dT\d\d)(Z|[-+][\d:]+)?$`)

var halvesOfDay = strings.NewReplacer("vorm.", "AM", "nachm.", "PM")

// readings returns what a text may be in ISO 8601, by the order of its parts. Where that doesn't matter it is 0.
func readings(text string, century int) map[spelling.Order]string {
	if !mayBeSpelled(text) {
		return nil
	} else if isoMoment().MatchString(text) {
		return map[spelling.Order]string{0: text}
	}
	text = wholeHour().ReplaceAllString(halvesOfDay.Replace(text), "$1:00$2")
	d := spelling.ReadDate(text, century)
	if d.Fits == 0 {
		d = spelling.ReadDate(someDay+" "+text, 0)
		if clock, ok := strings.CutPrefix(d.In(d.Fits), someDay+"T"); ok && !d.UnknownZone {
			return map[spelling.Order]string{0: clock}
		}
		return nil
	} else if d.NoCentury || d.UnknownZone {
		return nil
	}
	if iso := d.In(cmp.Or(d.Fits&dayOrMonth, d.Fits)); iso != "" {
		return map[spelling.Order]string{0: iso}
	}
	return map[spelling.Order]string{spelling.DayFirst: d.In(spelling.DayFirst), spelling.MonthFirst: d.In(spelling.MonthFirst)}
}

const dayOrMonth = spelling.DayFirst | spelling.MonthFirst

// orderShown returns the order of a date that can have only one.
func orderShown(text string) spelling.Order {
	if len(text) > maxSpelled || !numberedDate().MatchString(text) {
		return 0
	}
	return only(spelling.ReadDate(text, 20).Fits & dayOrMonth)
}

var numberedDate = lazyRegexp(`^\d\d?[-/.] ?\d\d?[-/.] ?\d\d`)

func compareDates(text, old string, order spelling.Order) (like likeness) {
	if m := endOfDay(old); m != "" && compareDates(text, m, order).relation != edited {
		return lost(tidied, "24:00", extent{})
	}
	was := readings(old, 0)
	iso := cmp.Or(was[0], was[spelling.DayFirst])
	if start, _, isInterval := strings.Cut(old, "/"); isInterval && len(start) >= len(time.DateOnly) && text == start {
		return lost(lostEnd, "", extent{})
	} else if isInterval && len(start) >= len(time.DateOnly) && compareDates(text, start, order).relation != edited {
		return lost(lostTime, "/", unbounded) // a program has read only its start
	} else if iso == "" {
		return compareCode(text, old)
	}
	century, _ := strconv.Atoi(iso[:2])
	cell := readings(text, century)
	if day := cmp.Or(partOfDate(text, iso), spelling.SerialDate(text)); day != "" {
		cell = map[spelling.Order]string{0: day}
	}
	for _, o := range []spelling.Order{spelling.DayFirst, spelling.MonthFirst} {
		if order == 0 || order == o || was[0] == "" {
			like = best(like, compareMoments(cmp.Or(cell[0], cell[o]), cmp.Or(was[0], was[o])))
		}
	}
	switch {
	case like.relation == edited:
	case was[0] == "" && cell[0] != "":
		return lost(guessed, "", extent{})
	case like.relation == respelt && cell[0] == text && iso != old:
		return lost(tidied, localShape(old), extent{})
	}
	like.doubt = order == 0 && len(cell) > 1 && was[0] != ""
	return like
}

// isInMilliseconds reports whether a number is a date's first instant in milliseconds since 1970, as pandas writes JSON.
func isInMilliseconds(number, iso string) bool {
	n, err := strconv.ParseInt(number, 10, 64)
	if err != nil {
		return false
	}
	m, _ := parseMoment(iso)
	if m.date == "" || iso == "1970" { // which may be a count
		return false
	}
	m.date = (m.date + "-01-01")[:len(time.DateOnly)]
	return n == m.time().UnixMilli()
}

// milliseconds matches a number that is too large to be anything else in a date's place.
var milliseconds = lazyRegexp(`^-?\d{9,13}$`)

// endOfDay returns the next day's start for a time of 24:00, and else "".
func endOfDay(text string) string {
	if !strings.Contains(text, "24:00") {
		return ""
	}
	m, _ := parseMoment(text)
	day, err := time.Parse(time.DateOnly, m.date)
	if err != nil || m.clock != "24:00:00" {
		return ""
	}
	return day.AddDate(0, 0, 1).Format(time.DateOnly) + "T" + midnight + m.zone
}

var digitRun = lazyRegexp(`\d+`)

func localShape(date string) string {
	return digitRun().ReplaceAllString(date, strconv.Itoa(int(orderShown(date))))
}

func compareMoments(text, old string) likeness {
	c, okCell := parseMoment(text)
	w, okWas := parseMoment(old)
	atMidnight := (c.clock == "" || c.clock == midnight) && c.fraction == ""
	sameClock := c.date == w.date && c.clock == w.clock && c.fraction == w.fraction
	switch {
	case text == old: // as intervals may be
		return likeness{relation: respelt}
	case !okCell || !okWas:
		return likeness{}
	case sameClock && c.zone == w.zone:
		return likeness{relation: respelt}
	case sameClock && c.zone == "":
		return lost(lostZone, "", extent{})
	case sameClock && w.zone == "" && c.zone == "Z":
		return lost(gainedZone, w.shape(), extent{})
	case w.clock == "" && atMidnight && c.date == w.date:
		return lost(gainedClock, "", extent{})
	case w.clock == "" && atMidnight && (c.date == w.date+"-01" || c.date == w.date+"-01-01") && len(c.date) == len(time.DateOnly):
		return lost(gainedDay, strconv.Itoa(len(w.date)), extent{})
	case c.zone != "" && c.zone != w.zone:
		if w.zone != "" && !w.time().IsZero() && c.time().Equal(w.time()) {
			return lost(movedZone, w.zone, extent{})
		}
		return likeness{}
	case c.date == w.date && c.clock == "" && w.clock == midnight && w.fraction+w.zone == "":
		return lost(lostMidnight, w.shape(), extent{})
	}
	return compareCut(c, w)
}

// compareCut finds out whether c says nothing that w doesn't say.
func compareCut(c, w moment) likeness {
	if c.clock == "" && strings.HasPrefix(w.date, c.date) {
		return lost(lostTime, w.shape(), c.precision())
	}
	full := c
	full.date, full.zone = cmp.Or(c.date, w.date), w.zone
	at, was := full.time(), w.time()
	cutTo := func(unit time.Duration) bool { return at.Equal(was.Truncate(unit)) || at.Equal(was.Round(unit)) }
	secondsKept := slices.ContainsFunc([]time.Duration{time.Second, time.Second / 10, time.Second / 100, time.Millisecond, time.Microsecond}, cutTo)
	switch {
	case c.clock == "" || w.clock == "" || was.IsZero() || !secondsKept && !at.Equal(was.Truncate(time.Minute)):
		return likeness{}
	case c.date == "" && w.date != "":
		return lost(lostTime, w.shape(), extent{})
	case secondsKept && c.zone == w.zone:
		return lost(lostFraction, w.shape(), extent{len(c.fraction) + 2, len(c.fraction) + 2})
	}
	return lost(lostTime, w.shape(), c.precision().union(extent{toMinute, toMinute}))
}

var monthAndYear = lazyRegexp(`^(\pL{3,})\.?[- ](\d\d)$`)

// partOfDate returns the month that a text such as Mar-21 shows, if that is in the year of a date.
func partOfDate(text, iso string) string {
	m := monthAndYear().FindStringSubmatch(text)
	if m == nil || len(iso) < len("2006") || m[2] != iso[2:4] {
		return ""
	}
	return spelling.ReadDate(m[1]+" "+iso[:4], 0).In(spelling.YearFirst)
}

var shortClock = lazyRegexp(`^(\d\d:\d\d)[.,]\d$`)

var hours = lazyRegexp(`^(\d{1,4}):(\d{1,6})(?::(\d\d?))?(?: AM| vorm\.)?$`)

// secondsIn returns the duration that a spreadsheet makes of a text such as 26:30 or 1:2, or -1.
func secondsIn(text string) (seconds int) {
	if whole, _, mark := spelling.Plain(text); whole == "0" && mark != 0 { // a time that has lost its format
		days, _ := strconv.ParseFloat(spelling.Decimal(text, true), 64)
		return int(days*24*60*60 + 0.5)
	}
	m := hours().FindStringSubmatch(text)
	if m == nil || m[1] == "12" && strings.Contains(text, " ") {
		return -1
	}
	for _, part := range m[1:] {
		n, _ := strconv.Atoi(part)
		seconds = 60*seconds + n
	}
	return seconds
}

var bareHour = lazyRegexp(`^(\d\d?) ?((?i)[AP]M)$`)

// compareShown finds what the formats [h]:mm:ss, d-mmm and mm:ss.0 show of a value.
func compareShown(text, old string) likeness {
	if seconds := secondsIn(text); seconds >= 0 && seconds == secondsIn(old) {
		return likeness{relation: respelt}
	}
	if m := bareHour().FindStringSubmatch(old); m != nil {
		return compareDates(text, m[1]+":00 "+strings.ToUpper(m[2]), 0)
	}
	was, ok := parseMoment(old)
	if !ok || was.time().IsZero() {
		return likeness{}
	}
	at := was.time().Round(time.Second / 10)
	parts, named := partsOfDate(text)
	m := shortClock().FindStringSubmatch(text)
	if named != 0 && slices.Equal(parts, []int{at.Day(), int(at.Month())}) || m != nil && m[1] == at.Format("04:05") {
		return lost(lostTime, was.shape(), unbounded)
	}
	return likeness{}
}

func dateForms(text string, f func(form, extent)) {
	if !strings.ContainsAny(text[1:], "-/:") && strings.Count(text, ".") < 2 && len(text) != len("2006") {
		return
	}
	m, ok := parseMoment(text)
	switch start, _, _ := strings.Cut(text, "/"); {
	case !ok && len(start) >= len(time.DateOnly) && isoMoment().MatchString(start):
		f(form{lostEnd, ""}, whole)
	case !ok && orderShown(text) != 0:
		f(form{tidied, localShape(text)}, whole)
	case !ok || m.date != "" && m.date < "1900": // which Excel leaves as text
	case m.clock == "" && len(m.date) < len(time.DateOnly):
		f(form{gainedDay, strconv.Itoa(len(m.date))}, whole)
	case m.clock == "":
		f(form{gainedClock, ""}, whole)
		f(form{lostTime, ""}, m.precision())
	default:
		clockForms(m, f)
	}
}

func clockForms(m moment, f func(form, extent)) {
	f(form{lostTime, m.shape()}, m.precision())
	f(form{lostFraction, m.shape()}, extent{len(m.fraction), len(m.fraction)})
	if m.zone == "" {
		f(form{gainedZone, m.shape()}, whole)
	} else {
		f(form{lostZone, ""}, whole)
		f(form{movedZone, m.zone}, whole)
	}
	if m.clock == midnight {
		f(form{lostMidnight, m.shape()}, whole)
	}
}
