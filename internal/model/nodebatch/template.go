package nodebatch

import (
	"bytes"
	"encoding/binary"
	"encoding/hex"

	"tidewater/internal/base/coding"
)

// A template is a value with its numbers taken out. Signs stay in it. It is a byte of length and that much literal text,
// and then for each number a form and another such text. A form is the least digits before the point, and the digits after it.
const (
	widthOfUUID = 0 // in place of the digits before the point

	maxTemplated = 255 // bytes in a value
	maxNumbers   = 12
	maxDigits    = 18
	uuidLength   = 36
)

// A number fills a form. A UUID's first 32 bits count as one, as ids may be sorted.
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
	cases [2]coding.TalliedForecast
}

// A speller codes a column's new values by templates.
type speller struct {
	templates memory
	isKnown   coding.Odds
	slots     [maxNumbers]slot

	// These are for encoding.
	worth             gate         // of looking for numbers; prose and random text have none that recur
	template, earlier []byte       // as parse has made them
	entry             coding.Entry // of template
	numbers           [maxNumbers]number
}

// choose returns the way to a new value. Unless that is spelled, it has set numbers, and template if that must change.
func (s *speller) choose(value []byte) way {
	if !s.worth.ask() {
		return spelled
	} else if s.match(value) {
		s.worth.succeed(gateReward)
		return refilled
	}
	s.template, s.earlier = s.earlier, s.template
	if !s.parse(value) {
		s.worth.fail(1)
		return spelled
	}
	if s.entry = s.templates.find(s.template); s.entry != coding.None || bytes.Equal(s.template, s.earlier) {
		s.worth.succeed(gateReward)
	} else {
		s.worth.fail(newTemplateCost)
	}
	if s.worth.shut() { // a probe costs no bytes
		return spelled
	}
	return templated
}

// newTemplateCost is how many failures a template that has not been seen counts as.
const newTemplateCost = 4

func (s *speller) codeTemplate(b *batch) {
	t, e := &s.templates, s.entry
	if b.Flag(&s.isKnown, e != coding.None) {
		t.recall(b, e)
		return
	}
	if value := t.spell(b, s.template); !b.Decoding {
		t.spare = append(t.spare[:0], value...)
	}
	t.learn(b, t.spare)
}

// fill codes the numbers of the last template, and returns the value. Decoding, that lies in v.spare.
func (s *speller) fill(b *batch, v *memory, want []byte, restart bool) []byte {
	template, value, neighbour := s.templates.last, v.spare[:0], int64(0)
	for n := 0; ; n++ {
		if len(template) == 0 || int(template[0]) >= len(template) {
			break
		}
		end := 1 + int(template[0])
		if b.Decoding && end > 1 {
			value = append(value, template[1:end]...)
		}
		if end == len(template) && b.Decoding {
			v.spare = value
			return value
		} else if end == len(template) {
			return want
		} else if n == maxNumbers || end+2 > len(template) || int(template[end])+int(template[end+1]) > maxDigits {
			break
		}
		width, places, x, at := template[end], template[end+1], &s.numbers[n], &s.slots[n]
		last := rescale(at.last, at.places, places)
		x.units = at.cases[one(restart)].Code(&b.Coder, x.units, last, 0, neighbour)
		at.last, at.places, neighbour, restart = x.units, places, x.units, restart || x.units != last
		if template = template[end+2:]; width == widthOfUUID {
			x.mid = uint32(b.Raw(32, uint64(x.mid)))
			if x.low = b.Raw(32, x.low>>32)<<32 | b.Raw(32, x.low); b.Decoding {
				value = x.appendUUID(value)
			}
		} else if b.Decoding {
			value = coding.AppendDecimal(value, uint64(x.units), int(width), int(places))
		}
	}
	b.failed = true
	return nil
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

// match sets numbers, and reports whether they make value of the last template.
func (s *speller) match(value []byte) bool {
	for template, n := s.templates.last, 0; len(template) > 0; n++ {
		size := int(template[0])
		if size > len(value) || size == 1 && value[0] != template[1] || size > 1 && string(value[:size]) != string(template[1:1+size]) {
			return false
		}
		if value, template = value[size:], template[1+size:]; len(template) == 0 {
			return len(value) == 0
		}
		width, places, ok := int(template[0]), int(template[1]), false
		if template, size = template[2:], uuidLength; width == widthOfUUID {
			s.numbers[n], ok = parseUUID(value)
		} else {
			var whole int
			s.numbers[n].units, whole, size = parseDecimal(value)
			ok = max(size-whole-1, 0) == places && (whole == width || whole > width && value[0] != '0')
		}
		if !ok {
			return false
		}
		value = value[size:]
	}
	return false
}

// parse sets template and numbers, and reports whether they can stand for value.
func (s *speller) parse(value []byte) bool {
	if len(value) > maxTemplated {
		return false
	}
	s.template = s.template[:0]
	for n := 0; ; n++ {
		size := literal(value)
		if s.template, value = append(append(s.template, byte(size)), value[:size]...), value[size:]; len(value) == 0 {
			return n > 0
		} else if n == maxNumbers {
			return false
		}
		if x, ok := parseUUID(value); ok {
			s.template, s.numbers[n], value = append(s.template, widthOfUUID, 0), x, value[uuidLength:]
			continue
		}
		units, whole, size := parseDecimal(value)
		width, at := 1, &s.slots[n]
		if value[0] == '0' && whole > 1 || whole == at.padded { // 100 keeps the template of 099
			width, at.padded = whole, whole
		}
		s.template, s.numbers[n].units, value = append(s.template, byte(width), byte(max(size-whole-1, 0))), units, value[size:]
	}
}

// literal counts the bytes of b before its first number or UUID.
func literal(b []byte) int {
	for i, c := range b {
		if isDigit(c) {
			return i
		}
		if i+uuidLength <= len(b) && b[i+8] == '-' {
			if _, ok := parseUUID(b[i:]); ok {
				return i
			}
		}
	}
	return len(b)
}

// parseDecimal reads size bytes of a number, of which whole are before its point.
func parseDecimal(b []byte) (units int64, whole, size int) {
	for end := min(maxDigits, len(b)); size < end && isDigit(b[size]); size++ {
		units = 10*units + int64(b[size]-'0')
	}
	if whole = size; whole < maxDigits && size+1 < len(b) && b[size] == '.' && isDigit(b[size+1]) {
		for size++; size < min(maxDigits+1, len(b)) && isDigit(b[size]); size++ {
			units = 10*units + int64(b[size]-'0')
		}
	}
	return units, whole, size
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

func (x number) appendUUID(dst []byte) []byte {
	var buf [16]byte
	raw := binary.BigEndian.AppendUint32(buf[:0], uint32(x.units))
	raw = binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint32(raw, x.mid), x.low)
	dst = hex.AppendEncode(dst, raw[:4])
	for at := 4; at < 10; at += 2 {
		dst = hex.AppendEncode(append(dst, '-'), raw[at:at+2])
	}
	return hex.AppendEncode(append(dst, '-'), raw[10:])
}
