package rowpack

import (
	"tidewater/internal/base/wire"
)

// noiseAlphabet returns the smallest alphabet of random letters that has all of v, or inText.
func noiseAlphabet(v []byte) int {
	switch class := classOf(v); {
	case class&(1<<inHex) != 0:
		return inHex
	case class&(1<<inBase64) != 0:
		return inBase64
	}
	return inText
}

// LetterBits is what AppendLetters takes for each letter of v, or 0 if it would decline them.
func LetterBits(v []byte) int { return [alphabets]int{inHex: 4, inBase64: 6}[noiseAlphabet(v)] }

// AppendLetters packs v, and overwrites it, if it is all lower-case hex or all URL-safe base64.
func AppendLetters(dst, v []byte) (_ []byte, ok bool) {
	switch letters := noiseAlphabet(v); letters {
	case inHex:
		return appendHalves(append(dst, inHex), hex, v), true
	case inBase64:
		return appendQuarters(append(dst, inBase64), v), true
	}
	return dst, false
}

// ReadLetters returns the n letters that AppendLetters has packed.
func ReadLetters(r *wire.Reader, n int) []byte {
	letters := int(r.Byte())
	if n > 2*r.Len() || letters != inHex && letters != inBase64 {
		r.Fail()
		return nil
	}
	v := make([]byte, n+2*stride)
	spellNoise(v, r, letters, n)
	return v[:n]
}
