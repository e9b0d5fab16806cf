package bulk

import (
	"math"
	"regexp"
	"strconv"
	"strings"
	"sync"
)

// A spreadsheet holds 15 digits of a number, and saves those that it shows: about ten, or six and an exponent.
const heldDigits, shownDigits, shownWithExponent = 15, 10, 6

var numeral = sync.OnceValue(func() *regexp.Regexp { return regexp.MustCompile(`^(-?)(\d+)(?:[.,](\d+))?([eE][-+]?\d+)?$`) })

// isResaved reports whether a cell is what a spreadsheet makes of a value that nobody has touched: TRUE for true, 7.5 for
// 007.50, or a long number with its end rounded off. Each only loses something, so 007 in place of 7 is an edit.
func isResaved(cell, value string) bool {
	if cell == "TRUE" || cell == "FALSE" {
		return strings.EqualFold(cell, value)
	}
	const sign, whole, fraction, exponent = 1, 2, 3, 4
	c, v := numeral().FindStringSubmatch(cell), numeral().FindStringSubmatch(value)
	if c == nil || v == nil || strings.Contains(value, ",") || len(c[whole]) > 1 && c[whole][0] == '0' {
		return false
	}
	x, _ := strconv.ParseFloat(strings.Replace(cell, ",", ".", 1), 64)
	y, _ := strconv.ParseFloat(value, 64)
	significant := func(n []string) int { return len(strings.Trim(n[whole]+n[fraction], "0")) }
	kept, had := significant(c), significant(v)
	switch {
	case c[exponent] == "" && strings.HasSuffix(c[fraction], "0") || kept > heldDigits || math.IsInf(y, 0):
		return false
	case kept >= had:
		return x == y && strings.Trim(c[whole]+c[fraction], "0") == strings.Trim(v[whole]+v[fraction], "0")
	case c[exponent] != "":
		return agree(x, y, max(kept, shownWithExponent))
	case c[fraction] == "": // it is shown whole, but for what a float lacks
		return agree(x, y, heldDigits)
	}
	return len(c[whole]+c[fraction]) >= shownDigits && agree(x, y, kept) || agree(x, y, max(kept, shownDigits))
}

// agree reports whether x is y rounded to so many significant digits.
func agree(x, y float64, digits int) bool {
	unit := math.Pow10(int(math.Floor(math.Log10(math.Abs(y)))) + 1 - digits)
	return math.Abs(x-y) <= 0.6*unit // a half, and room for the floats' own rounding
}
