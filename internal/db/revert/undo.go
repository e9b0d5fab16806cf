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
	pin bool
}

// An outcome is what a revert does with one record.
type outcome struct {
	restore *record.Restoration // nil if nothing is written
	listed  bool                // some of the target's change stays
	left    names               // where it stays, as far as that is known
}

// undo takes back the change from before to after, wherever the record is still as the target left it.
func (u undoing) undo() outcome {
	changed, since := disagreeing(u.before, u.after), u.writtenSince()
	switch {
	case since.has(markField) || since.has(stampField):
		return u.leaveWhole(changed, since)
	case len(since) > 0 && u.before.live() != u.after.live(): // to delete a record, or bring it back, touches every field
		return u.leaveWhole(changed, since)
	case u.before.blank():
		return outcome{restore: deletion(u.origin, u.pin)}
	case changed.has(crowdField):
		return u.leaveWhole(changed, since)
	}
	left := since.where(changed.has).where(u.stillShows)
	o := outcome{listed: len(left) > 0, left: left}
	if restored := changed.where(func(name record.Name) bool { return !since.has(name) }); len(restored) > 0 {
		o.restore = u.restoring(restored)
	}
	return o
}

// writtenSince returns the fields in which the record is not as the target left it.
func (u undoing) writtenSince() names {
	if len(u.now.cells) > 0 && len(u.now.cells) == len(u.after.cells) && &u.now.cells[0] == &u.after.cells[0] {
		return nil // they were read as one
	}
	since := disagreeing(u.after, u.now)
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

// deletion leaves the record's values under its tombstone, so that a concurrent edit finds a whole record.
// The mark has the target's origin, so that an import which replaces the target's rows removes it too.
func deletion(origin record.Dot, pin bool) *record.Restoration {
	mark := record.Source{Origin: origin, Mark: record.MarkDeleted, Pinned: pin}
	return &record.Restoration{Shares: []record.Share{{Source: mark}}}
}

// restoring brings back the marks from before, and the given fields.
func (u undoing) restoring(fields names) *record.Restoration {
	r := &record.Restoration{Names: fields.where(isField), Stamps: fields.has(stampField)}
	for _, share := range u.before.shares {
		share = share.Only(fields.has)
		if share.Pinned = share.Pinned || u.pin; !r.Stamps {
			share.Stamp = 0
		}
		r.Shares = append(r.Shares, share)
	}
	return r
}

// stillShows reports whether the target changed a field's values, and they are not back as they were.
func (u undoing) stillShows(name record.Name) bool {
	asBefore := func(s state) bool { // a conflict may have the same values, and show another
		return looksAlike(u.before, s, name) && u.before.stored.Lookup(name).Equal(s.stored.Lookup(name))
	}
	return isField(name) && !asBefore(u.after) && !asBefore(u.now)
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
