package dwc

import (
	"cmp"
	"fmt"
	"slices"
	"strconv"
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
	return term, term.takesUnit(unit)
}

// takesUnit reports whether a column's term can be in a unit. "individualCount (kg)" is no count, nor "class (cm)" a taxon.
func (c column) takesUnit(unit string) bool {
	switch group, _ := groupOf(c.name); {
	case noUnitText().MatchString(unit) || unitFields[c.name] != "":
		return true
	case group == dateGroup || c.isSought():
	case c.kind == whole:
		return countText().MatchString(unit)
	case c.kind.isText():
		return false
	}
	return unitText().MatchString(unit) || c.isLength() && unitLength(strings.ToLower(unit)) != 0 ||
		c.kind.axis() != "" && c.kind.axis().Hemisphere(unit) != "" || c.kind == dated && countsTime(unit)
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

// addUnits keeps the units of a row's quantities. Where it states another itself, the cell stays under its heading too.
func (r *row) addUnits(cols []column) {
	for _, c := range cols {
		switch name, value := unitFields[c.name], r.fields.get(c.name); {
		case value == "":
		case !r.fields.has(name):
			r.amended = append(r.amended, field{name, quoted(c.bracketed)})
		case r.fields.text(name) != c.bracketed:
			r.amended = append(r.amended, field{c.heading, quoted(r.asWritten(c.name))})
		}
	}
}

// asWritten returns the text of the cell that gave a field.
func (r *row) asWritten(name string) string {
	r = r.asLiteral()
	for _, c := range r.cells {
		if c.field < len(r.fields) && r.fields[c.field].name == name {
			return c.text
		}
	}
	return r.fields.text(name)
}

func withUnitFields(cols []column) []column {
	return slices.DeleteFunc(slices.Clone(cols), func(c column) bool { return c.bracketed == "" || unitFields[c.name] == "" })
}

// withUnitsInNames returns how builds up to folder version 10 may have read a row otherwise: those columns were text under
// their whole headings, and a number that is absent may have been the text NaN.
func (d *identifier) withUnitsInNames(r *row) []object {
	var reading, absent object
	literal := r.asLiteral().fields
	for name, heading := range d.formerly {
		if literal.has(name) {
			was := "null"
			if date := d.options.madeDate(slices.Clone(r.fields).without(name), d.sum.Format, wholeNumber); name == "eventDate" && date != "" {
				was = quoted(date)
			}
			reading = append(reading, field{name, was}, field{heading, quoted(r.asWritten(name))})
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

// unreadIDs returns the ids that those builds may have made for a row, unless that is the one that it gets now.
func (d identifier) unreadIDs(r row, key string) []string {
	if len(d.formerly) == 0 {
		return nil
	}
	was := row{idReading: idReading{idDate: r.idDate}}
	for _, f := range r.fieldsForID() {
		if heading, has := d.formerly[f.name]; has {
			f = field{heading, quoted(r.asWritten(f.name))}
		}
		was.fields = append(was.fields, f)
	}
	if date := d.options.madeDate(was.fields, d.sum.Format, strconv.Atoi); date != "" {
		was.fields = was.fields.set("eventDate", quoted(date))
	}
	d.sum, d.found, d.scopes = new(Summary), map[string]bool{}, nil
	id, loose, err := d.make(was, key)
	if is, _, _ := d.make(r, key); err != nil || is == id {
		return nil
	} else if loose != "" {
		return []string{d.options.IDPrefix + id, d.options.IDPrefix + loose}
	}
	return []string{d.options.IDPrefix + id}
}

// cellForID returns a row's text under a heading that the options name, or else under its term.
func (d *identifier) cellForID(r row, o object, heading string) (text string, found bool) {
	for term, former := range d.formerly {
		if former == heading && !o.has(heading) {
			return r.asWritten(term), true
		}
	}
	return cmp.Or(o.text(heading), o.text(standardName(heading))), o.has(heading) || o.has(standardName(heading))
}
