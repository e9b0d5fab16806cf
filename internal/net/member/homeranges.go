package member

import (
	"math"
	"slices"

	"tidewater/internal/base/wire"
)

// Two maps of homes find what differs by comparing the sums of ever smaller ranges of keys.
// So the bytes follow the difference, and the round trips the logarithm of the size.

const (
	// rangeBits more bits divide a range into its parts.
	rangeBits = 4
	// A range of fewEntries is sent as it is, and so is one of manyEntries if the asker has none of them.
	fewEntries  = 32
	manyEntries = 4096
	// maxRanges bounds a question, and maxAnswerBytes an answer, but for its last range.
	maxRanges      = 4096
	maxAnswerBytes = 512 << 10
)

// A HomeRange is the keys that begin with the first Bits bits of First, and the asker's sum of them.
type HomeRange struct {
	_     struct{} `cbor:",toarray"`
	First KeyHash
	Bits  uint8
	Sum   uint64
}

func (r HomeRange) last() KeyHash { return r.First | math.MaxUint64>>r.Bits }

// A HomesAnswer answers the first Done of some ranges.
type HomesAnswer struct {
	Done    int
	Entries []byte // of the small ones that differ
	Divide  []int  // the positions of the large ones that do, in order
}

// each calls f for the entries of a range.
func (h *Homes) each(r HomeRange, f func(entry)) {
	for _, b := range h.bucketsOf(r) {
		for i, _ := b.search(r.First); i < len(b.entries) && b.entries[i].key <= r.last(); i++ {
			if !b.entries[i].isPin() {
				f(b.entries[i])
			}
		}
	}
}

func (h *Homes) bucketsOf(r HomeRange) []bucket {
	if h.buckets == nil {
		return nil
	}
	return h.buckets[r.First>>(64-bucketBits) : r.last()>>(64-bucketBits)+1]
}

func (h *Homes) sumOf(r HomeRange) (sum HomesSum) {
	if r.Bits > bucketBits {
		h.each(r, func(e entry) { sum.add(e.sum()) })
		return sum
	}
	for _, b := range h.bucketsOf(r) {
		sum.add(b.sum)
	}
	return sum
}

// Answer compares another peer's sums with this one's.
func (h *Homes) Answer(ranges []HomeRange) (a HomesAnswer) {
	h.mu.RLock()
	defer h.mu.RUnlock()
	for ; a.Done < min(len(ranges), maxRanges) && len(a.Entries) < maxAnswerBytes; a.Done++ {
		r := ranges[a.Done]
		switch own := h.sumOf(r); {
		case own.Sum == r.Sum:
		case own.Count <= fewEntries, own.Count <= manyEntries && r.Sum == 0:
			h.each(r, func(e entry) { a.Entries = e.append(a.Entries) })
		default:
			a.Divide = append(a.Divide, a.Done)
		}
	}
	return a
}

// Pull finds the entries that another map has and this one lacks, by that one's [Homes.Answer]. It gives them to take,
// along with a few that are no news.
func (h *Homes) Pull(ask func([]HomeRange) (HomesAnswer, error), take func(encoded []byte) error) error {
	for todo := []HomeRange{{Sum: h.Sum().Sum}}; len(todo) > 0; {
		a, err := ask(todo[:min(len(todo), maxRanges)])
		if err != nil {
			return err
		} else if a.Done < 1 || a.Done > min(len(todo), maxRanges) {
			return wire.ErrMalformed
		} else if err := take(a.Entries); err != nil {
			return err
		}
		var parts []HomeRange
		for k, i := range a.Divide {
			if i < 0 || i >= a.Done || k > 0 && i <= a.Divide[k-1] || todo[i].Bits == 64 {
				return wire.ErrMalformed
			}
			parts = h.appendParts(parts, todo[i])
		}
		todo = slices.Concat(parts, todo[a.Done:]) // depth first, so that no answers can make the list long
	}
	return nil
}

func (h *Homes) appendParts(parts []HomeRange, r HomeRange) []HomeRange {
	h.mu.RLock()
	defer h.mu.RUnlock()
	for k := range KeyHash(1 << rangeBits) {
		part := HomeRange{First: r.First | k<<(64-rangeBits-r.Bits), Bits: r.Bits + rangeBits}
		part.Sum = h.sumOf(part).Sum
		parts = append(parts, part)
	}
	return parts
}
