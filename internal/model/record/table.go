package record

import (
	"cmp"
	"encoding/binary"
	"slices"

	"tidewater/internal/base/wire"
)

// A table is a State spread out for the merge rule to work on.
//
// Functions take and return tables by value, so that the compiler can leave a
// tableSpace on the stack and ordinary records cost no allocation.
type table struct {
	sources []source // in ascending order of dot
	cells   []cell   // in ascending order of name, then source
}

// A source is a commit that still has a value in the record.
type source struct {
	dot  Dot
	mark mark
}

// A mark is what a source holds for DeletedField, which every edit writes.
type mark byte

const (
	unmarked mark = iota // a later edit replaced it
	markLive
	markDeleted
	markSummary   // stands in a summary's history where a whole state has its first mark
	markDisplaced // an Import replaced it, and the source's values are not shown
)

// stands reports whether the mark is a value of DeletedField.
func (m mark) stands() bool { return m == markLive || m == markDeleted }

func (m mark) valid() bool { return m <= markDeleted || m == markDisplaced }

// replaced returns what a later edit leaves of the mark.
func (m mark) replaced() mark {
	if m == markDisplaced {
		return m
	}
	return unmarked
}

// displaced returns what another member's later Import leaves of the mark. A delete stands, and is then a conflict.
func (m mark) displaced() mark {
	if m == markDeleted {
		return m
	}
	return markDisplaced
}

// common merges the marks that two roots hold for one source.
func (m mark) common(o mark) mark {
	if m == unmarked || o == unmarked {
		return max(m, o).replaced()
	}
	return max(m, o)
}

// A cell is one value of one field.
type cell struct {
	name   Name
	value  Text
	source int // index in table.sources
}

func (c *cell) compare(o *cell) int {
	return cmp.Or(c.name.Compare(o.name), c.source-o.source)
}

const fewDots, fewCells = 8, 48

type tableSpace struct {
	sources [fewDots]source
	cells   [fewCells]cell
}

func (s *tableSpace) table() table { return table{s.sources[:0], s.cells[:0]} }

// readSources reads the start of a history. A lone dot is the whole history,
// and takes its mark from the state's flags.
func readSources(dst []source, r *wire.Reader, flags byte) []source {
	first := readDot(r)
	if r.Err() != nil {
		return dst
	}
	if r.Len() == 0 {
		return append(dst, source{first, markLive + mark(flags&flagDeleted)})
	}
	dst = append(dst, source{first, mark(r.Byte())})
	for n := r.Count(minDotSize + 1); n > 0 && r.Err() == nil; n-- {
		dst = append(dst, source{readDot(r), mark(r.Byte())})
	}
	return dst
}

// decodeTable fills the empty table t from s. It checks enough that the table
// is safe to use; State.Validate checks the rest.
func decodeTable(t table, s State) (_ table, ok bool) {
	if len(s) == 0 {
		return t, true
	}
	flags, history, shown := s.split()
	r := wire.NewReader(history)
	t.sources = readSources(t.sources, &r, flags)
	var owners, hidden []byte
	if r.Len() > 0 {
		if len(t.sources) > 0 && t.sources[0].mark == markSummary {
			return t, false
		}
		size, n := uvarint(history[len(history)-r.Len():])
		if rest := history[len(history)-r.Len()+n:]; n > 0 && size <= uint64(len(rest)) {
			owners, hidden = rest[:size], rest[size:]
		} else {
			return t, false
		}
	}
	if r.Err() != nil {
		return t, false
	}
	for position := uint64(0); len(shown) > 0; position++ {
		var c cell
		if c.name, c.value, shown = CutField(shown); c.name == nil {
			return t, false
		}
		for len(hidden) > 0 {
			h, rest := cutHidden(hidden, len(t.sources))
			if h.name.Compare(c.name) != 0 {
				break
			}
			t.cells, hidden = append(t.cells, h), rest
		}
		if len(owners) > 0 {
			c.source, owners = cutOwner(owners, position, len(t.sources))
		}
		t.cells = append(t.cells, c)
	}
	if slices.ContainsFunc(t.sources, func(s source) bool { return s.mark == markDisplaced }) {
		// A displaced value may have a greater dot than the one shown, or a field to itself.
		for len(hidden) > 0 {
			var c cell
			if c, hidden = cutHidden(hidden, len(t.sources)); c.name == nil {
				return t, false
			}
			t.cells = append(t.cells, c)
		}
		slices.SortFunc(t.cells, func(a, b cell) int { return a.compare(&b) })
	}
	return t, len(owners) == 0 && len(hidden) == 0
}

// cutOwner returns the source of the shown field at a position: the first,
// unless the next entry of owners names another.
func cutOwner(owners []byte, position uint64, sources int) (source int, rest []byte) {
	at, n := uvarint(owners)
	if n == 0 || at != position {
		return 0, owners
	}
	index, m := uvarint(owners[n:])
	if m == 0 || index >= uint64(sources) {
		return 0, owners
	}
	return int(index), owners[n+m:]
}

// cutHidden reads one value that is not shown. Its name is nil if it is malformed.
func cutHidden(hidden []byte, sources int) (c cell, rest []byte) {
	index, n := uvarint(hidden)
	if n == 0 || index >= uint64(sources) {
		return cell{}, hidden
	}
	c.name, c.value, rest = CutField(hidden[n:])
	c.source = int(index)
	return c, rest
}

func (t table) sorted() bool {
	for i, src := range t.sources {
		if !src.mark.valid() || i > 0 && t.sources[i-1].dot.Compare(src.dot) >= 0 {
			return false
		}
	}
	for i := 1; i < len(t.cells); i++ {
		if t.cells[i-1].compare(&t.cells[i]) >= 0 {
			return false
		}
	}
	return true
}

// last reports whether cell i has the greatest dot of its field.
func (t table) last(i int) bool {
	return i+1 == len(t.cells) || t.cells[i].name.Compare(t.cells[i+1].name) != 0
}

func (t table) displaced(i int) bool { return t.sources[t.cells[i].source].mark == markDisplaced }

// shown reports whether cell i has the greatest dot of its field, but for displaced ones.
func (t table) shown(i int) bool {
	if t.displaced(i) {
		return false
	}
	for !t.last(i) && t.displaced(i+1) {
		i++
	}
	return t.last(i)
}

// flags works out a state's flags; ok is false if no source has a mark, so
// that there is no record.
func (t table) flags() (flags byte, ok bool) {
	var live, deleted bool
	for _, src := range t.sources {
		live, deleted = live || src.mark == markLive, deleted || src.mark == markDeleted
	}
	if !live {
		return flagDeleted, deleted
	}
	conflict, shows := deleted, false
	for i := 0; i < len(t.cells) && !conflict; i++ {
		if shows = shows || !t.displaced(i); t.last(i) {
			conflict, shows = !shows && !t.cells[i].value.IsNull(), false
		} else {
			conflict = !t.cells[i].value.Equal(t.cells[i+1].value)
		}
	}
	if conflict {
		return flagConflict, true
	}
	return 0, true
}

// prune drops the sources that hold nothing, in place.
func (t table) prune() table {
	var buf [fewDots]int
	moved := append(buf[:0], make([]int, len(t.sources))...) // first, how many cells each has
	for i := range t.cells {
		moved[t.cells[i].source]++
	}
	kept := 0
	for i, src := range t.sources {
		if moved[i] > 0 || src.mark.stands() {
			t.sources[kept], moved[i] = src, kept
			kept++
		}
	}
	if kept < len(t.sources) {
		for i := range t.cells {
			t.cells[i].source = moved[t.cells[i].source]
		}
	}
	return table{t.sources[:kept], t.cells}
}

// encode appends the table's canonical bytes to dst[:0], pruning it on the way.
func (t table) encode(dst []byte) State {
	flags, ok := t.flags()
	if !ok {
		return nil
	}
	t = t.prune()
	var buf [256]byte
	dst = appendHead(dst[:0], flags, t.appendHistory(buf[:0]))
	for i := range t.cells {
		if t.shown(i) {
			dst = AppendField(dst, t.cells[i].name, t.cells[i].value)
		}
	}
	return dst
}

func (t table) appendHistory(dst []byte) []byte {
	dst = t.sources[0].dot.append(dst)
	if len(t.sources) == 1 {
		return dst
	}
	dst = binary.AppendUvarint(append(dst, byte(t.sources[0].mark)), uint64(len(t.sources)-1))
	for _, src := range t.sources[1:] {
		dst = append(src.dot.append(dst), byte(src.mark))
	}
	var ownerSpace, hiddenSpace [128]byte
	owners, hidden, position := ownerSpace[:0], hiddenSpace[:0], uint64(0)
	for i := range t.cells {
		c := &t.cells[i]
		if !t.shown(i) {
			hidden = AppendField(binary.AppendUvarint(hidden, uint64(c.source)), c.name, c.value)
			continue
		}
		if c.source != 0 {
			owners = binary.AppendUvarint(binary.AppendUvarint(owners, position), uint64(c.source))
		}
		position++
	}
	return append(wire.AppendBytes(dst, owners), hidden...)
}
