package editmodel

import (
	"maps"
	"slices"
)

// isRemoval reports whether the cell is a null that is never shown.
func (c cell) isRemoval() bool { return c.flagged && c.value == "" }

// counting returns what a revert compares: the active cells, with the null of each whole write beside a field's values.
// A removal with no value beside it is as good as none, and a deleted record has no undone row.
func (r Record) counting() Record {
	active, stamped := r.active(), r.survey().stamped
	r = r.held()
	all := Record(where(r, func(v cell) bool { return r.cellsOf(v.field).any(func(o cell) bool { return !o.isRemoval() }) }))
	for i := range all {
		all[i].undone = all[i].undone && !stamped
	}
	for _, field := range where(all.fields(), isField) {
		for _, origin := range where(active.omitters(field), r.cellsOf(stamp).hasOrigin) {
			all = append(all, cell{field: field, origin: origin, flagged: true})
		}
	}
	return all
}

// held returns the active cells, less the undone rows of a deleted record. Under a tombstone, their marks go too.
func (r Record) held() Record {
	k := r.survey()
	buried := r.any(func(v cell) bool { return v.field == Mark && v.value == Deleted && k.contests(v) }) &&
		r.any(func(v cell) bool { return v.field != Mark && !v.undone })
	return where(r.active(), func(v cell) bool {
		return (k.live || k.stamped || !v.undone) && (!buried || v.field != Mark || v.value != withdrawn || k.contests(v))
	})
}

// spares returns the values that are idle behind a rival.
func (r Record) spares() Record {
	return where(r, func(v cell) bool { return v.field != Mark && !v.undone && r.isBehind(v) })
}

// An identity is what two states must share of a value, to agree in it.
type identity struct {
	origin       *Commit
	field, value string
	displaced    bool
}

func (c cell) identity() identity {
	if c.isLiveMark() { // all live marks are alike
		c.origin = nil
	}
	return identity{origin: c.origin, field: c.field, value: c.value}
}

func (r Record) has(v cell) bool {
	return r.any(func(o cell) bool { return o.identity() == v.identity() })
}

func (r Record) lackedBy(other Record) Record {
	return where(r, func(v cell) bool { return !other.has(v) })
}

func (r Record) identities(field string) map[identity]bool {
	all := map[identity]bool{}
	for _, v := range r.cellsOf(field) {
		id := v.identity()
		id.displaced = r.displaces(v)
		all[id] = true
	}
	return all
}

func disagreeing(a, b Record) []string {
	return where(distinct(a.fields(), b.fields()), func(field string) bool {
		return !maps.Equal(a.identities(field), b.identities(field))
	})
}

func newRestore(fields ...string) Edit {
	e := Edit{Op: Restore, restored: map[string][]cell{}}
	for _, field := range fields {
		e.restored[field] = nil
	}
	return e
}

func (e Edit) restore(cells ...cell) {
	for _, v := range cells {
		v.pinned = v.pinned || v.isLiveMark()
		e.restored[v.field] = append(e.restored[v.field], v)
	}
}

// states are one record before a revert's target, after it, and at the head.
type states struct {
	before, after, now Record    // what counts of each
	whole              [3]Record // and all of each
	origin             *Commit
	pin                bool
	head               Set
}

// writtenSince returns the fields in which a record is not as the target left it. An old put has no stamp, and leaves
// no trace of a field that it removes. If no value that the target left remains, there may have been such a put.
func (s states) writtenSince() []string {
	since := disagreeing(s.after, s.now)
	if !exists(s.after) && !exists(s.now) && disagreeing(s.whole[1].deletes(), s.whole[2].deletes()) == nil {
		since = where(since, func(field string) bool { return field != Mark })
	}
	for _, v := range where(s.whole[2].held(), cell.isRemoval) { // by a revert, from the row that the target has replaced
		isRow := func(o cell) bool { return o.origin == v.origin }
		if s.whole[0].held().any(isRow) && !s.whole[1].held().any(isRow) && s.before.cellsOf(v.field) != nil && s.after.cellsOf(v.field) == nil {
			since = distinct(since, []string{v.field})
		}
	}
	remains := s.after.any(func(v cell) bool {
		id := v.identity()
		id.displaced = s.after.displaces(v)
		return isField(v.field) && s.now.identities(v.field)[id]
	})
	if len(since) == 0 || len(s.now.cellsOf(stamp)) > 0 || remains {
		return since
	}
	removed := func(field string) bool { return isField(field) && len(s.after.cellsOf(field)) == 0 }
	return distinct(since, where(disagreeing(s.before, s.after), removed))
}

func (r Record) isUndone(origin *Commit) bool {
	return r.any(func(v cell) bool { return v.undone && v.origin == origin })
}

// deletes returns the marks that have not only taken a row back.
func (r Record) deletes() Record {
	return where(r.held().cellsOf(Mark), func(v cell) bool {
		return !r.isUndone(v.origin) && !r.any(func(o cell) bool { return o.undone && o.by.Original == v.origin })
	})
}

func exists(r Record) bool { return r.any(cell.isLiveMark) }

func isValue(v cell) bool { return !v.isRemoval() }

// added returns what the target wrote to a field.
func (s states) added(field string) Record {
	return where(s.after.cellsOf(field).lackedBy(s.before), isValue)
}

func (s states) stands(field string) bool {
	return s.added(field) != nil && !s.added(field).lackedBy(s.now).any(func(v cell) bool {
		return field != Mark || !s.now.has(cell{field: Mark, value: withdrawn, origin: v.identity().origin})
	})
}

// rival returns the last value that a field has got since, or else the last removal. It has no field if there is none.
func (s states) rival(field string) (last cell) {
	got := s.now.cellsOf(field).lackedBy(s.after)
	if got.any(isValue) {
		got = where(got, isValue)
	}
	for _, v := range got {
		if last.field == "" || v.origin.Dot.compare(last.origin.Dot) > 0 {
			last = v
		}
	}
	return last
}

// scope returns the origins of what the target wrote to some fields.
func (s states) scope(fields ...string) (origins []*Commit) {
	for _, field := range fields {
		for _, v := range s.added(field) {
			origins = append(origins, v.identity().origin)
		}
	}
	return origins
}

func (s states) undo() Undoing {
	u := s.decide()
	if u.Edit.Op == Restore {
		u.Edit = s.keepRows(u.Edit)
	}
	return u
}

func (s states) decide() Undoing {
	changed, since := disagreeing(s.before, s.after), s.writtenSince()
	isSince := func(field string) bool { return slices.Contains(since, field) }
	untouched := where(changed, func(field string) bool { return !isSince(field) })
	doubled, u := where(untouched, s.isDoubled), Undoing{Left: since}
	switch row := s.undoRow(changed); {
	case changed == nil:
		return Undoing{}
	case doubled != nil:
		s.before, s.whole[0], s.pin = s.now, s.whole[2], false
		return Undoing{Edit: s.restoring(doubled, nil), Left: doubled}
	case since == nil && s.onlyHid() && isBlank(s.before):
		u.Edit = s.undone(changed, Deleted, s.pin)
	case since == nil && s.onlyHid():
		u.Edit = s.undone(changed, withdrawn, false)
	case row.Op != "":
		u.Edit = row
	case since == nil && isBlank(s.before):
		u.Edit = s.deletion()
	case since == nil:
		u.Edit = s.restoring(distinct(changed, disagreeing(s.whole[0].spares().unhidden(), s.whole[1].spares().unhidden())), nil)
	case !exists(s.before) && !isBlank(s.before) && !exists(s.now) && !isSince(stamp) && s.stands(stamp):
		u.Edit = s.restoring(untouched, since)
		u.Edit.restored[Mark] = where(u.Edit.restored[Mark], func(v cell) bool { return v.value == Deleted && !s.now.has(v) })
		for _, v := range s.now.cellsOf(Mark) {
			u.Edit.restore(again(v, false, nil))
		}
	case s.before == nil && !exists(s.after) && exists(s.now):
		u.Edit = s.takeBack(changed, since)
	case !exists(s.before), exists(s.after) && !exists(s.now):
	case !exists(s.after), isSince(Mark), isSince(stamp), slices.ContainsFunc(since, s.stands), slices.ContainsFunc(changed, s.omittedBesideRival):
		u.Edit = s.takeBack(changed, since)
	case untouched != nil: // a mark alone would only contest a concurrent delete
		u.Edit = s.restoring(untouched, since)
	}
	return u
}

func (r Record) unhidden() Record {
	r = slices.Clone(r)
	for i := range r {
		r[i].hiders = nil
	}
	return r
}

// isDoubled reports whether the target is a revert, and a concurrent one has restored a field too.
func (s states) isDoubled(field string) bool {
	live, stamped := s.whole[2].live(), s.whole[2].survey().stamped
	restored := Record(where(s.whole[2].held().cellsOf(field), func(v cell) bool {
		undidAnother := !live && field == Mark && s.whole[2].isUndone(v.origin) && !s.before.cellsOf(stamp).hasOrigin(v.origin)
		return v.restored && (live && !stamped || !v.undone) && !undidAnother
	}))
	return restored.any(func(v cell) bool { return v.by.Original == s.origin }) && restored.any(func(v cell) bool {
		return v.by.Original != s.origin && (live || !v.by.Past.Has(s.origin)) && !s.whole[1].any(func(o cell) bool { return o.by.Original == v.by.Original })
	})
}

func isBlank(r Record) bool {
	return !r.any(func(v cell) bool { return v.field != Mark || v.value == Live })
}

// deletion leaves the values undone, so that a concurrent edit finds a whole record.
func (s states) deletion() Edit {
	e, mark := newRestore(), cell{field: Mark, value: Deleted, origin: s.origin, pinned: s.pin}
	for _, v := range s.added(stamp) {
		mark.origin = v.origin
	}
	marks := Record(where(s.before, func(cell) bool { return isBlank(s.before) }))
	for i, v := range marks {
		if marks[i].pinned = v.pinned || s.pin; s.whole[0].any(func(o cell) bool { return o.undone && o.origin == v.origin }) {
			mark.pinned, marks[i] = mark.pinned || v.pinned, s.undoingAgain(marks[i])
		}
	}
	if !marks.any(func(v cell) bool { return v.value == Deleted }) {
		marks = append(where(marks, func(v cell) bool { return v.origin != mark.origin }), mark)
	}
	e.restore(marks...)
	for _, v := range where(s.now.cellsOf(stamp), func(v cell) bool { return s.pin && v.pinned && v.value == string(Import) }) {
		e.restore(cell{field: Mark, value: Deleted, origin: v.by.Original, pinned: true}) // the next import can't remove that row
	}
	e.Undoes = true
	return e
}

// undoRow takes back a whole write that had replaced nothing, from a record that has another.
func (s states) undoRow(changed []string) Edit {
	replaced := s.before.lackedBy(s.after).any(isValue)
	isDeleted := isBlank(s.before) && !exists(s.now)
	if exists(s.before) && len(s.before.cellsOf(Mark)) == len(s.before) {
		return Edit{}
	}
	if !s.stands(stamp) || !isDeleted && (!exists(s.now) || exists(s.before) && replaced || !exists(s.before) && s.rival(stamp).field == "") {
		return Edit{}
	}
	if s.now.cellsOf(stamp).lackedBy(s.added(stamp)) == nil && s.before.cellsOf(stamp) != nil { // the other has been undone
		if s.now.any(func(v cell) bool { return isField(v.field) && isValue(v) && !s.added(v.field).has(v) }) {
			return Edit{}
		}
		return s.deletion()
	}
	e := s.undone(changed, withdrawn, false)
	if !exists(s.before) && !isDeleted {
		e = s.undone(changed, Deleted, s.pin)
	}
	for _, v := range s.before.cellsOf(Mark).lackedBy(s.now) {
		if !isDeleted && v.value != Live && s.whole[0].any(func(o cell) bool { return o.undone && o.origin == v.origin }) {
			e.restore(again(s.undoingAgain(v), false, nil))
		}
	}
	return e
}

// again returns a cell as a revert writes it again. A stamp has no null for the fields that are left as they have become.
func again(v cell, pin bool, left []string) cell {
	if v.isRemoval() {
		v = cell{field: v.field, origin: v.origin, flagged: true}
	} else if v.field == stamp {
		v.answered = distinct(v.answered, where(left, isField))
	}
	v.pinned, v.behind = v.pinned || pin, nil
	return v
}

// restoring brings back the marks and some fields.
func (s states) restoring(fields, since []string) Edit {
	e, isNamed := newRestore(fields...), func(v cell) bool { return slices.Contains(fields, v.field) }
	for _, v := range where(s.before, func(v cell) bool { return v.field == Mark || isNamed(v) }) {
		contests := func(field string) bool {
			return Record(where(s.now.cellsOf(field), cell.isRemoval)).hasOrigin(v.origin)
		}
		e.restore(again(v, s.pin, where(since, func(field string) bool { return !contests(field) })))
	}
	e.besides = s.trace(fields)
	e.restore(s.removals(fields)...)
	for _, row := range e.restored[stamp] { // another member may have undone it while the target had replaced it
		takesBack := func(v cell) bool { return v.field == Mark && v.value != Live && v.origin == row.origin }
		if !s.whole[1].any(takesBack) {
			for _, v := range where(s.whole[2], takesBack) {
				v.rows = nil
				e.restore(v)
			}
		}
	}
	e.restore(where(s.whole[0].spares(), isNamed)...)
	spared := disagreeing(s.whole[1].spares().unhidden(), s.whole[2].spares().unhidden())
	for _, v := range s.whole[2].spares().lackedBy(s.before.lackedBy(s.after)) { // which a revert since has left to this one
		if isNamed(v) && slices.Contains(spared, v.field) && v.behind == s.origin {
			e.restore(again(v, false, nil))
		}
	}
	return e
}

// trace lets count what a concurrent revert puts behind the target.
func (s states) trace(fields []string) (nulls []cell) {
	isRowless := func(v cell) bool {
		return v.field != Mark && !s.before.cellsOf(stamp).any(func(row cell) bool { return row.origin == v.origin || v.names(row.origin) })
	}
	for _, field := range where(fields, isField) {
		beside := s.after.cellsOf(field).any(func(v cell) bool { return isValue(v) && s.before.has(v) }) ||
			s.rival(field).field != "" && isValue(s.rival(field))
		if beside && s.added(field).hasOrigin(s.origin) && exists(s.before) && s.whole[0].survey().stamped && s.whole[2].survey().stamped &&
			!s.whole[0].held().any(isRowless) {
			nulls = append(nulls, cell{field: field, origin: s.origin, flagged: true, undone: true, behind: s.origin})
		}
	}
	return nulls
}

// removals returns a null for each of the fields that the record lacked before.
func (s states) removals(fields []string) (nulls []cell) {
	row := cell{origin: s.origin}
	for i, v := range s.whole[0].held() {
		if i == 0 || v.field == stamp && !s.before.displaces(v) {
			row = v
		}
	}
	for _, field := range where(fields, isField) {
		if s.before.cellsOf(field) == nil {
			nulls = append(nulls, cell{field: field, origin: row.origin, flagged: true, pinned: s.pin})
		}
	}
	return nulls
}

// takeBack takes away the target's values where they stand beside others. What it had replaced comes back behind those.
func (s states) takeBack(changed, since []string) Edit {
	behind := map[string]*Commit{}
	taken := where(changed, func(field string) (ok bool) { behind[field], ok = s.mayTakeBack(field, since); return ok })
	if taken == nil {
		return Edit{}
	}
	isTaken := func(field string) bool { return slices.Contains(taken, field) }
	goes := func(v cell) bool {
		if v.isRemoval() {
			return isTaken(stamp) && slices.Contains(s.scope(stamp), v.origin)
		}
		return isTaken(v.field) && (s.added(v.field).has(v) || v.field == Mark && v.value == withdrawn && !s.before.has(v))
	}
	named := distinct(taken, Record(where(s.now, goes)).fields(), []string{Mark})
	e := newRestore(named...)
	e.Scope, e.besides = append(s.scope(taken...), s.origin), s.trace(taken)
	for _, v := range s.now {
		if slices.Contains(named, v.field) && slices.Contains(e.Scope, v.origin) && !v.isLiveMark() && !goes(v) {
			e.restore(again(v, false, nil))
		}
	}
	for _, v := range s.before.lackedBy(s.after) {
		if s.now.has(v) && v.origin != behind[v.field] {
			continue
		}
		if wasUndone := s.rival(v.field).isRemoval() && s.rival(stamp).field == ""; isTaken(v.field) && !wasUndone {
			e.restore(s.under(behind[v.field], again(v, false, since)))
		}
	}
	for _, v := range s.whole[2].spares().lackedBy(s.before.lackedBy(s.after)) { // which an earlier revert has left to this one
		if isTaken(v.field) && slices.Contains(e.Scope, v.behind) {
			e.restore(again(v, false, nil))
		}
	}
	lost := s.whole[0].spares().lackedBy(s.whole[1].spares()).lackedBy(s.whole[2].spares()).lackedBy(s.after).lackedBy(s.now)
	e.restore(where(lost, func(v cell) bool { return isTaken(v.field) })...)
	e.restore(s.removals(where(taken, func(field string) bool { return !slices.Contains(since, field) }))...)
	if exists(s.now) {
		e.restore(cell{field: Mark, value: Live})
	}
	return e
}

// under returns a value that comes back, as a rival would have left it.
func (s states) under(rival *Commit, v cell) cell {
	hides := exists(s.now) && s.now.has(cell{field: stamp, value: string(Import), origin: rival})
	for _, o := range where(s.whole[2].active(), func(o cell) bool { return o.origin == rival && (exists(s.now) || !o.undone) }) {
		if o.restored {
			o.by = o.origin
		}
		switch saw := s.head.Has(o.by) && (o.by.Past.Has(v.origin) || v.by != nil && o.by.Past.Has(v.by)); {
		case !saw && exists(s.now):
		case hides && (v.pinned || v.origin.Kind != ByImport || v.origin.Member != o.by.Member):
			v, _ = fateUnderImport(rival, Edit{}, v)
		default:
			v.behind = rival
			return v
		}
	}
	v.pinned = v.pinned || s.pin
	return v
}

// mayTakeBack reports whether the target's change of a field can go, and returns its rival.
func (s states) mayTakeBack(field string, since []string) (behind *Commit, ok bool) {
	rival, row, stampsChanged := s.rival(field), s.rival(stamp), slices.Contains(since, stamp)
	rowStands := s.after.cellsOf(stamp).lackedBy(s.now) == nil
	switch isSince := slices.Contains(since, field); {
	case !exists(s.after) && !rowStands && row.field == "":
		return nil, false
	case !exists(s.after) && exists(s.now):
		return nil, s.stands(Mark) && field == Mark
	case !exists(s.after):
		for _, mark := range s.now.cellsOf(Mark).lackedBy(s.after) {
			deletesRow := mark.value != withdrawn && !s.whole[2].any(func(v cell) bool { return v.undone && v.origin == mark.origin })
			if field == Mark && deletesRow && (behind == nil || mark.origin.Dot.compare(behind.Dot) > 0) {
				behind = mark.origin
			}
		}
		return behind, s.stands(Mark) && (field == Mark || rival.field == "")
	case s.added(stamp) != nil && stampsChanged:
		rowRemains := s.before.cellsOf(stamp) == nil || s.before.cellsOf(stamp).lackedBy(s.after) != nil ||
			s.now.cellsOf(stamp).lackedBy(s.added(stamp)) != nil
		removalStands := s.added(field) == nil && (row.field != "" || rival.field == "")
		return row.origin, field != Mark && rowRemains && s.stands(stamp) && (s.stands(field) || removalStands)
	case s.omittedBesideRival(field):
		return rival.origin, true
	case field == Mark, s.added(field) == nil:
		return nil, !isSince && !stampsChanged
	}
	wasLeft := rival.field == "" && s.now.cellsOf(stamp).any(func(v cell) bool { // by the revert that brought another row back
		return v.restored && v.origin == row.origin && v.by.Past.Has(s.origin)
	})
	return rival.origin, s.stands(field) && (rowStands || rival.field != "" && isValue(rival) || wasLeft)
}

func (s states) omittedBesideRival(field string) bool {
	return isField(field) && s.added(stamp) != nil && s.added(field) == nil && s.rival(field).field != "" && isValue(s.rival(field))
}
