package editmodel

import (
	"maps"
	"slices"
)

// A Folder is what one peer's commands depend on.
type Folder struct {
	*History
	Member  string
	Head    Set
	Settled Set // of those
}

// View returns what the head shows of a record.
func (f Folder) View(id string) View { return f.Root(f.Head)[id].View() }

// latest returns the commits that none of the others has seen.
func latest(commits []*Commit) []*Commit {
	return where(commits, func(c *Commit) bool {
		return !slices.ContainsFunc(commits, func(d *Commit) bool { return d.Past.Has(c) })
	})
}

// A memory is what a member's imports, and its reverts of them, have done to one id.
type memory struct {
	last    []*Commit // the imports that are on or in doubt, and that no other such has seen
	doubt   bool
	known   bool     // there is an import that was not withdrawn
	writers []string // whose values the next import removes
}

func (f Folder) recall(id string) (m memory) {
	var imports []*Commit
	about, turnsOn := map[*Commit]*Commit{}, map[*Commit]bool{} // by original
	words := map[*Commit][]*Commit{}                            // for each import, it and the reverts that lead back to it
	for _, c := range f.Commits(f.Head) {
		switch _, edits := c.Edits[id]; {
		case !edits || !c.isOwnOf(f.Member):
			continue
		case c.Kind == ByImport:
			about[c.Original], turnsOn[c.Original], imports = c.Original, true, append(imports, c)
		case about[c.Target] != nil:
			about[c.Original], turnsOn[c.Original] = about[c.Target], !turnsOn[c.Target]
		default:
			continue
		}
		words[about[c.Original]] = append(words[about[c.Original]], c)
	}
	says := func(c *Commit, on bool) bool {
		return slices.ContainsFunc(latest(words[c.Original]), func(w *Commit) bool { return turnsOn[w.Original] == on })
	}
	m.last = latest(where(imports, func(c *Commit) bool { return says(c, true) }))
	balance := func(said []*Commit) int { // of redos over reverts
		originals := map[bool]Set{}
		for _, w := range said {
			if on := turnsOn[w.Original]; w.Kind != ByImport {
				originals[on] = originals[on].With(w.Original)
			}
		}
		return len(f.Commits(originals[true])) - len(f.Commits(originals[false]))
	}
	m.doubt = slices.ContainsFunc(m.last, func(c *Commit) bool {
		for earlier, said := range words {
			rewrites := func(w *Commit) bool { return w.Edits[id].Op != Seen && !c.Past.Has(w) }
			hadSeen := !slices.ContainsFunc(imports, func(i *Commit) bool { return i.Original == earlier && !c.Past.Has(i) })
			if c.Edits[id].Op == Seen && hadSeen && balance(where(said, rewrites)) != 0 {
				return true // the row that it saw may be gone
			}
		}
		return says(c, false) || balance(words[c.Original]) < 0
	})
	for _, c := range imports {
		stands := slices.ContainsFunc(latest(words[c.Original]), func(w *Commit) bool { return w.Edits[id].Op != Withdraw })
		if m.known = m.known || stands; stands && c.Edits[id].Op != Seen {
			m.writers = append(m.writers, c.Original.Dot.Writer)
		}
	}
	return m
}

// ImportOptions say how a file is imported.
type ImportOptions struct {
	Replace, Corrects bool
	Table             string
	MadeIDs           bool // the ids were made from the file's name, so another table may have got the same
}

// A RowPlan is what an import does with one row, if its record is in reach.
type RowPlan struct {
	Edit Edit // it has no op if the row is left out
	// Blind is the edit if the record is out of reach.
	Blind      Edit
	Unchanged  bool
	OtherTable bool // which refuses the file
	// Others says that another member has had a hand in the record, which may refuse the file. If Theirs is set too,
	// and the record is in reach, it must: the record exists, and a commit of theirs holds some of it.
	Others, Theirs bool
}

// PlanRow decides on one row of an import.
func (f Folder) PlanRow(id string, row Row, o ImportOptions) RowPlan {
	m, record, seen := f.recall(id), f.Root(f.Head)[id].active(), Edit{Op: Seen, Row: row}
	otherTable := o.MadeIDs && slices.ContainsFunc(m.last, func(c *Commit) bool { return c.Table != o.Table })
	differs := slices.ContainsFunc(m.last, func(c *Commit) bool { return !maps.Equal(c.Edits[id].Row, row) })
	if !o.Replace && len(m.last) > 0 && !m.doubt && !differs {
		if otherTable && o.Corrects { // the row becomes this table's
			return RowPlan{Edit: seen, Blind: seen, Unchanged: true}
		}
		return RowPlan{Unchanged: true}
	}
	write, view := Edit{Op: Import, Row: row, listed: m.writers}, record.View()
	if o.Replace {
		write = Edit{Op: Put, Row: row}
	}
	p := RowPlan{Edit: write, Blind: write, OtherTable: otherTable && !o.Replace && !o.Corrects}
	p.Unchanged = view.Shows(row) && !(o.Replace && len(view.Conflicts) > 0)
	agrees := slices.ContainsFunc(record, func(v cell) bool { return v.pinned || !slices.Contains(m.writers, v.origin.Dot.Writer) })
	if p.Unchanged && agrees { // it leaves a trace, which outlasts a revert of what it agrees with
		p.Edit = Edit{Op: Import, Row: row, listed: m.writers}
	} else if p.Unchanged && !slices.ContainsFunc(f.Root(f.Head)[id], func(v cell) bool { return !f.Settled.Has(v.by) }) {
		p.Edit = seen
	}
	for _, v := range record {
		isUndone := !record.live() && record.any(func(s cell) bool { return s.undone && s.origin == v.origin && (v.undone || s.field == stamp) })
		if !p.Unchanged && !o.Replace && !m.known && !isUndone && (v.field != Mark || v.value != withdrawn) {
			p.Others = p.Others || v.by.Member != f.Member || v.origin.Member != f.Member
			p.Theirs = p.Theirs || v.by.Member != f.Member && record.live()
		}
	}
	return p
}

// PlanRewrite returns the edit of a row that is written though it is unchanged, as a restored folder may be told to at sea.
func (f Folder) PlanRewrite(id string, row Row) Edit {
	return Edit{Op: Import, Row: row, listed: f.recall(id).writers}
}

// Overwrites counts the fields in which some rows may replace or remove a value that their member has imported.
func (f Folder) Overwrites(rows map[string]Row) int {
	fields := map[[2]string]bool{}
	for _, c := range f.Commits(f.Head) {
		for id, row := range rows {
			for field, value := range c.Edits[id].Row {
				if c.Kind == ByImport && c.isOwnOf(f.Member) && row[field] != value {
					fields[[2]string{id, field}] = true
				}
			}
		}
	}
	return len(fields)
}

// LacksOwn reports whether another head has an import or a revert of this member's that this one lacks.
func (f Folder) LacksOwn(other Set) bool {
	return slices.ContainsFunc(f.Commits(other.Minus(f.Head)), func(c *Commit) bool { return c.Member == f.Member && c.Kind != ByEdit })
}

// PlanAdd returns the edits that may add one record by hand, and whether its id is free. A deleted record needs a put,
// as an import would contest the delete. Either will do for a row that was only withdrawn.
func (f Folder) PlanAdd(id string, row Row) (edits []Edit, isFree bool) {
	record := f.Root(f.Head)[id]
	if !slices.ContainsFunc(record.cellsOf(Mark), func(v cell) bool { return v.value == Deleted }) {
		edits = append(edits, Edit{Op: Import, Row: row})
	}
	if len(record) > 0 {
		edits = append(edits, Edit{Op: Put, Row: row})
	}
	return edits, !record.live()
}

// Replacing returns the import of a record that is added at sea. It may list only the writers of deletes that have a scope.
func (f Folder) Replacing(id string, e Edit, writers []string) (_ Edit, ok bool) {
	e.listed = where(writers, func(w string) bool {
		return slices.ContainsFunc(f.Commits(f.Head.Minus(f.Settled)), func(c *Commit) bool {
			return c.Dot.Writer == w && c.Edits[id].Op == Delete && c.Edits[id].Scope != nil
		})
	})
	return e, len(e.listed) == len(writers)
}
