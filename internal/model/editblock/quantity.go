package editblock

import (
	"time"

	"tidewater/internal/base/coding"
)

// A quantity is a decimal or a time, held exactly as a count of its last place.
type quantity struct {
	units int64
	scale scale
}

// A scale up to maxDigits is a number of decimal places. The rest count from 1970.
type scale uint8

const (
	maxDigits = 18 // fit an int64

	days scale = iota + maxDigits
	minutes
	seconds
	scales
)

var (
	powersOfTen = [maxDigits + 1]int64{1, 1e1, 1e2, 1e3, 1e4, 1e5, 1e6, 1e7, 1e8, 1e9, 1e10, 1e11, 1e12, 1e13, 1e14, 1e15, 1e16, 1e17, 1e18}
	secondsIn   = [scales]int64{days: 86400, minutes: 60, seconds: 1}
	timeLength  = [scales]int{days: len("2006-01-02"), minutes: len("2006-01-02T15:04"), seconds: len("2006-01-02T15:04:05")}
)

func (s scale) isTime() bool { return s >= days }

// in converts q, roughly, for use as a prediction.
func (q quantity) in(to scale) int64 {
	switch {
	case q.scale == to:
		return q.units
	case q.scale.isTime() != to.isTime():
		return 0
	case to.isTime():
		return q.units * secondsIn[q.scale] / secondsIn[to]
	case to > q.scale:
		return q.units * powersOfTen[to-q.scale]
	}
	return q.units / powersOfTen[q.scale-to]
}

func isDigit(c byte) bool { return c-'0' <= 9 }

// digitsAt reads at most limit digits from b[i], onto v.
func digitsAt(b []byte, i, limit int, v int64) (_ int64, n int) {
	for ; n < limit && i+n < len(b) && isDigit(b[i+n]); n++ {
		v = v*10 + int64(b[i+n]-'0')
	}
	return v, n
}

// parseDecimal reads the n bytes that start b and that appendDecimal writes,
// given the number of digits before the point. n is 0 if there are none.
func parseDecimal(b []byte) (q quantity, whole, n int) {
	sign := one(len(b) > 0 && b[0] == '-')
	q.units, whole = digitsAt(b, sign, maxDigits, 0)
	if n = sign + whole; n < len(b) && b[n] == '.' {
		var places int
		q.units, places = digitsAt(b, n+1, maxDigits-whole, q.units)
		q.scale, n = scale(places), n+places+one(places > 0)
	}
	if whole == 0 || sign == 1 && q.units == 0 {
		return quantity{}, 0, 0
	}
	if sign == 1 {
		q.units = -q.units
	}
	return q, whole, n
}

// appendDecimal writes q with at least width digits before the point.
func appendDecimal(dst []byte, q quantity, width int) []byte {
	if q.units < 0 {
		dst = append(dst, '-')
	}
	return coding.AppendDecimal(dst, coding.Magnitude(q.units), width, int(q.scale))
}

// parseTime reads the longest valid date, with or without minutes and seconds,
// that starts b. A T or a space comes before the hour.
func parseTime(b []byte) (q quantity, ok bool) {
	if len(b) < timeLength[days] || b[4] != '-' {
		return quantity{}, false
	}
	// pair reads two digits after a separator; -1 if they aren't there.
	pair := func(i int, separator byte) int64 {
		if v, n := digitsAt(b, i+1, 2, 0); n == 2 && b[i] == separator {
			return v
		}
		return -1
	}
	year, n := digitsAt(b, 0, 4, 0)
	month, day := pair(4, '-'), pair(7, '-')
	date := time.Date(int(year), time.Month(month), int(day), 0, 0, 0, 0, time.UTC)
	if n < 4 || month < 1 || month > 12 || int64(date.Day()) != day {
		return quantity{}, false
	}
	q = quantity{date.Unix() / secondsIn[days], days}
	hour, minute, second := max(pair(10, 'T'), pair(10, ' ')), pair(13, ':'), pair(16, ':')
	if uint64(hour) < 24 && uint64(minute) < 60 {
		if q = (quantity{(q.units*24+hour)*60 + minute, minutes}); uint64(second) < 60 {
			q = quantity{q.units*60 + second, seconds}
		}
	}
	return q, true
}

// appendTime writes q, with a separator before the hour.
func appendTime(dst []byte, q quantity, separator byte) []byte {
	t := time.Unix(q.units*secondsIn[q.scale], 0).UTC()
	year, month, day := t.Date()
	hour, minute, second := t.Clock()
	text := [...]byte{4: '-', 7: '-', 10: separator, 13: ':', 16: ':', 18: 0}
	for i, v := range [...]int{year / 100, year % 100, int(month), day, hour, minute, second} {
		at := max(0, 3*i-1)
		text[at], text[at+1] = '0'+byte(v/10), '0'+byte(v%10)
	}
	return append(dst, text[:timeLength[q.scale]]...)
}

// leadingQuantity returns the time or decimal that starts b, or zero.
func leadingQuantity(b []byte) quantity {
	q, ok := parseTime(b)
	if !ok {
		q, _, _ = parseDecimal(b)
	}
	return q
}
