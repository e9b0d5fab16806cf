package resave

import (
	"cmp"
	"errors"
	"fmt"
	"strconv"
	"strings"
	"time"

	"github.com/tidwall/gjson"

	"tidewater/internal/model/index"
	"tidewater/internal/model/record"
	"tidewater/internal/model/spelling"
)

// read returns the value of an edited cell, in the spelling that its record has. What a program has taken from it is not
// made up: see damage.go.
func (t *Table) read(name string, c Cell, like string, in reading) (string, error) {
	col, text := t.column(name), Plain(c.Value)
	if IsError(text) {
		return "", errors.New("a spreadsheet's error; mend the formula, or empty the cell to keep the record's value")
	}
	if truth := col.readTruth(c, like); truth != "" {
		return truth, nil
	}
	if date, err := t.readDate(name, c, Plain(like), in.order); date != "" || err != nil {
		return quoted(col.withoutMidnight(date)), err
	} else if day := col.withoutMidnight(text); day != text {
		return quoted(day), nil
	}
	if number, err := t.readNumber(col, c, like, in.mark); number != "" || err != nil {
		return number, err
	}
	if !isText(c.Value) {
		return c.Value, nil
	}
	if page := cmp.Or(t.page, partlyGarbledBy(text, Plain(like))); page != nil && ungarble(c.text(), page) != c.text() {
		text = spelling.Trim(ungarble(c.text(), page))
		c.Value = quoted(text)
	}
	if json, ok := halvedUntil(text, isJSON); ok && isStructure(like) && json[0] == like[0] {
		return gjson.Get(json, "@ugly").Raw, nil
	}
	return cmp.Or(readGDALList(text, like), c.Value), nil
}

// withoutMidnight takes the time 00:00 off an edited date, if all the days of its column have gained that.
func (c *column) withoutMidnight(text string) string {
	if n := c.forms[form{gainedClock, ""}]; n != nil && n.lost > 0 && n.kept == 0 {
		if m, ok := parseMoment(text); ok && m.date != "" && m.clock == midnight && m.fraction == "" {
			return m.date
		}
	}
	return text
}

func asKindOf(value, like string) string {
	if isText(like) {
		return quoted(value)
	}
	return value
}

func isNumber(value string) bool { return value != "" && strings.ContainsAny(value[:1], "-0123456789") }

// readNumber returns "" for a cell that is no number, or is to stay as it is written.
func (t *Table) readNumber(col *column, c Cell, like string, mark spelling.Mark) (string, error) {
	text := Plain(c.Value)
	n, typed := readAmount(text), c.Number || isNumber(like) || isNumber(c.Value) && (!col.unquoted || col.hasNumbers)
	commas := mark == spelling.Comma && (col.marks == spelling.Comma || spelling.Decimal(Plain(like), false) != "")
	number := n.With(mark)
	switch {
	case isNumber(c.Value):
		number = withoutNoise(c.Value)
	case number == "" || n.unit != "" || hasZeros(text) || text[0] == '+' || n.inAccounts && !col.accounts:
		return "", nil
	case !typed && !commas && number != text, !typed && strings.Contains(text, ".") && number != text:
		return "", nil
	case typed && n.Ambiguous() && mark == 0:
		return "", errMark(n.Number)
	case n.Shows() == spelling.Comma && t.points && !strings.Contains(like, "."): // it may be a list, as 1,2 is
		return "", nil
	}
	if col.pointZero {
		number = strings.TrimSuffix(number, ".0")
	}
	if !typed {
		return quoted(number), nil
	}
	return number, nil
}

// withoutNoise returns 55.1 for 55.100000000000001, which is how some programs print that float.
func withoutNoise(number string) string {
	x, ok := parseNumeral(number)
	if !ok || x.fraction == "" || len(x.digits()) <= heldDigits {
		return number
	}
	short := strconv.FormatFloat(x.value, 'f', -1, 64)
	if y, _ := parseNumeral(short); isSameFloat(x, y) {
		return short
	}
	return number
}

func errMark(n spelling.Number) error {
	return fmt.Errorf("which may be %s or %s, and the file's other numbers don't settle which; "+
		"give --decimal point for the first, or --decimal comma for the second", n.WithPoint, n.WithComma)
}

// readDate returns "" for a cell that is no date, or is to stay as it is written. Outside the terms for dates, it reads
// only what takes the place of a date in ISO 8601, and what may be a code only if the column's dates are respelt.
func (t *Table) readDate(name string, c Cell, old string, order spelling.Order) (string, error) {
	text, col := Plain(c.Value), t.column(name)
	was, wasISO := parseMoment(old)
	if !t.KeepDates && (spelling.IsDateTerm(name) || isISODate(old)) && milliseconds().MatchString(c.Value) {
		return "", errors.New("which looks like milliseconds since 1970, and shows neither zone nor precision; " +
			"save the dates in ISO 8601, as pandas does with date_format='iso', or give --date-format none to write it as it is")
	}
	if t.KeepDates || strings.HasPrefix(name, "verbatim") || !isText(c.Value) || len(text) > maxSpelled {
		return "", nil
	} else if name == "eventTime" || wasISO && was.date == "" {
		if m, _ := parseMoment(readings(text, 0)[0]); m.date == "" {
			return readings(text, 0)[0], nil
		}
	}
	if !spelling.IsDateTerm(name) && (!isISODate(old) || !col.dates && !isPlainlyDate(text, was) || readAmount(text).With(0) != "") ||
		index.IsDate(record.Text{Bytes: []byte(text), Quoted: true}) {
		return "", nil
	} else if month := partOfDate(text, was.date); month != "" {
		return month, nil
	} else if spelling.SerialDate(text) != "" && wasISO {
		return "", errors.New("which looks like a spreadsheet's number of days; save the column as dates, " +
			"or give --date-format excel for days from 1900, or none to write it as text")
	}
	if t.Dates.Order == 0 && col.shown|col.typed == dayOrMonth {
		order = 0
	}
	return t.readLocalDate(halvesOfDay.Replace(text), was.date, cmp.Or(t.Dates.Order, order), name == "eventDate" || wasISO)
}

var endsInYear = lazyRegexp(`^(\d\d?|\pL+)\.?[-/. ]+(\d\d?|\pL+)[-/., ]+\d{4}\b`)

// isPlainlyDate reports whether a text that replaces a day has a time, or ends in a whole year.
func isPlainlyDate(text string, was moment) bool {
	return len(was.date) == len(time.DateOnly) && (strings.Contains(text, ":") || endsInYear().MatchString(text))
}

// nearYears is how far from the exported date a year of two digits may lie, and be taken to be in its century.
const nearYears = 10

// readLocalDate leaves a date that is in doubt as text, unless one is needed.
func (t *Table) readLocalDate(text, was string, order spelling.Order, needed bool) (iso string, err error) {
	year := func(iso string) int { n, _ := strconv.Atoi(iso[:min(len(iso), 4)]); return n }
	century := cmp.Or(t.Dates.Century, year(was)/100, 20)
	if m := monthAndYear().FindStringSubmatch(text); m != nil && len(was) == len("2006-01") {
		text = fmt.Sprintf("%s %d%s", m[1], century, m[2])
	}
	d := spelling.ReadDate(text, century)
	iso = cmp.Or(d.In(order), d.In(cmp.Or(d.Fits&dayOrMonth, d.Fits)))
	switch away := year(iso) - year(was); {
	case d.Fits == 0:
		return "", nil
	case d.UnknownZone:
		err = errors.New("whose time zone may have several offsets; write the offset, as in +01:00, or give --date-format none to write it as text")
	case iso == "":
		err = errOrder(text, century)
	case t.Dates.Order != 0 && orderShown(text) != 0 && d.In(order) == "":
		err = errors.New("which is no date in the order that --date-format declares; correct it, or give the right order")
	case t.Dates.Century == 0 && max(away, -away) > nearYears && spelling.ReadDate(text, 0).NoCentury:
		err = errors.New("which has no century; write the year in full, or give that and the order, as in --date-format DD/MM/20YY or MM/DD/19YY")
	default:
		return iso, nil
	}
	if !needed {
		return "", nil
	}
	return "", err
}

func errOrder(text string, century int) error {
	d := spelling.ReadDate(halvesOfDay.Replace(text), century)
	return fmt.Errorf("which may be %s or %s, and the file's other dates don't settle which; "+
		"give --date-format DD/MM/YYYY for the first, or MM/DD/YYYY for the second", d.In(spelling.DayFirst), d.In(spelling.MonthFirst))
}
