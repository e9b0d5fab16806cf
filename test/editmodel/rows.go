package editmodel

import "slices"

// A revert loses no row that an edit may yet name.

// idle returns the undone values that count for nothing, and the marks that are in no conflict.
func (r Record) idle() Record {
	held := r.held()
	return where(r, func(v cell) bool {
		isIt := func(o cell) bool {
			return o.isWith(v) && (o.field == Mark) == (v.field == Mark) && (v.field != Mark || o.value == v.value)
		}
		return (v.undone || v.field == Mark && v.behind == nil) && !held.any(isIt)
	})
}

// each calls f with each cell that a restore writes for the fields that it names.
func (e Edit) each(f func(*cell)) {
	for _, cells := range e.restored {
		for i := range cells {
			f(&cells[i])
		}
	}
}

func (e Edit) cells() (all Record) {
	e.each(func(v *cell) { all = append(all, *v) })
	return all
}

func (e Edit) reaches(origin *Commit) bool { return e.Scope == nil || slices.Contains(e.Scope, origin) }

// keepRows completes a restore.
func (s states) keepRows(e Edit) Edit {
	e.each(func(v *cell) {
		if v.yields() {
			v.rows = where(v.rows, func(row *Commit) bool { return row != v.origin })
		}
	})
	if e.cells().any(cell.isLiveMark) {
		e.Rows = s.rowsLeft(e)
	}
	if next := s.next(e); exists(s.before) && !exists(s.after) && exists(s.now) && !next.held().cellsOf(Mark).any(func(v cell) bool { return v.value != Live }) {
		e.besides = append(e.besides, next.kept(s.whole[2].undoers())...) // an edit had kept them alive
	}
	s.markRewritten(e)
	e = s.spareIdle(e)
	heirless := s.bequeath(e)
	if exists(s.before) {
		heirless = nil
	}
	if s.whole[0].any(func(v cell) bool { return v.undone }) {
		e.besides = append(e.besides, s.shelved(e, heirless)...)
	}
	return e
}

func (s states) rowsLeft(e Edit) []*Commit {
	_, namesStamps := e.restored[stamp]
	rows := where(s.whole[2].rowsShown(), func(row *Commit) bool { return !namesStamps && !e.Undoes || !s.added(stamp).hasOrigin(row) })
	for _, v := range where(e.restored[stamp], func(v cell) bool { return v.behind == nil }) {
		rows = with(rows, v.origin)
	}
	if !exists(s.now) || s.writtenSince() == nil || rows == nil {
		return s.whole[0].rowsShown()
	}
	return rows
}

// markRewritten has the undone rows that come back yield. One that is redone answers for the undos that it ends.
func (s states) markRewritten(e Edit) {
	redone := Record(where(s.whole[2].idle().cellsOf(stamp), func(v cell) bool { return !s.now.cellsOf(stamp).hasOrigin(v.origin) }))
	revived := Record(where(e.restored[stamp], func(v cell) bool { return v.undone }))
	e.each(func(v *cell) {
		if v.field != Mark && (redone.hasOrigin(v.origin) || revived.hasOrigin(v.origin)) {
			v.rows = with([]*Commit{v.origin}, v.rows...)
		}
		for _, row := range where(redone, func(row cell) bool { return v.field == stamp && !v.undone && row.origin == v.origin }) {
			v.rows = with(with(v.rows, s.whole[2].undoers()...), row.rows...)
		}
		if v.names(v.origin) && s.whole[0].held().disputes(*v) {
			v.rows = nil
		}
	})
}

// disputes reports whether an edit of a value's row has its field.
func (r Record) disputes(v cell) bool {
	return isField(v.field) && r.cellsOf(v.field).any(func(o cell) bool { return o.origin != v.origin && o.names(v.origin) })
}

// holdsRow reports whether a live mark names a row that counts now.
func (s states) holdsRow(mark cell) bool {
	return s.whole[2].held().any(func(v cell) bool {
		return v.field != Mark && mark.names(v.origin) || v.field == stamp && slices.ContainsFunc(v.rows, mark.names)
	})
}

func (r Record) isBare(mark cell) bool {
	return mark.restored || !r.any(func(v cell) bool { return v.field != Mark && v.isWith(mark) })
}

// spareIdle leaves alone what counts for nothing now.
func (s states) spareIdle(e Edit) Edit {
	now, written := s.whole[2], e.cells()
	idle, live := now.idle(), Record(where(now.held(), cell.isLiveMark))
	isKeptAlive := live.any(func(v cell) bool { return now.cellsOf(stamp).any(v.isWith) || s.holdsRow(v) })
	for _, mark := range where(live, func(v cell) bool { return isKeptAlive && now.isBare(v) && !s.holdsRow(v) }) {
		isNamed := func(v cell) bool { return v.field != Mark && mark.names(v.origin) }
		if slices.ContainsFunc(slices.Concat(now.idle(), s.whole[0].idle(), written), isNamed) && !s.whole[0].held().any(func(v cell) bool { return v.by == mark.by }) {
			idle = append(idle, mark)
		}
	}
	_, namesStamps := e.restored[stamp]
	needed := Record(where(slices.Concat(now.held(), now.spares(), written), func(v cell) bool { return v.field != Mark }))
	needed = append(needed, where(written, func(v cell) bool { return v.field == Mark && v.value == Deleted && namesStamps && exists(s.before) })...)
	if idle = where(idle, func(v cell) bool { return !needed.hasOrigin(v.origin) }); idle == nil || e.Scope != nil {
		return e
	}
	e.Scope = []*Commit{}
	for _, v := range where(now, func(v cell) bool { return !idle.hasOrigin(v.origin) }) {
		e.Scope = with(e.Scope, v.origin)
	}
	left := where(e.restored[Mark], func(v cell) bool {
		return !idle.hasOrigin(v.origin) || v.value != withdrawn || v.rows == nil || !slices.Contains(now.undoers(), v.undoer())
	})
	if left != nil {
		e.restored[Mark] = left
	}
	return e
}

// bequeath has the rows that come back answer for those that go. If none comes back, it returns the values of those.
func (s states) bequeath(e Edit) (heirless Record) {
	heirs, namesStamps := e.restored[stamp]
	for _, row := range s.whole[2].held().cellsOf(stamp) {
		if !namesStamps || !e.reaches(row.origin) || Record(heirs).hasOrigin(row.origin) {
			continue
		}
		for i := range heirs {
			heirs[i].rows = with(with(heirs[i].rows, row.origin), where(row.rows, func(o *Commit) bool { return o != heirs[i].origin })...)
		}
		for _, v := range where(s.whole[2].held(), func(v cell) bool { return heirs == nil && v.field != Mark && v.origin == row.origin }) {
			v.undone, v.behind = true, nil
			heirless = append(heirless, v)
		}
	}
	return heirless
}

// next returns the record that a restore would leave.
func (s states) next(e Edit) Record {
	revert := &Commit{}
	revert.Original = revert
	next := Record(written(revert, e))
	for _, v := range s.whole[2] {
		if v, stays := fate(revert, e, v); stays {
			next = append(next, v)
		}
	}
	return next
}

// shelved returns what the record would lack of some rows, and of those that were undone before the target.
func (s states) shelved(e Edit, rows Record) (besides Record) {
	next, earlier := s.next(e), Record(slices.Concat(s.whole[0], rows))
	earlier = where(earlier, func(v cell) bool { // but for the values that were corrected since
		wasLost := s.after.cellsOf(v.field).lackedBy(s.now).any(func(o cell) bool { return o.origin == v.origin && isValue(o) })
		return !v.undone || !isField(v.field) || !wasLost || !s.now.cellsOf(stamp).hasOrigin(v.origin)
	})
	stands := func(name *Commit) bool {
		return next.any(func(v cell) bool {
			return v.origin == name && v.field != Mark && !v.undone && v.behind == nil && (v.field == stamp || !earlier.cellsOf(stamp).hasOrigin(name))
		})
	}
	isLacked := func(v cell) bool {
		return !next.cellsOf(v.field).any(func(o cell) bool {
			isEdit := !o.undone && !next.cellsOf(stamp).any(o.isWith)
			return o.origin == v.origin || isEdit && (o.names(v.origin) || !o.restored && o.rows == nil)
		})
	}
	for _, v := range where(earlier, func(v cell) bool { return v.undone && v.field != Mark }) {
		source := Record(where(earlier, func(o cell) bool { return o.field != Mark && o.isWith(v) }))
		if !source.any(isLacked) || source.any(func(o cell) bool { return slices.ContainsFunc(with(o.rows, o.origin), stands) }) {
			continue
		}
		if earlier.cellsOf(stamp).hasOrigin(v.origin) {
			v.rows = with([]*Commit{v.origin}, v.rows...)
		}
		besides = append(besides, v)
	}
	return besides
}

// onlyHid reports whether the target is an import that has left in place all that counted of an earlier record.
func (s states) onlyHid() bool {
	isImport := func(v cell) bool {
		return v.field == stamp && v.value == string(Import) && v.origin == s.origin && !v.restored
	}
	return s.whole[0] != nil && s.after.any(isImport) && !slices.ContainsFunc(slices.Concat(s.whole[0].held(), s.whole[0].spares()), func(was cell) bool {
		return !s.whole[1].any(func(is cell) bool { return is.by == was.by && is.origin == was.origin && is.field == was.field })
	})
}

// undone leaves the target's row undone. The live marks that undos have left on that row alone go too.
func (s states) undone(changed []string, value string, pinned bool) Edit {
	e, row := newRestore(), s.added(stamp)[0].origin
	e.restore(cell{field: Mark, value: value, origin: row, pinned: pinned})
	own, others := with(s.scope(changed...), row), where(s.whole[2].rowsShown(), func(o *Commit) bool { return o != row })
	e.Scope, e.Undoes = own, true
	k := s.whole[2].survey()
	isIts := func(name *Commit) bool {
		return k.answersFor(where(k.counting, func(v cell) bool { return v.origin == row }), name)
	}
	staysLive, replaced := false, false
	for _, v := range where(s.whole[2].held(), func(v cell) bool { return v.isLiveMark() && v.origin != row }) {
		holdsIt := slices.ContainsFunc(v.rows, isIts) || v.rows == nil && !exists(s.before) && others == nil
		if slices.Contains(own, v.origin) || holdsIt && s.whole[2].isBare(v) && !slices.ContainsFunc(others, v.names) {
			e.Scope, replaced = with(e.Scope, v.origin), true
		} else {
			staysLive = true
		}
	}
	if exists(s.before) && replaced && !staysLive {
		e.restore(cell{field: Mark, value: Live})
	}
	return e
}

// undoingAgain returns the mark that undid a row, as it is written again.
func (s states) undoingAgain(mark cell) cell {
	if mark.value, mark.rows = withdrawn, []*Commit{mark.undoer()}; s.after.cellsOf(stamp).hasOrigin(mark.origin) {
		mark.rows = nil
	}
	return mark
}
