package index

import (
	"math"
	"regexp"

	"tidewater/internal/base/op"
	"tidewater/internal/model/record"
)

// Depth stands in the place of a field for a record's depths, in whichever fields it has them.
const Depth = "_depth"

const depthFacetName = "depth"

// DepthFields are those in which a record may have its depths.
var DepthFields = [...]string{"minimumDepthInMeters", "maximumDepthInMeters", "depth"}

var (
	depthNames     = namesOf(DepthFields[:]...)
	depthCondition = regexp.MustCompile(`(?s)^\s*` + Depth + `\s*(!=|<=|>=|=|<|>)(.+)$`)
)

// depthsOf returns a record's depths in order, given a reader of its DepthFields. One readable end stands for
// both, and with neither, the field depth does.
func depthsOf(read func(field int) (decimal, bool)) (top, bottom decimal, ok bool) {
	top, hasTop := read(0)
	bottom, hasBottom := read(1)
	switch {
	case hasTop && hasBottom && top.compare(&bottom) > 0:
		return bottom, top, true
	case hasTop && hasBottom:
		return top, bottom, true
	case hasTop:
		return top, top, true
	case hasBottom:
		return bottom, bottom, true
	}
	top, ok = read(2)
	return top, top, ok
}

func readDepths(s record.State) (top, bottom decimal, ok bool) {
	return depthsOf(func(i int) (decimal, bool) { return readDecimal(s.Lookup(depthNames[i])) })
}

// Depths returns the depths that a filter goes by, to 15 digits, given the texts of a record's fields.
func Depths(text func(field string) string) (top, bottom float64, ok bool) {
	t, b, ok := depthsOf(func(i int) (decimal, bool) { return parseDecimal([]byte(text(DepthFields[i]))) })
	return t.float(), b.float(), ok
}

// parseDepth returns the condition that some depth of a record compares so with a bound.
func parseDepth(operator, text string) (*derived, error) {
	bound, err := filterDepth(text)
	if err != nil {
		return nil, err
	}
	least, most, c := bound, bound, condition{operator: operator}
	switch operator[0] {
	case '>':
		most = nil
	case '<':
		least = nil
	case '!':
		return nil, op.BadInput("%s takes = < <= > or >=; for !=, name one of its fields, such as %s", Depth, DepthFields[1])
	}
	return &derived{func(s record.State) bool {
		top, bottom, ok := readDepths(s)
		above, below := top.compare(bound), bottom.compare(bound)
		if operator == "=" {
			return ok && above <= 0 && below >= 0
		}
		return ok && (c.allows(above) || c.allows(below))
	}, depthFacet(least, most)}, nil
}

// depthFacet rounds to floats, which keeps the order of numbers but for making some equal.
func depthFacet(least, most *decimal) Facet {
	f := Facet{Name: depthFacetName, Fields: depthNames, Lo: math.Inf(-1), Hi: math.Inf(1)}
	f.Bounds = func(s record.State) (float64, float64, bool) {
		top, bottom, ok := readDepths(s)
		return top.float(), bottom.float(), ok
	}
	if least != nil {
		f.Lo = least.float()
	}
	if most != nil {
		f.Hi = most.float()
	}
	return f
}
