package dwc

import (
	"cmp"
	"strings"
	"unicode"
	"unicode/utf8"

	"tidewater/internal/base/op"
)

// A shortage judges rows with fewer cells than headings. Some programs leave out the empty cells at a row's end.
// But where lines add up to one row, a cell may have a line break and no quotes.
type shortage struct {
	whole, split, ragged int   // how many rows were whole, were split, and were just short
	lines, cells         int   // the short lines that may be the start of a row, and the cells that they would make
	start, previous      place // the first of those, and the line before if it ended a row
	first                place // of the first split row

	tails tails
}

func (s *shortage) add(cells []string, width int, at place) {
	s.tails.add(cells, width, at)
	switch n := len(cells); {
	case n >= width:
		s.whole, s.ragged, s.lines, s.previous = s.whole+1, s.ragged+s.lines, 0, at
		return
	case n == 1 && s.previous.n > 0: // the rest of its last cell
		s.split, s.first, s.previous = s.split+1, cmp.Or(s.first, s.previous), at
		return
	case s.lines > 0 && s.cells+n-1 <= width:
		s.lines, s.cells = s.lines+1, s.cells+n-1
	default:
		s.ragged, s.lines, s.cells, s.start = s.ragged+s.lines, 1, n, at
	}
	if s.previous = (place{}); s.cells == width {
		s.split, s.first, s.lines, s.previous = s.split+1, cmp.Or(s.first, s.start), 0, at
	}
}

// verdict allows for lines that add up by chance, as they do where short rows are the habit. Then their cells decide.
func (s *shortage) verdict() error {
	at := s.tails.firstSplit()
	if at.n == 0 && (s.split <= s.ragged+s.lines || s.whole == 0 && s.split > 1) {
		return nil
	}
	return op.BadInput("%v: this row seems to go on in the next line; put quotes around a cell with a line break, "+
		"or else give every row all its cells, as a spreadsheet does when it saves", cmp.Or(at, s.first))
}

// tails finds the lines whose cells fit the columns better as the rest of the line before than as a row.
type tails struct {
	columns []cellForm // those of the lines that surely start a row
	learnt  int
	before  place // the line before,
	joint   int   // and its last column, if a text there may go on; or else -1
	found   map[tail]place
	size    int
}

// A tail is the forms of a line's cells, and the column in which it would go on.
type tail struct {
	forms string
	joint int
}

func (t *tails) add(cells []string, width int, at place) {
	const enoughRows = 2000
	cells = cells[:min(len(cells), width)]
	if t.columns == nil {
		t.columns, t.joint, t.found = make([]cellForm, width), -1, map[tail]place{}
	}
	switch mayGoOn := t.joint >= 0 && t.joint+len(cells) <= width; {
	case mayGoOn && t.size < maxCell:
		if key := (tail{formsOf(cells), t.joint}); t.found[key].n == 0 {
			t.found[key], t.size = t.before, t.size+len(cells)+100
		}
	case !mayGoOn && t.learnt < enoughRows:
		t.learnt++
		for i, form := range []byte(formsOf(cells)) {
			t.columns[i] |= cellForm(form)
		}
	}
	if t.before, t.joint = at, len(cells)-1; startsAsValue(cells[t.joint]) && !strings.Contains(cells[t.joint], " ") {
		t.joint = -1
	}
}

// formsOf tells words from prose by their first letter, as the rest of a text seldom starts with a capital.
func formsOf(cells []string) string {
	forms := make([]byte, len(cells))
	for i, cell := range cells {
		cell = strings.TrimSpace(cell)
		form := formOf(cell)
		if first, _ := utf8.DecodeRuneInString(cell); form&(formWords|formProse) != 0 {
			if form = formProse; unicode.IsUpper(first) {
				form = formWords
			}
		}
		forms[i] = byte(form)
	}
	return string(forms)
}

// misfits counts the cells that are unlike all of their column's, if the first is put in a given one.
func (t *tails) misfits(forms string, first int) (n int) {
	for i, form := range []byte(forms) {
		if known := t.columns[first+i]; cellForm(form) != formEmpty && known&cellForm(form) == 0 && known != 0 {
			n++
		}
	}
	return n
}

func (t *tails) firstSplit() (first place) {
	for l, at := range t.found {
		// One odd cell, such as a count of "many", is no sign. Nor is a fit with columns that no row has.
		asRow, asRest, isKnown := t.misfits(l.forms, 0), t.misfits(l.forms[1:], l.joint+1), t.columns[l.joint+len(l.forms)-1]&^formEmpty != 0
		if (asRow > asRest+1 || asRow > asRest && isKnown && t.misfits(l.forms[:1], 0) > 0) && (first.n == 0 || at.n < first.n) {
			first = at
		}
	}
	return first
}
