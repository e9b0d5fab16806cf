package editblock

import (
	"bytes"
	"hash/maphash"
)

// An entry numbers a value in a dictionary, from 1 in order of first appearance.
type entry = int32

// none is no entry: a new value, an absent cell or no prediction.
const none entry = 0

// A dictionary lists values. It is filled either by intern, or by add and seal.
type dictionary struct {
	data []byte
	ends []uint32 // entry e is data[ends[e-1]:ends[e]]

	// An open-addressed index for intern, at most half full. A map would copy
	// and hash every value again, which took a quarter of the encoder's time.
	seed  maphash.Seed
	slots []indexed
}

type indexed struct {
	hash  uint32
	entry entry
}

func (d *dictionary) len() int { return max(len(d.ends)-1, 0) }

func (d *dictionary) value(e entry) []byte { return d.data[d.ends[e-1]:d.ends[e]] }

// seal makes an entry of what has been appended to d.data since the last one.
func (d *dictionary) seal() entry {
	if d.ends == nil {
		d.ends = make([]uint32, 1, 8)
	}
	d.ends = append(d.ends, uint32(len(d.data)))
	return entry(d.len())
}

// reserve doubles d.data when it is nearly full. Append grows a large slice by
// only a quarter, and so copies it more often.
func (d *dictionary) reserve() {
	if n := len(d.data); cap(d.data)-n < min(n/4, 256) {
		d.data = append(make([]byte, 0, 2*n), d.data...)
	}
}

func (d *dictionary) add(b []byte) entry {
	d.reserve()
	d.data = append(d.data, b...)
	return d.seal()
}

// intern returns the entry for b, adding one if need be. It tries likely first.
func (d *dictionary) intern(b []byte, likely entry) entry {
	if likely != none && bytes.Equal(d.value(likely), b) {
		return likely
	}
	if 2*d.len() >= len(d.slots) {
		d.growIndex()
	}
	hash, mask := uint32(maphash.Bytes(d.seed, b)), uint32(len(d.slots)-1)
	for i := hash; ; i++ {
		s := &d.slots[i&mask]
		if s.entry == none {
			*s = indexed{hash, d.add(b)}
			return s.entry
		}
		if s.hash == hash && bytes.Equal(d.value(s.entry), b) {
			return s.entry
		}
	}
}

func (d *dictionary) growIndex() {
	old := d.slots
	if old == nil {
		d.seed = maphash.MakeSeed()
	}
	d.slots = make([]indexed, max(8, 4*len(old)))
	mask := uint32(len(d.slots) - 1)
	for _, s := range old {
		if s.entry == none {
			continue
		}
		i := s.hash
		for d.slots[i&mask].entry != none {
			i++
		}
		d.slots[i&mask] = s
	}
}
