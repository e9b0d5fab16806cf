package editblock

import "math/bits"

// An integers model codes signed integers as a length in bits, a sign, and the
// bits themselves. It learns the leading bits of each length, so it picks up
// both a distribution's slope and favourite values such as a fixed time step.
type integers struct {
	zero, sign, long odds
	lengths          [16 + 64]odds // trees for lengths up to 16, and for the rest
	leading          [64][]odds
}

// learnedBits is how many bits after the first are modelled, for a length.
func learnedBits(length int) int {
	if length <= 12 {
		return min(length-1, 5)
	}
	return 2
}

func (m *integers) code(c *coder, v int64) int64 {
	if c.flag(&m.zero, v == 0) {
		return 0
	}
	negative, size := c.flag(&m.sign, v < 0), magnitude(v)
	rest := uint64(bits.Len64(size) - 1) // bits after the first
	if c.flag(&m.long, rest >= 16) {
		rest = c.tree(m.lengths[16:], 6, rest)
	} else {
		rest = c.tree(m.lengths[:16], 4, rest)
	}
	learned := learnedBits(int(rest) + 1)
	if m.leading[rest] == nil {
		m.leading[rest] = make([]odds, 1<<learned)
	}
	raw := int(rest) - learned
	top := 1<<learned | c.tree(m.leading[rest], learned, size>>raw)
	if size = top<<raw | c.raw(raw, size); negative {
		return -int64(size)
	}
	return int64(size)
}

func magnitude(v int64) uint64 {
	if v < 0 {
		return -uint64(v)
	}
	return uint64(v)
}

// What a number may be coded against.
const (
	fromLast = iota // the same slot of the lane's last value
	fromZero
	fromNeighbour // the number before it in this value, or else the source's
	predictions
)

// A slot codes the nth number of a column's values, in one lane.
type slot struct {
	last quantity
	// Counters restart when what precedes them changes, so the two cases are learnt apart.
	cases [2]struct {
		misses [predictions]int32 // a running mean of the bits by which each is off
		models [predictions]*integers
	}
}

// code codes q.units against the prediction that has lately been closest. Both
// sides know which that is. It also reports whether q differs from the last.
func (s *slot) code(c *coder, q, neighbour quantity, afterChange bool) (_ quantity, changed bool) {
	k := &s.cases[one(afterChange)]
	predicted := [predictions]int64{fromLast: s.last.in(q.scale), fromNeighbour: neighbour.in(q.scale)}
	best := 0
	for i, miss := range k.misses {
		if miss < k.misses[best] {
			best = i
		}
	}
	if k.models[best] == nil {
		k.models[best] = new(integers)
	}
	// Overflow wraps alike on both sides.
	q.units = predicted[best] + k.models[best].code(c, q.units-predicted[best])
	for i, p := range predicted {
		k.misses[i] += (int32(bits.Len64(magnitude(q.units-p)))<<12 - k.misses[i]) >> 5
	}
	s.last = q
	return q, q.units != predicted[fromLast]
}
