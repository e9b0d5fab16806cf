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
	sources []source // in ascending order
	cells   []cell   // in ascending order of name, then source
}

type source struct {
	Source
	displaced, idle bool // set by table.judge. An idle source is displaced too
}

// A cell is one value of one field.
type cell struct {
	name    Name
	value   Text
	source  int  // index in table.sources
	yielded bool // set by table.judge: it gives way to an edit of its row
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

// A sourceReader reads the sources that start a history. It fails on a summary, once it has read its dot.
type sourceReader struct {
	wire.Reader
	flags   byte // of the state, which give the mark of a lone dot
	started bool
	lone    bool // the history has one source, and nothing else
	left    int
	first   Dot // the origin of the first source
}

func readSources(history []byte, flags byte) sourceReader {
	return sourceReader{Reader: wire.NewReader(history), flags: flags, left: 1}
}

// next sets s, and reports whether there was another source.
func (r *sourceReader) next(s *Source) bool {
	if r.left == 0 {
		return false
	}
	if *s = (Source{Dot: readDot(&r.Reader)}); r.Err() != nil {
		return false
	}
	if r.Len() == 0 && !r.started {
		s.Origin, s.Mark = s.Dot.untwinned(), MarkLive+Mark(r.flags&flagDeleted)
	} else {
		s.readAfterDot(&r.Reader, &r.first)
	}
	if r.left--; !r.started {
		if r.started, r.lone, r.first = true, r.Len() == 0, s.Origin; !r.lone {
			r.left = r.Count(minDotSize + 1)
		}
	}
	return true
}

// decodeTable fills the empty table t from s. It checks enough that the table
// is safe to use; State.Validate checks the rest.
func decodeTable(t table, s State) (_ table, ok bool) {
	if len(s) == 0 {
		return t, true
	}
	flags, history, shown := s.split()
	r := readSources(history, flags)
	for src := (source{}); r.next(&src.Source); {
		t.sources = append(t.sources, src)
	}
	if r.Err() != nil {
		return t, false
	}
	var owners, hidden []byte
	if rest := history[len(history)-r.Len():]; !r.lone {
		size, n := uvarint(rest)
		if n == 0 || size > uint64(len(rest)-n) {
			return t, false
		}
		owners, hidden = rest[n:][:size], rest[n:][size:]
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
	if t.mayDisplace() {
		// A displaced value may come after the one shown, or a field to itself.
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
	for i := 1; i < len(t.sources); i++ {
		if t.sources[i-1].compare(&t.sources[i].Source) >= 0 {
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

// last reports whether cell i is the last of its field.
func (t *table) last(i int) bool {
	if i+1 == len(t.cells) {
		return true
	}
	name, next := t.cells[i].name, t.cells[i+1].name
	return name[0] != next[0] || string(name) != string(next)
}

func (t *table) displaced(i int) bool {
	return t.cells[i].yielded || t.sources[t.cells[i].source].displaced
}

// shown reports whether cell i is the last of its field, but for displaced ones.
func (t *table) shown(i int) bool {
	if t.displaced(i) {
		return false
	}
	for !t.last(i) && t.displaced(i+1) {
		i++
	}
	return t.last(i)
}

func (t table) mayDisplace() bool {
	for i := range t.sources {
		if t.sources[i].Mark == MarkDisplaced || len(t.sources[i].Hiders) > 0 || t.sources[i].mayIdle() {
			return true
		}
	}
	return false
}

// judge works out which sources are displaced or idle, and returns the stamps.
func (t table) judge() (st Stamps) {
	if t.needsStamps() {
		st = *StampsOf(t.shares())
	}
	for i := range t.sources {
		s := &t.sources[i]
		s.idle = st.Idle(&s.Source)
		s.displaced = s.idle || st.displaces(s.Mark, s.Hiders)
	}
	for i := 0; i < len(t.cells) && len(st.edited) > 0; i++ {
		c := &t.cells[i]
		c.yielded = Names(st.yielded(&t.sources[c.source].Source), c.name)
	}
	return st
}

// needsStamps is false for most records: those of one whole write at most, and of edits that have seen it.
func (t table) needsStamps() bool {
	stamped := -1
	for i := range t.sources {
		s := &t.sources[i]
		if len(s.Hiders) > 0 || s.Mark == MarkWithdrawn || s.mayIdle() || s.Stamp != 0 && stamped >= 0 {
			return true
		} else if s.Stamp != 0 {
			stamped = i
		}
	}
	if stamped < 0 || !t.sources[stamped].Omits {
		return false
	}
	answered := Iterate(t.sources[stamped].Answered)
	for i := range t.cells {
		for c := &t.cells[i]; c.source != stamped && string(answered.Name) != string(c.name); {
			if !answered.Next() {
				return true
			}
		}
	}
	return false
}

// flags works out the flags of a judged table that has no idle source.
func (t table) flags(st *Stamps) byte {
	var live, conflict bool
	for i := range t.sources {
		s := &t.sources[i].Source
		live, conflict = live || s.Mark == MarkLive, conflict || st.Deletes(s)
	}
	if !live {
		return flagDeleted
	}
	for i, first, shows := 0, 0, false; i < len(t.cells) && !conflict; i++ {
		if shows = shows || !t.displaced(i); t.last(i) {
			conflict = (!shows || st.mayOmit() && t.omitted(st, first, i)) && !t.cells[i].value.IsNull()
			first, shows = i+1, false
		} else {
			conflict = !t.cells[i].value.Equal(t.cells[i+1].value)
		}
	}
	if conflict {
		return flagConflict
	}
	return 0
}

// omitted reports whether the field of the cells from first to last has an omission.
func (t table) omitted(st *Stamps, first, last int) bool {
	var buf [fewDots]Dot
	origins := buf[:0]
	for _, c := range t.cells[first : last+1] {
		origins = append(origins, t.sources[c.source].Origin)
	}
	_, ok := st.omitter(t.cells[first].name, origins)
	return ok
}

// prune drops the sources that hold nothing, in place.
func (t table) prune() table {
	var buf [fewDots]int
	moved := append(buf[:0], make([]int, len(t.sources))...) // first, how many cells each has
	for i := range t.cells {
		moved[t.cells[i].source]++
	}
	kept := 0
	for i := range t.sources {
		if t.sources[i].tidy(moved[i] > 0) {
			if kept < i {
				t.sources[kept] = t.sources[i]
			}
			moved[i] = kept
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
	if t = t.prune(); t.hasKin() {
		t = t.alike().prune()
	}
	if !slices.ContainsFunc(t.sources, func(s source) bool { return s.Mark.Stands() || s.Copy }) {
		return nil // there is no record
	}
	stamps := t.judge()
	flags := t.active().flags(&stamps)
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
	if len(t.sources) == 1 && !t.sources[0].displaced {
		return t.sources[0].appendLone(dst)
	}
	var first Dot
	for i := range t.sources {
		if dst = t.sources[i].appendAfterDot(t.sources[i].Dot.append(dst), &first); i == 0 {
			dst, first = binary.AppendUvarint(dst, uint64(len(t.sources)-1)), t.sources[0].Origin
		}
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
