package dwc

import (
	"math"
	"strconv"
	"strings"

	"github.com/xuri/nfp"

	"tidewater/internal/front/object"
	"tidewater/internal/model/spelling"
)

// A numberStyle is what a number is shown as.
type numberStyle byte

const (
	asNumber numberStyle = iota
	asDate               // or a time of day
	asDuration
)

// A numberFormat is how a cell shows its number (ECMA-376, part 1, 18.8.31).
type numberFormat struct {
	style numberStyle
	parts string       // of a date, those of "ymdhs" that it shows
	masks []numberMask // of positive numbers, and perhaps of negative ones and of zero
}

// A numberMask is one section of a format.
type numberMask struct {
	whole     []string // up to the decimal point: a placeholder "0" or "#", or else a quote and literal text
	decimals  int      // that are shown even if they are zeros
	suffix    string
	zeros     int // in whole
	thousands int // how often the number is divided by 1000: once for each comma after its last place
	percent   bool
	amount    bool // it has thousands, an exponent or a fraction, as no code has
	applies   func(float64) bool
}

// standardFormat returns the code of one of the standard's own formats, or of one that means the same here.
func standardFormat(id int) string {
	switch {
	case id == 9:
		return "0%"
	case id == 10:
		return "0.00%"
	case id == 17:
		return "mmm-yy"
	case id == 46:
		return "[h]:mm:ss"
	case id >= 14 && id <= 22 || id >= 27 && id <= 36 || id >= 45 && id <= 47 || id >= 50 && id <= 58:
		return "yyyy-mm-dd hh:mm:ss"
	}
	return ""
}

var (
	formatLiteral = object.LazyRegexp(`[\\_*].|"[^"]*"`)
	anyCharacter  = object.LazyRegexp(`(?s).`)
)

func parseNumberFormat(code string) (f numberFormat) {
	const longest = 1024 // Excel allows 255 characters
	// The parser finds placeholders even between quotes, but not after a backslash.
	code = formatLiteral().ReplaceAllStringFunc(code[:min(len(code), longest)], func(text string) string {
		if text[0] != '"' {
			return text
		}
		return anyCharacter().ReplaceAllString(text[1:len(text)-1], `\$0`)
	})
	parser, dated := nfp.NumberFormatParser(), ""
	for _, section := range parser.Parse(code) {
		for _, token := range section.Items {
			if token.TType == nfp.TokenTypeElapsedDateTimes {
				return numberFormat{style: asDuration}
			} else if token.TType == nfp.TokenTypeDateTimes {
				dated += strings.ToLower(token.TValue)
			}
		}
		if section.Type != nfp.TokenSectionText {
			f.masks = append(f.masks, maskOf(section.Items))
		}
	}
	for _, part := range "ymdhs" {
		if strings.ContainsRune(dated, part) {
			f.style, f.parts = asDate, f.parts+string(part)
		}
	}
	return f
}

func maskOf(tokens []nfp.Token) (m numberMask) {
	pointed := false
	for _, token := range tokens {
		if strings.Trim(token.TValue, ",") == "" && m.whole != nil && m.suffix == "" {
			m.thousands, token.TType = m.thousands+len(token.TValue), nfp.TokenTypeThousandsSeparator
		}
		switch token.TType {
		case nfp.TokenTypeGeneral:
			m.addPlaces("#")
		case nfp.TokenTypeZeroPlaceHolder, nfp.TokenTypeHashPlaceHolder, nfp.TokenTypeDigitalPlaceHolder:
			if m.thousands = 0; pointed {
				m.decimals += strings.Count(token.TValue, "0")
			} else {
				m.addPlaces(strings.ReplaceAll(token.TValue, "?", "#"))
			}
		case nfp.TokenTypeDecimalPoint:
			pointed = true
		case nfp.TokenTypePercent:
			m.percent = true
		case nfp.TokenTypeLiteral:
			m.suffix += token.TValue
		case nfp.TokenTypeThousandsSeparator, nfp.TokenTypeExponential, nfp.TokenTypeFraction, nfp.TokenTypeDateTimes:
			m.amount = true // the last is the E of 0E-0
		case nfp.TokenTypeCondition:
			m.applies = conditionOf(token.TValue)
		}
	}
	return m
}

func (m *numberMask) addPlaces(places string) {
	if m.suffix != "" {
		m.whole, m.suffix = append(m.whole, `"`+m.suffix), ""
	}
	m.whole, m.zeros = append(m.whole, strings.Split(places, "")...), m.zeros+strings.Count(places, "0")
}

// conditionOf reads one such as "<=9999".
func conditionOf(text string) func(float64) bool {
	bound, _ := strconv.ParseFloat(strings.TrimLeft(text, "<=>"), 64)
	return func(n float64) bool {
		return n < bound && strings.Contains(text, "<") || n == bound && strings.Contains(text, "=") || n > bound && strings.Contains(text, ">")
	}
}

// mask returns the section that shows a number, and whether a minus is put before it.
func (f numberFormat) mask(n float64) (_ numberMask, minus bool) {
	for i, m := range f.masks {
		isLast := i == len(f.masks)-1
		if m.applies != nil && m.applies(n) || m.applies == nil && (isLast || i == 0 && (n > 0 || n == 0 && len(f.masks) == 2) || i == 1 && n < 0) {
			return m, n < 0 && i == 0
		}
	}
	return numberMask{}, n < 0
}

// show returns a number as a column's cell shows it, with all its stored digits. It returns "" if the format is only
// decoration, as thousands, a currency or a count's zeros are.
func (f numberFormat) show(n float64, c column) string {
	m, minus := f.mask(n)
	if m.percent && (!c.kind.IsNumeric() || c.name == "sampleSizeValue") {
		return numberMask{whole: []string{"0"}, decimals: m.decimals, suffix: "%"}.fill(100*n, n < 0)
	} else if m.percent || len(m.whole) < 2 && m.suffix == "" || m.whole == nil {
		return ""
	}
	switch shown := strings.TrimSpace(m.fill(n, minus)); {
	case c.kind.Axis() != "":
		if words := headingWord().FindAllString(m.suffix, -1); words != nil && c.kind.Axis().Hemisphere(words[len(words)-1]) == "" {
			shown = strings.TrimSuffix(shown, strings.TrimRight(m.suffix, " ")) // such as "degs"
		}
		if angle := c.kind.Axis().Read(shown); angle.Degrees != "" && !sameAngle(angle.Degrees, n, shown) {
			return shown
		}
	case c.isLength():
		if unit := strings.ToLower(strings.Trim(m.suffix, " .")); unitLength(unit) != 0 && unitLength(unit) != 1 {
			return inMetres(n/math.Pow10(3*m.thousands), unitLength(unit))
		}
	case c.kind.IsNumeric(), c.kind.IsQuantity() && c.name != "measurementValue", m.amount, n < 0:
	case m.isCode():
		return shown
	}
	return ""
}

// sameAngle reports whether a coordinate is shown as what is stored. Red or brackets may stand for its minus.
func sameAngle(degrees string, stored float64, shown string) bool {
	return sameSize(degrees, rounded(stored)) && math.Abs(stored) <= 180 && (letters(shown) == "" || degrees[0] == '-' == (stored < 0))
}

// isCode reports whether a mask adds leading zeros, or more before its last digit than a currency's sign.
func (m numberMask) isCode() bool {
	for i, place := range m.whole {
		if text, ok := strings.CutPrefix(place, `"`); ok && m.decimals == 0 && (i > 0 && object.Filled(strings.Trim(text, "'’")) || letters(text) != "" || object.HasDigit(text)) {
			return true
		}
	}
	return m.zeros > 1
}

func (m numberMask) fill(n float64, minus bool) string {
	digits, fraction, _ := spelling.Plain(rounded(math.Abs(n)))
	shown := m.suffix
	if fraction += strings.Repeat("0", max(0, m.decimals-len(fraction))); fraction != "" {
		shown = "." + fraction + shown
	}
	digits = strings.Repeat("0", max(0, m.zeros-len(digits))) + digits
	for i := len(m.whole) - 1; i >= 0; i-- {
		text, isLiteral := strings.CutPrefix(m.whole[i], `"`)
		if isFirst := i == 0 || i == 1 && m.whole[0][0] == '"'; !isLiteral && (isFirst || digits == "") {
			text, digits = digits, ""
		} else if !isLiteral {
			text, digits = digits[len(digits)-1:], digits[:len(digits)-1]
		}
		shown = text + shown
	}
	if minus {
		return "-" + shown
	}
	return shown
}

// showDate returns a day in ISO 8601 as a column's cell shows it, or "" if that means the same. A spreadsheet stores
// the first day where a month was typed. Any other day was typed too, and stays unless the column is for one part.
func (f numberFormat) showDate(day string, c column) string {
	if part, ok := map[string][2]int{"year": {0, 4}, "month": {5, 7}, "day": {8, 10}}[c.name]; ok && f.parts == c.name[:1] && len(day) >= part[1] && day[4] == '-' {
		return day[part[0]:part[1]]
	}
	if shown, ok := strings.CutSuffix(day, map[string]string{"ym": "-01", "y": "-01-01"}[f.parts]); ok && shown != day {
		return shown
	}
	return ""
}
