package record

import "slices"

// These say what commands are to do with the rows that were taken back.

// SharesBesideRow is ActiveShares for a record that is about to get a new row, which removes some sources. The rows that were
// taken back count for nothing then. Nor do their marks, unless those outlast them.
func (s State) SharesBesideRow(removes func(Source) bool) ([]Share, error) {
	shares, err := s.ActiveShares()
	if s.Live() {
		return shares, err
	}
	staysIdle := map[Dot]bool{}
	s.Sources(func(src Source) {
		staysIdle[src.Origin] = staysIdle[src.Origin] || src.Undone && src.Stamp != 0 && !removes(src)
	})
	return slices.DeleteFunc(shares, func(s Share) bool { return s.Undone || s.Mark.Stands() && staysIdle[s.Origin] }), err
}

// Undoers returns the names of the commits that first wrote the record's marks that aren't live.
func (s State) Undoers() (names []RowName) {
	s.Sources(func(src Source) {
		if src.Mark.Stands() && src.Mark != MarkLive {
			names = append(names, src.Undoer())
		}
	})
	return names
}

// Keeping returns the edit that keeps a record which is an undone row and edits of it. It writes the row again, so
// that it counts from then on, whatever else comes. For any other record ok is false, and a patch of no field will do.
func (s State) Keeping(id []byte) (_ Edit, ok bool) {
	if !s.HasConflict() {
		return Edit{}, false
	}
	r := Restoration{Shares: []Share{{Source: Source{Mark: MarkLive}}}, Besides: s.Kept(s.Undoers()), Scope: Scope{Rows: s.Rows()}}
	e, err := r.WithCredits().Edit(id)
	return e, err == nil && len(r.Besides) > 0
}

// Kept returns the undone rows that count, as rows that stand and that answer for some undos. Their other values count with them.
func (s State) Kept(undoers []RowName) (rows []Share) {
	shares, _ := s.ActiveShares() // a crowded record can't be written again
	isRow := map[Dot]bool{}
	for _, share := range shares {
		isRow[share.Origin] = isRow[share.Origin] || share.Stamp != 0
	}
	for _, share := range shares {
		goesWithRow := share.Stamp == 0 && (isRow[share.Origin] || slices.ContainsFunc(shares, func(row Share) bool {
			return row.Stamp != 0 && share.Rows.Has(row.Origin)
		}))
		if !share.Undone || goesWithRow {
			continue
		}
		if share.Undone, share.Behind = false, (Dot{}); share.Stamp != 0 {
			share.Rows = share.Yielding().Rows.With(undoers...)
		}
		rows = append(rows, share)
	}
	return KeepingDisputed(rows, shares)
}

// KeepingDisputed returns some shares that are to be written again, given those that counted beside them. A value that an
// edit of its row had left in conflict must not yield to that edit now, so it gets a share of its own.
func KeepingDisputed(again, beside []Share) []Share {
	for i, s := range again {
		var edited []byte
		for _, edit := range beside {
			if s.Rows.Has(s.Origin) && edit.Stamp == 0 && edit.Origin != s.Origin && edit.Rows.Has(s.Origin) {
				edited = overlay(edited, appendNulls(nil, edit.Fields))
			}
		}
		if disputed := appendNamed(nil, s.Fields, edited, true); len(disputed) > 0 {
			again[i].Fields = Without(s.Fields, edited)
			s.Source, s.Fields = s.Unmark().Unstamp(), disputed
			s.Rows = Rows{}
			again = append(again, s)
		}
	}
	return again
}

// WithoutUndoingsOfOthers returns a state that was read without its base, less the marks by which reverts have undone
// rows that it lacks. Only those rows show whether such a mark is in conflict.
func (s State) WithoutUndoingsOfOthers() State {
	if !s.HasConflict() {
		return s
	}
	shares, err := s.Shares()
	if err != nil {
		return s
	}
	for i, mark := range shares {
		undoes := mark.Mark == MarkWithdrawn || mark.Mark == MarkDeleted && mark.Part != 0
		if undoes && !slices.ContainsFunc(shares, func(row Share) bool { return row.Stamp != 0 && row.Origin == mark.Origin }) {
			shares[i].Source = mark.Unmark()
		}
	}
	return union(nil, shares)
}
