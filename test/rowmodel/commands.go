package rowmodel

import (
	"fmt"
	"slices"
	"strings"
)

// A Verb is a command.
type Verb uint8

// Those "at sea" act on an imported row alone, without reading what lies under it.
const (
	Put Verb = iota
	Import
	Correct // an import that replaces the imports which it has seen
	PatchX
	PatchY
	PatchAtSea // of X
	Delete
	DeleteAtSea
	Keep // ends a conflict with a delete
	Undo // of a commit whose change still stands whole
	UndoAtSea
)

var verbNames = strings.Fields("put import correct patch-x patch-y patch-at-sea delete delete-at-sea keep undo undo-at-sea")

// A Step is a commit.
type Step struct {
	Verb   Verb
	Target int // of an undo
	Past   Set
}

func (s Step) givesRow() bool { return s.Verb <= Correct }

// Imports reports whether the commit is an import.
func (s Step) Imports() bool { return s.Verb == Import || s.Verb == Correct }
func (s Step) patches() bool { return PatchX <= s.Verb && s.Verb <= PatchAtSea }
func (s Step) undoes() bool  { return s.Verb >= Undo }

// Field returns the one that a patch writes.
func (s Step) Field() int {
	if s.Verb == PatchY {
		return Y
	}
	return X
}

// A History is some commits, each after all that it has seen.
type History []Step

func (h History) String() (story string) {
	for n, s := range h {
		if story += fmt.Sprintf("\n%d: on %07b %s", n, s.Past, verbNames[s.Verb]); s.undoes() {
			story += fmt.Sprint(" ", s.Target)
		}
	}
	return story
}

// Where returns the commits that pass a test.
func (h History) Where(is func(Step) bool) (set Set) {
	for n, s := range h {
		if is(s) {
			set |= only(n)
		}
	}
	return set
}

const everything = ^Set(0)

// plan returns the edit of the next commit, unless its command would be refused or be the same as another.
func (w *walk) plan(s Step) (e edit, ok bool) {
	self, now := only(len(w.History)), w.at(s.Past)
	own := source{by: self, origin: self, mark: live}
	e, ok = edit{past: s.Past, scope: everything}, now.Live
	if s.Verb == PatchAtSea || s.Verb == DeleteAtSea {
		e.scope = w.RowAlone(s.Past)
		ok = ok && e.scope != 0 && (s.Verb == DeleteAtSea || e.scope != s.Past)
	}
	switch s.Verb {
	case Put:
		e.removes, own.cells, ok = everything, wholeRow, true
	case Import, Correct:
		if e.scope, e.hides, own.cells, ok = 0, self, wholeRow, true; s.Verb == Correct {
			e.removes = s.Past & w.Where(Step.Imports)
			ok = e.removes != 0
		}
	case PatchX, PatchY, PatchAtSea:
		e.cells, e.keeps, own.cells, own.names = 1<<s.Field(), true, 1<<s.Field(), now.Rows()
	case Delete, DeleteAtSea:
		e.undoes, own.mark = s.Verb == DeleteAtSea, deleted
	case Keep:
		if ok, own.names = now.Contested, now.Rows(); now.revived != 0 {
			return w.keep(e, own), ok
		}
	case UndoAtSea:
		stands := func(o source) bool { return o.origin == only(s.Target) && o.isRow() && o.mark == live && o.hiders == 0 }
		return withdrawal(e, self, only(s.Target)), w.History[s.Target].Verb == Import && slices.ContainsFunc(now.state, stands)
	case Undo:
		return w.undo(e, own, s.Target)
	}
	e.writes = []source{own}
	return e, ok
}

// RowAlone returns the last import of a past, and the patches at sea since, if that is all that the past has since.
func (h History) RowAlone(past Set) (row Set) {
	for n, s := range slices.Backward(h) {
		switch isOnTop := s.Past == past&^row&^only(n); {
		case !past.Has(n):
		case isOnTop && s.Verb == Import:
			return row | only(n)
		case isOnTop && (s.Verb == PatchAtSea || s.Verb == PatchX && s.Past&(s.Past-1) == 0):
			row |= only(n)
		default:
			return 0
		}
	}
	return 0
}

func withdrawal(e edit, self, row Set) edit {
	e.scope, e.undoes, e.writes = row, true, []source{{by: self, origin: row, mark: withdrawn}}
	return e
}

// keep writes again the undone rows that count, so that they stand. It removes only marks.
func (w *walk) keep(e edit, own source) edit {
	now := w.at(e.past)
	u := now.survey()
	for _, s := range now.state {
		if s = u.active(s); s.undone && s.isRow() {
			s.by, s.undone, s.names = own.by, false, s.names|s.origin|now.undoers()
			e.writes = append(e.writes, s)
		}
	}
	e.writes = append(e.writes, own)
	return e
}

// undoers returns the commits that first wrote the marks which aren't live.
func (st state) undoers() (set Set) {
	for _, s := range st {
		if s.mark > live && s.names != 0 {
			set |= s.names
		} else if s.mark > live {
			set |= s.by
		}
	}
	return set
}

func (w *walk) undo(e edit, own source, target int) (_ edit, ok bool) {
	past := w.History[target].Past
	before, after, now := w.at(past), w.at(past|only(target)), w.at(e.past)
	if now.View != after.View || before.View == after.View || w.isDoubled(target, now) {
		return e, false
	}
	rows, added := after.Values[Stamp]&^before.Values[Stamp], Set(0)
	onlyHid := before.Live && rows != 0 && before.marks[0]&^after.marks[0]|before.marks[1]&^after.marks[1] == 0
	for f := range cells {
		added, onlyHid = added|after.Values[f]&^before.Values[f], onlyHid && before.Values[f]&^after.Values[f] == 0
	}
	onlyHid = onlyHid || w.History[target].Imports() && len(before.state) > 0 && after.hasAllOf(before.state)
	switch blank := !before.Live && before.Values == [cells]Set{}; {
	case onlyHid:
		if e = withdrawal(e, own.by, rows&-rows); blank {
			e.writes[0].mark = deleted
		}
		holders := now.holders(rows&-rows|now.answered(rows&-rows)&^now.survey().rows, now.Rows()&^rows) // those of later undos
		if e.scope = added | holders; before.Live && holders != 0 {
			e.writes = append(e.writes, now.marksOutside(e.scope, own, before.Rows())...)
		}
	case blank:
		e = deletion(e, own.by, before, after)
	default:
		e = restoring(e, own, before, after, now)
	}
	return shelve(e, own.by, now.state, before.state), true
}

// isDoubled reports whether an undo still stands beside another that it had not seen. To undo one of those leaves the other.
func (w *walk) isDoubled(target int, now *root) bool {
	var restorers Set
	for _, s := range now.state {
		restorers |= s.by & w.Where(func(s Step) bool { return s.Verb == Undo || s.Verb == Keep })
	}
	return restorers.Has(target) && restorers&^w.History[target].Past != only(target)
}

// deletion leaves all undone, under the marks from before or a new one.
func deletion(e edit, self Set, before, after *root) edit {
	e.undoes = true
	isDeleted, rows := false, before.survey().rows
	for _, s := range before.state {
		if s.mark != 0 {
			if rows&s.origin != 0 {
				s.mark, s.names = withdrawn, state{s}.undoers()
			}
			if after.Values[Stamp]&s.origin != 0 { // to undo a redo is a new undoing
				s.names = 0
			}
			s.by, isDeleted = self, isDeleted || s.mark == deleted
			e.writes = append(e.writes, s)
		}
	}
	if !isDeleted {
		row := after.Values[Stamp]
		for row&(row-1) != 0 {
			row &= row - 1
		}
		e.writes = append(slices.DeleteFunc(e.writes, func(s source) bool { return s.origin == row }), source{by: self, origin: row, mark: deleted})
	}
	return e
}

// restoring writes the marks from before again, and the cells that differ.
func restoring(e edit, own source, before, after, now *root) edit {
	for f := range cells {
		if before.Values[f] != now.Values[f] || before.Displaced[f] != now.Displaced[f] {
			e.cells |= 1 << f
		}
	}
	u, redone := before.survey(), now.survey().rows&^now.Values[Stamp]
	for _, s := range before.state {
		s = u.active(s)
		if s.mark > live {
			e.writes = append(e.writes, source{by: own.by, origin: s.origin, mark: s.mark})
		}
		if s.by, s.mark, s.names = own.by, 0, s.names&^s.origin; s.isRow() && e.cells&(1<<Stamp) == 0 {
			s.names = 0
		}
		if s.cells, s.undone = s.cells&e.cells, s.undone && u.standing == 0; before.revived&s.origin != 0 && e.cells&(1<<Stamp) != 0 {
			s.names |= s.origin
		} else if redone&s.origin != 0 {
			if s.names |= s.origin; s.isRow() {
				s.names |= now.undoers() | now.answered(s.origin)
			}
		}
		if s.cells != 0 {
			e.writes = append(e.writes, s)
		}
	}
	for _, s := range now.state { // another's undo of a row, while the target had replaced that
		if s.mark > live && e.cells&(1<<Stamp) != 0 && before.Values[Stamp]&s.origin != 0 && !after.hasMark(s.origin) {
			e.writes = append(e.writes, source{by: own.by, origin: s.origin, mark: s.mark})
		}
	}
	if own.names = before.Rows(); before.Live {
		e.writes = append(e.writes, own)
	}
	return e
}

// shelve has a restore lose no row that an edit may yet name. It leaves the idle rows alone, and writes again, undone,
// those that its target had removed. For a row that stood, those that take its place answer.
func shelve(e edit, self Set, now, before state) edit {
	idle := now.idle()
	for _, s := range e.writes {
		if s.cells != 0 {
			idle &^= s.origin
		}
	}
	e.scope &^= idle
	e.writes = slices.DeleteFunc(e.writes, func(s source) bool {
		return idle&s.origin != 0 && s.mark > live && now.undoers()&s.names != 0
	})
	next, gone := e.apply(nil, now), Set(0)
	for _, s := range now {
		if s.isRow() && next.survey().rows&s.origin == 0 {
			gone |= s.origin | s.names
		}
	}
	for i, s := range e.writes {
		if s.isRow() {
			e.writes[i].names |= gone &^ s.origin
		}
	}
	if before = slices.Clone(before); !slices.ContainsFunc(e.writes, source.isRow) {
		for _, s := range now {
			if s.undone = true; gone&s.origin != 0 {
				before = append(before, s)
			}
		}
	}
	for _, s := range before {
		if s.undone && next.survey().standing&(s.origin|s.names) == 0 && next.lacks(s) {
			if s.by, s.mark = self, 0; before.survey().rows&s.origin != 0 {
				s.names |= s.origin
			}
			e.writes, next = append(e.writes, s), append(next, s)
		}
	}
	return e
}

// idle returns the origins of the undone values, of which none counts, and of the bare live marks that it can do without.
func (st state) idle() (idle Set) {
	u, active := st.survey(), Set(0)
	for _, s := range st {
		if s.cells != 0 && u.counts(s) {
			active |= s.origin
		} else if s.cells != 0 || s.mark > live && u.active(s).mark == 0 {
			idle |= s.origin
		}
	}
	spare, isAlive := Set(0), false
	for _, s := range st {
		holds := s.isRow() || s.names&(u.counting|u.answering) != 0
		if isAlive = isAlive || s.mark == live && holds; s.mark == live && s.cells == 0 && !holds {
			spare |= s.origin
		}
	}
	if idle &^= active; isAlive {
		idle |= spare
	}
	return idle
}

// lacks reports whether a cell of s is gone, and no edit that stands has taken its place.
func (st state) lacks(s source) bool {
	for _, o := range st {
		if o.origin == s.origin || !o.undone && o.names&s.origin != 0 && !o.isRow() {
			s.cells &^= o.cells
		}
	}
	return s.cells != 0
}

// holders returns the origins of the bare live marks that name a row, and none of some others.
func (st state) holders(row, others Set) (set Set) {
	for _, s := range st {
		if s.mark == live && s.cells == 0 && s.names&row != 0 && s.names&others == 0 {
			set |= s.origin
		}
	}
	return set
}

// marksOutside returns a live mark for some rows, unless the record has one outside a scope.
func (st state) marksOutside(scope Set, own source, rows Set) []source {
	if own.names = rows; slices.ContainsFunc(st, func(s source) bool { return s.mark == live && s.origin&scope == 0 }) {
		return nil
	}
	return []source{own}
}

// hasAllOf reports whether a state has each source of another that counts there.
func (st state) hasAllOf(other state) bool {
	u := other.survey()
	return !slices.ContainsFunc(other, func(s source) bool {
		left := u.active(s)
		return (left.cells != 0 || left.mark != 0) && !slices.ContainsFunc(st, func(o source) bool { return o.by == s.by && o.origin == s.origin })
	})
}

// answered returns what the rows with an origin answer for.
func (st state) answered(origin Set) (names Set) {
	for _, s := range st {
		if s.isRow() && s.origin == origin {
			names |= s.names
		}
	}
	return names
}

func (st state) hasMark(origin Set) bool {
	return slices.ContainsFunc(st, func(s source) bool { return s.origin == origin && s.mark > live })
}
