package rowpack

// The noise of packed columns has all the letters of each alphabet together, so that they are packed and unpacked in bulk.

import (
	"encoding/binary"

	"tidewater/internal/base/wire"
)

// classes has, for each byte, a bit for each alphabet that it is in. It is constant.
var classes = func() (t [256]uint8) {
	for letters, a := range map[int]*alphabet{inDecimal: decimal, inHex: hex, inBase64: base64} {
		for _, c := range []byte(a.letters) {
			t[c] |= 1 << letters
		}
	}
	return t
}()

// members has, for each alphabet and low half of a byte, a bit for each high half that makes a letter with it.
// In the place of text, it has the bit of each high half. It is constant.
var members = func() (t [inBase64 + 1][16]uint8) {
	for c, class := range classes[:0x80] {
		t[inText][c>>4] = 1 << (c >> 4)
		for letters := inDecimal; letters <= inBase64; letters++ {
			t[letters][c&15] |= class >> letters & 1 << (c >> 4)
		}
	}
	return t
}()

// classOf returns the bits that all of v's bytes have.
func classOf(v []byte) uint8 {
	if vector && len(v) > 8 && cap(v)-len(v) >= stride {
		return classOfVector(v, &members)
	}
	class, t := uint8(0xff), &classes
	for ; len(v) >= 4 && class != 0; v = v[4:] {
		class &= t[v[0]] & t[v[1]] & t[v[2]] & t[v[3]]
	}
	if len(v) > 0 {
		class &= t[v[0]] & t[v[len(v)/2]] & t[v[len(v)-1]]
	}
	return class
}

func isUUID(v []byte) bool {
	return len(v) == uuidLength && v[8] == '-' && v[13] == '-' && v[18] == '-' && v[23] == '-' &&
		classOf(v[:8])&classOf(v[9:13])&classOf(v[14:18])&classOf(v[19:23])&classOf(v[24:])&(1<<inHex) != 0
}

func isIn(letters int, v []byte) bool {
	if letters == inUUID {
		return isUUID(v)
	}
	return classOf(v)&(1<<letters) != 0
}

// alphabetOf chooses as [Streams.spell] does.
func alphabetOf(v []byte) int {
	switch class, long := classOf(v), len(v) >= minNoise; {
	case class == 0 || len(v) < 2:
	case long && class&(1<<inHex) != 0:
		return inHex
	case class&(1<<inDecimal) != 0:
		return inDecimal
	case isUUID(v):
		return inUUID
	case long && class&(1<<inBase64) != 0 && looksRandom(v):
		return inBase64
	}
	return inText
}

// appendNoise packs the letters of each alphabet but text, after their number. It overwrites them.
func appendNoise(dst []byte, all *[alphabets][]byte) []byte {
	for letters := inText + 1; letters < alphabets; letters++ {
		v := all[letters]
		switch dst = binary.AppendUvarint(dst, uint64(len(v))); letters {
		case inDecimal:
			dst = appendHalves(dst, decimal, v)
		case inHex:
			dst = appendHalves(dst, hex, v)
		case inBase64:
			dst = appendQuarters(dst, v)
		case inUUID:
			for i := range len(v) / uuidLength {
				*(*[32]byte)(v[32*i:]) = withoutDashes((*[uuidLength]byte)(v[uuidLength*i:]))
			}
			dst = appendHalves(dst, hex, v[:len(v)/uuidLength*32])
		}
	}
	return dst
}

// translate replaces each byte of v with its entry in a table of 64 or 128.
func translate(v, table []byte) {
	if n := len(v) &^ 31; vector && n > 0 {
		translateVector(v[:n], table)
		v = v[n:]
	}
	for i, c := range v {
		v[i] = table[c]
	}
}

// appendHalves gives each letter half a byte.
func appendHalves(dst []byte, a *alphabet, v []byte) []byte {
	size := len(dst) + (len(v)+1)/2
	translate(v, a.numbers[:128])
	if n := len(v) &^ 31; vector && n > 0 {
		halveVector(v[:n])
		dst, v = append(dst, v[:n/2]...), v[n:]
	}
	for v = append(v, make([]byte, 7)...); len(v) >= 8; v = v[8:] {
		dst = binary.LittleEndian.AppendUint32(dst, halve(word(v, 0)))
	}
	return dst[:size]
}

// quarter is the length of each of the four parts into which n letters of base64 are cut. The rest stay as they are.
func quarter(n int) int { return n / 32 * 8 }

// appendQuarters gives each letter of the first three quarters a byte, and those of the fourth two bits in each of them.
func appendQuarters(dst, v []byte) []byte {
	n := quarter(len(v))
	translate(v[:4*n], base64.numbers[:128])
	for part := range 3 {
		for i := 0; i < n; i += 8 {
			dst = binary.LittleEndian.AppendUint64(dst, word(v, part*n+i)|word(v, 3*n+i)>>(2*part)&(3*every)<<6)
		}
	}
	return append(dst, v[4*n:]...)
}

// readNoise puts one alphabet's letters at the start of dst, and returns their number. It may use the rest of dst.
func readNoise(dst []byte, r *wire.Reader, letters int) int {
	count := r.Uvarint()
	if count+2*stride > uint64(len(dst)) || count > MaxSize || letters == inUUID && count%uuidLength != 0 {
		r.Fail()
		return 0
	}
	spellNoise(dst, r, letters, int(count))
	return int(count)
}

// spellNoise unpacks n letters of an alphabet.
func spellNoise(dst []byte, r *wire.Reader, letters, n int) {
	switch letters {
	case inDecimal:
		spellHalves(dst, r.Take((n+1)/2), decimal)
	case inHex:
		spellHalves(dst, r.Take((n+1)/2), hex)
	case inBase64:
		spellQuarters(dst, r.Take(3*quarter(n)))
		copy(dst[4*quarter(n):], r.Take(n-4*quarter(n)))
	case inUUID:
		spellHalves(dst, r.Take(n/uuidLength*16), hex)
		for i := n/uuidLength - 1; i >= 0; i-- {
			putDashed((*[uuidLength]byte)(dst[uuidLength*i:]), [32]byte(dst[32*i:]))
		}
	}
}

// spellHalves writes two letters for each byte of noise.
func spellHalves(dst, noise []byte, a *alphabet) {
	if n := len(noise) &^ 15; vector && n > 0 {
		spellHalvesVector(dst[:2*n], noise[:n], &a.table)
		dst, noise = dst[2*n:], noise[n:]
	}
	for ; len(noise) >= 4 && len(dst) >= 8; dst, noise = dst[8:], noise[4:] {
		binary.LittleEndian.PutUint64(dst, a.word((*[4]byte)(noise)))
	}
	for i, c := range noise {
		binary.LittleEndian.PutUint16(dst[2*i:], a.pairs[c])
	}
}

// spellQuarters writes four letters for each three bytes of noise.
func spellQuarters(dst, noise []byte) {
	n, le := len(noise)/3, binary.LittleEndian
	for i := 0; i < n; i += 8 {
		const low = 63 * every
		a, b, c := word(noise, i), word(noise, n+i), word(noise, 2*n+i)
		le.PutUint64(dst[i:], a&low)
		le.PutUint64(dst[n+i:], b&low)
		le.PutUint64(dst[2*n+i:], c&low)
		le.PutUint64(dst[3*n+i:], a&^low>>6|b&^low>>4|c&^low>>2)
	}
	translate(dst[:4*n], base64.table[:])
}
