package leafpack

import (
	"encoding/binary"
	"errors"
	"sync"
)

// Slack is how much room Decode needs after a leaf, as it copies in whole vectors.
const Slack = 64

// ErrMalformed reports bytes that Append did not write.
var ErrMalformed = errors.New("malformed packed leaf")

type decoder struct {
	table
	text     []byte // holds all the streams, unpacked
	literals [streams]struct{ at, end int }

	in    []byte // the instructions
	read  int    // of them; past the end after any error
	out   []byte // with slack
	size  int
	far   int  // of the next new cell's prefix, or 0
	value span // the current row's history, until its value's length is written
}

var decoders = sync.Pool{New: func() any { return new(decoder) }}

// Decode fills leaf, which must have the length of what was packed and Slack more capacity.
func Decode(leaf, packed []byte) error {
	if len(leaf) < 2 || len(leaf) > MaxSize {
		return ErrMalformed
	}
	d := decoders.Get().(*decoder)
	d.reset()
	d.out, d.size, d.read, d.far, d.value = leaf[:len(leaf)+Slack], len(leaf), 0, 0, span{}
	ok := d.unpack(packed) && d.run()
	d.release()
	d.in, d.out = nil, nil
	if decoders.Put(d); !ok {
		return ErrMalformed
	}
	return nil
}

// unpack reads the streams, and finds the instructions.
func (d *decoder) unpack(packed []byte) bool {
	at, total := 0, 0
	for i := range d.literals {
		var n int
		n, at = length(packed, at)
		d.literals[i].at, d.literals[i].end = total, total+n
		total += n
	}
	if at > len(packed) || total > d.size {
		return false
	}
	if len(d.text) < total+Slack {
		d.text = make([]byte, 2*total+Slack)
	}
	for class, s := range d.literals {
		n := s.end - s.at
		if class != classRaw {
			n = alphabets[class].packedSize(n)
		}
		if at+n > len(packed) {
			return false
		} else if class == classRaw {
			copy(d.text[s.at:], packed[at:at+n])
		} else {
			alphabets[class].unpack(d.text[s.at:], packed[at:at+n])
		}
		at += n
	}
	d.in = packed[at:]
	return true
}

// move copies n bytes and maybe up to 32 more, which is quicker than being exact.
func move(dst []byte, to int, src []byte, from, n int) {
	if n > 32 {
		copy(dst[to:to+n], src[from:])
		return
	}
	s, t := (*[32]byte)(src[from:]), (*[32]byte)(dst[to:])
	*(*[16]byte)(t[:]) = [16]byte(s[:])
	*(*[16]byte)(t[16:]) = [16]byte(s[16:])
}

// run follows the instructions. Each cell's column is the successor of the last one's.
func (d *decoder) run() bool {
	out, at, previous := d.out, 1, &d.columns[historyColumn]
	out[0] = leafKind
	for d.read < len(d.in) {
		b := int(d.in[d.read])
		d.read++
		action, repeats := b/(maxRepeats+1), b%(maxRepeats+1)
		if action >= actRepeat {
			repeats = b - (maxRepeats+1)*actRepeat
		}
		for ; repeats > 0; repeats-- {
			col := previous.next
			previous = &d.columns[col]
			s := previous.last
			n := int(s.end - s.at)
			if at+n > d.size {
				return false
			}
			if col < firstField {
				d.note(col, at)
			}
			move(out, at, out, int(s.at), n)
			at += n
		}
		if action >= actFar {
			d.steer(action, previous)
			continue
		}
		col := previous.next
		if previous = &d.columns[col]; col < firstField {
			d.note(col, at)
		}
		if action >= actNew {
			at = d.newCell(col, action-actNew, at)
			continue
		}
		s := previous.slots[action%remembered]
		n := int(s.end - s.at)
		if action >= previous.news || at+n > d.size {
			return false
		}
		move(out, at, out, int(s.at), n)
		previous.set(s)
		at += n
	}
	d.note(stemColumn, at)
	return d.read == len(d.in) && at == d.size
}

func (d *decoder) fail() { d.read = len(d.in) + 1 }

func (d *decoder) number() (n int) {
	n, d.read = length(d.in, d.read)
	return n
}

// note is told of each cell that is not a field's. When a row ends, it writes the length of its value.
func (d *decoder) note(col uint8, at int) {
	if col >= historyColumn {
		d.value.at, d.value.body = uint16(at), uint16(at)+uint16(col-historyColumn+1)
	} else if col == stemColumn && d.value.at > 0 {
		n := at - int(d.value.body)
		for i := d.value.at; i < d.value.body; i, n = i+1, n>>7 {
			d.out[i] = byte(n) | 0x80
		}
		if d.value.body > 0 {
			d.out[d.value.body-1] &^= 0x80
		}
	}
}

// steer follows an instruction that makes no cell.
func (d *decoder) steer(action int, previous *column) {
	switch {
	case action >= actRepeat:
	case action == actFar:
		d.far = d.number()
	case action == actSwitch && d.read < len(d.in) && int(d.in[d.read]) < d.defined:
		previous.next = d.in[d.read]
		d.read++
	case action >= actDefine && d.defined < maxColumns && nameEnd(d.in, d.read) <= len(d.in):
		end := nameEnd(d.in, d.read)
		d.columns[d.defined].reset(d.in[d.read:end], uint8(action-actDefine))
		previous.next, d.read = uint8(d.defined), end
		d.defined++
	default:
		d.fail()
	}
}

// newCell writes a cell at an offset, and returns its end.
func (d *decoder) newCell(col uint8, classAndForm, at int) int {
	c, class, out := &d.columns[col], classAndForm/forms, d.out
	switch classAndForm % forms {
	case formSize:
		c.size = d.number()
	case formPrefix:
		c.prefix = d.number()
	case formAll:
		c.size = d.number()
		c.prefix = d.number()
		c.suffix = d.number()
	}
	from := int(c.model.body)
	if d.far > 0 {
		from, d.far = at-d.far, 0
	}
	n := c.size - c.prefix - c.suffix
	taken, isUUID := n, class >= streams
	if isUUID {
		class, taken = class-classUUID+classHex, n-4
	}
	stream := &d.literals[class%streams]
	if n < 0 || from < 0 || from+c.prefix > at || c.suffix > c.model.size() || stream.at+taken > stream.end ||
		at+len(c.name)+c.size > d.size || isUUID && (n < uuidTail || n > uuidLongest) {
		d.fail()
		return at
	}
	body := d.header(col, at)
	end := body + c.size
	move(out, body, out, from, c.prefix)
	if isUUID {
		putUUID(out[body+c.prefix:], d.text[stream.at:], n)
	} else {
		move(out, body+c.prefix, d.text, stream.at, n)
	}
	if stream.at += taken; c.suffix > 0 {
		move(out, end-c.suffix, out, int(c.model.end)-c.suffix, c.suffix)
	}
	if end > d.size {
		d.fail()
		return at
	}
	c.add(span{uint16(at), uint16(body), uint16(end)})
	return end
}

// header writes what comes before the text of a column's new cell, and returns its end.
func (d *decoder) header(col uint8, at int) int {
	c := &d.columns[col]
	head := uint64(c.size)<<1 | uint64(c.quoted)
	switch {
	case len(c.name) == 1 && head < 0x80:
		d.out[at], d.out[at+1] = c.name[0], byte(head)
		return at + 2
	case col >= firstField:
		at += copy(d.out[at:], c.name)
		return at + binary.PutUvarint(d.out[at:], head)
	case col >= historyColumn:
		return at + int(col-historyColumn+1)
	}
	return at
}
