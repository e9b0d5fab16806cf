package record

import (
	"bytes"
	"encoding/binary"
	"math/bits"
	"unicode/utf16"
	"unicode/utf8"

	"tidewater/internal/base/op"
)

// A scanner checks JSON syntax (RFC 8259, in strict UTF-8) without building
// anything. Methods that return false leave the position at the fault.
type scanner struct {
	in      []byte
	at      int
	spaced  bool // whitespace has been skipped
	tooDeep bool
}

// peek skips whitespace and returns the next byte, or 0 at the end.
func (s *scanner) peek() byte {
	for ; s.at < len(s.in); s.at++ {
		c := s.in[s.at]
		if c > ' ' || c != ' ' && c != '\t' && c != '\n' && c != '\r' {
			return c
		}
		s.spaced = true
	}
	return 0
}

// take consumes c if it comes next.
func (s *scanner) take(c byte) bool {
	if s.peek() != c {
		return false
	}
	s.at++
	return true
}

// fault describes the syntax error at the current position.
func (s *scanner) fault() error {
	switch {
	case s.tooDeep:
		return op.BadInput("a value nests more than %d deep at byte %d; flatten it", MaxDepth, s.at+1)
	case s.at >= len(s.in):
		return op.BadInput("invalid JSON: it ends too soon; each object must be whole on one line")
	}
	if r, n := utf8.DecodeRune(s.in[s.at:]); r != utf8.RuneError || n > 1 {
		return op.BadInput("invalid JSON: unexpected %q at byte %d", r, s.at+1)
	}
	return op.BadInput("invalid UTF-8 at byte %d; convert the text to UTF-8", s.at+1)
}

// string reads a string and returns what is between its quotes.
func (s *scanner) string() (inside []byte, ok bool) {
	if !s.take('"') {
		return nil, false
	}
	start := s.at
	if s.at, ok = scanString(s.in, start); !ok || s.at == len(s.in) {
		return nil, false
	}
	s.at++
	return s.in[start : s.at-1], true
}

// scanString passes over a string's content from b[i], up to its closing quote
// or the end of b. If the content is invalid it returns where, and false.
func scanString(b []byte, i int) (end int, ok bool) {
	for {
		if i = SkipPlain(b, i); i == len(b) || b[i] == '"' {
			return i, true
		}
		n := 0
		if b[i] == '\\' {
			_, n = readEscape(b[i:])
		} else if _, size := utf8.DecodeRune(b[i:]); size > 1 {
			n = size
		}
		if n == 0 {
			return i, false
		}
		i += n
	}
}

// SkipPlain returns the position of the first quote, backslash, control or
// non-ASCII byte from b[i]. It tests eight bytes at a time: subtracting sets
// the high bit of each byte that was too small, and a borrow can only disturb
// bytes after the first such one.
func SkipPlain(b []byte, i int) int {
	const ones, highs = 0x0101010101010101, 0x8080808080808080
	for ; i+8 <= len(b); i += 8 {
		w := binary.LittleEndian.Uint64(b[i:])
		if m := (w | (w - ones*' ') | ((w ^ ones*'"') - ones) | ((w ^ ones*'\\') - ones)) & highs; m != 0 {
			return i + bits.TrailingZeros64(m)/8
		}
	}
	for i < len(b) && b[i] >= ' ' && b[i] < utf8.RuneSelf && b[i] != '"' && b[i] != '\\' {
		i++
	}
	return i
}

// The letters of the two-byte escapes, and the bytes that they stand for.
const escapeLetters, escapedBytes = `"\bfnrt/`, "\"\\\b\f\n\r\t/"

// readEscape decodes the escape that starts b; n is 0 if there is none.
func readEscape(b []byte) (r rune, n int) {
	if len(b) < 2 || b[0] != '\\' {
		return 0, 0
	}
	if i := bytes.IndexByte([]byte(escapeLetters), b[1]); i >= 0 {
		return rune(escapedBytes[i]), 2
	}
	if b[1] != 'u' || len(b) < 6 {
		return 0, 0
	}
	for _, c := range b[2:6] {
		switch lower := c | 0x20; {
		case isDigit(c):
			r = r<<4 | rune(c-'0')
		case 'a' <= lower && lower <= 'f':
			r = r<<4 | rune(lower-'a'+10)
		default:
			return 0, 0
		}
	}
	return r, 6
}

// unescape appends a string's content. It returns false if some escape stood
// for no character, and was replaced by U+FFFD.
func unescape(dst, inside []byte) (_ []byte, exact bool) {
	exact = true
	for {
		i := bytes.IndexByte(inside, '\\')
		if i < 0 {
			return append(dst, inside...), exact
		}
		dst = append(dst, inside[:i]...)
		r, n := readEscape(inside[i:])
		if n == 0 {
			r, n, exact = utf8.RuneError, 1, false
		} else if utf16.IsSurrogate(r) {
			low, m := readEscape(inside[i+n:])
			if r = utf16.DecodeRune(r, low); r == utf8.RuneError {
				exact = false
			} else {
				n += m
			}
		}
		dst, inside = utf8.AppendRune(dst, r), inside[i+n:]
	}
}

// appendQuoted appends content as the shortest JSON string that holds it.
func appendQuoted(dst, content []byte) []byte {
	const hex = "0123456789abcdef"
	plain := SkipPlain(content, 0)
	dst = append(append(dst, '"'), content[:plain]...)
	for _, c := range content[plain:] {
		if c >= ' ' && c != '"' && c != '\\' {
			dst = append(dst, c)
		} else if i := bytes.IndexByte([]byte(escapedBytes), c); i >= 0 {
			dst = append(dst, '\\', escapeLetters[i])
		} else {
			dst = append(dst, '\\', 'u', '0', '0', hex[c>>4], hex[c&15])
		}
	}
	return append(dst, '"')
}

func quotedSize(content []byte) int {
	if SkipPlain(content, 0) == len(content) {
		return len(content) + 2
	}
	var buf [128]byte
	return len(appendQuoted(buf[:0], content))
}

// skipValue passes over one value that lies inside depth arrays and objects.
func (s *scanner) skipValue(depth int) bool {
	switch s.peek() {
	case '"':
		_, ok := s.string()
		return ok
	case '{':
		return s.skipContainer('}', depth+1)
	case '[':
		return s.skipContainer(']', depth+1)
	case 't':
		return s.word("true")
	case 'f':
		return s.word("false")
	case 'n':
		return s.word("null")
	}
	return s.skipNumber()
}

func (s *scanner) skipContainer(closer byte, depth int) bool {
	if depth > MaxDepth {
		s.tooDeep = true
		return false
	}
	s.at++
	if s.take(closer) {
		return true
	}
	for {
		if closer == '}' {
			if _, ok := s.string(); !ok || !s.take(':') {
				return false
			}
		}
		if !s.skipValue(depth) {
			return false
		}
		if !s.take(',') {
			return s.take(closer)
		}
	}
}

// word consumes w if it is at the current position.
func (s *scanner) word(w string) bool {
	if len(s.in)-s.at < len(w) || string(s.in[s.at:s.at+len(w)]) != w {
		return false
	}
	s.at += len(w)
	return true
}

func (s *scanner) skipNumber() bool {
	s.either('-', '-')
	if !s.either('0', '0') && !s.skipDigits() {
		return false
	}
	if s.either('.', '.') && !s.skipDigits() {
		return false
	}
	if s.either('e', 'E') {
		s.either('+', '-')
		return s.skipDigits()
	}
	return true
}

// either consumes a or b if one is at the current position.
func (s *scanner) either(a, b byte) bool {
	if s.at < len(s.in) && (s.in[s.at] == a || s.in[s.at] == b) {
		s.at++
		return true
	}
	return false
}

func (s *scanner) skipDigits() bool {
	start, i := s.at, s.at
	for i < len(s.in) && isDigit(s.in[i]) {
		i++
	}
	s.at = i
	return i > start
}

func isDigit(c byte) bool { return c-'0' <= 9 }

// appendCompact appends valid JSON without the whitespace between its tokens.
func appendCompact(dst, text []byte) []byte {
	for i := 0; i < len(text); i++ {
		if c := text[i]; c == '"' {
			end, _ := scanString(text, i+1)
			dst, i = append(dst, text[i:end+1]...), end
		} else if c > ' ' {
			dst = append(dst, c)
		}
	}
	return dst
}

// AppendString appends text as a JSON string.
func AppendString(dst, text []byte) []byte { return appendQuoted(dst, text) }
