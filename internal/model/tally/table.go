package tally

import (
	"bytes"
	"encoding/binary"
	"slices"
	"sync"

	"tidewater/internal/base/wire"
)

// A table counts rows of values. Groups are many and their values few, so each column has a dictionary, and a row is
// found, sorted and sent by its values' numbers.
type table struct {
	columns []dictionary
	rows    dictionary // of their values' numbers
	counts  []int64    // of each row
	next    []byte     // the row that is being set
}

const idSize = 4

func newTable(width int) *table {
	if t, _ := spareTables.Get().(*table); t != nil && len(t.columns) == width {
		return t
	}
	return &table{columns: make([]dictionary, width), next: make([]byte, width*idSize)}
}

// spareTables have grown to the size of a segment's, and are likely to be in the processor's cache.
var spareTables sync.Pool

func (t *table) release() {
	for i := range t.columns {
		t.columns[i].reset()
	}
	t.rows.reset()
	t.counts = t.counts[:0]
	clear(t.next)
	spareTables.Put(t)
}

func idIn(row []byte, column int) int32 {
	return int32(binary.LittleEndian.Uint32(row[column*idSize:]))
}

func (t *table) setID(column int, id int32) {
	binary.LittleEndian.PutUint32(t.next[column*idSize:], uint32(id))
}

// set chooses a column's value for the next call of add. Neighbours often have the same.
func (t *table) set(column int, value []byte) {
	if c := &t.columns[column]; c.len() == 0 || !bytes.Equal(c.at(idIn(t.next, column)), value) {
		t.setID(column, c.number(value))
	}
}

// add counts n more in the row of the values that are set, and returns its number. After an error the table is of no use.
func (t *table) add(n int64) (int, error) {
	return t.count(int(t.rows.number(t.next)), n)
}

// addAll is add for up to atOnce rows, which lie end to end. It gives their numbers.
func (t *table) addAll(places []int32, rows []byte, counts []int64) (err error) {
	var each [atOnce][]byte
	for i := range counts {
		each[i] = rows[i*len(t.next):][:len(t.next)]
	}
	t.rows.numbers(places, each[:len(counts)])
	for i := 0; i < len(counts) && err == nil; i++ {
		_, err = t.count(int(places[i]), counts[i])
	}
	return err
}

func (t *table) count(row int, n int64) (int, error) {
	if row >= len(t.counts) {
		size := 0
		for i := range t.columns {
			size += len(t.columns[i].text)
		}
		if row > len(t.counts) || row == maxGroups || size > maxGroupBytes {
			return 0, ErrTooManyGroups
		} else if row == cap(t.counts) {
			t.counts = slices.Grow(t.counts, cap(t.rows.ends)-row)
		}
		t.counts = append(t.counts, 0)
	}
	t.counts[row] += n
	return row, nil
}

func (t *table) id(row int32, column int) int32 {
	return idIn(t.rows.text, int(row)*len(t.columns)+column)
}

func (t *table) value(row int32, column int) []byte { return t.columns[column].at(t.id(row, column)) }

// An order lists the numbers of some values, the least first.
type order func(*dictionary) []int32

func asMet(d *dictionary) []int32 { return upTo(d.len()) }

func byBytes(d *dictionary) []int32 {
	ids := asMet(d)
	slices.SortFunc(ids, func(a, b int32) int { return bytes.Compare(d.at(a), d.at(b)) })
	return ids
}

func upTo(n int) []int32 {
	numbers := make([]int32, n)
	for i := range numbers {
		numbers[i] = int32(i)
	}
	return numbers
}

// sorted lists the rows in an order of their values, and each column's ids in that order. Only the dictionaries are
// compared: the rows are then placed by counting, from the last column to the first.
func (t *table) sorted(by order) (rows []int32, ids [][]int32) {
	rows, ids = upTo(len(t.counts)), make([][]int32, len(t.columns))
	placed := make([]int32, len(rows))
	for i := len(t.columns) - 1; i >= 0; i-- {
		next := make([]int32, t.columns[i].len()) // the place of each value's next row
		for row := range rows {
			next[t.id(int32(row), i)]++
		}
		var at int32
		ids[i] = by(&t.columns[i])
		for _, id := range ids[i] {
			next[id], at = at, at+next[id]
		}
		for _, row := range rows {
			id := t.id(row, i)
			placed[next[id]] = row
			next[id]++
		}
		rows, placed = placed, rows
	}
	return rows, ids
}

// encode returns the dictionaries, the number of rows, and each row's ids and count. Then comes what more appends for
// each row. If they are sorted, equal tables have equal bytes.
func (t *table) encode(sorted bool, more func(dst []byte, row int) []byte) (out []byte) {
	if len(t.counts) == 0 {
		return nil
	}
	rows, ids, size := upTo(len(t.counts)), make([][]int32, len(t.columns)), len(t.counts)*(2*len(t.columns)+1)
	for i := range t.columns {
		ids[i], size = asMet(&t.columns[i]), size+len(t.columns[i].text)+len(t.columns[i].ends)
	}
	if out = make([]byte, 0, size); sorted {
		rows, ids = t.sorted(byBytes)
	}
	ranks := make([][]int32, len(ids))
	for i := range t.columns {
		out, ranks[i] = binary.AppendUvarint(out, uint64(len(ids[i]))), make([]int32, len(ids[i]))
		for rank, id := range ids[i] {
			out, ranks[i][id] = wire.AppendBytes(out, t.columns[i].at(id)), int32(rank)
		}
	}
	out = binary.AppendUvarint(out, uint64(len(rows)))
	for _, row := range rows {
		for i := range ranks {
			out = binary.AppendUvarint(out, uint64(ranks[i][t.id(row, i)]))
		}
		out = binary.AppendUvarint(out, uint64(t.counts[row]))
	}
	for i := 0; i < len(rows) && more != nil; i++ {
		out = more(out, int(rows[i]))
	}
	return out
}

// merge adds an encoded table. more reads what follows for a row.
func (t *table) merge(encoded []byte, more func(r *wire.Reader, row int) error) error {
	if len(encoded) == 0 {
		return nil
	}
	r, ids := wire.NewReader(encoded), make([][]int32, len(t.columns))
	for i := range ids {
		ids[i] = make([]int32, min(r.Count(1), maxGroups))
		var values [atOnce][]byte
		for some := range slices.Chunk(ids[i], atOnce) {
			for n := range some {
				values[n] = r.Bytes()
			}
			t.columns[i].numbers(some, values[:len(some)])
		}
	}
	rows := min(r.Count(len(ids)+1), maxGroups)
	t.rows.grow(rows - len(t.counts))
	var counts [atOnce]int64
	places, batch := make([]int32, rows), make([]byte, 0, atOnce*len(t.next))
	for some := range slices.Chunk(places, atOnce) {
		batch = batch[:0]
		for row := range some {
			for i := range ids {
				rank := r.Uvarint()
				if rank >= uint64(len(ids[i])) {
					return wire.ErrMalformed
				}
				batch = binary.LittleEndian.AppendUint32(batch, uint32(ids[i][rank]))
			}
			counts[row] = int64(r.Uvarint())
		}
		if err := t.addAll(some, batch, counts[:len(some)]); err != nil {
			return err
		}
	}
	for i := 0; i < len(places) && more != nil; i++ {
		if err := more(&r, int(places[i])); err != nil {
			return err
		}
	}
	return r.Close()
}

// A queue has the values of rows that are yet to be counted, once each.
type queue struct {
	text []byte
	ends []int // of each row's values in turn
	rows []byte
}

// flush adds a queue's rows, and empties it.
func (t *table) flush(q *queue) error {
	width := len(t.columns)
	n := len(q.ends) / width
	q.rows = slices.Grow(q.rows[:0], n*len(t.next))[:n*len(t.next)]
	var values [atOnce][]byte
	var ids [atOnce]int32
	var ones [atOnce]int64
	for column := range width {
		for row := range n {
			start, at := 0, row*width+column
			if at > 0 {
				start = q.ends[at-1]
			}
			values[row], ones[row] = q.text[start:q.ends[at]], 1
		}
		t.columns[column].numbers(ids[:], values[:n])
		for row := range n {
			binary.LittleEndian.PutUint32(q.rows[(row*width+column)*idSize:], uint32(ids[row]))
		}
	}
	q.text, q.ends = q.text[:0], q.ends[:0]
	return t.addAll(ids[:], q.rows, ones[:n])
}
