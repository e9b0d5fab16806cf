package revert

import (
	"cmp"
	"maps"
	"slices"

	"tidewater/internal/model/record"
)

// The target's values may still stand, beside or under those of a rival: a commit that did not replace them. They are then
// taken away by their origins, and the rival's are not written again, as it may be being reverted too. What both had
// replaced comes back behind the rival, and so counts only if that is undone.

// added returns the cells of a field that the target wrote.
func (u undoing) added(name record.Name) []cell {
	return slices.DeleteFunc(u.after.lackedBy(u.before, name), func(c cell) bool { return c.removal })
}

// stands reports whether the target wrote to a field, and all of that is still there, shown or not.
func (u undoing) stands(name record.Name) bool {
	added := u.added(name)
	return len(added) > 0 && !slices.ContainsFunc(added, func(c cell) bool {
		withdrawn := markCell(record.Source{Origin: c.origin, Mark: record.MarkWithdrawn}) // see deletion
		return !u.now.has(c) && !(c.isMark() && u.now.has(withdrawn))
	})
}

// rival returns the last cell that a field has got since the target, and a removal only if it has got no other.
func (u undoing) rival(name record.Name) (_ cell, ok bool) {
	got := u.now.lackedBy(u.after, name)
	if len(got) == 0 {
		return cell{}, false
	}
	return slices.MaxFunc(got, func(a, b cell) int { return cmp.Or(compareBools(b.removal, a.removal), a.origin.Compare(b.origin)) }), true
}

// undoRow takes back a whole write that had replaced nothing, from a record that has another. Whatever it hid shows
// again, so nothing need be written but a mark. It returns nil for any other target.
func (u undoing) undoRow(changed names) *record.Restoration {
	_, hasRival := u.rival(stampField)
	replaced := func(name record.Name) bool {
		return slices.ContainsFunc(u.before.lackedBy(u.after, name), func(c cell) bool { return !c.removal })
	}
	if u.stands(stampField) && u.before.blank() && !u.now.live() { // its values would come back with any other row of that id
		return u.undone(changed, record.Source{Mark: record.MarkWithdrawn})
	}
	if u.before.live() && u.before.hasOnlyMarks() { // an undone row would count beside a live mark alone
		return nil
	}
	if !u.stands(stampField) || !u.now.live() || !u.before.live() && !hasRival || u.before.live() && slices.ContainsFunc(changed, replaced) {
		return nil
	}
	stamps := u.added(stampField)
	if len(u.now.cellsOf(stampField)) == len(stamps) && len(u.before.cellsOf(stampField)) > 0 { // the other has been undone
		isOthers := func(c cell) bool { return isField(c.field) && !c.removal && (!u.after.has(c) || u.before.has(c)) }
		if slices.ContainsFunc(u.now.cells, isOthers) {
			return nil
		}
		return u.deletion()
	}
	mark := record.Source{Mark: record.MarkWithdrawn}
	if !u.before.live() {
		mark.Mark, mark.Pinned = record.MarkDeleted, u.pin
	}
	r := u.undone(changed, mark)
	undone := u.before.undone() // the target may have removed the marks that took those rows back, and another revert may restore one
	for _, s := range u.before.sharesOf(func(c cell) bool { return c.isMark() && undone[c.origin] && !u.now.has(c) }) {
		s.Source = u.again(s.Source)
		r.Shares = append(r.Shares, s)
	}
	return r
}

// scope returns that of what the target wrote to some fields, and of more origins.
func (u undoing) scope(fields names, origins []record.Dot) record.Scope {
	for _, name := range fields {
		for _, c := range u.added(name) {
			origins = append(origins, c.origin)
		}
	}
	return record.ScopeOf(origins...)
}

// takeBack is undo for a record that has been written since. It returns nil if nothing of the target can go.
func (u undoing) takeBack(changed, since names) *record.Restoration {
	behind := map[string]record.Dot{}
	taken := changed.where(func(name record.Name) (ok bool) {
		behind[string(name)], ok = u.mayTakeBack(name, since)
		return ok
	}).withoutLoneCoordinate(changed, since)
	if taken = u.withoutLoneEvent(taken); len(taken) == 0 {
		return nil
	}
	r := &record.Restoration{Stamps: taken.has(stampField), Scope: u.scope(taken, []record.Dot{u.origin}), Besides: u.trace(taken)}
	named, stamps := taken, u.scope(names{stampField}, nil)
	goes := func(c cell) bool {
		if c.removal { // it goes with its stamp
			return r.Stamps && stamps.Has(c.origin)
		}
		return taken.has(c.field) && (u.after.has(c) || c.isWithdrawnMark()) && !u.before.has(c)
	}
	for _, c := range u.now.cells {
		if c.removal && goes(c) && !named.has(c.field) {
			named = unite(named, names{c.field})
		}
	}
	r.Names = named.where(isField)
	// A scope goes by origins, so it may reach cells that are to stay.
	r.Shares = u.now.sharesOf(func(c cell) bool {
		return r.Scope.Has(c.origin) && (named.has(c.field) || c.isMark()) && !c.isLiveMark() && !goes(c)
	})
	for _, rival := range record.ScopeOf(slices.Collect(maps.Values(behind))...).Origins {
		for _, s := range u.before.sharesOf(func(c cell) bool {
			return taken.has(c.field) && behind[string(c.field)] == rival && !u.after.has(c) && (!u.now.has(c) || c.origin == rival) && !u.wasUndone(c.field)
		}) {
			back := record.Share{Source: u.under(rival, s).Answer(since.where(isField).list()), Fields: s.Fields}
			back.Undone = back.Undone || s.Stamp == 0 && u.wasTakenBack(s.Origin) // it counts only if its row is redone
			r.Shares = append(r.Shares, back)
		}
	}
	r.Shares = append(r.Shares, u.waiting(taken, r.Scope)...)
	r.Shares = append(r.Shares, u.sparesLost(taken)...)
	r.Shares = append(r.Shares, u.removals(taken.where(func(name record.Name) bool { return isField(name) && !since.has(name) }))...)
	if u.now.live() {
		r.Shares = slices.Insert(r.Shares, 0, record.Share{Source: record.Source{Mark: record.MarkLive}})
	}
	return r
}

// wasTakenBack reports whether a row that stood before and after the target has been undone since.
func (u undoing) wasTakenBack(row record.Dot) bool {
	return u.before.hasRow(row) && u.after.hasRow(row) && !u.now.hasRow(row) && u.now.undone()[row]
}

// trace returns undone nulls for the fields in which the target's values stand beside another commit's. Someone may be taking
// that commit back meanwhile, and what it had replaced then waits behind the target, until that is seen to be undone.
func (u undoing) trace(changed names) []record.Share {
	isTargets := func(c cell) bool { return c.origin == u.origin }
	fields := changed.where(func(name record.Name) bool {
		stayed := func(c cell) bool { return !c.removal && u.before.has(c) }
		rival, hasRival := u.rival(name)
		return isField(name) && slices.ContainsFunc(u.added(name), isTargets) &&
			(hasRival && !rival.removal || slices.ContainsFunc(u.after.cellsOf(name), stayed))
	})
	namesRow := func(s record.Share) bool {
		return slices.ContainsFunc(u.before.cellsOf(stampField), func(row cell) bool { return s.Rows.Has(row.origin) })
	}
	isRowless := func(s record.Share) bool { return hasValues(s) && !u.before.hasRow(s.Origin) && !namesRow(s) }
	// The nulls are idle only while a row stands, so no value must be able to outlast the rows.
	if len(fields) == 0 || !u.before.live() || !u.before.stamps.HasStandingRow() || !u.now.stamps.HasStandingRow() ||
		slices.ContainsFunc(u.before.shares, isRowless) {
		return nil
	}
	nulls := removal(u.origin, fields)
	nulls.Undone, nulls.Behind = true, u.origin // or they would count once the target is redone
	return []record.Share{nulls}
}

// sparesLost returns the values of some fields that were waiting behind a rival, and that the target has removed.
func (u undoing) sparesLost(fields names) []record.Share {
	left := alone(slices.Concat(u.after.spares, u.now.spares)...)
	return u.before.sparesOf(func(c cell) bool { return fields.has(c.field) && !left.has(c) && !u.after.has(c) && !u.now.has(c) })
}

// waiting returns the values of some fields that earlier reverts have put behind the target's, for this one to bring back.
// Those that the target had replaced come back anyway, but a sheet may have spared one.
func (u undoing) waiting(fields names, target record.Scope) (shares []record.Share) {
	for _, s := range u.now.sparesOf(func(c cell) bool { return fields.has(c.field) && (!u.before.has(c) || u.after.has(c)) }) {
		if target.Has(s.Behind) {
			s.Behind = record.Dot{}
			shares = append(shares, s)
		}
	}
	return shares
}

// under returns the source of a share that comes back, as the rival with an origin would have left it. That may be zero.
func (u undoing) under(rival record.Dot, s record.Share) record.Source {
	hides := u.now.has(cell{field: stampField, value: byteValue(byte(record.Import)), origin: rival})
	for _, by := range u.now.shares {
		if by.Origin != rival {
			continue
		} else if by.Part > 0 {
			by.Dot = by.Origin
		}
		switch saw := !u.now.live() || u.sight.saw(by.Dot, s.Origin) || s.Dot.Seq > 0 && u.sight.saw(by.Dot, s.Dot); {
		case !saw:
		case hides && u.now.live() && (s.Pinned || !u.sight.imported(by.Dot, s.Origin.Writer)):
			s.Source = s.Hide(rival, false)
		default:
			s.Behind = rival
			return s.Source
		}
	}
	s.Pinned = s.Pinned || u.pin
	return s.Source
}

// mayTakeBack reports whether the target's change of a field can go. behind is the rival, if it has one.
func (u undoing) mayTakeBack(name record.Name, since names) (behind record.Dot, ok bool) {
	rival, hasRival := u.rival(name)
	row, hasRow := u.rival(stampField)
	isWhole, removed := len(u.added(stampField)) > 0, len(u.added(name)) == 0
	// If the row that the target had edited is gone, so are the values that it had replaced.
	rowStands := len(u.after.lackedBy(u.now, stampField)) == 0
	switch {
	case !u.after.live():
		// Only the mark waits for another delete of this row. Values that did would be missing once that was undone.
		if isMark(name) && !u.now.live() {
			behind = u.laterDelete()
		}
		return behind, u.stands(markField) && (rowStands || hasRow) && (isMark(name) || !u.now.live() && !hasRival)
	case isWhole && since.has(stampField):
		// Edits of the row need one to stand on.
		rowRemains := len(u.before.cellsOf(stampField)) == 0 || len(u.before.lackedBy(u.after, stampField)) > 0 ||
			len(u.now.cellsOf(stampField)) > len(u.added(stampField))
		return row.origin, !isMark(name) && rowRemains && u.stands(stampField) && (u.stands(name) || removed && (hasRow || !hasRival))
	case u.omittedBesideRival(name):
		return rival.origin, true
	case isMark(name), removed:
		return record.Dot{}, !since.has(name) && !since.has(stampField)
	}
	return rival.origin, u.stands(name) && (rowStands || hasRival && !rival.removal || !hasRival && u.wasLeftAlone(row))
}

// wasLeftAlone reports whether a row was brought back by a revert that had seen the target, and so left its values alone.
func (u undoing) wasLeftAlone(row cell) bool {
	return slices.ContainsFunc(u.now.shares, func(s record.Share) bool {
		return s.Part > 0 && s.Stamp != 0 && s.Origin == row.origin && u.sight.saw(s.Dot, u.origin)
	})
}

// laterDelete returns the origin of the last mark since the target that has not only taken a row back. It may be zero.
func (u undoing) laterDelete() (origin record.Dot) {
	undone := u.now.undone()
	for _, c := range u.now.lackedBy(u.after, markField) {
		if !undone[c.origin] && !c.isWithdrawnMark() && (origin.Seq == 0 || c.origin.Compare(origin) > 0) {
			origin = c.origin
		}
	}
	return origin
}

// omittedBesideRival reports whether the target is a whole write that left out a field, which has got a value since.
func (u undoing) omittedBesideRival(name record.Name) bool {
	rival, ok := u.rival(name)
	return ok && !rival.removal && isField(name) && len(u.added(name)) == 0 && len(u.added(stampField)) > 0
}

// wasUndone reports whether all that a field has got since the target is a revert's removal of what the target had replaced.
func (u undoing) wasUndone(name record.Name) bool {
	rival, ok := u.rival(name)
	_, hasRow := u.rival(stampField)
	return ok && rival.removal && !hasRow
}

// doubled returns those of the changed fields that the target, which is then a revert, and a concurrent one both wrote.
func (u undoing) doubled(changed names) names {
	var own, others []record.Name
	known := map[record.Dot]bool{}
	u.after.stored.Sources(func(s record.Source) { known[s.Kin().Commit] = true })
	undone := u.now.undone()
	// Every revert leaves a mark. To ask of the others too would need commits that a boat may lack.
	mayBeLater := func(s record.Share) bool { return s.Mark.Stands() && changed.has(markField) }
	for _, s := range u.now.shares {
		if by := s.Kin().Commit; s.Undone && u.now.stamps.HasStandingRow() {
			continue // it is left over from before its row was redone
		} else if !u.now.live() && !hasValues(s) && undone[s.Origin] && !u.before.hasRow(s.Origin) {
			continue // it took back another row
		} else if s.Part > 0 && by == u.origin {
			own = append(own, heldBy(s)...)
		} else if s.Part > 0 && !known[by] && (u.now.live() && !mayBeLater(s) || !u.sight.saw(s.Dot, u.origin)) {
			others = append(others, heldBy(s)...)
		}
	}
	return changed.where(unite(own).has).where(unite(others).has)
}
