package dwc

import (
	"slices"
	"strings"
)

// A table may go on in a later sheet that has no headings. Only its cells tell that from a sheet of notes: column by
// column, they have the forms of the first sheet's.

// A cellForm is a set of the ways that a cell can look.
type cellForm uint8

const (
	formEmpty  cellForm = 1 << iota
	formWords           // as a name has
	formProse           // more of them
	formNumber          // or a date, or anything else that starts as a number
	formCode            // one word with a digit, such as "h12"
)

func formOf(cell string) cellForm {
	const mostWords = 4 // a species, its author and the year
	switch spaces := strings.Count(cell, " "); {
	case textual.isAbsent(cell):
		return formEmpty
	case spaces >= mostWords:
		return formProse
	case startsAsValue(cell):
		return formNumber
	case spaces == 0 && strings.ContainsAny(cell, "0123456789"):
		return formCode
	}
	return formWords
}

// cell returns the text in a column, which may be beyond either end of the line.
func (l line) cell(i int) string {
	if i < 0 || i >= len(l.cells) {
		return ""
	}
	return strings.TrimSpace(l.cells[i])
}

// margin counts the columns on the left that are empty in all of some lines.
func margin(lines []line) int {
	n := maxColumns
	for _, l := range lines {
		n = min(n, slices.IndexFunc(l.cells, filled))
	}
	return n
}

// A tableForm is what the first rows of a table look like.
type tableForm struct {
	cols   []column
	margin int
	forms  []cellForm // by column
	values map[columnValue]bool
}

type columnValue struct {
	column int
	text   string
}

func formOfTable(cols []column, rows []line) tableForm {
	t := tableForm{cols, margin(rows), make([]cellForm, len(cols)), map[columnValue]bool{}}
	for _, l := range rows {
		for i := range cols {
			t.forms[i] |= formOf(l.cell(i))
			t.values[columnValue{i, l.cell(i)}] = true
		}
	}
	return t
}

// goesOnIn reports whether a sheet's first lines are more rows of the table, in the same columns or from another margin.
func (t tableForm) goesOnIn(lines []line) bool {
	return t.goesOnAt(lines, 0) || t.goesOnAt(lines, margin(lines)-t.margin)
}

// goesOnAt needs most lines to fit, and no headings above them. Words alone prove nothing, as notes have them too.
func (t tableForm) goesOnAt(lines []line, shift int) bool {
	fitting, others, widestTitle, proved := 0, 0, 0, false
	for _, l := range lines {
		fits, proves := t.fit(l, shift)
		switch {
		case fitting == 0 && (slices.ContainsFunc(l.cells, isKeyHeading) || fits && widestTitle >= countFilled(l.cells)):
			return false
		case fits:
			fitting, proved = fitting+1, proved || proves
		case fitting == 0 && !slices.ContainsFunc(l.cells, startsAsValue):
			widestTitle = max(widestTitle, countFilled(l.cells))
		default:
			others++
		}
	}
	return proved && fitting > others
}

func isKeyHeading(cell string) bool {
	return identifies(column{name: standardName(strings.TrimSpace(cell))})
}

// fit reports whether a line says what was seen, and has the table's forms in three quarters of the columns that it
// fills or should fill. It proves that with a number, a code, or a value that the table has in the same column.
func (t tableForm) fit(l line, shift int) (fits, proves bool) {
	alike, unlike, named := 0, countFilled(l.cells[min(max(len(t.cols)+shift, 0), len(l.cells)):]), false
	for i, c := range t.cols {
		text := l.cell(i + shift)
		if form := formOf(text); t.forms[i]&form == 0 {
			unlike++
		} else if form != formEmpty {
			alike, named = alike+1, named || identifies(c)
			proves = proves || form >= formNumber || t.values[columnValue{i, text}]
		}
	}
	return named && alike >= 3*unlike, proves
}
