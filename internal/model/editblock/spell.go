package editblock

import (
	"bytes"
	"encoding/binary"

	"tidewater/internal/base/coding"
)

// A template is a value with its varying parts replaced by tokens: a mark and
// two arguments. No byte of it is zero, so arguments that can be are stored plus one.
const (
	markEscape  = iota + 1 // the byte a-1, which would be taken for a mark
	markDecimal            // at least a digits, then b-1 decimal places
	markTime               // a time of scale a, with b before the hour
	markNoise              // b digits of alphabet a
	markCopy               // the source's words a to b, from 1; toEnd for its last
	markTrimmed            // the same without leading zeros, as a month from a date
	marks

	tokenSize = 3
	toEnd     = 255
)

// A source is the value, in the same row, that a column borrows from.
// Only its start counts, to bound the work for each cell.
const maxSource = 250

// sourceWords finds the runs of digits and the runs of letters in a source.
type sourceWords struct {
	text         []byte
	starts, ends []uint8
}

const (
	classOther = iota
	classDigit
	classLetter
)

func class(c byte) int {
	switch {
	case isDigit(c):
		return classDigit
	case (c|0x20)-'a' < 26 || c >= 0x80:
		return classLetter
	}
	return classOther
}

func (w *sourceWords) split(text []byte) {
	if bytes.Equal(w.text, text) {
		return
	}
	w.text, w.starts, w.ends = text, w.starts[:0], w.ends[:0]
	for i := 0; i < len(text); {
		start, kind := i, class(text[i])
		for i < len(text) && class(text[i]) == kind {
			i++
		}
		if kind != classOther {
			w.starts, w.ends = append(w.starts, uint8(start)), append(w.ends, uint8(i))
		}
	}
}

// span returns what a markCopy stands for; nothing if the source has no such words.
func (w *sourceWords) span(first, last byte) []byte {
	n := len(w.starts)
	switch {
	case first == 0 || int(first) > n:
		return nil
	case last == toEnd:
		return w.text[w.starts[first-1]:]
	case last < first || int(last) > n:
		return nil
	}
	return w.text[w.starts[first-1]:w.ends[last-1]]
}

// maxSlots bounds the models of one column. Later numbers take turns in the
// last two, which suits lists of coordinates.
const maxSlots = 16

// A speller codes the values that are new to one column.
type speller struct {
	templates templates
	source    sourceWords
	lanes     [lanes]spellerLane
}

type spellerLane struct {
	slots  [2][maxSlots]*slot // for decimals, and for times
	source []byte
	noise  []byte // the first run of noise in the last value
	shared *coding.Integers
}

// A spelling is a value taken apart. Decoding passes an empty one.
type spelling struct {
	template []byte
	numbers  []int64  // for each markDecimal and markTime
	noises   [][]byte // for each markNoise
}

func shift[T any](list []T) (first T, rest []T) {
	if len(list) == 0 {
		return first, nil
	}
	return list[0], list[1:]
}

// code codes one value. Decoding appends it to dst; every token adds a byte or
// fails, so the budget bounds the work.
func (s *speller) code(c *coder, dst []byte, lane uint8, source []byte, sp *spelling) []byte {
	l := &s.lanes[lane]
	template := s.templates.code(c, lane, sp.template)
	at := progress{changed: !bytes.Equal(source, l.source), source: source}
	l.source = source
	for limit := len(dst) + c.budget; !c.failed; template = template[tokenSize:] {
		plain := plainPrefix(template)
		if c.Decoding && plain > 0 {
			dst = append(dst, template[:plain]...)
		}
		if template = template[plain:]; len(template) == 0 {
			break
		}
		before := len(dst)
		if len(template) >= tokenSize {
			dst = s.codeToken(c, dst, l, [tokenSize]byte(template), &at, sp)
		}
		if c.Decoding && (len(dst) == before || len(dst) > limit) {
			c.failed = true
			break
		}
	}
	return dst
}

// plainPrefix returns how many bytes come before a template's first mark.
func plainPrefix(template []byte) (n int) {
	const ones, highs = 0x0101010101010101, 0x8080808080808080
	for ; n+8 <= len(template); n += 8 {
		if w := binary.LittleEndian.Uint64(template[n:]); (w-marks*ones)&^w&highs != 0 {
			break
		}
	}
	for n < len(template) && template[n] >= marks {
		n++
	}
	return n
}

// progress is what the earlier tokens of a value tell about the next.
type progress struct {
	source    []byte
	numbers   int
	neighbour quantity
	changed   bool // the source, or an earlier number, differs from the last value's
	noisy     bool
}

// codeToken appends nothing for a malformed token, or when encoding.
func (s *speller) codeToken(c *coder, dst []byte, l *spellerLane, token [tokenSize]byte, at *progress, sp *spelling) []byte {
	switch mark, a, b := token[0], token[1], token[2]; {
	case mark == markDecimal && a <= maxDigits && b-1 <= maxDigits:
		if q := l.codeNumber(c, scale(b-1), at, sp); c.Decoding {
			return appendDecimal(dst, q, int(a))
		}
	case mark == markTime && scale(a).isTime() && scale(a) < scales:
		if q := l.codeNumber(c, scale(a), at, sp); c.Decoding {
			return appendTime(dst, q, b)
		}
	case mark == markNoise && int(a) < len(alphabets):
		var text []byte
		if text, sp.noises = shift(sp.noises); c.Decoding {
			dst = append(dst, make([]byte, b)...)
			text = dst[len(dst)-int(b):]
		}
		if at.noisy {
			alphabets[a].code(c, text)
		} else {
			l.codeFirstNoise(c, &alphabets[a], text)
		}
		at.noisy = true
	case !c.Decoding:
	case mark == markCopy:
		s.source.split(at.source)
		return append(dst, s.source.span(a, b)...)
	case mark == markTrimmed:
		s.source.split(at.source)
		return append(dst, bytes.TrimLeft(s.source.span(a, b), "0")...)
	case mark == markEscape:
		return append(dst, a-1)
	}
	return dst
}

func (l *spellerLane) codeNumber(c *coder, sc scale, at *progress, sp *spelling) quantity {
	if at.numbers == 0 && len(at.source) > 0 {
		at.neighbour = leadingQuantity(at.source)
	}
	s := &l.slots[one(sc.isTime())][min(at.numbers, maxSlots-2+at.numbers&1)]
	if *s == nil {
		*s = new(slot)
	}
	q := quantity{scale: sc}
	q.units, sp.numbers = shift(sp.numbers)
	q, changed := (*s).code(c, q, at.neighbour, at.changed)
	at.numbers, at.neighbour, at.changed = at.numbers+1, q, at.changed || changed
	return q
}

// codeFirstNoise codes a value's first run of noise, less the digits that it
// shares with the last value's, as sorted hashes and time-ordered ids do.
func (l *spellerLane) codeFirstNoise(c *coder, a *alphabet, text []byte) {
	if l.shared == nil {
		l.shared = new(coding.Integers)
	}
	shared := commonPrefix(text, l.noise)
	if shared < 2 {
		shared = 0 // one digit is usually chance, and not worth saying
	}
	shared = int(min(uint64(l.shared.Code(&c.Coder, int64(shared))), uint64(min(len(text), len(l.noise)))))
	if c.Decoding {
		copy(text, l.noise[:shared])
	}
	a.code(c, text[shared:])
	l.noise = text
}
