package revert

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"iter"
	"maps"
	"slices"

	"github.com/zeebo/xxh3"

	"tidewater/internal/model/record"
)

// Marks and stamps are compared like fields, under names that no field can have. So is the digest that stands for
// all the values of a crowded record.
var (
	markField  = record.NameOf(record.DeletedField)
	stampField = record.NameOf("_stamp")
	crowdField = record.NameOf(CrowdedField)
)

func isField(name record.Name) bool {
	return !bytes.Equal(name, markField) && !bytes.Equal(name, stampField) && !bytes.Equal(name, crowdField)
}

// A cell is one value of a field. It has its origin, and not its dot, so a value that a revert has brought back,
// or a repair has copied, is the same cell as before. An equal value that was written again is another.
type cell struct {
	field     record.Name
	value     record.Text
	displaced bool
	origin    record.Dot
	// removal is set for a null that is never shown: a whole write's for a field that it lacks, or a revert's.
	// A state has one only beside another value, as the field is otherwise as good as absent.
	removal bool
}

func isMark(name record.Name) bool { return bytes.Equal(name, markField) }

func (c cell) isMark() bool { return isMark(c.field) }

func (c cell) isLiveMark() bool {
	return c.isMark() && record.Mark(c.value.Bytes[0]) == record.MarkLive
}

func compareValues(a, b cell) int {
	return cmp.Or(bytes.Compare(a.value.Bytes, b.value.Bytes), compareBools(a.value.Quoted, b.value.Quoted),
		compareBools(a.displaced, b.displaced))
}

func compareCells(a, b cell) int {
	if order := a.field.Compare(b.field); order != 0 {
		return order
	}
	return cmp.Or(compareValues(a, b), a.origin.Compare(b.origin))
}

// same is compareCells(a, b) == 0, and quicker.
func same(a, b *cell) bool {
	return a.origin == b.origin && a.displaced == b.displaced && a.value.Quoted == b.value.Quoted &&
		bytes.Equal(a.field, b.field) && bytes.Equal(a.value.Bytes, b.value.Bytes)
}

func compareBools(a, b bool) int {
	switch {
	case a == b:
		return 0
	case a:
		return 1
	}
	return -1
}

// A state is a record at one root.
type state struct {
	stored record.State
	stamps *record.Stamps
	spares []record.Share // those that are idle behind a rival
	// idle has the others that count for nothing.
	idle      []record.Share
	hasUndone bool
	shares    []record.Share // those that count. Of a crowded record, only those with a mark, and without their values
	cells     []cell         // in order, and distinct
}

// readState takes apart a record that is not crowded. Its cells are put in room's memory.
func readState(stored record.State, room []cell) (state, error) {
	shares, err := stored.Shares()
	s := state{stored: stored, stamps: record.StampsOf(shares), shares: shares[:0], cells: room[:0]}
	// Under a tombstone, as in a live record, the mark that took back another row says nothing.
	buried := slices.ContainsFunc(shares, func(o record.Share) bool { return o.Mark == record.MarkDeleted && s.stamps.Deletes(&o.Source) }) &&
		slices.ContainsFunc(shares, func(o record.Share) bool { return hasValues(o) && !o.Undone })
	for _, share := range shares {
		s.hasUndone = s.hasUndone || share.Undone
		if left, active := s.stamps.Active(share, s.live() || buried && share.Mark == record.MarkWithdrawn); active && (s.live() || !share.Undone || s.stamps.HasStandingRow()) {
			s.shares, s.cells = append(s.shares, left), slices.AppendSeq(s.cells, s.cellsIn(left))
		} else if !share.Undone && hasValues(left) {
			s.spares = append(s.spares, left)
		} else if share.Undone || share.Mark.Stands() && share.Behind == (record.Dot{}) {
			s.idle = append(s.idle, share)
		}
	}
	if s.sort(); len(s.shares) > 1 {
		s.findRemovals()
	}
	return s, err
}

// cellsIn yields the cells of one of the state's shares.
func (s state) cellsIn(share record.Share) iter.Seq[cell] {
	return func(yield func(cell) bool) {
		displaced, more := s.stamps.Displaces(share.Source), true
		for it := record.Iterate(share.Fields); more && it.Next(); {
			more = yield(cell{it.Name, it.Value, displaced, share.Origin, share.Mark == record.MarkDisplaced && it.Value.IsNull()})
		}
		if more && share.Stamp != 0 {
			more = yield(cell{stampField, byteValue(byte(share.Stamp)), displaced, share.Origin, false})
		}
		if more && share.Mark.Stands() {
			yield(markCell(share.Source))
		}
	}
}

// maxOmitters bounds the nulls that a field gets back. One is enough for a conflict, until its whole write is undone.
const maxOmitters = 16

// findRemovals adds to each field the nulls of whole writes, and drops the removals that stand alone.
func (s *state) findRemovals() {
	var omissions []cell
	var origins []record.Dot
	idle := map[record.Dot]bool{} // under a tombstone, the stamps have those too
	for _, row := range s.idle {
		idle[row.Origin] = idle[row.Origin] || row.Stamp != 0 && !s.hasRow(row.Origin)
	}
	kept := s.cells[:0]
	for rest := (state{cells: s.cells}); len(rest.cells) > 0; {
		name := rest.cells[0].field
		cells := rest.cellsOf(name)
		if rest.cells, origins = rest.cells[len(cells):], origins[:0]; !slices.ContainsFunc(cells, func(c cell) bool { return !c.removal }) {
			continue
		}
		for _, c := range cells {
			kept, origins = append(kept, c), append(origins, c.origin)
		}
		for _, origin := range s.stamps.Omitters(name, origins, maxOmitters) {
			if isField(name) && !idle[origin] {
				omissions = append(omissions, cell{field: name, displaced: true, origin: origin, removal: true})
			}
		}
	}
	s.cells = append(kept, omissions...)
	s.sort()
}

// readCrowd is readState for a record that may not fit in memory. It keeps the marks, and a digest of all else.
func readCrowd(stored record.State, eachShare func(func(record.Share) error) error) (state, error) {
	s := state{stored: stored, stamps: new(record.Stamps)}
	var sum uint64
	var hasLive bool
	err := eachShare(func(share record.Share) error {
		if hasValues(share) {
			sum += digest(share)
		}
		if live := share.Mark == record.MarkLive; share.Mark.Stands() && !(live && (hasLive || !stored.Live())) {
			mark := record.Source{Dot: share.Dot, Origin: share.Origin, Mark: share.Mark, Pinned: share.Pinned}
			s.shares, hasLive = append(s.shares, record.Share{Source: mark}), hasLive || live
			s.cells = append(s.cells, markCell(mark))
		}
		return nil
	})
	if sum != 0 {
		s.cells = append(s.cells, cell{field: crowdField, value: record.Text{Bytes: binary.AppendUvarint(nil, sum)}})
	}
	s.sort()
	return s, err
}

func hasValues(s record.Share) bool { return len(s.Fields) > 0 || s.Stamp != 0 }

// digest covers all that decides a share's cells, but for its mark.
func digest(share record.Share) uint64 {
	b := binary.AppendVarint(share.Origin.Writer[:], share.Origin.Time)
	b = append(binary.AppendUvarint(b, share.Origin.Seq), byte(share.Stamp))
	if share.Mark == record.MarkDisplaced {
		b = append(b, byte(share.Mark))
	}
	for writer, seq := range share.Hiders.All() {
		b = binary.AppendUvarint(append(b, writer[:]...), seq)
	}
	return xxh3.HashSeed(share.Fields, xxh3.Hash(b))
}

func byteValue(b byte) record.Text { return record.Text{Bytes: []byte{b}} }

// markCell gives a live mark no origin. Every patch writes one, so it says nothing of who made the record.
func markCell(source record.Source) cell {
	if source.Mark == record.MarkLive {
		source.Origin = record.Dot{}
	}
	return cell{field: markField, value: byteValue(byte(source.Mark)), origin: source.Origin}
}

func (s *state) sort() {
	inOrder := 1
	for inOrder < len(s.cells) && s.cells[inOrder-1].field.Compare(s.cells[inOrder].field) < 0 {
		inOrder++
	}
	if inOrder >= len(s.cells) { // as in a record that was written once
		return
	}
	slices.SortFunc(s.cells, compareCells)
	s.cells = slices.CompactFunc(s.cells, func(a, b cell) bool { return same(&a, &b) })
}

func (s state) live() bool { return s.stored.Live() }

// undone returns the origins of the rows that were taken back.
func (s state) undone() map[record.Dot]bool {
	origins := map[record.Dot]bool{}
	s.stored.Sources(func(s record.Source) { origins[s.Origin] = origins[s.Origin] || s.Undone })
	return origins
}

// deletes returns a deleted record's marks, but for those that took rows back. Those tell only how often, and in which
// order, rows have come and gone.
func (s state) deletes() []cell {
	undone := s.undone()
	s.stored.Sources(func(o record.Source) { undone[o.Kin().Commit] = undone[o.Kin().Commit] || o.Undone }) // see marksOfPins
	return slices.DeleteFunc(slices.Clone(s.cellsOf(markField)), func(c cell) bool { return undone[c.origin] })
}

// blank reports whether the record was never written, or only by commits that were undone.
func (s state) blank() bool { return !s.live() && s.hasOnlyMarks() }

func (s state) hasOnlyMarks() bool {
	return !slices.ContainsFunc(s.cells, func(c cell) bool { return !c.isMark() })
}

// unwithdrawn returns the cells but for withdrawn marks, which are all that an undoing at sea leaves of an import.
func (s state) unwithdrawn() state {
	return state{cells: slices.DeleteFunc(slices.Clone(s.cells), cell.isWithdrawnMark)}
}

func (c cell) isWithdrawnMark() bool {
	return c.isMark() && record.Mark(c.value.Bytes[0]) == record.MarkWithdrawn
}

// cellsOf returns the cells of one field.
func (s state) cellsOf(field record.Name) []cell {
	first, _ := slices.BinarySearchFunc(s.cells, field, func(c cell, name record.Name) int { return c.field.Compare(name) })
	end := first
	for end < len(s.cells) && bytes.Equal(s.cells[end].field, field) {
		end++
	}
	return s.cells[first:end]
}

// has reports whether the state has a cell, displaced or not.
func (s state) has(c cell) bool {
	_, found := slices.BinarySearchFunc(s.cells, c, compareCells)
	if c.displaced = !c.displaced; !found {
		_, found = slices.BinarySearchFunc(s.cells, c, compareCells)
	}
	return found
}

// lackedBy returns the cells of a field that another state doesn't have.
func (s state) lackedBy(other state, field record.Name) []cell {
	return slices.DeleteFunc(slices.Clone(s.cellsOf(field)), other.has)
}

// alone returns a state of just some shares, which displace nothing.
func alone(shares ...record.Share) state {
	s := state{stamps: new(record.Stamps), shares: shares}
	for _, share := range shares {
		s.cells = slices.AppendSeq(s.cells, s.cellsIn(share))
	}
	s.sort()
	return s
}

// sharesOf returns shares that write some of the state's cells again.
func (s state) sharesOf(wanted func(cell) bool) (shares []record.Share) {
	for _, share := range s.shares {
		kept := record.Share{Source: share.Unmark()}
		if kept.Stamp, kept.Behind, kept.Undone = 0, (record.Dot{}), kept.Undone && !s.stamps.HasStandingRow(); kept.Yields() {
			kept.Rows = kept.Rows.Without(kept.Origin)
		}
		for c := range s.cellsIn(share) {
			switch {
			case c.removal || !wanted(c):
			case c.isMark():
				kept.Mark = share.Mark
			case isField(c.field):
				kept.Fields = record.AppendField(kept.Fields, c.field, c.value)
			default:
				kept.Stamp = share.Stamp
			}
		}
		if kept.Stamp != share.Stamp { // only a stamp answers for others
			kept.Rows = record.Rows{}
		}
		if kept.Holds() {
			shares = append(shares, kept)
		}
	}
	removals := map[record.Dot]names{}
	for _, c := range s.cells {
		if c.removal && wanted(c) {
			removals[c.origin] = append(removals[c.origin], c.field)
		}
	}
	for _, origin := range slices.SortedFunc(maps.Keys(removals), record.Dot.Compare) {
		shares = append(shares, removal(origin, removals[origin]))
	}
	return shares
}

// sparesOf is sharesOf for the spares.
func (s state) sparesOf(wanted func(cell) bool) (shares []record.Share) {
	for _, spare := range s.spares {
		for _, share := range alone(spare).sharesOf(func(c cell) bool { return !c.isMark() && wanted(c) }) {
			share.Behind = spare.Behind
			shares = append(shares, share)
		}
	}
	return shares
}

// removal returns a share of nulls that are never shown, but are in conflict with any value.
func removal(origin record.Dot, fields names) record.Share {
	return record.Share{Source: record.Source{Origin: origin, Mark: record.MarkDisplaced}, Fields: fields.list()}
}

// disagreeing returns the fields in which one state has a cell that the other lacks.
func disagreeing(a, b state) (fields names) {
	for x, y := a.cells, b.cells; len(x) > 0 || len(y) > 0; {
		var lone cell
		if len(x) > 0 && len(y) > 0 && same(&x[0], &y[0]) {
			x, y = x[1:], y[1:]
			continue
		} else if len(y) == 0 || len(x) > 0 && compareCells(x[0], y[0]) < 0 {
			lone, x = x[0], x[1:]
		} else {
			lone, y = y[0], y[1:]
		}
		if len(fields) == 0 || !bytes.Equal(fields[len(fields)-1], lone.field) {
			fields = append(fields, lone.field)
		}
	}
	return fields
}

// looksAlike reports whether a field has the same values in two states, whoever wrote them.
func looksAlike(a, b state, field record.Name) bool {
	values := func(s state) []cell {
		cells := s.cellsOf(field)
		if !slices.ContainsFunc(cells, func(c cell) bool { return !c.value.IsNull() }) {
			return nil // an unset field is an absent one
		}
		return slices.CompactFunc(slices.Clone(cells), sameValue)
	}
	return slices.EqualFunc(values(a), values(b), sameValue)
}

func sameValue(a, b cell) bool { return compareValues(a, b) == 0 }

// after returns the state that a restore on its root would leave, as far as it can be told.
func (s state) after(r *record.Restoration) state {
	e, _ := r.Edit(nil)
	stored, _ := record.Apply(nil, s.stored, e, record.Commit{Dot: record.Dot{Seq: 1}}, func(record.Dot) bool { return true })
	next, _ := readState(stored, nil)
	return next
}
