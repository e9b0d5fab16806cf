package index

import (
	"math"
	"regexp"
	"slices"
	"strconv"
	"strings"

	"github.com/paulmach/orb"
	"github.com/paulmach/orb/encoding/wkt"
	"github.com/paulmach/orb/planar"

	"tidewater/internal/base/op"
)

// A box is a bbox filter. Its edges may lie beyond ±180 and ±90.
type box struct {
	west, south, east, north decimal
	wraps                    bool // crosses the antimeridian
}

func parseBox(text string) (*box, error) {
	fields := strings.Split(text, ",")
	if len(fields) != 4 {
		return nil, op.BadInput("bbox %q: give four numbers, as west,south,east,north", text)
	}
	b := new(box)
	for i, edge := range []*decimal{&b.west, &b.south, &b.east, &b.north} {
		var ok bool
		if *edge, ok = filterDecimal(fields[i]); !ok {
			return nil, op.BadInput("bbox %q: %q is not a number; give degrees, as west,south,east,north", text, fields[i])
		}
	}
	if b.south.compare(&b.north) > 0 {
		return nil, op.BadInput("bbox %q: its south is above its north; the order is west,south,east,north", text)
	}
	b.wraps = b.west.compare(&b.east) > 0
	return b, nil
}

func (b *box) contains(p *position) bool {
	if p.latitude.compare(&b.south) < 0 || p.latitude.compare(&b.north) > 0 {
		return false
	}
	if b.wraps {
		return p.longitude.compare(&b.west) >= 0 || p.longitude.compare(&b.east) <= 0
	}
	return p.longitude.compare(&b.west) >= 0 && p.longitude.compare(&b.east) <= 0
}

// region holds every position in the box, as rounding down keeps order.
func (b *box) region() region {
	var r rectangle
	r.west, _ = gridOffset(&b.west, maxLongitude)
	r.east, _ = gridOffset(&b.east, maxLongitude)
	r.south, _ = gridOffset(&b.south, maxLatitude)
	r.north, _ = gridOffset(&b.north, maxLatitude)
	if !b.wraps {
		return region{r}
	}
	return region{{r.west, r.south, world().east, r.north}, {world().west, r.south, r.east, r.north}}
}

// A shape is a WKT filter: polygons on the plane of longitude and latitude.
type shape struct {
	polygons orb.MultiPolygon
	bounds   region // of each polygon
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
		s.polygons = orb.MultiPolygon{g}
	case orb.MultiPolygon:
		s.polygons = g
	}
	if len(s.polygons) == 0 {
		return nil, op.BadInput("the WKT has no area; give a POLYGON or MULTIPOLYGON")
	}
	for _, p := range s.polygons {
		if len(p) == 0 || slices.ContainsFunc(p, badRing) {
			return nil, op.BadInput("the WKT has a ring that is not closed, or not in degrees; give each at least three corners, then the first again")
		}
		s.bounds = append(s.bounds, around(p.Bound()))
	}
	return s, nil
}

func badRing(r orb.Ring) bool {
	return len(r) < 4 || !r.Closed() || slices.ContainsFunc(r, func(p orb.Point) bool {
		return !(math.Abs(p[0]) < 1000 && math.Abs(p[1]) < 1000)
	})
}

// around converts through the shortest decimal text, which is what was typed, so
// that a polygon selects no more than the bbox with the same edges.
func around(b orb.Bound) rectangle {
	edge := func(degrees float64) decimal {
		d, _ := parseDecimal(strconv.AppendFloat(nil, degrees, 'e', -1, 64))
		return d
	}
	return (&box{west: edge(b.Min[0]), south: edge(b.Min[1]), east: edge(b.Max[0]), north: edge(b.Max[1])}).region()[0]
}

// contains includes edges, also those of holes. Floating point decides only within the bounds,
// so a match is always in the region.
func (s *shape) contains(p *position) bool {
	for i, r := range s.bounds {
		if !r.contains(p.x, p.y) {
			continue
		}
		at := orb.Point{p.longitude.float(), p.latitude.float()}
		if planar.PolygonContains(s.polygons[i], at) || slices.ContainsFunc(s.polygons[i], func(r orb.Ring) bool { return onEdge(r, at) }) {
			return true
		}
	}
	return false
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
