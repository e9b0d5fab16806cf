package index

import (
	"cmp"
	"strconv"

	"github.com/cockroachdb/apd/v3"

	"tidewater/internal/model/record"
)

// A decimal is a number as it was written, so that it compares exactly. Its
// value is sign × 0.digits × 10^exponent, where the digits are head then tail,
// and the first of them is not zero. The slices alias the text.
type decimal struct {
	sign       int // -1, 0 or 1
	head, tail []byte
	exponent   int64
}

// A written exponent stops growing at maxExponent. Filters are held to
// maxFilterExponent, far below, so a record always compares with them exactly.
const (
	maxExponent       = 1e15
	maxFilterExponent = 1e9
)

// parseDecimal reads a JSON number. It also takes "+1", "01", ".5" and "5.".
func parseDecimal(text []byte) (d decimal, ok bool) {
	d.sign, text = cutSign(text)
	d.head, text = cutDigits(text)
	if len(text) > 0 && text[0] == '.' {
		d.tail, text = cutDigits(text[1:])
	}
	if len(d.head)+len(d.tail) == 0 {
		return decimal{}, false
	}
	if len(text) > 0 {
		if d.exponent, ok = parseExponent(text); !ok {
			return decimal{}, false
		}
	}
	for len(d.head) > 0 && d.head[0] == '0' {
		d.head = d.head[1:]
	}
	d.exponent += int64(len(d.head))
	for len(d.head) == 0 && len(d.tail) > 0 && d.tail[0] == '0' {
		d.tail = d.tail[1:]
		d.exponent--
	}
	if d.tail = trimZerosRight(d.tail); len(d.tail) == 0 {
		d.head = trimZerosRight(d.head)
	}
	if d.digits() == 0 {
		return decimal{}, true
	}
	return d, true
}

func cutSign(text []byte) (int, []byte) {
	switch {
	case len(text) > 0 && text[0] == '-':
		return -1, text[1:]
	case len(text) > 0 && text[0] == '+':
		return 1, text[1:]
	}
	return 1, text
}

func parseExponent(text []byte) (int64, bool) {
	sign, rest := cutSign(text[1:])
	digits, rest := cutDigits(rest)
	var n int64
	for _, c := range digits {
		n = min(10*n+int64(c-'0'), maxExponent)
	}
	return int64(sign) * n, (text[0] == 'e' || text[0] == 'E') && len(digits) > 0 && len(rest) == 0
}

// readDecimal reads a field's value: a number, or a string that holds one.
func readDecimal(value record.Text) (decimal, bool) {
	d, ok := parseDecimal(value.Bytes)
	if !ok && value.Quoted {
		return parseDecimal(value.Unescaped(nil))
	}
	return d, ok
}

func (d *decimal) digits() int { return len(d.head) + len(d.tail) }

// digit returns the ith digit, and zeros after the last.
func (d *decimal) digit(i int) int64 {
	if i < len(d.head) {
		return int64(d.head[i] - '0')
	}
	if i -= len(d.head); i < len(d.tail) {
		return int64(d.tail[i] - '0')
	}
	return 0
}

func (d *decimal) compare(e *decimal) int {
	if d.sign != e.sign {
		return cmp.Compare(d.sign, e.sign)
	}
	order := cmp.Compare(d.exponent, e.exponent)
	for i := 0; order == 0 && i < max(d.digits(), e.digits()); i++ {
		order = cmp.Compare(d.digit(i), e.digit(i))
	}
	return d.sign * order
}

// micro returns the number of millionths, rounded down, and whether that is
// exact. Magnitudes from 1,000 up are cut to 1,000: they are no coordinate.
func (d *decimal) micro() (n int64, exact bool) {
	if d.exponent > 3 {
		return int64(d.sign) * 1e9, false
	}
	whole := int(max(d.exponent+6, 0))
	for i := range whole {
		n = 10*n + d.digit(i)
	}
	exact = d.digits() <= whole
	if d.sign < 0 && !exact {
		n++
	}
	return int64(d.sign) * n, exact
}

// float is the nearest float64 to a coordinate, for tests against polygons.
func (d *decimal) float() float64 {
	var buffer [32]byte
	text := append(append(append(buffer[:0], "0."...), d.head...), d.tail...)
	text = strconv.AppendInt(append(text, 'e'), d.exponent, 10)
	f, _ := strconv.ParseFloat(string(text), 64) // the syntax is ours, and a coordinate is in range
	return float64(d.sign) * f
}

// append appends the number as JSON, in the one spelling that all equal numbers get.
func (d *decimal) append(dst []byte) []byte {
	const mostZeros = 30
	if d.sign < 0 {
		dst = append(dst, '-')
	}
	point, isPlain := 1, -mostZeros <= d.exponent && d.exponent <= int64(d.digits()+mostZeros)
	if isPlain {
		point = int(d.exponent)
	}
	for i := min(point-1, 0); i < max(point, d.digits()); i++ {
		if i == point {
			dst = append(dst, '.')
		}
		if dst = append(dst, '0'); i >= 0 {
			dst[len(dst)-1] += byte(d.digit(i))
		}
	}
	if isPlain {
		return dst
	}
	return strconv.AppendInt(append(dst, 'e'), d.exponent-1, 10)
}

// SetNumber sets n to the number that a value is or holds, in its shortest form. It fails if a digit of that is more than
// so many places from the point.
func SetNumber(n *apd.Decimal, value record.Text, places int64) bool {
	const digitsOfInt64 = 18
	d, ok := readDecimal(value)
	if !ok && value.Quoted {
		d, ok = parseDecimal(plainText(value))
	}
	exponent := d.exponent - int64(d.digits())
	if !ok || d.exponent > places || exponent < -places {
		return false
	}
	if d.digits() <= digitsOfInt64 {
		var whole int64
		for i := range d.digits() {
			whole = 10*whole + d.digit(i)
		}
		n.Coeff.SetInt64(whole)
	} else {
		n.Coeff.SetString(string(d.head)+string(d.tail), 10)
	}
	n.Form, n.Negative, n.Exponent = apd.Finite, d.sign < 0, int32(exponent)
	return true
}
