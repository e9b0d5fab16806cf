package record

import "slices"

// An undo can't know what others are doing meanwhile. So it leaves values in the record that count only if it turns out
// to need them. Until then their sources are idle: they are not shown, are in no conflict and hide nothing.

// idleness is what must be known of all of a record's sources to say which are idle. Its maps are nil unless some may be.
type idleness struct {
	rivals
	ranks

	// These are of the sources that are not undone, and not idle behind a rival.
	stamped, live, hidden bool
	held                  map[RowName]bool // what their live marks name

	present  map[RowName]bool // the rows
	known    map[RowName]bool // those, and what they answer for
	counting map[RowName]bool // the rows that count, and what they answer for
	redone   map[Dot]bool     // the origins of those that name anything
	rows     map[Dot]bool     // the origins of the undone stamps that are idle
	owning   map[Dot]bool     // the undone rows whose values go with them, whatever the other rows do
	// Any other undone value is idle if some row may be its own, and no undone row counts.
	rowIdles, rowCounts bool

	edited      map[RowName][]byte // for each row that yields, nulls for the fields that its edits have
	uncontested bool               // a row counts by its name, and no mark says that it was undone
}

// mayIdle reports whether a source, or some of it or of another, may count for nothing.
func (s *Source) mayIdle() bool {
	return s.Undone || s.Behind != Dot{} || s.Part > 0 && s.Rows.Any() && (s.Stamp != 0 || s.Mark > MarkLive && s.Mark.Stands() || s.Yields())
}

// Idle reports whether a source counts for nothing. An undone row counts only if no row stands, and an edit names it.
func (d *idleness) Idle(s *Source) bool {
	switch {
	case d.waits(s):
		return true
	case !s.Undone, !d.stamped && !d.live:
		return false
	case s.Stamp != 0:
		return d.stamped || !d.holds(s) && !d.picks(s)
	case slices.ContainsFunc(s.Rows.List(), func(name RowName) bool { return d.known[name] }): // it goes with its row
		return !slices.ContainsFunc(s.Rows.List(), d.counts)
	case d.stamped:
		return !d.redone[s.Origin]
	case d.owning[s.Origin]:
		return !d.counting[RowNameOf(s.Origin)]
	}
	return d.rowIdles && !d.rowCounts
}

// holds reports whether a live mark names a row, or one that is gone and that this answers for.
func (d *idleness) holds(row *Source) bool {
	return d.held[RowNameOf(row.Origin)] ||
		slices.ContainsFunc(row.Rows.List(), func(name RowName) bool { return d.held[name] && !d.present[name] })
}

// counts reports whether a name is that of a row that counts, or of one that such a row answers for.
func (d *idleness) counts(name RowName) bool { return d.counting[name] }

// HasStandingRow reports whether the record has a stamp that is not undone.
func (d *idleness) HasStandingRow() bool { return d.stamped }

// note takes a source, once the rivals are known.
func (d *idleness) note(s *Source) {
	if s.Undone || d.waits(s) {
		return
	}
	d.stamped, d.live, d.hidden = d.stamped || s.Stamp != 0, d.live || s.Mark == MarkLive, d.hidden || len(s.Hiders) > 0
	if d.held == nil {
		return
	}
	if d.ranks.note(s); s.Mark == MarkLive {
		for _, name := range s.Rows.List() {
			d.held[name] = true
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
	st = &Stamps{idleness: idleness{
		rivals: findRivals(pass), ranks: ranks{firstHiders: map[Writer]uint64{}, deletes: map[Dot]bool{}},
		held: map[RowName]bool{}, present: map[RowName]bool{}, known: map[RowName]bool{},
		counting: map[RowName]bool{}, edited: map[RowName][]byte{},
		redone: map[Dot]bool{}, rows: map[Dot]bool{}, owning: map[Dot]bool{},
	}}
	if st.findHeld(pass) {
		st.findBest(func(f func(*Source)) {
			pass(func(s Share) {
				if s.Undone && s.Stamp != 0 && !st.waits(&s.Source) {
					f(&s.Source)
				}
			})
		})
	}
	st.findCounting(pass)
	st.findEdited(pass)
	st.findStamps(pass)
	return st, err
}

// findHeld reports whether some live mark names no row that the record has, so that the ranks must find one.
func (d *idleness) findHeld(pass func(func(Share))) (unnamed bool) {
	standIns := map[RowName]bool{} // for the row of a record that has no stamp
	pass(func(s Share) {
		if d.note(&s.Source); s.Stamp != 0 {
			d.present[RowNameOf(s.Origin)], d.known[RowNameOf(s.Origin)] = true, true
			for _, name := range s.Rows.List() {
				d.known[name] = true
			}
		} else if len(s.Fields) > 0 && s.Mark != MarkDisplaced {
			standIns[RowNameOf(s.Origin)] = true
		}
	})
	isFound := func(name RowName) bool { return d.known[name] || standIns[name] }
	pass(func(s Share) {
		unnamed = unnamed || s.Mark == MarkLive && !s.Undone && !d.waits(&s.Source) && !slices.ContainsFunc(s.Rows.List(), isFound)
	})
	return unnamed
}

// findCounting judges the rows.
func (d *idleness) findCounting(pass func(func(Share))) {
	named := map[Dot]bool{} // the idle rows that count only by name, as hiders have them
	pass(func(s Share) {
		if s.Stamp == 0 {
			d.rowCounts = d.rowCounts || s.Undone && d.held[RowNameOf(s.Origin)] // of a record that has no stamp
			return
		}
		if s.Undone && (s.Named || s.Rows.Any() || len(d.held) > 0) {
			d.owning[s.Origin] = true
		}
		if !d.Idle(&s.Source) {
			d.rowCounts, d.redone[s.Origin] = d.rowCounts || s.Undone, d.redone[s.Origin] || s.Rows.Any()
			d.uncontested = d.uncontested || s.Undone && d.holds(&s.Source)
			d.counting[RowNameOf(s.Origin)] = true
			for _, name := range s.Rows.List() {
				d.counting[name] = d.counting[name] || !d.present[name]
			}
		} else if s.Undone {
			if d.rows[s.Origin], d.rowIdles = true, d.rowIdles || !s.Named; s.Named {
				named[Dot{Writer: s.Origin.Writer, Seq: s.Origin.Seq}] = true
			}
		}
	})
	if len(named) > 0 { // such a row leaves no trace
		d.hidden = false
		for w, seq := range d.firstHiders {
			d.hidden = d.hidden || !named[Dot{Writer: w, Seq: seq}]
		}
	}
}

// findEdited collects the fields that rows yield. One that would yield more than MaxAnswered bytes of names yields none.
func (d *idleness) findEdited(pass func(func(Share))) {
	pass(func(s Share) {
		if s.Yields() {
			d.edited[RowNameOf(s.Origin)] = nil
		}
	})
	if len(d.edited) == 0 {
		return
	}
	pass(func(s Share) {
		if s.Stamp != 0 || s.Yields() || d.Idle(&s.Source) {
			return
		}
		for _, name := range s.Rows.List() {
			if fields, yields := d.edited[name]; yields {
				if d.edited[name] = overlay(fields, appendNulls(nil, s.Fields)); len(d.edited[name]) > MaxAnswered {
					delete(d.edited, name)
				}
			}
		}
	})
}

// findStamps takes those that count.
func (st *Stamps) findStamps(pass func(func(Share))) {
	pass(func(s Share) {
		if s.Stamp != 0 && !st.Idle(&s.Source) {
			s.Source = s.Answer(st.yielded(&s.Source))
			st.add(&s.Source)
		}
	})
	if st.uncontested {
		pass(func(s Share) { st.uncontested = st.uncontested && (st.Idle(&s.Source) || !st.contests(&s.Source)) })
	}
}

// yielded returns nulls for the fields in which a source gives way to the edits of its row.
func (d *idleness) yielded(s *Source) []byte {
	if len(d.edited) == 0 || !s.Yields() {
		return nil
	}
	return d.edited[RowNameOf(s.Origin)]
}

// Unyielded returns a share less the fields in which it gives way to the edits of its row.
func (st *Stamps) Unyielded(s Share) Share {
	if fields := st.yielded(&s.Source); fields != nil {
		s.Source, s.Fields = s.Answer(fields), Without(s.Fields, fields)
	}
	return s
}

// Active returns what counts of a share, and whether that is anything. A mark doesn't, if it only took back another row.
func (st *Stamps) Active(s Share, live bool) (_ Share, ok bool) {
	if live && s.Mark != MarkLive && !st.Deletes(&s.Source) {
		s.Source = s.Unmark()
	}
	s = st.Unyielded(s)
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
	if !slices.ContainsFunc(t.sources, func(s source) bool { return s.idle || s.Yields() }) {
		return t
	}
	isIdle := func(c cell) bool { return t.sources[c.source].idle || c.yielded }
	left := table{slices.Clone(t.sources), slices.DeleteFunc(slices.Clone(t.cells), isIdle)}
	for i := range left.sources {
		if left.sources[i].idle {
			left.sources[i].clear()
		}
	}
	return left
}
