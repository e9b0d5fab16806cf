package importer

import (
	"bytes"

	"tidewater/internal/base/op"
	"tidewater/internal/model/record"
)

// A row replaces all of its member's earlier import. So a sheet with only ids and a corrected column, which was meant as
// an update, would strip its records. It is known by lacking, in every row, two of what, where and when.

// aspectsIn returns those of name, position and date that some fields have, however they are spelled.
func aspectsIn(fields []byte) (has difference) {
	last := max(nameField, latitudeField, longitudeField, dateField)
	for name, _, rest := record.CutField(fields); name != nil && name[0] <= last; name, _, rest = record.CutField(rest) {
		switch name[0] {
		case nameField:
			has |= 1 << aspectName
		case latitudeField, longitudeField:
			has |= 1 << aspectPosition
		case dateField:
			has |= 1 << aspectDate
		}
	}
	return has
}

// columns compares the aspects of an input with those of the records that it corrects.
type columns struct {
	has, had difference
	id       []byte // the least of those records'
}

func (c *columns) add(r *row) {
	if c.has |= difference(r.marks >> markAspectsShift); !r.past.known || r.surplus || !r.live && !r.unchecked {
		return
	}
	had := r.aspects
	for _, observed := range r.lastRows() {
		for i := range aspectRest {
			had |= difference(min(observed[i], 1)) << i
		}
	}
	if c.had |= had; had != 0 && (c.id == nil || bytes.Compare(r.id(), c.id) < 0) {
		c.id = append(c.id[:0], r.id()...)
	}
}

func (c *columns) check() error {
	if lost := c.had &^ c.has; lost.size() >= 2 {
		return op.BadInput("no row has a %v, which records such as %q would lose, so nothing was imported; "+
			"to change only these columns, give --update; to remove all other fields, give --corrects; "+
			"if they are different records, give --id-prefix", lost, c.id)
	}
	return nil
}
