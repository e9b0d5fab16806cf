// Package rowmodel is the merge rule of rows, in a form that is small and quick enough to try on every short history
// of one record. It has no old commits, copies, rivals or nulls, and shares no code with the product.
//
//	go test ./test/rowmodel -depth 7 -v
package rowmodel

// A Set has a bit for each of a history's commits. A value is known by the commit that first wrote it.
type Set uint8

func only(n int) Set { return 1 << n }

// Has reports whether commit n is in the set.
func (s Set) Has(n int) bool { return s&only(n) != 0 }

// A row writes all the fields, and its stamp. A patch writes X or Y.
const (
	X = iota
	Y
	Z
	Stamp
	cells
)

type cellSet uint8

const wholeRow cellSet = 1<<cells - 1

type mark uint8

const (
	live mark = iota + 1
	deleted
	withdrawn
)

// A source is what one commit still holds of a record.
type source struct {
	by, origin Set // one commit each
	mark       mark
	cells      cellSet
	undone     bool
	hiders     Set
	// names are, of an edit, its rows. Of a row that is written again, they are the commits that it answers for.
	// Of a mark that is written again, they are the commit that first wrote it.
	names Set
}

func (s source) isRow() bool { return s.cells&(1<<Stamp) != 0 }

// yields is true of an undone row's values that were written again.
func (s source) yields() bool { return s.names&s.origin != 0 }

// An edit acts on the sources that it has seen, and then adds its own.
type edit struct {
	past    Set
	removes Set // the origins whose sources go whole
	hides   Set // its own commit, if it is an import
	scope   Set // the origins that the rest applies to
	cells   cellSet
	keeps   bool // it removes only live marks
	undoes  bool
	writes  []source
}

type state []source

// apply looks at one source at a time, and only takes away or hides, so the order of commits can't matter.
func (e *edit) apply(dst, old state) state {
	for _, s := range old {
		switch {
		case e.past&s.by == 0:
		case e.removes&s.origin != 0:
			continue
		case e.scope&s.origin != 0:
			if s.isRow() && e.cells&(1<<Stamp) != 0 { // only a stamp answers for others
				s.names &= s.origin
			}
			if s.cells, s.undone = s.cells&^e.cells, s.undone || e.undoes; s.mark == live || !e.keeps {
				s.mark = 0
			}
		case s.cells != 0:
			s.hiders |= e.hides
		}
		if s.cells != 0 || s.mark != 0 {
			dst = append(dst, s)
		}
	}
	return append(dst, e.writes...)
}

// A View is what counts of a record, by origins.
type View struct {
	Live      bool
	Contested bool       // it has a conflict with a delete
	Values    [cells]Set // shown, or in conflict
	Displaced [cells]Set // of those
	revived   Set        // the rows that count although they are undone
	marks     [2]Set     // deleted and withdrawn
}

// Rows returns the rows that the record shows.
func (v View) Rows() Set { return v.Values[Stamp] &^ v.Displaced[Stamp] }

// Visible returns what a user can see.
func (v View) Visible() View {
	if v.Values[Stamp], v.Displaced[Stamp], v.revived, v.marks = 0, 0, 0, [2]Set{}; !v.Live {
		return View{}
	}
	return v
}

// A survey is what must be known of all the sources to judge one.
type survey struct {
	live       bool
	standing   Set    // the origins of the rows that are not undone
	rows, held Set    // the origins of all rows, and what the live marks name
	counting   Set    // the origins of the rows that count
	answering  Set    // and what those answer for
	edited     [2]Set // the rows that are named beside a value of X, and of Y
}

func (st state) survey() (u survey) {
	for _, s := range st {
		if s.isRow() {
			if u.rows |= s.origin; !s.undone {
				u.standing |= s.origin
			}
		} else if s.mark == live {
			u.held |= s.names
		}
		u.live = u.live || s.mark == live
	}
	for _, s := range st {
		if s.isRow() && u.counts(s) {
			u.counting, u.answering = u.counting|s.origin, u.answering|s.names
		}
	}
	for _, s := range st {
		for f := range u.edited {
			if !s.isRow() && !s.yields() && s.cells&(1<<f) != 0 && u.counts(s) {
				u.edited[f] |= s.names
			}
		}
	}
	return u
}

// counts is the rule: an undone row counts only if no row stands and a live edit names it. Its other values go with it.
func (u *survey) counts(s source) bool {
	switch {
	case !s.undone || s.cells == 0:
		return true
	case s.isRow():
		return u.standing == 0 && u.held&(s.origin|s.names&^u.rows) != 0
	}
	return (s.origin|s.names)&(u.counting|u.answering&^u.rows) != 0
}

// active returns what counts of a source. A row that was written again yields to the edits that name it.
func (u *survey) active(s source) source {
	if !u.counts(s) {
		s.cells = 0
	}
	for f, rows := range u.edited {
		if s.yields() && s.origin&rows != 0 {
			s.cells &^= 1 << f
		}
	}
	tookBackIdleRow := u.counting&s.origin == 0 && (s.mark == withdrawn || u.rows&s.origin != 0)
	if s.mark > live && (u.live || u.standing != 0 && s.mark == withdrawn) && (tookBackIdleRow || s.names&u.answering != 0) {
		s.mark = 0
	}
	return s
}

func (st state) view() (v View) {
	u := st.survey()
	for _, s := range st {
		s = u.active(s)
		for f := range cells {
			if s.cells&(1<<f) == 0 {
				continue
			} else if v.Values[f] |= s.origin; s.hiders&u.counting != 0 {
				v.Displaced[f] |= s.origin
			}
		}
		if s.mark > live {
			v.marks[s.mark-deleted] |= s.origin
		} else if s.isRow() && s.undone {
			v.revived |= s.origin
		}
	}
	v.Live, v.Contested = u.live, u.live && v.marks[0]|v.marks[1]|v.revived != 0
	return v
}
