package editmodel

// stands reports whether an origin still has a value. A removal is none, and nor is the mark that took it back.
func (r Record) stands(origin *Commit) bool {
	undone := r.any(func(o cell) bool { return o.origin == origin && o.undone })
	return r.any(func(o cell) bool {
		return o.origin == origin && !o.undone && o.behind == nil && !o.isRemoval() && (o.field != Mark || o.value != withdrawn && !undone)
	})
}

// isBehind reports whether a value is behind a rival that is not known to be undone: by its row, or by a second revert
// that has brought the value back too.
func (r Record) isBehind(v cell) bool {
	return v.behind != nil && (r.stands(v.behind) || v.field != Mark && !r.any(func(o cell) bool {
		isSecond := o.field != Mark && o.origin == v.origin && o.behind != nil && o.by.Original != v.by.Original && o.behind != v.behind
		return o.origin == v.behind && o.undone || isSecond && !r.stands(o.behind)
	}))
}

// active returns the cells that count. An undone row does only for an edit of it that has no other record.
func (r Record) active() Record {
	front := Record(where(r, func(v cell) bool { return !r.isBehind(v) }))
	others := Record(where(front, func(v cell) bool { return !v.undone }))
	stamped, live := len(others.cellsOf(stamp)) > 0, others.any(cell.isLiveMark)
	rank := func(s cell) int {
		if !s.undone || r.isBehind(s) || others.any(s.hides) {
			return 0
		}
		return 1 + 2*min(len(s.answered), 1) + min(len(where(others.cellsOf(Mark), func(v cell) bool { return v.value != Live && v.origin == s.origin })), 1)
	}
	mayCount := func(s cell) bool {
		return rank(s) > 0 && !r.cellsOf(stamp).any(func(o cell) bool { return rank(o) > rank(s) })
	}
	edited := Record(where(front.cellsOf(stamp), mayCount))
	isIdleRow := func(s cell) bool {
		hidden := edited.any(func(e cell) bool { return e.value == string(Import) && e.hides(s) })
		return s.undone && (r.isBehind(s) || stamped || live && (!mayCount(s) || hidden))
	}
	idleRows := Record(where(r.cellsOf(stamp), isIdleRow))
	rowCounts := r.cellsOf(stamp).any(func(s cell) bool { return s.undone && !isIdleRow(s) })
	left := Record(where(front, func(v cell) bool {
		for _, s := range where(front.cellsOf(stamp), func(s cell) bool { return v.undone && s.by == v.by && s.origin == v.origin && s.flagged == v.flagged }) {
			return !isIdleRow(s)
		}
		return !v.undone || !stamped && (!live || len(idleRows) == 0 || rowCounts)
	}))
	written := stamped || others.any(func(v cell) bool { return len(v.hiders) > 0 })
	return where(left, func(v cell) bool {
		ofOrigin := func(s cell) bool { return s.origin == v.origin }
		switch {
		case !live || v.field != Mark || v.value == Live:
			return true
		case left.cellsOf(stamp).any(ofOrigin):
			return true // someone has edited the row that it took back, or that has come again
		}
		return (v.value == Deleted || !written) && !idleRows.any(ofOrigin)
	})
}

// Keeping returns the edit that ends a record's conflict with a delete, and keeps it. An undone row is written again.
func (r Record) Keeping() Edit {
	if r = r.active(); !r.any(func(v cell) bool { return v.undone }) {
		return Edit{Op: Patch}
	}
	e := newRestore(Mark)
	for _, v := range where(r, func(v cell) bool { return v.field != Mark || v.value == Live }) {
		v.undone = false
		e.restore(v)
	}
	return e
}
