// Package spelling reads numbers, dates, angles and names as people write them in tables.
//
// Its functions see one cell. Where a cell has several readings they return them all, and leave the choice to a caller
// that knows the rest of the table.
package spelling

import "strings"

// A Mark is a set of decimal marks.
type Mark byte

// The decimal marks.
const (
	Point Mark = 1 << iota
	Comma
)

// A Number is a cell's value as JSON under each decimal mark, or "" if it is no number under that one.
type Number struct{ WithPoint, WithComma string }

// ReadNumber reads a number whose thousands may be set off by points, commas, spaces or apostrophes.
func ReadNumber(text string) Number {
	if whole, fraction, mark := Plain(text); len(fraction) == 3 && whole != "" && len(whole) <= 3 && whole[0] != '0' && mark == Point {
		return Number{text, text[:len(text)-4] + fraction} // the common case of doubt, and quicker so
	}
	text = fold(text)
	return Number{Decimal(ungroup(text, '.', ", '"), false), Decimal(ungroup(text, ',', ". '"), true)}
}

// Ambiguous reports whether the value depends on the decimal mark, as that of 1.200 does.
func (n Number) Ambiguous() bool {
	return n.WithPoint != "" && n.WithComma != "" && n.WithPoint != n.WithComma
}

// Shows returns the decimal mark that the writer must have used, or 0 if either would do.
func (n Number) Shows() Mark {
	switch {
	case n.WithPoint != "" && n.WithComma == "":
		return Point
	case n.WithPoint == "" && n.WithComma != "":
		return Comma
	}
	return 0
}

// With returns the value under a decimal mark, or else the only one that the cell has.
func (n Number) With(m Mark) string {
	if m == Comma && n.WithComma != "" || n.WithPoint == "" {
		return n.WithComma
	}
	return n.WithPoint
}

// ungroup takes the separators of thousands out, or returns "" if they don't stand where those do.
func ungroup(text string, mark byte, separators string) string {
	first := strings.IndexAny(text, separators)
	if first < 0 {
		return text
	}
	end := strings.IndexByte(text, mark)
	if end < 0 {
		end = len(text)
	}
	lead := strings.TrimLeft(text[:first], "+-")
	if end < first || len(lead) < 1 || len(lead) > 3 || lead[0] == '0' || strings.ContainsAny(text[end:], separators) {
		return ""
	}
	groups := strings.Split(text[first+1:end], text[first:first+1])
	for i, group := range groups {
		lakhs := len(group) == 2 && i < len(groups)-1 && text[first] == ',' && len(lead) < 3 // India's 1,23,456
		if len(group) != 3 && !lakhs || !Digits(group) {
			return ""
		}
	}
	return text[:first] + strings.Join(groups, "") + text[end:]
}

// Decimal respells a decimal as a JSON number with the same digits ("+07." is
// 7, ".50" is 0.50). It returns "" for anything else. Ids are made of its results, so it is frozen.
func Decimal(s string, decimalComma bool) string {
	if decimalComma {
		s = strings.Replace(s, ",", ".", 1)
	}
	if whole, _, mark := Plain(s); mark != Comma && whole != "" && (whole[0] != '0' || len(whole) == 1) {
		return s // as most are
	}
	sign, exponent := "", ""
	if rest, ok := strings.CutPrefix(s, "-"); ok {
		sign, s = "-", rest
	} else if rest, ok := strings.CutPrefix(s, "−"); ok { // a typesetter's minus
		sign, s = "-", rest
	} else {
		s = strings.TrimPrefix(s, "+")
	}
	if i := strings.IndexAny(s, "eE"); i >= 0 {
		s, exponent = s[:i], s[i:]
		power := exponent[1:]
		if power != "" && (power[0] == '+' || power[0] == '-') {
			power = power[1:]
		}
		if power == "" || !Digits(power) {
			return ""
		}
	}
	whole, fraction, _ := strings.Cut(s, ".")
	if whole == "" && fraction == "" || !Digits(whole) || !Digits(fraction) {
		return ""
	}
	if whole = strings.TrimLeft(whole, "0"); whole == "" {
		whole = "0"
	}
	if fraction == "" {
		return sign + whole + exponent
	}
	return sign + whole + "." + fraction + exponent
}

// Plain cuts a number that is only digits, with perhaps a minus before and one mark among them. For any other text,
// whole is "".
func Plain(s string) (whole, fraction string, mark Mark) {
	s = strings.TrimPrefix(s, "-")
	at := 0
	for at < len(s) && s[at]-'0' <= 9 {
		at++
	}
	switch {
	case at == len(s):
		return s, "", 0
	case at == len(s)-1 || !Digits(s[at+1:]):
	case s[at] == '.':
		return s[:at], s[at+1:], Point
	case s[at] == ',':
		return s[:at], s[at+1:], Comma
	}
	return "", "", 0
}

// Digits reports whether s has nothing but digits.
func Digits(s string) bool {
	for i := range len(s) {
		if s[i] < '0' || s[i] > '9' {
			return false
		}
	}
	return true
}
