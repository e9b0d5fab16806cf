package record

import "slices"

// An undo can't know what others are doing meanwhile. So it leaves values in the record that count only if it turns out
// to need them. Until then their sources are idle: they are not shown, are in no conflict and hide nothing.

// idleness is what must be known of all of a record's sources to say which are idle.
type idleness struct {
	rivals

	// These are of the sources that are not undone, and not idle behind a rival.
	stamped, live, hidden bool
	firstHiders           map[Writer]uint64 // nil unless some source may be idle
	deletes               map[Dot]bool      // the origins of their marks that aren't live; nil likewise

	best      int          // the highest rank of an undone row
	ranking   imports      // the rows that have it
	rows      map[Dot]bool // the origins of the undone stamps that are idle
	rowCounts bool         // and whether there is another
}

func (s *Source) mayIdle() bool { return s.Undone || s.Behind != Dot{} }

// Idle reports whether a source counts for nothing. An undone row counts only for an edit that has no other record.
func (d *idleness) Idle(s *Source) bool {
	switch {
	case d.waits(s), s.Undone && d.stamped:
		return true
	case !s.Undone || !d.live:
		return false
	case s.Stamp == 0: // it goes with its row
		return len(d.rows) > 0 && !d.rowCounts
	}
	return !d.mayCount(s) || d.ranking.hide(s.Hiders)
}

// rank says how likely an undone row is to be the one that was edited. It is 0 if the row can't be.
func (d *idleness) rank(s *Source) int {
	if first, hides := d.firstHiders[s.Origin.Writer]; hides && first <= s.Origin.Seq || d.waits(s) { // a record of old commits has no stamp
		return 0
	}
	return 1 + int(bitIf(!s.Omits || len(s.Answered) > 0, 2)|bitIf(d.deletes[s.Origin], 1))
}

func (d *idleness) mayCount(s *Source) bool { return d.best > 0 && d.rank(s) == d.best }

// note takes a source, once the rivals are known.
func (d *idleness) note(s *Source) {
	if s.Undone || d.waits(s) {
		return
	}
	d.stamped, d.live, d.hidden = d.stamped || s.Stamp != 0, d.live || s.Mark == MarkLive, d.hidden || len(s.Hiders) > 0
	if d.deletes == nil {
		return
	} else if s.Mark.Stands() && s.Mark != MarkLive {
		d.deletes[s.Origin] = true
	}
	for w, seq := range s.Hiders.All() {
		if first, ok := d.firstHiders[w]; !ok || seq < first {
			d.firstHiders[w] = seq
		}
	}
}

// Survey returns the stamps of a record. each passes on its shares, in any order. It is called again if some may be idle.
func Survey(each func(func(Share) error) error) (st *Stamps, err error) {
	pass := func(f func(Share)) {
		if err == nil {
			err = each(func(s Share) error { f(s); return nil })
		}
	}
	st, mayIdle := new(Stamps), false
	pass(func(s Share) {
		st.note(&s.Source)
		st.add(&s.Source)
		mayIdle = mayIdle || s.mayIdle()
	})
	if !mayIdle {
		return st, err
	}
	st = &Stamps{idleness: idleness{rivals: findRivals(pass), firstHiders: map[Writer]uint64{}, deletes: map[Dot]bool{}, rows: map[Dot]bool{}}}
	pass(func(s Share) { st.note(&s.Source) })
	pass(func(s Share) {
		if s.Undone && s.Stamp != 0 {
			st.best = max(st.best, st.rank(&s.Source))
		}
	})
	pass(func(s Share) {
		if s.Undone && s.Stamp == Import && st.mayCount(&s.Source) {
			st.ranking.add(s.Origin)
		}
	})
	pass(func(s Share) {
		if s.Stamp != 0 && !st.Idle(&s.Source) {
			st.add(&s.Source)
			st.rowCounts = st.rowCounts || s.Undone
		} else if s.Stamp != 0 && s.Undone {
			st.rows[s.Origin] = true
		}
	})
	return st, err
}

// Active returns what counts of a share, and whether that is anything. A mark doesn't, if it only took back another row.
func (st *Stamps) Active(s Share, live bool) (_ Share, ok bool) {
	if live && s.Mark != MarkLive && !st.Deletes(&s.Source) {
		s.Source = s.Unmark()
	}
	return s, s.Holds() && !st.Idle(&s.Source)
}

// ActiveShares is Shares without what is idle or empty.
func (s State) ActiveShares() ([]Share, error) {
	shares, err := s.Shares()
	st, active := new(Stamps), shares[:0]
	if slices.ContainsFunc(shares, func(s Share) bool { return s.mayIdle() || s.Mark == MarkWithdrawn }) {
		st = StampsOf(shares)
	}
	for _, share := range shares {
		if share, ok := st.Active(share, s.Live()); ok {
			active = append(active, share)
		}
	}
	return active, err
}

// active returns a judged table with its idle sources emptied.
func (t table) active() table {
	if !slices.ContainsFunc(t.sources, func(s source) bool { return s.idle }) {
		return t
	}
	left := table{slices.Clone(t.sources), slices.DeleteFunc(slices.Clone(t.cells), func(c cell) bool { return t.sources[c.source].idle })}
	for i := range left.sources {
		if left.sources[i].idle {
			left.sources[i].clear()
		}
	}
	return left
}

// Keeping returns the edit that keeps a record which is an undone row and edits of it. It writes the values again, so
// that they count from then on, whatever else comes. For any other record ok is false, and a patch of no field will do.
func (s State) Keeping(id []byte) (_ Edit, ok bool) {
	if !s.HasConflict() {
		return Edit{}, false
	}
	shares, _ := s.ActiveShares() // a crowded record can't be written again
	for i := range shares {
		if ok, shares[i].Undone = ok || shares[i].Undone, false; shares[i].Mark != MarkLive {
			shares[i].Source = shares[i].Unmark()
		}
	}
	if !ok {
		return Edit{}, false
	}
	e, err := Restoration{Shares: shares}.WithCredits().Edit(id)
	return e, err == nil
}
