package dwc

import (
	"cmp"
	"slices"
	"strconv"
	"strings"

	"tidewater/internal/base/op"
	"tidewater/internal/front/object"
	"tidewater/internal/front/rawtable"
	"tidewater/internal/front/terms"
	"tidewater/internal/model/spelling"
)

// Some tables write a number such as -9 for whatever is missing. That is in range for a coordinate, so only the rest of
// the table tells it from one.

// missingCodes finds the numbers that a table shows to be such codes.
type missingCodes struct {
	sure map[float64]bool   // they stand under a term that is never negative
	only map[string]float64 // by column, its only negative number; 0 if it has several, or one that is no code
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
		if negative(text) == "" {
			continue
		}
		n, _ := asCode(text)
		if terms.KindOf(f.Name) == terms.Whole {
			m.sure[n] = true
		}
		if only, seen := m.only[f.Name]; seen && only != n {
			n = 0
		}
		m.only[f.Name] = n
	}
	return nil
}

// isHinted reports whether a number is the only negative one of a column that is no part of the place.
func (m *missingCodes) isHinted(n float64) bool {
	for name, only := range m.only {
		if group, role := object.GroupOf(name); only == n && (group != object.PlaceGroup || role == object.Qualifies) {
			return true
		}
	}
	return false
}

// isMissing reports whether the table shows that a number may be its code. The first has the whole table read.
func (s *respeller) isMissing(n float64) (_ bool, err error) {
	if n == 0 || s.header.exported || s.update {
		return false, nil
	}
	if s.codes == nil {
		s.codes = &missingCodes{map[float64]bool{}, map[string]float64{}}
		err = s.literal.each(new(Summary), s.codes.observe)
	}
	return s.codes.sure[n] || s.codes.isHinted(n), err
}

// isMissingCoordinate takes more proof for one beside a real coordinate, which may well be real too.
func (s *respeller) isMissingCoordinate(r *row, c cell, n float64, inBoth bool) (bool, error) {
	shown, err := s.isMissing(n)
	if err != nil || !shown || inBoth || s.codes.sure[n] && s.codes.only[r.fields[c.field].Name] == n {
		return shown, err
	}
	return false, refuseCode(r.quote(c))
}

func refuseCode(q *quote) error {
	return op.BadInput("%v may be a coordinate, or the code for a missing one; take such codes out of the file, and give "+
		"--positions degrees if those that are left are coordinates", q)
}

// checkPlaced refuses a position that is a code such as -9 in both coordinates, where nothing has shown it to be one.
func (s Spelling) checkPlaced(at rawtable.Place, latitude, longitude string) error {
	lat, nines := asCode(latitude)
	if lon, _ := asCode(longitude); nines && lat == lon && lat >= -90 && s.Positions != degreesAlone {
		return refuseCode(&quote{at, "decimalLatitude and decimalLongitude", latitude})
	}
	return nil
}

// dropMissing takes such coordinates out of a row. As one may be real after all, it stays as the verbatim one.
func (s *respeller) dropMissing(r *row) error {
	both := r.coordinates()
	codes := codesIn(both)
	for i, code := range codes {
		if code == 0 || s.header.exported || s.update || s.Positions == degreesAlone {
			continue
		}
		missing, err := s.isMissingCoordinate(r, both[i].cell, code, codes[0] == codes[1])
		if err == nil && !missing {
			err = s.checkPlaced(r.at, both[0].text, both[1].text)
		}
		if err != nil {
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
