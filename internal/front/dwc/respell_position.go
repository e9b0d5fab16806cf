package dwc

import (
	"cmp"
	"math"
	"strconv"
	"strings"

	"tidewater/internal/base/op"
	"tidewater/internal/front/object"
	"tidewater/internal/front/terms"
	"tidewater/internal/model/spelling"
)

// positions is what a respeller remembers of coordinates.
type positions struct {
	beside [2]companions // of the latitude and the longitude

	next [2]companions // those that they would have if the columns after them were of hemispheres

	// A GPS writes 0°30.2' as 0030.2, of which a spreadsheet makes 30.2. So a table may not have both of these.
	gps, short *quote

	bares int64 // rows whose coordinates look like a GPS's, but name no hemisphere
	bare  *quote
}

// markOfAngle returns the decimal mark that a coordinate has. It has no thousands.
func markOfAngle(text string) spelling.Mark {
	if strings.IndexByte(text, '.') >= 0 {
		return spelling.Point
	} else if at := strings.IndexByte(text, ','); at >= 0 && startsAsValue(text[at+1:]) {
		return spelling.Comma
	}
	return 0
}

// A coordinate is one of a row's two.
type coordinate struct {
	cell
	spelling.Angle
	given bool // by the row
}

func (s *respeller) readPosition(r *row) error {
	p := &s.positions
	both := r.coordinates()
	p.findByLetters(r)
	if s.Positions != gpsPositions && p.beside == [2]companions{} && both[0].isPlainDegrees() && both[1].isPlainDegrees() {
		return nil
	}
	for i := range both {
		if c := &both[i]; c.given {
			text, err := p.beside[i].complete(r, c.cell)
			if err != nil {
				return err
			}
			c.Angle = c.kind.Axis().Read(text)
		}
	}
	gps, err := s.isGPS(r, both)
	for _, c := range both {
		if c.given && err == nil {
			err = s.setCoordinate(r, c, gps)
		}
	}
	return err
}

// coordinates returns a row's latitude and longitude. Those that are typed as numbers have no cell, and get one.
func (r *row) coordinates() (both [2]coordinate) {
	for _, c := range r.cells {
		if c.kind.Axis() != "" {
			both[c.kind-terms.Latitude] = coordinate{cell: c, given: true}
		}
	}
	for i := 0; i < len(r.fields) && !(both[0].given && both[1].given); i++ {
		if k := terms.KindOf(r.fields[i].Name); k.Axis() != "" && !both[k-terms.Latitude].given && startsAsValue(r.fields[i].Value) {
			both[k-terms.Latitude] = coordinate{cell: cell{i, r.fields[i].Value, k}, given: true}
		}
	}
	return both
}

func (c coordinate) isPlainDegrees() bool {
	whole, _, _ := spelling.Plain(c.text)
	return !c.given || whole != "" && len(whole) <= len("180")
}

func (c coordinate) isPadded() bool {
	return strings.HasPrefix(strings.TrimLeft(c.text, "+-NSEW "), "0")
}

// isGPS reports whether a row's coordinates are degrees and minutes that run together.
func (s *respeller) isGPS(r *row, both [2]coordinate) (bool, error) {
	if s.Positions != "" || r.header.exported {
		return s.Positions == gpsPositions, nil
	}
	p := &s.positions
	for i, c := range both {
		if !c.Long || !c.Letter {
			continue
		}
		p.gps = cmp.Or(p.gps, r.quote(c.cell))
		if other := both[1-i]; other.GPS != "" && !other.Long && (!other.Letter || c.isPadded()) { // it is not written alike
			p.short = cmp.Or(p.short, r.quote(other.cell))
		}
		return true, p.mixed()
	}
	for _, c := range both {
		if c.Long && c.isPadded() { // which would pass for degrees
			return false, refuseBare(r.quote(c.cell))
		} else if c.Long && markOfAngle(c.text) != 0 {
			p.bares, p.bare = p.bares+1, cmp.Or(p.bare, r.quote(c.cell))
			return false, nil
		}
	}
	if both[0].Letter && both[0].GPS != "" && (!both[1].given || both[1].GPS != "") {
		p.short = cmp.Or(p.short, r.quote(both[0].cell))
	}
	return false, p.mixed()
}

func (p *positions) mixed() error {
	if p.gps == nil || p.short == nil {
		return nil
	}
	return op.BadInput("%v may be degrees, or minutes that have lost their leading zeros, as %s %d has a GPS's %q; "+
		"give --positions gps if all are ddmm.m, or else write this one with °",
		p.short, p.gps.at.Unit, p.gps.at.N, object.Clip(p.gps.text, 40))
}

// verdict refuses a table whose positions mostly look like a GPS's. A few are more likely slips, which flaws lists.
func (p *positions) verdict(rows int64) error {
	if 2*p.bares <= rows {
		return nil
	}
	return refuseBare(p.bare)
}

func refuseBare(q *quote) error {
	return op.BadInput("%v looks like a GPS's degrees and minutes (ddmm.m), but names no hemisphere; give --positions gps "+
		"if it is, and south and west have a minus, or else --positions degrees", q)
}

func (s *respeller) setCoordinate(r *row, c coordinate, gps bool) error {
	f, value, text := r.fields[c.field], c.Degrees, spelling.Trim(c.text)
	alone := spelling.Decimal(text, true) // without its other columns
	switch {
	case gps && c.GPS != "":
		value = c.GPS
	case gps && (alone != "" || c.Letter):
		return op.BadInput("%v should be a GPS's degrees and minutes (ddmm.m), but is out of range for that; correct it, "+
			"or write it with ° if it is degrees", r.quote(c.cell))
	case alone != "" && value == "":
		return op.BadInput("%v makes no position with the minutes and seconds in its other columns; correct them", r.quote(c.cell))
	case alone != "" && c.Letter && sameSize(alone, value): // its digits stay, whatever its hemisphere
		value = strings.TrimRight(value, "0123456789.") + strings.TrimPrefix(alone, "-")
	case value == "" && !c.kind.IsAbsent(text):
		value = object.Quoted(text)
		s.sum.noteAt(notNumber, r.at, f.Name, text)
	}
	if value != f.Value {
		r.change(c.field, value)
	}
	if value != alone && !strings.HasPrefix(value, `"`) {
		s.sum.noteRead(madeDegrees, r.at, f.Name, text, value)
	}
	return nil
}

// sameSize reports whether two numbers differ only in sign, and by the rounding of an angle.
func sameSize(a, b string) bool {
	m, _ := strconv.ParseFloat(a, 64)
	n, _ := strconv.ParseFloat(b, 64)
	return math.Abs(math.Abs(m)-math.Abs(n)) < 1e-6
}

// Degrees reads a latitude or a longitude as a chart or a GPS gives it, such as 55°30.2'N, W 3 15 20 or 5530.2N, and
// returns decimal degrees. It returns "" for other fields, for plain numbers and for anything doubtful.
func Degrees(field, text string) string {
	axis := terms.KindOf(field).Axis()
	if axis == "" || spelling.Decimal(text, false) != "" {
		return ""
	}
	angle := axis.Read(text)
	if angle.Long && angle.Letter {
		return angle.GPS
	}
	return angle.Degrees
}
