package revert

import (
	"fmt"
	"maps"

	"tidewater/internal/model/record"
)

// An undo writes as little as it can, so that concurrent edits stay out of conflict. Among several rows that can miss.
// So what it would write is tried out: a record that is as the target left it must become as it was before. If it
// wouldn't, that earlier record is written again whole. See journal/laws-of-undoing.md.

// rewriting returns what is to be written in place of r, which may be nil. It returns nil if r will do.
func (u undoing) rewriting(r *record.Restoration) *record.Restoration {
	if u.crowded || len(u.before.stored) == 0 || !u.before.isTangled() && !u.now.isTangled() {
		return nil
	}
	want := u.before.looks()
	leadsBack := func(r *record.Restoration) bool { return maps.Equal(u.now.after(r).looks(), want) }
	if !u.isAsLeft() || r == nil && maps.Equal(u.now.looks(), want) || r != nil && leadsBack(r) {
		return nil
	}
	if whole := u.whole(); leadsBack(whole) {
		return whole
	}
	return nil
}

// isAsLeft reports whether nothing has happened to the record since the target, nor to what that had replaced.
func (u undoing) isAsLeft() bool {
	return len(u.writtenSince()) == 0 && len(u.undoneSince(u.before.shares)) == 0 &&
		len(disagreeing(alone(u.after.spares...), alone(u.now.spares...))) == 0 && maps.Equal(u.now.looks(), u.after.looks())
}

// isTangled reports whether a record has a conflict, a value that waits, or a deleted row beside an undone one. No other is worth the
// trial, which takes longer than the undo.
func (s state) isTangled() bool {
	return len(s.spares) > 0 || s.stored.HasConflict() || s.hasUndone && !s.live() && !s.blank()
}

// whole returns the restoration of all that the record had before. The rows that it has got since stay, undone.
func (u undoing) whole() *record.Restoration {
	r := &record.Restoration{Stamps: true}
	r.Shares, _ = u.before.stored.Shares()
	had := map[record.Dot]bool{}
	for i, s := range r.Shares {
		if had[s.Origin], r.Shares[i].Pinned = true, s.Pinned || u.pin; s.Mark == record.MarkWithdrawn && s.Part > 0 {
			r.Shares[i].Rows = record.Rows{s.Undoer()}
		} else if s.Mark == record.MarkLive {
			r.Scope.Rows = r.Scope.Rows.With(s.Rows.List()...)
		}
	}
	shown := u.before.stored.Rows()
	r.Scope.Rows = r.Scope.Rows.With(shown.List()...)
	now, _ := u.now.stored.Shares()
	for _, s := range now {
		for it := record.Iterate(s.Fields); it.Next(); {
			r.Names = append(r.Names, it.Name)
		}
		if s.Stamp != 0 && !had[s.Origin] {
			s.Source, s.Behind, s.Undone = s.Unmark().Yielding(), record.Dot{}, true
			r.Besides = append(r.Besides, s)
		}
	}
	r.Names = unite(r.Names)
	return r
}

// looks returns all that a user can see of a record: what is shown, who wrote each value, and the sides of its conflicts.
func (s state) looks() map[string]bool {
	if !s.live() {
		return nil
	}
	all := map[string]bool{string(s.stored.AppendJSON(nil, nil)): true}
	for _, c := range s.cells {
		if isField(c.field) && !c.value.IsNull() {
			all[fmt.Sprint(c.field, c.value, c.origin)] = true
		}
	}
	for _, c := range s.stored.Conflicts() {
		for _, v := range c.Values {
			all[fmt.Sprintf("%q %s", c.Field, v.JSON)] = true
		}
	}
	return all
}
