package dwc

import (
	"slices"
	"strconv"
	"strings"

	"tidewater/internal/model/spelling"
)

// Some tables write a number such as -9 for whatever is missing. That is in range for a coordinate, so only the rest of
// the table tells it from one.

// missingCodes has the numbers that a table shows to be such codes, of those that may be.
type missingCodes struct {
	elsewhere  map[float64]bool // in any column that is not of a position
	impossible map[float64]bool // under a term that is never negative
	paired     map[float64]bool // as both coordinates of a row
}

// asCode returns a cell that is written as codes are, as a negative whole number or with only nines, or else 0.
func asCode(text string) (n float64, nines bool) {
	whole, fraction, _ := spelling.Plain(text)
	if !strings.HasPrefix(text, "-") || whole == "" {
		return 0, false
	}
	fraction = strings.TrimRight(fraction, "0")
	nines = strings.Trim(whole+fraction, "9") == ""
	if n, _ = strconv.ParseFloat("-"+whole+"."+fraction, 64); n < -180 || fraction != "" && !nines {
		return 0, false
	}
	return n, nines
}

// codesIn returns what a row's latitude and longitude may be codes for. One that is not all nines is so only in both.
func codesIn(r *row) (both [2]float64) {
	cells := r.coordinates()
	lat, latNines := asCode(cells[0].text)
	lon, lonNines := asCode(cells[1].text)
	if latNines || lat == lon {
		both[0] = lat
	}
	if lonNines || lat == lon {
		both[1] = lon
	}
	return both
}

func (m *missingCodes) observe(r row) error {
	if both := codesIn(&r); both[0] == both[1] {
		m.paired[both[0]] = true
	}
	for _, f := range r.fields {
		if n, _ := asCode(plain(f.value)); n != 0 {
			group, role := groupOf(f.name)
			m.elsewhere[n] = m.elsewhere[n] || group != placeGroup || role == qualifies
			m.impossible[n] = m.impossible[n] || kindOf(f.name) == whole || f.name == uncertaintyField
		}
	}
	return nil
}

// findMissing says which of a row's coordinates are codes. The first that may be has the whole table read.
func (s *respeller) findMissing(r *row) (missing [2]bool, err error) {
	both := codesIn(r)
	if both == [2]float64{} || r.header.exported || s.update {
		return missing, nil
	}
	if s.codes == nil {
		s.codes = &missingCodes{map[float64]bool{}, map[float64]bool{}, map[float64]bool{}}
		err = s.literal.each(new(Summary), s.codes.observe)
	}
	for i, n := range both {
		missing[i] = s.codes.impossible[n] || s.codes.paired[n] && s.codes.elsewhere[n]
	}
	return missing, err
}

// dropMissing takes such coordinates out of a row. As one may be real after all, it stays as the verbatim one.
func (s *respeller) dropMissing(r *row) error {
	missing, err := s.findMissing(r)
	if missing == [2]bool{} {
		return err
	}
	for i, c := range r.coordinates() {
		if !missing[i] {
			continue
		}
		name := r.fields[c.field].name
		s.sum.noteAt(missingCode, r.at, name, c.text)
		if verbatim := strings.Replace(name, "decimal", "verbatim", 1); !r.fields.has(verbatim) {
			r.amended = append(r.amended, field{verbatim, quoted(c.text)})
		}
		r.change(c.field, "")
	}
	r.cells = slices.DeleteFunc(r.cells, func(c cell) bool { return r.fields[c.field].value == "" && c.kind.axis() != "" })
	return err
}
