package editmodel

import "slices"

// stands reports whether an origin still has a value. A removal is none, and nor is the mark that took it back.
func (r Record) stands(origin *Commit) bool {
	undone := r.any(func(o cell) bool { return o.origin == origin && o.undone })
	return r.any(func(o cell) bool {
		return o.origin == origin && !o.undone && o.behind == nil && !o.isRemoval() && (o.field != Mark || o.value != withdrawn && !undone)
	})
}

// isBehind reports whether a value is behind a rival that is not known to be undone: by its row, or by two reverts
// that have brought values of its origin back.
func (r Record) isBehind(v cell) bool {
	if v.behind == nil || r.stands(v.behind) || v.field == Mark {
		return v.behind != nil && r.stands(v.behind)
	}
	back := Record(where(r, func(o cell) bool {
		return o.field != Mark && o.origin == v.origin && o.behind != nil && !r.stands(o.behind)
	}))
	twice := back.any(func(o cell) bool { return o.by.Original != v.by.Original }) && back.any(func(o cell) bool { return o.behind != v.behind })
	return !twice && !r.any(func(o cell) bool { return o.origin == v.behind && o.undone })
}

func (c cell) names(row *Commit) bool { return slices.Contains(c.rows, row) }

// yields reports whether a value is of an undone row that was written again.
func (c cell) yields() bool { return c.restored && c.field != Mark && c.names(c.origin) }

// isWith reports whether two cells are of one source.
func (c cell) isWith(o cell) bool {
	return c.by == o.by && c.origin == o.origin && c.flagged == o.flagged && c.undone == o.undone && c.behind == o.behind
}

func (r Record) hasOrigin(origin *Commit) bool {
	return r.any(func(v cell) bool { return v.origin == origin })
}

// A survey is what the rule says of a record's rows.
type survey struct {
	Record
	others         Record // neither undone nor behind
	stamped, live  bool
	counting, idle Record // the stamps that count, and the undone ones that don't
}

// answersFor reports whether one of some rows is the named one, or stands for it because it is gone.
func (k survey) answersFor(rows Record, name *Commit) bool {
	return rows.hasOrigin(name) || !k.cellsOf(stamp).hasOrigin(name) && rows.any(func(s cell) bool { return s.names(name) })
}

func (k survey) isHeld(name *Commit) bool {
	return k.others.any(func(v cell) bool { return v.isLiveMark() && v.names(name) })
}

// holds reports whether a live mark names a row.
func (k survey) holds(s cell) bool {
	return slices.ContainsFunc(append([]*Commit{s.origin}, s.rows...), func(name *Commit) bool { return k.isHeld(name) && k.answersFor(Record{s}, name) })
}

// picks reports whether the ranks pick an undone row, for an edit of an earlier build or one whose rows are gone.
func (k survey) picks(s cell) bool {
	isFound := func(name *Commit) bool {
		return k.answersFor(k.cellsOf(stamp), name) || k.any(func(v cell) bool { return v.origin == name && isField(v.field) && !v.flagged })
	}
	rank := func(s cell) int {
		if !s.undone || s.named || k.isBehind(s) || k.others.any(s.hides) {
			return 0
		}
		return 1 + 2*min(len(s.answered), 1) + min(len(where(k.others.cellsOf(Mark), func(v cell) bool { return v.value != Live && v.origin == s.origin })), 1)
	}
	isBest := func(s cell) bool {
		return rank(s) > 0 && !k.cellsOf(stamp).any(func(o cell) bool { return rank(o) > rank(s) })
	}
	return k.others.any(func(v cell) bool { return v.isLiveMark() && !slices.ContainsFunc(v.rows, isFound) }) &&
		isBest(s) && !k.cellsOf(stamp).any(func(o cell) bool { return o.value == string(Import) && o.hides(s) && isBest(o) })
}

func (r Record) survey() survey {
	k := survey{Record: r, others: where(r, func(v cell) bool { return !v.undone && !r.isBehind(v) })}
	k.stamped, k.live = len(k.others.cellsOf(stamp)) > 0, k.others.any(cell.isLiveMark)
	for _, s := range r.cellsOf(stamp) {
		if !r.isBehind(s) && (!s.undone || !k.stamped && (!k.live || k.holds(s) || k.picks(s))) {
			k.counting = append(k.counting, s)
		} else if s.undone {
			k.idle = append(k.idle, s)
		}
	}
	return k
}

// counts judges a value or a stamp. An undone one goes with its row.
func (k survey) counts(v cell) bool {
	isKnown := func(name *Commit) bool { return k.answersFor(k.cellsOf(stamp), name) }
	hasNames := k.others.any(func(o cell) bool { return o.isLiveMark() && o.rows != nil })
	switch {
	case k.isBehind(v):
		return false
	case !v.undone, !k.stamped && !k.live:
		return true
	case k.cellsOf(stamp).any(v.isWith):
		return k.counting.any(v.isWith)
	case slices.ContainsFunc(v.rows, isKnown):
		return slices.ContainsFunc(v.rows, func(name *Commit) bool { return k.answersFor(k.counting, name) })
	case k.stamped:
		return k.counting.any(func(s cell) bool { return s.origin == v.origin && s.rows != nil })
	case k.cellsOf(stamp).any(func(s cell) bool { return s.undone && s.origin == v.origin && (s.named || s.rows != nil || hasNames) }):
		return k.counting.hasOrigin(v.origin)
	}
	return k.counting != nil || !k.idle.any(func(s cell) bool { return !s.named }) ||
		k.any(func(o cell) bool { return o.undone && k.isHeld(o.origin) && !k.cellsOf(stamp).any(o.isWith) })
}

// contests reports whether a mark is in conflict with a live one.
func (k survey) contests(v cell) bool {
	isHidden := func(o cell) bool {
		for writer, seq := range o.hiders {
			if !k.idle.any(func(s cell) bool { return s.named && s.origin.Dot.Writer == writer && s.origin.Dot.Seq == seq }) {
				return true
			}
		}
		return false
	}
	if k.isBehind(v) || v.rows != nil && k.answersFor(k.counting, v.rows[0]) { // a redo has answered it
		return false
	}
	// Someone has edited the row that it took back, or that has come again.
	return k.counting.hasOrigin(v.origin) || (v.value == Deleted || !k.stamped && !k.others.any(isHidden)) && !k.idle.hasOrigin(v.origin)
}

// active returns the cells that count. An undone row does only for an edit that names it, and has no other record.
func (r Record) active() (left Record) {
	k := r.survey()
	for _, v := range where(r, k.counts) {
		edited := Record(where(r, func(o cell) bool { return isField(o.field) && !o.yields() && o.names(v.origin) && k.counts(o) })).fields()
		if v.yields() && v.field == stamp {
			v.answered = distinct(v.answered, edited)
		}
		if v.field == Mark && v.value != Live && k.live && !k.contests(v) || v.yields() && slices.Contains(edited, v.field) {
			continue
		}
		left = append(left, v)
	}
	return left
}

// isRevived reports whether an undone row counts by its name. It is in conflict then, even if its mark is gone.
func (r Record) isRevived() bool {
	k := r.survey()
	return k.counting.any(func(s cell) bool { return s.undone && k.holds(s) })
}

// rowsShown returns the rows that an edit names: those that are shown, or else the origin of the oldest values.
func (r Record) rowsShown() (rows []*Commit) {
	r = r.active()
	shown := Record(where(r, func(v cell) bool { return v.field != Mark && !r.displaces(v) }))
	for _, v := range slices.Backward(shown) {
		if len(shown.cellsOf(stamp)) == 0 {
			rows = []*Commit{v.origin}
		} else if v.field == stamp {
			rows = with(rows, v.origin)
		}
	}
	return rows
}

// RowsOf returns the rows that a patch names. One that would yield a value which it is to leave alone gets another name, or none.
func (r Record) RowsOf(e Edit) (rows []*Commit) {
	for _, row := range r.rowsShown() {
		spares := e.Spared[row] != nil || e.Scope != nil && !slices.Contains(e.Scope, row)
		stamps := Record(where(r.active().cellsOf(stamp), func(s cell) bool { return s.origin == row }))
		if !spares || stamps == nil || stamps.any(func(s cell) bool { return !s.yields() }) {
			rows = with(rows, row)
		} else if others := where(stamps[len(stamps)-1].rows, func(name *Commit) bool { return !r.cellsOf(stamp).hasOrigin(name) }); others != nil {
			rows = with(rows, others[0])
		}
	}
	return rows
}

// with returns a new list of names.
func with(names []*Commit, more ...*Commit) []*Commit {
	for _, name := range more {
		if !slices.Contains(names, name) {
			names = append(slices.Clip(names), name)
		}
	}
	return names
}

// undoer returns the commit that first wrote a mark.
func (c cell) undoer() *Commit {
	if c.rows != nil {
		return c.rows[0]
	}
	return c.by.Original
}

func (r Record) undoers() (commits []*Commit) {
	for _, v := range where(r.cellsOf(Mark), func(v cell) bool { return v.value != Live }) {
		commits = with(commits, v.undoer())
	}
	return commits
}

// Keeping returns the edit that ends a record's conflict with a delete, and keeps it. An undone row is written again.
func (r Record) Keeping() Edit {
	e := newRestore()
	if e.besides, e.Rows = r.kept(r.undoers()), r.rowsShown(); e.besides == nil {
		return Edit{Op: Patch}
	}
	e.restore(cell{field: Mark, value: Live})
	return e
}

// kept returns the undone rows that count, as rows that stand and that answer for some undos.
func (r Record) kept(undoers []*Commit) (rows Record) {
	r = r.active()
	for _, v := range where(r, func(v cell) bool { return v.undone }) {
		isRows := r.cellsOf(stamp).any(v.isWith)
		if !isRows && r.cellsOf(stamp).any(func(s cell) bool { return s.origin == v.origin || v.names(s.origin) }) {
			continue
		}
		if v.undone, v.behind = false, nil; isRows {
			v.rows = with([]*Commit{v.origin}, v.rows...)
		}
		if v.field == stamp {
			v.rows = with(v.rows, undoers...)
		} else if v.names(v.origin) && r.disputes(v) {
			v.rows = nil
		}
		rows = append(rows, v)
	}
	return rows
}
