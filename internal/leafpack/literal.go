package leafpack

import (
	"encoding/binary"
	"math/bits"
	"slices"
)

// A literal's class is the stream that holds its characters. Where several would do, the first is best.
const (
	classNumber = iota // four bits a character
	classHex
	classUpperHex
	classBase64 // six bits
	classWords
	classLower
	classUpper
	classRaw
	streams

	// The end of a UUID is in the stream of its digits, without its dashes.
	classUUID      = streams
	classUpperUUID = streams + 1
	classes        = streams + 2
)

const (
	digits = "0123456789"
	lower  = "abcdefghijklmnopqrstuvwxyz"
	upper  = "ABCDEFGHIJKLMNOPQRSTUVWXYZ"
	marks  = " !#$%&'()*+,-./:;<=>?@[]_|~\\"
)

// An alphabet is the 16 or 64 characters of a stream.
type alphabet struct {
	bits  int
	chars [64]byte
	pairs [256]uint16 // of characters, by the byte that holds both, if bits is 4
	codes [256]byte
}

var alphabets = [classRaw]*alphabet{
	classNumber:   newAlphabet(digits + ".-+:TZ"),
	classHex:      newAlphabet(digits + "abcdef"),
	classUpperHex: newAlphabet(digits + "ABCDEF"),
	classBase64:   newAlphabet(digits + lower + upper + "-_"),
	classWords:    newAlphabet(lower + upper + " &'(),-./:;_"),
	classLower:    newAlphabet(digits + lower + marks),
	classUpper:    newAlphabet(digits + upper + marks),
}

func newAlphabet(chars string) *alphabet {
	a := &alphabet{bits: bits.Len(uint(len(chars) - 1))}
	for i := range copy(a.chars[:], chars) {
		a.codes[chars[i]] = byte(i)
	}
	for b := range a.pairs {
		a.pairs[b] = uint16(chars[b%16]) | uint16(chars[b/16])<<8
	}
	return a
}

// streamsOf has, for each byte, a bit for each stream that can hold it.
var streamsOf = func() (of [256]uint8) {
	for c := range of {
		of[c] = 1 << classRaw
		for class, a := range alphabets {
			if a.chars[a.codes[c]] == byte(c) {
				of[c] |= 1 << class
			}
		}
	}
	return of
}()

// fitting returns a bit for each stream that can hold all of text.
func fitting(text []byte) uint8 {
	fit := uint8(0xff)
	for ; len(text) >= 4; text = text[4:] {
		fit &= streamsOf[text[0]] & streamsOf[text[1]] & streamsOf[text[2]] & streamsOf[text[3]]
	}
	for _, c := range text {
		fit &= streamsOf[c]
	}
	return fit
}

// A literal of a UUID's class has all the dashes, and from none to eight of the digits before them.
const (
	uuidTail    = 28
	uuidLongest = 36
)

// uuidDigits returns the digits of text, if it ends like a UUID.
func uuidDigits(text []byte, into *[32]byte) []byte {
	lead := len(text) - uuidTail
	if lead < 0 || len(text) > uuidLongest {
		return nil
	}
	t := text[lead:]
	if t[0] != '-' || t[5] != '-' || t[10] != '-' || t[15] != '-' {
		return nil
	}
	copy(into[:], text[:lead])
	d := into[lead:]
	*(*[4]byte)(d), *(*[4]byte)(d[4:]), *(*[4]byte)(d[8:]), *(*[12]byte)(d[12:]) = [4]byte(t[1:]), [4]byte(t[6:]), [4]byte(t[11:]), [12]byte(t[16:])
	return into[:len(text)-4]
}

// putUUID undoes uuidDigits. Both slices must go on for a few bytes more.
func putUUID(text, digits []byte, n int) {
	*(*[8]byte)(text) = [8]byte(digits)
	t, d := (*[uuidTail]byte)(text[n-uuidTail:]), (*[24]byte)(digits[n-uuidTail:])
	t[0], t[5], t[10], t[15] = '-', '-', '-', '-'
	*(*[4]byte)(t[1:]), *(*[4]byte)(t[6:]), *(*[4]byte)(t[11:]), *(*[12]byte)(t[16:]) = [4]byte(d[:]), [4]byte(d[4:]), [4]byte(d[8:]), [12]byte(d[12:])
}

func (a *alphabet) packedSize(chars int) int { return (chars*a.bits + 7) / 8 }

// pack appends the codes of text, the first in the lowest bits. It may change the memory after text.
func (a *alphabet) pack(dst, text []byte) []byte {
	start, size, c := len(dst), a.packedSize(len(text)), &a.codes
	dst, text = slices.Grow(dst, size+8), append(text, 0, 0, 0)
	out := dst[start:cap(dst)]
	if a.bits == 4 {
		for i := range out[:size] {
			out[i] = c[text[2*i]] | c[text[2*i+1]]<<4
		}
		return dst[:start+size]
	}
	for ; len(text) >= 4; text, out = text[4:], out[3:] {
		binary.LittleEndian.PutUint32(out, uint32(c[text[0]])|uint32(c[text[1]])<<6|uint32(c[text[2]])<<12|uint32(c[text[3]])<<18)
	}
	return dst[:start+size]
}

// unpack writes the characters in packed to text, which must have room for seven more.
func (a *alphabet) unpack(text, packed []byte) {
	if a.bits == 4 {
		p := &a.pairs
		for ; len(packed) >= 4 && len(text) >= 8; packed, text = packed[4:], text[8:] {
			binary.LittleEndian.PutUint64(text, uint64(p[packed[0]])|uint64(p[packed[1]])<<16|uint64(p[packed[2]])<<32|uint64(p[packed[3]])<<48)
		}
		for i, b := range packed {
			binary.LittleEndian.PutUint16(text[2*i:], p[b])
		}
		return
	}
	for ; len(packed) >= 4 && len(text) >= 4; packed, text = packed[3:], text[4:] {
		binary.LittleEndian.PutUint32(text, a.four(binary.LittleEndian.Uint32(packed)))
	}
	var last [4]byte
	copy(last[:], packed)
	binary.LittleEndian.PutUint32(text, a.four(binary.LittleEndian.Uint32(last[:])))
}

// four returns the characters of the six-bit codes in the low three bytes of v.
func (a *alphabet) four(v uint32) uint32 {
	c := &a.chars
	return uint32(c[v%64]) | uint32(c[v>>6%64])<<8 | uint32(c[v>>12%64])<<16 | uint32(c[v>>18%64])<<24
}
