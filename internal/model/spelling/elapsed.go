package spelling

import (
	"math"
	"regexp"
	"strconv"
	"strings"
	"sync"
	"time"
)

// An Elapsed is a unit of time that counts from an origin, as NetCDF's "days since 2015-01-01" does. See section 4.4 of
// the CF conventions.
type Elapsed struct {
	step   time.Duration
	origin time.Time
}

var (
	// elapsedText has the unit, a word, and the origin. UDUNITS takes each of these words for "since".
	elapsedText = sync.OnceValue(func() *regexp.Regexp {
		return regexp.MustCompile(`(?i)(\pL+)[ _]*([ _](?:since|after|from|ref)[ _]|@)([^()\[\]]*)`)
	})
	otherCalendar = sync.OnceValue(func() *regexp.Regexp { return regexp.MustCompile(`(?i)leap|36\d_day|julian`) })
	originText    = sync.OnceValue(func() *regexp.Regexp {
		return regexp.MustCompile(`(?i)^(\d{4})-(\d\d?)-(\d\d?)(?:[T ]+(\d\d?)(?::(\d\d?)(?::(\d\d?)(\.\d*)?)?)?)?` +
			` *(?:Z|UTC|GMT)? *(?:([+-]?)(\d\d?):?(\d\d)?)?$`)
	})
)

// stepOf returns 0 for months and years, whose lengths vary.
func stepOf(unit string) time.Duration {
	switch strings.ToLower(unit) {
	case "week", "weeks":
		return 7 * 24 * time.Hour
	case "d", "day", "days":
		return 24 * time.Hour
	case "h", "hr", "hrs", "hour", "hours":
		return time.Hour
	case "min", "mins", "minute", "minutes":
		return time.Minute
	case "s", "sec", "secs", "second", "seconds":
		return time.Second
	case "ms", "msec", "millisecond", "milliseconds":
		return time.Millisecond
	case "us", "microsecond", "microseconds":
		return time.Microsecond
	case "ns", "nanosecond", "nanoseconds":
		return time.Nanosecond
	}
	return 0
}

// firstGregorianYear is the first whole one. CF counts earlier days in the Julian calendar, and many programs don't.
const firstGregorianYear = 1583

// FindElapsed reports whether a text says that numbers count time from an origin. The Elapsed is zero if its unit or its
// origin has no one meaning.
func FindElapsed(text string) (e Elapsed, found bool) {
	m := elapsedText().FindStringSubmatch(fold(text))
	if m == nil || stepOf(m[1]) == 0 && !strings.Contains(strings.ToLower(m[2]), "since") {
		return e, false
	}
	parts := originText().FindStringSubmatch(strings.TrimSpace(strings.ReplaceAll(m[3], "_", " ")))
	if parts == nil || stepOf(m[1]) == 0 || otherCalendar().MatchString(text) {
		return e, true
	}
	n := func(i int) int { n, _ := strconv.Atoi(parts[i]); return n }
	offset := 3600*n(9) + 60*n(10)
	if parts[8] == "-" {
		offset = -offset
	}
	fraction, _ := strconv.ParseFloat("0"+parts[7], 64)
	origin := time.Date(n(1), time.Month(n(2)), n(3), n(4), n(5), n(6), int(fraction*1e9), time.FixedZone("", offset))
	runsOn := parts[4] == "" && parts[8] == "" && parts[9] != "" // the day has too many digits
	if n(1) < firstGregorianYear || int(origin.Month()) != n(2) || origin.Day() != n(3) || max(n(5), n(6), n(10)) > 59 || runsOn {
		return e, true
	}
	return Elapsed{stepOf(m[1]), origin.UTC()}, true
}

// IsStep reports whether a text is just a unit of time, with no origin.
func IsStep(text string) bool { return stepOf(text) != 0 }

// After spells the time that so many units come to in ISO 8601, to the second. Whole days give only a day.
// It returns "" for one outside the Gregorian years of four digits, as a fill value is.
func (e Elapsed) After(n float64) string {
	seconds := math.Round(n*e.step.Seconds() + float64(e.origin.Nanosecond())/1e9)
	if !(math.Abs(seconds) < 1e12) {
		return ""
	}
	at := time.Unix(e.origin.Unix()+int64(seconds), 0).UTC()
	switch {
	case at.Year() < firstGregorianYear || at.Year() > 9999:
		return ""
	case e.step >= 24*time.Hour && n == math.Trunc(n) && at.Unix()%86400 == 0:
		return at.Format(time.DateOnly)
	}
	return at.Format(time.RFC3339)
}
