package dwc

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"strings"
	"unicode"

	"tidewater/internal/base/op"
	"tidewater/internal/front/terms"
)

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
	mapping, has := map[string]string{}, map[string]bool{}
	for _, name := range names {
		has[name] = true
	}
	for _, name := range names { // a term that is written as words, such as "Life stage"
		words, _, _ := cutUnit(name)
		if t, ok := terms.ByName()[letters(words)]; ok && !has[t.Name] && !strings.ContainsAny(words, "0123456789") && name[0] != '_' {
			mapping[name], has[t.Name] = t.Name, true
		}
	}
	for _, usual := range usualHeadings {
		i := slices.IndexFunc(names, func(name string) bool {
			words, _, _ := cutUnit(name)
			return strings.Contains(usual[1], " "+letters(words)+" ") || strings.Contains(usual[1], " "+letters(name)+" ")
		})
		if i >= 0 && !has[usual[0]] {
			mapping[names[i]] = usual[0]
		}
	}
	return mapping
}

// letters returns a heading without case, spaces, digits and punctuation.
func letters(heading string) string {
	return strings.Join(strings.FieldsFunc(strings.ToLower(heading), func(r rune) bool { return !unicode.IsLetter(r) }), "")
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
