package dwc

import (
	"slices"
	"strconv"

	"tidewater/internal/base/op"
	"tidewater/internal/front/object"
	"tidewater/internal/front/terms"
	"tidewater/internal/model/spelling"
)

// A clock is a column of dates whose heading, or the row of units under it, says that its numbers count time.
type clock struct {
	column
	spelling.Elapsed // zero if it can't be read
}

// countsTime reports whether a unit is one of time, with an origin or without.
func countsTime(unit string) bool {
	_, found := spelling.FindElapsed(unit)
	return found || spelling.IsStep(unit)
}

func findClocks(cols []column) (clocks []clock) {
	for _, c := range cols {
		if c.kind != terms.Dated && c.name != "year" {
			continue
		}
		e, found := spelling.FindElapsed(c.units)
		if !found {
			e, found = spelling.FindElapsed(c.heading)
		}
		_, unit, _ := cutUnit(c.heading)
		if c.kind != terms.Dated {
			e = spelling.Elapsed{}
		} else if spelling.IsStep(unit) || spelling.IsStep(trimBrackets(c.units)) {
			found = true
		}
		if found {
			clocks = append(clocks, clock{c, e})
		}
	}
	return clocks
}

func trimBrackets(text string) string {
	if _, unit, found := cutUnit("- " + text); found {
		return unit
	}
	return text
}

// isCounted reports whether a cell is a number under a clock, and so no date by itself.
func (s *respeller) isCounted(r *row, c cell) bool {
	return slices.ContainsFunc(s.clocks, func(k clock) bool { return k.name == r.fields[c.field].Name }) &&
		spelling.ReadNumber(c.text) != spelling.Number{}
}

// readClocks turns a row's counts of time into dates.
func (s *respeller) readClocks(r *row) error {
	for _, k := range s.clocks {
		at := slices.IndexFunc(r.fields, func(f object.Field) bool { return f.Name == k.name })
		if at < 0 || r.fields[at].Value == "" {
			continue
		}
		c, value := cell{at, object.Plain(r.fields[at].Value), terms.Numeric}, r.fields[at].Value
		if value[0] == '"' && s.isCounted(r, c) {
			var err error
			if value, err = s.readNumber(r, c); err != nil {
				return err
			}
		}
		n, err := strconv.ParseFloat(value, 64)
		if err != nil {
			continue
		} else if k.Elapsed == (spelling.Elapsed{}) {
			return op.BadInput("%v is under %q, which can't be read as days, hours, minutes or seconds since a day after 1582; "+
				"write the unit like \"days since 2015-01-01\", or convert the column to dates", r.quote(c), k.title())
		}
		missing := false
		if code, nines := asCode(c.text); nines {
			if missing, err = s.isMissing(code); err != nil {
				return err
			}
		}
		if date := k.After(n); date != "" && !missing { // or else it stays, as a flaw
			s.sum.noteRead(respeltDate, r.at, k.name, c.text, date)
			r.change(at, object.Quoted(date))
		}
	}
	return nil
}
