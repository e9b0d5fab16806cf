package index

import "math"

// Bounds has the numbers that a standard field can hold. Any other is a flaw, and is in no sum.
type Bounds struct {
	Least, Most float64
	Whole       bool
	Fill        float64 // unless it is 0, the whole part of a usual code for a missing value
}

// deepestSea is a little more than the depth of the Challenger Deep, in metres.
const deepestSea = 11_000

var depthBounds = &Bounds{Most: deepestSea, Fill: 9999}

var bounds = map[string]*Bounds{
	"individualCount": {Most: math.Inf(1), Whole: true},
	"month":           {Least: 1, Most: 12, Whole: true},
	"day":             {Least: 1, Most: 31, Whole: true},

	"decimalLatitude":               {Least: -90, Most: 90},
	"decimalLongitude":              {Least: -180, Most: 180},
	"coordinateUncertaintyInMeters": {Most: math.Inf(1)},
	"sampleSizeValue":               {Most: math.Inf(1)},
	"organismQuantity":              {Most: math.Inf(1)},

	DepthFields[0]: depthBounds, DepthFields[1]: depthBounds, DepthFields[2]: depthBounds,
}

// BoundsOf returns nil for a field that may hold any number.
func BoundsOf(field string) *Bounds { return bounds[field] }

// Hold reports whether a number can be right.
func (b *Bounds) Hold(n float64) bool {
	whole := math.Trunc(n)
	return b == nil || n >= b.Least && n <= b.Most && (!b.Whole || n == whole) && (b.Fill == 0 || whole != b.Fill)
}
