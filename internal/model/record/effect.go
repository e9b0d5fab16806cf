package record

import (
	"slices"

	"tidewater/internal/base/wire"
)

// An Effect is what an edit does to the values that its commit has seen.
type Effect struct {
	Op         Op
	Old, Exact bool
	OnlyHides  bool // see Commit.Hides
	Origin     Dot  // of the commit
	// Fields are those that the edit writes, or that a Restore names.
	Fields []byte
	Scope
	// Stamps is set if a Restore removes the stamps.
	Stamps bool
	// Listed are the writers whose unpinned values an Import removes, by their origins.
	Listed []Writer
	// Withdrawn is the origin whose unpinned values a Withdraw takes back.
	Withdrawn Dot
}

// EffectOf returns what e does in commit c.
func EffectOf(c Commit, e Edit) Effect {
	f := Effect{Op: e.Op, Old: c.Old, Exact: c.Exact, OnlyHides: c.Hides, Origin: c.Origin()}
	if c.Exact && e.Op.Whole() {
		e = e.WithWholePosition(nil)
	}
	var data []byte
	switch e.Op {
	case Put:
		f.Fields = e.Fields
	case Patch, Delete:
		f.Fields, f.Scope = cutScope(e.Fields)
	case Import:
		f.Fields, f.Listed = CutReplaced(e.Fields)
	case Restore:
		f.Fields, data = cutData(e.Fields)
		in := wire.NewReader(data)
		head := readRestoreHead(&in)
		if f.Stamps, f.Scope = head.stamps, head.scope; head.largest >= head.named {
			f.Fields = nil
		}
	case Withdraw:
		f.Withdrawn = e.Withdrawn()
	}
	return f
}

// LeavesDeletes reports whether the edit removes only live marks. A patch of no field is the choice to keep a record.
func (f *Effect) LeavesDeletes() bool { return f.Exact && f.Op == Patch && len(f.Fields) > 0 }

// NamesNoRow reports whether the edit may keep the record alive, and doesn't say with which rows.
func (f *Effect) NamesNoRow() bool { return f.Op != Delete && !f.Undoes && !f.Rows.Any() }

// A loss says which of a source's fields an edit removes.
type loss byte

const (
	losesNothing loss = iota
	losesNamed
	losesAll
)

// on changes a source that the commit has seen. It looks at no other, which is why roots converge.
func (f *Effect) on(s *Source) loss {
	switch {
	case !f.Has(s.Origin), f.Op == Withdraw && (s.Pinned || s.Origin != f.Withdrawn):
	case f.Op == Withdraw && f.Exact:
		*s = s.Unmark()
		s.Undone = true
	case f.Op == Put, f.Op == Withdraw,
		f.Op == Import && !s.Pinned && (slices.Contains(f.Listed, s.Origin.Writer) || f.Old && s.Origin.Writer == f.Origin.Writer):
		s.clear()
		return losesAll
	case f.Op == Import && f.Old:
		*s = s.Displace()
	case f.Op == Import:
		*s = s.Hide(f.Origin, f.OnlyHides)
	case f.Op == Patch, f.Op == Delete, f.Op == Restore:
		if s.Mark == MarkLive || !f.LeavesDeletes() {
			*s = s.Unmark()
		}
		if f.Hides {
			*s = s.Displace()
		}
		if s.Undone = s.Undone || f.Undoes; f.Stamps {
			*s = s.Unstamp()
		}
		s.Named = s.Named && !f.NamesNoRow()
		*s = s.Answer(f.replacedOf(s.Origin))
		return losesNamed
	}
	return losesNothing
}

// replacedOf returns those of the edit's fields that it doesn't spare in an origin.
func (f *Effect) replacedOf(origin Dot) []byte {
	if len(f.Spared) == 0 {
		return f.Fields
	}
	return appendIf(nil, f.Fields, func(name Name, _ Text) bool { return !f.Spares(origin, name) })
}

// On returns what the edit leaves of a share that its commit has seen.
func (f *Effect) On(s Share) Share {
	switch f.on(&s.Source) {
	case losesAll:
		return s.leaving(nil)
	case losesNamed:
		return s.leaving(appendNamed(nil, s.Fields, f.replacedOf(s.Origin), false))
	}
	return s
}

// set makes the zero s the one source that an edit writes, unless that is a Restore or a Seen.
func (s *Source) set(c *Commit, f *Effect) {
	s.Dot, s.Origin, s.Mark = c.Dot, c.Origin(), MarkLive
	switch {
	case f.Op == Patch:
		s.Rows = f.Rows
	case f.Op == Delete:
		s.Mark = MarkDeleted
	case f.Op == Withdraw:
		s.Origin, s.Mark = f.Withdrawn, MarkWithdrawn
	case f.Op.Whole() && !c.Old:
		s.Stamp, s.Omits, s.Named = f.Op, c.Exact, c.Hides && f.Op == Import
	}
	s.writtenBy(c)
}

// Written returns all that commit c writes with e. It may alias e.
func Written(c Commit, e Edit) []Share {
	switch e.Op {
	case Seen:
		return nil
	case Restore:
		return restored(c, e)
	}
	effect := EffectOf(c, e)
	share := Share{Fields: effect.Fields}
	share.set(&c, &effect)
	return []Share{share}
}
