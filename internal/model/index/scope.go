package index

import (
	"slices"
	"strings"
	"unicode/utf8"

	"github.com/paulmach/orb"
	"github.com/paulmach/orb/encoding/wkt"

	"tidewater/internal/model/record"
)

// Scope returns a filter that selects the keys that f does, and has none of its other conditions.
func (f Filter) Scope() Filter {
	scope := Filter{Species: f.Species, BBox: f.BBox, WKT: f.WKT, From: f.From, To: f.To, IDFrom: f.IDFrom, IDTo: f.IDTo}
	for _, c := range f.Where {
		if strings.HasPrefix(c, record.IDField+"=") || c == noMargin {
			scope.Where = append(scope.Where, c)
		}
	}
	return scope.Outlined()
}

// shortShape is about the text that the longest outline takes.
const shortShape = 4 << 10

// Outlined returns f with the rectangles by which its polygons select keys in their place, if they are long or are
// refused today. It has every match of f, and is cheap to send.
func (f Filter) Outlined() Filter {
	s, err := parseShape(f.WKT)
	if err != nil || len(f.WKT) <= shortShape && s.checkPlain() == nil {
		return f
	}
	together, globe := 1, orb.Bound{Min: orb.Point{-halfTurn, -90}, Max: orb.Point{halfTurn, 90}}
	if len(s.polygons) > maxRectangles {
		together = len(s.polygons)
	}
	var outline orb.MultiPolygon
	for group := range slices.Chunk(s.polygons, together) {
		if b := group.Bound(); b.Intersects(globe) {
			west, south := max(b.Left(), globe.Left()), max(b.Bottom(), globe.Bottom())
			east, north := min(b.Right(), globe.Right()), min(b.Top(), globe.Top())
			middle := (west + east) / 2 // so that no edge is over 180°
			outline = append(outline, orb.Polygon{{
				{west, south}, {middle, south}, {east, south}, {east, north}, {middle, north}, {west, north}, {west, south},
			}})
		}
	}
	if len(outline) > 0 {
		f.WKT = wkt.MarshalString(outline)
	}
	return f
}

// Revision names the last change to what such a filter matches, for the keys of what is stored about its matches.
// It is empty if there has been none since folder 12.
func (f Filter) Revision() string {
	hasCondition := func(is func(condition) bool) bool {
		return slices.ContainsFunc(f.Where, func(text string) bool {
			c, _ := parseCondition(text) // one that is derived has no field
			return is(c)
		})
	}
	switch species := strings.Join(f.Species, ""); {
	case utf8.RuneCountInString(species) < len(species), species != "" && slices.Contains(f.Where, noMargin),
		hasCondition(func(c condition) bool { return c.IsMeasured() }):
		return "/16" // the protocol since which a species is found in every spelling, and a type whatever its words start with
	case f.BBox != "", hasCondition(func(c condition) bool { return c.orders() && c.number != nil }):
		return "/15" // since which a box is on WGS 84, and a number may be padded
	}
	return ""
}
