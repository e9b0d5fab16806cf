package editblock

import (
	"math/bits"
	"slices"

	"tidewater/internal/base/coding"
)

// An alphabet is the digits of some kind of random text: hashes, UUIDs, keys.
// Such text is coded at exactly the bits that its digits hold.
type alphabet struct {
	digits string
	values [256]int8 // -1 for bytes that are not digits
	batch  int       // how many digits one uniform step can code
}

const (
	digitChars = "0123456789"
	lowerChars = "abcdefghijklmnopqrstuvwxyz"
	upperChars = "ABCDEFGHIJKLMNOPQRSTUVWXYZ"
)

// Indexes in alphabets that the tokenizer knows by name.
const (
	lowerHex = iota + 1
	upperHex
	lowerVariant // the first digit of a UUID's fourth group
	upperVariant
)

// alphabets is part of the format. Index 0 is not used.
var alphabets = makeAlphabets(
	digitChars+"abcdef", digitChars+"ABCDEF", "89ab", "89AB",
	"ACGT", lowerChars, upperChars,
	upperChars+"234567", lowerChars+"234567",
	digitChars+"ABCDEFGHJKMNPQRSTVWXYZ", // Crockford's base 32, as in ULIDs
	digitChars+lowerChars, digitChars+upperChars, upperChars+lowerChars, digitChars+upperChars+lowerChars,
	digitChars+upperChars+lowerChars+"-_", digitChars+upperChars+lowerChars+"+/",
)

func makeAlphabets(digits ...string) []alphabet {
	all := make([]alphabet, 1+len(digits))
	for i, d := range digits {
		a := &all[i+1]
		a.digits = d
		for c := range a.values {
			a.values[c] = -1
		}
		for v := range len(d) {
			a.values[d[v]] = int8(v)
		}
		for n := len(d); n <= 1<<coding.MaxUniformBits; n *= len(d) {
			a.batch++
		}
	}
	return all
}

// run is the number of digits that start b.
func (a *alphabet) run(b []byte) int {
	for i, c := range b {
		if a.values[c] < 0 {
			return i
		}
	}
	return len(b)
}

// code codes text, which is all digits. Decoding fills it in.
func (a *alphabet) code(c *coder, text []byte) {
	base := uint32(len(a.digits))
	if c.Decoding && base&(base-1) == 0 {
		a.decodeBits(c, text)
		return
	}
	for len(text) > 0 {
		batch := text[:min(len(text), a.batch)]
		text = text[len(batch):]
		v, limit := uint32(0), uint32(1)
		for i := range batch {
			if !c.Decoding {
				v += limit * uint32(a.values[batch[i]])
			}
			limit *= base
		}
		if v = uint32(c.Uniform(uint64(limit), uint64(v))); c.Decoding {
			a.fill(batch, v)
		}
	}
}

// decodeBits is code, with shifts for its multiplications and divisions, for an alphabet whose size is a power of two.
func (a *alphabet) decodeBits(c *coder, text []byte) {
	digits, width := a.digits, bits.TrailingZeros(uint(len(a.digits)))
	for batch := range slices.Chunk(text, a.batch) {
		v := c.Raw(width*len(batch), 0)
		for i := range batch {
			batch[i], v = digits[v&uint64(len(digits)-1)], v>>(width&63)
		}
	}
}

func (a *alphabet) fill(text []byte, v uint32) {
	// v < 2^24, so multiplying by this and dropping 32 bits divides exactly.
	base := uint64(len(a.digits))
	inverse := (1<<32-1)/uint32(base) + 1
	for i, rest := 0, uint64(v); i < len(text); i++ {
		quotient := rest * uint64(inverse) >> 32
		text[i], rest = a.digits[rest-quotient*base], quotient
	}
}

func commonPrefix(a, b []byte) (n int) {
	for n < len(a) && n < len(b) && a[n] == b[n] {
		n++
	}
	return n
}
