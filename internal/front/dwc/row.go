package dwc

import (
	"errors"
	"fmt"

	"tidewater/internal/db/bulk"
	"tidewater/internal/model/spelling"
)

// A table is a file of rows, in any format.
type table interface {
	// each calls f with every row in order. The row is valid until f returns. Oddities are noted in sum.
	// It may be called again, also from within f.
	each(sum *Summary, f func(row) error) error
}

// errEnough ends the reading of a table early.
var errEnough = errors.New("enough rows were read")

func unlessEnough(err error) error {
	if errors.Is(err, errEnough) {
		return nil
	}
	return err
}

// A row starts as the literal reading of its cells. A respelt table then reads it anew, and keeps that one in literal.
type row struct {
	at     place
	link   string // an archive's <id> or <coreid>, which joins its tables
	fields object
	size   int // of the fields that its cells have made
	slab   *slab

	// What a table hands on for respelling.
	header  *header
	cells   []cell
	shown   *row   // its fields and cells as a sheet shows them, if that is otherwise
	amended object // fields to set, or with no value to remove
	coreID  string // a link that the literal reading doesn't see

	scope        string // of an occurrenceID that was made of a Data Package's key
	higherEvents string // see lineage.go

	resavedDate bool // its eventDate lacks the quotes of an export; see isLocalDate

	root    string // that it was exported from
	point   object // the coordinates of its geometry, if that is one point
	placed  bool   // it has coordinates apart from those
	feature bool   // of GeoJSON

	// Only for an update:
	texts   []writtenCell
	written bulk.Cells

	literal    *row   // nil if that is the row itself
	withStrays object // its lists as builds up to folder version 4 made them, where that is otherwise
	idReading
}

// next starts the row at a place, and reuses the memory of the one before.
func (r *row) next(at place, h *header) {
	if r.slab == nil {
		r.slab = new(slab)
	}
	*r = row{at: at, header: h, fields: r.fields[:0], cells: r.cells[:0], texts: r.texts[:0], slab: r.slab}
}

// A cell is the text behind one of a row's fields.
type cell struct {
	field int // its index
	text  string
	kind  kind
}

// A writtenCell is a cell just as the file has it.
type writtenCell struct {
	column
	text string
}

// A header is what a table says of all its rows.
type header struct {
	cols      []column
	delimiter string
	dates     spelling.DateFormat
	workbook  bool
	exported  bool   // by Tidewater, so that its cells hold what records held, unless a program has respelt them
	typed     bool   // its values are just what records held, and no cells to read
	root      string // that the file names for all its rows
}

// A place is where a row came from.
type place struct {
	file string
	unit string // "line" or "row"
	n    int64  // 0 for the file as a whole
}

func (p place) String() string {
	if p.n == 0 {
		return p.file
	}
	return fmt.Sprintf("%s, %s %d", p.file, p.unit, p.n)
}

// A tableCheck refuses a table of the wrong kind, by the headings at a place.
type tableCheck func(at place, cols []column) error
