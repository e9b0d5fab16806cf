package dwc

import (
	"cmp"
	"strings"
	"time"

	"tidewater/internal/base/op"
	"tidewater/internal/front/object"
	"tidewater/internal/model/index"
	"tidewater/internal/model/record"
	"tidewater/internal/model/spelling"
)

const dayOrMonth = spelling.DayFirst | spelling.MonthFirst

const maxKnownDates = 1 << 15

// A dateReader is what a respeller remembers of dates.
type dateReader struct {
	given spelling.DateFormat

	known map[string]spelling.Date // as a table has the same days over and over
	last  parsedDate               // as each cell is observed, and then read

	serials int64 // eventDates that look like a spreadsheet's numbers of days
	serial  *quote
}

type parsedDate struct {
	text   string
	format spelling.DateFormat
	date   spelling.Date
}

// parse returns a cell's readings, and the format that applies to it. A date that is valid as it is has none.
func (d *dateReader) parse(r *row, c cell) (spelling.Date, spelling.DateFormat) {
	format := cmp.Or(d.given, r.header.dates)
	if c.text != d.last.text || format != d.last.format {
		d.last = parsedDate{c.text, format, d.readings(c.text, format)}
	}
	return d.last.date, format
}

func (d *dateReader) readings(text string, format spelling.DateFormat) spelling.Date {
	runTogether := len(text) >= len("020106") && spelling.Digits(text) && format.Order&dayOrMonth != 0
	if !runTogether && index.IsDate(record.Text{Bytes: []byte(text), Quoted: true}) &&
		(format.Century == 0 || len(text) != len("020106")) {
		return spelling.Date{}
	}
	date, ok := d.known[text]
	if !ok && len(text) < 100 {
		if d.known == nil || len(d.known) == maxKnownDates {
			d.known = map[string]spelling.Date{}
		}
		date = spelling.ReadDate(text, format.Century)
		d.known[strings.Clone(text)] = date
	}
	return date
}

func (s *respeller) observeDate(r *row, c cell) error {
	d, _ := s.dates.parse(r, c)
	if s.header.exported && d.Fits == 0 && len(c.text) == len(time.DateOnly) && c.text[4] == '-' && c.text > "1900" {
		s.habit(r, c).iso = true
	}
	if d.Worded || d.NoCentury || d.Fits != spelling.DayFirst && d.Fits != spelling.MonthFirst {
		return nil
	}
	h := s.habit(r, c)
	if h.orders&d.Fits != 0 {
		return nil
	}
	h.orders |= d.Fits
	if h.show(r.quote(c)); h.relied != nil { // the column has both orders
		return refuseOrder(h.relied, h)
	}
	return nil
}

// readDate leaves what is no date as it is. So it does a doubtful one, unless searches by time would miss the record.
func (s *respeller) readDate(r *row, c cell) (string, error) {
	iso, doubt, err := s.settleDate(r, c)
	if doubt != nil && r.fields[c.field].Name == "eventDate" {
		err = s.refuseDate(r, c, doubt)
	}
	if literal := r.fields[c.field].Value; iso == "" && literal[0] == '"' && object.Plain(literal) == c.text {
		return literal, err
	}
	return object.Quoted(cmp.Or(iso, c.text)), err
}

// refuseDate returns a doubt, unless the cell is just what an export's record had.
func (s *respeller) refuseDate(r *row, c cell, doubt error) error {
	if h := s.habit(r, c); r.header.mayBeAsWritten() {
		asWritten := func() bool { return h.iso || !r.resavedDate }
		if err := s.survey(asWritten); err != nil || asWritten() {
			return err
		}
	}
	return doubt
}

func (s *respeller) settleDate(r *row, c cell) (iso string, doubt, err error) {
	if s.DateFormat == keptDates {
		return "", nil, nil
	} else if days, ok := spelling.SerialDays(c.text); ok {
		return s.readSerial(r, c, days), nil, nil
	}
	d, format := s.dates.parse(r, c)
	iso = d.In(d.Fits)
	runTogether := spelling.Digits(c.text)
	switch {
	case d.Fits == 0:
		return "", nil, nil
	case d.NoCentury:
		return "", op.BadInput("%v has no century, and its parts may come in any order; give both, as in "+
			"--date-format DD/MM/20YY or MM/DD/19YY, or leave such dates as text with --date-format none", r.quote(c)), nil
	case d.UnknownZone:
		return "", op.BadInput("%v names a time zone that may have several offsets; write the offset, as in +01:00, "+
			"or leave such dates as text with --date-format none", r.quote(c)), nil
	case d.Worded, d.Fits == spelling.YearFirst && !runTogether && format.Century == 0:
		return iso, nil, nil
	case d.In(format.Order) != "" && (s.dates.given.Order != 0 || format.Order == spelling.YearFirst):
		return d.In(format.Order), nil, nil
	case s.dates.given.Order != 0 || format.Order&dayOrMonth != 0 && d.In(format.Order) == "":
		return "", op.BadInput("%v is no date in the order that meta.xml or --date-format declares; "+
			"correct it, or give the right order, as in --date-format %s",
			r.quote(c), patternOf(d.Fits)), nil
	case iso != "":
		return iso, nil, nil
	case format.Order&dayOrMonth != 0:
		return d.In(format.Order), nil, nil
	}
	h := s.habit(r, c)
	if r.header.mayBeAsWritten() { // if so, its records may each have an order of their own
		if err = s.survey(func() bool { return h.iso }); h.iso || err != nil {
			return "", nil, err
		}
	}
	// Another column than eventDate is read to its end, as it is left alone, and not refused, if it has both orders.
	err = s.survey(func() bool { return h.orders != 0 && r.fields[c.field].Name == "eventDate" })
	if iso = d.In(h.orders); iso == "" {
		return "", refuseOrder(r.quote(c), h), err
	}
	h.relied = cmp.Or(h.relied, r.quote(c))
	return iso, nil, err
}

func patternOf(fits spelling.Order) string {
	switch {
	case fits&spelling.YearFirst != 0:
		return "YYYY-MM-DD"
	case fits&spelling.DayFirst != 0:
		return "DD/MM/YYYY"
	}
	return "MM/DD/YYYY"
}

func refuseOrder(q *quote, h *habit) error {
	d := spelling.ReadDate(q.text, 0)
	return op.BadInput("%v may be %s or %s, %s; give --date-format DD/MM/YYYY for the first, MM/DD/YYYY for the second, "+
		"or none to leave such dates as text", q, d.In(spelling.DayFirst), d.In(spelling.MonthFirst), h.mixed())
}

func (s *respeller) readSerial(r *row, c cell, days float64) string {
	if s.DateFormat == serialDates {
		return workbook{dayZero: spelling.DayZero}.date(days)
	}
	if r.fields[c.field].Name == "eventDate" && !r.header.mayBeAsWritten() {
		s.dates.serials, s.dates.serial = s.dates.serials+1, cmp.Or(s.dates.serial, r.quote(c))
	}
	return ""
}

// verdict refuses a table whose dates are mostly serial days. A few are more likely slips, which flaws lists.
func (d *dateReader) verdict(rows int64) error {
	if 2*d.serials <= rows {
		return nil
	}
	return op.BadInput("%v looks like a spreadsheet's number of days, which may count from 1900 or from 1904; save the column "+
		"as dates, or give --date-format excel for days from 1900, or none to leave them as text", d.serial)
}
