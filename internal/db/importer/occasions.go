package importer

import (
	"tidewater/internal/model/record"
)

// A made id tells the species and the haul or day, and a repeat's number tells nothing. So a row of the next day or hour can
// come to the id of one that has left the file. See journal/bugs/a-later-row-takes-a-gone-rows-id.md.

// occasions finds the changed rows that may be such.
type occasions struct {
	elsewhen suspects // they have another time of day, or don't stand where the row with their number stood
	redated  suspects
	// The latest dates of the redated rows, and of all others.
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

var timeColumn = columnOf(record.NameOf("eventTime"))

// add takes a row and its last import.
func (o *occasions) add(r *row, was sketch) {
	is, redated := r.print.sketch(), false
	is.compare(was, func(cell) {}, func(lost cell) {
		c := lost.column()
		switch dates := topicOf[c] == topicDate && isHashed(r.id()) && is.mayHave(c); {
		case r.astray, dates && c == timeColumn:
			o.elsewhen.add(r, c)
		case dates:
			o.redated.add(r, c)
			redated = true
		}
	})
	if redated {
		o.latestRedated = max(o.latestRedated, r.when)
	} else {
		o.latestKept = max(o.latestKept, r.when)
	}
}

// doubted returns the rows that are no plain correction. A date is one only within the days of a file that has lost no row.
func (o *occasions) doubted(gone bool) suspects {
	if o.elsewhen.id == nil && (gone || o.latestRedated > o.latestKept || o.latestKept == 0) {
		return o.redated
	}
	return o.elsewhen
}
