package index

import "tidewater/internal/model/record"

// The grid is a square of 2^gridSpan microdegrees, with x east from 180°W and y
// north from 90°S, cut into units of 2^gridUnit. A place is a unit's number along
// the Hilbert curve, so the top bits of a place number the larger cell around it.
// The curve ends at the south-east corner, which lies beyond 180°E.
const (
	gridSpan   = 29
	gridUnit   = 15
	gridLevels = gridSpan - gridUnit

	maxLongitude = 180e6
	maxLatitude  = 90e6
)

// A heading is the way the curve lies in a square: bit 0 swaps x and y, and bit 1
// reverses both.
type heading uint8

// turns holds, two bits for each, what the four quadrants change in the heading.
const turns = 3<<6 | 0<<4 | 0<<2 | 1

func (h heading) inside(step uint64) heading { return h ^ heading(turns>>(2*step)&3) }

// quadrant returns the halves of the square that the curve's step, 0 to 3, is in.
func (h heading) quadrant(step uint64) (east, north int64) {
	a, b := int64(step>>1), int64(step>>1^step&1)
	if h&1 != 0 {
		a, b = b, a
	}
	return a ^ int64(h>>1), b ^ int64(h>>1)
}

// step is the inverse of quadrant.
func (h heading) step(east, north int64) uint64 {
	differ := east ^ north
	return uint64((east^differ&int64(h&1)^int64(h>>1))<<1 | differ)
}

// A position is a record's coordinates, within ±180 and ±90.
type position struct {
	longitude, latitude decimal
	x, y                int64 // microdegrees on the grid, rounded down
}

func readPosition(longitude, latitude record.Text) (p position, ok bool) {
	if p.longitude, ok = readDecimal(longitude); !ok {
		return p, false
	}
	if p.latitude, ok = readDecimal(latitude); !ok {
		return p, false
	}
	if p.x, ok = gridOffset(&p.longitude, maxLongitude); !ok {
		return p, false
	}
	p.y, ok = gridOffset(&p.latitude, maxLatitude)
	return p, ok
}

// gridOffset measures degrees from -limit, and reports whether they are within ±limit.
func gridOffset(degrees *decimal, limit int64) (int64, bool) {
	n, exact := degrees.micro()
	return n + limit, -limit <= n && (n < limit || n == limit && exact)
}

func (p *position) place() uint64 {
	var place uint64
	var h heading
	for bit := gridSpan - 1; bit >= gridUnit; bit-- {
		step := h.step(p.x>>bit&1, p.y>>bit&1)
		place, h = place<<2|step, h.inside(step)
	}
	return place
}

// A rectangle is in microdegrees on the grid, edges included.
type rectangle struct{ west, south, east, north int64 }

func world() rectangle { return rectangle{0, 0, 2 * maxLongitude, 2 * maxLatitude} }

func (r rectangle) clip(o rectangle) rectangle {
	return rectangle{max(r.west, o.west), max(r.south, o.south), min(r.east, o.east), min(r.north, o.north)}
}

func (r rectangle) empty() bool { return r.west > r.east || r.south > r.north }

func (r rectangle) contains(x, y int64) bool {
	return r.west <= x && x <= r.east && r.south <= y && y <= r.north
}

// A region is a union of rectangles, none of them empty.
type region []rectangle

func (g region) contains(p *position) bool {
	for _, r := range g {
		if r.contains(p.x, p.y) {
			return true
		}
	}
	return false
}

func (g region) clip(o region) region {
	both := region{}
	for _, a := range g {
		for _, b := range o {
			if r := a.clip(b); !r.empty() {
				both = append(both, r)
			}
		}
	}
	return both
}

// next returns the least place at or after from whose unit touches the region.
func (g region) next(from uint64) (uint64, bool) {
	return g.search(from, square{level: gridLevels})
}

// A square has 4^level units, numbered from first.
type square struct {
	first   uint64
	x, y    int64
	level   int
	heading heading
}

// search descends along from, and then at most once more: any later square that
// touches the region is sure to hold the answer.
func (g region) search(from uint64, s square) (uint64, bool) {
	side := int64(1) << (s.level + gridUnit)
	bounds := rectangle{s.x, s.y, s.x + side - 1, s.y + side - 1}
	touches := false
	for _, r := range g {
		if r = r.clip(bounds); r == bounds || s.level == 0 && !r.empty() {
			return max(from, s.first), true
		}
		touches = touches || !r.empty()
	}
	if !touches {
		return 0, false
	}
	shift := 2 * (s.level - 1)
	for step := (max(from, s.first) - s.first) >> shift; step < 4; step++ {
		east, north := s.heading.quadrant(step)
		quadrant := square{s.first + step<<shift, s.x + east*side/2, s.y + north*side/2, s.level - 1, s.heading.inside(step)}
		if place, ok := g.search(from, quadrant); ok {
			return place, true
		}
	}
	return 0, false
}
