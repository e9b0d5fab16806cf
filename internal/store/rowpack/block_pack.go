package rowpack

import (
	"bytes"
	"encoding/binary"
	"math/bits"
	"slices"
	"strings"
	"sync"

	"github.com/klauspost/compress/huff0"
	"github.com/zeebo/xxh3"

	"tidewater/internal/base/wire"
)

const (
	blockSlotBits = 14
	// steadyAfter is how often a form must have come running before a plan stands for it. One that comes again by chance would only make more plans.
	steadyAfter = 8
	// A column's cells are sought among its earlier ones, and in the key, until so many running were not found. Then one in so many is.
	recallPatience, keyPatience = 128, 16
	// leastKinID is the length of an id below which its start says too little.
	leastKinID = 12
	// maxScrap is the most bytes that are taken for no word.
	maxScrap = 3
)

// A packedColumn has what only the packer knows.
type packedColumn struct {
	blockColumn
	next                 uint8  // the column that last came after it, if that has a spelled name
	steady               uint32 // how often its form has come again
	unrecalled, notInKey uint32 // new cells running
}

// A BlockPacker makes one block. It should be released.
type BlockPacker struct {
	Rows
	table   []value // for an empty row and then each that was added, the last value that each column had
	width   int     // of a row in the table
	columns int
	byCode  [256]uint8
	place   [maxColumns]uint8 // of a field's column, by name and from 1
	order   []uint8           // the fields' columns, by name
	ranked  [maxColumns / group]ranks[uint64]
	plans   [maxColumns / group][]byte
	streams [blockStreams][]byte
	frame   []byte // of the text
	huffman huff0.Scratch

	// Of the row in hand:
	row        int    // where it starts in the table
	guides     [2]int // likewise: its kin and its model
	key        []byte
	plan       [maxColumns]byte
	firstField uint8

	column [maxColumns]packedColumn
	// By a hash. Any may be another's.
	slots   [1 << (blockSlotBits - 2)]uint16                   // a rank, or the number of a row
	numbers [1 << blockSlotBits]struct{ number, check uint16 } // of a cell
}

var blockPackers = sync.Pool{New: func() any { return new(BlockPacker) }}

// NewBlockPacker returns a packer with no rows.
func NewBlockPacker() *BlockPacker {
	p := blockPackers.Get().(*BlockPacker)
	p.Reset()
	p.table, p.width, p.columns, p.row, p.order, p.byCode = p.table[:0], 0, 0, 0, p.order[:0], [256]uint8{}
	for i := range p.streams {
		p.streams[i] = p.streams[i][:0]
	}
	clear(p.numbers[:])
	for clear(p.slots[:]); p.columns < firstField; {
		p.addColumn(nil)
	}
	return p
}

// Release ends the use of p.
func (p *BlockPacker) Release() {
	if p.Room() <= keptRoom {
		blockPackers.Put(p)
	}
}

// Full reports whether p can take no further row.
func (p *BlockPacker) Full() bool { return len(p.table) >= maxCells/2 }

// Add packs a row. Its key ends in an id, which starts at idAt.
func (p *BlockPacker) Add(key []byte, idAt int, v []byte) {
	start := uint32(len(p.data))
	p.data = append(append(slices.Grow(p.data, len(key)+len(v)+2*stride), key...), v...)
	keyEnd := start + uint32(len(key))
	p.guides, p.row, p.key = [2]int{p.row, p.row}, len(p.table), p.data[start:keyEnd]
	p.table = append(p.table, p.table[p.guides[0]:]...)
	clear(p.plan[:p.width])
	p.firstField = 0

	id := value{start + uint32(idAt), uint32(len(key) - idAt)}
	p.findKin(id)
	p.stem(value{start, uint32(idAt)})
	p.cell(idColumn, id)
	if at := p.cells(int(keyEnd)); at < len(p.data) {
		p.cell(tailColumn, value{uint32(at), uint32(len(p.data) - at)})
	}
	for i := range p.width / group {
		plan, rank := word(p.plan[:], i*group), byte(0)
		if plan != 0 {
			rank = p.ranked[i].of(plan, p.slot(plan^plan>>29, maxColumns+i))
		}
		if p.plans[i] = append(p.plans[i], rank); rank == unranked {
			p.streams[newPlanStream] = binary.LittleEndian.AppendUint64(p.streams[newPlanStream], plan)
		}
	}
	p.noteRow(keyEnd, uint32(len(p.data)))
}

func (p *BlockPacker) slot(hash uint64, owner int) *uint16 {
	return &p.slots[(hash^uint64(owner)<<40)*slotHash>>(66-blockSlotBits)]
}

// findKin tries the last rows whose ids were the same but for a sixth, and but for a third.
func (p *BlockPacker) findKin(id value) {
	own, before := p.data[id.at:id.at+id.length], p.guides[0]
	sharedWith := func(row int) int {
		other := p.table[row+idColumn]
		return commonPrefix(own, p.data[other.at:other.at+other.length])
	}
	best, number := sharedWith(before), 0
	for _, n := range [...]int{len(own) - len(own)/6, len(own) - len(own)/3} {
		if best >= n && number == 0 || len(own) < leastKinID {
			break
		}
		s := p.slot(xxh3.Hash(own[:n]), 0)
		if row := int(*s) * p.width; row < p.row && best < n {
			if shared := sharedWith(row); shared >= n {
				best, number, p.guides[0] = shared, int(*s), row
			}
		}
		*s = uint16(p.Len() + 1)
	}
	if number > 0 {
		p.plan[kinColumn] = cellRecalled
		p.recall(p.Len() - number)
	}
}

// stem packs what precedes the id. Its form has how much it leaves out of the stem before, and how much it adds.
func (p *BlockPacker) stem(v value) {
	before := p.table[p.row+stemColumn]
	own := p.data[v.at : v.at+v.length]
	shared := uint32(commonPrefix(own, p.data[before.at:before.at+before.length]))
	if p.table[p.row+stemColumn] = v; shared == v.length && shared == before.length {
		return
	}
	p.plan[stemColumn] = p.form(stemColumn, form{length: v.length - shared, prefix: before.length - shared})
	n := min(v.length-shared, stemEnd)
	end := endOf(p.data, p.table[p.guides[0]+stemColumn], n)
	for i, c := range own[v.length-n:] {
		end[i] = c - end[i]
	}
	p.streams[inText] = append(p.streams[inText], own[shared:v.length-n]...)
	p.streams[inScraps] = append(p.streams[inScraps], end[:n]...)
}

// cells packs the head and the fields from at on, and returns where they end.
func (p *BlockPacker) cells(at int) int {
	data := p.data
	length, valueAt := uvarint(data, at)
	if valueAt+int(length>>2) > len(data) {
		return at
	}
	p.cell(headColumn, value{uint32(valueAt), uint32(length)})
	last := uint8(headColumn)
	for at = valueAt + int(length>>2); at < len(data); at = valueAt + int(length>>1) {
		id, lengthAt := p.byCode[data[at]], at+1
		if id == 0 {
			lengthAt = nameEnd(data, at)
		}
		if length, valueAt = uvarint(data, lengthAt); valueAt+int(length>>1) > len(data) {
			break
		} else if id == 0 {
			id = p.columnAfter(last, data[at:lengthAt])
		}
		if p.place[id] <= p.place[last] {
			break
		} else if last == headColumn {
			p.firstField = id
		}
		last = id
		v, guide := value{uint32(valueAt), uint32(length)}, p.table[p.guides[p.column[id].byModel&1]+int(id)]
		if p.table[p.row+int(id)] = v; guide.length == v.length && same(data, guide.at, v.at, v.length>>1) {
			p.plan[id] = cellGuided
		} else {
			p.plan[id] = p.unguided(id, v, guide)
		}
	}
	return at
}

// same compares two stretches of data, which has a stride to spare.
func same(data []byte, a, b, n uint32) bool { return string(data[a:a+n]) == string(data[b:b+n]) }

// columnAfter returns the column of a name that byCode lacks, or 0 if there can be no more.
func (p *BlockPacker) columnAfter(last uint8, name []byte) uint8 {
	if id := p.column[last].next; id != 0 && bytes.Equal(p.column[id].name, name) {
		return id
	}
	i, found := slices.BinarySearchFunc(p.order, name, func(id uint8, name []byte) int { return bytes.Compare(p.column[id].name, name) })
	if !found {
		if p.columns == maxColumns || p.columns == p.width && (p.Len()+2)*(p.width+group) > maxCells {
			return 0
		}
		if p.order = slices.Insert(p.order, i, uint8(p.columns)); len(name) == 1 {
			p.byCode[name[0]] = uint8(p.columns)
		}
		p.addColumn(name)
		for place, id := range p.order {
			p.place[id] = uint8(place + 1)
		}
	}
	p.column[last].next = p.order[i]
	return p.order[i]
}

func (p *BlockPacker) addColumn(name []byte) {
	if p.columns == p.width {
		p.widen()
	}
	c := &p.column[p.columns]
	c.reset(p.columns, name)
	*c = packedColumn{blockColumn: c.blockColumn}
	p.columns++
}

// widen adds a group of columns, which all earlier rows lack.
func (p *BlockPacker) widen() {
	was, is := max(p.width, 1), p.width+group
	rows := max(len(p.table)/was, 1)
	p.table = slices.Grow(p.table, rows*group)[:rows*is]
	for row := rows - 1; row >= 0; row-- {
		copy(p.table[row*is:], p.table[row*p.width:][:p.width])
		clear(p.table[row*is+p.width:][:group])
	}
	for i := range p.column[:p.columns] {
		for k, row := range p.column[i].latest {
			p.column[i].latest[k] = row / uint32(was) * uint32(is)
		}
	}
	g := p.width / group
	p.plans[g], p.ranked[g] = append(p.plans[g][:0], make([]byte, p.Len())...), append(p.ranked[g][:0], 0)
	clear(p.plan[p.width:is])
	p.row, p.guides, p.width = p.row/was*is, [2]int{p.guides[0] / was * is, p.guides[1] / was * is}, is
}

func (p *BlockPacker) cell(id uint8, v value) {
	c := &p.column[id]
	guide := p.table[p.guides[c.byModel]+int(id)]
	if p.table[p.row+int(id)] = v; guide.length == v.length && same(p.data, guide.at, v.at, v.length>>c.flags) {
		p.plan[id] = cellGuided
	} else {
		p.plan[id] = p.unguided(id, v, guide)
	}
}

// unguided packs a cell that is not its guide's, and returns what the plan says of it.
func (p *BlockPacker) unguided(id uint8, v, guide value) byte {
	c, data := &p.column[id], p.data
	size := v.length >> (c.flags & 3)
	own := data[v.at : v.at+size]
	if c.unrecalled++; c.unrecalled < recallPatience || c.unrecalled%recallPatience < recallPatience/16 {
		if other := p.table[p.guides[c.byModel&1^1]+int(id)]; other.length == v.length && other != guide && same(data, other.at, v.at, size) {
			c.byModel, c.unrecalled = c.byModel^1, 0
			return cellSwitched
		}
		hash := (hashOf(own) + uint64(id)) * slotHash
		s, check := &p.numbers[hash>>(64-blockSlotBits)], uint16(hash>>32)
		if n := int(s.number); s.check == check && n < len(c.latest) {
			if old := p.table[int(c.latest[n])+int(id)]; old.length == v.length && same(data, old.at, v.at, size) {
				if p.recall(n); id == p.firstField {
					p.guides[1] = int(c.latest[n])
				}
				c.latest[n], c.unrecalled = uint32(p.row), 0
				return cellRecalled
			}
		}
		s.number, s.check = uint16(len(c.latest)), check
	}
	c.latest = append(c.latest, uint32(p.row))
	prefix, spelling := p.spell(id, own, data[guide.at:guide.at+guide.length>>(c.flags&3)])
	return p.form(id, form{v.length, uint32(prefix), spelling})
}

// hashOf is for a value that has a stride to spare.
func hashOf(v []byte) uint64 {
	if len(v) > 24 {
		return xxh3.Hash(v)
	}
	short, rest := uint(max(0, 64-8*len(v))), max(len(v)-8, 0)
	v = v[:len(v)+8]
	h := (word(v, 0)<<short+uint64(len(v)))*slotHash ^ bits.RotateLeft64(word(v, rest/2)<<short*slotHash, 21) + word(v, rest)<<short
	return h ^ h>>32
}

func (p *BlockPacker) recall(n int) {
	p.streams[recallStream] = append(p.streams[recallStream], byte(min(n, nearRecalls+(n-nearRecalls)>>8)))
	if n >= nearRecalls {
		p.streams[farStream] = append(p.streams[farStream], byte(n-nearRecalls))
	}
}

// spell adds what a new cell doesn't take from its guide's, or from the key, and returns those parts of its form.
func (p *BlockPacker) spell(id uint8, own, guide []byte) (prefix int, spelling uint64) {
	c := &p.column[id]
	last, letters := int(c.form.prefix), c.form.letters()
	if letters == inKey && last <= len(p.key) && bytes.HasPrefix(p.key[len(p.key)-last:], own) {
		return last, inKey
	}
	if prefix = bits.TrailingZeros64(word(own[:8], 0)^word(guide[:8], 0)) / 8; prefix == 8 {
		prefix = commonPrefix(own, guide)
	}
	prefix = min(prefix, len(own), len(guide))
	if len(own) >= minCopy && id >= firstField {
		if c.notInKey++; c.notInKey < keyPatience || c.notInKey%(keyPatience*keyPatience) == 0 {
			if at := bytes.Index(p.key, own); at >= 0 {
				c.notInKey = 0
				return len(p.key) - at, inKey
			}
		}
	}
	if (letters == inHex || letters == inBase64) && uint(prefix-last) < minPrefix && len(own)-last >= minNoise && isIn(letters, own[last:]) {
		p.streams[letters] = appendStrides(p.streams[letters], own[last:])
		return last, uint64(letters) // any more that they share is chance
	} else if spelling = p.spellDigits(own[prefix:]); spelling != 0 {
		return prefix, spelling
	}
	if n := len(own) - uuidLength; n >= 0 && n <= prefix && prefix < n+8 && isUUID(own[n:]) {
		prefix, letters = n, inUUID
	} else if letters = inScraps; len(own)-prefix > maxScrap {
		if letters = inText; len(own)-prefix >= minNoise {
			letters = alphabetOf(own[prefix:])
		}
		if letters == inText || letters == inDecimal {
			letters, prefix = inText, steadyPrefix(prefix, 0)
		}
	}
	p.streams[letters] = appendStrides(p.streams[letters], own[prefix:])
	return prefix, uint64(letters)
}

// markOf has each mark's place, 0 for a digit, and foreign for any other byte. It is constant.
var markOf = func() (t [256]uint8) {
	for c := range t {
		if i := strings.IndexByte(marks, byte(c)); i > 0 {
			t[c] = uint8(i)
		} else if c < '0' || c > '9' {
			t[c] = foreign
		}
	}
	return t
}()

// spellDigits adds the digits of a number or a date, and returns its spelling. For any other value that is 0.
func (p *BlockPacker) spellDigits(v []byte) uint64 {
	if len(v) >= stride {
		return 0
	}
	digits := slices.Grow(p.streams[inDecimal], stride)
	out, n, marked, spelling, shift := (*[stride]byte)(digits[len(digits):len(digits)+stride]), 0, 0, uint64(inDecimal), 0
	for _, c := range v {
		if mark := markOf[c]; mark == 0 {
			out[n%stride], n = c, n+1
		} else if shift += 8; mark == foreign || shift > 8*maxMarks {
			return 0
		} else {
			spelling, marked = spelling|(uint64(n-marked)<<3|uint64(mark))<<(shift&63), n
		}
	}
	p.streams[inDecimal] = digits[:len(digits)+n]
	return spelling
}

// appendStrides is append for a value that has a stride to spare.
func appendStrides(dst, v []byte) []byte {
	n := len(dst)
	if len(v) > stride || cap(dst)-n < stride {
		return append(dst, v...)
	}
	copyStride((*[stride]byte)(dst[n:n+stride]), (*[stride]byte)(v[:stride]))
	return dst[:n+len(v)]
}

// form notes that of a new cell, and returns what the plan says of it.
func (p *BlockPacker) form(id uint8, f form) byte {
	c := &p.column[id]
	if c.steady++; f != c.form {
		c.steady = 0
	}
	if c.form = f; c.steady >= steadyAfter {
		return cellSteady
	}
	rank := c.forms.of(f, p.slot(f.spelling*slotHash>>20+uint64(f.length)<<12+uint64(f.prefix), 2*maxColumns+int(id)))
	if p.streams[formStream] = append(p.streams[formStream], rank); rank == unranked {
		for _, n := range [...]uint64{uint64(f.length), uint64(f.prefix), f.spelling} {
			p.streams[newFormStream] = binary.AppendUvarint(p.streams[newFormStream], n)
		}
	}
	return cellNew
}

// Append appends the block to dst. No row can be added after that.
func (p *BlockPacker) Append(dst []byte) []byte {
	dst = binary.LittleEndian.AppendUint64(dst, p.checksum())
	for _, n := range [...]int{p.Len(), p.Size(), len(p.order), len(p.streams[inText])} {
		dst = binary.AppendUvarint(dst, uint64(n))
	}
	for _, id := range p.order {
		p.streams[inText] = wire.AppendBytes(append(p.streams[inText], id), p.column[id].name)
	}
	for _, plans := range p.plans[:p.width/group] {
		p.streams[planStream] = append(p.streams[planStream], plans...)
	}
	for _, i := range codedStreams {
		dst = appendCoded(dst, p.streams[i], &p.huffman)
	}
	p.frame = encoders.Append(p.frame[:0], p.streams[inText])
	p.streams[inDecimal] = p.streams[inDecimal][:0]
	return appendNoise(wire.AppendBytes(dst, p.frame), (*[alphabets][]byte)(p.streams[:]))
}
