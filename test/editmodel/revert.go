package editmodel

import (
	"maps"
	"slices"
)

// An Undoing is what a revert does with one record.
type Undoing struct {
	Edit Edit     // if the record is in reach. It has no op if nothing is written
	Left []string // the fields that keep some of the target's change from being undone
	// MayWithdraw says that the edit can be taken back without reading the record.
	MayWithdraw bool
}

// PlanUndo decides on one record of a revert.
func (f Folder) PlanUndo(id string, target *Commit) Undoing {
	e := target.Edits[id]
	if e.Op == Seen && target.Original.Member == f.Member {
		return Undoing{Edit: Edit{Op: Seen}}
	} else if e.Op == Seen {
		return Undoing{}
	}
	before, after, now := f.Root(target.Past)[id], f.Root(target.Version())[id], f.Root(f.Head)[id]
	u := undo(before, after, now, target.Original, f.pins(target))
	u.MayWithdraw = e.Op == Import && len(e.listed) == 0 && !target.Old && target.Member == f.Member &&
		!slices.ContainsFunc(f.Commits(f.Head), func(c *Commit) bool {
			later, edits := c.Edits[id]
			return edits && later.Op != Seen && c.Past.Has(target)
		})
	return u
}

// pins reports whether a target may be another member's. A copy says whose its original was only if it is in a
// ledger, but a copy of a plain edit counts as its maker's.
func (f Folder) pins(target *Commit) bool {
	isPlain := target.Kind == ByEdit && !target.Old
	return target.Member != f.Member || target != target.Original && !isPlain && !target.inLedgerOf(f.Member)
}

func (c *Commit) inLedgerOf(member string) bool {
	undoesOwn := c.Kind == ByRevert && c.Target.Member == member && (c.Target.Old || c.Target.inLedgerOf(member))
	return c.isOwnOf(member) && (c.Kind == ByImport || undoesOwn)
}

// An identity is what two states must share of a value, to agree in it.
type identity struct {
	origin    *Commit
	value     string
	displaced bool
}

func (r Record) identities(field string) map[identity]bool {
	all := map[identity]bool{}
	for _, v := range r.cellsOf(field) {
		if field == Mark && v.value == Live { // all live marks are alike
			v.origin = nil
		}
		all[identity{v.origin, v.value, r.displaces(v)}] = true
	}
	return all
}

func disagreeing(a, b Record) []string {
	return where(distinct(a.fields(), b.fields()), func(field string) bool {
		return !maps.Equal(a.identities(field), b.identities(field))
	})
}

// writtenSince returns the fields in which a record is not as the target left it. An old put has no stamp, and leaves
// no trace of a field that it removes. If no value that the target left remains, there may have been such a put.
func writtenSince(before, after, now Record) []string {
	since := disagreeing(after, now)
	remains := slices.ContainsFunc(after, func(v cell) bool {
		return isField(v.field) && now.identities(v.field)[identity{v.origin, v.value, after.displaces(v)}]
	})
	if len(since) == 0 || len(now.cellsOf(stamp)) > 0 || remains {
		return since
	}
	removed := func(field string) bool { return isField(field) && len(after.cellsOf(field)) == 0 }
	return distinct(since, where(disagreeing(before, after), removed))
}

func undo(before, after, now Record, origin *Commit, pin bool) Undoing {
	since := writtenSince(before, after, now)
	if slices.Contains(since, Mark) || slices.Contains(since, stamp) || len(since) > 0 && before.live() != after.live() {
		return Undoing{Left: since}
	}
	u := Undoing{Edit: Edit{Op: Restore, restored: map[string][]cell{}}}
	if !slices.ContainsFunc(before, func(v cell) bool { return v.field != Mark || v.value != withdrawn }) {
		// The values stay, so that a concurrent edit finds a whole record.
		u.Edit.restored[Mark] = []cell{{field: Mark, value: Deleted, origin: origin, pinned: pin}}
		return u
	}
	changed := disagreeing(before, after)
	u.Left = where(changed, func(field string) bool { return slices.Contains(since, field) })
	if len(u.Left) == len(changed) { // a mark alone would only contest a concurrent delete
		return Undoing{Left: u.Left}
	}
	for _, field := range distinct(changed, []string{Mark}) {
		if !slices.Contains(u.Left, field) {
			u.Edit.restored[field] = before.cellsOf(field)
		}
	}
	for _, cells := range u.Edit.restored {
		for i, v := range cells {
			cells[i].pinned = v.pinned || pin || v.field == Mark && v.value == Live
		}
	}
	return u
}
