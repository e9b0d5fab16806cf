package rowpack

import (
	"bytes"
	"encoding/binary"
	"math/bits"
	"slices"
	"sync"

	"tidewater/internal/base/wire"
)

const (
	slotBits = 11
	// minPrefix is the least that is worth taking from the last value. Less is often chance, and would hide a word from zstd.
	minPrefix = 4
	// minCopy is the least that is worth taking from a key.
	minCopy = 8
	// timeout is how often in a row a column's value is sought in the key in vain.
	timeout = 2
)

// A slot remembers a cell by its hash.
type slot struct {
	start          uint32
	column, number uint16
}

type packer struct {
	Streams
	data    []byte
	key     []byte
	columns []column // the heads, and then the fields in their order
	counts  [maxColumns + 1]uint16
	misses  [maxColumns + 1]uint8 // in a row, when a column's value was sought in the key
	skipped int                   // columns that the next step must pass over
	slots   [1 << slotBits]slot
}

var packers = sync.Pool{New: func() any { return new(packer) }}

// Pack appends data to the streams, or reports false and leaves them as they were.
func (s *Streams) Pack(data []byte) bool {
	if len(data) < 2 || len(data) > MaxSize || data[1] != 0 {
		return false
	}
	p := packers.Get().(*packer)
	*p = packer{Streams: *s, data: slices.Clip(data), key: p.key[:0], columns: append(p.columns[:0], column{id: 1})}
	p.Steps = append(binary.AppendUvarint(p.Steps, uint64(len(data))), data[0])
	at := 1
	for at < len(data) {
		at = p.row(at)
	}
	if at == len(data) {
		*s = p.Streams
	}
	p.Streams, p.data = Streams{}, nil
	clear(p.columns)
	packers.Put(p)
	return at == len(data)
}

// row packs the row at data[at:], and returns its end. That lies past the data's if it can't.
func (p *packer) row(at int) int {
	data, failed := p.data, len(p.data)+1
	r := parseRow(data, at)
	at, end := r.valueAt, r.end
	if end > len(data) || r.shared > len(p.key) {
		return failed
	}
	first := len(p.Steps)
	p.packKey(r.shared, data[r.suffixAt:r.lengthAt])
	p.Steps[first] |= byte(at-r.lengthAt) << widthShift
	head, valueAt := uvarint(data[:end], at)
	fieldsAt := valueAt + int(head>>2)
	if fieldsAt >= end {
		p.Steps[first] |= rowBare
		p.Steps, p.Text = binary.AppendUvarint(p.Steps, uint64(end-at)), append(p.Text, data[at:end]...)
		return end
	}
	if c := &p.columns[0]; !p.repeats(c, at, end) {
		p.change(c, at, valueAt, fieldsAt, head)
	} else {
		p.skipped++
	}
	if !p.fields(fieldsAt, end) {
		return failed
	}
	p.Steps, p.skipped = append(p.Steps, stepEnd), 0
	return end
}

func (p *packer) packKey(shared int, suffix []byte) {
	first, text := len(p.Steps), suffix
	p.Steps = binary.AppendUvarint(binary.AppendUvarint(append(p.Steps, keyPlain), uint64(shared)), uint64(len(suffix)))
	if len(suffix) >= minNoise {
		if form, n := p.packKeyEnd(suffix); n > 0 {
			p.Steps[first], text = form, suffix[:len(suffix)-n]
			p.Steps = binary.AppendUvarint(p.Steps, uint64(n))
		} else if at, n := longestAligned(p.key[shared:], suffix); n > 0 {
			p.Steps[first], text = keyMiddle, suffix[at+n:]
			p.Steps = binary.AppendUvarint(binary.AppendUvarint(p.Steps, uint64(at)), uint64(n))
			p.Text = append(p.Text, suffix[:at]...)
		}
	}
	p.Text, p.key = append(p.Text, text...), append(p.key[:shared], suffix...)
}

// packKeyEnd adds the noise that a suffix ends in, and returns its length.
func (p *packer) packKeyEnd(suffix []byte) (form byte, n int) {
	if n = min(len(suffix), uuidLength); p.packUUID(suffix[len(suffix)-n:]) {
		return keyUUID, n
	}
	if n = hexSuffix(suffix); n >= minNoise && p.pack4(hex, suffix[len(suffix)-n:]) {
		return keyHex, n
	}
	return keyPlain, 0
}

// hexSuffix counts the hex digits that v ends in.
func hexSuffix(v []byte) (n int) {
	for n < len(v) && hex.numbers[v[len(v)-1-n]] != foreign {
		n++
	}
	return n
}

// longestAligned returns the longest stretch of minCopy or more in which a and b agree.
func longestAligned(a, b []byte) (at, n int) {
	for i, end := 0, min(len(a), len(b)); i+max(n, minCopy) <= end; i++ {
		if x := word(a, i) ^ word(b, i); x != 0 {
			i += (bits.Len64(x) - 1) / 8 // no stretch can have the last byte that differs
		} else {
			run := wire.CommonPrefix(a[i:], b[i:])
			if run > n {
				at, n = i, run
			}
			i += run
		}
	}
	return at, n
}

func word(b []byte, at int) uint64 { return binary.LittleEndian.Uint64(b[at : at+8]) }

// repeats reports whether data[at:end] starts with a column's last cell.
func (p *packer) repeats(c *column, at, end int) bool {
	n := int(c.cell.end - c.cell.start)
	return n > 0 && n <= end-at && string(p.data[at:at+n]) == string(p.data[c.cell.start:c.cell.end])
}

// fields packs the list in data[at:end].
func (p *packer) fields(at, end int) bool {
	data, i := p.data[:end], 1
	for ; at < end; i++ {
		var c *column // that is due
		if i < len(p.columns) {
			// The eight bytes in which a cell ends nearly always tell one that differs, and are all of a short one.
			c = &p.columns[i]
			if n := int(c.cell.end - c.cell.start); n <= end-at && c.cell.end >= 8 {
				if (word(data, at+n-8)^word(data, int(c.cell.end)-8))>>(max(0, 64-8*n)&63) == 0 && (n <= 8 || p.repeats(c, at, end)) {
					p.keep(c)
					at += n
					continue
				}
			} else if p.repeats(c, at, end) {
				p.keep(c)
				at += n
				continue
			}
		}
		if c != nil && data[at] == c.name[0] && data[at] != spelledName && at+1 < end && data[at+1] < 0x80 { // as most are
			next := at + 2 + int(data[at+1]>>1)
			if next > end {
				return false
			}
			p.change(c, at, at+2, next, uint64(data[at+1]))
			at = next
			continue
		}
		lengthAt := nameEnd(data, at)
		length, valueAt := uvarint(data, lengthAt)
		next := valueAt + int(length>>1)
		if next > end {
			return false
		}
		switch order := p.compare(i, data[at:lengthAt]); {
		case order < 0:
			p.drop(&p.columns[i])
			continue
		case order > 0 && len(p.columns) == maxColumns:
			return false
		case order > 0:
			p.step(stepInsert)
			p.Text = append(p.Text, data[at:lengthAt]...)
			p.columns = slices.Insert(p.columns, i, column{name: data[at:lengthAt], id: uint16(len(p.columns) + 1)})
		}
		p.change(&p.columns[i], at, valueAt, next, length)
		at = next
	}
	for ; i < len(p.columns); i++ {
		p.drop(&p.columns[i])
	}
	return true
}

// compare orders the name of column i, which is last if there is none, and another.
func (p *packer) compare(i int, name []byte) int {
	if i == len(p.columns) {
		return 1
	} else if have := p.columns[i].name; have[0] != spelledName || name[0] != spelledName {
		return int(have[0]) - int(name[0])
	}
	return bytes.Compare(p.columns[i].name, name)
}

func (p *packer) step(step byte) {
	for ; p.skipped > maxSkip; p.skipped -= maxSkip + 1 {
		p.Steps = append(p.Steps, maxSkip<<skipShift|stepKeep)
	}
	p.Steps, p.skipped = append(p.Steps, byte(p.skipped)<<skipShift|step), 0
}

func (p *packer) keep(c *column) {
	if c.absent {
		c.absent = false
		p.step(stepAgain)
	} else {
		p.skipped++
	}
}

func (p *packer) drop(c *column) {
	if c.absent {
		p.skipped++
	} else {
		c.absent = true
		p.step(stepDrop)
	}
}

// change packs the cell data[at:end], which is not the column's last.
func (p *packer) change(c *column, at, valueAt, end int, length uint64) {
	data := p.data
	cell, last := data[at:end], span{c.valueAt, c.cell.end}
	c.cell, c.valueAt, c.absent = span{uint32(at), uint32(end)}, uint32(valueAt), false
	s := &p.slots[hashCell(data, at, end)]
	if from := int(s.start); s.column == c.id && from+len(cell) <= at && string(data[from:from+len(cell)]) == string(cell) {
		p.step(stepRecall)
		p.Steps = binary.AppendUvarint(p.Steps, uint64(s.number))
		return
	}
	if n := &p.counts[c.id]; *n < 1<<16-1 {
		*s, *n = slot{uint32(at), c.id, *n}, *n+1
	}
	if value := data[valueAt:end]; len(value) < minCopy || p.misses[c.id] >= timeout || !p.fromKey(c, value, length) {
		p.spellCell(c, value, data[last.start:last.end], length)
	}
}

func hashCell(data []byte, at, end int) uint64 {
	var h uint64
	if end-at >= 8 {
		h = word(data, at) ^ bits.RotateLeft64(word(data, end-8), 29)
	} else if end >= 8 {
		h = bits.ReverseBytes64(word(data, end-8)) & (1<<(8*(end-at)&63) - 1)
	} else {
		for _, c := range data[at:end] {
			h = h<<8 | uint64(c)
		}
	}
	return h * 0x9e3779b97f4a7c15 >> (64 - slotBits)
}

// fromKey packs a value that the key holds, as ids are often made of other fields.
func (p *packer) fromKey(c *column, value []byte, length uint64) bool {
	misses, at := &p.misses[c.id], bytes.Index(p.key, value)
	if at < 0 {
		*misses++
		return false
	}
	*misses = 0
	p.step(stepKey)
	p.Steps = binary.AppendUvarint(binary.AppendUvarint(p.Steps, length), uint64(at))
	return true
}

// steadyPrefix returns how much to take of what two values share. It prefers as much as was taken last.
func steadyPrefix(shared, last int) int {
	prefix := shared // these become conditional moves
	if shared < minPrefix {
		prefix = 0
	}
	if uint(shared-last) < minPrefix {
		prefix = last
	}
	return prefix
}

func (p *packer) spellCell(c *column, value, last []byte, length uint64) {
	prefix := steadyPrefix(wire.CommonPrefix(value, last), c.prefix)
	letters := p.spell(value[prefix:])
	step := byte(stepSpell + 4*letters)
	if prefix != c.prefix {
		step |= newPrefix
	}
	if length != c.length && letters != inText {
		step |= newLength
	}
	if p.step(step); step&newPrefix != 0 {
		p.Steps = binary.AppendUvarint(p.Steps, uint64(prefix))
	}
	if letters == inText { // a word's length goes with it, so that zstd finds both at once
		p.Text = append(binary.AppendUvarint(p.Text, length), value[prefix:]...)
	} else if step&newLength != 0 {
		p.Steps = binary.AppendUvarint(p.Steps, length)
	}
	c.prefix, c.length = prefix, length
}
