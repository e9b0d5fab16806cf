package tally

import (
	"bytes"
	"hash/maphash"
	"slices"
)

// A dictionary numbers byte strings from 0, as they come. Half of a large summary's lookups are of something new. A map
// would allocate each of those, and hash it again whenever it grows: see journal/adding-up.md.
type dictionary struct {
	text    []byte
	ends    []uint32 // of each string in that, after a 0
	slots   []slot   // at most half are taken
	touched byte     // keeps the compiler from dropping reads that only fill the cache
}

type slot struct {
	hash uint32
	next int32 // one more than the number, or 0 if the slot is free
}

var seed = maphash.MakeSeed()

func (d *dictionary) len() int { return max(len(d.ends)-1, 0) }

func (d *dictionary) at(number int32) []byte { return d.text[d.ends[number]:d.ends[number+1]] }

func (d *dictionary) number(b []byte) int32 {
	if 2*len(d.ends) >= len(d.slots) {
		d.grow(1)
	}
	return d.find(uint32(maphash.Bytes(seed, b)), b)
}

// find is number once there is room.
func (d *dictionary) find(hash uint32, b []byte) int32 {
	for i, mask := hash, uint32(len(d.slots)-1); ; i++ {
		if s := &d.slots[i&mask]; s.next == 0 {
			if cap(d.text)-len(d.text) < len(b) {
				d.text = slices.Grow(d.text, len(d.text)+len(b))
			}
			d.text = append(d.text, b...)
			*s, d.ends = slot{hash, int32(len(d.ends))}, append(d.ends, uint32(len(d.text)))
			return s.next - 1
		} else if s.hash == hash && bytes.Equal(d.at(s.next-1), b) {
			return s.next - 1
		}
	}
}

// grow makes room for so many more strings.
func (d *dictionary) grow(more int) {
	size := max(len(d.slots), 16)
	for size <= 2*(len(d.ends)+more) {
		size *= 2
	}
	if size == len(d.slots) {
		return
	}
	old, mask := d.slots, uint32(size-1)
	d.slots, d.ends = make([]slot, size), slices.Grow(d.ends, size/2-len(d.ends))
	if len(d.ends) == 0 {
		d.ends = append(d.ends, 0)
	}
	for _, s := range old {
		if s.next != 0 {
			i := s.hash
			for d.slots[i&mask].next != 0 {
				i++
			}
			d.slots[i&mask] = s
		}
	}
}

// atOnce is how many strings are looked up together.
const atOnce = 32

// numbers is number for up to atOnce strings. A lookup waits for memory three times in a row, so it first takes each of
// those steps for them all, and the processor waits only once.
func (d *dictionary) numbers(into []int32, strings [][]byte) {
	d.grow(len(strings))
	var hashes, places [atOnce]uint32
	for i, b := range strings {
		hashes[i] = uint32(maphash.Bytes(seed, b))
	}
	mask := uint32(len(d.slots) - 1)
	for i := range strings {
		places[i] = uint32(max(d.slots[hashes[i]&mask].next-1, 0))
	}
	for i := range strings {
		places[i] = d.ends[places[i]]
	}
	for i := 0; i < len(strings) && len(d.text) > 0; i++ {
		d.touched += d.text[min(int(places[i]), len(d.text)-1)]
	}
	for i, b := range strings {
		into[i] = d.find(hashes[i], b)
	}
}

func (d *dictionary) reset() {
	clear(d.slots)
	d.text, d.ends = d.text[:0], d.ends[:min(len(d.ends), 1)]
}
