package index

import "tidewater/internal/model/record"

// DepthFields are those in which a record may have its depths.
var DepthFields = [...]string{"minimumDepthInMeters", "maximumDepthInMeters", "depth"}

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

func (m *Matcher) readDepths(s record.State) (top, bottom decimal, ok bool) {
	return depthsOf(func(i int) (decimal, bool) { return readDecimal(s.Lookup(m.depthFields[i])) })
}

// Depths returns the depths that a filter goes by, to 15 digits, given the texts of a record's fields.
func Depths(text func(field string) string) (top, bottom float64, ok bool) {
	t, b, ok := depthsOf(func(i int) (decimal, bool) { return parseDecimal([]byte(text(DepthFields[i]))) })
	return t.float(), b.float(), ok
}
