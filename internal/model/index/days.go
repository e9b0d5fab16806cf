package index

import "tidewater/internal/model/record"

// Days returns the first and the last day, in UTC and counted from 1970, of all the time that a record's eventDate stands for.
func Days(s record.State) (first, last int64, ok bool) {
	_, _, _, date := s.Indexed()
	p, ok := readPeriod(date, new(textBuffer))
	if !p.closed {
		p.end.second--
	}
	return p.start.second/daySeconds + epoch/daySeconds, max(p.end.second, p.start.second)/daySeconds + epoch/daySeconds, ok
}
