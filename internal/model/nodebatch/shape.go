package nodebatch

import (
	"bytes"

	"tidewater/internal/model/record"
)

// A cutRow is a state that is being encoded, taken apart. A decoder's has only empty cells.
type cutRow struct {
	state []byte
	shape []byte // its list of fields, with the values left out
	count int
	cells [maxColumns]struct{ start, end uint32 }
}

func (r *cutRow) cell(position int) []byte {
	c := r.cells[uint(position)%maxColumns]
	return r.state[c.start:c.end]
}

// cut takes apart the fields from state[at:] on. It fails unless they are a list whose names ascend: a column holds one value at a time.
func (r *cutRow) cut(state []byte, at int) bool {
	shape, count := r.shape[:0], 0
	for last := -1; at+1 < len(state); count++ { // short values of terms, which most are
		code, head := int(state[at]), state[at+1]
		end := at + 2 + int(head>>1)
		if code >= record.Terms || code <= last || head >= 0x80 || end > len(state) {
			break
		}
		c := &r.cells[uint8(count)]
		shape, c.start, c.end, at, last = append(shape, byte(code), head&1), uint32(at+2), uint32(end), end, code
	}
	var last record.Name
	if count > 0 {
		last = shape[len(shape)-2 : len(shape)-1]
	}
	for list := state[at:]; len(list) > 0; count++ {
		name, text, rest := record.CutField(list)
		if name == nil || name.Compare(last) <= 0 || count == maxColumns {
			return false
		}
		c, end := &r.cells[count], len(state)-len(rest)
		c.start, c.end, list, last = uint32(end-len(text.Bytes)), uint32(end), rest, name
		shape = record.AppendField(shape, name, record.Text{Quoted: text.Quoted})
	}
	r.state, r.shape, r.count = state, shape, count
	return true
}

// takeApart sets want. What is not a state, or might need too many columns, is all head.
func (m *model) takeApart(value []byte) (head []byte) {
	head, _ = record.State(value).Cut()
	if r := &m.want; !r.cut(value, len(head)) || len(m.columns)+r.count > maxColumns && !bytes.Equal(r.shape, m.shape) {
		head, r.shape = value, r.shape[:0]
	}
	return head
}

// A layout is the columns of a shape.
type layout struct {
	shape     []byte
	row       []*column // in stored order
	leaders   [leaders]placed
	followers []placed
}

// A placed column is one in a layout.
type placed struct {
	column, before *column
	position       int
}

// codeShape sets the layout.
func (m *model) codeShape(b *batch, want []byte) {
	m.context = context{}
	shape := m.code(b, m.shapes, want)
	if m.shapes.outcome == same {
		return
	}
	l := &m.layouts[int(m.shapes.values.entry)%len(m.layouts)]
	if m.layout = l; bytes.Equal(l.shape, shape) {
		return
	}
	*l = layout{shape: append(l.shape[:0], shape...), row: l.row[:0], followers: l.followers[:0]}
	for list, before := shape, (*column)(nil); len(list) > 0; {
		name, text, rest := record.CutField(list)
		if name == nil || len(text.Bytes) > 0 || len(l.row) == maxColumns {
			b.failed = true
			return
		}
		col := m.field(list[:len(list)-len(rest)])
		b.failed = b.failed || len(m.columns) > maxColumns
		if at := (placed{col, before, len(l.row)}); col.leads >= 0 {
			l.leaders[col.leads] = at
		} else {
			l.followers = append(l.followers, at)
		}
		l.row, list, before = append(l.row, col), rest, col
	}
}

// appendFields appends the last value of each column, with its name.
func appendFields(dst []byte, row []*column) []byte {
	const stride = 32 // copied without a call
	for _, col := range row {
		value, n := col.values.last, len(dst)
		if len(col.name) != 1 || len(value) > stride || cap(value) < stride || cap(dst)-n < 2+stride {
			dst = record.AppendField(dst, col.name, record.Text{Bytes: value, Quoted: col.quoted})
			continue
		}
		cell, from := (*[2 + stride]byte)(dst[n:n+2+stride]), (*[stride]byte)(value[:stride])
		cell[0], cell[1] = col.name[0], byte(2*len(value)+one(col.quoted))
		*(*[16]byte)(cell[2:]) = [16]byte(from[:])
		*(*[16]byte)(cell[18:]) = [16]byte(from[16:])
		dst = dst[:n+2+len(value)]
	}
	return dst
}

// field returns the column for an entry of a shape.
func (m *model) field(entry []byte) *column {
	if len(entry) == 2 { // a term, and whether it is quoted
		col := &m.terms[entry[0]][entry[1]]
		if *col == nil {
			*col = m.addField(entry)
		}
		return *col
	}
	col := m.spelled[string(entry)]
	if col == nil {
		col = m.addField(entry)
		m.spelled[string(entry)] = col
	}
	return col
}

func (m *model) addField(entry []byte) *column {
	col := m.addColumn()
	name, text, _ := record.CutField(bytes.Clone(entry))
	col.name, col.quoted, col.leads = name, text.Quoted, -1
	for i, leader := range [leaders]string{bySpecies: "scientificName", byEvent: "eventID"} {
		if name.Compare(record.NameOf(leader)) == 0 {
			col.leads = i
		}
	}
	return col
}
