package editblock

import "bytes"

// A style is the encoder's way of taking one column's values apart. Templates
// describe themselves, so the decoder never hears of it.
type style struct {
	numeric bool // look for decimals and times
	noise   noiseKind
	prefix  int // bytes that all values start with, and so are not noise
}

// A noiseKind says which runs are taken for random. The zero value takes none.
type noiseKind struct {
	alphabet uint8
	least    int // digits
}

const shortNoise, longNoise, maxNoise = 4, 8, 255

// A tokenizer turns values into spellings. Where there is a choice, it makes
// the one that it made last time, so that templates repeat.
type tokenizer struct {
	style
	spelling
	source   sourceWords
	widths   [maxSlots]int // to which the nth number has been padded with zeros
	lastTime int64         // in seconds
	version  byte          // of the last UUID
	lastCopy byte
}

// spell takes value apart. The result is valid until the next call.
func (t *tokenizer) spell(value, source []byte) spelling {
	t.template, t.numbers, t.noises = t.template[:0], t.numbers[:0], t.noises[:0]
	t.source.split(source)
	for i := 0; i < len(value); {
		n := 0
		if len(source) > 0 {
			n = t.copy(value, i)
		}
		if n == 0 && t.noise.alphabet != 0 && i >= t.prefix {
			n = t.randomRun(value[i:])
		}
		if n == 0 && t.numeric {
			n = t.number(value, i)
		}
		if n == 0 {
			n = t.literal(value[i:])
		}
		i += n
	}
	return t.spelling
}

func (t *tokenizer) token(mark, a, b byte) { t.template = append(t.template, mark, a, b) }

// literal takes one word, or one other byte, as it is.
func (t *tokenizer) literal(b []byte) int {
	if b[0] < marks {
		t.token(markEscape, b[0]+1, 1)
		return 1
	}
	n := 1
	for kind := class(b[0]); kind != classOther && n < len(b) && class(b[n]) == kind; {
		n++
	}
	t.template = append(t.template, b[:n]...)
	return n
}

// minCopy keeps chance matches of short words out of templates.
const minCopy = 4

// copy takes the most whole words of the source that value has at i.
func (t *tokenizer) copy(value []byte, i int) int {
	w, rest := &t.source, value[i:]
	var best int
	var token [tokenSize]byte
	for first, start := range w.starts {
		n, found := 0, [tokenSize]byte{markCopy, byte(first + 1), byte(first + 1)}
		if w.text[start] == rest[0] {
			n, found[2] = w.match(first, rest)
		} else if word := w.text[start:w.ends[first]]; word[0] == '0' && bytes.Equal(bytes.TrimLeft(word, "0"), value) {
			n, found[0] = len(value)*one(i == 0), markTrimmed
		}
		if n > best || n == best && found[1] == t.lastCopy {
			best, token = n, found
		}
	}
	if best < minCopy && best < len(value) {
		return 0
	}
	if word := w.span(token[1], token[2]); best == len(value) && best <= 2 && isDigit(word[0]) && value[0] != '0' {
		token[0] = markTrimmed // so that October has March's template
	}
	t.token(token[0], token[1], token[2])
	t.lastCopy = token[1]
	return best
}

// match measures the words from first on that start b, and names the last for a markCopy.
func (w *sourceWords) match(first int, b []byte) (n int, last byte) {
	start := int(w.starts[first])
	common := commonPrefix(w.text[start:], b)
	for i := first; i < len(w.ends) && int(w.ends[i])-start <= common; i++ {
		if end := int(w.ends[i]) - start; end == len(b) || class(b[end]) != class(b[end-1]) {
			n, last = end, byte(i+1)
		}
	}
	if start+n == len(w.text) {
		last = toEnd
	}
	return n, last
}

func (t *tokenizer) randomRun(b []byte) int {
	n := alphabets[t.noise.alphabet].run(b[:min(len(b), maxNoise)])
	if n == 8 && t.noise.alphabet <= upperHex && t.uuid(b) {
		return uuidLength
	}
	continues := n > 0 && bytes.HasSuffix(t.template, []byte{markNoise, t.noise.alphabet, maxNoise})
	if n < t.noise.least && !continues {
		return 0
	}
	t.random(t.noise.alphabet, b[:n])
	return n
}

func (t *tokenizer) random(alphabet uint8, text []byte) {
	t.token(markNoise, alphabet, byte(len(text)))
	t.noises = append(t.noises, text)
}

const uuidLength = 36

// uuid takes a UUID from the start of b, if there is one. Its version and
// variant cost nothing if they are a standard one's.
func (t *tokenizer) uuid(b []byte) bool {
	if len(b) < uuidLength {
		return false
	}
	groups := [...][]byte{b[:8], b[9:13], b[14:18], b[19:23], b[24:36]}
	for _, g := range groups {
		if alphabets[t.noise.alphabet].run(g) < len(g) {
			return false
		}
	}
	if b[8] != '-' || b[13] != '-' || b[18] != '-' || b[23] != '-' {
		return false
	}
	variant := t.noise.alphabet - lowerHex + lowerVariant
	standard := alphabets[variant].values[b[19]] >= 0 && b[14] == t.version
	t.version = b[14]
	for i, g := range groups {
		if i > 0 {
			t.template = append(t.template, '-')
		}
		if standard && i == 2 {
			t.template, g = append(t.template, g[0]), g[1:]
		} else if standard && i == 3 {
			t.random(variant, g[:1])
			g = g[1:]
		}
		t.random(t.noise.alphabet, g)
	}
	return true
}

func (t *tokenizer) number(value []byte, i int) int {
	b := value[i:]
	if !isDigit(b[0]) && (b[0] != '-' || i > 0 && class(value[i-1]) != classOther) {
		return 0 // a hyphen after a word is no sign
	}
	if q, ok := parseTime(b); ok {
		return t.time(q, b)
	}
	q, whole, n := parseDecimal(b)
	if n == 0 {
		return 0
	}
	padded := &t.widths[min(len(t.numbers), maxSlots-1)]
	width := 1
	if b[one(b[0] == '-')] == '0' && whole > 1 || whole == *padded {
		width, *padded = whole, whole
	}
	t.token(markDecimal, byte(width), byte(q.scale)+1)
	t.numbers = append(t.numbers, q.units)
	return n
}

// time takes a time. If it and the last one both fall on a whole day or
// minute, the zeros become part of the template.
func (t *tokenizer) time(q quantity, b []byte) int {
	n, at, last := timeLength[q.scale], q.in(seconds), t.lastTime
	t.lastTime = at
	for _, coarse := range [...]scale{days, minutes} {
		if unit := secondsIn[coarse]; coarse < q.scale && at%unit == 0 && last%unit == 0 {
			q = quantity{at / unit, coarse}
		}
	}
	separator := byte('T')
	if q.scale != days {
		separator = b[timeLength[days]]
	}
	t.token(markTime, byte(q.scale), separator)
	t.template = append(t.template, b[timeLength[q.scale]:n]...)
	t.numbers = append(t.numbers, q.units)
	return n
}
