package rowpack

import (
	"encoding/binary"
	"slices"
	"sync"

	"tidewater/internal/base/wire"
)

// A pool holds all that a leaf is put together from: the text, the letters of the noise, the keys and the cells.
// Offsets wrap round, which spares each copy its check. An unpacking in which one does fails in the end.
type pool [poolSize + 8*stride]byte

const poolSize = 1 << 18

func (p *pool) stride(at int) *[stride]byte {
	at &= poolSize - 1
	return (*[stride]byte)(p[at : at+stride])
}

func copyStride(d, s *[stride]byte) {
	*(*[16]byte)(d[:]) = [16]byte(s[:])
	*(*[16]byte)(d[16:]) = [16]byte(s[16:])
}

// move copies n bytes or more, in whole strides.
func (p *pool) move(to, from, n int) {
	for i := 0; ; i += stride {
		if copyStride(p.stride(to+i), p.stride(from+i)); i+stride >= n {
			return
		}
	}
}

// A place is where a cell lies in the pool.
type place struct{ at, size uint32 }

// A picker finds a column's cell for any row.
type picker struct {
	none    uint16 // the place that stands for no cell, which those of the column's follow
	numbers uint16 // where those of its pattern start
}

type columnUnpacker struct {
	steps  wire.Reader
	failed bool
	rows   int

	end        int            // of what the pool holds
	next, ends [alphabets]int // in the pool, of each alphabet's letters
	keyEnds    [256]int
	shared     series
	forms      series

	pickers  []picker
	places   []place
	patterns int
	counts   [maxColumns]uint8 // of each pattern's cells
	numbers  [1 << 16]uint8    // for each pattern and row in turn, that of its cell
	symbols  [256]byte
	pool     pool
}

var columnUnpackers = sync.Pool{New: func() any { return new(columnUnpacker) }}

// UnpackColumns is [Unpack] for what one call of PackColumns has made.
func UnpackColumns(dst []byte, s Streams) ([]byte, error) {
	u := columnUnpackers.Get().(*columnUnpacker)
	defer u.release()
	u.steps, u.failed, u.pickers, u.places, u.patterns = wire.NewReader(s.Steps), false, u.pickers[:0], u.places[:0], 0
	size, first := u.steps.Uvarint(), u.steps.Byte()
	if u.rows = int(u.steps.Byte()); size == 0 || size > maxColumnsSize || u.rows > maxRows || !u.fill(s) {
		return nil, wire.ErrMalformed
	}
	u.keys()
	for i := 0; i < maxColumns && u.steps.Len() > 0 && !u.failed; i++ {
		u.column(i > 0)
	}
	if u.failed || u.steps.Close() != nil || u.next != u.ends || u.end > poolSize {
		return nil, wire.ErrMalformed
	}
	out := slices.Grow(dst[:0], int(size)+2*stride)[:int(size)+2*stride]
	if out[0] = first; u.join(out) != int(size) {
		return nil, wire.ErrMalformed
	}
	return out[:size], nil
}

func (u *columnUnpacker) release() {
	u.steps, u.shared, u.forms = wire.Reader{}, nil, nil
	columnUnpackers.Put(u)
}

// fill puts the text and the letters in the pool.
func (u *columnUnpacker) fill(s Streams) bool {
	if len(s.Text) > maxColumnsSize {
		return false
	}
	u.end = copy(u.pool[:], s.Text)
	u.next[inText], u.ends[inText] = 0, u.end
	noise := wire.NewReader(s.Noise)
	for letters := inText + 1; letters < alphabets; letters++ {
		u.next[letters] = u.end
		u.end += readNoise(u.pool[u.end:poolSize/2], &noise, letters)
		u.ends[letters] = u.end
	}
	return noise.Close() == nil
}

var zeros = series{0}

func (u *columnUnpacker) series() series {
	if s := u.steps.Take(int(u.steps.Byte())); len(s) > 0 {
		return s
	}
	return zeros
}

// spell adds the next n letters of an alphabet to the pool.
func (u *columnUnpacker) spell(letters, n int) {
	if letters >= alphabets || n < 0 || n > u.ends[letters]-u.next[letters] {
		u.failed = true
		return
	}
	u.pool.move(u.end, u.next[letters], n)
	u.end, u.next[letters] = u.end+n, u.next[letters]+n
}

// keys adds every key to the pool, in full. Each is a shared start, text, a middle as in the key before, and a tail.
func (u *columnUnpacker) keys() {
	shareds, lengths, middles, tails, forms := u.series(), u.series(), u.series(), u.series(), u.series()
	u.shared, u.forms, u.keyEnds[0] = shareds, forms, u.end
	p, last := &u.pool, u.end
	for row := range u.rows {
		at, shared, n, middle, tail := u.end, shareds.at(row), lengths.at(row), middles.at(row), tails.at(row)
		text := max(0, n-shared-middle-tail)
		if shared > at-last || tail > n || middle > 0 && shared+text+middle > at-last {
			u.failed = true
			return
		}
		p.move(at, last, shared)
		p.move(at+shared, u.next[inText], text)
		if u.next[inText] += text; middle > 0 {
			p.move(at+shared+text, last+shared+text, middle)
		}
		u.end = at + n - tail
		u.spell(forms.at(row)>>widthShift, tail)
		last, u.keyEnds[uint8(row+1)] = at, u.end
	}
}

func (u *columnUnpacker) column(named bool) {
	pattern := u.steps.Byte()
	if int(pattern) == u.patterns {
		u.pattern()
	} else if int(pattern) > u.patterns {
		u.failed = true
		return
	}
	count, start := int(u.counts[pattern]), u.end
	if count == 0 {
		return
	}
	text, nameLen, letters := u.text(), 0, int(u.steps.Byte())
	if named {
		nameLen = nameEnd(text, 0)
	}
	length, valueAt := uvarint(text, nameLen)
	u.spell(inText, valueAt)
	u.spell(letters&15, int(length>>flagBits(nameLen)))
	if n := len(u.pickers); count == 1 && n > 0 && int(u.pickers[n-1].numbers) == int(pattern)*u.rows {
		u.places[len(u.places)-1].size += uint32(u.end - start) // two cells that always come together are copied as one
		return
	}
	u.pickers = append(u.pickers, picker{uint16(len(u.places)), uint16(int(pattern) * u.rows)})
	u.places = append(u.places, place{}, place{uint32(start), uint32(u.end - start)})
	if count > 1 && !u.failed {
		u.laterCells(count-1, cell{uint32(start), uint32(start + valueAt), uint32(u.end)}, nameLen, letters>>4)
	}
}

func (u *columnUnpacker) text() []byte {
	return u.pool[min(u.next[inText], u.ends[inText]):u.ends[inText]]
}

func (u *columnUnpacker) pattern() {
	symbols, numbers := u.series(), u.numbers[u.patterns*u.rows:][:u.rows]
	count, valid := u.number(numbers, symbols)
	u.counts[u.patterns], u.patterns, u.failed = count, u.patterns+1, u.failed || !valid
}

// number gives each row the number of its cell, and counts the cells.
func (u *columnUnpacker) number(numbers []uint8, symbols series) (_ uint8, valid bool) {
	if vector {
		return numberVector(numbers, append(u.symbols[:0], symbols...))
	}
	number, count, invalid := 0, 0, 0
	for row := range numbers {
		symbol := symbols.at(row)
		// A branch here would be guessed wrong half of the time. These are all ones, or zero.
		same, isNew := (symbol-1)>>8, (symbol^stepNew-1)>>8
		count -= isNew
		number = number&same | count&isNew | (symbol-stepEarlier)&^(same|isNew)
		numbers[row], invalid = uint8(number), invalid|(count-number)
	}
	return uint8(count), invalid >= 0
}

// A cellRun is the making of all of a column's cells but the first.
type cellRun struct {
	shapes, lengths   series
	places            []place // to fill in
	model             int     // in the pool: how most cells start, with the name, one byte of length and the first value
	header, flags     int     // the size of the name and that byte, and the flagBits
	firstLen          int
	at, text, letters int // in the pool: the next cell, and what is left of the text and of the column's alphabet
	failed            bool
}

// laterCells adds all of a column's cells but the first to the pool.
func (u *columnUnpacker) laterCells(count int, first cell, nameLen, usual int) {
	if usual = max(usual, inText+1); usual >= alphabets {
		u.failed = true
		return
	}
	u.places = slices.Grow(u.places, count)[:len(u.places)+count]
	r := cellRun{shapes: u.series(), lengths: u.series(), places: u.places[len(u.places)-count:],
		model: u.end, header: nameLen + 1, flags: flagBits(nameLen), firstLen: int(first.end - first.valueAt),
		at: u.end + nameLen + 1 + shapeRest, text: u.next[inText], letters: u.next[usual]}
	if int(first.valueAt-first.start) == r.header {
		r.model, r.at = int(first.start), u.end
	} else {
		u.pool.move(r.model, int(first.start), nameLen)
		u.pool.move(r.model+r.header, int(first.valueAt), shapeRest)
	}
	if vector && nameLen <= stride && slices.Max(r.shapes) < pieceKey {
		spellCellsVector(&u.pool, &r)
	} else {
		u.spellCells(&r, first, usual)
	}
	u.end, u.next[inText], u.next[usual], u.failed = r.at, r.text, r.letters, u.failed || r.failed || r.at > poolSize
}

func (u *columnUnpacker) spellCells(r *cellRun, first cell, usual int) {
	p, row, taken := &u.pool, 0, 0
	for i := range r.places {
		shape := r.shapes.at(i)
		var length, from int
		prefix := shape & shapeRest
		switch shape &^ shapeRest {
		case pieceLetters:
			length, from, taken = r.lengths.at(taken), r.letters, taken+1
			r.letters = from + length>>(r.flags&3) - prefix
		case pieceText:
			length, from = int(p.stride(r.text)[0]), r.text+1
			r.text = from + length>>(r.flags&3) - prefix
		case pieceKey:
			row, length, taken = u.firstRow(row, i+2), r.lengths.at(taken), taken+1
			from, prefix = u.keyEnds[uint8(row+1)]-prefix-length>>(r.flags&3), 0
			r.failed = r.failed || from < u.keyEnds[uint8(row)]
		default:
			u.end, u.next[inText], u.next[usual] = r.at, r.text, r.letters
			u.longCell(first, r.header-1, prefix)
			r.places[i] = place{uint32(r.at), uint32(u.end - r.at)}
			r.at, r.text, r.letters = u.end, u.next[inText], u.next[usual]
			continue
		}
		at, header, n := r.at, r.header, length>>(r.flags&3)
		if prefix > n || prefix > r.firstLen {
			r.failed = true
			return
		}
		r.places[i], r.at = place{uint32(at), uint32(header + n)}, at+header+n
		p.move(at, r.model, header+prefix)
		p.stride(at + header - 1)[0] = byte(length)
		p.move(at+header+prefix, from, n-prefix)
	}
}

// firstRow returns the first row, from a given one on, in which the last column has the cell of that number.
func (u *columnUnpacker) firstRow(row, number int) int {
	numbers := u.numbers[u.pickers[len(u.pickers)-1].numbers:]
	for int(numbers[row]) != number {
		row++
	}
	return row
}

func (u *columnUnpacker) longCell(first cell, nameLen, letters int) {
	prefix := u.steps.Uvarint()
	if prefix > uint64(first.end-first.valueAt) {
		u.failed = true
		return
	}
	u.pool.move(u.end, int(first.start), nameLen)
	u.end += nameLen
	length, width := uvarint(u.text(), 0)
	u.spell(inText, width)
	u.pool.move(u.end, int(first.valueAt), int(prefix))
	u.end += int(prefix)
	u.spell(letters, int(length>>flagBits(nameLen))-int(prefix))
}

// join writes the rows to out, which has two strides to spare. It returns their end, or -1.
func (u *columnUnpacker) join(out []byte) int {
	at, size := 1, len(out)-2*stride
	for row := range u.rows {
		shared, key := u.shared.at(row), u.pool[u.keyEnds[row]:u.keyEnds[row+1]]
		if shared > len(key) || at+len(key)-shared > size {
			return -1
		}
		at += binary.PutUvarint(out[at:], uint64(shared))
		at += binary.PutUvarint(out[at:], uint64(len(key)-shared))
		at += copy(out[at:], key[shared:])
		width := u.forms.at(row) & (1<<widthShift - 1)
		n := gather(out[at+width:], &u.pool, u.pickers, u.places, u.numbers[row:])
		if n < 0 || binary.PutUvarint(out[at:], uint64(n)) != width {
			return -1
		}
		at += width + n
	}
	return at
}

// gather writes one row's cells to out, and returns their size, or -1 unless that leaves a stride to spare.
func gather(out []byte, p *pool, pickers []picker, places []place, numbers []uint8) int {
	if vector {
		return gatherVector(out, p, pickers, places, numbers)
	}
	at := 0
	for _, c := range pickers {
		cell := places[int(c.none)+int(numbers[c.numbers])]
		end := at + int(cell.size)
		if end+stride > len(out) {
			return -1
		}
		for from := int(cell.at); ; from += stride {
			copyStride((*[stride]byte)(out[at:at+stride]), p.stride(from))
			if at += stride; at >= end {
				break
			}
		}
		at = end
	}
	return at
}
