package dwc

import (
	"fmt"
	"slices"
	"strings"
	"unicode/utf8"

	"github.com/tidwall/gjson"
	"golang.org/x/text/encoding/charmap"

	"tidewater/internal/base/op"
)

// A table is a file of rows, in any format.
type table interface {
	// each calls f with every row in order. The row is valid until f returns.
	// Oddities are noted in sum.
	each(sum *Summary, f func(row) error) error
}

type row struct {
	at     place
	link   string // an archive's <id> or <coreid>, which joins its tables
	fields object
	size   int    // of the fields that its cells have made
	idDate string // the nearest eventDate of its events, which goes into a made id even if the row keeps a date of its own
	// misread has the fields that earlier builds read otherwise, as they did. Made ids go by those, so that none changes.
	misread object
	// inherited is all of its fields as earlier builds joined them, if they could not read a part of its date or of an event's.
	inherited object
	// oldest is all of its fields as the oldest builds joined them, if that may have given it another id.
	oldest object
	short  bool // rows that name it were left out as another event's
}

func (r row) joinedAsBefore() object {
	if r.inherited != nil {
		return r.inherited
	}
	return r.fields
}

// A place is where a row came from.
type place struct {
	file string
	unit string // "line" or "row"
	n    int64
}

func (p place) String() string { return fmt.Sprintf("%s, %s %d", p.file, p.unit, p.n) }

// A column turns cells into one field. Without a name, it is left out.
type column struct {
	name string
	kind kind
}

// A renamer applies the user's mapping of columns, and remembers which parts
// of it were used, since one that never is must be a mistake.
type renamer struct {
	mapping map[string]string
	used    map[string]bool
	named   map[string]bool // the fields that tables have columns for
}

func (r *renamer) lookup(name string) (to string, ok bool) {
	if to, ok = r.mapping[name]; ok {
		r.used[name] = true
	}
	return to, ok
}

// columns gives every heading a distinct field name that a record may have.
func (r *renamer) columns(file string, headings []string, sum *Summary) ([]column, error) {
	cols := make([]column, len(headings))
	taken, size := map[string]int{}, 0
	for _, heading := range headings { // a mapped column wins its name
		if size += len(heading); size > maxCell || len(headings) > maxFields {
			return nil, op.BadInput("%s: its headings are too many, or too long", file)
		}
		if to := r.mapping[strings.TrimSpace(heading)]; to != "" {
			taken[to] = 1
		}
	}
	holders := map[string]string{} // the heading that has got each standard name
	for i, heading := range headings {
		heading = strings.TrimSpace(toUTF8(heading))
		name, mapped := r.lookup(heading)
		if !mapped && heading != rootColumn && heading != creditsColumn {
			usual := standardName(heading)
			name = freeName(usual, i, taken)
			if holder, ok := holders[usual]; ok && claim(heading) > claim(holder) {
				// To give it the name would change the ids that earlier imports made.
				return nil, op.BadInput("%s: the columns %q and %q would both be %s; give the first another name with --map %q"+
					" (if the file was imported before, the first had that name, and ids may have been made of it)", file, holder, heading, usual, holder+"=NAME")
			} else if name == usual && name != heading {
				holders[usual] = heading
			}
			if (name != usual || claim(heading) == foreignClaim) && heading != "" {
				sum.note(renamedColumn, fmt.Sprintf("%s: %q is now %q", file, heading, name))
			}
		}
		cols[i], r.named[name] = column{name, kindOf(name)}, true
	}
	return cols, nil
}

// freeName notes in taken the last number that each name has been tried with.
func freeName(name string, index int, taken map[string]int) string {
	switch {
	case name == "":
		name = fmt.Sprintf("column%d", index+1)
	case name[0] == '_': // reserved
		name = "source" + name
	}
	free := name
	for taken[free] > 0 {
		taken[name]++
		free = fmt.Sprintf("%s_%d", name, taken[name])
	}
	taken[free] = 1
	return free
}

func hasColumn(cols []column, names ...string) bool {
	return slices.ContainsFunc(cols, func(c column) bool { return slices.Contains(names, c.name) })
}

// add appends the cell to the row as this column's field, unless it is empty.
// With decimalComma, "1,5" is a number.
func (c column) add(r *row, cell string, decimalComma bool, sum *Summary) error {
	cell = strings.TrimSpace(cell)
	if c.name == "" || cell == "" || cell == `\N` || cell == "NA" && c.kind != code {
		return nil
	} else if len(cell) > maxCell {
		return tooLarge(r.at)
	}
	if !utf8.ValidString(cell) {
		cell = toUTF8(cell)
		sum.noteAt(notUTF8, r.at, c.name, cell)
	}
	value := ""
	switch c.kind {
	case numeric:
		if cell == "NaN" {
			return nil
		}
		// No coordinate reaches a thousand, so a comma in one is never a separator of thousands.
		if value = number(cell, decimalComma || strings.HasPrefix(c.name, "decimalL")); value != "" {
			break
		}
		if value = Degrees(c.name, cell); value != "" {
			sum.noteAt(madeDegrees, r.at, c.name, cell)
		} else {
			sum.noteAt(notNumber, r.at, c.name, cell)
		}
	case quantity:
		if n := number(cell, decimalComma); n == strings.Replace(cell, ",", ".", 1) {
			value = n
		}
	case structure:
		if cell[0] == '[' && gjson.Valid(cell) {
			value = compact(cell)
		}
	}
	if value == "" {
		value = quoted(cell)
	}
	r.fields = append(r.fields, field{c.name, value})
	// A file can use one text in any number of cells, so its own size is no bound.
	if r.size += len(c.name) + len(value); r.size > maxRow {
		return tooLarge(r.at)
	}
	return nil
}

func tooLarge(at place) error {
	return op.BadInput("%v: the record has too many bytes, and may have 1 MiB; --map COLUMN= leaves a column out", at)
}

// compact puts valid JSON on one line.
func compact(text string) string { return gjson.Get(text, "@ugly").Raw }

// toUTF8 reads text that isn't UTF-8 as Windows-1252, which is what
// spreadsheets write, and in which every byte has a meaning.
func toUTF8(s string) string {
	if utf8.ValidString(s) {
		return s
	}
	var b strings.Builder
	for i := range len(s) {
		b.WriteRune(charmap.Windows1252.DecodeByte(s[i]))
	}
	return b.String()
}

// number respells a decimal as a JSON number with the same digits ("+07." is
// 7, ".50" is 0.50). It returns "" for anything else.
func number(s string, decimalComma bool) string {
	if decimalComma {
		s = strings.Replace(s, ",", ".", 1)
	}
	sign, exponent := "", ""
	if rest, ok := strings.CutPrefix(s, "-"); ok {
		sign, s = "-", rest
	} else if rest, ok := strings.CutPrefix(s, "−"); ok { // a typesetter's minus
		sign, s = "-", rest
	} else {
		s = strings.TrimPrefix(s, "+")
	}
	if i := strings.IndexAny(s, "eE"); i >= 0 {
		s, exponent = s[:i], s[i:]
		power := exponent[1:]
		if power != "" && (power[0] == '+' || power[0] == '-') {
			power = power[1:]
		}
		if power == "" || !allDigits(power) {
			return ""
		}
	}
	whole, fraction, _ := strings.Cut(s, ".")
	if whole == "" && fraction == "" || !allDigits(whole) || !allDigits(fraction) {
		return ""
	}
	if whole = strings.TrimLeft(whole, "0"); whole == "" {
		whole = "0"
	}
	if fraction == "" {
		return sign + whole + exponent
	}
	return sign + whole + "." + fraction + exponent
}

func allDigits(s string) bool {
	for i := range len(s) {
		if s[i] < '0' || s[i] > '9' {
			return false
		}
	}
	return true
}
