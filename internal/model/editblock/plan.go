package editblock

import (
	"math"
	"slices"
)

const (
	// maxCandidates bounds the search for a parent or a source in a wide table.
	maxCandidates = 32
	// surveyCells is how many of a column's cells the search for a parent reads.
	surveyCells = 4096
)

// choosePlans plans every column, and returns them in the order of coding.
//
// A column can only determine one that has no more values than itself, so the
// most varied go first. Keys go last: they determine nothing, being unique,
// and are often made of other fields.
func (t *table) choosePlans() []*column {
	order := slices.Clone(t.fields)
	slices.SortStableFunc(order, func(a, b *column) int { return b.values.Len() - a.values.Len() })
	order = append(order, t.keys)
	var varied []*column
	for _, col := range order {
		if col.constant = col.values.Len() == 1; col.constant {
			continue
		}
		t.chooseRepeats(col, varied)
		t.chooseSpelling(col, varied)
		t.chooseRespelling(col)
		if len(varied) < maxCandidates {
			varied = append(varied, col)
		}
	}
	return order
}

// chooseRepeats decides how the column's repeated values are predicted.
func (t *table) chooseRepeats(col *column, earlier []*column) {
	if col.counted = col.values.Len() < len(col.cells); !col.counted {
		return
	}
	s := newSurvey(col, t.laneOf)
	least := math.Inf(1)
	try := func(parent *column, cyclic bool) {
		const naming = 12 // bits to name a parent and learn its odds
		with, without := s.estimate(parent, cyclic)
		if cost := min(with, without) + naming*float64(one(parent != nil || cyclic)); cost < least {
			least, col.parent, col.cyclic, col.runs = cost, parent, cyclic, with < without
		}
	}
	try(nil, false)
	try(nil, true)
	for _, parent := range earlier {
		if parent.values.Len() < len(parent.cells) {
			try(parent, false)
		}
	}
}

// shapesRun reports whether rows tend to have the shape of the row before.
func (t *table) shapesRun() bool {
	col := &column{rows: t.keys.rows, cells: t.shapeOf}
	with, without := newSurvey(col, make([]uint8, len(t.shapeOf))).estimate(nil, false)
	return with < without
}

// A survey estimates what a chooser would spend on the start of a column, at a
// small part of the cost of running one.
type survey struct {
	rows    []int32
	cells   []surveyed
	guesses []entry
}

type surveyed struct {
	value, last entry // last is the lane's
	lane, isNew uint8
	// Bits to pick the value by count, in a chooser with runs and without.
	pickWith, pickWithout float32
}

func newSurvey(col *column, laneOf []uint8) *survey {
	n := min(len(col.cells), surveyCells)
	s := &survey{rows: col.rows[:n], cells: make([]surveyed, n)}
	all, starts := make([]float64, n+1), make([]float64, n+1) // by entry; totals at 0
	var last [lanes]entry
	for i, e := range col.cells[:n] {
		lane := laneOf[s.rows[i]]
		cell := surveyed{value: e, last: last[lane], lane: lane, isNew: uint8(one(all[e] == 0))}
		if all[e] > 0 {
			cell.pickWithout = float32(math.Log2(all[0] / all[e]))
		}
		weight := float64(pickWeight - (pickWeight-1)*cell.isNew)
		all[0], all[e] = all[0]+weight, all[e]+weight
		if e != cell.last {
			if starts[e] > 0 {
				cell.pickWith = float32(math.Log2(starts[0] / starts[e]))
			}
			starts[0], starts[e] = starts[0]+weight, starts[e]+weight
		}
		s.cells[i], last[lane] = cell, e
	}
	return s
}

// estimate returns the bits for a chooser with runs and without.
func (s *survey) estimate(parent *column, cyclic bool) (with, without float64) {
	s.guesses = append(s.guesses[:0], make([]entry, 1+len(s.cells))...)
	if parent != nil {
		s.guesses = append(s.guesses, make([]entry, parent.values.Len())...)
	}
	var tally [lanes][keyStates][ways]int
	var lastKey [lanes]entry
	var pickWith, pickWithout float32
	parents := cursor{column: parent}
	for i := range s.cells {
		cell := &s.cells[i]
		key := parents.cell(s.rows[i])
		if cyclic {
			key = cell.last
		}
		guess, way := s.guesses[key], byGuess
		if guess != cell.value {
			pickWith, pickWithout = pickWith+cell.pickWith, pickWithout+cell.pickWithout
			if way = byCount - int(cell.isNew); cell.value == cell.last {
				way = byLast
			}
		}
		tally[cell.lane][keyState(key, lastKey[cell.lane], guess)][way]++
		if lastKey[cell.lane] = key; key != none {
			s.guesses[key] = cell.value
		}
	}
	with, without = float64(pickWith), float64(pickWithout)
	for _, lane := range tally {
		for _, n := range lane {
			with += entropy(n[byGuess], n[byLast], n[byNothing], n[byCount])
			without += entropy(n[byGuess], n[byNothing], n[byLast]+n[byCount])
		}
	}
	return with, without
}

// entropy is the bits to code a sequence in which outcomes occur so many times.
func entropy(counts ...int) (bits float64) {
	total := 0
	for _, n := range counts {
		if total += n; n > 1 {
			bits -= float64(n) * math.Log2(float64(n))
		}
	}
	return bits + float64(total)*math.Log2(float64(max(total, 1)))
}
