package editblock

import (
	"slices"

	"tidewater/internal/base/coding"
	"tidewater/internal/model/record"
)

// An entry numbers one of a column's distinct values.
type entry = coding.Entry

const none = coding.None

// A column is one field's values, in the rows that have it. A field that is
// sometimes a string and sometimes not is two columns.
type column struct {
	name   record.Name // nil for the rows' keys
	quoted bool
	rows   []int32 // ascending
	cells  []entry // for each of rows
	values coding.Dictionary
	taken  int // cells that are back in their rows
	plan
}

// A plan says how a column is coded. Columns that it names are coded earlier.
type plan struct {
	constant bool    // there is one value, so cells cost nothing
	parent   *column // whose value in the same row suggests this one's
	cyclic   bool    // instead, the last value suggests the next
	runs     bool    // see chooser
	counted  bool
	source   *column // whose value in the same row new values borrow from
	byWord   bool    // see templates
	style    style
}

// A cursor reads a column's cells in ascending rows. Its column may be nil.
type cursor struct {
	*column
	at int
}

func (k *cursor) cell(row int32) entry {
	if k.column == nil {
		return none
	}
	return k.find(row)
}

func (k *cursor) find(row int32) entry {
	if k.at < len(k.rows) && k.rows[k.at] < row {
		if k.at++; k.at < len(k.rows) && k.rows[k.at] < row {
			k.seek(row)
		}
	}
	if k.at == len(k.rows) || k.rows[k.at] != row {
		return none
	}
	k.at++
	return k.cells[k.at-1]
}

// seek gallops, so that a rare column doesn't pay for every row of a common one.
func (k *cursor) seek(row int32) {
	reach := 2
	for k.at+reach < len(k.rows) && k.rows[k.at+reach] < row {
		reach *= 2
	}
	skip, _ := slices.BinarySearch(k.rows[k.at:min(k.at+reach, len(k.rows))], row)
	k.at += skip
}

// source returns as much of the row's value as can be borrowed from.
func (k *cursor) source(row int32) []byte {
	e := k.cell(row)
	if e == none {
		return nil
	}
	value := k.values.Value(e)
	return value[:min(len(value), maxSource)]
}

// A columnCoder holds the models for one pass over a column.
type columnCoder struct {
	plan
	choice           chooser
	speller          speller
	parents, sources cursor
	spelling         spelling // of the value in hand
}

func newColumnCoder(p plan) *columnCoder {
	return &columnCoder{
		plan:    p,
		choice:  chooser{runs: p.runs, counted: p.counted},
		speller: speller{templates: newTemplates(p.byWord)},
		parents: cursor{column: p.parent},
		sources: cursor{column: p.source},
	}
}

func (m *columnCoder) choose(c *coder, row int32, lane uint8, want entry) (e entry, isNew bool) {
	if m.constant && m.choice.size > 0 {
		return 1, false
	}
	key := m.parents.cell(row)
	if m.cyclic {
		key = m.choice.lanes[lane].last
	}
	return m.choice.code(c, lane, key, want)
}

// encode writes the column's first n cells by plan p.
func (col *column) encode(c *coder, p plan, laneOf []uint8, n int) {
	m, t := newColumnCoder(p), tokenizer{style: p.style}
	coded := make([]entry, 1+min(n, col.values.Len())) // the decoder's latest entry for each of ours
	for i, row := range col.rows[:n] {
		cell := col.cells[i]
		e, isNew := m.choose(c, row, laneOf[row], coded[cell])
		if coded[cell] = e; isNew {
			source := m.sources.source(row)
			m.spelling = t.spell(col.values.Value(cell), source)
			m.speller.code(c, nil, laneOf[row], source, &m.spelling)
		}
	}
}

// decode reads the cells of a column whose rows and plan are known.
func (col *column) decode(c *coder, laneOf []uint8, room *room) {
	m, values, n := newColumnCoder(col.plan), &col.values, len(col.rows)
	col.cells, col.values = room.cells.take(n), coding.DictionaryIn(room.bytes.rest(), room.ends.rest())
	defer func() {
		room.bytes.used += len(values.Data)
		room.ends.used += values.Len() + 1
	}()
	if p := col.parent; p != nil && !p.counted && !p.constant {
		p.dropDuplicates()
	}
	allNew := col.parent == nil && !(col.constant || col.cyclic || col.runs || col.counted)
	for i, row := range col.rows {
		e, isNew := entry(i+1), true
		if !allNew {
			e, isNew = m.choose(c, row, laneOf[row], none)
		}
		if isNew {
			values.Reserve()
			values.Data = m.speller.code(c, values.Data, laneOf[row], m.sources.source(row), &m.spelling)
			values.Seal()
		}
		if col.cells[i] = e; !c.spend(len(values.Value(e))) {
			return
		} else if col.constant {
			col.repeatFirst(c)
			return
		}
	}
}

// repeatFirst gives all of a constant column's cells the first one's value.
func (col *column) repeatFirst(c *coder) {
	for i := range col.cells {
		col.cells[i] = col.cells[0]
	}
	c.spend(int(min(int64(len(col.cells)-1)*int64(len(col.values.Data)), MaxRaw+1)))
}

// dropDuplicates gives a decoded column one entry for each value, as the
// encoder's has and a counted one has anyway. A parent needs that.
func (col *column) dropDuplicates() {
	var distinct coding.Dictionary
	for i, e := range col.cells {
		col.cells[i] = distinct.Intern(col.values.Value(e), lastOf(col.cells[:i]))
	}
	col.values, col.counted = distinct, true
}

// code codes what the decoder must know of a plan.
func (p *plan) code(c *coder, o *planOdds, earlier []*column) {
	if p.constant = c.Flag(&o.constant, p.constant); p.constant {
		return
	}
	p.parent = codeColumn(c, &o.parent, p.parent, earlier)
	p.source = codeColumn(c, &o.source, p.source, earlier)
	p.cyclic = c.Flag(&o.cyclic, p.cyclic)
	p.runs = c.Flag(&o.runs, p.runs)
	p.counted = c.Flag(&o.counted, p.counted)
	p.byWord = c.Flag(&o.byWord, p.byWord)
}

type planOdds struct{ constant, parent, source, cyclic, runs, counted, byWord coding.Odds }

// codeColumn codes nil, or one of some columns.
func codeColumn(c *coder, some *coding.Odds, col *column, among []*column) *column {
	if len(among) == 0 || !c.Flag(some, col != nil) {
		return nil
	}
	return among[c.Uniform(uint64(len(among)), uint64(slices.Index(among, col)))]
}
