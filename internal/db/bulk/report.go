package bulk

import (
	"cmp"
	"encoding/csv"
	"maps"
	"slices"
	"strings"

	"tidewater/internal/base/op"
	"tidewater/internal/model/resave"
)

// Unwritten counts the cells of one column that differ from their records and were not written, for one reason.
type Unwritten struct {
	Field, Reason   string
	Count           int64
	ID, Cell, Value string // of the first: its record, and the start of its text and of the record's
}

// A report is what a sheet's user is to be told.
type report struct {
	contested         int64
	unwritten, doubts cellCounts
	damaged           cellCounts // edits that a program may have changed too
}

type cellCounts map[[2]string]*Unwritten // by field and reason

// maxReported bounds the counts of a report, and maxQuoted the characters of a value that it quotes.
const maxReported, maxQuoted = 200, 80

func (c *cellCounts) add(id []byte, field, reason, cell, value string) {
	c.addTexts(id, field, reason, resave.Plain(cell), resave.Plain(value))
}

func (c *cellCounts) addTexts(id []byte, field, reason, cell, value string) {
	start := func(text string) string {
		if runes := []rune(text); len(runes) > maxQuoted {
			return string(runes[:maxQuoted]) + "…"
		}
		return text
	}
	if *c == nil {
		*c = cellCounts{}
	}
	if u := (*c)[[2]string{field, reason}]; u != nil {
		u.Count++
	} else if len(*c) < maxReported {
		(*c)[[2]string{field, reason}] = &Unwritten{field, reason, 1, string(id), start(cell), start(value)}
	}
}

func (c cellCounts) list() (all []Unwritten) {
	for u := range maps.Values(c) {
		all = append(all, *u)
	}
	slices.SortFunc(all, func(a, b Unwritten) int {
		return cmp.Or(cmp.Compare(a.Field, b.Field), cmp.Compare(a.Reason, b.Reason))
	})
	return all
}

func (r *report) noteLoss(e *entry, field string, v resave.Verdict) {
	if v.Damaged {
		r.damaged.addTexts(e.id, field, v.Loss, v.Cell, v.Was)
	} else if v.Doubt {
		r.doubts.addTexts(e.id, field, v.Loss, v.Cell, v.Was)
	} else if v.Loss != "" {
		r.unwritten.addTexts(e.id, field, v.Loss, v.Cell, v.Was)
	}
}

// refusal names every column that is in doubt, so that one more try can settle them all.
func (r *report) refusal() error {
	const start = "%q of record %q is %q, and the file has %q"
	if d, cells, fields := r.doubts.sum(); cells > 0 {
		return op.BadInput(start+": %s. Nothing shows whether that is meant (cells in doubt: %d), so nothing was changed; "+
			"give --edited %q to write such cells, or --untouched %[7]q to keep the records' values, or some columns to each",
			d.Field, d.ID, d.Value, d.Cell, d.Reason, cells, fields)
	}
	if d, cells, fields := r.damaged.sum(); cells > 0 {
		return op.BadInput(start+". That is an edit, but a program seems to have changed its column (%s), so it may not be what was "+
			"typed (cells in doubt: %d), and nothing was changed; type such cells again and save their columns as text, or add "+
			"--edited %q to write them as they are",
			d.Field, d.ID, d.Value, d.Cell, d.Reason, cells, fields)
	}
	return nil
}

// sum returns the first of the cells, their number, and their fields as a line of CSV.
func (c cellCounts) sum() (first Unwritten, cells int64, fields string) {
	var names []string
	for _, u := range slices.Backward(c.list()) {
		first, cells, names = u, cells+u.Count, slices.Insert(names, 0, u.Field)
	}
	var list strings.Builder
	_ = csv.NewWriter(&list).WriteAll([][]string{slices.Compact(names)}) // a Builder can't fail
	return first, cells, strings.TrimSuffix(list.String(), "\n")
}
