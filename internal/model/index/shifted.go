package index

import (
	"math"
	"slices"

	"github.com/paulmach/orb"
	"github.com/paulmach/orb/planar"

	"tidewater/internal/model/datum"
	"tidewater/internal/model/record"
)

// The index has a record at the coordinates that it was given, on whatever datum. So an area, which is on WGS 84, selects
// the keys of a margin around it too, and is compared with each record's shifted position.
// journal/short-answers.md has the reasons.

// OnWGS84 is the condition that a box insists on its margin, as a polygon does. Any other box that an earlier build has
// kept does without it at sea.
const OnWGS84 = "_bbox=WGS84"

// NeedsMargin reports whether a search of the filter fails if the margin of its area is out of reach.
func (f Filter) NeedsMargin() bool { return f.WKT != "" || slices.Contains(f.Where, OnWGS84) }

// noMargin is the condition that has an area select only its own keys, as earlier builds kept it.
const noMargin = "_margin=none"

// WithoutMargin returns the filter with that condition, and whether its area had a margin.
func (f Filter) WithoutMargin() (_ Filter, had bool) {
	f.Where = append(slices.Clip(f.Where), noMargin)
	return f, f.WKT+f.BBox != ""
}

// isOfArea reports whether a condition only says how an area is read.
func isOfArea(condition string) bool { return condition == OnWGS84 || condition == noMargin }

// onWGS84 returns where a record with this position lies on WGS 84, as its exported geometry has it.
func (p position) onWGS84(s record.State) position {
	shift := datum.ShiftOf(s)
	if shift == nil {
		return p
	}
	longitude, latitude := shift.Apply(p.longitude.float(), p.latitude.float())
	p.longitude, p.latitude = shortestDecimal(longitude), shortestDecimal(latitude)
	p.x, _ = gridOffset(&p.longitude, maxLongitude)
	p.y, _ = gridOffset(&p.latitude, maxLatitude)
	return p
}

// WithEdge returns a matcher that also takes the records which lie outside its area as they are written, and may lie in
// it, as their datum's shift is not known. AtEdge tells those from the matches.
func (m *Matcher) WithEdge() *Matcher {
	with := *m
	with.withEdge = m.shape != nil || m.box != nil
	return &with
}

// AtEdge reports whether a record is taken only by WithEdge, if it is taken at all.
func (m *Matcher) AtEdge(s record.State) bool {
	if !m.withEdge || !datum.IsUnshiftable(s) {
		return false
	}
	_, longitude, latitude, _ := s.Indexed()
	p, _ := readPosition(longitude, latitude)
	return !m.hasPosition(s, p)
}

// mayHavePosition reports whether an unknown shift could bring a record into the area. Its key is then in the margin.
func (m *Matcher) mayHavePosition(s record.State, p position) bool {
	return m.scope.region.contains(&p) && datum.IsUnshiftable(s) &&
		(m.shape == nil || m.shape.contains(&p) || m.shape.isNear(&p))
}

// isNear reports whether a position is within a shift of an edge.
func (s *shape) isNear(p *position) bool {
	longitude, latitude := p.longitude.float(), p.latitude.float()
	narrowing := math.Cos(latitude * math.Pi / halfTurn)
	const reach = 2 * datum.MaxShift // which leaves room for rounding
	band := orb.Bound{Min: orb.Point{math.Inf(-1), latitude - reach}, Max: orb.Point{math.Inf(1), latitude + reach}}
	isNear := func(ring stretch) bool {
		r := ring.seenFrom(nil, band)
		for i := 1; i < len(r); i++ {
			for _, turn := range [...]float64{0, -fullTurn, fullTurn} {
				from := func(c orb.Point) orb.Point { return orb.Point{(c[0] + turn - longitude) * narrowing, c[1] - latitude} }
				if planar.DistanceFromSegmentSquared(from(r[i-1]), from(r[i]), orb.Point{}) <= datum.MaxShift*datum.MaxShift {
					return true
				}
			}
		}
		return false
	}
	return slices.ContainsFunc(s.rings, func(rings []stretch) bool { return slices.ContainsFunc(rings, isNear) })
}

// core returns a region whose positions no datum's shift can bring out of g.
func (g region) core() (core region) {
	for _, r := range g.clip(zones) {
		if across := marginAcross(r); r.west > 0 || r.east < world().east {
			r.west, r.east = r.west+across, r.east-across
		}
		core = append(core, rectangle{r.west, r.south + margin, r.east, r.north - margin})
	}
	return core.clip(region{world()})
}

const margin, gridTurn = datum.MaxShift * 1e6, 2 * maxLongitude

// zones cut the world at 85° and 89.9°, so that an area which reaches a pole has a wide margin only there.
var zones = func() (zones region) {
	cuts := []int64{0, 0.1e6, 5e6, 175e6, 179.9e6, 180e6}
	for i := 1; i < len(cuts); i++ {
		zones = append(zones, rectangle{0, cuts[i-1], gridTurn, cuts[i]})
	}
	return zones
}()

// marginAcross is the margin of a rectangle in longitude.
func marginAcross(r rectangle) int64 {
	if latitude := float64(max(r.north-maxLatitude, maxLatitude-r.south) + margin); latitude < maxLatitude-margin {
		return int64(math.Ceil(margin / math.Cos(latitude/maxLongitude*math.Pi)))
	}
	return gridTurn // a shift may cross the pole
}

// withMargin returns a region that holds every position that a datum's shift can bring into g.
func (g region) withMargin() region {
	wider := region{}
	for _, r := range g.clip(zones) {
		across := marginAcross(r)
		r.south, r.north = r.south-margin, r.north+margin
		for _, by := range []int64{-gridTurn, 0, gridTurn} {
			wider = append(wider, rectangle{r.west - across + by, r.south, r.east + across + by, r.north})
		}
	}
	return wider.clip(region{world()})
}
