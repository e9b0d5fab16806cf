package nodebatch

import (
	"bytes"
	"encoding/binary"
	"encoding/hex"
	"math/bits"

	"tidewater/internal/base/coding"
)

// A template is a value with marks in place of its numbers. Signs stay in it.
const (
	markDecimal = 0 // then the least digits before the point, and the digits after it
	markUUID    = 1

	maxTemplated = 255 // bytes in a value
	maxNumbers   = 12
	maxDigits    = 18
	uuidLength   = 36
)

// A number fills a mark. A UUID's first 32 bits count as one, as ids may be sorted.
type number struct {
	units int64
	mid   uint32 // of a UUID, as is the next
	low   uint64
}

// A slot codes the nth number of a column's values.
type slot struct {
	last   int64
	places byte
	padded int // encoding: the width to which it last had leading zeros
	// Counters restart when what precedes them changes, so the two cases are learnt apart.
	cases [2]coding.Forecast
}

// A speller codes a column's new values.
type speller struct {
	templated, sameTemplate coding.Odds
	templates               memory
	slots                   []slot
	worth                   gate // of looking for numbers; prose and random text have none that recur

	template []byte // scratch, as are the next two
	numbers  []number
	value    []byte
}

// spell codes a value that v doesn't know. The result is valid until the next call.
func (s *speller) spell(b *batch, want []byte, v *memory, restart bool) []byte {
	if !b.Flag(&s.templated, !b.Decoding && s.worth.open() && s.parse(want)) {
		return v.text.code(b, want, v.last)
	}
	t := &s.templates
	seen := b.Flag(&s.sameTemplate, !b.Decoding && bytes.Equal(s.template, t.last)) || t.recall(b, s.template)
	if s.worth.note(gateReward * one(seen)); !seen {
		t.learn(b, t.text.code(b, s.template, t.last))
	}
	if s.fill(b, t.last, restart); b.Decoding {
		return s.value
	}
	return want
}

// fill codes a template's numbers. Decoding, it sets value.
func (s *speller) fill(b *batch, template []byte, restart bool) {
	value, neighbour := s.value[:0], int64(0)
	for i, n := 0, 0; ; {
		start := i
		if i = nextMark(template, i); b.Decoding {
			value = append(value, template[start:i]...)
		}
		if i == len(template) {
			break
		}
		mark := template[i]
		if n == maxNumbers || i+3 > len(template) || template[i+2] > maxDigits || len(template) > 3*maxTemplated {
			b.failed = true
			break
		}
		width, places := template[i+1], template[i+2]
		var x number
		if !b.Decoding {
			x = s.numbers[n]
		}
		at := s.slot(n)
		last := rescale(at.last, at.places, places)
		x.units = at.cases[one(restart)].Code(&b.Coder, x.units, last, 0, neighbour)
		at.last, at.places, neighbour, restart = x.units, places, x.units, restart || x.units != last
		if mark == markUUID {
			x.mid = uint32(b.Raw(32, uint64(x.mid)))
			x.low = b.Raw(32, x.low>>32)<<32 | b.Raw(32, x.low)
		}
		if b.Decoding {
			value = x.append(value, mark, int(width), int(places))
		}
		i, n = i+3, n+1
	}
	s.value = value
}

// nextMark returns where the first mark is from i on, or the template's length.
func nextMark(template []byte, i int) int {
	const ones = 0x0101010101010101
	for ; i+8 <= len(template); i += 8 {
		word := binary.LittleEndian.Uint64(template[i:])
		if marks := (word - (markUUID+1)*ones) &^ word & (0x80 * ones); marks != 0 {
			return i + bits.TrailingZeros64(marks)/8
		}
	}
	for i < len(template) && template[i] > markUUID {
		i++
	}
	return i
}

func (s *speller) slot(n int) *slot {
	for n >= len(s.slots) {
		s.slots = append(s.slots, slot{})
	}
	return &s.slots[n]
}

// rescale only makes a prediction, so it may round or overflow.
func rescale(units int64, from, to byte) int64 {
	for ; from < to; from++ {
		units *= 10
	}
	for ; from > to; from-- {
		units /= 10
	}
	return units
}

// parse sets template and numbers, and reports whether they can stand for value.
func (s *speller) parse(value []byte) bool {
	s.template, s.numbers = s.template[:0], s.numbers[:0]
	ok := len(value) <= maxTemplated
	for rest := value; len(rest) > 0 && ok; {
		if n := literal(rest); n > 0 {
			s.template, rest = append(s.template, rest[:n]...), rest[n:]
		} else if x, isUUID := parseUUID(rest); isUUID {
			s.template, s.numbers, rest = append(s.template, markUUID, 0, 0), append(s.numbers, x), rest[uuidLength:]
		} else if isDigit(rest[0]) {
			rest = s.parseDecimal(rest)
		} else {
			ok = rest[0] > markUUID
			s.template, rest = append(s.template, rest[0]), rest[1:]
		}
		ok = ok && len(s.numbers) <= maxNumbers
	}
	if ok = ok && len(s.numbers) > 0; !ok {
		s.worth.note(0)
	}
	return ok
}

// literal counts the bytes at the start of b that are no marks, and can't begin a number or a UUID.
func literal(b []byte) int {
	for i, c := range b {
		if c <= markUUID || isDigit(c) || i+uuidLength <= len(b) && b[i+8] == '-' {
			return i
		}
	}
	return len(b)
}

func (s *speller) parseDecimal(b []byte) (rest []byte) {
	var units int64
	n := 0
	digits := func(end int) {
		for end = min(end, len(b)); n < end && isDigit(b[n]); n++ {
			units = 10*units + int64(b[n]-'0')
		}
	}
	digits(maxDigits)
	whole, places := n, 0
	if whole < maxDigits && n+1 < len(b) && b[n] == '.' && isDigit(b[n+1]) {
		n++
		digits(maxDigits + 1)
		places = n - whole - 1
	}
	// 100 keeps the template of 099.
	width, at := 1, s.slot(len(s.numbers))
	if b[0] == '0' && whole > 1 || whole == at.padded {
		width, at.padded = whole, whole
	}
	s.template = append(s.template, markDecimal, byte(width), byte(places))
	s.numbers = append(s.numbers, number{units: units})
	return b[n:]
}

func isDigit(c byte) bool { return c-'0' <= 9 }

// parseUUID reads a UUID in lower case from the start of b.
func parseUUID(b []byte) (x number, ok bool) {
	if len(b) < uuidLength || b[8] != '-' || b[13] != '-' || b[18] != '-' || b[23] != '-' {
		return x, false
	}
	var buf [32]byte
	var raw [16]byte
	digits := append(append(append(append(append(buf[:0], b[:8]...), b[9:13]...), b[14:18]...), b[19:23]...), b[24:36]...)
	lower := byte(0x20) // set in digits and small letters
	for _, c := range digits {
		lower &= c
	}
	if _, err := hex.Decode(raw[:], digits); err != nil || lower == 0 {
		return x, false
	}
	return number{int64(binary.BigEndian.Uint32(raw[:])), binary.BigEndian.Uint32(raw[4:]), binary.BigEndian.Uint64(raw[8:])}, true
}

func (x number) append(dst []byte, mark byte, width, places int) []byte {
	var buf [20]byte
	if mark == markUUID {
		raw := binary.BigEndian.AppendUint32(buf[:0], uint32(x.units))
		raw = binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint32(raw, x.mid), x.low)
		dst = hex.AppendEncode(dst, raw[:4])
		for at := 4; at < 10; at += 2 {
			dst = hex.AppendEncode(append(dst, '-'), raw[at:at+2])
		}
		return hex.AppendEncode(append(dst, '-'), raw[10:])
	}
	return coding.AppendDecimal(dst, uint64(x.units), width, places)
}
