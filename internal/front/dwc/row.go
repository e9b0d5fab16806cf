package dwc

import (
	"tidewater/internal/db/bulk"
	"tidewater/internal/front/object"
	"tidewater/internal/front/rawtable"
	"tidewater/internal/front/terms"
	"tidewater/internal/model/spelling"
)

// A table is a file of rows, in any format.
type table interface {
	// each calls f with every row in order. The row is valid until f returns. Oddities are noted in sum.
	// It may be called again, also from within f.
	each(sum *Summary, f func(row) error) error
}

// A row starts as the literal reading of its cells. A respelt table then reads it anew, and keeps that one in literal.
type row struct {
	at     rawtable.Place
	link   string // an archive's <id> or <coreid>, which joins its tables
	fields object.Object
	size   int // of the fields that its cells have made
	slab   *object.Slab

	// What a table hands on for respelling.
	header  *header
	cells   []cell
	shown   *row          // its fields and cells as a sheet shows them or its metadata reads them, if that is otherwise
	amended object.Object // fields to set, or with no value to remove
	coreID  string        // a link that the literal reading doesn't see

	scope        string // of an occurrenceID that was made of a Data Package's key
	higherEvents string // see lineage.go

	resavedDate bool // its eventDate lacks the quotes of an export; see isLocalDate

	root    string        // that it was exported from
	point   object.Object // the coordinates of its geometry, if that is one point
	placed  bool          // it has coordinates apart from those
	feature bool          // of GeoJSON

	// Only for an update:
	texts   []writtenCell
	written bulk.Cells

	literal     *row          // nil if that is the row itself
	withStrays  object.Object // its lists as builds up to folder version 4 made them, where that is otherwise
	lastReading object.Object // its fields as builds of protocol 14 read them, where that is otherwise
	idReading
}

// next starts the row at a place, and reuses the memory of the one before.
func (r *row) next(at rawtable.Place, h *header) {
	if r.slab == nil {
		r.slab = new(object.Slab)
	}
	*r = row{at: at, header: h, fields: r.fields[:0], cells: r.cells[:0], texts: r.texts[:0], slab: r.slab}
}

// A cell is the text behind one of a row's fields.
type cell struct {
	field int // its index
	text  string
	kind  terms.Kind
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
	guarded   bool   // its cells may be as terms.Guarded has them
	typed     bool   // its values are just what records held, and no cells to read
	root      string // that the file names for all its rows
	nccsv     *nccsv // or nil
}

// width counts the columns that rows have cells for.
func (h *header) width() int {
	if h.nccsv != nil {
		return len(h.cols) - len(h.nccsv.scalars)
	}
	return len(h.cols)
}

// A tableCheck refuses a table of the wrong kind, by the headings at a place.
type tableCheck func(at rawtable.Place, cols []column) error
