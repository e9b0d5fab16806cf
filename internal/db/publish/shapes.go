package publish

import (
	"bytes"
	"math"
	"slices"
	"strings"
)

// A stretch is a straight part of a track, a point if its ends are one, or else the corners of a polygon's bounds.
type stretch struct {
	a, b  point
	isBox bool
}

// Shapes meet if they come within about a kilometre. They are filed by tiles, each of which holds a long tow.
const reach, tileSide = 10_000, 500_000

// verticesOf reads those of any well-known text.
func verticesOf(wkt []byte) (vertices []point) {
	for part := range bytes.SplitSeq(wkt, []byte(",")) {
		part = part[bytes.LastIndexByte(part, '(')+1:]
		if numbers := strings.Fields(strings.ReplaceAll(string(part), ")", " ")); len(numbers) > 1 {
			if p, ok := readPoint(numbers[0], numbers[1]); ok {
				vertices = append(vertices, p)
			}
		}
	}
	return vertices
}

func boundsOf(vertices ...point) stretch {
	s := stretch{vertices[0], vertices[0], true}
	for _, p := range vertices {
		s.a, s.b = point{min(s.a.lon, p.lon), min(s.a.lat, p.lat)}, point{max(s.b.lon, p.lon), max(s.b.lat, p.lat)}
	}
	return s
}

// addShape takes a small polygon for its bounds, and a large one for its outline. A large one beside a position is the area
// of a survey, which says nothing of a haul. A shape that is in metres, and not in degrees, has only its ends.
func (w *whereabouts) addShape(wkt []byte) {
	vertices := verticesOf(wkt)
	if len(vertices) < 2 {
		for _, p := range vertices {
			w.addPoint(p)
		}
		return
	}
	bounds, isPolygon := boundsOf(vertices...), bytes.Contains(bytes.ToUpper(wkt), []byte("POLYGON"))
	isSmall := max(bounds.b.lon-bounds.a.lon, bounds.b.lat-bounds.a.lat) <= tileSide
	if isPolygon && !isSmall && len(w.points) > 0 {
		return
	}
	w.points = append(w.points, vertices[0].key(aPoint), vertices[len(vertices)-1].key(aPoint))
	const turn = 360e6
	if isPolygon && isSmall {
		w.shape = []stretch{bounds}
		return
	} else if max(-bounds.a.lon, bounds.b.lon, -2*bounds.a.lat, 2*bounds.b.lat) > turn {
		return
	}
	for i, b := range vertices[1:] {
		if a := vertices[i]; max(a.lon-b.lon, b.lon-a.lon) <= turn/2 {
			w.shape = append(w.shape, stretch{a: a, b: b})
		} else { // it crosses 180°
			shift := int64(math.Copysign(turn, float64(a.lon-b.lon)))
			w.shape = append(w.shape, stretch{a: a, b: point{b.lon + shift, b.lat}}, stretch{a: point{a.lon - shift, a.lat}, b: b})
		}
	}
}

// tiles returns those that have any point within reach of a stretch.
func (s stretch) tiles() (tiles []key) {
	steps := 1 + max(s.a.lon-s.b.lon, s.b.lon-s.a.lon, s.a.lat-s.b.lat, s.b.lat-s.a.lat)/(tileSide+1)
	at := func(step int64) point {
		return point{s.a.lon + (s.b.lon-s.a.lon)*step/steps + 720e6, s.a.lat + (s.b.lat-s.a.lat)*step/steps + 720e6}
	}
	for step := range steps {
		part := boundsOf(at(step), at(step+1))
		for lon := (part.a.lon - reach) / tileSide; lon <= (part.b.lon+reach)/tileSide; lon++ {
			for lat := (part.a.lat - reach) / tileSide; lat <= (part.b.lat+reach)/tileSide; lat++ {
				tiles = append(tiles, point{lon, lat}.key(aTile))
			}
		}
	}
	slices.Sort(tiles)
	return slices.Compact(tiles)
}

func (s stretch) meets(o stretch) bool {
	x, y := boundsOf(s.a, s.b), boundsOf(o.a, o.b)
	if max(x.a.lon-y.b.lon, y.a.lon-x.b.lon, x.a.lat-y.b.lat, y.a.lat-x.b.lat) > reach {
		return false
	}
	crosses := s.side(o.a)*s.side(o.b) < 0 && o.side(s.a)*o.side(s.b) < 0
	return s.isBox || o.isBox || crosses || min(s.distance(o.a), s.distance(o.b), o.distance(s.a), o.distance(s.b)) <= reach
}

// side has the sign of the one on which a point lies.
func (s stretch) side(p point) float64 {
	return float64(s.b.lon-s.a.lon)*float64(p.lat-s.a.lat) - float64(s.b.lat-s.a.lat)*float64(p.lon-s.a.lon)
}

func (s stretch) distance(p point) float64 {
	dx, dy, x, y := float64(s.b.lon-s.a.lon), float64(s.b.lat-s.a.lat), float64(p.lon-s.a.lon), float64(p.lat-s.a.lat)
	along := min(max((x*dx+y*dy)/max(dx*dx+dy*dy, 1), 0), 1)
	return math.Hypot(x-along*dx, y-along*dy)
}

// A spot is a stretch on some days.
type spot struct {
	stretch
	first, last int64
}

// A shelf holds the marked spots of one tile, either shapes or points, and either of one month or under one parent event.
type shelf map[spot]mark

const shelfDays = 32

// eachShelf passes f a record's spots, with the shelves on which it marks them or, unless it is marking, looks for marks.
// parents are the events under which time doesn't count. Points meet each other by their keys.
func (w whereabouts) eachShelf(marking bool, parents []key, f func(shelf key, s spot)) {
	first, last := int64(math.MinInt32), int64(math.MinInt32)
	if len(w.days) > 0 {
		first, last = w.days[0], w.days[len(w.days)-1]
	}
	each := func(s stretch, kinds ...byte) {
		for _, tile := range s.tiles() {
			for _, kind := range kinds {
				if f(keyOf(kind, tile, key(first/shelfDays)), spot{s, first, last}); last/shelfDays != first/shelfDays {
					f(keyOf(kind, tile, key(last/shelfDays)), spot{s, first, last})
				}
				for i := 0; i < len(parents) && !s.isBox; i++ {
					f(keyOf(kind, tile, parents[i]), spot{stretch: s})
				}
			}
		}
	}
	for _, p := range w.positions {
		if marking {
			each(stretch{a: p, b: p}, shelfOfPoints)
		} else {
			each(stretch{a: p, b: p}, shelfOfShapes)
		}
	}
	for _, s := range w.shape {
		if marking {
			each(s, shelfOfShapes)
		} else {
			each(s, shelfOfShapes, shelfOfPoints)
		}
	}
}
