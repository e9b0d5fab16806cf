package importer

import (
	"fmt"
	"strings"

	"tidewater/internal/model/record"
)

// A made id tells the species and the haul or day, and a repeat's number tells nothing. So a row of the next day or hour can
// come to the id of one that has left the file. See journal/bugs/a-later-row-takes-a-gone-rows-id.md.

// occasions finds the changed rows that may be such.
type occasions struct {
	changed  suspects
	elsewhen suspects // they have another time of day, or don't stand where the row with their number stood
	redated  suspects
	rows     int64 // whose ids have been imported
	renamed  bool  // a changed one is from another file
	vouched  bool  // one of them replaces nothing
	// The latest dates of the redated rows, and of those that replace nothing.
	latestRedated, latestKept moment
}

// suspects are some rows that replace values.
type suspects struct {
	id   []byte // the least
	lost map[column]bool
}

func (s *suspects) add(r *row, lost column) {
	if keepLeast(&s.id, r.id()); s.lost == nil {
		s.lost = map[column]bool{}
	}
	s.lost[lost] = true
}

// timeColumns are the usual headings of a time of day.
var timeColumns = func() map[column]bool {
	is := map[column]bool{}
	for name := range strings.FieldsSeq("eventTime time Time TIME hour Hour HOUR timestamp Timestamp utc UTC") {
		is[columnOf(record.NameOf(name))] = true
	}
	return is
}()

// add takes a row and its last import, which may be from a file of another name.
func (o *occasions) add(r *row, was sketch, renamed bool) {
	is, made, lost := r.print.sketch(), isHashed(r.id()), false
	is.compare(was, func(cell) {}, func(old cell) {
		c := old.column()
		if !made || topicOf[c] == topicPaperwork || r.hasDayOf(old) {
			return
		}
		o.changed.add(r, c)
		o.renamed = o.renamed || renamed
		switch lost = true; {
		case r.astray, timeColumns[c] && is.mayHave(c):
			o.elsewhen.add(r, c)
		case topicOf[c] == topicDate && is.mayHave(c):
			o.redated.add(r, c)
			o.latestRedated = max(o.latestRedated, r.when)
		}
	})
	if o.rows++; !lost {
		o.vouched, o.latestKept = true, max(o.latestKept, r.when)
	}
}

// hasDayOf reports whether a cell is a date that is just the row's day, so that the row only adds a time to it.
func (r *row) hasDayOf(c cell) bool {
	return c.column() == column(dateField) && r.when.hasDay() &&
		uint16(c) == valueHash(r.id(), fmt.Appendf(nil, "%04d-%02d-%02d", r.when/1e10, r.when/1e8%100, r.when/1e6%100))
}

// doubted returns the rows that are no plain correction, given how many the file has, and whether it has lost any.
func (o *occasions) doubted(rows int64, gone bool) suspects {
	switch {
	case !o.vouched && rows > o.rows && (gone || o.renamed): // a new table, that shares a few ids
		return o.changed
	case o.redated.id != nil && (gone || o.latestRedated >= o.latestKept):
		return o.redated
	}
	return o.elsewhen
}
