package survey

import (
	"math/bits"
	"time"
)

// A Record is the few numbers from which World.AppendJSON writes an occurrence.
type Record struct {
	// Serial tells records apart. Base records count from 0; a voyage's lie far above.
	Serial int64

	date    date
	place   place
	details uint64 // seeds the count and the measurements
	remarks uint64 // seeds the remarks; 0 for none
	depth   int32  // of the cruise's sea floor, in metres
	taxon   uint16
	vessel  uint16
	event   uint8 // the offset in its haul of its event's first record
}

type placeForm uint8

const (
	placeGood placeForm = iota
	placeMissing
	placeUnreadable // degrees and minutes, as text
	placeOutside    // the latitude is 999, a common stand-in for "unknown"
)

type place struct {
	lon, lat int32
	form     placeForm
}

type dateForm uint8

const (
	dateUTC dateForm = iota
	dateOffset
	dateLocal
	dateDay
	dateInterval
	dateMonth
	dateMissing
	dateUnreadable
)

type date struct {
	at   int64
	form dateForm
}

// instant is the first instant of the date as it is written.
func (d date) instant() (at int64, readable bool) {
	switch d.form {
	case dateDay, dateInterval:
		return d.at - (d.at%day+day)%day, true
	case dateMonth:
		y, m, _ := time.Unix(d.at, 0).UTC().Date()
		return time.Date(y, m, 1, 0, 0, 0, 0, time.UTC).Unix(), true
	default:
		return d.at, d.form < dateMissing
	}
}

// eventGap is the time between events whose first records are neighbours in a haul.
const eventGap = 97

func (w *World) occurrence(h *haul, serial int64) Record {
	r := w.rand(streamRecord, uint64(serial))
	event := bits.Len32(h.starts&(2<<(serial-h.first)-1)) - 1
	rec := Record{
		Serial:  serial,
		date:    date{h.date.at + int64(event)*eventGap, h.date.form},
		place:   h.place,
		details: r.next(),
		depth:   h.cruise.depth,
		taxon:   w.drawTaxon(&r, h.cruise.ground),
		vessel:  h.cruise.vessel,
		event:   uint8(event),
	}
	if r.below(4) == 0 {
		rec.remarks = r.next() | 1
	}
	return rec
}

// Parts is a set of groups of fields. A correction writes whole groups.
type Parts uint8

// The groups of fields that corrections write.
const (
	Taxon Parts = 1 << iota
	Place
	Date
	Details
	Remarks
	allParts = 1<<iota - 1
)

// Patch copies the given parts of from into r.
func (r *Record) Patch(from *Record, parts Parts) {
	if parts&Taxon != 0 {
		r.taxon = from.taxon
	}
	if parts&Place != 0 {
		r.place = from.place
	}
	if parts&Date != 0 {
		r.date = from.date
	}
	if parts&Details != 0 {
		r.details = from.details
	}
	if parts&Remarks != 0 {
		r.remarks = from.remarks
	}
}
