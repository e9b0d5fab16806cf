package rowpack

import (
	"encoding/binary"
	"math/bits"
	"slices"
)

// The alphabets in which a value can be spelled.
const (
	inText = iota
	inDecimal
	inHex
	inBase64
	inUUID // hex, with dashes where a UUID has them, counting from the end
	alphabets
)

const (
	uuidLength = 36
	// minNoise is the length from which hex and base64 are taken for noise, and not for a word that may recur.
	minNoise = 16
)

// An alphabet numbers its letters. Any other byte has foreign for a number.
type alphabet struct {
	letters string
	numbers [256]byte
	table   [64]byte    // of the letters
	pairs   [256]uint16 // of an alphabet of 16: the two letters in each byte
}

const foreign = 0x80

// These are constant.
var (
	decimal = newAlphabet("0123456789.-:T+Z")
	hex     = newAlphabet("0123456789abcdef")
	base64  = newAlphabet("ABCDEFGHIJKLMNOPQRSTUVWXYZabcdefghijklmnopqrstuvwxyz0123456789-_")
)

func newAlphabet(letters string) *alphabet {
	a := &alphabet{letters: letters}
	for i := range a.numbers {
		a.numbers[i], a.pairs[i] = foreign, uint16(letters[i&15])|uint16(letters[i>>4])<<8
	}
	for i := range letters {
		a.numbers[letters[i]], a.table[i] = byte(i), letters[i]
	}
	return a
}

// spell adds v to the streams in the best alphabet, which it returns.
func (s *Streams) spell(v []byte) int {
	if len(v) < 2 {
		return inText
	}
	first, last := v[0], v[len(v)-1]
	switch long := len(v) >= minNoise; {
	case long && hex.has(first, v[4], last) && s.pack4(hex, v):
		return inHex
	case decimal.has(first, v[1], last) && s.pack4(decimal, v):
		return inDecimal
	case len(v) >= uuidLength-8 && v[len(v)-13] == '-' && s.packUUID(v):
		return inUUID
	case long && s.pack6(v):
		return inBase64
	}
	return inText
}

func (a *alphabet) has(x, y, z byte) bool {
	return (a.numbers[x]|a.numbers[y]|a.numbers[z])&foreign == 0
}

// every is a word with 1 in each byte.
const every = 0x0101010101010101

// numbersOf returns the numbers of eight letters, a byte each.
func (a *alphabet) numbersOf(v *[8]byte) uint64 {
	n := &a.numbers
	return uint64(n[v[0]]) | uint64(n[v[1]])<<8 | uint64(n[v[2]])<<16 | uint64(n[v[3]])<<24 |
		uint64(n[v[4]])<<32 | uint64(n[v[5]])<<40 | uint64(n[v[6]])<<48 | uint64(n[v[7]])<<56
}

// pack4 adds v at two letters to a byte, unless it has a foreign one.
func (s *Streams) pack4(a *alphabet, v []byte) bool {
	out, size := s.Noise, len(s.Noise)+(len(v)+1)/2
	for at := 0; at < len(v); at += 8 {
		var x uint64
		if at+8 <= cap(v) {
			x = a.numbersOf((*[8]byte)(v[at : at+8]))
		} else {
			var rest [8]byte
			copy(rest[:], v[at:])
			x = a.numbersOf(&rest)
		}
		if x &= ^uint64(0) >> (max(0, 64-8*(len(v)-at)) & 63); x&(foreign*every) != 0 {
			return false
		}
		out = binary.LittleEndian.AppendUint32(out, halve(x))
	}
	s.Noise = out[:size]
	return true
}

// halve packs eight numbers below 16 into four bytes.
func halve(x uint64) uint32 {
	x = (x | x>>4) & 0x00ff00ff00ff00ff
	x = (x | x>>8) & 0x0000ffff0000ffff
	return uint32(x | x>>16)
}

// word returns the eight letters in four bytes.
func (a *alphabet) word(in *[4]byte) uint64 {
	return uint64(a.pairs[in[0]]) | uint64(a.pairs[in[1]])<<16 | uint64(a.pairs[in[2]])<<32 | uint64(a.pairs[in[3]])<<48
}

// unpack4 fills v from noise, and returns the rest of that, or false if it is too short. It may write up to the capacity of v.
func unpack4(a *alphabet, v, noise []byte) ([]byte, bool) {
	n := (len(v) + 1) / 2
	if n > len(noise) {
		return nil, false
	}
	if words := (len(v) + 7) / 8; cap(v) >= 8*words && len(noise) >= 4*words {
		// Whole words, so that the loop's length seldom varies. What spills over is written again later.
		for out, in := v[:8*words], noise; len(out) >= 8 && len(in) >= 4; out, in = out[8:], in[4:] {
			binary.LittleEndian.PutUint64(out, a.word((*[4]byte)(in)))
		}
		return noise[n:], true
	}
	for i := range v {
		v[i] = a.letters[noise[i/2]>>(i%2*4)&15]
	}
	return noise[n:], true
}

// sixBits has what each of four letters adds to their three bytes, or to a fourth if it is foreign;
// and what each of those bytes adds to three letters and the number of the last. It is constant.
var sixBits = func() (t struct {
	pack   [4][256]uint32
	unpack [3][256]uint32
}) {
	for c, number := range base64.numbers {
		n := uint32(number)
		for i := range 3 {
			t.pack[i][c] = n&63<<(8*i) | n&foreign<<24
			t.pack[3][c] |= n>>(2*i)&3<<(8*i+6) | n&foreign<<24
			t.unpack[i][c] = uint32(base64.letters[c&63])<<(8*i) | uint32(c>>6)<<(24+2*i)
		}
	}
	return t
}()

// pack6 adds v at four letters to three bytes, if it looks like random base64.
func (s *Streams) pack6(v []byte) bool {
	out, numbers := s.Noise, &base64.numbers
	if !looksRandom(v) {
		return false
	}
	at := len(out)
	out = slices.Grow(out, len(v)+1)[:at+len(v)+1]
	for t := &sixBits.pack; len(v) >= 4; v, at = v[4:], at+3 {
		x := t[0][v[0]] | t[1][v[1]] | t[2][v[2]] | t[3][v[3]]
		if x>>24 != 0 {
			return false
		}
		binary.LittleEndian.PutUint32(out[at:at+4], x)
	}
	if slices.ContainsFunc(v, func(c byte) bool { return numbers[c] == foreign }) {
		return false
	}
	s.Noise = append(out[:at], v...)
	return true
}

// looksRandom tells base64 of at least minNoise letters from words, which have few capitals and digits.
func looksRandom(v []byte) bool {
	small := smallLetters(word(v, 0)) + smallLetters(word(v, 8))
	return small > 0 && small <= minNoise*3/4
}

// smallLetters counts those from a to z among eight bytes.
func smallLetters(x uint64) int {
	low := x & (0x7f * every)
	return bits.OnesCount64((low + (0x80-'a')*every) &^ (low + (0x7f-'z')*every) &^ x & (0x80 * every))
}

func unpack6(v, noise []byte) ([]byte, bool) {
	if len(v)/4*3+len(v)%4 > len(noise) {
		return nil, false
	}
	at, from := 0, 0
	for t, letters := &sixBits.unpack, base64.letters[:64]; at+4 <= len(v); at, from = at+4, from+3 {
		in, out := noise[from:from+3], v[at:at+4]
		x := t[0][in[0]] | t[1][in[1]] | t[2][in[2]]
		binary.LittleEndian.PutUint32(out, x)
		out[3] = letters[x>>24&63]
	}
	return noise[from+copy(v[at:], noise[from:]):], true
}

// uuidDashes are the places of a UUID's dashes.
var uuidDashes = [...]int{8, 13, 18, 23}

// packUUID adds v if it is a UUID, or one that lacks some of its first eight digits.
func (s *Streams) packUUID(v []byte) bool {
	if len(v) > uuidLength || len(v) < uuidLength-8 {
		return false
	}
	whole := [uuidLength]byte([]byte("00000000-0000-0000-0000-000000000000"))
	copy(whole[uuidLength-len(v):], v)
	for _, at := range uuidDashes {
		if whole[at] != '-' {
			return false
		}
	}
	digits := withoutDashes(&whole)
	return s.pack4(hex, digits[uuidLength-len(v):])
}

func withoutDashes(whole *[uuidLength]byte) (digits [32]byte) {
	*(*[8]byte)(digits[0:]), *(*[4]byte)(digits[8:]), *(*[4]byte)(digits[12:]) = [8]byte(whole[0:]), [4]byte(whole[9:]), [4]byte(whole[14:])
	*(*[4]byte)(digits[16:]), *(*[12]byte)(digits[20:]) = [4]byte(whole[19:]), [12]byte(whole[24:])
	return digits
}

func putDashed(whole *[uuidLength]byte, digits [32]byte) {
	*(*[8]byte)(whole[0:]), *(*[4]byte)(whole[9:]), *(*[4]byte)(whole[14:]) = [8]byte(digits[0:]), [4]byte(digits[8:]), [4]byte(digits[12:])
	*(*[4]byte)(whole[19:]), *(*[12]byte)(whole[24:]) = [4]byte(digits[16:]), [12]byte(digits[20:])
	whole[8], whole[13], whole[18], whole[23] = '-', '-', '-', '-'
}

func unpackUUID(v, noise []byte) (_ []byte, ok bool) {
	if len(v) > uuidLength || len(v) < uuidLength-8 {
		return nil, false
	}
	var digits [40]byte
	noise, ok = unpack4(hex, digits[uuidLength-len(v):32], noise)
	var whole [uuidLength]byte
	putDashed(&whole, [32]byte(digits[:]))
	copy(v, whole[uuidLength-len(v):])
	return noise, ok
}
