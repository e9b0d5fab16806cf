package dwc

import (
	"cmp"
	"strconv"
	"strings"

	"tidewater/internal/base/op"
	"tidewater/internal/front/object"
	"tidewater/internal/front/terms"
	"tidewater/internal/model/spelling"
)

const bothMarks = spelling.Point | spelling.Comma

// plainMark returns the mark of a number that has just one, where it can't set off thousands. Most numbers are so, and
// need no closer look.
func plainMark(text string) spelling.Mark {
	whole, fraction, mark := spelling.Plain(text)
	if whole == "" || len(fraction) == 3 && len(whole) <= 3 && whole[0] != '0' {
		return 0
	}
	return mark
}

// numberIn reads a cell, which may repeat the unit that its term names.
func numberIn(name, text string) spelling.Number {
	if rest, ok := strings.CutSuffix(text, "m"); ok && strings.HasSuffix(name, "InMeters") {
		text = rest
	}
	return spelling.ReadNumber(text)
}

// mayBeList reports whether a quantity such as "1,2" may be two numbers in their order, as "41,5" is not.
func mayBeList(r *row, c cell) bool {
	if c.kind != terms.Quantity || r.header.delimiter == ";" {
		return false
	}
	first, second, mark := spelling.Plain(c.text)
	return mark == spelling.Comma && first != "" && first != "0" && second[0] != '0' && len(second) != len("000") &&
		cmp.Or(cmp.Compare(len(first), len(second)), cmp.Compare(first, second)) < 0
}

func (s *respeller) observeNumber(r *row, c cell) error {
	mark := plainMark(c.text)
	if mark == 0 {
		mark = numberIn(r.fields[c.field].Name, c.text).Shows()
	}
	if mayBeList(r, c) {
		return nil
	} else if !c.kind.IsQuantity() || mark == spelling.Point {
		s.marks |= mark
	}
	h := s.habit(r, c)
	h.uneven = h.uneven || c.kind == terms.Whole && mark == 0 && !strings.HasSuffix(c.text, "000") && spelling.ReadNumber(c.text).Ambiguous()
	if h.marks|mark == h.marks {
		return nil
	}
	h.marks |= mark
	if h.show(r.quote(c)); h.relied != nil && (h.marks == bothMarks || mark == spelling.Comma) {
		return refuseNumber(h.relied, h)
	}
	return nil
}

func (s *respeller) readNumber(r *row, c cell) (string, error) {
	name, literal := r.fields[c.field].Name, r.fields[c.field].Value
	if literal[0] != '"' && plainMark(c.text) != 0 {
		return literal, nil
	}
	if isCode, err := s.isCode(r, c); isCode || err != nil {
		return object.Quoted(c.text), err
	}
	literal = c.kind.Literal(c.text, r.header.delimiter == ";")
	n := numberIn(name, c.text)
	switch {
	case name == "month" && spelling.Month(c.text) > 0:
		return strconv.Itoa(spelling.Month(c.text)), nil
	case c.kind.IsQuantity():
		return s.readQuantity(r, c, n, literal)
	case !n.Ambiguous():
		return cmp.Or(n.With(spelling.Point), literal), nil
	}
	mark, err := s.decimalMark(r, c)
	if mark == 0 && r.header.mayBeAsWritten() {
		return literal, err
	} else if err == nil && mark == 0 {
		err = refuseNumber(r.quote(c), s.habit(r, c))
	}
	return n.With(mark), err
}

// readQuantity reads a cell of a column that may hold anything. Text stays text unless it is surely a number.
func (s *respeller) readQuantity(r *row, c cell, n spelling.Number, literal string) (string, error) {
	digits, isText := strings.TrimPrefix(c.text, "-"), literal[0] == '"'
	isCode := !startsAsValue(digits) || strings.ContainsAny(digits[:1], "+.") || strings.HasSuffix(digits, ".") ||
		len(digits) > 1 && digits[0] == '0' && spelling.Digits(digits[1:2])
	if n == (spelling.Number{}) || isCode || !n.Ambiguous() && !isText {
		return literal, nil
	} else if r.header.mayBeAsWritten() {
		if err := s.survey(func() bool { return s.marks&spelling.Point != 0 || !isText }); !isText || s.marks != spelling.Comma {
			return literal, err
		}
	}
	switch {
	case n.Ambiguous():
		mark, err := s.decimalMark(r, c)
		if err != nil || mark != 0 {
			return n.With(mark), err
		} else if !isText {
			return "", refuseNumber(r.quote(c), s.habit(r, c))
		}
		return literal, nil
	case n.Shows() == spelling.Comma && s.Decimal != "comma" && r.header.delimiter != ";":
		err := s.survey(func() bool { return s.marks&spelling.Point != 0 || s.Decimal != "" })
		unproven := mayBeList(r, c) && s.marks|s.habit(r, c).marks != spelling.Comma
		if s.marks&spelling.Point != 0 || s.Decimal != "" || unproven {
			return literal, err
		}
		return n.WithComma, err
	}
	return n.With(spelling.Point), nil
}

// decimalMark settles a cell such as 1.200, or returns 0. The column decides, or else the table's other numbers do.
func (s *respeller) decimalMark(r *row, c cell) (spelling.Mark, error) {
	h, valid, semicolons := s.habit(r, c), strings.Contains(c.text, "."), r.header.delimiter == ";"
	switch {
	case s.Decimal != "":
		return decimalMarks[s.Decimal], nil
	case valid && r.header.mayBeAsWritten():
		return spelling.Point, nil
	case c.kind.IsQuantity() && valid && r.header.delimiter == ",": // whose commas may be those of lists
		if err := s.survey(func() bool { return s.marks&spelling.Point != 0 }); err != nil || s.marks&spelling.Point != 0 {
			return spelling.Point, err
		}
	case valid && r.header.delimiter == "," && s.marks == spelling.Point && c.kind != terms.Whole: // too common to read ahead for
		h.relied = cmp.Or(h.relied, r.quote(c))
		return spelling.Point, nil
	}
	if err := s.survey(func() bool { return h.marks != 0 && !r.header.mayBeAsWritten() }); err != nil {
		return 0, err
	}
	switch {
	case h.marks == bothMarks:
		return 0, nil
	case h.marks != 0:
		h.relied = cmp.Or(h.relied, r.quote(c))
		return h.marks, nil
	case c.kind == terms.Whole && s.marks == markOfAngle(c.text) && (h.uneven || s.bareCount): // other columns can't make a count a fraction
		return 0, nil
	case s.marks == spelling.Comma:
		return spelling.Comma, nil
	case s.marks == spelling.Point && (valid && c.kind != terms.Whole || !semicolons):
		return spelling.Point, nil
	}
	return 0, nil
}

func refuseNumber(q *quote, h *habit) error {
	n := numberIn(q.name, q.text)
	return op.BadInput("%v may be %s or %s, %s; give --decimal point for the first, or --decimal comma for the second",
		q, n.WithPoint, n.WithComma, h.mixed())
}
