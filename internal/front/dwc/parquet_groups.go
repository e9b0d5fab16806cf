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
