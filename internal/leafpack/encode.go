package leafpack

import (
	"bytes"
	"encoding/binary"
	"math/bits"
	"sync"
)

const (
	hashBits = 11
	// An id is a cell of its own from this length on. A shorter suffix is what front coding left of one.
	leastID = 10
	// leastFar is how many characters a far prefix must gain, to pay for naming it.
	leastFar = 5
	// A literal above this length is prose, or a sequence, with repeats that only a search would find.
	longLiteral = 64
)

type encoder struct {
	table
	leaf         []byte
	instructions []byte
	literals     [streams][]byte
	previous     *column // of the last cell
	repeats      int     // cells that no instruction covers yet
	keyEnd       int     // of the current row
	long         int     // bytes in long literals

	byTerm [2 << 8]uint8         // a field's column, by its term and whether it is quoted
	slot   [1 << hashBits]uint8  // where a column may remember a cell, by the hash of both
	starts [1 << hashBits]uint16 // the last new cell to start with certain bytes, by their hash
}

var encoders = sync.Pool{New: func() any { return new(encoder) }}

// Append appends the packed form of leaf, unless that is not a leaf of records, or is too large.
// long is how many of its bytes were in long texts, which a general compressor may do better with.
func Append(dst, leaf []byte) (packed []byte, long int, ok bool) {
	if len(leaf) < 2 || len(leaf) > MaxSize || leaf[0] != leafKind {
		return dst, 0, false
	}
	e := encoders.Get().(*encoder)
	defer encoders.Put(e)
	e.start(leaf)
	defer func() { e.release(); e.leaf = nil }()
	for at := 1; at < len(leaf); {
		if at = e.row(at); at > len(leaf) {
			return dst, 0, false
		}
	}
	if e.repeats > 0 {
		e.instruct(actRepeat)
	}
	for _, text := range e.literals {
		dst = binary.AppendUvarint(dst, uint64(len(text)))
	}
	for class, a := range alphabets {
		dst = a.pack(dst, e.literals[class])
	}
	return append(append(dst, e.literals[classRaw]...), e.instructions...), e.long, true
}

func (e *encoder) start(leaf []byte) {
	e.reset()
	e.leaf, e.instructions, e.previous, e.repeats, e.long = leaf, e.instructions[:0], &e.columns[historyColumn], 0, 0
	for i := range e.literals {
		e.literals[i] = e.literals[i][:0]
	}
	clear(e.byTerm[:])
	clear(e.slot[:])
	clear(e.starts[:])
}

// row codes the row at an offset, and returns its end. That lies past the leaf's if it can't.
func (e *encoder) row(at int) int {
	leaf, fail := e.leaf, len(e.leaf)+1
	_, next := length(leaf, at)
	n, suffix := length(leaf, next)
	keyEnd := suffix + n
	n, value := length(leaf, keyEnd)
	end := value + n
	n, next = length(leaf, value)
	fields := next + n>>2
	if end > len(leaf) || fields > end {
		return fail
	}
	e.keyEnd = keyEnd
	id := idStart(leaf[:keyEnd], suffix)
	e.cell(stemColumn, at, at, id)
	e.cell(idColumn, id, id, keyEnd)
	e.cell(uint8(historyColumn+value-keyEnd-1), keyEnd, value, fields)
	for at = fields; at < end; {
		name := nameEnd(leaf, at)
		head, body := length(leaf, name)
		if next = body + head>>1; next > end {
			return fail
		}
		col, ok := e.columnOf(leaf[at:name], uint8(head&1))
		if !ok {
			return fail
		}
		e.cell(col, at, body, next)
		at = next
	}
	return end
}

// idStart returns where the text that ends a key's suffix starts, or the key's end if that is short.
func idStart(key []byte, suffix int) int {
	var scratch [32]byte
	id := len(key) - uuidLongest
	if id >= suffix && uuidDigits(key[id:], &scratch) != nil && (id == suffix || key[id-1] != ':') {
		return id
	}
	for id = len(key); id > suffix && key[id-1]-' ' < 0x7f-' '; {
		id--
	}
	if len(key)-id < leastID {
		return len(key)
	}
	return id
}

// columnOf returns a field's column, which it defines if need be and if there is room.
func (e *encoder) columnOf(name []byte, quoted uint8) (col uint8, ok bool) {
	term := &e.byTerm[int(name[0])<<1|int(quoted&1)]
	if len(name) == 1 && *term != 0 {
		return *term, true
	}
	if len(name) > 1 {
		is := func(c *column) bool { return c.quoted == quoted && bytes.Equal(c.name, name) }
		if is(&e.columns[e.previous.next]) {
			return e.previous.next, true
		}
		for i := range e.defined {
			if is(&e.columns[i]) {
				return uint8(i), true
			}
		}
	}
	if e.defined == maxColumns {
		return 0, false
	}
	col = uint8(e.defined)
	e.defined++
	e.instruct(actDefine + int(quoted))
	e.instructions = append(e.instructions, name...)
	e.columns[col].reset(name, quoted)
	e.previous.next, *term = col, col
	return col, true
}

// instruct adds an instruction, after those for the repeats so far.
func (e *encoder) instruct(action int) {
	const step = maxRepeats + 1
	for e.repeats > maxRepeats {
		n := min(e.repeats, step*(actions-actRepeat)-1)
		e.instructions, e.repeats = append(e.instructions, byte(step*actRepeat+n)), e.repeats-n
	}
	if action != actRepeat || e.repeats > 0 {
		e.instructions, e.repeats = append(e.instructions, byte(step*action+e.repeats)), 0
	}
}

func (e *encoder) number(n int) { e.instructions = binary.AppendUvarint(e.instructions, uint64(n)) }

func (e *encoder) text(s span) []byte { return e.leaf[s.body:s.end] }

func (e *encoder) cell(col uint8, at, body, end int) {
	if e.previous.next != col {
		e.instruct(actSwitch)
		e.instructions, e.previous.next = append(e.instructions, col), col
	}
	c, text := &e.columns[col], e.leaf[body:end]
	if e.previous = c; c.news > 0 && string(e.text(c.last)) == string(text) {
		e.repeats++
		return
	}
	first, last := ends(text)
	slot := &e.slot[hash(first+bits.RotateLeft64(last, 29)+uint64(col)<<56+uint64(len(text)))]
	if i := int(*slot % remembered); i < c.news && string(e.text(c.slots[i])) == string(text) {
		e.instruct(actRecall + i)
		c.set(c.slots[i])
		return
	}
	s := span{uint16(at), uint16(body), uint16(end)}
	e.newCell(c, s, first)
	*slot = uint8(c.news)
	c.add(s)
}

// ends returns the first and the last eight bytes of text, or all that it has.
func ends(text []byte) (first, last uint64) {
	if len(text) >= 8 {
		return binary.LittleEndian.Uint64(text), binary.LittleEndian.Uint64(text[len(text)-8:])
	}
	if cap(text) >= 8 {
		return binary.LittleEndian.Uint64(text[:8]) & (1<<(8*len(text)) - 1), 0
	}
	return 0, 0
}

func hash(v uint64) uint64 { return (v ^ v>>32) * 0x9e3779b97f4a7c15 >> (64 - hashBits) }

func (e *encoder) newCell(c *column, s span, first uint64) {
	text, model := e.text(s), e.text(c.model)
	prefix := commonPrefix(text, model)
	if len(text) >= 8 {
		start := &e.starts[hash(first)]
		if *start != c.model.body && *start != 0 {
			if n := commonPrefix(text, e.written(int(*start), int(s.at))); n >= prefix+leastFar {
				e.instruct(actFar)
				e.number(int(s.at - *start))
				prefix = n
			}
		}
		*start = s.body
	}
	to := c.shape.toward(shape{len(text), prefix, commonSuffix(text[prefix:], model)})
	literal := text[to.prefix : to.size-to.suffix]
	action := actNew + forms*e.literal(literal)
	switch {
	case to == c.shape:
		e.instruct(action + formSame)
	case to.suffix == c.suffix && to.prefix == c.prefix:
		e.instruct(action + formSize)
		e.number(to.size)
	case to.suffix == c.suffix && to.size == c.size:
		e.instruct(action + formPrefix)
		e.number(to.prefix)
	default:
		e.instruct(action + formAll)
		e.number(to.size)
		e.number(to.prefix)
		e.number(to.suffix)
	}
	if c.shape = to; len(literal) > longLiteral {
		e.long += len(literal)
	}
}

// written returns what a decoder has of the leaf from an offset on, when it is at another.
// It writes the length of a row's value last.
func (e *encoder) written(from, at int) []byte {
	if from < e.keyEnd {
		at = min(at, e.keyEnd)
	}
	return e.leaf[from:at]
}

// toward returns the shape to use for a cell that shares at most so much with its
// model. It gives up a few shared characters rather than spend bytes on a change.
func (old shape) toward(most shape) shape {
	const cheap = 2
	if d := most.suffix - old.suffix; 0 <= d && d <= 2*cheap {
		most.suffix = old.suffix
	} else if most.suffix <= 2*cheap {
		most.suffix = 0
	}
	if d := most.prefix - old.prefix; 0 <= d && d <= cheap {
		most.prefix = old.prefix
	} else if most.prefix <= cheap {
		most.prefix = 0
	}
	return most
}

// literal adds text to the best stream for it, and returns its class.
func (e *encoder) literal(text []byte) (class int) {
	var scratch [32]byte
	if digits := uuidDigits(text, &scratch); digits != nil {
		if fit := fitting(digits) & (1<<classHex | 1<<classUpperHex); fit != 0 {
			class = bits.TrailingZeros8(fit)
			e.literals[class] = append(e.literals[class], digits...)
			return class - classHex + classUUID
		}
	}
	class = bits.TrailingZeros8(fitting(text))
	e.literals[class] = append(e.literals[class], text...)
	return class
}

func commonPrefix(a, b []byte) int {
	n, i := min(len(a), len(b)), 0
	for ; i+8 <= n; i += 8 {
		if x := binary.LittleEndian.Uint64(a[i:]) ^ binary.LittleEndian.Uint64(b[i:]); x != 0 {
			return i + bits.TrailingZeros64(x)/8
		}
	}
	for i < n && a[i] == b[i] {
		i++
	}
	return i
}

func commonSuffix(a, b []byte) int {
	n, i := min(len(a), len(b)), 0
	for i < n && a[len(a)-1-i] == b[len(b)-1-i] {
		i++
	}
	return i
}
