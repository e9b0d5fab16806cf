package importer

import (
	"bytes"
	"fmt"
	"maps"
	"slices"

	"tidewater/internal/base/op"
	"tidewater/internal/model/record"
)

// A row replaces what its member has imported under its id, so the input is refused if it may be another table. Two
// things show that: its names, positions and dates (observation.go), and how much of each row it replaces (likeness.go).

// compare counts a row against its id's last imports. The caller holds mu.
func (p *plan) compare(r *row) {
	if p.Replace || p.Corrects || r.surplus {
		return
	}
	unchanged := r.same || r.isLastOf(&r.past) || r.wasMisread(&r.past)
	if p.columns.add(r, unchanged); !r.past.known {
		return
	}
	c := p.comparisons[r.past.first]
	if c == nil {
		c = new(comparison)
		p.comparisons[r.past.first] = c
	}
	if p.madeIDs = p.madeIDs || r.marks&markMade != 0; unchanged {
		c.count(0)
		c.likeness.count(0)
		c.serial.add(r, r.print.sketch())
		p.occasions.add(r, nil, false)
		return
	}
	p.compareAspects(c, r)
	p.compareFields(c, r)
}

func (p *plan) compareAspects(c *comparison, r *row) {
	var d difference
	is, found := provenance{r.print.names(), p.Table}, false
	for was := range r.lastRows() {
		if found = true; !is.sharesIdentifier(was.provenance) {
			d |= r.print.observation().differsFrom(was.observation)
		}
	}
	if found {
		c.add(r, d)
	}
}

// compareFields passes over a row that is sure to be the same record. One data set may have several files that each
// number their rows from 1, so its identifier alone doesn't show that.
func (p *plan) compareFields(c *comparison, r *row) {
	is := provenance{r.print.names(), p.Table}
	for was := range r.lastRows() {
		renamed := is.File != 0 && was.File != 0 && is.File != was.File
		named := is.sharesName(was.provenance) || !renamed && is.sharesIdentifier(was.provenance)
		if !isUnique(r.id()) && (!named || p.hasOtherCode(r, was)) {
			c.likeness.add(r, was, renamed)
		}
		if !isUnique(r.id()) && !(named && isAddress(r.id())) {
			c.serial.add(r, was.sketch)
			p.occasions.add(r, was.sketch, !p.Table.isNamedAs(was.Table))
		}
	}
}

var codeColumns = []column{columnOf(record.NameOf("eventID")), columnOf(record.NameOf("catalogNumber")), columnOf(record.NameOf("id"))}

// hasOtherCode reports whether a workbook's row has another code than the one with its made id. That is made of the
// number that a cell stores, which is 1 for both 23-001 and 24-001.
func (p *plan) hasOtherCode(r *row, was earlierRow) (differs bool) {
	if p.Table.Sheet != "" && len(p.scopes) > 0 && len(r.was) > 0 {
		r.print.sketch().compare(was.sketch, func(cell) {}, func(c cell) { differs = differs || slices.Contains(codeColumns, c.column()) })
	}
	return differs
}

// checkComparisons refuses an input that seems to be another table than one whose ids it has.
func (p *plan) checkComparisons() error {
	apart := "--id-prefix"
	if p.madeIDs {
		apart = "--dataset a new name, or --id-prefix"
	}
	for _, sign := range []func() string{p.otherAspects, p.otherFields, p.otherColumn} {
		if why := sign(); why != "" {
			return op.BadInput("%s, so this may be another data set, and nothing was imported; "+
				"if they are different records, give %s; if this corrects them, give --corrects", why, apart)
		}
	}
	if s := p.occasions.doubted(p.result.Lines, p.result.Gone.Count > 0); s.id != nil {
		names := slices.Concat(p.columns.filled.list(), p.columns.lost.list())
		return op.BadInput("this file would replace %s in record %q by a row that may be of a later haul, day or hour, so nothing was "+
			"imported; if it is another record, keep the earlier row in the file, or give %s; if it corrects that one, give --corrects",
			listNames(slices.DeleteFunc(names, func(name record.Name) bool { return !s.lost[columnOf(name)] })), s.id, apart)
	}
	for _, c := range p.comparisons {
		if c.likeness.isUnknown() {
			return errUnknownRow(c.likeness.unknownID)
		}
	}
	return nil
}

// otherAspects says what the names, positions and dates show of another table, or returns "".
func (p *plan) otherAspects() string {
	var first *comparison
	for _, c := range p.comparisons {
		if c.showsOtherTable() && (first == nil || c.line < first.line) {
			first = c
		}
	}
	if first != nil {
		others := ""
		if first.more > 1 {
			others = fmt.Sprintf(" (%d records differ as much)", first.more)
		}
		return fmt.Sprintf("record %q differs in %v from the one that you imported under that id%s", first.id, first.difference, others)
	}
	return ""
}

// otherFields says what all the fields show of another table, or returns "".
func (p *plan) otherFields() string {
	byID := func(a, b *comparison) int { return bytes.Compare(a.likeness.id, b.likeness.id) }
	for _, c := range slices.SortedFunc(maps.Values(p.comparisons), byID) {
		if l := &c.likeness; l.mayBeOtherTable() {
			names := l.replacedAmong(slices.Concat(p.columns.filled.list(), p.columns.lost.list()))
			return fmt.Sprintf("this file would replace %s in %d of the %d records that you imported under its ids, such as %q",
				listNames(names), l.one+l.more, l.all(), l.id)
		}
	}
	return ""
}

// otherColumn says which columns differ in too many rows for a few mended cells, or returns "".
func (p *plan) otherColumn() string {
	byID := func(a, b *comparison) int { return bytes.Compare(a.serial.id, b.serial.id) }
	for _, c := range slices.SortedFunc(maps.Values(p.comparisons), byID) {
		names := slices.Concat(p.columns.filled.list(), p.columns.lost.list())
		if names = slices.DeleteFunc(names, func(name record.Name) bool { return !c.serial.mayBeNew(name) }); len(names) > 0 {
			share := "most"
			if lost := c.serial.lost[columnOf(names[0])]; 2*lost <= c.serial.rows {
				share = fmt.Sprint(lost)
			}
			return fmt.Sprintf("this file would replace %s in %s of the %d records that you imported under its ids, such as %q",
				listNames(names), share, c.serial.rows, c.serial.id)
		}
	}
	return ""
}

func errUnknownRow(id []byte) error {
	return op.Unreachable("record %q was last imported by an older build and is out of reach, so what this file would replace "+
		"can't be told, and nothing was imported; import it with a station in reach, or give --corrects if it has the same "+
		"records, with all their fields", id)
}
