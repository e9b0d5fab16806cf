package dwc

import (
	"strings"

	"tidewater/internal/front/object"
	"tidewater/internal/front/terms"
	"tidewater/internal/model/spelling"
)

// A column that is no term stays text, but sums and conditions read that text by the decimal point. So in a table with
// decimal commas, the point that sets off the thousands in 1.200 must go.

// ownNumbers is what the cells of such a column show.
type ownNumbers struct {
	marks spelling.Mark
	codes bool // some start as numbers do, and are none, as 1.20a
}

func isOwnText(name string) bool {
	return terms.KindOf(name) == terms.Textual && terms.ByName()[name].Name != name
}

// mayHaveThousands reports whether a value is a text such as "1.200".
func mayHaveThousands(value string) bool {
	n := len(value)
	return n >= len(`"1.200"`) && n <= len(`"-123.456"`) && value[n-len(`.200"`)] == '.' && value[0] == '"' &&
		spelling.ReadNumber(value[1:n-1]).Ambiguous()
}

// readOwnNumbers settles such texts by an option or by their column, and refuses them if only the table speaks for commas.
func (s *respeller) readOwnNumbers(r *row) error {
	if r.header.exported || r.header.delimiter == "" || s.Decimal == "point" {
		return nil
	}
	for i, f := range r.fields {
		if !mayHaveThousands(f.Value) || !isOwnText(f.Name) {
			continue
		}
		if err := s.survey(func() bool { return s.Decimal != "" || s.marks&spelling.Point != 0 }); err != nil {
			return err
		} else if s.Decimal == "" && (s.marks&spelling.Point != 0 || s.marks == 0 && r.header.delimiter != ";") {
			return nil
		} else if err := s.surveyOwnColumns(); err != nil {
			return err
		}
		text, column := object.Plain(f.Value), s.ownNumbers[f.Name]
		if column.codes || column.marks&spelling.Point != 0 {
			continue
		} else if s.Decimal == "" && column.marks == 0 {
			return refuseNumber(&quote{r.at, f.Name, text}, new(habit))
		}
		whole := strings.Replace(text, ".", "", 1)
		s.sum.noteRead(respeltNumber, r.at, f.Name, text, whole)
		r.change(i, object.Quoted(whole))
	}
	return nil
}

func (s *respeller) surveyOwnColumns() error {
	if s.ownNumbers != nil {
		return nil
	}
	s.ownNumbers = map[string]ownNumbers{}
	return s.literal.each(new(Summary), func(r row) error {
		for _, f := range r.fields {
			if text := object.Plain(f.Value); isOwnText(f.Name) && hasValue(text) {
				n, column := spelling.ReadNumber(text), s.ownNumbers[f.Name]
				isCode := n == spelling.Number{} && startsAsValue(text)
				s.ownNumbers[f.Name] = ownNumbers{column.marks | n.Shows(), column.codes || isCode}
			}
		}
		return nil
	})
}
