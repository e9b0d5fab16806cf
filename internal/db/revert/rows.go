package revert

import (
	"slices"

	"tidewater/internal/model/record"
)

// An edit that the revert has not seen may name any row that the record has had. So a revert loses none: it leaves
// the idle rows alone, writes again those that its target had removed, and has a row answer for one whose place it takes.
// test/rowmodel states this a second time.

// keepRows completes a restoration so.
func (u undoing) keepRows(r *record.Restoration) {
	if slices.ContainsFunc(r.Shares, func(s record.Share) bool { return s.Mark == record.MarkLive }) {
		r.Scope.Rows = u.rowsLeft(r)
	}
	if u.before.live() && !u.after.live() && u.now.live() && u.now.hasUndone {
		r.Besides = append(r.Besides, u.redoneInPlace(r)...)
	}
	if !r.Stamps && len(u.now.idle) == 0 && !u.before.hasUndone {
		return
	}
	u.markRewritten(r)
	u.spareIdle(r)
	heirless := u.bequeath(r)
	if u.before.live() { // it is a record without them
		heirless = nil
	}
	if u.before.hasUndone {
		u.shelve(r, heirless)
	}
}

// rowsLeft returns the rows that the revert's live mark is to name.
func (u undoing) rowsLeft(r *record.Restoration) record.Rows {
	if !u.now.live() || len(u.writtenSince()) == 0 {
		return u.before.stored.Rows()
	}
	rows := u.now.stored.Rows()
	for _, c := range u.added(stampField) {
		if r.Stamps || r.Scope.Undoes {
			rows = rows.Without(c.origin)
		}
	}
	for _, s := range r.Shares {
		if s.Stamp != 0 && s.Behind == (record.Dot{}) {
			rows = rows.With(record.RowNameOf(s.Origin))
		}
	}
	if !rows.Any() {
		return u.before.stored.Rows()
	}
	return rows
}

// redoneInPlace returns the rows that an edit has kept alive, written again, if the revert takes away all that had undone them.
func (u undoing) redoneInPlace(r *record.Restoration) []record.Share {
	next := u.now.after(r)
	if slices.ContainsFunc(next.cellsOf(markField), func(c cell) bool { return !c.isLiveMark() }) {
		return nil
	}
	return next.stored.Kept(u.now.stored.Undoers())
}

// markRewritten has the undone rows that come back yield to their edits. One that is redone answers for the undos that it ends.
func (u undoing) markRewritten(r *record.Restoration) {
	redone, revived, answered := map[record.Dot]bool{}, map[record.Dot]bool{}, map[record.Dot]record.Rows{}
	for _, s := range u.now.idle {
		if s.Stamp != 0 && !u.now.hasRow(s.Origin) {
			redone[s.Origin], answered[s.Origin] = true, answered[s.Origin].With(s.Rows.List()...)
		}
	}
	for _, s := range r.Shares {
		revived[s.Origin] = revived[s.Origin] || s.Stamp != 0 && s.Undone
	}
	for i, s := range r.Shares {
		if hasValues(s) && (redone[s.Origin] || revived[s.Origin]) {
			r.Shares[i].Source = s.Yielding()
		}
		if s.Stamp != 0 && !s.Undone && redone[s.Origin] {
			earlier := answered[s.Origin]
			r.Shares[i].Rows = r.Shares[i].Rows.With(u.now.stored.Undoers()...).With(earlier.List()...)
		}
	}
	r.Shares = record.KeepingDisputed(r.Shares, u.before.shares)
}

// spareIdle takes out of the scope what counts for nothing now, and drops the marks that would only repeat some of that.
func (u undoing) spareIdle(r *record.Restoration) {
	idle := map[record.Dot]bool{}
	for _, s := range u.now.idle {
		idle[s.Origin] = true
	}
	for _, s := range u.now.shares {
		idle[s.Origin] = idle[s.Origin] || u.holdsIdleRow(s, r)
	}
	for _, s := range slices.Concat(u.now.shares, u.now.spares, r.Shares) {
		if hasValues(s) {
			delete(idle, s.Origin)
		}
	}
	for _, s := range r.Shares {
		if s.Mark == record.MarkDeleted && r.Stamps && u.before.live() { // beside its idle row it would be in no conflict
			delete(idle, s.Origin)
		}
	}
	var origins []record.Dot
	spared := false
	u.now.stored.Sources(func(s record.Source) {
		if spared = spared || idle[s.Origin]; !idle[s.Origin] {
			origins = append(origins, s.Origin)
		}
	})
	if !spared || len(r.Scope.Origins) > 0 || len(origins) > record.MaxScope {
		return
	}
	r.Scope.Origins = record.ScopeOf(origins...).Origins
	undoers := u.now.stored.Undoers()
	repeats := func(s record.Share) bool {
		return idle[s.Origin] && s.Mark == record.MarkWithdrawn && s.Rows.Any() && slices.Contains(undoers, s.Undoer())
	}
	if left := slices.DeleteFunc(slices.Clone(r.Shares), repeats); slices.ContainsFunc(left, func(s record.Share) bool { return s.Mark.Stands() }) {
		r.Shares = left
	}
}

// holdsIdleRow reports whether a share is a bare live mark that the record can do without, and that names only rows which are
// undone, or which come back.
func (u undoing) holdsIdleRow(mark record.Share, r *record.Restoration) bool {
	isLive := func(s record.Share) bool { return s.Mark == record.MarkLive }
	isNamed := func(s record.Share) bool { return hasValues(s) && mark.Rows.Has(s.Origin) }
	isIt := func(s record.Share) bool { return s.Dot == mark.Dot }
	return isLive(mark) && !hasValues(mark) && !slices.ContainsFunc(u.before.shares, isIt) && !u.now.holdsRow(mark) && slices.ContainsFunc(slices.Concat(u.now.idle, u.before.idle, r.Shares), isNamed) &&
		slices.ContainsFunc(u.now.shares, func(s record.Share) bool { return isLive(s) && (s.Stamp != 0 || u.now.holdsRow(s)) })
}

// bequeath has the rows that come back answer for those that go. It returns the values of any for which none does.
func (u undoing) bequeath(r *record.Restoration) (heirless []record.Share) {
	for _, row := range u.now.shares {
		isIt := func(s record.Share) bool { return s.Stamp != 0 && s.Origin == row.Origin }
		if row.Stamp == 0 || !r.Stamps || !r.Scope.Has(row.Origin) || slices.ContainsFunc(r.Shares, isIt) {
			continue
		}
		hasHeir := false
		for i, s := range r.Shares {
			if s.Stamp != 0 {
				earlier := row.Rows.Without(s.Origin)
				r.Shares[i].Rows = s.Rows.With(record.RowNameOf(row.Origin)).With(earlier.List()...)
				hasHeir = hasHeir || r.Shares[i].Rows.Has(row.Origin)
			}
		}
		for _, s := range u.now.shares {
			if !hasHeir && s.Origin == row.Origin && hasValues(s) {
				s.Source, s.Behind, s.Undone = s.Unmark(), record.Dot{}, true
				heirless = append(heirless, s)
			}
		}
	}
	return heirless
}

// shelve writes again, undone, what the record would lack of some rows and of those that were undone before the target.
func (u undoing) shelve(r *record.Restoration, rows []record.Share) {
	left := u.now.after(r).stored
	next, _ := left.Shares()
	earlier, _ := u.before.stored.Shares()
	isRow, stands := map[record.Dot]bool{}, map[record.RowName]bool{}
	for _, s := range slices.Concat(earlier, rows) {
		isRow[s.Origin] = isRow[s.Origin] || s.Stamp != 0
	}
	for _, s := range next {
		name := record.RowNameOf(s.Origin)
		stands[name] = stands[name] || hasValues(s) && !s.Undone && s.Behind == record.Dot{} && (s.Stamp != 0 || !isRow[s.Origin])
	}
	var lacked []record.Share
	for _, s := range slices.Concat(earlier, rows) {
		names := append([]record.RowName{record.RowNameOf(s.Origin)}, s.Rows.List()...)
		if s.Undone {
			s.Fields = record.Without(s.Fields, u.correctedSince(s.Origin))
		}
		if !s.Undone || slices.ContainsFunc(names, func(n record.RowName) bool { return stands[n] }) || !isLacked(s, next) {
			continue
		}
		if s.Source = s.Unmark(); isRow[s.Origin] {
			s.Source = s.Yielding()
		}
		lacked, next = append(lacked, s), append(next, s)
	}
	// No revert can write a crowded record's values, so the next row must still fit.
	r.Besides = append(r.Besides, latestWithin(lacked, record.MaxState-record.MaxSize-len(left))...)
}

// correctedSince returns nulls for the fields of a row that still counts, and whose values edits have replaced since the target.
func (u undoing) correctedSince(row record.Dot) []byte {
	var fields names
	for _, c := range u.after.cells {
		if c.origin == row && isField(c.field) && !c.removal && !u.now.has(c) && u.now.hasRow(row) {
			fields = append(fields, c.field)
		}
	}
	return unite(fields).list()
}

// latestWithin drops the first rows of some shares, each with its edits, until the others take no more than room bytes.
func latestWithin(shares []record.Share, room int) []record.Share {
	size := func(s record.Share) int { return len(s.AppendValue(s.AppendKey(nil))) }
	for _, s := range shares {
		room -= size(s)
	}
	for room < 0 && len(shares) > 0 {
		first := shares[0].Origin
		shares = slices.DeleteFunc(shares, func(s record.Share) bool {
			goes := s.Origin == first || s.Stamp == 0 && s.Rows.Has(first)
			if goes {
				room += size(s)
			}
			return goes
		})
	}
	return shares
}

// isLacked reports whether some of an undone share is not among a record's shares, and no edit has taken its place.
func isLacked(s record.Share, shares []record.Share) bool {
	for _, o := range shares {
		if o.Origin == s.Origin && o.Stamp != 0 {
			s.Stamp = 0
		}
		if o.Origin == s.Origin || !o.Undone && o.Stamp == 0 && (o.Rows.Has(s.Origin) || o.Part == 0 && !o.Rows.Any()) {
			s.Fields = record.Without(s.Fields, o.Fields)
		}
	}
	return hasValues(s)
}

// onlyHid reports whether the target is an import that has left in place all that counted of an earlier record.
func (u undoing) onlyHid() bool {
	isImport := func(s record.Share) bool { return s.Origin == u.origin && s.Part == 0 && s.Stamp == record.Import }
	if len(u.before.stored) == 0 || !slices.ContainsFunc(u.after.shares, isImport) {
		return false
	}
	left, _ := u.after.stored.Shares()
	return !slices.ContainsFunc(slices.Concat(u.before.shares, u.before.spares), func(was record.Share) bool {
		return !slices.ContainsFunc(left, func(is record.Share) bool {
			hasAll := is.Stamp == was.Stamp && len(is.Fields) >= len(was.Fields) && (is.Mark == was.Mark || !was.Mark.Stands())
			return is.Dot == was.Dot && is.Part == was.Part && hasAll // a copy's source stays even when it is empty
		})
	})
}

// uncovering takes back such an import, which nobody has written over. Whatever it hid shows again.
func (u undoing) uncovering(changed names) *record.Restoration {
	if u.before.blank() {
		return u.undone(changed, record.Source{Mark: record.MarkDeleted, Pinned: u.pin})
	}
	return u.undone(changed, record.Source{Mark: record.MarkWithdrawn})
}

// undone leaves the target's row undone, under a mark with its origin. The live marks that undos have left on that row alone go too.
func (u undoing) undone(changed names, mark record.Source) *record.Restoration {
	mark.Origin = u.added(stampField)[0].origin
	own := u.scope(changed, []record.Dot{mark.Origin})
	row, others := u.now.answeredBy(mark.Origin), u.now.stored.Rows().Without(mark.Origin)
	var holders []record.Dot
	staysLive := false
	for _, s := range u.now.shares {
		holdsIt := slices.ContainsFunc(s.Rows.List(), row.Names) || !s.Rows.Any() && !u.before.live() && !others.Any()
		switch {
		case s.Mark != record.MarkLive, s.Origin == mark.Origin:
		case own.Has(s.Origin), holdsIt && !hasValues(s) && !slices.ContainsFunc(others.List(), s.Rows.Names):
			holders = append(holders, s.Origin)
		default:
			staysLive = true
		}
	}
	r := &record.Restoration{Shares: []record.Share{{Source: mark}}, Scope: record.ScopeOf(append(holders, own.Origins...)...)}
	if r.Scope.Undoes = true; u.before.live() && !staysLive && len(holders) > 0 { // those had replaced the earlier record's
		r.Shares = append(r.Shares, record.Share{Source: record.Source{Mark: record.MarkLive}})
	}
	return r
}

// hasRow reports whether a stamp with an origin counts.
func (s state) hasRow(origin record.Dot) bool {
	return slices.ContainsFunc(s.cellsOf(stampField), func(c cell) bool { return c.origin == origin })
}

// answeredBy returns the name of a row, and those that it has of rows which are gone.
func (s state) answeredBy(origin record.Dot) record.Rows {
	var names record.Rows
	for _, row := range s.shares {
		if row.Stamp != 0 && row.Origin == origin {
			names = names.With(row.Rows.List()...)
		}
	}
	for _, row := range slices.Concat(s.shares, s.idle, s.spares) {
		if row.Stamp != 0 {
			names = names.Without(row.Origin)
		}
	}
	return record.Rows{record.RowNameOf(origin)}.With(names.List()...)
}

// holdsRow reports whether a live mark names a row that counts.
func (s state) holdsRow(mark record.Share) bool {
	return slices.ContainsFunc(s.shares, func(row record.Share) bool {
		return hasValues(row) && mark.Rows.Has(row.Origin) || row.Stamp != 0 && slices.ContainsFunc(row.Rows.List(), mark.Rows.Names)
	})
}
