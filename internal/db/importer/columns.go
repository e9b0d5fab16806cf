package importer

import (
	"bytes"
	"fmt"
	"slices"
	"strings"

	"github.com/tidwall/gjson"

	"tidewater/internal/base/op"
	"tidewater/internal/model/record"
)

// A row replaces all of its member's earlier import. So a sheet with only some columns, which was meant as an update,
// would strip its records. It is known by the fields that they would lose, and that no row has.
// See journal/bugs/narrow-sheet-strips-fields.md.

// inputFields are the fields that an input has.
type inputFields struct {
	filled   fieldSet // in some row
	headings fieldSet // of a sheet, though their cells may all be empty
	isSheet  bool
}

// cutHeadings takes a HeadingsPrefix off the first line.
func (f *inputFields) cutHeadings(text []byte) []byte {
	text, list := cutValue(text, HeadingsPrefix, '[')
	f.isSheet = list.Exists()
	list.ForEach(func(_, name gjson.Result) bool { f.headings.add(record.NameOf(name.Str)); return true })
	return text
}

// appendUnfilled appends the names of those among some fields that no row has.
func (f *inputFields) appendUnfilled(dst []record.Name, fields []byte) []record.Name {
	for name, value, rest := record.CutField(fields); name != nil; name, value, rest = record.CutField(rest) {
		if !f.filled.mayHave(name) && !value.IsNull() {
			dst = append(dst, name)
		}
	}
	return dst
}

// aspectFields has the fields of each of name, position and date.
var aspectFields = [aspectRest][]record.Name{{{nameField}}, {{latitudeField}, {longitudeField}}, {{dateField}}}

func aspectsOf(names []record.Name) (has difference) {
	for _, name := range names {
		for i, fields := range aspectFields {
			if slices.ContainsFunc(fields, func(field record.Name) bool { return bytes.Equal(field, name) }) {
				has |= 1 << i
			}
		}
	}
	return has
}

// columns compares the fields of an input with those of the records that it corrects.
type columns struct {
	*inputFields
	lost     fieldSet
	observed difference // the aspects that the records had, as far as they may be lost
	// How many rows would make their records lose none of those, some, or what is not known.
	whole, stripped, unknown int64
	// How many rows have several fields fewer than their records, whatever other rows have, and the least id of those.
	narrow   int64
	narrowID []byte
	// The least id of a record that would lose a field, one that has no column, and fields that are not known.
	id, headlessID, unknownID []byte
}

func keepLeast(least *[]byte, id []byte) {
	if *least == nil || bytes.Compare(id, *least) < 0 {
		*least = append((*least)[:0], id...)
	}
}

// add takes a row that has been looked up, if it has changed.
func (c *columns) add(r *row, unchanged bool) {
	switch {
	case unchanged:
		c.whole++
	case !r.live && !r.unchecked, !r.past.known && !(r.live && c.isSheet):
	case r.replaced != nil:
		c.observed |= aspectsOf(r.unfilled)
		c.lose(r, r.unfilled)
		c.compareWidth(r, r.replaced.columns())
	default:
		c.addUnread(r)
	}
}

// addUnread goes by the ledger. A row that has no sketch there may have had any field of its file.
func (c *columns) addUnread(r *row) {
	var had []record.Name
	width := 0
	for _, wrote := range r.past.wrote {
		sketch := wrote.print.sketch()
		if width = max(width, sketch.columns()); sketch == nil && sparsest*int(r.width) <= len(wrote.fields) {
			width = len(wrote.fields)
		}
		for _, name := range wrote.fields {
			if !c.filled.mayHave(name) && (sketch == nil || sketch.mayHave(columnOf(name))) {
				had = append(had, name)
			}
		}
	}
	for was := range r.lastRows() {
		for i, fields := range aspectFields {
			if was.observation[i] != 0 {
				had = append(had, fields...)
			}
		}
	}
	c.compareWidth(r, width)
	had = slices.DeleteFunc(had, c.filled.mayHave)
	c.observed |= aspectsOf(had)
	if len(had) == 0 && slices.ContainsFunc(r.past.wrote, func(e entry) bool { return e.fields == nil }) {
		c.unknown++
		keepLeast(&c.unknownID, r.id())
		return
	}
	c.lose(r, had)
}

// A whole row is taken to fill more than one in so many of its file's columns.
const sparsest = 3

func countFields(fields []byte) (n byte) {
	for it := record.Iterate(fields); n < maxCells && it.Next(); {
		n++
	}
	return n
}

// compareWidth takes a row whose record has so many fields.
func (c *columns) compareWidth(r *row, had int) {
	if had > int(r.width)+1 {
		c.narrow++
		keepLeast(&c.narrowID, r.id())
	}
}

// lose counts a row whose record would lose some fields that no row has.
func (c *columns) lose(r *row, names []record.Name) {
	if len(names) == 0 {
		c.whole++
		return
	}
	c.stripped++
	keepLeast(&c.id, r.id())
	for _, name := range names {
		if c.lost.add(name); c.isSheet && !c.headings.mayHave(name) {
			keepLeast(&c.headlessID, r.id())
		}
	}
}

// check lets a sheet empty one column, and any input a cell here and there. JSON has no headings, so it can't tell
// a column that was emptied from one that was left out.
func (c *columns) check() error {
	const advice = "so nothing was imported; to change only these columns, give --update; " +
		"to remove all other fields, give --corrects; if they are different records, give --id-prefix"
	lost := c.lost.list()
	switch aspects := c.observed &^ aspectsOf(c.filled.list()); {
	case aspects.size() >= 2:
		return op.BadInput("no row has a %v, which records such as %q would lose, "+advice, aspects, c.id)
	case c.headlessID != nil:
		return op.BadInput("the file has no column for %s, which records such as %q would lose, "+advice,
			listNames(slices.DeleteFunc(lost, c.headings.mayHave)), c.headlessID)
	case c.stripped > c.whole && (len(lost) > 1 || !c.isSheet && c.stripped > 1):
		return op.BadInput("no row has %s, which records such as %q would lose, "+advice, listNames(lost), c.id)
	case c.narrow > 1 && 2*c.narrow > c.whole+c.stripped+c.unknown:
		return op.BadInput("most rows leave several fields empty, which %d records such as %q would lose, "+advice, c.narrow, c.narrowID)
	}
	return nil
}

// checkKnown refuses an input of which too few rows are known to be whole to vouch for the others.
func (c *columns) checkKnown() error {
	if c.unknown > c.whole {
		return errUnknownRow(c.unknownID)
	}
	return nil
}

// listNames quotes the first few.
func listNames(names []record.Name) string {
	var first []string
	for _, name := range names[:min(len(names), 5)] {
		first = append(first, fmt.Sprintf("%.80q", name.String()))
	}
	if more := len(names) - len(first); more > 0 {
		return fmt.Sprintf("%s and %d more", strings.Join(first, ", "), more)
	}
	return strings.Join(first, ", ")
}
