package revert

import (
	"bytes"
	"cmp"
	"encoding/binary"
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
	shares []record.Share // of a crowded record, only those with a mark, and without their values
	cells  []cell         // in order, and distinct
}

// readState takes apart a record that is not crowded. Its cells are put in room's memory.
func readState(stored record.State, room []cell) (state, error) {
	shares, err := stored.Shares()
	s, stamps := state{stored: stored, shares: shares, cells: room[:0]}, record.StampsOf(shares)
	for _, share := range shares {
		displaced := stamps.Displaces(share.Source)
		for it := record.Iterate(share.Fields); it.Next(); {
			s.cells = append(s.cells, cell{it.Name, it.Value, displaced, share.Origin})
		}
		if share.Stamp != 0 {
			s.cells = append(s.cells, cell{stampField, byteValue(byte(share.Stamp)), displaced, share.Origin})
		}
		s.addMark(share.Source)
	}
	s.sort()
	return s, err
}

// readCrowd is readState for a record that may not fit in memory. It keeps the marks, and a digest of all else.
func readCrowd(stored record.State, eachShare func(func(record.Share) error) error) (state, error) {
	s := state{stored: stored}
	var sum uint64
	var hasLive bool
	err := eachShare(func(share record.Share) error {
		if hasValues(share) {
			sum += digest(share)
		}
		if live := share.Mark == record.MarkLive; share.Mark.Stands() && !(live && hasLive) {
			mark := record.Source{Dot: share.Dot, Origin: share.Origin, Mark: share.Mark, Pinned: share.Pinned}
			s.shares, hasLive = append(s.shares, record.Share{Source: mark}), hasLive || live
			s.addMark(mark)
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

// addMark gives a live mark no origin. Every patch writes one, so it says nothing of who made the record.
func (s *state) addMark(source record.Source) {
	if source.Mark == record.MarkLive {
		source.Origin = record.Dot{}
	}
	if source.Mark.Stands() {
		s.cells = append(s.cells, cell{field: markField, value: byteValue(byte(source.Mark)), origin: source.Origin})
	}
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

// blank reports whether the record was never written, or only by imports that were withdrawn.
func (s state) blank() bool {
	return !slices.ContainsFunc(s.cells, func(c cell) bool { return !c.isWithdrawnMark() })
}

// unwithdrawn returns the cells but for withdrawn marks, which are all that an undoing at sea leaves of an import.
func (s state) unwithdrawn() state {
	return state{cells: slices.DeleteFunc(slices.Clone(s.cells), cell.isWithdrawnMark)}
}

func (c cell) isWithdrawnMark() bool {
	return bytes.Equal(c.field, markField) && record.Mark(c.value.Bytes[0]) == record.MarkWithdrawn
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

// names is a set of fields, in order.
type names []record.Name

func (n names) has(name record.Name) bool {
	_, found := slices.BinarySearchFunc(n, name, record.Name.Compare)
	return found
}

func (n names) where(keep func(record.Name) bool) names {
	return slices.DeleteFunc(slices.Clone(n), func(name record.Name) bool { return !keep(name) })
}

func unite(sets ...names) names {
	all := slices.Concat(sets...)
	slices.SortFunc(all, record.Name.Compare)
	return slices.CompactFunc(all, func(a, b record.Name) bool { return bytes.Equal(a, b) })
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

// strings returns the names in the order in which people read them.
func (n names) strings() []string {
	list := make([]string, len(n))
	for i, name := range n {
		list[i] = name.String()
	}
	slices.Sort(list)
	return list
}
