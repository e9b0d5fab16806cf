package tally

import (
	"cmp"
	"encoding/binary"
	"slices"
	"strings"

	"tidewater/internal/base/wire"
)

// A table counts rows of values. Groups are many and their values few, so each column has a dictionary, and a row is
// found, sorted and sent by its values' numbers.
type table struct {
	columns []column
	counts  []int64 // of each row
	bytes   int     // of the dictionaries
	ids     []int32 // scratch
}

type column struct {
	values []string
	ids    map[string]int32 // of those
	last   int32            // the id that was last asked for, as neighbours are often alike
	cells  []int32          // each row's id
	// prefixes numbers the rows' different beginnings up to this column: by the number of the one before, and the id.
	prefixes map[uint64]int32
}

func newTable(width int) *table {
	t := &table{columns: make([]column, width), ids: make([]int32, width)}
	for i := range t.columns {
		t.columns[i].ids, t.columns[i].prefixes = map[string]int32{}, map[uint64]int32{}
	}
	return t
}

// set chooses a column's value for the next call of add.
func (t *table) set(column int, value []byte) {
	c := &t.columns[column]
	if len(c.values) == 0 || c.values[c.last] != string(value) {
		var known bool
		if c.last, known = c.ids[string(value)]; !known {
			c.last, c.values, t.bytes = int32(len(c.values)), append(c.values, string(value)), t.bytes+len(value)
			c.ids[c.values[c.last]] = c.last
		}
	}
	t.ids[column] = c.last
}

// add counts n more in the row of the values that are set, and returns its number. After an error the table is of no use.
func (t *table) add(n int64) (int, error) {
	var row int32
	for i, id := range t.ids {
		if i == 0 {
			row = id
			continue
		}
		prefixes, prefix := t.columns[i].prefixes, uint64(row)<<32|uint64(id)
		var known bool
		if row, known = prefixes[prefix]; !known {
			row = int32(len(prefixes))
			prefixes[prefix] = row
		}
	}
	if int(row) >= len(t.counts) {
		if int(row) > len(t.counts) || row == maxGroups || t.bytes > maxGroupBytes {
			return 0, ErrTooManyGroups
		}
		for i, id := range t.ids {
			t.columns[i].cells = append(t.columns[i].cells, id)
		}
		t.counts = append(t.counts, 0)
	}
	t.counts[row] += n
	return int(row), nil
}

func (t *table) value(row, column int) string {
	c := &t.columns[column]
	return c.values[c.cells[row]]
}

// An order lists the ids of some values, the least first.
type order func(values []string) []int32

func byBytes(values []string) []int32 {
	return sortedIDs(values, func(a, b *string) int { return strings.Compare(*a, *b) })
}

func sortedIDs[T any](values []T, compare func(a, b *T) int) []int32 {
	ids := upTo(len(values))
	slices.SortFunc(ids, func(a, b int32) int { return compare(&values[a], &values[b]) })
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
	for i, c := range slices.Backward(t.columns) {
		next := make([]int32, len(c.values)) // the place of each value's next row
		for _, id := range c.cells {
			next[id]++
		}
		var at int32
		ids[i] = by(c.values)
		for _, id := range ids[i] {
			next[id], at = at, at+next[id]
		}
		for _, row := range rows {
			id := c.cells[row]
			placed[next[id]] = row
			next[id]++
		}
		rows, placed = placed, rows
	}
	return rows, ids
}

// encode returns the dictionaries, and then each row's ids and count, followed by what more appends. Equal tables have
// equal bytes.
func (t *table) encode(more func(dst []byte, row int) []byte) (out []byte) {
	if len(t.counts) == 0 {
		return nil
	}
	rows, ids := t.sorted(byBytes)
	ranks := make([][]uint64, len(ids))
	for i, c := range t.columns {
		out, ranks[i] = binary.AppendUvarint(out, uint64(len(c.values))), make([]uint64, len(c.values))
		for rank, id := range ids[i] {
			out, ranks[i][id] = wire.AppendBytes(out, c.values[id]), uint64(rank)
		}
	}
	out = slices.Grow(out, len(rows)*(2*len(ids)+1))
	for _, row := range rows {
		for i := range t.columns {
			out = binary.AppendUvarint(out, ranks[i][t.columns[i].cells[row]])
		}
		if out = binary.AppendUvarint(out, uint64(t.counts[row])); more != nil {
			out = more(out, int(row))
		}
	}
	return out
}

// merge adds an encoded table. more reads what follows a row.
func (t *table) merge(encoded []byte, more func(r *wire.Reader, row int) error) error {
	if len(encoded) == 0 {
		return nil
	}
	r, values := wire.NewReader(encoded), make([][][]byte, len(t.columns))
	ids := make([][]int32, len(t.columns)) // one more than the id here, once a row has had the value
	for i := range values {
		values[i] = make([][]byte, min(r.Count(1), maxGroups))
		for rank := range values[i] {
			values[i][rank] = r.Bytes()
		}
		ids[i] = make([]int32, len(values[i]))
	}
	for r.Len() > 0 {
		for i := range ids {
			rank := r.Uvarint()
			if rank >= uint64(len(ids[i])) {
				return wire.ErrMalformed
			} else if ids[i][rank] == 0 {
				t.set(i, values[i][rank])
				ids[i][rank] = t.ids[i] + 1
			}
			t.ids[i] = ids[i][rank] - 1
		}
		row, err := t.add(int64(r.Uvarint()))
		if err == nil && more != nil {
			err = more(&r, row)
		}
		if err = cmp.Or(r.Err(), err); err != nil {
			return err
		}
	}
	return r.Err()
}
