package coding

import "strconv"

// AppendDecimal writes units with places digits after the point, and at least width before it.
func AppendDecimal(dst []byte, units uint64, width, places int) []byte {
	var buf [20]byte
	digits := strconv.AppendUint(buf[:0], units, 10)
	for n := len(digits); n < width+places; n++ {
		dst = append(dst, '0')
	}
	if dst = append(dst, digits...); places > 0 {
		point := len(dst) - places
		dst = append(dst[:point+1], dst[point:]...)
		dst[point] = '.'
	}
	return dst
}
