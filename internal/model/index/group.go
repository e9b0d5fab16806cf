package index

import (
	"time"

	"tidewater/internal/model/record"
)

// These read a record as the filters do, for those who put records in groups.

// Start returns the first instant of a record's eventDate in UTC, to the second.
func Start(s record.State) (time.Time, bool) {
	var scratch textBuffer
	_, _, _, date := s.Indexed()
	t, ok := readInstant(date, &scratch)
	return time.Unix(t.second+epoch, 0).UTC(), ok
}

// Microdegrees returns a record's position in millionths of a degree, rounded down exactly.
func Microdegrees(s record.State) (longitude, latitude int64, ok bool) {
	_, x, y, _ := s.Indexed()
	p, ok := readPosition(x, y)
	return p.x - maxLongitude, p.y - maxLatitude, ok
}

// Degrees returns a record's position as the nearest floats.
func Degrees(s record.State) (longitude, latitude float64, ok bool) {
	_, x, y, _ := s.Indexed()
	p, ok := readPosition(x, y)
	return p.longitude.float(), p.latitude.float(), ok
}

// ParseMicrodegrees reads degrees that are a whole number of millionths.
func ParseMicrodegrees(text string) (int64, bool) {
	d, ok := filterDecimal(text)
	n, exact := d.micro()
	return n, ok && exact
}
