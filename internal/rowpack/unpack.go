package rowpack

import (
	"encoding/binary"
	"slices"
	"sync"

	"tidewater/internal/wire"
)

// stride is how much a short copy moves, whatever it needs. The output has that much to spare.
const stride = 64

type unpacker struct {
	Streams // what is left of them
	failed  bool

	out      []byte
	at, size int // how much of out is written, and is due
	key      []byte
	columns  []column
	values   [maxColumns + 1][]span // by a column's id
}

var unpackers = sync.Pool{New: func() any { return new(unpacker) }}

// Unpack returns what one call of Pack was given, in dst's memory if that is
// enough. Damage may go unnoticed, so the caller must have a way to check it.
func Unpack(dst []byte, s Streams) ([]byte, error) {
	u := unpackers.Get().(*unpacker)
	defer u.release()
	u.Streams, u.failed, u.key, u.columns, u.values[1] = s, false, u.key[:0], append(u.columns[:0], column{id: 1}), u.values[1][:0]
	if u.size = u.number(); u.size == 0 || u.size > MaxSize {
		return nil, wire.ErrMalformed
	}
	u.out = slices.Grow(dst[:0], u.size+stride)[:u.size+stride]
	for u.out[0], u.at = u.step(), 1; u.at < u.size && !u.failed; {
		u.row()
	}
	if u.failed || u.Len() > 0 {
		return nil, wire.ErrMalformed
	}
	return u.out[:u.size], nil
}

func (u *unpacker) release() {
	u.Streams, u.out = Streams{}, nil
	clear(u.columns)
	unpackers.Put(u)
}

// step returns stepEnd once there are no more.
func (u *unpacker) step() (step byte) {
	if len(u.Steps) == 0 {
		u.failed = true
		return stepEnd
	}
	step, u.Steps = u.Steps[0], u.Steps[1:]
	return step
}

func (u *unpacker) number() int { return u.numberIn(&u.Steps) }

func (u *unpacker) numberIn(stream *[]byte) int {
	if b := *stream; len(b) > 1 && b[0] < 0x80 {
		*stream = b[1:]
		return int(b[0])
	}
	n, next := uvarint(*stream, 0)
	if next > len(*stream) {
		u.failed = true
		return 0
	}
	*stream = (*stream)[next:]
	return int(n)
}

// room returns the next n bytes of the output, or none if it has no more.
func (u *unpacker) room(n int) []byte {
	if n < 0 || n > u.size-u.at {
		u.failed = true
		return nil
	}
	u.at += n
	return u.out[u.at-n : u.at]
}

func (u *unpacker) putNumber(n int) {
	if u.at += binary.PutUvarint(u.out[u.at:], uint64(n)); u.at > u.size {
		u.at, u.failed = u.size, true
	}
}

// repeat writes some of the output again.
func (u *unpacker) repeat(s span) {
	at, n := u.at, int(s.end-s.start)
	switch {
	case n > u.size-at:
		u.failed = true
		return
	case n <= stride/2:
		*(*[stride / 2]byte)(u.out[at:]) = *(*[stride / 2]byte)(u.out[s.start:])
	default:
		copy(u.out[at:], u.out[s.start:s.end])
	}
	u.at += n
}

// read fills v with letters of an alphabet.
func (u *unpacker) read(v []byte, letters int) {
	ok := false
	switch letters {
	case inText:
		ok, u.Text = len(v) <= len(u.Text), u.Text[copy(v, u.Text):]
	case inDecimal:
		u.Noise, ok = unpack4(decimal, v, u.Noise)
	case inHex:
		u.Noise, ok = unpack4(hex, v, u.Noise)
	case inBase64:
		u.Noise, ok = unpack6(v, u.Noise)
	case inUUID:
		u.Noise, ok = unpackUUID(v, u.Noise)
	}
	u.failed = u.failed || !ok
}

func (u *unpacker) row() {
	first := u.step()
	u.readKey(first & keyForms)
	length := u.room(int(first >> widthShift & 3))
	start := u.at
	if first&rowBare != 0 {
		u.read(u.room(u.number()), inText)
	} else {
		u.cells()
	}
	var buf [binary.MaxVarintLen32]byte
	n := binary.PutUvarint(buf[:], uint64(u.at-start))
	u.failed = u.failed || n != len(length)
	copy(length, buf[:])
}

func (u *unpacker) readKey(form byte) {
	shared, n := u.number(), u.number()
	if shared > len(u.key) {
		u.failed = true
		return
	}
	u.putNumber(shared)
	u.putNumber(n)
	start := u.at
	switch form {
	case keyPlain:
		u.read(u.room(n), inText)
	case keyMiddle:
		at, run := u.number(), u.number()
		if shared+at+run > len(u.key) {
			u.failed = true
			return
		}
		u.read(u.room(at), inText)
		copy(u.room(run), u.key[shared+at:])
		u.read(u.room(n-at-run), inText)
	default:
		end, letters := u.number(), inHex
		if form == keyUUID {
			letters = inUUID
		}
		u.read(u.room(n-end), inText)
		u.read(u.room(end), letters)
	}
	u.key = append(u.key[:shared], u.out[start:u.at]...)
}

// cells writes a row's head and fields.
func (u *unpacker) cells() {
	for i := 0; !u.failed; {
		step := u.step()
		end := i + int(step>>skipShift)
		if step &= 1<<skipShift - 1; step == stepEnd {
			u.keep(u.columns[i:])
			return
		} else if end > len(u.columns) || end == len(u.columns) && step != stepInsert {
			u.failed = true
			return
		}
		if end > i {
			u.keep(u.columns[i:end])
		}
		if i = end; step == stepInsert {
			u.insert(i)
		} else {
			u.act(&u.columns[i], step)
			i++
		}
	}
}

// keep repeats the last cells of some columns. Those that lay side by side move in one copy.
func (u *unpacker) keep(columns []column) {
	var run span
	for i := range columns {
		c := &columns[i]
		if c.absent {
			continue
		}
		if c.cell.start != run.end {
			u.repeat(run)
			run.start = c.cell.start
		}
		run.end = c.cell.end
	}
	u.repeat(run)
}

func (u *unpacker) insert(i int) {
	end := 1
	if len(u.Text) > 0 && u.Text[0] == spelledName {
		n, next := uvarint(u.Text, 1)
		end = next + int(n)
	}
	if end > len(u.Text) || len(u.columns) == maxColumns {
		u.failed = true
		return
	}
	id := len(u.columns) + 1
	u.columns = slices.Insert(u.columns, i, column{name: u.Text[:end], id: uint16(id)})
	u.Text, u.values[id] = u.Text[end:], u.values[id][:0]
}

func (u *unpacker) act(c *column, step byte) {
	switch {
	case step >= stepSpell || step == stepKey:
		u.newCell(c, step)
	case step == stepRecall:
		u.recall(c)
	case step == stepDrop:
		c.absent = true
	case step == stepAgain || step == stepKeep && !c.absent:
		c.absent = false
		u.repeat(c.cell)
	case step != stepKeep:
		u.failed = true
	}
}

func (u *unpacker) recall(c *column) {
	n, values := u.number(), u.values[c.id]
	if n >= len(values) || u.failed {
		u.failed = true
		return
	}
	c.cell, c.absent = values[n], false
	_, valueAt := uvarint(u.out, int(c.cell.start)+len(c.name))
	c.valueAt = uint32(valueAt)
	u.repeat(c.cell)
}

// newCell writes a value that the column hasn't had.
func (u *unpacker) newCell(c *column, step byte) {
	start, last, letters := u.at, span{c.valueAt, c.cell.end}, int(step-stepSpell)/4
	if len(c.name) == 1 && start < u.size {
		u.out[start], u.at = c.name[0], start+1
	} else {
		copy(u.room(len(c.name)), c.name)
	}
	if step == stepKey {
		length, at := u.number(), u.number()
		u.putNumber(length)
		c.valueAt = uint32(u.at)
		v := u.room(length >> c.flagBits())
		u.failed = u.failed || copy(v, u.key[min(at, len(u.key)):]) < len(v)
	} else {
		if step&newPrefix != 0 {
			c.prefix = u.number()
		}
		if letters == inText {
			c.length = uint64(u.numberIn(&u.Text))
		} else if step&newLength != 0 {
			c.length = uint64(u.number())
		}
		u.putNumber(int(c.length))
		if c.valueAt = uint32(u.at); c.prefix > int(last.end-last.start) {
			u.failed = true
		} else if c.prefix > 0 {
			u.repeat(span{last.start, last.start + uint32(c.prefix)})
		}
		u.read(u.room(int(c.length>>c.flagBits())-c.prefix), letters)
	}
	c.cell, c.absent = span{uint32(start), uint32(u.at)}, false
	u.values[c.id] = append(u.values[c.id], c.cell)
}
