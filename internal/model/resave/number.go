package resave

import (
	"math"
	"strconv"
	"strings"
	"unicode"

	"tidewater/internal/model/spelling"
)

// A spreadsheet holds 15 digits of a number, and saves those that it shows: about ten, or six and an exponent.
const heldDigits, shownDigits, shownWithExponent = 15, 10, 6

// fewestDigits is the least that a narrow column, or a format that counts digits, is taken to leave.
const fewestDigits = 4

// A numeral is a JSON number in its parts.
type numeral struct {
	value           float64
	whole, fraction string
	exponent        int
	scientific      bool
}

func parseNumeral(json string) (n numeral, ok bool) {
	value, err := strconv.ParseFloat(json, 64)
	digits, power, scientific := strings.Cut(strings.ToLower(strings.TrimPrefix(json, "-")), "e")
	n = numeral{value: value, scientific: scientific}
	n.whole, n.fraction, _ = strings.Cut(digits, ".")
	n.exponent, _ = strconv.Atoi(power)
	return n, err == nil && n.exponent > -300 && n.exponent < 300
}

func (n numeral) digits() string { return strings.Trim(n.whole+n.fraction, "0") }

// decimals counts the places down to the last digit that is not zero.
func (n numeral) decimals() int { return len(strings.TrimRight(n.fraction, "0")) - n.exponent }

// magnitude counts the places from the first digit down to the point.
func (n numeral) magnitude() int {
	return len(strings.TrimLeft(n.whole+n.fraction, "0")) - len(n.fraction) + n.exponent
}

// roundsTo reports whether x is n to so many decimals.
func (n numeral) roundsTo(x float64, decimals int) bool {
	const floatError = 4e-16
	return math.Abs(x-n.value) <= 0.5*math.Pow10(-decimals)+floatError*math.Abs(x)
}

// An amount is a cell that has a number, and perhaps the sign of a percentage or a currency.
type amount struct {
	spelling.Number
	bare, unit string
	inAccounts bool // its minus is shown as accountants' formats do
}

func readAmount(text string) amount {
	if !mayBeSpelled(text) {
		return amount{}
	}
	bare := strings.TrimFunc(text, func(r rune) bool { return r == '%' || unicode.In(r, unicode.Sc, unicode.Zs) })
	if bare == "" {
		return amount{}
	}
	signed, end := bare, len(bare)-1
	inAccounts := end > 0 && (bare[0] == '(' && bare[end] == ')' || bare[end] == '-')
	if inAccounts {
		signed = "-" + strings.TrimPrefix(bare[:end], "(")
	}
	return amount{spelling.ReadNumber(signed), bare, spelling.Trim(strings.Replace(text, bare, "", 1)), inAccounts}
}

// readExported is readAmount for a record's value, in which a point is the decimal mark if it can be.
func readExported(text string) amount {
	a := readAmount(text)
	if spelling.Decimal(a.bare, false) != "" {
		a.WithComma = ""
	}
	return a
}

// compareNumbers also reports whether both are numbers.
func compareNumbers(text, old string, wasText bool, mark spelling.Mark) (like likeness, both bool) {
	cell, was := readAmount(text), readExported(old)
	if cell.With(0) == "" || was.With(0) == "" {
		return like, false
	} else if cell.unit != was.unit && cell.unit != "" && cell.unit+was.unit != "%" {
		return like, true // no program adds that
	}
	for _, m := range []spelling.Mark{spelling.Point, spelling.Comma} {
		if mark == 0 || mark == m {
			like = best(like, compareAmounts(cell.With(m), cell.unit, was, wasText))
		}
	}
	if grouped := compareAmounts(cell.WithComma, cell.unit, was, wasText); like.relation == edited && grouped.loss == lostPoint {
		return grouped, true // 3.6543 is then shown as 36.543
	}
	like.doubt = mark == 0 && cell.Ambiguous() && like.loss != lostPoint
	return like, true
}

func compareAmounts(number, unit string, was amount, wasText bool) likeness {
	x, okX := parseNumeral(number)
	y, okY := parseNumeral(was.With(spelling.Point))
	other, _ := parseNumeral(was.With(spelling.Comma))
	switch equal := x.value == y.value && x.digits() == y.digits(); {
	case !okX || !okY:
		return likeness{}
	case was.Ambiguous() && (equal || x.value == other.value):
		return lost(guessed, "", extent{})
	case unit == "%" && was.unit == "":
		if y.roundsTo(x.value/100, heldDigits-y.magnitude()) && x.value != 0 {
			return likeness{relation: respelt}
		}
		return likeness{}
	case unit == "" && was.unit == "%":
		if y.roundsTo(100*x.value, heldDigits-y.magnitude()) {
			return lost(madeFraction, "", extent{})
		}
		return likeness{}
	case equal && wasText:
		return compareSpellings(x, y, unit, was)
	case equal, isSameFloat(x, y):
		return likeness{relation: respelt}
	case pointShape(was.bare) != "" && hasLostPoint(x, y):
		return lost(lostPoint, pointShape(was.bare), extent{})
	}
	return compareRounded(x, y)
}

// compareSpellings is for a text that has come back as the same number. As a code it may be another.
func compareSpellings(x, y numeral, unit string, was amount) likeness {
	f, _, has := spellingOf(y, was)
	switch {
	case (!has || f.shape == trailingZeros) && unit == "" && !x.scientific && len(x.fraction) > len(y.fraction):
		return lost(madeNumber, fewDecimals, brevity(x.fraction))
	case !has, unit != "", f.shape == trailingZeros && len(x.fraction) >= len(y.fraction):
		return likeness{relation: respelt}
	case f.shape == trailingZeros:
		return lost(f.loss, f.shape, extent{len(x.fraction), len(x.fraction)})
	}
	return lost(f.loss, f.shape, extent{})
}

// A text may lose its last zeros, or gain some. A number may gain leading ones.
const trailingZeros, fewDecimals, fewDigits = "1.10", "1.1", "7"

// brevity is the extent of fewDecimals and fewDigits.
func brevity(digits string) extent { return extent{maxSpelled - len(digits), maxSpelled - len(digits)} }

// spellingOf returns what a text loses by becoming the number n.
func spellingOf(n numeral, a amount) (_ form, _ extent, has bool) {
	switch {
	case a.unit == "%":
		return form{madeFraction, ""}, whole, n.fraction == ""
	case a.unit != "":
		return form{madeNumber, a.unit}, extent{}, true
	case hasZeros(a.bare):
		return form{lostZeros, strings.Trim(a.bare, "0123456789")}, whole, true
	case spelling.Decimal(a.bare, false) == "" || !isASCII(a.bare): // a program may show it as it was, so to keep it proves nothing
		return form{tidied, "1,5"}, extent{}, true
	case n.scientific:
		return form{madeNumber, "1e5"}, extent{}, true
	case a.bare[0] == '+':
		return form{madeNumber, "+" + strings.Trim(a.bare, "+0123456789")}, whole, true
	}
	return form{madeNumber, trailingZeros}, extent{len(n.fraction), len(n.fraction)}, strings.HasSuffix(n.fraction, "0")
}

var leadingNumber = lazyRegexp(`^[-+]?\d+(\.\d+)?`)

// isLeadingNumber reports whether a value is what GDAL makes of a text in a column of numbers: 12 of "12,5", 0 of "many".
func isLeadingNumber(value, text string) bool {
	x, ok := parseNumeral(value)
	y, _ := strconv.ParseFloat(leadingNumber().FindString(text), 64)
	return ok && x.value == y
}

var mixedNumber = lazyRegexp(`^(\d+) (\d+)/([1-9]\d*)$`)

// isMixedNumber reports whether a text is the number that a spreadsheet makes of one such as 1 1/2.
func isMixedNumber(text, old string) bool {
	m := mixedNumber().FindStringSubmatch(old)
	if m == nil {
		return false
	}
	part := func(text string) float64 { x, _ := strconv.ParseFloat(text, 64); return x }
	return math.Abs(part(spelling.Decimal(text, true))-part(m[1])-part(m[2])/part(m[3])) < 1e-8
}

func hasZeros(text string) bool {
	return len(text) > 1 && text[0] == '0' && spelling.Digits(text[1:2])
}

// pointShape returns "" unless a spreadsheet with decimal commas may take a number's point to set off thousands.
// LibreOffice does so before just three digits, and Excel before more too.
func pointShape(text string) string {
	if whole, fraction, mark := spelling.Plain(text); mark == spelling.Point && whole != "" && len(fraction) >= 3 {
		return strconv.Itoa(min(len(fraction), 4))
	}
	return ""
}

// hasLostPoint reports whether x is the whole number that y's digits make.
func hasLostPoint(x, y numeral) bool {
	digits, _ := parseNumeral(y.whole + y.fraction)
	digits.value = math.Copysign(digits.value, y.value)
	return x.value == digits.value || isRoundedOff(x, digits)
}

// isSameFloat reports whether x is y as a program prints the float that it has made of it.
func isSameFloat(x, y numeral) bool {
	if x.value != y.value || x.fraction == "" {
		return false
	}
	printed, _ := parseNumeral(strconv.FormatFloat(y.value, 'e', max(len(x.digits())-1, 0), 64))
	return len(x.digits()) > len(y.digits()) && x.digits() == printed.digits()
}

func compareRounded(x, y numeral) likeness {
	if isRoundedOff(x, y) {
		if shape := longShape(y); shape != "" && !x.scientific {
			return lost(lostDigits, shape, extent{})
		} else if x.scientific || y.roundsTo(x.value, heldDigits-y.magnitude()) {
			return lost(lostDigits, "", unbounded)
		}
		width := max(len(x.whole+x.fraction), shownDigits) + 1 // a minus takes the room of a digit
		return lost(lostDigits, "", extent{width, width})
	}
	decimals := x.decimals()
	if !y.roundsTo(x.value, decimals) || decimals >= y.decimals() {
		return likeness{}
	}
	for decimals+1 < y.decimals() && y.roundsTo(x.value, decimals+1) { // 55.1 may be 55.103 to two places
		decimals++
	}
	digits := decimals + y.magnitude()
	if digits < fewestDigits && !x.scientific {
		digits = 0
	}
	return lost(lostDecimals, "", extent{decimals, digits})
}

// longShape tells the whole numbers that only a spreadsheet rounds from those that any float does. It is "" for others.
func longShape(n numeral) string {
	if n.scientific || n.fraction != "" || len(n.digits()) <= heldDigits {
		return ""
	}
	return strconv.FormatBool(math.Abs(n.value) < 1<<53)
}

// isFloat reports whether a whole number is what some program prints of the float y.
func (n numeral) isFloat(y float64) bool {
	return n.whole == strconv.FormatFloat(math.Abs(y), 'f', 0, 64) || n.whole == strconv.FormatFloat(math.Abs(y), 'f', -1, 64)
}

// isRoundedOff reports whether x is all that a program holds or shows of y when no format is set.
func isRoundedOff(x, y numeral) bool {
	agree := func(digits int) bool { return y.roundsTo(x.value, digits-y.magnitude()) }
	switch kept := len(x.digits()); {
	case kept > heldDigits && x.fraction == "":
		return x.isFloat(y.value)
	case kept > heldDigits:
		return agree(heldDigits)
	case kept >= len(y.digits()):
		return false
	case x.scientific:
		return agree(max(kept, shownWithExponent))
	case y.fraction == "": // it is shown whole, but for what a float lacks. Excel cuts that off
		return agree(heldDigits) || len(x.whole) == len(y.whole) && len(y.whole) > heldDigits && x.value*y.value > 0 &&
			x.whole[:heldDigits] == y.whole[:heldDigits]
	default:
		return len(x.whole+x.fraction) >= shownDigits && agree(kept) || agree(max(kept, shownDigits))
	}
}

func numberForms(text string, isText bool, f func(form, extent)) {
	a := readExported(text)
	if a.With(0) == "" || a.Ambiguous() {
		if strings.Contains(text, " ") && mixedNumber().MatchString(text) {
			f(form{madeDecimal, ""}, whole)
		}
		return
	}
	n, ok := parseNumeral(a.With(spelling.Point))
	if !ok {
		return
	}
	if spelt, e, has := spellingOf(n, a); has && isText {
		f(spelt, e)
	}
	if a.WithPoint == "" || a.unit != "" {
		return // a program may have taken it for text
	}
	if !n.scientific && text == a.WithPoint { // a program may leave 010 as text
		f(form{madeNumber, fewDigits}, brevity(n.whole))
		if isText {
			f(form{madeNumber, fewDecimals}, brevity(n.fraction))
		}
	}
	f(form{lostDecimals, ""}, extent{n.decimals(), len(n.digits())})
	if width := min(len(n.whole+n.fraction), heldDigits); n.fraction != "" && width > shownDigits {
		f(form{lostDigits, ""}, extent{width, width})
	}
	if shape := longShape(n); shape != "" && (math.Abs(n.value) < 1<<53 || !n.isFloat(n.value)) {
		f(form{lostDigits, shape}, whole)
	}
	if shape := pointShape(text); shape != "" && n.whole != "0" && len(n.whole) <= 3 {
		f(form{lostPoint, shape}, whole)
	}
}
