package dwc

import (
	"fmt"
	"strconv"
	"strings"
	"time"
)

// madeDate returns the eventDate to give a record that lacks one, if any. A record
// of NDJSON is expected back as it went in, so it gets one only if it names the very day.
func (o *Options) madeDate(fields object, format string, read func(string) (int, error)) string {
	date := dateFromParts(fields, read)
	if o.NoMadeDates || format == formatNDJSON && len(date) < len(time.DateOnly) {
		return ""
	}
	return date
}

// dateFromParts spells year, month and day as a date, as far as they go, if there is no eventDate.
func dateFromParts(o object, read func(string) (int, error)) string {
	if o.has("eventDate") || !o.has("year") {
		return ""
	}
	year, err := read(o.text("year"))
	if err != nil || year < 1000 { // "98" is no year of the first century
		return ""
	}
	date := strconv.Itoa(year)
	for _, name := range []string{"month", "day"} {
		n, err := read(o.text(name))
		if err != nil || n < 1 {
			break
		}
		date += fmt.Sprintf("-%02d", n)
	}
	if !usableDate(quoted(date)) {
		return ""
	}
	return date
}

// wholeNumber reads "3", and also "3.0", as pandas writes it in a column that has an empty cell.
func wholeNumber(text string) (int, error) {
	if whole, fraction, _ := strings.Cut(text, "."); strings.Trim(fraction, "0") == "" {
		text = whole
	}
	return strconv.Atoi(text)
}
