package dwc

import (
	"cmp"
	"slices"
	"strconv"
	"strings"

	"tidewater/internal/front/object"
	"tidewater/internal/front/terms"
	"tidewater/internal/model/spelling"
)

// Some tables write a number such as -9 for whatever is missing. That is in range for a coordinate, so only the rest of
// the table tells it from one.

// missingCodes finds the numbers that a table shows to be such codes: those under a term that is never negative, and
// the only negative number of a column.
type missingCodes struct {
	shown map[float64]bool
	only  map[string]float64 // by column; 0 if it has several, or one that is no code
}

// negative spells a cell plainly if it is a negative number, and else returns "".
func negative(text string) string {
	if !strings.HasPrefix(text, "-") && !strings.HasPrefix(text, "−") && !strings.HasPrefix(text, "–") {
		return ""
	} else if whole, _, _ := spelling.Plain(text); whole != "" {
		return text
	}
	n := spelling.ReadNumber(text)
	return cmp.Or(n.WithPoint, n.WithComma)
}

// asCode returns a cell that is written as codes are, as a negative whole number or with only nines, or else 0.
func asCode(text string) (n float64, nines bool) {
	whole, fraction, _ := spelling.Plain(negative(text))
	if whole == "" {
		return 0, false
	}
	fraction = strings.TrimRight(fraction, "0")
	nines = strings.Trim(whole+fraction, "9") == ""
	if n, _ = strconv.ParseFloat("-"+whole+"."+fraction, 64); !nines && (n < -180 || fraction != "") {
		return 0, false
	}
	return n, nines
}

// codesIn returns what a row's latitude and longitude may be codes for. One that is not all nines is so only in both,
// and one that is out of range is a flaw anyway.
func codesIn(cells [2]coordinate) (both [2]float64) {
	lat, latNines := asCode(cells[0].text)
	lon, lonNines := asCode(cells[1].text)
	if (latNines || lat == lon) && lat >= -90 {
		both[0] = lat
	}
	if (lonNines || lat == lon) && lon >= -180 {
		both[1] = lon
	}
	return both
}

func (m *missingCodes) observe(r row) error {
	for _, f := range r.fields {
		text := object.Plain(f.Value)
		if group, role := object.GroupOf(f.Name); negative(text) == "" || group == object.PlaceGroup && role != object.Qualifies {
			continue
		}
		n, _ := asCode(text)
		if terms.KindOf(f.Name) == terms.Whole {
			m.shown[n] = true
		}
		if only, seen := m.only[f.Name]; seen && only != n {
			n = 0
		}
		m.only[f.Name] = n
	}
	return nil
}

// isMissing reports whether a number that may be a code is one. The first has the whole table read.
func (s *respeller) isMissing(n float64) (_ bool, err error) {
	if n == 0 || s.header.exported || s.update {
		return false, nil
	}
	if s.codes == nil {
		s.codes = &missingCodes{map[float64]bool{}, map[string]float64{}}
		err = s.literal.each(new(Summary), s.codes.observe)
		for _, n := range s.codes.only {
			s.codes.shown[n] = true
		}
	}
	return s.codes.shown[n], err
}

// dropMissing takes such coordinates out of a row. As one may be real after all, it stays as the verbatim one.
func (s *respeller) dropMissing(r *row) error {
	both := r.coordinates()
	for i, code := range codesIn(both) {
		if missing, err := s.isMissing(code); err != nil {
			return err
		} else if !missing {
			continue
		}
		c := both[i]
		name := r.fields[c.field].Name
		s.sum.noteAt(missingCode, r.at, name, c.text)
		if verbatim := strings.Replace(name, "decimal", "verbatim", 1); !r.fields.Has(verbatim) {
			r.amended = append(r.amended, object.Field{Name: verbatim, Value: object.Quoted(c.text)})
		}
		r.change(c.field, "")
		r.cells = slices.DeleteFunc(r.cells, func(other cell) bool { return other.field == c.field })
	}
	return nil
}
