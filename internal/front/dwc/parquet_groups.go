package dwc

import (
	"slices"
	"strings"

	"github.com/parquet-go/parquet-go"

	"tidewater/internal/base/op"
	"tidewater/internal/front/object"
	"tidewater/internal/front/rawtable"
	"tidewater/internal/front/terms"
)

// obisGroup has the terms in OBIS's files, as checked by OBIS. Beside it, "source" has them as they were published.
const obisGroup = "interpreted"

// openGroups returns a file's columns and their headings. A group gives way to its members if --map names one of them
// as GROUP.COLUMN, or if the records' ids and names are nowhere else.
//
// A member's heading is that path, unless it is of the group with the terms. twins has, for the paths in other such groups,
// the field that they may repeat.
func (t parquetTable) openGroups(top []*parquet.Column) (cols []*parquet.Column, headings []string, twins map[string]string, err error) {
	main, holders, err := t.groupWithTerms(top)
	taken := map[string]bool{}
	for _, c := range top {
		if !slices.Contains(holders, c) && !slices.ContainsFunc(members(c), func(m *parquet.Column) bool { return t.isMapped(c, m) }) {
			cols, headings, taken[c.Name()] = append(cols, c), append(headings, c.Name()), true
		}
	}
	twins = map[string]string{}
	for _, group := range top {
		if slices.Contains(cols, group) {
			continue
		}
		for _, m := range members(group) {
			heading := group.Name() + "." + m.Name()
			if group == main && !taken[m.Name()] && !t.isMapped(group, m) {
				heading = m.Name()
			} else if group != main && slices.Contains(holders, group) {
				twins[heading] = terms.StandardName(m.Name())
			}
			cols, headings = append(cols, m), append(headings, heading)
		}
	}
	return cols, headings, twins, err
}

// members returns the columns of a group, and none of a list or a map.
func members(c *parquet.Column) []*parquet.Column {
	if children := c.Columns(); !c.Repeated() && (len(children) != 1 || !children[0].Repeated()) {
		return children
	}
	return nil
}

func (t parquetTable) isMapped(group, member *parquet.Column) bool {
	_, mapped := t.rename.mapping[group.Name()+"."+member.Name()]
	return mapped
}

// groupWithTerms returns the groups that have ids or names, if the table needs them, and the one whose terms count.
func (t parquetTable) groupWithTerms(top []*parquet.Column) (main *parquet.Column, holders []*parquet.Column, err error) {
	named := func(cols []*parquet.Column) []column {
		headings := make([]string, len(cols))
		for i, c := range cols {
			headings[i] = c.Name()
		}
		plain, _ := t.rename.plainColumns(headings)
		return plain
	}
	passes := func(cols []*parquet.Column) bool { return t.check(rawtable.Place{}, named(cols)) == nil }
	// A key that is mapped to the id, as OBIS's _id may be, doesn't show that the terms are beside it.
	hasOnlyKey := !slices.ContainsFunc(named(top), func(c column) bool {
		return identifies(c) && (c.name != terms.IDField || t.rename.mapping[c.heading] == "")
	})
	if passes(top) && !hasOnlyKey {
		return nil, nil, nil
	}
	var names []string
	for _, c := range top {
		if _, mapped := t.rename.mapping[c.Name()]; !mapped && passes(members(c)) {
			holders, names = append(holders, c), append(names, object.Clip(c.Name(), 80))
		}
	}
	if at := slices.Index(names, obisGroup); at >= 0 {
		return holders[at], holders, nil
	} else if len(holders) > 1 {
		return nil, nil, op.BadInput("%s: the groups %s each have ids or names; keep all but one as they are, as with --map %q",
			t.file, strings.Join(names[:min(len(names), 12)], ", "), names[0]+"="+names[0])
	} else if len(holders) == 1 {
		main = holders[0]
	}
	return main, holders, nil
}

// dropRepeats leaves out the twins that only repeat a term, so that those which stay show a second reading.
func (p *parquetReader) dropRepeats(r *row) {
	if len(p.twins) == 0 {
		return
	}
	values := r.fields.Values()
	for _, f := range r.fields {
		if term, isTwin := p.twins[f.Name]; isTwin && object.Plain(values(term)) == object.Plain(f.Value) {
			r.amended = append(r.amended, object.Field{Name: f.Name})
		}
	}
}

// liftMeasurements moves the measurements that OBIS nests under "extensions" to the field in which searches find them.
func (p *parquetReader) liftMeasurements(r *row) error {
	group := r.fields.Get("extensions")
	r.lastReading = nil
	if p.typed || !strings.HasPrefix(group, "{") || r.fields.Has(terms.MeasurementsField) {
		return nil
	}
	var items []string
	var rest object.Object
	for _, f := range object.Parse(nil, group) {
		if !strings.HasSuffix(f.Name, "MeasurementOrFact") || f.Value[0] != '[' {
			rest = append(rest, f)
			continue
		}
		for item := range object.ItemsOf(f.Value) {
			m := nestedMeasurement(item)
			if !slices.ContainsFunc(m, func(f object.Field) bool { return strings.HasPrefix(f.Name, "measurement") }) && len(m) > 0 {
				return op.BadInput("%v: the measurements under extensions have none of the standard's fields; import the data set's "+
					"archive, or leave them out with --map extensions=", r.at)
			} else if len(m) > 0 {
				items = append(items, string(m.AppendJSON(nil)))
			}
		}
	}
	if len(items) > 0 {
		r.lastReading = object.Object{{Name: terms.MeasurementsField, Value: "null"}, {Name: "extensions", Value: group}}
		r.amended = append(r.amended, object.Field{Name: terms.MeasurementsField, Value: "[" + strings.Join(items, ",") + "]"}, object.Field{Name: "extensions"})
		if len(rest) > 0 {
			r.amended[len(r.amended)-1].Value = string(rest.AppendJSON(nil))
		}
	}
	return nil
}

// nestedMeasurement takes the terms that a row lacks from its "source". As in any list, it names an event only if it is that event's.
func nestedMeasurement(item string) (m object.Object) {
	if item[0] != '{' {
		return nil
	}
	own := object.Parse(nil, item)
	if source := own.Get("source"); strings.HasPrefix(source, "{") {
		own = append(own.Without("source"), object.Parse(nil, source)...)
	}
	for _, f := range own {
		if term := terms.StandardName(strings.ReplaceAll(f.Name, "_", "")); term == terms.IDField || term == "eventID" {
			f.Name = term
		}
		if f.Value != "null" && f.Value != `""` && !m.Has(f.Name) {
			m = append(m, f)
		}
	}
	if m.Has(terms.IDField) {
		return m.Without(terms.IDField).Without("eventID")
	}
	return m
}
