package dwc

import (
	"strings"

	"tidewater/internal/base/op"
	"tidewater/internal/front/rawtable"
)

// A shortage refuses lines that could be one row. Some programs leave out the empty cells at a row's end, but a cell
// may as well have a line break and no quotes. See journal/files-with-two-readings.md.
type shortage struct {
	before  rawtable.Place // the last line
	cells   int            // that it has
	inValue bool           // it ends in a number or a date, which has no line break
}

func (s *shortage) add(cells []string, width int, at rawtable.Place) error {
	joined := s.cells + len(cells) - 1
	if s.cells > 0 && width > 1 && (joined == width || joined < width && !s.inValue) {
		return op.BadInput("%v: this row seems to go on in the next line; put quotes around a cell with a line break, "+
			"or else give every row all its cells, as a spreadsheet does when it saves", s.before)
	}
	last := cells[len(cells)-1]
	*s = shortage{at, len(cells), startsAsValue(last) && !strings.Contains(last, " ")}
	return nil
}
