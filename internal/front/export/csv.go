package export

import (
	"encoding/csv"
	"io"
	"slices"
	"strings"
	"unicode"
	"unicode/utf8"

	"tidewater/internal/front/object"
	"tidewater/internal/front/terms"
)

func (a *Answer) writeCSV(w io.Writer, withRoot bool) error {
	columns, shapes, err := a.columns()
	if err != nil {
		return err
	}
	// A table that needs guards has its root, by which an import knows to take them off.
	withRoot = withRoot || shapes.anyHas(hasFormula) || slices.ContainsFunc(columns, func(name string) bool { return terms.Guarded(name) != name })
	credits := strings.Join(a.Credits.Lines(), terms.CreditsSeparator)
	if withRoot && credits != "" {
		columns = append(columns, terms.CreditsColumn)
	}
	if withRoot {
		columns = append(columns, terms.RootColumn)
	}
	headings := slices.Clone(columns)
	for i := 0; withRoot && i < len(headings); i++ {
		headings[i] = terms.Guarded(headings[i])
	}
	if err := csv.NewWriter(w).WriteAll([][]string{headings}); err != nil {
		return err
	}
	root, date := object.Quoted(a.Root), slices.Index(columns, "eventDate")
	return mapBlocks(a, func(lines string, first bool) []byte {
		text, g := make([]byte, 0, len(lines)), newGrid(columns)
		for _, o := range recordsOf(lines) {
			row := g.values(o)
			if withRoot {
				if row[len(row)-1] = root; credits != "" && first { // once is enough
					row[len(row)-2], first = object.Quoted(credits), false
				}
				guardTexts(row)
			}
			if len(row) == 1 && object.Plain(row[0]) == "" { // readers skip a blank line
				text = append(text, `""`...)
			}
			if withRoot && date >= 0 && terms.IsLocalDate(row[date]) {
				text = appendCSVRow(text, row, date)
			} else {
				text = appendCSVRow(text, row)
			}
		}
		return text
	}, writingTo(w))
}

// guardTexts keeps those of some JSON values that are texts from being run as formulas.
func guardTexts(values []string) {
	for i, value := range values {
		if mayBeFormula(value) {
			values[i] = object.Quoted(terms.Guarded(object.Plain(value)))
		}
	}
}

// mayBeFormula goes by the first character of a JSON value.
func mayBeFormula(value string) bool {
	return len(value) > len(`""`) && value[0] == '"' && strings.IndexByte(`=+-@' \`, value[1]) >= 0
}

// appendCSVRow appends the line that encoding/csv would write for the plain texts of some valid JSON values.
// Those show at a glance that they need no quotes; see journal/speed-of-files.md.
func appendCSVRow(dst []byte, values []string, alwaysQuoted ...int) []byte {
	for i, value := range values {
		if i > 0 {
			dst = append(dst, ',')
		}
		if value == "" {
			continue
		}
		if cell, needsQuotes := csvCell(value); needsQuotes || slices.Contains(alwaysQuoted, i) {
			dst = append(append(append(dst, '"'), strings.ReplaceAll(cell, `"`, `""`)...), '"')
		} else {
			dst = append(dst, cell...)
		}
	}
	return append(dst, '\n')
}

func csvCell(value string) (cell string, needsQuotes bool) {
	switch {
	case value[0] != '"' && value[0] != '[' && value[0] != '{':
		return value, false
	case value[0] == '"' && strings.IndexByte(value, '\\') < 0: // so it has no quote, and no line break
		cell = value[1 : len(value)-1]
		needsQuotes = strings.IndexByte(cell, ',') >= 0
	default:
		cell = object.Plain(value)
		needsQuotes = strings.ContainsAny(cell, ",\"\r\n") || cell == `\.` // which ends the data for PostgreSQL
	}
	first, _ := utf8.DecodeRuneInString(cell)
	return cell, needsQuotes || unicode.IsSpace(first)
}
