package editmodel

import (
	"cmp"
	"maps"
	"slices"
	"strings"
)

// Mark is the field that says whether a record exists, under the name that its conflicts have.
const Mark = "_deleted"

// The values of a mark.
const (
	Live      = "false"
	Deleted   = "true"
	withdrawn = "withdrawn"
)

// stamp is the field that every whole write has, with its op as the value.
const stamp = "_stamp"

func isField(name string) bool { return name != Mark && name != stamp }

// A cell is one value of one field.
type cell struct {
	field, value string
	by           *Commit // that holds it, which decides what covers it
	origin       *Commit // that first wrote it
	restored     bool
	flagged      bool              // an old import has displaced it
	pinned       bool              // no import removes it
	hiders       map[string]uint64 // for each writer, the number of its first import that saw the value
	answered     []string          // for a stamp, the fields that later edits have written
	undone       bool              // it is of a row that was taken back
	behind       *Commit           // it is idle while that origin has a value
	rows         []*Commit         // that an edit names, that a stamp answers for, or the first writer of a mark
	named        bool              // it is a stamp that the ranks pass over
}

func (c cell) compare(o cell) int {
	stored := func(c cell) int {
		if c.restored || c.by != c.origin {
			return 1
		}
		return 0
	}
	return cmp.Or(c.origin.Dot.compare(o.origin.Dot), stored(c)-stored(o), c.by.Dot.compare(o.by.Dot))
}

// A Record is its cells, in the order of their sources.
type Record []cell

// A Root is the records of some commits, by id.
type Root map[string]Record

// fate returns what an edit leaves of a value that its commit has seen. It looks at no other value, which is why the
// order of commits doesn't matter.
func fate(c *Commit, e Edit, v cell) (_ cell, stays bool) {
	switch {
	case e.Op == "", e.Op == Seen, e.Scope != nil && !slices.Contains(e.Scope, v.origin), e.Op == Withdraw && (v.origin != c.Target || v.pinned):
		return v, true
	case e.Op == Import:
		return fateUnderImport(c, e, v)
	case v.field == Mark:
		return v, e.Op == Patch && len(e.Row) > 0 && v.value != Live && !c.Old
	}
	named := distinct(slices.Collect(maps.Keys(e.Row)), slices.Collect(maps.Keys(e.restored)))
	named = where(named, func(field string) bool { return !slices.Contains(e.Spared[v.origin], field) })
	v.flagged, v.named = v.flagged || e.Hides, v.named && (e.Op != Patch && e.Op != Restore || e.Undoes || e.Rows != nil)
	if v.undone = v.undone || e.Undoes || e.Op == Withdraw; v.field == stamp {
		v.answered = distinct(v.answered, where(named, isField))
	}
	return v, e.Op != Put && !slices.Contains(named, v.field)
}

func fateUnderImport(c *Commit, e Edit, v cell) (_ cell, stays bool) {
	own, writer := c.Original.Dot, v.origin.Dot.Writer
	switch {
	case !v.pinned && (slices.Contains(e.listed, writer) || c.Old && writer == own.Writer):
		return v, false
	case v.field == Mark:
		return v, v.value == Deleted || !c.Old
	case c.Old:
		v.flagged = true
	case v.hiders[own.Writer] == 0 || own.Seq < v.hiders[own.Writer]:
		hiders := map[string]uint64{}
		maps.Copy(hiders, v.hiders)
		v.hiders, hiders[own.Writer] = hiders, own.Seq
	}
	return v, true
}

// written returns the cells that an edit adds.
func written(c *Commit, e Edit) (cells []cell) {
	if e.Op == Restore {
		for _, v := range append(e.cells(), e.besides...) {
			if v.by, v.restored = c, true; v.isLiveMark() {
				v.origin, v.rows = c.Original, e.Rows
			}
			cells = append(cells, v)
		}
		return cells
	}
	row := Row{Mark: cmp.Or(map[Op]string{Delete: Deleted, Withdraw: withdrawn}[e.Op], Live)}
	if maps.Copy(row, e.Row); (e.Op == Put || e.Op == Import) && !c.Old {
		row[stamp] = string(e.Op)
	}
	origin := c.Original
	if e.Op == Withdraw {
		origin = c.Target
	}
	for field, value := range row {
		cells = append(cells, cell{field: field, value: value, by: c, origin: origin, rows: e.Rows, named: field == stamp && e.Op == Import})
	}
	return cells
}

// after is the merge rule. A copy is also acted on by those of a root's earlier commits that have seen another copy.
func (r Record) after(c *Commit, id string, root []*Commit) Record {
	if c.Edits[id].Op == Seen {
		return r
	}
	added := Record(written(c, c.Edits[id]))
	for _, earlier := range where(root, func(d *Commit) bool { return c != c.Original && d.N <= c.N }) {
		added = added.under(earlier, id)
	}
	next := append(r.under(c, id), added...)
	slices.SortStableFunc(next, cell.compare)
	return next
}

// under returns what a commit's edit leaves of the cells.
func (r Record) under(c *Commit, id string) (left Record) {
	for _, v := range r {
		stays := true
		if c.covers(v.by, id) {
			v, stays = fate(c, c.Edits[id], v)
		}
		if stays {
			left = append(left, v)
		}
	}
	return left
}

func (r Record) any(is func(cell) bool) bool { return slices.ContainsFunc(r, is) }

func (r Record) cellsOf(field string) Record {
	return where(r, func(v cell) bool { return v.field == field })
}

// Count returns how many of a record's values are of some sort, shown or not.
func (r Record) Count(is func(value string) bool) int {
	return len(where(r, func(v cell) bool { return is(v.value) }))
}

func (r Record) fields() (names []string) {
	for _, v := range r {
		names = append(names, v.field)
	}
	return distinct(names)
}

func distinct(names ...[]string) []string {
	return slices.Compact(slices.Sorted(slices.Values(slices.Concat(names...))))
}

func (r Record) displaces(v cell) bool {
	return v.flagged || slices.ContainsFunc(r.cellsOf(stamp), func(s cell) bool {
		return s.value == string(Import) && s.hides(v)
	})
}

// hides reports whether a stamp's origin, or an earlier one of its writer, is among a value's hiders.
func (c cell) hides(v cell) bool {
	first, hides := v.hiders[c.origin.Dot.Writer]
	return hides && c.origin.Dot.Seq >= first
}

func (c cell) isLiveMark() bool { return c.field == Mark && c.value == Live }

func (r Record) live() bool { return r.active().any(cell.isLiveMark) }

// omitters returns the origins whose whole writes have a null for a field.
func (r Record) omitters(field string) (origins []*Commit) {
	for _, s := range r.cellsOf(stamp) {
		if !r.any(func(v cell) bool {
			return v.origin == s.origin && (v.field == field || slices.Contains(v.answered, field))
		}) {
			origins = append(origins, s.origin)
		}
	}
	return origins
}

// A View is all that a user can see of a record. Both parts are nil if it doesn't exist.
type View struct {
	Shown     Row
	Conflicts map[string][]string // the values of each field that has several, sorted
}

// View returns what a record shows.
func (r Record) View() View {
	if !r.live() {
		return View{}
	}
	view := View{Row{}, map[string][]string{}}
	if r.isRevived() {
		view.Conflicts[Mark] = []string{Live, Deleted}
	}
	r = r.active()
	for _, v := range r {
		if isField(v.field) && !r.displaces(v) {
			view.Shown[v.field] = v.value
		}
	}
	maps.DeleteFunc(view.Shown, func(_, value string) bool { return value == "" })
	for _, field := range r.fields() {
		if values := r.values(field); len(values) > 1 && field != stamp {
			view.Conflicts[field] = values
		}
	}
	return view
}

// values returns the different values of a field, with null if that is one.
func (r Record) values(field string) (values []string) {
	stamps, cells := r.cellsOf(stamp), r.cellsOf(field)
	shown, onlyImports := false, true
	for _, v := range cells {
		isImports := slices.ContainsFunc(stamps, func(s cell) bool { return s.origin == v.origin && s.value == string(Import) })
		if v.field == Mark && v.value == withdrawn {
			v.value = Deleted
		}
		values = append(values, v.value)
		shown = shown || !r.displaces(v)
		onlyImports = onlyImports && isImports
	}
	leftOut := slices.ContainsFunc(stamps, func(s cell) bool {
		return !slices.ContainsFunc(cells, func(v cell) bool { return v.origin == s.origin })
	})
	if !shown || field != Mark && (onlyImports && leftOut || r.omitters(field) != nil) {
		values = append(values, "")
	}
	return distinct(values)
}

// Has reports whether a field shows a value, or has it in a conflict.
func (v View) Has(field, value string) bool {
	return v.Shown != nil && v.Shown[field] == value || slices.Contains(v.Conflicts[field], value)
}

// Shows reports whether the record exists, and shows exactly a row.
func (v View) Shows(row Row) bool { return v.Shown != nil && maps.Equal(v.Shown, row) }

// String returns "x=1,y=2", or "-" for no fields.
func (r Row) String() string {
	var pairs []string
	for field, value := range r {
		pairs = append(pairs, field+"="+value)
	}
	return cmp.Or(strings.Join(distinct(pairs), ","), "-")
}

// String returns "nothing", or the row and then each conflict, as in "x=1 x?1|2 y?|3".
func (v View) String() string {
	if v.Shown == nil {
		return "nothing"
	}
	words := []string{v.Shown.String()}
	for _, field := range slices.Sorted(maps.Keys(v.Conflicts)) {
		words = append(words, field+"?"+strings.Join(v.Conflicts[field], "|"))
	}
	return strings.Join(words, " ")
}
