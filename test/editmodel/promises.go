package editmodel

import (
	"fmt"
	"maps"
	"slices"
)

// These checks go by who had seen which commit, and by what a user sees. They use no writers, stamps or hiders, so
// they would catch a mistake that the model shares with the product.

// writes reports whether a commit has any say in a field.
func (c *Commit) writes(id, field string) bool {
	e := c.Edits[id]
	_, set := e.Row[field]
	_, named := e.restored[field]
	return e.Op == Put || e.Op == Import || e.Op == Delete || e.Op != Seen && (set || named)
}

// contests reports whether a commit stands against a change of a field. A delete does only if the record comes or goes.
// An old commit does only in the fields that it has, as the others leave no trace.
func (c *Commit) contests(id, field string, comesOrGoes bool) bool {
	if c.Edits[id].Op == Delete {
		return comesOrGoes
	}
	_, set := c.Edits[id].Row[field]
	return c.writes(id, field) && (set || !c.Old)
}

// undone returns the originals that some commit of a set reverts.
func (h *History) undone(s Set) (targets Set) {
	for _, c := range h.Commits(s) {
		if c.Kind == ByRevert {
			targets = targets.With(c.Target)
		}
	}
	return targets
}

// CheckImport judges what import c made of one row.
func (h *History) CheckImport(c *Commit, id string, row Row, replace bool) error {
	was, is := h.Root(c.Past)[id], h.Root(c.Version())[id].View()
	wrote := c.writes(id, "")
	own := where(h.Commits(c.Past), func(d *Commit) bool {
		_, edits := d.Edits[id]
		return d.isOwnOf(c.Member) && (d.Kind == ByImport && edits || d.Kind == ByRevert && d.Target.Kind != ByEdit)
	})
	last := latest(own)
	isNext := !replace && len(last) == 1 && last[0].Kind == ByImport
	again := isNext && maps.Equal(last[0].Edits[id].Row, row)
	switch {
	case again && wrote:
		return fmt.Errorf("the same row again changed %s", id)
	case (wrote || replace || len(own) == 0 || isNext && !again) && !is.Shows(row), replace && len(is.Conflicts) > 0:
		return fmt.Errorf("after its import, %s is %v", id, is)
	case replace || !wrote:
		return nil
	}
	for _, v := range where(was.counting(), isValue) {
		v = h.asFirstHeld(v, id)
		// The revert of a row says nothing against another row with its id, but it does against a correction of that one.
		undoesAnother := was.any(func(s cell) bool { return s.undone && s.origin == v.origin }) &&
			(v.origin.Kind != ByImport || v.origin.Member != c.Member)
		undoesOwn := v.origin.Kind == ByRevert && v.origin.inLedgerOf(c.Member) && v.by.inLedgerOf(c.Member)
		isValue := isField(v.field) && !v.undone || v.field == Mark && v.value == Deleted && !undoesAnother && !undoesOwn
		isOperators := v.by.Kind == ByRevert && v.by.Original.Member != c.Member && v.by.Target.Member == c.Member
		if isValue && (v.origin.Kind != ByImport || v.origin.Member != c.Member || isOperators) && !is.Has(v.field, v.value) {
			return fmt.Errorf("the import hid the edit %s=%s of %s", v.field, v.value, id)
		}
	}
	for field := range row {
		if shown := was.View().Shown; shown != nil && shown[field] == "" && is.Conflicts[field] == nil && h.putRemoved(c.Past, id, field) {
			return fmt.Errorf("the import brought back field %s of %s, which a put had removed", field, id)
		}
	}
	return nil
}

// asFirstHeld returns a tombstone as it was before any reverts that found it there, and only wrote it again.
func (h *History) asFirstHeld(v cell, id string) cell {
	if v.field != Mark || v.value != Deleted || v.by.Kind != ByRevert || h.Root(v.by.Target.Past)[id].has(v) {
		return v
	}
	if found := where(h.Root(v.by.Past)[id], Record{v}.has); len(found) == 1 {
		return h.asFirstHeld(found[0], id)
	}
	return v
}

// putRemoved reports whether the one last word on a field is a put that stands.
func (h *History) putRemoved(s Set, id, field string) bool {
	last := latest(where(h.Commits(s), func(c *Commit) bool { return c.writes(id, field) }))
	return len(last) == 1 && last[0].Kind == ByEdit && !last[0].Old && last[0].Edits[id].Op == Put &&
		!h.undone(s).Has(last[0].Original)
}

// values returns those of a field that are shown or in a conflict, but for null.
func (v View) values(field string) []string {
	return where(distinct(v.Conflicts[field], []string{v.Shown[field]}), func(value string) bool { return value != "" })
}

// state returns what a user sees of one field.
func (v View) state(field string) string {
	if v.Shown == nil {
		return "no record"
	}
	return fmt.Sprint(v.Shown[field], v.values(field))
}

// CheckRevert judges what revert c made of one record. listed is the fields that it said it left, or nil.
func (h *History) CheckRevert(c, target *Commit, id string, listed []string) error {
	if c.Edits[id].Op == Withdraw {
		return h.checkWithdrawal(c, target, id)
	}
	view := func(s Set) View { return h.Root(s)[id].View() }
	before, after, was, is := view(target.Past), view(target.Version()), view(c.Past), view(c.Version())
	undone, comesOrGoes := h.undone(c.Past), (was.Shown == nil) != (is.Shown == nil)
	known := h.Originals(target.Version()) // a copy of one of those is no rival
	rivals := where(h.Commits(c.Past.Minus(target.Version())), func(d *Commit) bool {
		return d.Kind != ByRevert && !undone.Has(d.Original) && !known.Has(d.Original)
	})
	var kin Set
	for _, d := range where(h.Commits(c.Past), func(d *Commit) bool { return d.Original == target.Original }) {
		kin = kin.With(d)
	}
	if comesOrGoes && is.Shown == nil && !h.Without(c.Past, kin, id).live() {
		if before.Shown == nil {
			rivals = nil // they have left no record either, and only the target has kept theirs from being deleted
		}
		before = View{} // any record that the target found has been taken away since
	}
	for _, field := range where(distinct(h.Root(target.Past)[id].fields(), h.Root(c.Past)[id].fields()), isField) {
		changed := comesOrGoes || !slices.Equal(was.values(field), is.values(field)) // and not just which is hidden
		isBack := is.state(field) == before.state(field)
		standing := latest(where(rivals, func(d *Commit) bool { return d.writes(id, field) && d.Edits[id].Op != Delete }))
		standing = append(standing, where(rivals, func(d *Commit) bool { return d.Edits[id].Op == Delete })...)
		switch {
		case !comesOrGoes && h.takesOnlyOwn(c, target, id, field) && h.hasRivals(c, target, id):
			if !isBack && before.state(field) != after.state(field) && listed == nil {
				return fmt.Errorf("the revert left %s of %s to another commit, and didn't say so: it is %v", field, id, is)
			}
		case changed && slices.ContainsFunc(standing, func(d *Commit) bool { return d.contests(id, field, comesOrGoes) }):
			return fmt.Errorf("the revert undid another commit's %s of %s: it was %v, and is %v", field, id, was, is)
		case was.Shown == nil && listed != nil && is.Shown != nil && h.addsOnlyRedone(c, target, id, field):
		case changed && !isBack:
			return fmt.Errorf("the revert made %s %v, and it had been %v", id, is, before)
		case !isBack && before.state(field) != after.state(field) && listed == nil:
			return fmt.Errorf("the revert left %s of %s, and didn't say so: it had been %v, and is %v", field, id, before, is)
		}
	}
	return nil
}

// addsOnlyRedone reports whether revert c leaves a field all its values from before the target, and besides those
// only ones of a redo that the target had not seen. There must be such a redo.
func (h *History) addsOnlyRedone(c, target *Commit, id, field string) bool {
	var redone []string
	for _, d := range h.Commits(c.Past.Minus(target.Version())) {
		if d.Kind == ByRevert && d.Target.Kind == ByRevert {
			for _, v := range d.Edits[id].restored[field] {
				redone = append(redone, v.value)
			}
		}
	}
	before, is := h.Root(target.Past)[id].View().values(field), h.Root(c.Version())[id].View().values(field)
	return len(redone) > 0 && slices.Equal(distinct(is, before), distinct(is)) && slices.Equal(distinct(is, redone), distinct(before, redone))
}

// hasRivals reports whether revert c has seen an edit of a record that its target's root lacks.
func (h *History) hasRivals(c, target *Commit, id string) bool {
	return slices.ContainsFunc(h.Commits(c.Past.Minus(target.Version())), func(d *Commit) bool { return d.Edits[id].Op != "" && d.Edits[id].Op != Seen })
}

// takesOnlyOwn reports whether revert c takes from a field only values that its target brought, and brings only
// values that were there before the target, or before another commit that is undone.
func (h *History) takesOnlyOwn(c, target *Commit, id, field string) bool {
	at := func(s Set) Record {
		return where(h.Root(s)[id].counting().cellsOf(field), func(v cell) bool { return v.value != "" })
	}
	brought := at(c.Version()).lackedBy(at(c.Past)).lackedBy(at(target.Past))
	for _, d := range where(h.Commits(c.Past), func(d *Commit) bool { return h.undone(c.Past).Has(d.Original) }) {
		brought = brought.lackedBy(at(d.Past))
	}
	return len(brought) == 0 && len(at(c.Past).lackedBy(at(c.Version())).lackedBy(at(target.Version()).lackedBy(at(target.Past)))) == 0
}

// Without returns a record as it would be if some commits of a set had not edited it.
func (h *History) Without(s, blank Set, id string) (r Record) {
	for _, c := range h.Commits(s.Minus(blank)) {
		if _, ok := c.Edits[id]; ok {
			r = r.after(c, id, h.Commits(s.Minus(blank)))
		}
	}
	return r
}

func (h *History) checkWithdrawal(c, target *Commit, id string) error {
	if len(where(h.Commits(c.Past), func(d *Commit) bool { return d.Original == target.Original })) > 1 {
		return nil
	}
	want, is := h.Without(c.Past, Only(target), id).View(), h.Root(c.Version())[id].View()
	if want.String() != is.String() {
		return fmt.Errorf("the withdrawal left %s as %v, and without the import it would be %v", id, is, want)
	}
	return nil
}

// CheckNothingVanished judges what a peer shows of a record at a root. Every value that a commit wrote must be shown or
// in a conflict, unless a command that had seen it, or a copy of it, was entitled to take it away.
func (h *History) CheckNothingVanished(s Set, id string, shown View) error {
	commits := where(h.Commits(s), func(c *Commit) bool { return c.Edits[id].Op != "" && c.Edits[id].Op != Seen })
	for _, c := range commits {
		for field, value := range c.Edits[id].Row {
			if value != "" && !shown.Has(field, value) && !slices.ContainsFunc(commits, func(d *Commit) bool {
				return d.covers(c, id) && d.mayTake(c, id, field, shown.Shown != nil)
			}) {
				return fmt.Errorf("%s=%s of %s has vanished, which is %v", field, value, id, shown)
			}
		}
	}
	return nil
}

// mayTake reports whether a commit may take away a value of an earlier one.
func (c *Commit) mayTake(earlier *Commit, id, field string, exists bool) bool {
	switch e := c.Edits[id]; e.Op {
	case Import:
		if c.Kind == ByEdit { // a record is added again
			return slices.Contains(e.listed, earlier.Original.Dot.Writer)
		}
		return earlier.Kind == ByImport && c.Kind == ByImport && earlier.Original.Member == c.Original.Member
	case Delete:
		return !exists || e.Undoes && slices.Contains(e.Scope, earlier.Original)
	case Withdraw:
		return c.Target == earlier.Original
	case Restore:
		return !exists || c.writes(id, field) || e.Undoes && (e.Scope == nil || slices.Contains(e.Scope, earlier.Original))
	}
	return c.writes(id, field)
}

// CheckScope judges the scope of a patch or a delete of a record. It may spare only values that are not shown.
func (r Record) CheckScope(e Edit) error {
	r = r.active()
	for _, v := range r {
		if _, set := e.Row[v.field]; (set || e.Op == Delete && isField(v.field)) && !r.displaces(v) && !slices.Contains(e.Scope, v.origin) {
			return fmt.Errorf("the %s spares %s=%s", e.Op, v.field, v.value)
		}
	}
	return nil
}
