package nodebatch

import (
	"bytes"

	"tidewater/internal/base/coding"
	"tidewater/internal/model/index"
	"tidewater/internal/model/record"
)

// Leaders are the fields that most often imply others: a species its taxonomy,
// and an event its place, time and method. They are coded first.
const (
	bySpecies = iota
	byEvent
	leaders
)

const (
	maxColumns = 512
	maxImplied = 128 // columns that leaders can imply
	// copyMark stands in an id for the value of another field.
	copyMark  = 2
	minCopy   = 4
	indexTerm = 4 // the fields with lower codes decide index keys
)

// A model is all that has been learnt about a stream's nodes.
type model struct {
	isLeaf coding.Odds
	rows   coding.Integers
	others text

	// A shape is a row's list of fields with the values left out.
	shapes, heads, ids, stems *column
	columns                   []*column
	terms                     [256][2]*column
	spelled                   map[string]*column

	// The current row's fields, in stored order, and its leaders among them.
	shape   []byte
	row     []*column
	leaders [leaders]*column
	context context
	implied [leaders]impliedTable

	source     int // the field that ids copy, counted from 1; 0 for none
	sources    coding.Integers
	seekSource gate

	// A stem is the part of a key before its id.
	stem     []byte
	sameStem [1 << indexTerm]coding.Odds // by which indexed fields changed
	derived  coding.Odds
	deriver  index.Deriver

	// Scratch.
	id        []byte
	wantShape []byte
	want      [][]byte
}

// An impliedTable has an implied of width cells for each entry of a leader.
type impliedTable struct {
	width int
	cells []uint16
}

func newModel() *model {
	m := &model{spelled: map[string]*column{}}
	m.shapes, m.heads, m.ids, m.stems = m.addColumn(), m.addColumn(), m.addColumn(), m.addColumn()
	return m
}

func (m *model) addColumn() *column {
	col := &column{number: len(m.columns)}
	col.values.text.number, col.templates.text.number = 2*len(m.columns)+1, 2*len(m.columns)+2
	m.columns = append(m.columns, col)
	return col
}

// full must give the same answer at both ends.
func (m *model) full() bool {
	size := 2 * (len(m.implied[bySpecies].cells) + len(m.implied[byEvent].cells))
	for _, col := range m.columns {
		size += col.size()
	}
	return size > maxMemory || len(m.columns) > maxColumns*3/4
}

func (m *model) encodeRow(b *batch, key, value []byte) {
	head := m.takeApart(value)
	m.codeShape(b, m.wantShape)
	moved := m.codeFields(b)
	m.heads.code(b, &m.context, head)
	id := index.ID(key)
	if id == nil {
		id = key[1:]
	}
	m.codeID(b, id)
	m.codeStem(b, key[:len(key)-len(id)], value, moved)
}

// decodeRow appends a value and its key to dst.
func (m *model) decodeRow(b *batch, dst []byte) (_, key, value []byte) {
	m.codeShape(b, nil)
	moved := m.codeFields(b)
	head := m.heads.code(b, &m.context, nil)
	size := len(m.shape) + len(head)
	for _, col := range m.row {
		size += len(col.values.last)
	}
	if !b.spend(size) {
		return dst, nil, nil
	}
	start := len(dst)
	dst = append(dst, head...)
	for _, col := range m.row {
		dst = record.AppendField(dst, col.name, record.Text{Bytes: col.values.last, Quoted: col.quoted})
	}
	value = dst[start:]
	id := m.codeID(b, nil)
	if m.codeStem(b, nil, value, moved); !b.spend(len(m.stem) + len(id)) {
		return dst, nil, nil
	}
	dst = append(append(dst, m.stem...), id...)
	return dst, dst[start+len(value):], value
}

// takeApart sets wantShape and want. What is not a state, or might need too
// many columns, is all head. So is one whose names don't ascend: a column holds
// one value at a time.
func (m *model) takeApart(value []byte) (head []byte) {
	head, list := record.State(value).Cut()
	shape, want, ok := m.wantShape[:0], m.want[:0], true
	for last := record.Name(nil); len(list) > 0 && ok; {
		name, text, rest := record.CutField(list)
		if ok = name != nil && name.Compare(last) > 0; ok {
			shape = record.AppendField(shape, name, record.Text{Quoted: text.Quoted})
			want, list, last = append(want, text.Bytes), rest, name
		}
	}
	if !ok || len(m.columns)+len(want) > maxColumns && !bytes.Equal(shape, m.shape) {
		head, shape, want = value, shape[:0], want[:0]
	}
	m.wantShape, m.want = shape, want
	return head
}

// codeShape sets row and leaders.
func (m *model) codeShape(b *batch, want []byte) {
	m.context = context{}
	if m.shapes.code(b, &m.context, want); !m.context.changed {
		return
	}
	m.shape = m.shapes.values.last
	m.row, m.leaders = m.row[:0], [leaders]*column{}
	for list := m.shape; len(list) > 0; {
		name, text, rest := record.CutField(list)
		if name == nil || len(text.Bytes) > 0 || len(m.row) == maxColumns {
			b.failed = true
			return
		}
		col := m.field(list[:len(list)-len(rest)])
		b.failed = b.failed || len(m.columns) > maxColumns
		if col.leads >= 0 {
			m.leaders[col.leads] = col
		}
		col.position = len(m.row)
		m.row, list = append(m.row, col), rest
	}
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

// codeFields leaves each field's value in its column. It returns a bit for each
// indexed field that changed.
func (m *model) codeFields(b *batch) (moved int) {
	code := func(col *column) {
		var want []byte
		if !b.Decoding {
			want = m.want[col.position]
		}
		if col.code(b, &m.context, want); m.context.changed && col.name[0] < indexTerm {
			moved |= 1 << col.name[0]
		}
	}
	for i, col := range m.leaders {
		if col != nil {
			code(col)
			m.context.leads[i] = lead{col.outcome, m.impliedBy(i, col.values.entry)}
		}
	}
	for _, col := range m.row {
		if col.leads < 0 {
			code(col)
		}
	}
	return moved
}

func (m *model) impliedBy(leader int, e coding.Entry) implied {
	t := &m.implied[leader]
	if width := min((len(m.columns)+7)&^7, maxImplied); width > t.width {
		*t = impliedTable{width: width} // new columns are rare after the first rows
	}
	end := (int(e) + 1) * t.width
	if end > len(t.cells) {
		t.cells = append(t.cells, make([]uint16, end-len(t.cells))...)
	}
	return t.cells[end-t.width : end]
}

// codeID codes an id without the field that it repeats, if there is one: ids
// are often made from an eventID or a catalogNumber.
func (m *model) codeID(b *batch, id []byte) []byte {
	source := 0
	if !b.Decoding {
		source, id = m.mask(id)
	}
	m.source += int(m.sources.Code(&b.Coder, int64(source-m.source)))
	if m.source < 0 || m.source > len(m.row) {
		b.failed = true
		return nil
	}
	if m.source == 0 {
		return m.ids.code(b, &m.context, id)
	}
	from := m.row[m.source-1]
	m.context.restart = from.outcome != repeated
	if id = m.ids.code(b, &m.context, id); !b.Decoding {
		return nil
	}
	before, after, _ := bytes.Cut(id, []byte{copyMark})
	return m.join(before, from.values.last, after)
}

// mask puts copyMark in place of the field that ids have been copying, or else
// of the longest one in id.
func (m *model) mask(id []byte) (source int, masked []byte) {
	if bytes.IndexByte(id, copyMark) >= 0 {
		return 0, id
	}
	at, size := 0, minCopy-1
	try := func(n int) {
		if v := m.want[n-1]; len(v) > size {
			if i := bytes.Index(id, v); i >= 0 {
				source, at, size = n, i, len(v)
			}
		}
	}
	if m.source > 0 && m.source <= len(m.want) {
		try(m.source)
	}
	// A short field may be in an id by chance, and must not hide a better one.
	if 3*size < len(id) && m.seekSource.open() {
		for n := range m.want {
			try(n + 1)
		}
		m.seekSource.note(gateReward * one(3*size >= len(id)))
	}
	if source == 0 {
		return 0, id
	}
	return source, m.join(id[:at], []byte{copyMark}, id[at+size:])
}

func (m *model) join(before, middle, after []byte) []byte {
	m.id = append(append(append(m.id[:0], before...), middle...), after...)
	return m.id
}

// codeStem sets stem. In a sound index it follows from the range and the state.
func (m *model) codeStem(b *batch, want []byte, state record.State, moved int) {
	if b.Flag(&m.sameStem[moved], bytes.Equal(want, m.stem)) {
		return
	}
	var derived []byte
	if len(m.stem) > 0 {
		derived = m.deriver.Stem(index.Range(m.stem[0]), state)
	}
	if !b.Flag(&m.derived, bytes.Equal(want, derived)) {
		derived = m.stems.code(b, &m.context, want)
	}
	m.stem = append(m.stem[:0], derived...)
}
