package dwc

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"strings"
	"unicode/utf8"

	"tidewater/internal/base/op"
	"tidewater/internal/front/object"
	"tidewater/internal/front/rawtable"
	"tidewater/internal/front/terms"
)

// A column turns cells into one field. Without a name, it is left out.
type column struct {
	name      string
	kind      terms.Kind
	heading   string
	units     string // what a row of units has under the heading
	bracketed string // the unit after its term, in the heading
	mapped    bool   // by the user, or by that
	updates   bool   // as in renamer
}

// A renamer applies the user's mapping of columns, and remembers which parts
// of it were used, since one that never is must be a mistake.
type renamer struct {
	mapping map[string]string
	givenAs map[string]string // how the user wrote those of its columns that are for this table alone
	used    map[string]bool
	named   map[string]bool    // the fields that tables have columns for
	factors map[string]float64 // of the scales that mapped names in JSON have
	// formerly has, for each term whose heading ends in a unit, the name that earlier builds gave its column.
	formerly map[string]string
	// updates has rows keep their root, and their cells as they are written.
	updates bool
	root    string // of the unpacked export that the table lies in, for an update
}

func newRenamer(mapping map[string]string) *renamer {
	return &renamer{mapping: mapping, used: map[string]bool{}, named: map[string]bool{},
		factors: map[string]float64{}, formerly: map[string]string{}}
}

// forTable returns the renamer of one file or sheet, in which TABLE:COLUMN goes before COLUMN.
func (r *renamer) forTable(name string) *renamer {
	own := *r
	own.mapping, own.givenAs = maps.Clone(r.mapping), map[string]string{}
	maps.Copy(own.givenAs, r.givenAs)
	for from, to := range r.mapping {
		if heading, ok := strings.CutPrefix(from, name+":"); ok {
			own.mapping[heading], own.givenAs[heading] = to, from
		}
	}
	return &own
}

func (r *renamer) lookup(name string) (to string, ok bool) {
	if to, ok = r.mapping[name]; ok {
		r.used[name], r.used[cmp.Or(r.givenAs[name], name)] = true, true
	}
	return to, ok
}

// columns gives every heading a distinct field name that a record may have.
func (r *renamer) columns(file string, headings []string, sum *Summary) ([]column, error) {
	cols := make([]column, len(headings))
	taken, size := map[string]int{}, 0
	mappedFrom := map[string]string{}
	for _, heading := range headings { // a mapped column wins its name
		if size += len(heading); size > rawtable.MaxCell || len(headings) > rawtable.MaxFields {
			return nil, op.BadInput("%s: its headings are too many, or too long", file)
		}
		heading = strings.TrimSpace(object.ToUTF8(heading))
		if to := r.mapping[heading]; to != "" {
			if first := cmp.Or(mappedFrom[to], heading); first != heading {
				return nil, op.BadInput("%s: --map gives both %q and %q the name %q; to rename a column in only one table, "+
					"put the name of that file or sheet before it, as in --map %q", file, first, heading, to, "hauls.csv:"+heading+"="+to)
			}
			taken[to], mappedFrom[to] = 1, heading
		}
	}
	holders := map[string]string{} // the heading that has got each standard name
	for i, heading := range headings {
		heading = strings.TrimSpace(object.ToUTF8(heading))
		name, mapped := r.lookup(heading)
		if !mapped && heading == terms.RootColumn && r.updates {
			name = terms.RootColumn
		} else if !mapped && heading != terms.RootColumn && heading != terms.CreditsColumn && heading != terms.DigitsColumn &&
			(heading != terms.LinkColumn || !r.updates) {
			usual := terms.StandardName(heading)
			name = object.FreeName(usual, i, taken)
			if holder, ok := holders[usual]; ok && terms.Claim(heading) > terms.Claim(holder) {
				// To give it the name would change the ids that earlier imports made.
				return nil, op.BadInput("%s: the columns %q and %q would both be %s; give the first another name with --map %q"+
					" (if the file was imported before, the first had that name, and ids may have been made of it)", file, holder, heading, usual, holder+"=NAME")
			} else if name == usual && name != heading {
				holders[usual] = heading
			}
			if (name != usual || terms.Claim(heading) == terms.ForeignClaim) && heading != "" {
				sum.note(renamedColumn, fmt.Sprintf("%s: %q is now %q", file, heading, name))
			}
		}
		cols[i], r.named[name] = column{name: name, kind: terms.KindOf(name), heading: heading, mapped: mapped, updates: r.updates}, true
	}
	return cols, nil
}

func hasColumn(cols []column, names ...string) bool {
	return slices.ContainsFunc(cols, func(c column) bool { return slices.Contains(names, c.name) })
}

// add appends the literal reading of a cell to the row as this column's field, unless it is empty. That reading is
// frozen (literal.go). With decimalComma, "1,5" is a number.
func (c column) add(r *row, text string, decimalComma bool, sum *Summary) error {
	if r.header != nil && r.header.guarded {
		text = terms.Unguarded(text)
	}
	if c.updates && c.name != "" && text != "" {
		r.texts = append(r.texts, writtenCell{c, text})
	}
	text = strings.TrimSpace(text)
	if c.name == "" || c.kind.IsAbsent(text) {
		return nil
	} else if len(text) > rawtable.MaxCell {
		return rawtable.TooLarge(r.at)
	}
	if !utf8.ValidString(text) {
		text = object.ToUTF8(text)
		sum.noteAt(notUTF8, r.at, c.name, text)
	}
	if c.kind.MayRespell(text) {
		r.cells = append(r.cells, cell{len(r.fields), text, c.kind})
	}
	value := c.kind.Typed(text, decimalComma)
	if value == "" {
		value = r.slab.Quoted(text)
	}
	r.fields = append(r.fields, object.Field{Name: c.name, Value: value})
	// A file can use one text in any number of cells, so its own size is no bound.
	if r.size += len(c.name) + len(value); r.size > rawtable.MaxRow {
		return rawtable.TooLarge(r.at)
	}
	return nil
}
