package rowpack

import (
	"encoding/binary"
	"errors"
	"slices"
	"sync"

	"github.com/klauspost/compress/huff0"

	"tidewater/internal/base/wire"
)

// ErrChecksum says that a block's rows are not those that were packed.
var ErrChecksum = errors.New("its checksum is wrong")

// A stream is read from its start. It has a stride to spare.
type stream struct {
	b  []byte
	at int
}

type blockUnpacker struct {
	data       []byte // with two strides to spare
	rows, size int
	failed     bool
	table      []value
	width      int
	order      []uint8 // the columns of a value
	ranked     [maxColumns / group]ranks[uint64]
	streams    [blockStreams]stream
	huffman    huff0.Scratch

	// Of the row in hand, as in the packer:
	row    int
	guides [2]int
	key    value
	plan   [maxColumns]byte

	column [maxColumns]blockColumn
}

var blockUnpackers = sync.Pool{New: func() any { return new(blockUnpacker) }}

// Unpack makes r the rows of a block. After an error it has none.
func (r *Rows) Unpack(block []byte) error {
	u, in, sum := blockUnpackers.Get().(*blockUnpacker), wire.NewReader(block), [8]byte{}
	defer u.release()
	in.Fill(sum[:])
	if r.Reset(); !u.start(&in) {
		return wire.ErrMalformed
	}
	r.data, r.ends = slices.Grow(r.data, u.size+2*stride)[:u.size], slices.Grow(r.ends, u.rows*endsSize)
	u.data = r.data[:u.size+2*stride]
	at := 0
	for r.Len() < u.rows && !u.failed {
		u.readPlan(r.Len())
		keyEnd := u.readKey(at)
		at = u.readValue(keyEnd)
		r.noteRow(uint32(keyEnd), uint32(at))
	}
	if u.failed || at != u.size || r.checksum() != word(sum[:], 0) {
		r.Reset()
		return ErrChecksum
	}
	return nil
}

func (u *blockUnpacker) release() {
	held := 0
	for _, s := range u.streams {
		held += cap(s.b)
	}
	if u.data = nil; held <= keptRoom {
		blockUnpackers.Put(u)
	}
}

// start reads all but the rows, and reports whether that is well formed.
func (u *blockUnpacker) start(in *wire.Reader) bool {
	rows, size, fields, namesAt := in.Uvarint(), in.Uvarint(), in.Uvarint(), in.Uvarint()
	width := (firstField + fields + group - 1) / group * group
	if size > MaxStream || fields > maxColumns-firstField || rows >= maxCells || (rows+1)*width > maxCells {
		return false
	}
	u.rows, u.size, u.width, u.failed, u.row = int(rows), int(size), int(width), false, 0
	u.table = slices.Grow(u.table[:0], (u.rows+1)*u.width)[:(u.rows+1)*u.width]
	clear(u.table[:u.width])
	for i := range u.width / group {
		u.ranked[i] = append(u.ranked[i][:0], 0)
	}
	u.readStreams(in)
	text := u.streams[inText].b
	return in.Close() == nil && len(u.streams[planStream].b) == u.rows*u.width/group &&
		namesAt <= uint64(len(text)) && u.readColumns(int(fields), text[namesAt:])
}

func (u *blockUnpacker) readStreams(in *wire.Reader) {
	most := u.size + 3*binary.MaxVarintLen64*len(u.table)
	for _, i := range codedStreams {
		u.streams[i] = stream{b: readCoded(u.streams[i].b, in, most, &u.huffman)}
		most -= len(u.streams[i].b)
	}
	text, err := decoders.Append(u.streams[inText].b[:0], in.Bytes())
	if u.streams[inText] = (stream{b: slices.Grow(text, stride)}); err != nil {
		in.Fail()
	}
	in.Uvarint() // the noise has no digits
	for letters := inHex; letters < alphabets; letters++ {
		n, s := int(min(in.Uvarint(), uint64(3*in.Len()))), &u.streams[letters]
		*s = stream{b: slices.Grow(s.b[:0], n+2*stride)[:n]}
		spellNoise(s.b[:n+2*stride], in, letters, n)
	}
}

func (u *blockUnpacker) readColumns(fields int, names []byte) bool {
	for id := range firstField + fields {
		u.column[id].reset(id, nil)
	}
	u.order = append(u.order[:0], headColumn)
	in := wire.NewReader(names)
	for range fields {
		id := in.Byte()
		if id < firstField || int(id) >= firstField+fields {
			return false
		}
		u.column[id].reset(int(id), in.Bytes())
		u.order = append(u.order, id)
	}
	return in.Close() == nil
}

// next returns a stream's next byte. Past its end, the block's checksum fails.
func (u *blockUnpacker) next(stream int) int {
	if s := &u.streams[stream]; s.at < len(s.b) {
		s.at++
		return int(s.b[s.at-1])
	}
	return 0
}

func (u *blockUnpacker) number() int {
	n := u.next(recallStream)
	if n >= nearRecalls {
		return (n-nearRecalls)<<8 + nearRecalls + u.next(farStream)
	}
	return n
}

// take returns the next n bytes of a stream, or none if it lacks them.
func (u *blockUnpacker) take(s *stream, n int) []byte {
	if n > len(s.b)-s.at {
		u.failed = true
		return nil
	}
	s.at += n
	return s.b[s.at-n : s.at]
}

func (u *blockUnpacker) readPlan(row int) {
	for i := range u.width / group {
		var plan uint64
		if known, rank := &u.ranked[i], u.streams[planStream].b[i*u.rows+row]; int(rank) < len(*known) {
			plan = (*known)[rank]
		} else if spelled := u.take(&u.streams[newPlanStream], group); spelled != nil {
			plan = word(spelled, 0)
			known.add(plan)
		}
		binary.LittleEndian.PutUint64(u.plan[i*group:], plan)
	}
	u.guides, u.row = [2]int{u.row, u.row}, u.row+u.width
	if copy(u.table[u.row:u.row+u.width], u.table[u.guides[0]:]); u.plan[kinColumn] != cellAbsent {
		u.guides[0] = max(row-u.number(), 0) * u.width
	}
}

// readKey, like those below, writes at a place in the data, and returns where it has ended.
func (u *blockUnpacker) readKey(at int) int {
	start, stem := at, u.table[u.row+stemColumn]
	if u.plan[stemColumn] == cellAbsent {
		at = u.put(at, u.data[stem.at:stem.at+stem.length])
	} else {
		c := &u.column[stemColumn]
		if u.plan[stemColumn] == cellNew {
			u.readForm(c)
		}
		f := c.form
		n := min(f.length, stemEnd)
		at = u.put(at, u.data[stem.at:stem.at+stem.length-min(f.prefix, stem.length)])
		at = u.put(at, u.take(&u.streams[inText], int(f.length-n)))
		end := endOf(u.data, u.table[u.guides[0]+stemColumn], n)
		for i, c := range u.take(&u.streams[inScraps], int(n)) {
			end[i] += c
		}
		at = u.put(at, end[:n])
	}
	u.table[u.row+stemColumn], u.key = value{uint32(start), uint32(at - start)}, value{}
	at = u.readCells(at, []uint8{idColumn})
	u.key = value{uint32(start), uint32(at - start)}
	return at
}

func (u *blockUnpacker) put(at int, b []byte) int {
	if len(b) > u.size-at {
		u.failed = true
		return at
	}
	return at + copy(u.data[at:], b)
}

func (u *blockUnpacker) readValue(at int) int {
	if u.plan[headColumn] != cellAbsent {
		at = u.readCells(at, u.order)
	}
	if u.plan[tailColumn] != cellAbsent {
		at = u.readCells(at, []uint8{tailColumn})
	}
	return at
}

// readCells is the inner loop of unpacking.
func (u *blockUnpacker) readCells(at int, columns []uint8) int {
	data, table, had := u.data, u.table, 0
	for _, id := range columns {
		c, step := &u.column[id], u.plan[id]
		if step == cellAbsent {
			continue
		} else if had++; step == cellSwitched {
			c.byModel ^= 1
		}
		row := u.guides[c.byModel&1]
		if step == cellRecalled {
			n := u.number()
			if n >= len(c.latest) {
				u.failed = true
				break
			}
			if row, c.latest[n] = int(c.latest[n]), uint32(u.row); had == 2 { // the head and the first field
				u.guides[1] = row
			}
		}
		from := table[row+int(id)]
		length := from.length
		if step >= cellNew {
			if c.latest = append(c.latest, uint32(u.row)); step == cellNew {
				u.readForm(c)
			}
			length = c.form.length
		}
		size := int(length >> (c.flags & 3))
		if at+len(c.name)+size > u.size {
			u.failed = true
			break
		}
		if c.code >= 0 && length < 0x80 {
			data[at], data[at+1], at = byte(c.code), byte(length), at+2
		} else if c.flags != 0 {
			at += copy(data[at:], c.name)
			at += binary.PutUvarint(data[at:], uint64(length))
		}
		if table[u.row+int(id)] = (value{uint32(at), length}); step >= cellNew {
			u.spell(c.form, at, size, int(from.at), int(from.length>>(c.flags&3)))
		} else {
			move(data, at, data, int(from.at), size)
		}
		at += size
	}
	return at
}

// spell writes a new cell's value, given where its guide's lies.
func (u *blockUnpacker) spell(f form, at, size, guideAt, guideSize int) {
	data, end := u.data, at+size
	if f.letters() >= inKey {
		from := int(min(f.prefix, u.key.length))
		move(data, at, data, int(u.key.at+u.key.length)-from, min(size, from))
		return
	}
	prefix, s := min(int(f.prefix), guideSize, size), &u.streams[f.letters()]
	move(data, at, data, guideAt, prefix)
	at += prefix
	letters := s.b[:cap(s.b)]
	for spelling := f.spelling >> 8; spelling != 0; spelling >>= 8 {
		n := int(uint8(spelling) >> 3)
		if at+n >= end || s.at+n > len(s.b) {
			break
		}
		move(data, at, letters, s.at, n)
		data[at+n], at, s.at = marks[spelling&7], at+n+1, s.at+n
	}
	if s.at+end-at > len(s.b) {
		u.failed = true
		return
	}
	move(data, at, letters, s.at, end-at)
	s.at += end - at
}

func (u *blockUnpacker) readForm(c *blockColumn) {
	if rank := u.next(formStream); rank < len(c.forms) {
		c.form = c.forms[rank]
		return
	}
	s := &u.streams[newFormStream]
	in := wire.NewReader(s.b[s.at:])
	c.form = form{uint32(in.Uvarint()), uint32(min(in.Uvarint(), MaxStream)), in.Uvarint()}
	s.at = len(s.b) - in.Len()
	c.forms.add(c.form)
}
