package index

import (
	"bytes"
	"cmp"
	"time"

	"tidewater/internal/model/record"
)

// A key's time is a day number and the tick of two seconds within that day.
const (
	dayBits     = 24
	tickBits    = 16
	tickSeconds = 2
	daySeconds  = 24 * 60 * 60
	// epoch is 0000-12-31T00:00Z in Unix time: a day before the first date, so
	// that no zone offset makes a time negative.
	epoch = -62135596800 - daySeconds
	// lastTick is later than any date with a four-digit year, and before missing.
	lastTick = 1<<(dayBits+tickBits-1) - 1
)

// An instant is an exact time.
type instant struct {
	second   int64  // since epoch
	leap     bool   // in the leap second that follows second
	fraction []byte // decimal digits without trailing zeros; aliases the text
}

func (t instant) compare(u instant) int {
	if t.second == u.second && t.leap != u.leap {
		if t.leap {
			return 1
		}
		return -1
	}
	return cmp.Or(cmp.Compare(t.second, u.second), bytes.Compare(t.fraction, u.fraction))
}

func (t instant) tick() uint64 {
	return uint64(t.second/daySeconds)<<tickBits | uint64(t.second%daySeconds/tickSeconds)
}

// tickBefore is the last tick that has an instant earlier than t.
func (t instant) tickBefore() uint64 {
	if !t.leap && len(t.fraction) == 0 {
		t.second--
	}
	return t.tick()
}

// readInstant reads the value of an eventDate: a string, or a year as a number.
func readInstant(value record.Text, scratch *textBuffer) (instant, bool) {
	if !value.Quoted && len(value.Bytes) != len("2006") {
		return instant{}, false
	}
	return parseInstant(value.Unescaped(scratch[:]))
}

// IsDate reports whether a filter by time can understand this value.
func IsDate(value record.Text) bool {
	_, ok := readInstant(value, new(textBuffer))
	return ok
}

// parseInstant returns the first instant of an ISO 8601 date, time or interval.
func parseInstant(text []byte) (instant, bool) {
	slash := bytes.IndexByte(text, '/')
	if slash < 0 {
		return parseTime(text)
	}
	t, ok := parseTime(text[:slash])
	return t, ok && endsInterval(text[slash+1:], slash > len("2006"))
}

// endsInterval reports whether text looks like the end of an interval. Its value
// doesn't matter, but "2020/03/04" and "2020/03" must not pass for the year 2020.
// An end may be open, a duration, a time, or the tail of a time ("2007-11-13/15").
func endsInterval(text []byte, mayBeTail bool) bool {
	switch {
	case len(text) == 0 || string(text) == "..":
		return true
	case text[0] == 'P':
		return len(text) > 2 && len(bytes.TrimLeft(text[1:], "0123456789.,:-YMWDTHS")) == 0
	case mayBeTail:
		return len(bytes.TrimLeft(text, "0123456789.,:+- TtWZz")) == 0
	}
	_, ok := parseTime(text)
	return ok
}

// A timeScanner consumes the text of a time. A failure sticks.
type timeScanner struct {
	text   []byte
	at     int
	failed bool
}

// skip consumes one byte if it is a or b.
func (s *timeScanner) skip(a, b byte) bool {
	ok := s.at < len(s.text) && (s.text[s.at] == a || s.text[s.at] == b)
	if ok {
		s.at++
	}
	return ok
}

// ahead counts the digits that come next.
func (s *timeScanner) ahead() int {
	digits, _ := cutDigits(s.text[s.at:])
	return len(digits)
}

// number consumes exactly so many digits, which must be within [least, most].
func (s *timeScanner) number(digits, least, most int) int {
	n := 0
	for range digits {
		if s.at == len(s.text) || s.text[s.at]-'0' > 9 {
			s.failed = true
			return least
		}
		n = 10*n + int(s.text[s.at]-'0')
		s.at++
	}
	s.require(least <= n && n <= most)
	return n
}

func (s *timeScanner) require(ok bool) { s.failed = s.failed || !ok }

// more reports whether another component follows, after separator or directly.
func (s *timeScanner) more(separator byte) bool {
	return s.skip(separator, separator) || s.ahead() > 0
}

func parseTime(text []byte) (instant, bool) {
	s := timeScanner{text: text}
	date, wholeDate := s.date()
	t := instant{second: date.Unix() - epoch}
	if wholeDate {
		if s.skip('T', 't') || s.skip(' ', ' ') {
			seconds, leap, fraction := s.clock()
			t = instant{t.second + int64(seconds), leap, trimZerosRight(text[fraction:s.at])}
		}
		t.second -= int64(s.zone())
	}
	return t, !s.failed && s.at == len(text)
}

// date consumes a calendar, week or ordinal date, with or without hyphens, and
// reports whether it goes down to the day.
func (s *timeScanner) date() (start time.Time, whole bool) {
	year := s.number(4, 1, 9999)
	hyphen := s.skip('-', '-')
	month, day := 1, 1
	switch digits := s.ahead(); {
	case s.skip('W', 'W'):
		return s.weekDate(year)
	case digits == 3:
		start = midnight(year, 1, s.number(3, 1, 366))
		s.require(start.Year() == year)
		return start, true
	case hyphen:
		month = s.number(2, 1, 12)
		whole = s.skip('-', '-')
	case digits > 0:
		month, whole = s.number(2, 1, 12), true
	}
	if whole {
		day = s.number(2, 1, 31)
	}
	start = midnight(year, month, day)
	s.require(day <= 28 || start.Day() == day)
	return start, whole
}

func (s *timeScanner) weekDate(year int) (start time.Time, whole bool) {
	week, day := s.number(2, 1, 53), 1
	if whole = s.more('-'); whole {
		day = s.number(1, 1, 7)
	}
	// 4 January is always in week 1, and weeks start on Monday.
	sinceMonday := (int(midnight(year, 1, 4).Weekday()) + 6) % 7
	start = midnight(year, 1, 4-sinceMonday+7*(week-1)+day-1)
	_, actual := start.ISOWeek()
	s.require(actual == week)
	return start, whole
}

func midnight(year, month, day int) time.Time {
	return time.Date(year, time.Month(month), day, 0, 0, 0, 0, time.UTC)
}

// clock consumes a time of day. The digits of its fraction of a second run from
// the returned offset to where the scanner stops.
func (s *timeScanner) clock() (seconds int, leap bool, fraction int) {
	hour, minute, second := s.number(2, 0, 24), 0, 0
	hasSeconds := false
	if s.more(':') {
		minute = s.number(2, 0, 59)
		if hasSeconds = s.more(':'); hasSeconds {
			second = s.number(2, 0, 60)
		}
	}
	fraction = s.at
	if hasSeconds && s.skip('.', ',') {
		fraction = s.at
		s.at += s.ahead()
		s.require(s.at > fraction)
	}
	s.require(hour < 24 || minute+second+len(trimZerosRight(s.text[fraction:s.at])) == 0)
	return (hour*60+minute)*60 + min(second, 59), second == 60, fraction
}

// zone consumes a zone, if there is one, and returns its seconds east of UTC.
func (s *timeScanner) zone() int {
	sign := 1
	if s.skip('-', '-') {
		sign = -1
	} else if !s.skip('+', '+') {
		s.skip('Z', 'z')
		return 0
	}
	minutes := 60 * s.number(2, 0, 23)
	if s.more(':') {
		minutes += s.number(2, 0, 59)
	}
	return sign * minutes * 60
}

// A window is the ticks from first to last, both included.
type window struct{ first, last uint64 }

// next returns the window's least tick at or after n.
func (w *window) next(n uint64) (uint64, bool) {
	n = max(n, w.first)
	if tickPart.of(n) >= daySeconds/tickSeconds {
		n = (n>>tickBits + 1) << tickBits
	}
	return n, n <= w.last
}
