package spelling

import (
	"cmp"
	"math"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"sync"
)

// An Axis is the letters of its two hemispheres, the positive one first.
type Axis string

// The two axes.
const (
	Latitude  Axis = "NS"
	Longitude Axis = "EW"
)

var angleSyntax = sync.OnceValue(func() *regexp.Regexp {
	const n = `(\d+(?:[.,]\d+)?)`
	return regexp.MustCompile(`(?i)^([-+NSEW]?)\s*` + n + `(?:\s*[°º:]\s*|\s+|\b)(?:` + n + `(?:\s*['′’:]\s*|\s+|\b)(?:` + n + `\s*(?:["″”]|'')?\s*)?)?([NSEW]?)$`)
})

// Chart reads a coordinate as a chart gives it, such as 55°30.2'N or W 3 15 20, and returns decimal degrees to six
// places. It returns "" for a plain number and for anything doubtful. Ids are made of its results, so it is frozen.
func (a Axis) Chart(text string) string {
	letters := string(a)
	if letters == "" || Decimal(text, true) != "" {
		return ""
	}
	text = strings.ToUpper(strings.TrimSpace(text))
	if i := len(text) - 1; i > 0 && strings.Contains(letters, text[i:]) {
		text = text[:i] + " " + text[i:] // so that a number ends at a word's end
	}
	m := angleSyntax().FindStringSubmatch(text)
	if m == nil || m[1] != "" && m[5] != "" || !strings.Contains("+-"+letters, m[1]+m[5]) {
		return ""
	}
	degrees := 0.0
	for i, part := range m[2:5] {
		n, _ := strconv.ParseFloat(strings.Replace(part, ",", ".", 1), 64)
		if i > 0 && (n >= 60 || part != "" && !Digits(m[1+i])) {
			return ""
		}
		degrees += n / math.Pow(60, float64(i))
	}
	if degrees = math.Round(degrees*1e6) / 1e6; strings.ContainsAny(m[1]+m[5], "-SW") && degrees > 0 {
		degrees = -degrees
	}
	return strconv.FormatFloat(degrees, 'f', -1, 64)
}

// Hemisphere returns the letter of a cell such as "s", "South" or "SW", or "" if it names no hemisphere of this axis.
func (a Axis) Hemisphere(text string) string {
	if both := strings.ToUpper(text); slices.Contains([]string{"NE", "NW", "SE", "SW"}, both) {
		return string(both[strings.IndexAny(both, string(a))])
	}
	word := strings.ToLower(strings.Trim(text, "°. "))
	for _, letter := range strings.Split(string(a), "") {
		if slices.Contains(hemisphereNames[letter], word) {
			return letter
		}
	}
	return ""
}

// hemisphereNames lacks O, which is east in some languages and west in others.
var hemisphereNames = map[string][]string{
	"N": {"n", "north", "northern", "nord", "noord", "norte"},
	"S": {"s", "south", "southern", "sud", "süd", "sur", "sul", "zuid", "syd", "sør"},
	"E": {"e", "east", "eastern", "est", "este", "leste", "ost", "oost", "øst", "öst"},
	"W": {"w", "west", "western", "ouest", "oeste", "ovest", "vest", "väst"},
}

// An Angle is a coordinate's two readings, in decimal degrees. One that it can't have is "".
type Angle struct {
	Degrees string // as decimal degrees, or as a chart gives them
	GPS     string // as degrees and minutes that run together: NMEA's ddmm.m, or ddmmss
	Long    bool   // it has a GPS reading, and more digits before the mark than degrees can have
	Letter  bool   // it names its hemisphere
}

var (
	angleMarks = strings.NewReplacer("˚", "°", "DEG", "°", "D", "°", "M", "'",
		"NORTH", "N", "SOUTH", "S", "EAST", "E", "WEST", "W")
	dashedMark  = regexp.MustCompile(`(\d)-(\d)`)
	wholeRange  = regexp.MustCompile(`^-?\d+-\d+$`)
	fineDegrees = regexp.MustCompile(`^\D*(\d+[.,]\d{7,})\D*$`)
	oneNumber   = regexp.MustCompile(`^([-+NSEW]?) ?(\d+)([.,]\d+)?(?:,? ?([NSEW]))?$`)
)

// Read returns the readings of a coordinate.
func (a Axis) Read(text string) Angle {
	text = fold(text)
	angle := Angle{Degrees: Decimal(text, true)}
	text = strings.ToUpper(text)
	if strings.Contains(text, "°") && !strings.Contains(text[1:], "-") { // none of the patterns below can match
		angle.Degrees = a.exact(angleMarks.Replace(text))
		return angle
	}
	m := oneNumber.FindStringSubmatch(text)
	if m == nil && wholeRange.MatchString(text) { // 55-56 is more likely from 55 to 56 than 55°56'
		return angle
	} else if m == nil {
		angle.Degrees = cmp.Or(angle.Degrees, a.exact(dashedMark.ReplaceAllString(angleMarks.Replace(text), "$1 $2")))
		return angle
	}
	before, whole, fraction, after := m[1], m[2], m[3], m[4]
	angle.Letter = strings.Trim(before+after, "+-") != ""
	if angle.Degrees == "" {
		angle.Degrees = a.exact(before + whole + fraction + after)
	}
	gps := a.Chart(before + apart(whole) + fraction + after)
	if degrees, err := strconv.ParseFloat(gps, 64); err == nil && math.Abs(degrees) <= a.Limit() {
		angle.GPS, angle.Long = gps, len(whole) > len("180")
	}
	return angle
}

// exact is Chart, but decimal degrees keep all their digits.
func (a Axis) exact(text string) string {
	degrees := a.Chart(text)
	m := fineDegrees.FindStringSubmatch(text)
	if degrees == "" || m == nil {
		return degrees
	}
	if degrees = strings.TrimSuffix(strings.TrimRight(Decimal(m[1], true), "0"), "."); strings.ContainsAny(text, "-SW") && degrees != "0" {
		return "-" + degrees
	}
	return degrees
}

// Limit is the most degrees that a coordinate can have.
func (a Axis) Limit() float64 {
	if a == Latitude {
		return 90
	}
	return 180
}

// apart sets degrees, minutes and any seconds apart.
func apart(digits string) string {
	n := len(digits)
	switch {
	case n > len("dddmm"):
		return digits[:n-4] + " " + digits[n-4:n-2] + " " + digits[n-2:]
	case n > len("mm"):
		return digits[:n-2] + " " + digits[n-2:]
	}
	return "0 " + digits
}
