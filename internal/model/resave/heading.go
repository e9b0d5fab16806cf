package resave

import (
	"strings"
	"unicode"

	"golang.org/x/text/encoding/charmap"
)

// Stem returns what is left of a heading however a program has made a name of it. R turns "% cover" into "X..cover", a
// database uses small letters, and a spreadsheet may garble its accents.
func Stem(heading string) string {
	words := strings.FieldsFunc(strings.ToLower(ungarble(heading, charmap.Windows1252)),
		func(r rune) bool { return !unicode.IsLetter(r) && !unicode.IsDigit(r) })
	stem := strings.Join(words, "")
	if prefixedByR().MatchString(heading) {
		return stem[1:]
	}
	return stem
}

// IsRenamed reports whether a heading is just what R, a database or a code page makes of a field's name.
func IsRenamed(heading, field string) bool {
	dotted := strings.Map(func(r rune) rune {
		if unicode.IsLetter(r) || unicode.IsDigit(r) || r == '_' {
			return r
		}
		return '.'
	}, field)
	return strings.EqualFold(ungarble(heading, charmap.Windows1252), field) || strings.EqualFold(heading, strings.ReplaceAll(dotted, ".", "_")) ||
		heading == dotted || heading == "X"+dotted && prefixedByR().MatchString(heading)
}

var prefixedByR = lazyRegexp(`^X[\d._]`)

// IsRowNumbers reports whether a heading is one that pandas, R or a GIS gives the numbers that it has added to rows.
func IsRowNumbers(heading string) bool { return rowNumbers().MatchString(heading) }

var rowNumbers = lazyRegexp(`^(Unnamed: 0(\.\d)?|Unnamed\.\.0|X(\.\d)?|\.\.\.1|field_1|(?i:fid|ogc_fid|objectid)|__index_level_0__)$`)
