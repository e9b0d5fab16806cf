package coding

import (
	"bytes"
	"hash/maphash"

	"tidewater/internal/base/prefetch"
)

// An Entry numbers a value in a dictionary, from 1 in order of first appearance.
type Entry = int32

// None is no entry: a new value, an absent cell or no prediction.
const None Entry = 0

// A Dictionary lists values. It is filled either by Intern, or by Add and Seal.
type Dictionary struct {
	Data []byte
	ends []uint32 // entry e is Data[ends[e-1]:ends[e]]

	// An open-addressed index for Intern, at most half full. A map would copy
	// and hash every value again, which took a quarter of the encoder's time.
	seed  maphash.Seed
	slots []indexed
}

type indexed struct {
	hash  uint32
	entry Entry
}

// DictionaryIn returns an empty dictionary that starts in the given memory.
func DictionaryIn(data []byte, ends []uint32) Dictionary {
	return Dictionary{Data: data[:0], ends: append(ends[:0], 0)}
}

// Len is the number of entries.
func (d *Dictionary) Len() int { return max(len(d.ends)-1, 0) }

// Value stays valid while more are added.
func (d *Dictionary) Value(e Entry) []byte { return d.Data[d.ends[e-1]:d.ends[e]] }

// Prefetch says that the n entries from e on may soon be read, and then as many again.
func (d *Dictionary) Prefetch(e Entry, n int) {
	ends := d.ends[e-1:]
	prefetch.Slice(ends[:min(2*n, len(ends))])
	prefetch.Slice(d.Data[ends[0]:min(ends[min(n, len(ends)-1)], ends[0]+2<<10)])
}

// Seal makes an entry of what has been appended to d.Data since the last one.
func (d *Dictionary) Seal() Entry {
	if d.ends == nil {
		d.ends = make([]uint32, 1, 8)
	}
	d.ends = append(d.ends, uint32(len(d.Data)))
	return Entry(d.Len())
}

// Reserve doubles d.Data when it is nearly full. Append grows a large slice by
// only a quarter, and so copies it more often.
func (d *Dictionary) Reserve() {
	if n := len(d.Data); cap(d.Data)-n < min(n/4, 256) {
		d.Data = append(make([]byte, 0, 2*n), d.Data...)
	}
}

// Add makes an entry of b, which Intern and Find will not know of.
func (d *Dictionary) Add(b []byte) Entry {
	d.Reserve()
	d.Data = append(d.Data, b...)
	return d.Seal()
}

// Intern returns the entry for b, adding one if need be. It tries likely first.
func (d *Dictionary) Intern(b []byte, likely Entry) Entry {
	if likely != None && bytes.Equal(d.Value(likely), b) {
		return likely
	}
	if 2*d.Len() >= len(d.slots) {
		d.growIndex()
	}
	hash := uint32(maphash.Bytes(d.seed, b))
	s := d.slot(b, hash)
	if s.entry == None {
		*s = indexed{hash, d.Add(b)}
	}
	return s.entry
}

// Find returns the entry that Intern made for b, or None.
func (d *Dictionary) Find(b []byte) Entry {
	if d.slots == nil {
		return None
	}
	return d.slot(b, uint32(maphash.Bytes(d.seed, b))).entry
}

// slot returns the slot that has b, or the free one where it belongs.
func (d *Dictionary) slot(b []byte, hash uint32) *indexed {
	for i, mask := hash, uint32(len(d.slots)-1); ; i++ {
		if s := &d.slots[i&mask]; s.entry == None || s.hash == hash && bytes.Equal(d.Value(s.entry), b) {
			return s
		}
	}
}

func (d *Dictionary) growIndex() {
	old := d.slots
	if old == nil {
		d.seed = maphash.MakeSeed()
	}
	d.slots = make([]indexed, max(8, 4*len(old)))
	mask := uint32(len(d.slots) - 1)
	for _, s := range old {
		if s.entry == None {
			continue
		}
		i := s.hash
		for d.slots[i&mask].entry != None {
			i++
		}
		d.slots[i&mask] = s
	}
}

// Index lets Find know of an entry that Add has made, in place of any with the same value.
func (d *Dictionary) Index(e Entry) {
	if 2*d.Len() >= len(d.slots) {
		d.growIndex()
	}
	hash := uint32(maphash.Bytes(d.seed, d.Value(e)))
	*d.slot(d.Value(e), hash) = indexed{hash, e}
}
