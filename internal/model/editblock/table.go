package editblock

import (
	"cmp"
	"encoding/binary"
	"slices"

	"tidewater/internal/base/coding"
	"tidewater/internal/base/prefetch"
	"tidewater/internal/base/wire"
	"tidewater/internal/model/record"
)

// Limits that bound a decoder's work. Edits beyond them travel as rows.
const (
	maxRows      = 1 << 19
	maxColumns   = 512
	maxNameSize  = 1024
	maxShapeBits = 1 << 24 // shapes times columns
)

// A table is a block's edits by column.
type table struct {
	keys    *column
	fields  []*column // by name, then unquoted first
	shapes  []shape   // by entry, less one
	shapeOf []entry   // by row
	laneOf  []uint8   // by row
	anyOps  bool      // some op may come after record.Import
	room    *room     // for decoding
}

// A shape is what rows have in common apart from their values.
type shape struct {
	op     record.Op
	fields []*column // in the table's order
}

func (s shape) lane() uint8 { return uint8(one(!s.op.Whole())) }

func compareColumns(a, b *column) int {
	return cmp.Or(a.name.Compare(b.name), one(a.quoted)-one(b.quoted))
}

// A builder sorts edits into a table.
type builder struct {
	table
	signatures coding.Dictionary // of shapes: the op, then the fields without their values
	signature  []byte
	values     [][]byte
}

// add appends a row, and reports whether a table can hold it.
func (b *builder) add(e record.Edit) bool {
	b.signature, b.values = append(b.signature[:0], byte(e.Op)), b.values[:0]
	for list := e.Fields; len(list) > 0; {
		name, value, rest := record.CutField(list)
		if name == nil {
			return false
		}
		b.signature = record.AppendField(b.signature, name, record.Text{Quoted: value.Quoted})
		b.values, list = append(b.values, value.Bytes), rest
	}
	n := b.signatures.Intern(b.signature, lastOf(b.shapeOf))
	if int(n) > len(b.shapes) && !b.addShape(e) {
		return false
	}
	row, s := int32(len(b.shapeOf)), b.shapes[n-1]
	b.shapeOf, b.laneOf = append(b.shapeOf, n), append(b.laneOf, s.lane())
	b.keys.add(row, e.ID)
	for i, col := range s.fields {
		col.add(row, b.values[i])
	}
	return row < maxRows
}

func lastOf(entries []entry) entry {
	if len(entries) == 0 {
		return none
	}
	return entries[len(entries)-1]
}

func (col *column) add(row int32, value []byte) {
	col.rows, col.cells = append(col.rows, row), append(col.cells, col.values.Intern(value, lastOf(col.cells)))
}

func (b *builder) addShape(e record.Edit) bool {
	s := shape{op: e.Op}
	for it := record.Iterate(e.Fields); it.Next(); {
		col := &column{name: it.Name, quoted: it.Value.Quoted}
		at, found := slices.BinarySearchFunc(b.fields, col, compareColumns)
		if !found {
			b.fields = slices.Insert(b.fields, at, col)
		}
		if len(b.fields) > maxColumns || len(it.Name) > maxNameSize || len(s.fields) > 0 && s.fields[len(s.fields)-1].name.Compare(it.Name) >= 0 {
			return false
		}
		s.fields = append(s.fields, b.fields[at])
	}
	b.shapes, b.anyOps = append(b.shapes, s), b.anyOps || e.Op > record.Import
	return len(b.shapes)*len(b.fields) <= maxShapeBits
}

func buildTable(edits []record.Edit) (_ *table, ok bool) {
	b := builder{table: table{keys: new(column)}}
	for _, e := range edits {
		if !b.add(e) {
			return nil, false
		}
	}
	return &b.table, true
}

// encodeTable fails if the edits are beyond a table's limits.
func encodeTable(edits []record.Edit) (block []byte, ok bool) {
	t, ok := buildTable(edits)
	if !ok {
		return nil, false
	}
	return t.encode(t.choosePlans()), true
}

// encode writes the codec, the number of rows, the squeezed heap and the
// coder's stream, given all columns in an order that suits their plans.
func (t *table) encode(order []*column) []byte {
	c := newEncoder()
	t.codeNames(c)
	t.codeShapes(c)
	t.codeColumns(c, order)
	block := binary.AppendUvarint([]byte{codecTable + byte(one(t.anyOps))}, uint64(len(t.shapeOf)))
	return append(wire.AppendBytes(block, squeeze(c.heap)), c.Finish()...)
}

func decodeTable(block []byte, into *Buffer) ([]record.Edit, error) {
	r := wire.NewReader(block[1:])
	rows, squeezed, stream := r.Uvarint(), r.Bytes(), r.Rest()
	if r.Err() != nil || rows > maxRows {
		return nil, wire.ErrMalformed
	}
	heap, err := unsqueeze(squeezed)
	if err != nil {
		return nil, err
	}
	c := newDecoder(stream, heap)
	t := table{keys: new(column), shapeOf: make([]entry, rows), laneOf: make([]uint8, rows), anyOps: block[0] == codecAnyOps}
	t.room = rooms.Get().(*room)
	defer t.room.release()
	t.codeNames(c)
	if t.codeShapes(c); !c.failed {
		t.placeRows()
		t.codeColumns(c, nil)
	}
	if c.failed || len(c.heap) > 0 || c.Unread() > 0 {
		return nil, wire.ErrMalformed
	}
	return t.edits(MaxRaw-c.budget, into)
}

// codeNames codes which columns there are. A name is its distance from the
// code before, and then its spelling if it has one.
func (t *table) codeNames(c *coder) {
	var steps coding.Integers
	var quoted coding.Odds
	var spellings spellingModel
	count := c.Uniform(maxColumns+1, uint64(len(t.fields)))
	for i, code := 0, byte(0); i < int(count) && !c.failed; i++ {
		if c.Decoding {
			t.fields = append(t.fields, &column{name: record.Name{0}})
		}
		col := t.fields[i]
		code += byte(steps.Code(&c.Coder, int64(col.name[0]-code)))
		name := record.Name{code}
		if !isName(name) {
			name = append(name, spellings.code(c, col.name[1:])...)
			c.failed = c.failed || !isName(name)
		}
		col.name, col.quoted = name, c.Flag(&quoted, col.quoted)
	}
}

// A spellingModel codes the rest of a name that is not a term. That may hold
// zeros, so it can't go to the heap.
type spellingModel struct {
	sizes   coding.Integers
	letters [256]coding.Odds
}

func (m *spellingModel) code(c *coder, given []byte) []byte {
	size := uint64(m.sizes.Code(&c.Coder, int64(len(given))))
	if size >= maxNameSize {
		return nil
	}
	spelling := make([]byte, size)
	copy(spelling, given)
	for i, letter := range spelling {
		spelling[i] = byte(c.Tree(m.letters[:], 8, uint64(letter)))
	}
	return spelling
}

func isName(name record.Name) bool {
	got, _, _ := record.CutField(record.AppendField(nil, name, record.Text{}))
	return len(got) == len(name)
}

// codeColumns codes each column after saying which it is, and how.
func (t *table) codeColumns(c *coder, order []*column) {
	var o planOdds
	var done []*column
	for waiting := append([]*column{t.keys}, t.fields...); len(waiting) > 0 && !c.failed; {
		var next *column
		next, order = shift(order)
		at := int(c.Uniform(uint64(len(waiting)), uint64(slices.Index(waiting, next))))
		col := waiting[at]
		if col.plan.code(c, &o, done); c.Decoding {
			col.decode(c, t.laneOf, t.room)
		} else {
			col.encode(c, col.plan, t.laneOf, len(col.rows))
		}
		done, waiting = append(done, col), slices.Delete(waiting, at, at+1)
	}
}

// edits puts the rows together again. They have about size bytes.
func (t *table) edits(size int, into *Buffer) ([]record.Edit, error) {
	edits, buf, total := slices.Grow(into.edits[:0], len(t.shapeOf))[:len(t.shapeOf)], slices.Grow(into.bytes[:0], size+size/16), 0
	for row := range edits {
		s, start := &t.shapes[t.shapeOf[row]-1], len(buf)
		buf = append(buf, t.keys.next()...)
		middle := len(buf)
		buf = appendNext(buf, s.fields)
		edits[row] = record.Edit{Op: s.op, ID: buf[start:middle:middle], Fields: buf[middle:len(buf):len(buf)]}
		if total += edits[row].Size(); total > MaxRaw || middle == start {
			return nil, wire.ErrMalformed
		}
	}
	into.edits, into.bytes = edits, buf
	return edits, nil
}

// appendNext appends the field of each column's next cell. A short one is moved in a fixed stride, at a fraction of a copy's cost.
func appendNext(list []byte, columns []*column) []byte {
	const stride = 48
	for _, col := range columns {
		if col.taken%prefetched == 0 {
			col.prefetch()
		}
		value, at := col.next(), len(list)
		if len(col.name) != 1 || len(value) > stride || cap(value) < stride || cap(list)-at < 2+stride {
			list = record.AppendField(list, col.name, record.Text{Bytes: value, Quoted: col.quoted})
			continue
		}
		to, from := (*[2 + stride]byte)(list[at:at+2+stride]), (*[stride]byte)(value[:stride])
		to[0], to[1] = col.name[0], byte(len(value)<<1|one(col.quoted))
		*(*[16]byte)(to[2:]) = [16]byte(from[:])
		*(*[16]byte)(to[18:]) = [16]byte(from[16:])
		*(*[16]byte)(to[34:]) = [16]byte(from[32:])
		list = list[:at+2+len(value)]
	}
	return list
}

const prefetched = 32

// prefetch asks for the cells after the next few. A row has more columns than the processor follows by itself.
func (col *column) prefetch() {
	if cells := col.cells[col.taken:]; len(cells) > 3*prefetched {
		prefetch.Slice(cells[2*prefetched : 3*prefetched])
		if first, last := cells[prefetched], cells[2*prefetched-1]; uint32(last-first-1) < prefetched {
			col.values.Prefetch(first, int(last-first)+1)
		}
	}
}

// next returns the value of each of the column's cells in turn.
func (col *column) next() []byte {
	col.taken++
	return col.values.Value(col.cells[col.taken-1])
}
