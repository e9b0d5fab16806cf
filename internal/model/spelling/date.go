package spelling

import (
	"cmp"
	"fmt"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"time"
	"unicode"
)

// An Order is a set of the orders in which a date's parts may come.
type Order byte

// The orders.
const (
	DayFirst Order = 1 << iota
	MonthFirst
	YearFirst
)

// A DateFormat is what a file or its user says of its dates. The zero value says nothing.
type DateFormat struct {
	Order   Order
	Century int // the first two digits of years that are written with two, or 0
}

var formatParts = regexp.MustCompile(`(19|20)?Y+|M+|D+`)

// ParseDateFormat reads a pattern such as DD/MM/YYYY, MDY or DD.MM.20YY. Only its order and its century count.
func ParseDateFormat(pattern string) (f DateFormat, ok bool) {
	order := ""
	for _, m := range formatParts.FindAllStringSubmatch(strings.ToUpper(pattern), 3) {
		order += m[0][len(m[0])-1:]
		if m[1] != "" {
			f.Century, _ = strconv.Atoi(m[1])
		}
	}
	f.Order = map[string]Order{"DMY": DayFirst, "MDY": MonthFirst, "YMD": YearFirst}[order]
	return f, f.Order != 0
}

// IsDateTerm reports whether a field holds dates in ISO 8601.
func IsDateTerm(name string) bool {
	return slices.Contains([]string{"eventDate", "dateIdentified", "modified", "georeferencedDate", "measurementDeterminedDate"}, name)
}

// DayZero is the day from which spreadsheets count.
var DayZero = time.Date(1899, 12, 30, 0, 0, 0, 0, time.UTC)

// SerialDays reads a spreadsheet's number for a day from 1927 to 2064. Earlier ones look like years.
func SerialDays(text string) (float64, bool) {
	if len(text) < 5 || !Digits(text[:5]) || len(text) > 5 && text[5] != '.' && text[5] != ',' {
		return 0, false
	}
	days, err := strconv.ParseFloat(Decimal(text, true), 64)
	return days, err == nil && days >= 10_000 && days < 60_000
}

// SerialDate returns such a number in ISO 8601, or "" for any other text.
func SerialDate(text string) string {
	days, ok := SerialDays(text)
	if !ok {
		return ""
	}
	at := DayZero.Add(time.Duration(days * 24 * float64(time.Hour))).Round(time.Second)
	return strings.TrimSuffix(at.Format("2006-01-02T15:04:05"), "T00:00:00")
}

// A Date is a cell's readings in ISO 8601.
type Date struct {
	readings [3]string // by order

	// Fits has the orders in which the cell is a date. It is 0 if the cell is none.
	Fits Order
	// Worded says that the cell spells out its year and month, so that it says nothing of other cells' order.
	Worded bool
	// NoCentury says that the year has two digits, and UnknownZone that a zone is named whose offset isn't certain.
	// Such a cell's readings must not be used.
	NoCentury, UnknownZone bool
}

// In returns the date in any of some orders, or "" if it has none there or they disagree.
func (d Date) In(orders Order) (iso string) {
	for i, reading := range d.readings {
		if orders&d.Fits&(1<<i) == 0 {
			continue
		} else if iso != "" && iso != reading {
			return ""
		}
		iso = reading
	}
	return iso
}

// ReadDate reads a date, a month or an interval of days, with or without times. century is that of a DateFormat.
func ReadDate(text string, century int) Date {
	text = strings.ToLower(fold(text))
	if len(text) > 100 {
		return Date{}
	}
	if d := readMoment(text, century); d.Fits != 0 {
		return d
	}
	for _, separator := range []string{" to ", " - ", "/", "-"} {
		for at := range len(text) {
			if rest, ok := strings.CutPrefix(text[at:], separator); ok && min(at, len(rest)) >= len("1.1.20") {
				if d := interval(readMoment(text[:at], century), readMoment(rest, century)); d.Fits != 0 {
					return d
				}
			}
		}
	}
	return Date{}
}

func interval(start, end Date) Date {
	d := Date{
		Worded:    start.Worded && end.Worded,
		NoCentury: start.NoCentury || end.NoCentury, UnknownZone: start.UnknownZone || end.UnknownZone,
	}
	for i := range d.readings {
		if order := Order(1 << i); start.Fits&end.Fits&order != 0 && start.readings[i] <= end.readings[i] {
			d.Fits, d.readings[i] = d.Fits|order, start.readings[i]+"/"+end.readings[i]
		}
	}
	return d
}

func readMoment(text string, century int) Date {
	text, clock, known := cutClock(text)
	parts, month, ok := dateParts(text)
	if !ok {
		return Date{}
	}
	d := Date{UnknownZone: !known}
	if len(parts) == 2 && clock == "" {
		return wholeMonth(parts, month, text)
	}
	for i, at := range [3][3]int{{2, 1, 0}, {2, 0, 1}, {0, 1, 2}} { // where each order has the year, month and day
		p := parts
		if len(p) == 1 {
			p = splitDigits(p[0], at[0] == 0, century != 0)
		}
		if len(p) != 3 || month >= 0 && month != at[1] || len(p[at[1]]) > 2 || len(p[at[2]]) > 2 {
			continue
		}
		year := p[at[0]]
		short := len(year) == 2
		if short {
			year = strconv.Itoa(cmp.Or(century, 20)) + year
		}
		if day := calendarDay(year, p[at[1]], p[at[2]], len(parts) == 1); day != "" {
			d.Fits, d.readings[i] = d.Fits|1<<i, day+clock
			d.NoCentury, d.Worded = short && century == 0, month >= 0 && !short
		}
	}
	return d
}

// splitDigits cuts a date that is only digits. A spreadsheet drops the zero that a day or a month starts with.
func splitDigits(digits string, yearFirst, shortYears bool) []string {
	n := len(digits)
	switch {
	case n == 6 && shortYears:
		return []string{digits[:2], digits[2:4], digits[4:]}
	case n == 8 && yearFirst:
		return []string{digits[:4], digits[4:6], digits[6:]}
	case (n == 8 || n == 7) && !yearFirst:
		return []string{digits[:n-6], digits[n-6 : n-4], digits[n-4:]}
	}
	return nil
}

// calendarDay returns "" for a day that never was. Where digits run together, a year outside the age of surveys is
// taken for a sign that they were cut in the wrong places.
func calendarDay(year, month, day string, runTogether bool) string {
	y, _ := strconv.Atoi(year)
	m, _ := strconv.Atoi(month)
	d, _ := strconv.Atoi(day)
	t := time.Date(y, time.Month(m), d, 0, 0, 0, 0, time.UTC)
	if len(year) != 4 || y < 1 || runTogether && (y < 1500 || y > 2100) || t.Day() != d || int(t.Month()) != m {
		return ""
	}
	return t.Format(time.DateOnly)
}

// wholeMonth reads "March 2021", "3/2021" and "2021/03". But "2010/11" may be a season, and "2021.5" half a year.
func wholeMonth(parts []string, named int, text string) Date {
	year, month := parts[0], parts[1]
	if len(year) != 4 {
		year, month = month, year
	}
	day := calendarDay(year, month, "1", false)
	y, _ := strconv.Atoi(year)
	doubtful := named < 0 && year == parts[0] && (month == fmt.Sprintf("%02d", (y+1)%100) || strings.ContainsAny(text, ".,"))
	if day == "" || len(month) > 2 || doubtful {
		return Date{}
	}
	return Date{Fits: YearFirst, Worded: true, readings: [3]string{2: day[:len("2006-01")]}}
}

// dateParts returns a date's numbers, and which of them was a month's name, or -1.
func dateParts(text string) (parts []string, month int, ok bool) {
	month = -1
	for text = strings.TrimLeft(text, " "); text != ""; text = strings.TrimLeft(text, " ,./-_'") {
		var word string
		if word, text = cutRun(text, func(r rune) bool { return r >= '0' && r <= '9' }); word != "" {
			parts = append(parts, word)
			continue
		}
		word, text = cutRun(text, unicode.IsLetter)
		if n := monthNumber(word); n > 0 && month < 0 {
			month, parts = len(parts), append(parts, strconv.Itoa(n))
		} else if !slices.Contains(fillers, word) {
			return nil, 0, false
		}
	}
	return parts, month, true
}

func cutRun(text string, in func(rune) bool) (run, rest string) {
	rest = strings.TrimLeftFunc(text, in)
	return text[:len(text)-len(rest)], rest
}

var fillers = strings.Fields(`st nd rd th er of de at 年 月 日 mon tue tues wed thu thur thurs fri sat sun
	monday tuesday wednesday thursday friday saturday sunday`)

// months has each month's Roman numeral, as on museums' labels, and its names in English and the languages of western
// and northern Europe.
var months = [12][]string{
	{"i", "january", "januari", "janvier", "jänner", "enero", "janeiro", "gennaio"},
	{"ii", "february", "februari", "février", "fevrier", "febrero", "fevereiro", "febbraio"},
	{"iii", "march", "märz", "mär", "mrz", "mars", "marzo", "março", "maart", "mrt", "marts"},
	{"iv", "april", "aprile", "avril", "abril"},
	{"v", "may", "mai", "mayo", "maio", "maggio", "mei", "maj"},
	{"vi", "june", "juni", "juin", "junio", "junho", "giugno"},
	{"vii", "july", "juli", "juillet", "julio", "julho", "luglio"},
	{"viii", "august", "augustus", "augusti", "août", "aout", "agosto"},
	{"ix", "september", "septembre", "septiembre", "setembro", "settembre"},
	{"x", "october", "oktober", "octobre", "octubre", "outubro", "ottobre"},
	{"xi", "november", "novembre", "noviembre", "novembro"},
	{"xii", "december", "dezember", "décembre", "diciembre", "dezembro", "dicembre", "desember"},
}

// Month returns the number of a month's name, or of three or more of its first letters, or else 0.
func Month(name string) int { return monthNumber(strings.TrimSuffix(strings.ToLower(fold(name)), ".")) }

func monthNumber(word string) (found int) {
	for i, names := range months {
		if word == names[0] {
			return i + 1
		}
		if len(word) >= 3 && slices.ContainsFunc(names[1:], func(name string) bool { return strings.HasPrefix(name, word) }) {
			if found > 0 {
				return 0
			}
			found = i + 1
		}
	}
	return found
}
