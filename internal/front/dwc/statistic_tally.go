package dwc

import (
	"math"
	"slices"
	"strconv"
	"strings"

	"tidewater/internal/front/object"
)

// A columnTally sums up the cells of a column.
type columnTally struct {
	filled, n                 int  // the cells with a value, and those with a number
	lettered                  bool // one of them has no digit
	sum, squares, least, most float64
}

func (t *columnTally) add(cell string) {
	const strayTexts = 8 // beyond those, a column that is mostly text is not parsed
	if cell == "" || cell == "NA" {
		return
	}
	t.filled, t.lettered = t.filled+1, t.lettered || !object.HasDigit(cell)
	if t.filled > 2*t.n+strayTexts {
		return
	}
	if x, ok := floatOf(cell); ok {
		if t.n++; t.n == 1 {
			t.least, t.most = x, x
		}
		t.sum, t.squares, t.least, t.most = t.sum+x, t.squares+x*x, min(t.least, x), max(t.most, x)
	}
}

func floatOf(cell string) (float64, bool) {
	if len(cell) > 64 { // an error would copy it
		return 0, false
	}
	x, err := strconv.ParseFloat(strings.Replace(strings.TrimSpace(cell), ",", ".", 1), 64)
	return x, err == nil && !math.IsNaN(x) && !math.IsInf(x, 0)
}

// A statisticMatch says how unlikely it is that a record's number agrees with a statistic of its column as it does.
type statisticMatch int

const (
	noMatch     statisticMatch = iota
	commonMatch                // the least or greatest, or how many there are
	looseMatch                 // a mean or a spread, in few digits
	closeMatch                 // the sum, in one digit
	longMatch                  // the sum in more, or a mean or a spread with decimals and three digits
)

// match compares a number with the column's statistics, rounded to its decimals.
func (t *columnTally) match(cell string) statisticMatch {
	x, ok := floatOf(cell)
	if !ok || t.n == 0 {
		return noMatch
	}
	whole, fraction, _ := strings.Cut(strings.Replace(cell, ",", ".", 1), ".")
	digits := len(strings.TrimLeft(whole+fraction, "+-0"))
	is := func(statistic float64) bool {
		return math.Abs(x-statistic) <= 0.5*math.Pow10(-len(fraction))+1e-9*math.Abs(x)
	}
	n := float64(t.n)
	scatter := max(t.squares-t.sum*t.sum/n, 0)
	variance := scatter / (n - 1)
	others := []float64{t.sum / n, variance, math.Sqrt(variance), math.Sqrt(scatter / n), math.Sqrt(variance / n), t.most - t.least}
	switch isOther := slices.ContainsFunc(others, is); {
	case is(t.least) || is(t.most):
		return commonMatch
	case is(t.sum) && digits > 1, isOther && digits > 2 && fraction != "":
		return longMatch
	case is(t.sum):
		return closeMatch
	case isOther:
		return looseMatch
	case x == n:
		return commonMatch
	}
	return noMatch
}
