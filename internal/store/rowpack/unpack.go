package rowpack

import (
	"encoding/binary"
	"slices"
	"sync"

	"tidewater/internal/base/wire"
)

// stride is how much a short copy moves, whatever it needs. The output has twice that to spare.
const stride = 32

// move copies n bytes or more, in whole strides. For a few bytes that takes a fraction of a call of copy.
func move(dst []byte, to int, src []byte, from, n int) {
	for {
		d, s := (*[stride]byte)(dst[to:to+stride]), (*[stride]byte)(src[from:from+stride])
		*(*[16]byte)(d[:]), *(*[16]byte)(d[16:]) = [16]byte(s[:]), [16]byte(s[16:])
		if n -= stride; n <= 0 {
			return
		}
		to, from = to+stride, from+stride
	}
}

// A cell is where a field lies in the output, with its name and length.
type cell struct{ start, valueAt, end uint32 }

// A track is a column as the unpacker sees it.
type track struct {
	cell               // the last
	shown          int // its size, or zero while the field is absent
	prefix, length int // of the last value that was spelled
	name           []byte
	cells          []cell // all that it has had
}

type unpacker struct {
	Streams // what is left of them
	failed  bool

	out      []byte
	at, size int // how much of out is written, and is due
	key      []byte
	columns  []*track
	tracks   [maxColumns]track
}

var unpackers = sync.Pool{New: func() any { return new(unpacker) }}

// Unpack returns what one call of Pack was given, in dst's memory if that is
// enough. Damage may go unnoticed, so the caller must have a way to check it.
func Unpack(dst []byte, s Streams) ([]byte, error) {
	u := unpackers.Get().(*unpacker)
	defer u.release()
	u.Streams, u.failed, u.key, u.columns = s, false, u.key[:0], append(u.columns[:0], &u.tracks[0])
	if u.size = u.number(); u.size == 0 || u.size > MaxSize {
		return nil, wire.ErrMalformed
	}
	u.out = slices.Grow(dst[:0], u.size+2*stride)[:u.size+2*stride]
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
	for _, c := range u.columns {
		*c = track{cells: c.cells[:0]}
	}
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
		u.failed = !u.cells() || u.failed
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

// cells writes a row's head and fields. It is the inner loop of every read, so it makes few calls, and keeps offsets in registers.
func (u *unpacker) cells() bool {
	out, at, size, steps, next := u.out, u.at, u.size, u.Steps, 0
	number := func() int {
		if next++; next <= len(steps) && steps[next-1] < 0x80 {
			return int(steps[next-1])
		}
		var n uint64
		n, next = longUvarint(steps, next-1)
		return int(n)
	}
	for i := 0; next < len(steps); i++ {
		step := steps[next]
		next++
		if end := i + int(step>>skipShift); end > i || step == stepEnd {
			if step &= 1<<skipShift - 1; step == stepEnd {
				end = len(u.columns)
			} else if end > len(u.columns) {
				return false
			}
			for ; i < end; i++ {
				c := u.columns[i]
				if c.shown > size-at {
					return false
				}
				move(out, at, out, int(c.start), c.shown)
				at += c.shown
			}
			if step == stepEnd {
				u.at, u.Steps = at, steps[next:]
				return true
			}
		}
		if step == stepInsert && u.insert(i) {
			i--
			continue
		} else if i >= len(u.columns) {
			return false
		}
		c := u.columns[i]
		if step < stepKey {
			switch step {
			case stepRecall:
				n := number()
				if n >= len(c.cells) {
					return false
				}
				c.cell = c.cells[n]
				fallthrough
			case stepAgain:
				c.shown = int(c.end - c.start)
			case stepDrop:
				c.shown = 0
			case stepInsert:
				return false
			}
			if c.shown > size-at {
				return false
			}
			move(out, at, out, int(c.start), c.shown)
			at += c.shown
			continue
		}

		// The rest makes a cell that the column hasn't had.
		letters, prefix, length := int(step>>2)-stepSpell/4, 0, 0
		if step == stepKey {
			length = number()
		} else {
			if step&newPrefix != 0 {
				c.prefix = number()
			}
			if letters != inText {
				if step&newLength != 0 {
					c.length = number()
				}
			} else if len(u.Text) > 0 && u.Text[0] < 0x80 {
				c.length, u.Text = int(u.Text[0]), u.Text[1:]
			} else {
				c.length = u.numberIn(&u.Text)
			}
			prefix, length = c.prefix, c.length
		}
		start, n := at, length>>1
		if len(c.name) == 1 && length < 0x80 {
			binary.LittleEndian.PutUint16(out[at:at+2], uint16(c.name[0])|uint16(length)<<8)
			at += 2
		} else if at += copy(out[at:size], c.name); len(c.name) > size-start {
			return false
		} else if at += binary.PutUvarint(out[at:], uint64(length)); len(c.name) == 0 {
			n >>= 1 // a head has two flags
		}
		end := at + n
		if end > size || prefix > n || prefix > int(c.end-c.valueAt) {
			return false
		}
		if prefix > 0 {
			move(out, at, out, int(c.valueAt), prefix)
		}
		c.start, c.valueAt, c.end, c.shown = uint32(start), uint32(at), uint32(end), end-start
		c.cells = append(c.cells, cell{uint32(start), uint32(at), uint32(end)})
		switch at, n = at+prefix, n-prefix; {
		case letters == inText && n+stride <= len(u.Text):
			move(out, at, u.Text, 0, n)
			u.Text = u.Text[n:]
		case letters == inDecimal && n <= 16 && len(u.Noise) > 8:
			binary.LittleEndian.PutUint64(out[at:at+8], decimal.word((*[4]byte)(u.Noise)))
			binary.LittleEndian.PutUint64(out[at+8:at+16], decimal.word((*[4]byte)(u.Noise[4:8])))
			u.Noise = u.Noise[(n+1)>>1:]
		case step == stepKey:
			if copy(out[at:end], u.key[min(number(), len(u.key)):]) < n {
				return false
			}
		default:
			u.read(out[at:end], letters)
		}
		at = end
	}
	return false
}

func (u *unpacker) insert(i int) bool {
	end := nameEnd(u.Text, 0)
	if end > len(u.Text) || len(u.columns) == maxColumns {
		return false
	}
	c := &u.tracks[len(u.columns)]
	c.name, u.Text = u.Text[:end], u.Text[end:]
	u.columns = slices.Insert(u.columns, i, c)
	return true
}
