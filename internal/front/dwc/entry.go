package dwc

import (
	"cmp"
	"fmt"
	"maps"
	"math"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"sync"
	"unicode"

	"tidewater/internal/base/op"
)

var angleSyntax = sync.OnceValue(func() *regexp.Regexp {
	const n = `(\d+(?:[.,]\d+)?)`
	return regexp.MustCompile(`(?i)^([-+NSEW]?)\s*` + n + `(?:\s*[°º:]\s*|\s+|\b)(?:` + n + `(?:\s*['′’:]\s*|\s+|\b)(?:` + n + `\s*(?:["″”]|'')?\s*)?)?([NSEW]?)$`)
})

// Degrees reads a latitude or a longitude as a chart gives it, such as 55°30.2'N or W 3 15 20, and returns
// decimal degrees to six places. It returns "" for other fields and for anything doubtful.
func Degrees(field, text string) string {
	letters := map[string]string{"decimalLatitude": "NS", "decimalLongitude": "EW"}[field]
	if letters == "" || number(text, true) != "" {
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
		if i > 0 && (n >= 60 || part != "" && !allDigits(m[1+i])) {
			return ""
		}
		degrees += n / math.Pow(60, float64(i))
	}
	if degrees = math.Round(degrees*1e6) / 1e6; strings.ContainsAny(m[1]+m[5], "-SW") && degrees > 0 {
		degrees = -degrees
	}
	return strconv.FormatFloat(degrees, 'f', -1, 64)
}

// usualHeadings are what logbooks call the terms that searches need, without case, spaces and punctuation.
var usualHeadings = [...][2]string{
	{"scientificName", " scientificname species speciesname taxon taxonname latinname "},
	{"decimalLatitude", " decimallatitude latitude lat latdd latdeg "},
	{"decimalLongitude", " decimallongitude longitude lon long lng londd longdd londeg "},
	{"eventDate", " eventdate date datetime timestamp sampledate observationdate "},
	{"individualCount", " individualcount count individuals "},
}

// suggestMap returns the --map that would give a record with these fields the terms that it lacks.
func suggestMap(names []string) map[string]string {
	mapping := map[string]string{}
	for _, usual := range usualHeadings {
		i := slices.IndexFunc(names, func(name string) bool {
			words := strings.FieldsFunc(strings.ToLower(name), func(r rune) bool { return !unicode.IsLetter(r) })
			return strings.Contains(usual[1], " "+strings.Join(words, "")+" ")
		})
		if i >= 0 && !slices.Contains(names, usual[0]) {
			mapping[names[i]] = usual[0]
		}
	}
	return mapping
}

// mapFlags spells a mapping for a shell.
func mapFlags(mapping map[string]string) string {
	var flags []string
	for _, from := range slices.SortedFunc(maps.Keys(mapping), func(a, b string) int { return cmp.Compare(mapping[a], mapping[b]) }) {
		flag := from + "=" + mapping[from]
		if strings.ContainsFunc(from, func(r rune) bool { return !unicode.IsLetter(r) && r != '_' }) {
			flag = fmt.Sprintf("%q", flag)
		}
		flags = append(flags, "--map "+flag)
	}
	return strings.Join(flags, " ")
}

// A HeadingError refuses a table in which no column is known to name the species.
type HeadingError struct {
	error
	SuggestedMap map[string]string
}

func (e *HeadingError) Unwrap() error { return e.error }

// ParseMap reads an Options.Map from texts of the form COLUMN=FIELD.
func ParseMap(pairs []string) (map[string]string, error) {
	mapping := map[string]string{}
	for _, pair := range pairs {
		i := strings.LastIndex(pair, "=")
		if i < 0 {
			return nil, op.BadInput("--map %q is not COLUMN=FIELD", pair)
		}
		mapping[pair[:i]] = pair[i+1:]
	}
	return mapping, nil
}
