package nodebatch

import (
	"bytes"

	"tidewater/internal/base/coding"
	"tidewater/internal/model/index"
	"tidewater/internal/model/record"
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

	*layout // of the current row
	layouts [16]layout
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
	id   []byte
	want cutRow
}

// An impliedTable has an implied of width cells for each entry of a leader.
type impliedTable struct {
	width int
	cells []uint16
}

func newModel() *model {
	m := &model{spelled: map[string]*column{}}
	m.shapes, m.heads, m.ids, m.stems = m.addColumn(), m.addColumn(), m.addColumn(), m.addColumn()
	m.layout = &m.layouts[0]
	return m
}

func (m *model) addColumn() *column {
	col := newColumn(len(m.columns))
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
	m.codeShape(b, m.want.shape)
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
	head := m.code(b, m.heads, nil)
	size := len(m.shape) + len(head)
	for _, col := range m.row {
		size += len(col.values.last)
	}
	if !b.spend(size) {
		return dst, nil, nil
	}
	start := len(dst)
	dst = appendFields(append(dst, head...), m.row)
	value = dst[start:]
	id := m.codeID(b, nil)
	if m.codeStem(b, nil, value, moved); !b.spend(len(m.stem) + len(id)) {
		return dst, nil, nil
	}
	dst = append(append(dst, m.stem...), id...)
	return dst, dst[start+len(value):], value
}

// codeFields leaves each field's value in its column. It returns a bit for each
// indexed field that changed.
func (m *model) codeFields(b *batch) (moved int) {
	ctx := &m.context
	for i := range m.leaders {
		if col := m.leaders[i].column; col != nil {
			col.code(b, ctx, m.want.cell(m.leaders[i].position))
			ctx.implied[i], ctx.believed[i] = m.impliedBy(i, col.values.entry), col.outcome == known
			ctx.situation += uint8(col.outcome) * uint8(1+2*i)
			ctx.learning = ctx.learning || col.outcome == novel
		}
	}
	codeAll(b, ctx, m.followers, &m.want)
	for _, col := range m.row {
		if col.name[0] >= indexTerm {
			break
		}
		moved |= one(col.outcome != same) << col.name[0]
	}
	ctx.before = nil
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
		return m.code(b, m.ids, id)
	}
	from := m.row[m.source-1]
	m.context.restart = from.outcome != same
	if id = m.code(b, m.ids, id); !b.Decoding {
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
		if v := m.want.cell(n - 1); len(v) > size {
			if i := bytes.Index(id, v); i >= 0 {
				source, at, size = n, i, len(v)
			}
		}
	}
	if m.source > 0 && m.source <= len(m.row) {
		try(m.source)
	}
	// A short field may be in an id by chance, and must not hide a better one.
	if 3*size < len(id) && m.seekSource.open() {
		for n := range m.row {
			try(n + 1)
		}
		if 3*size >= len(id) {
			m.seekSource.succeed(gateReward)
		} else {
			m.seekSource.fail(1)
		}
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
		derived = m.code(b, m.stems, want)
	}
	m.stem = append(m.stem[:0], derived...)
}

// code returns a value that is valid until the column's next. want may lie in scratch memory.
func (m *model) code(b *batch, col *column, want []byte) []byte {
	if col.code(b, &m.context, want); col.outcome == novel && !b.Decoding {
		col.values.detach()
	}
	return col.values.last
}
