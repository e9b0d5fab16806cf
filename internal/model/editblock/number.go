package editblock

import "tidewater/internal/base/coding"

// What a number may be coded against.
const (
	fromLast = iota // the same slot of the lane's last value
	fromZero
	fromNeighbour // the number before it in this value, or else the source's
)

// A slot codes the nth number of a column's values, in one lane.
type slot struct {
	last quantity
	// Counters restart when what precedes them changes, so the two cases are learnt apart.
	cases [2]coding.Forecast
}

// code codes q.units against the prediction that has lately been closest. Both
// sides know which that is. It also reports whether q differs from the last.
func (s *slot) code(c *coder, q, neighbour quantity, afterChange bool) (_ quantity, changed bool) {
	predicted := [coding.Predictions]int64{fromLast: s.last.in(q.scale), fromNeighbour: neighbour.in(q.scale)}
	q.units = s.cases[one(afterChange)].Code(&c.Coder, q.units, predicted[0], predicted[1], predicted[2])
	s.last = q
	return q, q.units != predicted[fromLast]
}
