package index

import "github.com/paulmach/orb"

// A stretch is some consecutive edges of a ring, in a tree of their bounds. A coast has tens of thousands, and only
// the few that are near a position matter to it.
type stretch struct {
	corners orb.Ring // which is closed only at the top of the tree
	bound   orb.Bound
	halves  *[2]stretch // nil if it has no more than fewCorners
}

const fewCorners = 8

func newStretch(corners orb.Ring) stretch {
	if len(corners) <= fewCorners {
		return stretch{corners: corners, bound: corners.Bound()}
	}
	middle := len(corners) / 2
	halves := &[2]stretch{newStretch(corners[:middle+1]), newStretch(corners[middle:])}
	return stretch{corners, halves[0].bound.Union(halves[1].bound), halves}
}

// seenFrom appends the ring, with one straight edge in place of each stretch whose bounds don't meet an area. That edge
// lies within those bounds too. So the same points of the area are inside the ring, and the same edges reach into it.
func (s *stretch) seenFrom(dst orb.Ring, area orb.Bound) orb.Ring {
	return s.appendEnds(append(dst, s.corners[0]), area)
}

func (s *stretch) appendEnds(dst orb.Ring, area orb.Bound) orb.Ring {
	if !s.bound.Intersects(area) {
		return append(dst, s.corners[len(s.corners)-1])
	} else if s.halves == nil {
		return append(dst, s.corners[1:]...)
	}
	return s.halves[1].appendEnds(s.halves[0].appendEnds(dst, area), area)
}
