package dwc

import (
	"cmp"
	"fmt"
	"slices"
	"strconv"
	"strings"

	"golang.org/x/text/width"

	"tidewater/internal/base/op"
	"tidewater/internal/front/object"
	"tidewater/internal/front/terms"
)

// A heading such as "decimalLatitude (degrees_north)" is that term, as if it had been mapped.

var bracketed = object.LazyRegexp(`^(.*\S)\s*(?:\(([^()]*)\)|\[([^\[\]]*)\])$`)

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
	if name = terms.StandardName(name); !found || c.mapped || name == terms.IDField || terms.ByName()[name].Name != name && name != "depth" {
		return column{}, false
	}
	term = column{name: name, kind: terms.KindOf(name), heading: width.Fold.String(c.heading), mapped: true, updates: c.updates,
		bracketed: unit}
	return term, term.takesUnit(unit)
}

// takesUnit reports whether a column's term can be in a unit. "individualCount (kg)" is no count, nor "class (cm)" a taxon.
func (c column) takesUnit(unit string) bool {
	switch group, _ := object.GroupOf(c.name); {
	case noUnitText().MatchString(unit) || unitFields[c.name] != "":
		return true
	case group == object.DateGroup || c.isSought():
	case c.kind == terms.Whole:
		return countText().MatchString(unit)
	case c.kind.IsText():
		return false
	}
	return unitText().MatchString(unit) || c.isLength() && unitLength(strings.ToLower(unit)) != 0 ||
		c.kind.Axis() != "" && c.kind.Axis().Hemisphere(unit) != "" || c.kind == terms.Dated && countsTime(unit)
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
				"or --map %q to keep it apart", file, object.Clip(c.heading, 80), c.heading+"="+term.name, term.name, c.heading+"="+c.heading)
		}
	}
	return nil
}

// isSought reports whether searches by area, time or depth would miss a record without the column's term.
func (c column) isSought() bool {
	group, role := object.GroupOf(c.name)
	return group != object.NoGroup && role == object.States
}

// addUnits keeps the units of a row's quantities. Where it states another itself, the cell stays under its heading too.
func (r *row) addUnits(cols []column) {
	for _, c := range cols {
		switch name, value := unitFields[c.name], r.fields.Get(c.name); {
		case value == "":
		case !r.fields.Has(name):
			r.amended = append(r.amended, object.Field{Name: name, Value: object.Quoted(c.bracketed)})
		case r.fields.Text(name) != c.bracketed:
			r.amended = append(r.amended, object.Field{Name: c.heading, Value: object.Quoted(r.asWritten(c.name))})
		}
	}
}

// asWritten returns the text of the cell that gave a field.
func (r *row) asWritten(name string) string {
	r = r.asLiteral()
	for _, c := range r.cells {
		if c.field < len(r.fields) && r.fields[c.field].Name == name {
			return c.text
		}
	}
	return r.fields.Text(name)
}

func withUnitFields(cols []column) []column {
	return slices.DeleteFunc(slices.Clone(cols), func(c column) bool { return c.bracketed == "" || unitFields[c.name] == "" })
}

// withUnitsInNames returns how builds up to folder version 10 may have read a row otherwise: those columns were text under
// their whole headings, and a number that is absent may have been the text NaN.
func (d *identifier) withUnitsInNames(r *row) []object.Object {
	var reading, absent object.Object
	literal := r.asLiteral().fields
	for name, heading := range d.formerly {
		if literal.Has(name) {
			was := "null"
			if date := d.options.madeDate(slices.Clone(r.fields).Without(name), d.sum.Format, terms.WholeNumber); name == "eventDate" && date != "" {
				was = object.Quoted(date)
			}
			reading = append(reading, object.Field{Name: name, Value: was}, object.Field{Name: heading, Value: object.Quoted(r.asWritten(name))})
		} else if terms.KindOf(name).IsNumeric() {
			absent = append(absent, object.Field{Name: heading, Value: `"NaN"`})
		}
		if unit := unitFields[name]; unit != "" && r.fields.Has(unit) && !literal.Has(unit) {
			reading = append(reading, object.Field{Name: unit, Value: "null"})
		}
	}
	if absent != nil {
		absent = append(absent, reading...)
	}
	return slices.DeleteFunc([]object.Object{reading.Sorted(), absent.Sorted()}, func(o object.Object) bool { return o == nil })
}

// unreadIDs returns the ids that those builds may have made for a row, unless that is the one that it gets now.
func (d identifier) unreadIDs(r row, key string) []string {
	if len(d.formerly) == 0 {
		return nil
	}
	was := row{idReading: idReading{idDate: r.idDate}}
	for _, f := range r.fieldsForID() {
		if heading, has := d.formerly[f.Name]; has {
			f = object.Field{Name: heading, Value: object.Quoted(r.asWritten(f.Name))}
		}
		was.fields = append(was.fields, f)
	}
	if date := d.options.madeDate(was.fields, d.sum.Format, strconv.Atoi); date != "" {
		was.fields = was.fields.Set("eventDate", object.Quoted(date))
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
func (d *identifier) cellForID(r row, o object.Object, heading string) (text string, found bool) {
	for term, former := range d.formerly {
		if former == heading && !o.Has(heading) {
			return r.asWritten(term), true
		}
	}
	return cmp.Or(o.Text(heading), o.Text(terms.StandardName(heading))), o.Has(heading) || o.Has(terms.StandardName(heading))
}
