package coding

import (
	"math/bits"
	"slices"
)

var powersOfTen = func() (powers [20]uint64) {
	for i, p := 0, uint64(1); i < len(powers); i, p = i+1, p*10 {
		powers[i] = p
	}
	return powers
}()

// AppendDecimal writes units with places digits after the point, and at least width before it.
func AppendDecimal(dst []byte, units uint64, width, places int) []byte {
	digits := bits.Len64(units|1) * 1233 >> 12 // times log10(2), which is right or one short
	if units|1 >= powersOfTen[digits] {
		digits++
	}
	size := max(digits, width+places) + min(places, 1)
	dst = slices.Grow(dst, size)
	out, point := dst[len(dst):len(dst)+size], size-places-1
	for i := size - 1; i >= 0; i-- {
		if i == point && places > 0 {
			out[i] = '.'
		} else {
			out[i], units = '0'+byte(units%10), units/10
		}
	}
	return dst[:len(dst)+size]
}
