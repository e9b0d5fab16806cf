package revert

import (
	"slices"

	"tidewater/internal/model/record"
)

// An undoing is one record of a revert. What is done with it depends on nothing else.
type undoing struct {
	before, after state // the target
	now           state // at the head
	origin        record.Dot
	// pin keeps imports from removing what comes back. It is set if the target is another member's,
	// whose next import would otherwise replace those values in silence, as they may be its own earlier row.
	pin     bool
	crowded bool // in any of the three states
	sight   sight
	// leftEvent is set if the target took the record out of an event that still has others, under the old events above.
	leftEvent bool
}

// An outcome is what a revert does with one record.
type outcome struct {
	restore *record.Restoration // nil if nothing is written
	deletes bool                // that ends a record, whoever has written to it
	listed  bool                // some of the target's change stays
	left    names               // where it stays, as far as that is known
}

// undo takes back the change from before to after, wherever that still stands.
func (u undoing) undo() outcome {
	o := u.decide()
	if o.restore != nil && !u.crowded {
		u.keepRows(o.restore)
	}
	if whole := u.rewriting(o.restore); whole != nil {
		o = outcome{restore: whole}
	}
	o.deletes = o.restore != nil && u.now.live() && !u.before.live() && !o.listed
	return o
}

func (u undoing) decide() outcome {
	changed, since := disagreeing(u.before, u.after), u.writtenSince()
	switch {
	case len(changed) == 0:
		return outcome{}
	case u.crowded:
		return u.undoCrowded(changed, since)
	}
	r := u.restoration(changed, since)
	if r == nil || !u.before.live() && len(since) > 0 && len(r.Scope.Origins) > 0 {
		o := u.leaveWhole(changed, since)
		o.restore = r
		return o
	} else if len(since) == 0 && len(u.doubled(changed)) == 0 {
		return outcome{restore: r}
	}
	u.now = u.now.after(r)
	left := changed.where(u.stillShows)
	if !u.after.live() { // it had changed every field
		left = unite(since, changed).where(func(name record.Name) bool { return isField(name) && !u.isAsBefore(u.now, name) })
	}
	if u.before.live() != u.now.live() || changed.has(markField) && u.now.live() && len(u.before.lackedBy(u.now, markField)) > 0 {
		left = append(left, markField)
	}
	return outcome{restore: r, listed: len(left) > 0, left: left}
}

// restoration returns what is to be written, or nil.
func (u undoing) restoration(changed, since names) *record.Restoration {
	if doubled := u.doubled(changed).where(func(name record.Name) bool { return !since.has(name) }); len(doubled) > 0 {
		u.before, u.pin = u.now, false // the two become one, which a revert of the other then finds
		return u.restoring(doubled, nil)
	}
	if len(since) == 0 && u.onlyHid() {
		return u.uncovering(changed)
	} else if r := u.undoRow(changed); r != nil {
		return r
	}
	switch {
	case len(since) == 0 && u.before.blank():
		return u.deletion()
	case len(since) == 0:
		if len(u.before.spares)+len(u.after.spares) > 0 {
			changed = unite(changed, disagreeing(alone(u.before.spares...), alone(u.after.spares...)))
		}
		return u.restoring(changed, nil)
	case !u.before.live() && !u.before.blank() && !u.now.live() && !since.has(stampField) && u.stands(stampField):
		return u.underTombstone(changed, since)
	case len(u.before.cells) == 0 && !u.after.live() && u.now.live(): // a copy of a delete has come before its record
		return u.takeBack(changed, since)
	case !u.before.live(), u.after.live() && !u.now.live(): // to delete a record, or bring it back, touches every field
		return nil
	case !u.after.live(), since.has(markField), since.has(stampField), slices.ContainsFunc(since, u.stands),
		slices.ContainsFunc(changed, u.omittedBesideRival):
		return u.takeBack(changed, since)
	}
	restored := changed.where(func(name record.Name) bool { return !since.has(name) }).withoutLoneCoordinate(changed, since)
	if restored = u.withoutLoneEvent(restored); len(restored) == 0 { // a mark alone would only contest a concurrent delete
		return nil
	}
	return u.restoring(restored, since)
}

// underTombstone brings back the values of a record that was deleted both before and after the target, as an edit may revive it.
func (u undoing) underTombstone(changed, since names) *record.Restoration {
	r := u.restoring(changed.where(func(name record.Name) bool { return !since.has(name) }).withoutLoneCoordinate(changed, since), since)
	for i, s := range r.Shares {
		if s.Mark != record.MarkDeleted || u.now.has(markCell(s.Source)) { // an earlier delete must outlast the undoing of a later
			r.Shares[i].Source = s.Unmark()
		}
	}
	r.Shares = append(r.Shares, u.now.sharesOf(cell.isMark)...)
	return r
}

// undoCrowded can only undo a change of marks, as the values are too many for an edit.
func (u undoing) undoCrowded(changed, since names) outcome {
	switch {
	case len(since) == 0 && u.before.blank():
		return outcome{restore: u.deletion()}
	case since.has(markField), len(since) > 0 && u.before.live() != u.after.live(), changed.has(crowdField):
		return u.leaveWhole(changed, since)
	}
	return outcome{restore: u.restoring(changed, nil)}
}

// writtenSince returns the fields in which the record is not as the target left it.
func (u undoing) writtenSince() names {
	if len(u.now.cells) > 0 && len(u.now.cells) == len(u.after.cells) && &u.now.cells[0] == &u.after.cells[0] {
		return nil // they were read as one
	}
	since := unite(disagreeing(u.after, u.now), u.removedApart())
	if !u.after.live() && !u.now.live() && slices.EqualFunc(u.after.deletes(), u.now.deletes(), func(a, b cell) bool { return same(&a, &b) }) {
		since = since.where(func(name record.Name) bool { return !isMark(name) })
	}
	if len(since) == 0 || len(u.now.cellsOf(stampField)) > 0 || len(u.now.cellsOf(crowdField)) > 0 {
		return since
	}
	// A put from before there were stamps leaves no trace of a field that it removes. If none of the values
	// that the target left remains, there may have been one.
	remains := func(c cell) bool {
		_, found := slices.BinarySearchFunc(u.now.cells, c, compareCells)
		return found && isField(c.field)
	}
	if slices.ContainsFunc(u.after.cells, remains) {
		return since
	}
	absent := func(name record.Name) bool { return isField(name) && len(u.after.cellsOf(name)) == 0 }
	return unite(since, disagreeing(u.before, u.after).where(absent))
}

// removedApart returns the fields that the target removed, and that a revert has meanwhile removed from the row which it replaced.
func (u undoing) removedApart() (fields names) {
	for _, s := range u.now.shares {
		isRow := func(o record.Share) bool { return o.Origin == s.Origin }
		if s.Mark != record.MarkDisplaced || slices.ContainsFunc(u.after.shares, isRow) || !slices.ContainsFunc(u.before.shares, isRow) {
			continue
		}
		for c := range u.now.cellsIn(s) {
			if c.removal && len(u.before.cellsOf(c.field)) > 0 && len(u.after.cellsOf(c.field)) == 0 {
				fields = append(fields, c.field)
			}
		}
	}
	return fields
}

// deletion leaves the record's values under its tombstone, undone: a concurrent edit finds a whole record, and another row
// with that id finds nothing. The mark has their origin, so that an import which replaces them removes it too.
func (u undoing) deletion() *record.Restoration {
	mark := record.Source{Origin: u.origin, Mark: record.MarkDeleted, Pinned: u.pin}
	for _, stamp := range u.added(stampField) {
		mark.Origin = stamp.origin
	}
	undone := u.before.undone()
	var marks []record.Share
	deleted := false
	for _, s := range u.before.sharesOf(func(cell) bool { return u.before.blank() }) {
		if s.Pinned = s.Pinned || u.pin; undone[s.Origin] { // that row may be gone, and its mark is to count only if it comes back
			mark.Pinned, s.Source = mark.Pinned || s.Pinned, u.again(s.Source)
		}
		marks, deleted = append(marks, s), deleted || s.Mark == record.MarkDeleted
	}
	if !deleted {
		marks = append(slices.DeleteFunc(marks, func(s record.Share) bool { return s.Origin == mark.Origin }), record.Share{Source: mark})
	}
	marks = append(marks, u.marksOfPins()...)
	// To redo an undone row is to write it again, for which a crowded one is too large.
	return &record.Restoration{Shares: marks, Scope: record.Scope{Undoes: !u.crowded}}
}

// again returns the mark that undid a row, as it is written again. It names the undo, which a redo may have answered meanwhile.
func (u undoing) again(mark record.Source) record.Source {
	if mark.Mark, mark.Rows = record.MarkWithdrawn, (record.Rows{mark.Undoer()}); u.after.hasRow(mark.Origin) {
		mark.Rows = record.Rows{} // to undo a redo is a new undoing
	}
	return mark
}

// marksOfPins returns a mark for each commit that has pinned another member's imported row. That member's next import
// won't remove the row, and the mark of a row that lies idle is in no conflict.
func (u undoing) marksOfPins() (marks []record.Share) {
	for _, s := range u.now.shares {
		if u.pin && s.Pinned && s.Stamp == record.Import {
			marks = append(marks, record.Share{Source: record.Source{Origin: s.Kin().Commit, Mark: record.MarkDeleted, Pinned: true}})
		}
	}
	return marks
}

// restoring brings back the marks from before, and the given fields.
func (u undoing) restoring(fields, since names) *record.Restoration {
	fields = fields.withWholePosition()
	r := &record.Restoration{Names: fields.where(isField), Stamps: fields.has(stampField)}
	r.Besides = u.trace(fields)
	for _, s := range u.before.sharesOf(func(c cell) bool { return c.isMark() || fields.has(c.field) }) {
		s.Pinned = s.Pinned || u.pin
		r.Shares = append(r.Shares, record.Share{Source: s.Answer(u.answered(s.Origin, since)), Fields: s.Fields})
	}
	r.Shares = slices.Concat(r.Shares, u.removals(r.Names), u.undoneSince(r.Shares))
	r.Shares = append(r.Shares, u.before.sparesOf(func(c cell) bool { return fields.has(c.field) })...)
	if len(u.now.spares) > 0 {
		spared := disagreeing(alone(u.after.spares...), alone(u.now.spares...))
		r.Shares = append(r.Shares, u.waiting(fields.where(spared.has), record.ScopeOf(u.origin))...)
	}
	return r
}

// answered returns nulls for those of the fields written since which a row that comes back is not to contest: all that it doesn't now.
func (u undoing) answered(row record.Dot, since names) []byte {
	return since.where(func(name record.Name) bool {
		return isField(name) && !slices.ContainsFunc(u.now.cellsOf(name), func(c cell) bool { return c.removal && c.origin == row })
	}).list()
}

// undoneSince returns the marks by which others have taken back the rows among some shares, while the target had replaced them.
func (u undoing) undoneSince(restored []record.Share) (marks []record.Share) {
	rows := map[record.Dot]bool{}
	for _, s := range restored {
		rows[s.Origin] = rows[s.Origin] || s.Stamp != 0
	}
	takesBack := func(s record.Source) bool { return rows[s.Origin] && s.Mark.Stands() && s.Mark != record.MarkLive }
	u.after.stored.Sources(func(s record.Source) { rows[s.Origin] = rows[s.Origin] && !takesBack(s) })
	u.now.stored.Sources(func(s record.Source) {
		if takesBack(s) {
			marks = append(marks, record.Share{Source: record.Source{Origin: s.Origin, Mark: s.Mark, Pinned: s.Pinned}})
		}
	})
	return marks
}

// removals returns nulls for those of some fields that the record lacked before, so that a concurrent value is a conflict.
// They have the origin of its row, and so go when an import replaces that, unless they are pinned.
// Those of a stamp that comes back won't do: an edit that answers them also answers those of a concurrent revert.
func (u undoing) removals(fields names) []record.Share {
	row := record.Source{Origin: u.origin}
	for i, s := range u.before.shares {
		if s.Stamp != 0 && !u.before.stamps.Displaces(s.Source) || i == 0 {
			row = s.Source
		}
	}
	fields = fields.where(func(name record.Name) bool { return len(u.before.cellsOf(name)) == 0 })
	if len(fields) == 0 {
		return nil
	}
	nulls := removal(row.Origin, fields)
	nulls.Pinned = u.pin
	return []record.Share{nulls}
}

// stillShows reports whether the target changed a field's values, and they are not back as they were.
func (u undoing) stillShows(name record.Name) bool {
	return isField(name) && !u.isAsBefore(u.after, name) && !u.isAsBefore(u.now, name)
}

// isAsBefore compares what is shown too, as a conflict may have the same values, and show another.
func (u undoing) isAsBefore(s state, name record.Name) bool {
	return looksAlike(u.before, s, name) && u.before.stored.Lookup(name).Equal(s.stored.Lookup(name))
}

// leaveWhole writes nothing, and says what keeps the record from being as it was. One that is as it was already,
// as when a revert is given again, is not listed.
func (u undoing) leaveWhole(changed, since names) outcome {
	was, left := u.before.live(), names{markField}
	switch {
	case !was && !u.now.live(), len(disagreeing(u.before.unwithdrawn(), u.now.unwithdrawn())) == 0:
		return outcome{}
	case !u.now.live() || !u.after.live() || since.has(markField):
	case !was:
		if written := since.where(isField); len(written) > 0 {
			left = written
		}
	case changed.has(crowdField):
		left = unite(u.changedInSummary(), names{crowdField})
	default:
		left = changed.where(u.stillShows)
		if changed.has(markField) && !looksAlike(u.before, u.now, markField) {
			left = append(left, markField)
		}
		return outcome{listed: len(left) > 0, left: left}
	}
	return outcome{listed: true, left: left}
}

// changedInSummary returns the fields that a crowded record shows differently before and after.
func (u undoing) changedInSummary() names {
	shown := func(s state) (only state) {
		for it := record.Iterate(s.stored.AppendShown(nil)); it.Next(); {
			only.cells = append(only.cells, cell{field: it.Name, value: it.Value})
		}
		return only
	}
	return disagreeing(shown(u.before), shown(u.after))
}
