package resave

import (
	"cmp"
	"slices"
	"strings"

	"tidewater/internal/model/spelling"
)

// A Verdict says what becomes of a cell.
type Verdict struct {
	Value string // to write, or "" if the cell is untouched
	// Loss says what has happened to an untouched cell that is not quite what was exported, and Cell and Was show that.
	Loss, Cell, Was string
	// Doubt says that somebody may as well have meant that loss.
	Doubt bool
	// Damaged says that the cell in doubt is an edit, which may have been through that loss too.
	Damaged bool
}

// Dispute notes that the caller has a doubt of its own about a column, which Edited may be meant to settle.
func (t *Table) Dispute(name string) { t.column(name).disputed = true }

// IsMeant reports whether the user has said to write those cells of a column that may be untouched. If both lists have
// it, they stay, and only its damaged edits are written.
func (t *Table) IsMeant(name string) bool {
	return slices.Contains(t.Edited, name) && !slices.Contains(t.Untouched, name)
}

// Cells counts the cells that were observed in a column.
func (t *Table) Cells(name string) int { return t.column(name).cells }

// Decide judges a cell. An edit takes the kind of the value like, if it can. An error says why the cell can't be read,
// in words that follow its text.
func (t *Table) Decide(name string, c Cell, was, like string) (v Verdict, err error) {
	value := eachLeaf(name, c, was, t.Joined, func(leaf string, c Cell, old string) string {
		kind := like
		if leaf != name {
			kind = old
		}
		one, failed := t.decide(name, leaf, c, old, kind)
		if err = cmp.Or(err, failed); one.Loss != "" && !v.Doubt || one.Damaged {
			v = one
		}
		return one.Value
	})
	v.Value = value
	return v, err
}

func (t *Table) decide(field, name string, c Cell, was, kind string) (v Verdict, err error) {
	if c.text() == Plain(was) && was != "" {
		return v, nil
	}
	col, text := t.column(name), spelling.Trim(c.text())
	in := t.reading(col, text)
	like := t.compare(name, c, was, in)
	if like.doubt && like.relation != edited {
		if n := readAmount(text); !n.Ambiguous() {
			return v, errOrder(text, 20)
		} else if strings.Contains(text, ".") && compare(c, was, reading{mark: spelling.Point}).relation == edited {
			return v, errMark(n.Number)
		}
	}
	if like.relation == lossy {
		by := t.authorOf(col, like.form, like.left)
		meant := t.IsMeant(field) && (by == either || !t.inDoubt(col))
		if by != person && !meant {
			return Verdict{Loss: like.loss.what, Cell: c.text(), Was: Plain(was), Doubt: by == either && !slices.Contains(t.Untouched, field)}, nil
		}
	} else if like.relation != edited {
		if t.Dates.Order|t.shown|t.typed == 0 && len(col.fitting) > 0 && len(readings(text, 20)) > 1 {
			v = Verdict{Loss: "it is as exported, unless --date-format gives the other order", Cell: text, Was: Plain(was)}
		}
		return v, nil
	} else if l := t.damageIn(col, text, Plain(was)); l != nil && !slices.Contains(t.Edited, field) {
		return Verdict{Loss: l.what, Cell: c.text(), Was: Plain(was), Doubt: true, Damaged: true}, nil
	}
	if t.Export && kind == "" { // its empty cells are of their column's kind
		kind = col.sample
	}
	v.Value, err = t.read(name, c, kind, in)
	return v, err
}

const (
	// byChance is how many new values it takes for one of them to look like a loss, without that being a sign.
	byChance = 20
	// strays is how many cells may lose a form for each that keeps it. Beyond that, those few may have been typed anew.
	strays = 5
)

// authorOf returns program, person or either, for a cell that has lost a form.
func (t *Table) authorOf(col *column, f form, left extent) author {
	n, by := col.tally(f), f.loss.by
	several := n.lost > 1
	anySign := t.signs > n.lost || t.Workbook || t.Semicolons
	switch {
	case n.most.exceeds(left) && n.lost > strays*n.kept:
		return either
	case n.most.exceeds(left), by != program && by != programIfAnySign && col.edits >= byChance*max(n.lost, 1):
		return person
	case f.loss == tidied && !t.Export && t.signs == t.tidied && !t.Workbook: // a sheet that was typed to mend them
		return person
	case f.loss == lostPoint && t.misread:
		return program
	case f.loss == lostPoint && several: // as kilometres that are made metres look the same
		return either
	case by == personIfLone && !several, by == personIfNoSign && !anySign:
		return person
	case by == program, by == programIfAnySign && (several || anySign), by == programIfColumn && (several || col.signs > n.lost):
		return program
	}
	return either
}

// inDoubt reports whether a column has cells that the user must settle. Edited then means only those.
func (t *Table) inDoubt(col *column) bool {
	for f, n := range col.forms {
		if n.lost > 0 && t.authorOf(col, f, n.left) == either {
			return true
		}
	}
	for s := range col.suspicions {
		if t.bearsOut(col, s) {
			return true
		}
	}
	return col.disputed
}
