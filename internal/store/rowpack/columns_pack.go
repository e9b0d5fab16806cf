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
const listBits = 13

// A list is a column as the packer gathers it.
type list struct {
	name    []byte
	code    int // the name, if that is one byte; else -1
	flags   int // its flagBits
	id      uint8
	rows    uint8 // that have a symbol so far
	number  uint8 // of the cell in the last of them
	cells   []listedCell
	pattern [256]byte
}

type listedCell struct {
	cell
	row        uint32 // the first that has it
	head, tail uint64
}

type columnPacker struct {
	Streams
	data            []byte    // a copy, with a stride to spare
	shapes, lengths [256]byte // of the column in hand
	rows            int
	keys            []byte // in full, end to end
	keyEnds         [256]int
	keyPlan         [5][256]byte // see columnUnpacker.keys
	letters         [alphabets][]byte
	lists           []*list // the heads, and then the fields in their order
	spare           []*list
	patterns        [][]byte
	slots           [1 << listBits]struct{ id, number uint8 }
}

var columnPackers = sync.Pool{New: func() any { return new(columnPacker) }}

// PackColumns is Pack for [UnpackColumns]. It also declines more than a leaf usually has of bytes, rows or key.
func (s *Streams) PackColumns(data []byte) bool {
	if len(data) < 2 || len(data) > maxColumnsSize || data[1] != 0 {
		return false
	}
	p := columnPackers.Get().(*columnPacker)
	defer p.release()
	p.Streams, p.data, p.rows, p.keys, p.patterns = *s, append(slices.Grow(p.data[:0], len(data)+stride), data...), 0, p.keys[:0], p.patterns[:0]
	for i := range p.letters {
		p.letters[i] = p.letters[i][:0]
	}
	clear(p.slots[:])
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
	*l = list{name: name, code: -1, flags: flagBits(len(name)), id: uint8(len(p.lists)), cells: l.cells[:0]}
	if len(name) == 1 {
		l.code = int(name[0])
	}
	p.spare, p.lists = p.spare[:len(p.spare)-1], slices.Insert(p.lists, i, l)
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
	row := uint8(p.rows)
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
		if l.rows < row && l.number != 0 { // the rows between lack the field
			l.pattern[l.rows], l.number = stepEarlier, 0
		}
		// Its first and last eight bytes are all of most cells.
		n := end - at
		short := uint(max(0, 64-8*n)) & 63
		c := listedCell{cell{uint32(at), uint32(valueAt), uint32(end)}, uint32(row), word(data, at) << short, word(data, max(at, end-8)) << short}
		s := &p.slots[(c.head^bits.RotateLeft64(c.tail, 29))*0x9e3779b97f4a7c15>>(64-listBits)]
		if l.rows, at = row+1, end; s.id == l.id && s.number > 0 {
			if old := &l.cells[s.number-1]; old.head == c.head && old.tail == c.tail && int(old.end-old.start) == n &&
				(n <= 16 || string(data[old.start:old.end]) == string(data[c.start:end])) {
				if s.number != l.number {
					l.number, l.pattern[row] = s.number, stepEarlier+s.number
				}
				continue
			}
		}
		l.cells = append(l.cells, c)
		l.number, l.pattern[row] = uint8(len(l.cells)), stepNew
		s.id, s.number = l.id, l.number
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
	if int(l.rows) < p.rows && l.number != 0 {
		l.pattern[l.rows] = stepEarlier
	}
	pattern := l.pattern[:p.rows]
	if i := slices.IndexFunc(p.patterns, func(other []byte) bool { return bytes.Equal(other, pattern) }); i >= 0 {
		p.Steps = append(p.Steps, byte(i))
	} else {
		p.Steps, p.patterns = appendSeries(append(p.Steps, byte(len(p.patterns))), pattern), append(p.patterns, pattern)
	}
	if len(l.cells) == 0 {
		return
	}
	c := l.cells[0]
	first := p.data[c.valueAt:c.end]
	letters := alphabetOf(first)
	p.Steps, p.Text = append(p.Steps, byte(letters)), append(p.Text, p.data[c.start:c.valueAt]...)
	if p.spell(letters, first); len(l.cells) > 1 && !p.likeCells(l, first) {
		p.laterCells(l, first)
	}
}

// likeCells is a quick laterCells for the usual column, whose values are short and in one alphabet. It
// guesses that from the second value, checks all the letters together, and reports whether the guess was right.
func (p *columnPacker) likeCells(l *list, first []byte) bool {
	data, cells := p.data, l.cells[1:]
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
	at, prefix, shapes, lengths := len(*out), 0, p.shapes[:len(cells)], p.lengths[:len(cells)]
	buf := slices.Grow(*out, (len(cells)+1)*2*stride)
	buf = buf[:cap(buf)]
	for i := range cells {
		c := &cells[i]
		length := data[int(c.start)+len(l.name)]
		if length >= 0x80 {
			return false
		}
		shared := bits.TrailingZeros64(word(data, int(c.valueAt))^word(first, 0)) / 8
		if shared == 8 {
			shared = wire.CommonPrefix(data[c.valueAt:c.end], first)
		}
		prefix = steadyPrefix(min(shared, len(first), int(c.end-c.valueAt)), prefix)
		shapes[i], lengths[i], buf[at] = byte(prefix)|byte(1-lengthRoom)*pieceLetters, length, length
		from := int(c.valueAt) + prefix
		move(buf, at+lengthRoom, data, from, int(c.end)-from)
		at += lengthRoom + int(c.end) - from
	}
	if letters == inText {
		lengths = nil
	} else if !isIn(letters, buf[len(*out):at]) {
		return false
	}
	*out, p.Steps[len(p.Steps)-1] = buf[:at], p.Steps[len(p.Steps)-1]|byte(letters)<<4
	p.Steps = appendSeries(appendSeries(p.Steps, shapes), lengths)
	return true
}

// laterCells packs all of a column's cells but the first, whose alphabet was the last step.
func (p *columnPacker) laterCells(l *list, first []byte) {
	shapes, lengths, long := p.shapes[:0], p.lengths[:0], make([]byte, 0, 32)
	usual, prefix := inText, 0
	for _, c := range l.cells[1:] {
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
