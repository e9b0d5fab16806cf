package editblock

import (
	"tidewater/internal/base/coding"
	"tidewater/internal/model/record"
)

// codeShapes codes the shape of every row. Shapes repeat as values do.
func (t *table) codeShapes(c *coder) {
	var runs coding.Odds
	choice := chooser{counted: true, runs: c.Flag(&runs, !c.Decoding && t.shapesRun())}
	m := shapeModel{columns: make([]shapeColumn, len(t.fields)), opBits: 2 + one(t.anyOps)}
	var costs []int // by shape: the least that a row adds to the edits
	for row, want := range t.shapeOf {
		n, isNew := choice.code(c, 0, none, want)
		if isNew && !c.Decoding {
			m.code(c, t.fields, t.shapes[n-1])
		} else if isNew {
			s := m.code(c, t.fields, shape{})
			t.shapes, costs = append(t.shapes, s), append(costs, s.overhead())
			c.failed = c.failed || len(t.shapes)*len(t.fields) > maxShapeBits
		}
		if c.Decoding {
			if t.shapeOf[row], t.laneOf[row] = n, t.shapes[n-1].lane(); !c.spend(costs[n-1]) {
				return
			}
		}
	}
}

// overhead is the least that a row's canonical bytes hold besides its values.
func (s shape) overhead() int {
	size := record.Edit{}.Size()
	for _, col := range s.fields {
		size += len(col.name) + 1
	}
	return size
}

// A shapeModel codes a new shape as its op and one answer for each column.
type shapeModel struct {
	ops     [8]coding.Odds
	opBits  int
	columns []shapeColumn
	// By lane, whether the lane's last two new shapes had the column, and
	// whether the column before it is present, and was in the last.
	has [lanes][4][4]coding.Odds
}

type shapeColumn [lanes]uint8 // the last two answers, as bits

func (m *shapeModel) code(c *coder, columns []*column, want shape) shape {
	mask := record.Op(1<<m.opBits - 1) // with two bits, Import is 0
	s := shape{op: (record.Op(c.Tree(m.ops[:], m.opBits, uint64(want.op&mask)))-1)&mask + 1}
	c.failed = c.failed || !s.op.Valid()
	lane, before := s.lane(), uint8(0)
	for i, col := range columns {
		had := &m.columns[i][lane]
		has := c.Flag(&m.has[lane][*had][before], len(want.fields) > len(s.fields) && want.fields[len(s.fields)] == col)
		if has {
			s.fields = append(s.fields, col)
		}
		*had = *had<<1&2 | uint8(one(has))
		before = *had
	}
	return s
}

// placeRows tells each column which rows have it.
func (t *table) placeRows() {
	uses := make([]int, len(t.shapes))
	for _, n := range t.shapeOf {
		uses[n-1]++
	}
	cells := map[*column]int{}
	for i, s := range t.shapes {
		for _, col := range s.fields {
			cells[col] += uses[i]
		}
	}
	for col, n := range cells {
		col.rows = t.room.cells.take(n)[:0]
	}
	t.keys.rows = t.room.cells.take(len(t.shapeOf))
	for row, n := range t.shapeOf {
		t.keys.rows[row] = int32(row)
		for _, col := range t.shapes[n-1].fields {
			col.rows = append(col.rows, int32(row))
		}
	}
}
