package dwc

import (
	"strings"

	"tidewater/internal/front/object"
	"tidewater/internal/front/rawtable"
	"tidewater/internal/front/terms"
	"tidewater/internal/model/spelling"
)

// A quantity such as 37E9 is a number to JSON, and a rectangle of the sea to ICES. Programs write an exponent with a
// sign or after a point, so only one without either may be a code. The others of its measurementType decide.

var (
	bareExponent = object.LazyRegexp(`^\d+[Ee]\d+$`)
	letteredCode = object.LazyRegexp(`^(\d+\pL+\d|\pL+\d)[\pL\d]*$`)
)

// A series is the values of one column that have one measurementType.
type series struct{ column, measure string }

func seriesOf(r *row, c cell) series {
	return series{r.fields[c.field].Name, r.fields.Text("measurementType")}
}

// isCode reports whether a quantity stays text although it is spelled as a number.
func (s *respeller) isCode(r *row, c cell) (bool, error) {
	if c.kind != terms.Quantity || !strings.ContainsAny(c.text, "Ee") || !bareExponent().MatchString(c.text) {
		return false, nil
	}
	if s.series == nil {
		if err := s.surveySeries(); err != nil {
			return false, err
		}
	}
	of := seriesOf(r, c)
	if forms := s.series[of]; forms != 0 {
		return forms&formCode != 0, nil
	}
	return of.column == "measurementValue" && strings.IndexAny(c.text, "Ee") > 1, nil // a number has one digit there
}

// mayMarkAGap reports whether a number may stand for a missing code, as -9, 0 and 9999 do.
func mayMarkAGap(text string) bool {
	return strings.HasPrefix(text, "-") || text == "0" || strings.Trim(text, "9.") == ""
}

// surveySeries notes which series have codes, and which have numbers.
func (s *respeller) surveySeries() error {
	s.series = map[series]cellForm{}
	size := 0
	return s.literal.each(new(Summary), func(r row) error {
		r.takeShown()
		for i, f := range r.fields {
			text := object.Plain(f.Value)
			if terms.KindOf(f.Name) != terms.Quantity || bareExponent().MatchString(text) || mayMarkAGap(text) {
				continue
			}
			of, form := seriesOf(&r, cell{field: i}), formNumber
			if spelling.Decimal(text, true) == "" {
				if form = formCode; !letteredCode().MatchString(text) {
					continue
				}
			}
			if s.series[of]&form == 0 && size < rawtable.MaxCell {
				s.series[series{of.column, strings.Clone(of.measure)}] |= form
				size += len(of.measure) + 50
			}
		}
		return nil
	})
}
