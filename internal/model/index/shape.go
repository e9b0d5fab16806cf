package index

import (
	"math"
	"math/big"
	"regexp"
	"slices"
	"strconv"
	"strings"

	"github.com/paulmach/orb"
	"github.com/paulmach/orb/encoding/wkt"
	"github.com/paulmach/orb/planar"

	"tidewater/internal/base/op"
)

// A shape is a WKT filter: polygons on the plane of longitude and latitude. What lies beyond ±180 comes back on the
// other side, so 177 to 183 crosses the antimeridian, and longitudes may run from 0 to 360.
type shape struct {
	written  orb.MultiPolygon
	polygons orb.MultiPolygon // each written one, at every whole turn that puts a part of it within ±180
	bounds   region           // of each of those
	rings    [][]stretch      // likewise
}

// maxRectangles bounds the work of a selector. A shape with more polygons
// selects by the one rectangle around them all.
const maxRectangles = 32

var polygonal = regexp.MustCompile(`^(?i:(MULTI)?POLYGON)`)

func parseShape(text string) (*shape, error) {
	text = strings.Join(strings.Fields(text), " ")
	// The parser takes quadratic time over nested collections, and can't be stopped.
	if !polygonal.MatchString(text) {
		return nil, op.BadInput("the WKT has no area; give a POLYGON or MULTIPOLYGON of longitude latitude pairs")
	}
	geometry, err := wkt.Unmarshal(text)
	if err != nil {
		return nil, op.BadInput("reading the WKT: %v; give a POLYGON or MULTIPOLYGON of longitude latitude pairs", err)
	}
	s := new(shape)
	switch g := geometry.(type) {
	case orb.Polygon:
		s.written = orb.MultiPolygon{g}
	case orb.MultiPolygon:
		s.written = g
	}
	if len(s.written) == 0 {
		return nil, op.BadInput("the WKT has no area; give a POLYGON or MULTIPOLYGON")
	}
	for _, p := range s.written {
		if len(p) == 0 || slices.ContainsFunc(p, badRing) {
			return nil, op.BadInput("the WKT has a ring that is not closed, or not in degrees; give each at least three corners, then the first again")
		}
		for _, turned := range withinOneTurn(p) {
			s.polygons, s.bounds = append(s.polygons, turned), append(s.bounds, around(turned.Bound()))
			rings := make([]stretch, len(turned))
			for i, r := range turned {
				rings[i] = newStretch(r)
			}
			s.rings = append(s.rings, rings)
		}
	}
	return s, nil
}

const halfTurn, fullTurn = 180, 360

// withinOneTurn returns the copies of a polygon, whole turns apart, that overlap the longitudes within ±180.
func withinOneTurn(p orb.Polygon) (copies []orb.Polygon) {
	b, p := p.Bound(), withItsHoles(p)
	if -halfTurn <= b.Min[0] && b.Max[0] <= halfTurn {
		return []orb.Polygon{p}
	}
	for n := math.Ceil((-halfTurn - b.Max[0]) / fullTurn); b.Min[0]+n*fullTurn <= halfTurn; n++ {
		turned := make(orb.Polygon, len(p))
		for i, ring := range p {
			turned[i] = turn(ring, int(n))
		}
		copies = append(copies, turned)
	}
	return copies
}

// withItsHoles brings a polygon's holes to its turn, on whichever they were written.
func withItsHoles(p orb.Polygon) orb.Polygon {
	middle, p := p.Bound().Center()[0], slices.Clone(p)
	for i, hole := range p[1:] {
		p[i+1] = turn(hole, int(math.Round((middle-hole.Bound().Center()[0])/fullTurn)))
	}
	return p
}

// hasStrayRing reports whether a ring after the first plainly reaches outside that. Only a few corners are tried
// against the ring itself, as each takes a pass over it.
func hasStrayRing(p orb.Polygon) bool {
	const triedCorners = 16
	b, tried := p.Bound().Pad(edgeWidth), 0
	for _, hole := range withItsHoles(p)[1:] {
		for _, corner := range hole {
			if tried++; !b.Contains(corner) || tried <= triedCorners && !planar.RingContains(p[0], corner) && !onEdge(p[0], corner) {
				return true
			}
		}
	}
	return false
}

// turn moves a ring east by whole turns. It adds to the decimals that were typed, so 183.1 becomes exactly what -176.9 is.
func turn(r orb.Ring, turns int) orb.Ring {
	if turns == 0 {
		return r
	}
	r = r.Clone()
	by, sum := big.NewRat(int64(turns*fullTurn), 1), new(big.Rat)
	for i := range r {
		sum.SetString(strconv.FormatFloat(r[i][0], 'e', -1, 64))
		r[i][0], _ = sum.Add(sum, by).Float64()
	}
	return r
}

// checkPlain refuses a shape that has two readings, or whose latitudes are none.
func (s *shape) checkPlain() error {
	for _, p := range s.written {
		for _, r := range p {
			r = slices.Compact(r.Clone())
			for i := 1; i < len(r); i++ {
				if a, b := r[i-1], r[i]; math.Abs(b[1]) > 90 {
					return op.BadInput("the WKT has the corner %v %v, whose latitude is beyond ±90; write each longitude first", b[0], b[1])
				} else if math.Abs(a[0]-b[0]) > halfTurn+edgeWidth && !spansTheWorld(r, i) {
					return refuseEdge(min(a[0], b[0]), max(a[0], b[0]))
				}
			}
		}
		if hasStrayRing(p) {
			return op.BadInput("the WKT has a polygon whose later ring is not inside its first; " +
				"give the outline first and then its holes, and separate areas as a MULTIPOLYGON")
		}
	}
	return nil
}

func refuseEdge(west, east float64) error {
	return op.BadInput("the WKT has an edge between the longitudes %v and %v, which could go either way round the world; "+
		"for the short way, write %v as %.12g, and the corners beside it likewise; for the long way, add corners in between; "+
		"for a ring round a pole, go from -180 to 180, and back along the pole's latitude", west, east, west, west+fullTurn)
}

// spansTheWorld reports whether the edge that ends at r[i] can only mean the long way round: it makes a whole turn along
// a pole, or between two edges on one meridian, as in a band of latitudes.
func spansTheWorld(r orb.Ring, i int) bool {
	corners := len(r) - 1
	before, a, b, after := r[(i-2+corners)%corners], r[i-1], r[i], r[(i+1)%corners]
	return math.Abs(a[0]-b[0]) == fullTurn && (math.Abs(a[1]+b[1]) == 2*90 || before[0] == a[0] && after[0] == b[0])
}

func badRing(r orb.Ring) bool {
	return len(r) < 4 || !r.Closed() || slices.ContainsFunc(r, func(p orb.Point) bool {
		return !(math.Abs(p[0]) < 1000 && math.Abs(p[1]) < 1000)
	})
}

// around converts through the shortest decimal text, which is what was typed, so
// that a polygon selects no more than the bbox with the same edges.
func around(b orb.Bound) rectangle {
	edge := shortestDecimal
	return (&box{west: edge(b.Min[0]), south: edge(b.Min[1]), east: edge(b.Max[0]), north: edge(b.Max[1])}).region()[0]
}

func shortestDecimal(f float64) decimal {
	d, _ := parseDecimal(strconv.AppendFloat(nil, f, 'e', -1, 64))
	return d
}

// contains takes 180 and -180 for one meridian.
func (s *shape) contains(p *position) bool {
	if s.hasOnPlane(p) {
		return true
	} else if p.longitude.compare(&farEast) != 0 && p.longitude.compare(&farWest) != 0 {
		return false
	}
	twin := *p
	twin.longitude.sign, twin.x = -p.longitude.sign, world().east-p.x
	return s.hasOnPlane(&twin)
}

// hasOnPlane includes edges, also those of holes. Floating point decides only within the bounds,
// so a match is always in the region.
func (s *shape) hasOnPlane(p *position) bool {
	for i, r := range s.bounds {
		if r.contains(p.x, p.y) && encloses(s.rings[i], orb.Point{p.longitude.float(), p.latitude.float()}) {
			return true
		}
	}
	return false
}

// encloses reports whether a point is on an edge of a polygon, or within its first ring and no other.
func encloses(rings []stretch, p orb.Point) (inside bool) {
	var room [64]orb.Point
	for i := range rings {
		r := rings[i].seenFrom(room[:0], p.Bound())
		if onEdge(r, p) {
			return true
		} else if planar.RingContains(r, p) {
			inside = i == 0
		}
	}
	return inside
}

// edgeWidth is more than the rounding of decimal degrees to floating point can move a point off a slanting edge. It is 0.1 µm.
const edgeWidth = 1e-12

func onEdge(r orb.Ring, p orb.Point) bool {
	for i := 1; i < len(r); i++ {
		a, b := r[i-1], r[i]
		// Rounding keeps order, so an edge's own bounds need no slack.
		if min(a[1], b[1]) <= p[1] && p[1] <= max(a[1], b[1]) && min(a[0], b[0]) <= p[0] && p[0] <= max(a[0], b[0]) &&
			planar.DistanceFromSegmentSquared(a, b, p) <= edgeWidth*edgeWidth {
			return true
		}
	}
	return false
}

func (s *shape) region() region {
	if len(s.bounds) > maxRectangles {
		return region{around(s.polygons.Bound())}
	}
	return s.bounds
}
