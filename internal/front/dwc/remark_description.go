package dwc

import (
	"slices"
	"strings"

	"tidewater/internal/base/op"
	"tidewater/internal/front/object"
	"tidewater/internal/front/terms"
)

// A template may have rows under its headings that describe each column, or name it in another language.

// describingWord matches the words that say what a column is, and that no id or species has.
var describingWord = object.LazyRegexp(`(?i)\b(names?|id|identifier|unique|latin|scientific|taxon|required|mandatory|optional|recommended|` +
	`text|string|character|e\.g)\b|^species$`)

// describes reports whether a row may describe its columns, as it has words wherever numbers and dates belong, and
// whether that is plain.
func (r *remarks) describes(cells []string) (maybe, plainly bool) {
	const longest = 2000
	typed, described, named := map[string]bool{}, 0, 0
	for i, c := range r.cols[:min(len(cells), len(r.cols))] {
		text := strings.TrimSpace(cells[i])
		switch form := formOf(text); {
		case !hasValue(text):
		case form == formNumber, form == formCode && (identifies(c) || c.isTyped()), len(text) > longest,
			c.kind.Axis() != "" && c.kind.Axis().Read(text).Degrees != "":
			return false, false
		case c.isTyped():
			typed[strings.ToLower(text)] = true
		case identifies(c) && (describingWord().MatchString(text) || letters(text) == letters(c.heading)):
			described++
		case identifies(c) && form != formProse:
			named++
		}
	}
	// A record may say "unknown" in several cells, or "spring" in one.
	return len(typed) > 1 || len(typed) > 0 && described > 0, described > 0 && named == 0 && described+len(typed) > 1
}

func (c column) isTyped() bool {
	return c.kind.IsNumeric() || c.kind.IsQuantity() || c.kind == terms.Dated
}

// watchFirst refuses a first row that may describe its columns, if one of the next has a value in place of its words.
func (r *remarks) watchFirst(l line) {
	const compared = 20
	if r.rows == 0 {
		if maybe, _ := r.describes(l.cells); maybe {
			r.first = line{l.at, slices.Clone(l.cells)}
		}
	}
	if r.first.cells == nil || r.rows == 0 || r.rows > compared {
		return
	}
	for i, c := range r.cols {
		if c.isTyped() && hasValue(r.first.cell(i)) && object.HasDigit(l.cell(i)) && !object.HasDigit(r.first.cell(i)) && c.name != "month" && !c.kind.IsQuantity() {
			r.doubt = op.BadInput("%v: this may be a record, or descriptions of the columns, as %s is %q; "+
				"delete the %s, or if it is a record, move it below another", r.first.at, c.name, object.Clip(object.ToUTF8(r.first.cell(i)), 60), l.at.Unit)
			r.first = line{}
			return
		}
	}
}
