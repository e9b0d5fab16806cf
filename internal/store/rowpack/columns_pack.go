package rowpack

import (
	"bytes"
	"encoding/binary"
	"math/bits"
	"slices"
	"sync"

	"tidewater/internal/base/wire"
)

// listBits gives so many slots that a cell is seldom forgotten, which would set its column's pattern apart.
const listBits, slotHash = 13, 0x9e3779b97f4a7c15

// A list is a column as the packer gathers it.
type list struct {
	name    []byte
	code    int             // the name, if that is one byte; else -1
	flags   int             // its flagBits
	index   int             // among the lists
	latest  cellName        // its newest cell
	numbers [256]uint8      // of each row's cell, or 0
	cells   [256]listedCell // from 1. Number 0 equals no field.
}

type listedCell struct {
	cell
	row uint32 // the first that has it
}

// A cellName is the number of a cell, and the id of its list.
type cellName struct{ number, id uint8 }

// later returns all the cells but the first.
func (l *list) later() []listedCell { return l.cells[2 : l.latest.number+1] }

type columnPacker struct {
	Streams
	data            []byte    // a copy, with two strides to spare
	shapes, lengths [256]byte // of the column in hand
	rows            int
	keys            []byte // in full, end to end
	keyEnds         [256]int
	keyPlan         [5][256]byte // see columnUnpacker.keys
	letters         [alphabets][]byte
	lists           []*list // the heads, and then the fields in their order
	spare           []*list
	patterns        []*list    // the first with each
	byCode          [256]*list // empty once the lists are not in order of name
	unordered       bool
	slots           [1 << listBits]cellName // by a hash of the cell. They may be of earlier leaves.
}

var columnPackers = sync.Pool{New: func() any { return new(columnPacker) }}

// PackColumns is Pack for [UnpackColumns]. It also declines more than a leaf usually has of bytes, rows or key.
func (s *Streams) PackColumns(data []byte) bool {
	if len(data) < 2 || len(data) > maxColumnsSize || data[1] != 0 {
		return false
	}
	p := columnPackers.Get().(*columnPacker)
	defer p.release()
	p.Streams, p.data, p.rows, p.keys, p.patterns = *s, append(slices.Grow(p.data[:0], len(data)+2*stride), data...), 0, p.keys[:0], p.patterns[:0]
	for i := range p.letters {
		p.letters[i] = p.letters[i][:0]
	}
	p.data[:len(data)+1][len(data)], p.byCode, p.unordered = spelledName, [256]*list{}, false
	p.insert(0, nil)
	for at := 1; at != len(data); p.rows++ {
		if at = p.row(at); at > len(data) {
			return false
		}
	}
	p.Steps = append(binary.AppendUvarint(p.Steps, uint64(len(data))), data[0], byte(p.rows))
	for i := range p.keyPlan {
		p.Steps = appendSeries(p.Steps, p.keyPlan[i][:p.rows])
	}
	for _, l := range p.lists {
		p.column(l)
	}
	p.Noise = appendNoise(p.Noise, &p.letters)
	*s = p.Streams
	return true
}

func (p *columnPacker) release() {
	p.Streams, p.lists, p.spare = Streams{}, p.lists[:0], append(p.spare, p.lists...)
	columnPackers.Put(p)
}

func (p *columnPacker) insert(i int, name []byte) {
	if len(p.spare) == 0 {
		p.spare = append(p.spare, new(list))
	}
	l := p.spare[len(p.spare)-1]
	l.name, l.code, l.flags, l.latest, l.numbers = name, -1, flagBits(len(name)), cellName{id: uint8(len(p.lists))}, [256]uint8{}
	if l.cells[0].start = uint32(len(p.data)); len(name) == 1 {
		l.code, p.byCode[name[0]] = int(name[0]), l
	}
	if p.unordered = p.unordered || i > 0 && bytes.Compare(p.lists[i-1].name, name) >= 0; p.unordered {
		clear(p.byCode[:])
	}
	p.spare, p.lists = p.spare[:len(p.spare)-1], slices.Insert(p.lists, i, l)
	for ; i < len(p.lists); i++ {
		p.lists[i].index = i
	}
}

// row gathers the row at data[at:], and returns its end. That lies past the data's if it can't.
func (p *columnPacker) row(at int) int {
	r, failed := parseRow(p.data, at), len(p.data)+1
	if r.end > len(p.data) || p.rows == maxRows || !p.key(r.shared, p.data[r.suffixAt:r.lengthAt], r.valueAt-r.lengthAt) {
		return failed
	}
	if !p.cells(p.data[:r.end], r.valueAt) {
		return failed
	}
	return r.end
}

// seek returns the column, from i on, of the field at data[at:], or -1 if there can be none.
func (p *columnPacker) seek(i int, data []byte, at int) int {
	end := nameEnd(data, at)
	if end > len(data) {
		return -1
	}
	for ; i < len(p.lists); i++ {
		if order := bytes.Compare(p.lists[i].name, data[at:end]); order == 0 {
			return i
		} else if order > 0 {
			break
		}
	}
	if len(p.lists) == maxColumns {
		return -1
	}
	p.insert(i, data[at:end])
	return i
}

// cells adds the cells in data[at:] to their columns. It is the inner loop of packing, so it makes few calls.
func (p *columnPacker) cells(data []byte, at int) bool {
	for i := 0; at < len(data); i++ {
		if i > 0 && (i == len(p.lists) || int(data[at]) != p.lists[i].code) {
			if i = p.seek(i, data, at); i < 0 {
				return false
			}
		}
		l := p.lists[i]
		valueAt, length := at+len(l.name)+1, uint64(0)
		if valueAt <= len(data) && data[valueAt-1] < 0x80 {
			length = uint64(data[valueAt-1])
		} else {
			length, valueAt = longUvarint(data, valueAt-1)
		}
		end := valueAt + int(length>>(l.flags&3))
		if end > len(data) {
			return false
		}
		// Its first and last eight bytes are all of most cells.
		short := uint(max(0, 64-8*(end-at))) & 63
		head, tail := word(data, at)<<short, word(data, max(at, end-8))<<short
		s := &p.slots[(head^bits.RotateLeft64(tail, 29))*slotHash>>(64-listBits)]
		if old := &l.cells[s.number]; s.id != l.latest.id || s.number-1 >= l.latest.number ||
			string(data[old.start:old.end]) != string(data[at:end]) {
			l.latest.number++
			*s, l.cells[l.latest.number] = l.latest, listedCell{cell{uint32(at), uint32(valueAt), uint32(end)}, uint32(p.rows)}
		}
		if l.numbers[uint8(p.rows)], at = s.number, end; vector && at < len(data) && data[at] != spelledName {
			at, i = listCellsVector(p, data, at, i)
		}
	}
	return true
}

func (p *columnPacker) keyOf(row int) []byte { return p.keys[p.keyEnds[row]:p.keyEnds[row+1]] }

func (p *columnPacker) key(shared int, suffix []byte, width int) bool {
	last := p.keys[p.keyEnds[max(0, p.rows-1)]:]
	if shared > len(last) || shared+len(suffix) > maxKey {
		return false
	}
	p.keys = append(append(p.keys, last[:shared]...), suffix...)
	p.keyEnds[p.rows+1] = len(p.keys)
	key := p.keyOf(p.rows)
	letters, middle, tail := inText, 0, 0
	if len(suffix) >= uuidLength-8 && len(key) >= uuidLength && isUUID(key[len(key)-uuidLength:]) {
		letters, tail = inUUID, uuidLength
	} else if n := hexSuffix(suffix); n >= minNoise {
		letters, tail = inHex, n
	} else if at, n := longestAligned(last[shared:], suffix); n > 0 {
		middle, tail = n, len(suffix)-at-n
	}
	p.Text = append(p.Text, suffix[:max(0, len(suffix)-middle-tail)]...)
	p.spell(letters, key[len(key)-tail:])
	for i, n := range [...]int{shared, len(key), middle, tail, letters<<widthShift | width} {
		p.keyPlan[i][p.rows] = byte(n)
	}
	return true
}

func (p *columnPacker) spell(letters int, v []byte) {
	if letters == inText {
		p.Text = append(p.Text, v...)
	} else {
		p.letters[letters] = append(p.letters[letters], v...)
	}
}

func (p *columnPacker) column(l *list) {
	if p.pattern(l); l.latest.number == 0 {
		return
	}
	c := l.cells[1]
	first := p.data[c.valueAt:c.end]
	letters := alphabetOf(first)
	p.Steps, p.Text = append(p.Steps, byte(letters)), append(p.Text, p.data[c.start:c.valueAt]...)
	if p.spell(letters, first); l.latest.number > 1 && !p.likeCells(l, first) {
		p.laterCells(l, first)
	}
}

func (p *columnPacker) pattern(l *list) {
	numbers, symbols := l.numbers[:p.rows], p.shapes[:p.rows]
	for i, other := range p.patterns {
		if other.latest.number == l.latest.number && string(other.numbers[:p.rows]) == string(numbers) {
			p.Steps = append(p.Steps, byte(i))
			return
		}
	}
	for row, last := 0, uint64(0); row < p.rows; row += 8 {
		const low = 0x7f * every
		eight := word(l.numbers[:], row)
		changes := eight ^ (eight<<8 | last>>56)
		changed := (changes&low + low | changes) >> 7 & every * 0xff
		binary.LittleEndian.PutUint64(p.shapes[row:], (eight+stepEarlier*every)&changed)
		last = eight
	}
	for _, c := range l.cells[1 : l.latest.number+1] {
		symbols[c.row] = stepNew
	}
	p.Steps, p.patterns = appendSeries(append(p.Steps, byte(len(p.patterns))), symbols), append(p.patterns, l)
}

// likeCells is a quick laterCells for the usual column, whose values are short and in one alphabet. It
// guesses that from the second value, checks all the letters together, and reports whether the guess was right.
func (p *columnPacker) likeCells(l *list, first []byte) bool {
	data, cells := p.data, l.later()
	second, last := data[cells[0].valueAt:cells[0].end], data[cells[len(cells)-1].valueAt:cells[len(cells)-1].end]
	if len(cells) < 3 || len(second) >= minCopy && bytes.Contains(p.keyOf(int(cells[0].row)), second) {
		return false
	}
	letters := alphabetOf(second[steadyPrefix(wire.CommonPrefix(second, first), 0):])
	out, lengthRoom := &p.letters[letters], 0
	if letters == inUUID || letters == inText && (len(second) == uuidLength || alphabetOf(first) != inText || alphabetOf(last) != inText) {
		return false
	} else if letters == inText {
		out, lengthRoom = &p.Text, 1
	}
	buf, shapes, lengths := slices.Grow(*out, (len(cells)+1)*2*stride), p.shapes[:len(cells)], p.lengths[:len(cells)]
	n := p.cutCells(buf[len(buf):cap(buf)], cells, first, len(l.name), lengthRoom)
	at := len(buf) + n
	if n < 0 {
		return false
	} else if letters == inText {
		lengths = nil
	} else if !isIn(letters, buf[len(*out):at]) {
		return false
	}
	*out, p.Steps[len(p.Steps)-1] = buf[:at], p.Steps[len(p.Steps)-1]|byte(letters)<<4
	p.Steps = appendSeries(appendSeries(p.Steps, shapes), lengths)
	return true
}

// cutCells writes what each value doesn't borrow from the first, after its length if lengthRoom is 1, and fills in
// the shapes and lengths. It returns how much of out it has used, or -1 if a length takes more than a byte.
func (p *columnPacker) cutCells(out []byte, cells []listedCell, first []byte, nameLen, lengthRoom int) (at int) {
	if vector {
		return cutCellsVector(p, out, cells, first, nameLen, lengthRoom)
	}
	data, prefix := p.data, 0
	for i := range cells {
		c := &cells[i]
		length := data[int(c.start)+nameLen]
		if length >= 0x80 {
			return -1
		}
		shared := bits.TrailingZeros64(word(data, int(c.valueAt))^word(first, 0)) / 8
		if shared == 8 {
			shared = wire.CommonPrefix(data[c.valueAt:c.end], first)
		}
		prefix = steadyPrefix(min(shared, len(first), int(c.end-c.valueAt)), prefix)
		p.shapes[i], p.lengths[i], out[at] = byte(prefix)|byte(1-lengthRoom)*pieceLetters, length, length
		from := int(c.valueAt) + prefix
		move(out, at+lengthRoom, data, from, int(c.end)-from)
		at += lengthRoom + int(c.end) - from
	}
	return at
}

// laterCells packs all of a column's cells but the first, whose alphabet was the last step.
func (p *columnPacker) laterCells(l *list, first []byte) {
	shapes, lengths, long := p.shapes[:0], p.lengths[:0], make([]byte, 0, 32)
	usual, prefix := inText, 0
	for _, c := range l.later() {
		length, value := p.data[int(c.start)+len(l.name):c.valueAt], p.data[c.valueAt:c.end]
		// A column's values are sought in the keys as long as about half of them are found.
		if len(value) >= minCopy && len(length) == 1 && (len(shapes) < timeout || max(shapes[len(shapes)-1], shapes[len(shapes)-2]) >= pieceKey) {
			key := p.keyOf(int(c.row))
			if at := bytes.Index(key, value); at >= 0 && len(key)-at-len(value) <= shapeRest {
				shapes, lengths = append(shapes, pieceKey|byte(len(key)-at-len(value))), append(lengths, length[0])
				continue
			}
		}
		prefix = steadyPrefix(wire.CommonPrefix(value, first), prefix)
		if n := len(value) - uuidLength; n >= 0 && n <= prefix && prefix < n+8 && isUUID(value[n:]) {
			prefix = n
		}
		letters := usual
		if usual == inText || !isIn(usual, value[prefix:]) {
			letters = alphabetOf(value[prefix:])
		}
		switch {
		case len(length) == 1 && letters == inText: // a word's length goes with it, so that zstd finds both at once
			shapes, p.Text = append(shapes, pieceText|byte(prefix)), append(p.Text, length[0])
		case len(length) == 1 && (usual == inText || letters == usual):
			shapes, lengths, usual = append(shapes, pieceLetters|byte(prefix)), append(lengths, length[0]), letters
		default:
			shapes, p.Text = append(shapes, pieceLong|byte(letters)), append(p.Text, length...)
			long = binary.AppendUvarint(long, uint64(prefix))
		}
		p.spell(letters, value[prefix:])
	}
	p.Steps[len(p.Steps)-1] |= byte(usual) << 4
	p.Steps = append(appendSeries(appendSeries(p.Steps, shapes), lengths), long...)
}
