package dwc

import (
	"math/bits"
	"slices"
	"strings"

	"tidewater/internal/front/terms"
)

// A table may go on in a later sheet that has no headings. Only its cells tell that from a sheet of notes: in
// whatever order, they have the forms of the first sheet's. Notes that have those forms too can't be told from rows.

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
	case terms.Textual.IsAbsent(cell):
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

// cell returns the text in a column, which may be beyond the end of the line.
func (l line) cell(i int) string {
	if i >= len(l.cells) {
		return ""
	}
	return strings.TrimSpace(l.cells[i])
}

// A tableForm is what the columns of a table look like in its first rows, starting with those that vary least.
type tableForm []columnForm

type columnForm struct {
	forms      cellForm
	identifies bool
}

func formOfTable(cols []column, rows []line) tableForm {
	t := make(tableForm, len(cols))
	for i, c := range cols {
		t[i].identifies = identifies(c)
		for _, l := range rows {
			t[i].forms |= formOf(l.cell(i))
		}
	}
	slices.SortStableFunc(t, func(a, b columnForm) int {
		return bits.OnesCount8(uint8(a.forms)) - bits.OnesCount8(uint8(b.forms))
	})
	return t
}

// goesOnIn reports whether a sheet's first lines may be more rows of the table: half fit, and no headings are above them.
func (t tableForm) goesOnIn(lines []line) bool {
	fitting, others, widestTitle := 0, 0, 0
	for _, l := range lines {
		switch fits := t.fits(l); {
		case fitting == 0 && (slices.ContainsFunc(l.cells, isKeyHeading) || fits && widestTitle >= countFilled(l.cells)):
			return false
		case fits:
			fitting++
		case fitting == 0 && !slices.ContainsFunc(l.cells, startsAsValue):
			widestTitle = max(widestTitle, countFilled(l.cells))
		default:
			others++
		}
	}
	return fitting > 0 && fitting >= others
}

func isKeyHeading(cell string) bool {
	return identifies(column{name: terms.StandardName(strings.TrimSpace(cell))})
}

// fits reports whether a line may say what was seen, and three quarters of its cells each find a column of their form.
// One or two cells must also fill the columns that are never empty.
func (t tableForm) fits(l line) bool {
	var left [formCode + 1]int // the cells of each form that have no column yet
	var all cellForm
	for i := range l.cells {
		form := formOf(l.cell(i))
		left[form]++
		all |= form &^ formEmpty
	}
	placed, named, whole := 0, false, true
	for _, c := range t {
		form := formCode
		for form > formEmpty && (c.forms&form == 0 || left[form] == 0) {
			form >>= 1
		}
		if form != formEmpty {
			left[form]--
			placed++
		}
		named, whole = named || c.identifies && c.forms&all != 0, whole && c.forms&form != 0
	}
	return named && (whole || placed > 2) && 4*placed >= 3*(len(l.cells)-left[formEmpty])
}
