package dwc

import (
	"fmt"
	"slices"
	"strings"

	"golang.org/x/text/width"

	"tidewater/internal/base/op"
)

// A heading such as "decimalLatitude (degrees_north)" is that term, as if it had been mapped.

var bracketed = lazyRegexp(`^(.*\S)\s*(?:\(([^()]*)\)|\[([^\[\]]*)\])$`)

// cutUnit returns a heading without the brackets at its end, and what they hold.
func cutUnit(heading string) (name, unit string, found bool) {
	if !strings.ContainsAny(heading, ")]）］") {
		return heading, "", false
	}
	m := bracketed().FindStringSubmatch(width.Fold.String(heading))
	if m == nil {
		return heading, "", false
	}
	return m[1], strings.TrimSpace(m[2] + m[3]), true
}

// unitFields has the terms whose unit is a field of its own.
var unitFields = map[string]string{
	"organismQuantity": "organismQuantityType", "sampleSizeValue": "sampleSizeUnit", "measurementValue": "measurementUnit",
}

// termWithUnit returns the column that an unmapped heading would be if it ends in a unit, or else one without a name.
// An id has no unit, and to take it for one would leave the rows that were imported under made ids behind.
func termWithUnit(c column) (term column, isUnit bool) {
	name, unit, found := cutUnit(c.heading)
	if name = standardName(name); !found || c.mapped || name == idField || terms()[name].name != name && name != "depth" {
		return column{}, false
	}
	term = column{name: name, kind: kindOf(name), heading: width.Fold.String(c.heading), mapped: true, updates: c.updates,
		bracketed: unit}
	return term, unit == "" || unit == "1" || unitText().MatchString(unit) || unitFields[name] != "" ||
		term.isLength() && unitLength(strings.ToLower(unit)) != 0 ||
		term.kind.axis() != "" && term.kind.axis().Hemisphere(unit) != "" || term.kind == dated && countsTime(unit)
}

// nameTerms gives such columns their terms, unless another has it. An export's headings are its records' own names.
func (r *renamer) nameTerms(file string, cols []column, sum *Summary) error {
	if hasRootColumn(cols) || r.root != "" {
		return nil
	}
	claims := map[string]int{}
	for _, c := range cols {
		term, _ := termWithUnit(c)
		claims[c.name]++
		claims[term.name]++
	}
	for i, c := range cols {
		switch term, isUnit := termWithUnit(c); {
		case term.name == "":
		case isUnit && claims[term.name] == 1:
			sum.note(renamedColumn, fmt.Sprintf("%s: %q is now %q", file, c.heading, term.name))
			delete(r.named, c.name)
			cols[i], r.named[term.name], r.formerly[term.name] = term, true, c.name
		case term.isSought() && !hasColumn(cols, term.name):
			return op.BadInput("%s: what the brackets in %q say is unclear; give --map %q if that column is the record's %s, "+
				"or --map %q to keep it apart", file, clip(c.heading, 80), c.heading+"="+term.name, term.name, c.heading+"="+c.heading)
		}
	}
	return nil
}

// isSought reports whether searches by area, time or depth would miss a record without the column's term.
func (c column) isSought() bool {
	group, role := groupOf(c.name)
	return group != noGroup && role == states
}

// addUnits keeps the units of a row's quantities, where it states none itself.
func (r *row) addUnits(cols []column) {
	for _, c := range cols {
		if name := unitFields[c.name]; r.fields.has(c.name) && !r.fields.has(name) {
			r.amended = append(r.amended, field{name, quoted(c.bracketed)})
		}
	}
}

func withUnitFields(cols []column) []column {
	return slices.DeleteFunc(slices.Clone(cols), func(c column) bool { return c.bracketed == "" || unitFields[c.name] == "" })
}

// withUnitsInNames returns how builds up to folder version 10 may have read a row otherwise: those columns were text under
// their whole headings, and a number that is absent may have been the text NaN.
func (r *row) withUnitsInNames(formerly map[string]string) []object {
	var reading, absent object
	literal := r.asLiteral().fields
	for name, heading := range formerly {
		if value := literal.get(name); value != "" {
			reading = append(reading, field{name, "null"}, field{heading, quoted(plain(value))})
		} else if kindOf(name).isNumeric() {
			absent = append(absent, field{heading, `"NaN"`})
		}
		if unit := unitFields[name]; unit != "" && r.fields.has(unit) && !literal.has(unit) {
			reading = append(reading, field{unit, "null"})
		}
	}
	if absent != nil {
		absent = append(absent, reading...)
	}
	return slices.DeleteFunc([]object{reading.sorted(), absent.sorted()}, func(o object) bool { return o == nil })
}
