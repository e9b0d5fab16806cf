package coding

import "math/bits"

// An Integers model codes signed integers as a length in bits, a sign, and the
// bits themselves. It learns the leading bits of each length, so it picks up
// both a distribution's slope and favourite values such as a fixed time step.
type Integers struct {
	zero, sign, long Odds
	lengths          [16 + 64]Odds // trees for lengths up to 16, and for the rest
	leading          [64][]Odds
}

// learnedBits is how many bits after the first are modelled, for a length.
func learnedBits(length int) int {
	if length <= 12 {
		return min(length-1, 5)
	}
	return 2
}

// Code codes v.
func (m *Integers) Code(c *Coder, v int64) int64 {
	if c.Flag(&m.zero, v == 0) {
		return 0
	}
	negative, size := c.Flag(&m.sign, v < 0), Magnitude(v)
	rest := uint64(bits.Len64(size) - 1) // bits after the first
	if c.Flag(&m.long, rest >= 16) {
		rest = c.Tree(m.lengths[16:], 6, rest)
	} else {
		rest = c.Tree(m.lengths[:16], 4, rest)
	}
	learned := learnedBits(int(rest) + 1)
	if m.leading[rest] == nil {
		m.leading[rest] = make([]Odds, 1<<learned)
	}
	raw := int(rest) - learned
	top := 1<<learned | c.Tree(m.leading[rest], learned, size>>raw)
	if size = top<<raw | c.Raw(raw, size); negative {
		return -int64(size)
	}
	return int64(size)
}

// Magnitude is the absolute value of v.
func Magnitude(v int64) uint64 {
	if v < 0 {
		return -uint64(v)
	}
	return uint64(v)
}

// Predictions is how many guesses a Forecast chooses among.
const Predictions = 3

// A Forecast codes numbers as their distance from whichever of a few
// predictions has lately been closest. Both sides know which that is.
type Forecast struct {
	misses
	models [Predictions]*Integers
}

// Code codes v, given three predictions. Overflow wraps alike on both sides.
func (f *Forecast) Code(c *Coder, v, p0, p1, p2 int64) int64 {
	best, p := f.best(p0, p1, p2)
	if f.models[best] == nil {
		f.models[best] = new(Integers)
	}
	v = p + f.models[best].Code(c, v-p)
	f.missed(0, v-p0)
	f.missed(1, v-p1)
	f.missed(2, v-p2)
	return v
}

// misses has a running mean of the bits by which each prediction is off.
type misses [Predictions]int32

func (m *misses) best(p0, p1, p2 int64) (best int, p int64) {
	if p = p0; m[1] < m[0] {
		best, p = 1, p1
	}
	if m[2] < m[best] {
		best, p = 2, p2
	}
	return best, p
}

func (m *misses) missed(i int, by int64) {
	sign := by >> 63
	m[i] += (int32(bits.Len64(uint64(by^sign-sign)))<<12 - m[i]) >> 5
}
