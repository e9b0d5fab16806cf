package index

import (
	"bytes"
	"math"
	"regexp"
	"slices"
	"strconv"
	"time"

	"tidewater/internal/model/record"
)

// A period is all the time that an eventDate stands for. A date is its whole day, week, month or year, a time of day
// is one instant, and an interval runs from the start of its first part to the end of its second.
type period struct {
	start, end instant
	closed     bool // end is part of it
}

// overlaps reports whether p shares an instant with the time from one instant up to another. Either may be nil.
func (p period) overlaps(from, to *instant) bool {
	return (to == nil || p.start.compare(*to) < 0) &&
		(from == nil || p.end.compare(*from) > 0 || p.closed && p.end.compare(*from) == 0)
}

// readPeriod reads the same values as readInstant. An interval whose end makes no sense counts as its first part.
func readPeriod(value record.Text, scratch *textBuffer) (period, bool) {
	if _, ok := readInstant(value, scratch); !ok {
		return period{}, false
	}
	first, second, interval := bytes.Cut(value.Unescaped(scratch[:]), []byte("/"))
	if !interval {
		return parsePeriod(first)
	}
	p, _ := parseInterval(first, second)
	return p, true
}

// sameEnd reports whether two dates are both no intervals, or are intervals that end together.
func sameEnd(a, b []byte) bool {
	firstA, secondA, intervalA := bytes.Cut(a, []byte("/"))
	firstB, secondB, intervalB := bytes.Cut(b, []byte("/"))
	if !intervalA || !intervalB {
		return intervalA == intervalB
	}
	p, okA := parseInterval(bytes.Clone(firstA), bytes.Clone(secondA)) // so that a can stay on the stack
	q, okB := parseInterval(firstB, secondB)
	if !okA || !okB {
		return okA == okB && bytes.Equal(secondA, secondB)
	}
	return p.end.compare(q.end) == 0 && p.closed == q.closed
}

// parseInterval reads the parts of an interval. If the second makes no sense, it returns the first and false.
func parseInterval(first, second []byte) (period, bool) {
	p, _ := parsePeriod(first)
	switch {
	case len(second) == 0 || string(second) == "..":
		return period{start: p.start, end: instant{second: math.MaxInt64}}, true
	case second[0] == 'P':
		if end, ok := addDuration(p.start, second); ok {
			return period{start: p.start, end: end}, true
		}
	default:
		for _, text := range wholeEnds(first, second) {
			if last, ok := parsePeriod(text); ok && last.overlaps(&p.start, nil) {
				return period{p.start, last.end, last.closed}, true
			}
		}
	}
	return p, false
}

// parsePeriod reads a date or a time.
func parsePeriod(text []byte) (period, bool) {
	start, ok := parseTime(text)
	s := timeScanner{text: text}
	date, whole := s.date()
	var next time.Time
	switch {
	case s.skip('T', 't') || s.skip(' ', ' '):
		return period{start, start, true}, ok
	case whole:
		next = date.AddDate(0, 0, 1)
	case bytes.IndexByte(text, 'W') >= 0:
		next = date.AddDate(0, 0, 7)
	case len(text) > len("2006"):
		next = date.AddDate(0, 1, 0)
	default:
		next = date.AddDate(1, 0, 0)
	}
	return period{start: start, end: instant{second: start.second + next.Unix() - date.Unix()}}, ok
}

// A writtenTime is the text of a time, in parts that may be empty.
type writtenTime struct{ date, clock, zone []byte }

var timeParts = regexp.MustCompile(`^(?:([0-9W-]*)(?:[Tt ]([0-9:.,]+))?|(\d\d:[0-9:.,]+))([Zz]|[+-][0-9:]+)?$`)

func splitTime(text []byte) writtenTime {
	parts := timeParts.FindSubmatch(text)
	if parts == nil {
		return writtenTime{}
	}
	return writtenTime{parts[1], slices.Concat(parts[2], parts[3]), parts[4]}
}

// wholeEnds returns the times that an interval's second part may stand for, the likeliest first. ISO 8601 lets it leave
// out the zone and the leading parts that it shares with the first, as in 2007-11-13/15 and 2007-12-14T13:30Z/15:30.
func wholeEnds(first, second []byte) [][]byte {
	start, end := splitTime(first), splitTime(second)
	if len(end.date)+len(end.clock) == 0 {
		return nil
	}
	if len(end.clock) > 0 {
		end.clock = slices.Concat([]byte("T"), end.clock)
	}
	zone := end.zone
	if len(zone) == 0 {
		zone = start.zone
	}
	shared := start.date[:max(0, len(start.date)-len(end.date))]
	return [][]byte{
		slices.Concat(shared, end.date, end.clock, zone),
		second, // a year or a month, where the first part is finer
	}
}

var duration = regexp.MustCompile(`^P(?:(\d{1,4})Y)?(?:(\d{1,6})M)?(?:([\d.]{1,9})W)?(?:([\d.]{1,9})D)?` +
	`(?:T(?:([\d.]{1,9})H)?(?:([\d.]{1,9})M)?(?:([\d.]{1,12})S)?)?$`)

// addDuration adds an ISO 8601 duration, rounded up to whole seconds. It reports false if that is unreadable or nothing.
func addDuration(t instant, text []byte) (instant, bool) {
	parts := duration.FindSubmatch(bytes.ReplaceAll(text, []byte(","), []byte(".")))
	if parts == nil {
		return t, false
	}
	var n [8]float64
	for i := 1; i < len(parts); i++ {
		n[i], _ = strconv.ParseFloat(string(parts[i]), 64) // 0 for a part that is left out
	}
	seconds := math.Ceil((((n[3]*7+n[4])*24+n[5])*60+n[6])*60 + n[7])
	end := time.Unix(t.second+epoch, 0).UTC().AddDate(int(n[1]), int(n[2]), 0).Unix() - epoch + int64(seconds)
	return instant{second: end, fraction: t.fraction}, end > t.second
}
