package editmodel

import "slices"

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
	u := f.undoing(target, func(s Set) Record { return f.Root(s)[id] })
	u.MayWithdraw = e.Op == Import && len(e.listed) == 0 && !target.Old && target.Member == f.Member &&
		!slices.ContainsFunc(f.Commits(f.Head), func(c *Commit) bool {
			later, edits := c.Edits[id]
			return edits && later.Op != Seen && c.Past.Has(target) && (later.Scope == nil || slices.Contains(later.Scope, target.Original))
		})
	return u
}

// TellsLedgerOf reports whether a revert of a target writes a Seen for each record that has nothing to undo.
func (f Folder) TellsLedgerOf(target *Commit) bool { return !target.Old && target.inLedgerOf(f.Member) }

// PlanUndoOfRow is PlanUndo for a pending row whose record is not aboard. It reads and writes only the row.
func (f Folder) PlanUndoOfRow(id string, target *Commit) Edit {
	row := func(s Set) Record { return f.Without(s, f.Settled, id) }
	e := f.undoing(target, row).Edit
	if e.Scope == nil {
		for _, v := range row(f.Head) {
			e.Scope = append(e.Scope, v.origin)
		}
	}
	return e
}

func (f Folder) undoing(target *Commit, at func(Set) Record) Undoing {
	before, after, now := at(target.Past), at(target.Version()), at(f.Head)
	return states{before.counting(), after.counting(), now.counting(), [3]Record{before, after, now}, target.Original, f.pins(target), f.Head}.undo()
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
