package chunk

import (
	"bytes"
	"encoding/binary"
	"math/bits"

	"tidewater/internal/base/wire"
)

// A delta's body is its codec byte, the length of the result, and then steps
// until the result is whole. A step is a length-prefixed literal to insert,
// the length of a run to copy from the base and, unless that is zero, the
// run's offset.

const (
	window    = 16   // bytes hashed to find a run, and the stride at which the base is indexed
	minResume = 8    // bytes that must agree to resume the last run after a substitution
	nearby    = 2048 // bytes of the base, on either side of the changes, that new rows may borrow from
	tableBits = 11
	tagBits   = 10 // what a window's number in a chunk of MaxSize leaves of 32
	maxPasses = 64 // times that the search may compare as many bytes as the target has
)

// A run is a stretch of the target that is also in the base.
type run struct{ at, from, n int }

func (r run) end() int { return r.at + r.n }

// appendDelta appends a delta that turns base into target, and reports whether
// it kept within limit bytes. It gives up early if it can't.
func appendDelta(dst, base, target []byte, limit int) ([]byte, bool) {
	var scratch [128]run
	runs, ok := findRuns(scratch[:0], base, target, limit)
	if !ok {
		return dst, false
	}
	start, done := len(dst), 0
	dst = binary.AppendUvarint(append(dst, codecDelta), uint64(len(target)))
	for _, r := range runs {
		dst = wire.AppendBytes(dst, target[done:r.at])
		dst = binary.AppendUvarint(binary.AppendUvarint(dst, uint64(r.n)), uint64(r.from))
		done = r.end()
	}
	if done < len(target) {
		dst = append(wire.AppendBytes(dst, target[done:]), 0)
	}
	return dst, len(dst)-start <= limit && gives(dst[start:], base, target)
}

// gives reports whether a delta turns base into target. Every delta is tried like this when it is made. That
// takes one copy while both are in the processor's cache, where a later check must read, decode and hash them.
func gives(delta, base, target []byte) bool {
	buf := borrow()
	defer buf.release()
	var err error
	buf.b, err = applyDelta(buf.b, base, delta)
	return err == nil && bytes.Equal(buf.b, target)
}

// findRuns covers target with runs, in order, unless more than limit bytes stay uncovered.
// It gives up if it compares the same bytes over and over, as in a long stretch that repeats itself.
func findRuns(runs []run, base, target []byte, limit int) ([]run, bool) {
	// Most rewrites touch one place, so only what lies between the common ends is searched.
	head := commonPrefix(base, target)
	tail := commonSuffix(base[head:], target[head:])
	var table windowTable
	table.fill(base[:min(len(base), len(base)-tail+nearby)], max(0, head-nearby))
	if head > 0 {
		runs = append(runs, run{0, 0, head})
	}
	last := run{len(target) - tail, len(base) - tail, tail}
	budget := maxPasses * len(target)
	target = target[:last.at]
	covered, done, shift := head, head, 0 // shift is from-at of the last run
	for at := head; at+window <= len(target); at++ {
		var from int
		if at, from = table.next(base, target[:min(len(target), covered+limit+3*window)], at, done, shift); from < 0 {
			break
		}
		r := run{at, from, commonPrefix(base[from:], target[at:])}
		if r.end() <= done {
			continue
		}
		// Rows resemble each other, so earlier runs may have come from the wrong
		// row. Growing backwards replaces them.
		back := commonSuffix(base[:from], target[:at])
		r = run{at - back, from - back, r.n + back}
		if budget -= r.n; budget < 0 {
			return nil, false
		}
		for len(runs) > 0 && runs[len(runs)-1].at >= r.at {
			covered -= runs[len(runs)-1].n
			runs = runs[:len(runs)-1]
		}
		if len(runs) > 0 {
			overlap := max(0, runs[len(runs)-1].end()-r.at)
			r = run{r.at + overlap, r.from + overlap, r.n - overlap}
		}
		runs = append(runs, r)
		covered, done, shift = covered+r.n, r.end(), r.from-r.at
		// The windows that hold the first differing byte are likeliest to be unique.
		at = max(at, done-window)
	}
	if last.n > 0 {
		runs = append(runs, last)
	}
	return runs, len(target)-covered <= limit
}

// A windowTable finds the base's aligned windows by their hash. A slot holds a
// window's number above more bits of its hash, which spare most misses a look at the base.
type windowTable [1 << tableBits]uint32

func (t *windowTable) fill(base []byte, from int) {
	for i := from / window * window; i+window <= len(base); i += window {
		slot, tag := hashWindow((*[window]byte)(base[i:]))
		t[slot] = uint32(i/window)<<tagBits | tag
	}
}

// next returns the first place in target, from at on, where a run starts, and its
// place in base, or -1 for that. From done on, a run may resume at the last one's shift.
func (t *windowTable) next(base, target []byte, at, done, shift int) (_, from int) {
	for ; at+window <= len(target); at++ {
		w := (*[window]byte)(target[at:])
		if from = at + shift; at >= done && from+minResume <= len(base) && word(base, from) == word(w[:], 0) {
			return at, from
		}
		if slot, tag := hashWindow(w); t[slot]%(1<<tagBits) == tag {
			if from = int(t[slot]>>tagBits) * window; from+window <= len(base) && *(*[window]byte)(base[from:]) == *w {
				return at, from
			}
		}
	}
	return at, -1
}

func hashWindow(w *[window]byte) (slot uint64, tag uint32) {
	const odd1, odd2 = 0x9e3779b97f4a7c15, 0xc2b2ae3d27d4eb4f
	h := (binary.LittleEndian.Uint64(w[:])*odd1 + binary.LittleEndian.Uint64(w[8:])*odd2) >> (64 - tableBits - tagBits)
	return h >> tagBits, uint32(h) % (1 << tagBits)
}

func word(b []byte, i int) uint64 { return binary.LittleEndian.Uint64(b[i:]) }

// block is how many bytes are compared at once, with vector instructions.
const block = 128

func commonPrefix(a, b []byte) int {
	n, i := min(len(a), len(b)), 0
	for i+block <= n && string(a[i:i+block]) == string(b[i:i+block]) {
		i += block
	}
	for ; i+8 <= n; i += 8 {
		if x := word(a, i) ^ word(b, i); x != 0 {
			return i + bits.TrailingZeros64(x)/8
		}
	}
	for i < n && a[i] == b[i] {
		i++
	}
	return i
}

func commonSuffix(a, b []byte) int {
	n, i := min(len(a), len(b)), 0
	for i+block <= n && string(a[len(a)-i-block:len(a)-i]) == string(b[len(b)-i-block:len(b)-i]) {
		i += block
	}
	for ; i+8 <= n; i += 8 {
		if x := word(a, len(a)-i-8) ^ word(b, len(b)-i-8); x != 0 {
			return i + bits.LeadingZeros64(x)/8
		}
	}
	for i < n && a[len(a)-i-1] == b[len(b)-i-1] {
		i++
	}
	return i
}

// applyDelta returns what a delta's body makes of base, in dst's memory if that is enough.
func applyDelta(dst, base, body []byte) ([]byte, error) {
	r := wire.NewReader(body)
	codec, size := r.Byte(), r.Uvarint()
	if codec != codecDelta || size > MaxSize {
		return nil, wire.ErrMalformed
	}
	out := fit(dst, int(size))
	for r.Len() > 0 {
		literal, n, from := r.Bytes(), r.Uvarint(), uint64(0)
		if n > 0 {
			from = r.Uvarint()
		}
		if n > uint64(len(base)) || from > uint64(len(base))-n || uint64(len(out)+len(literal))+n > size {
			return nil, wire.ErrMalformed
		}
		out = append(append(out, literal...), base[from:from+n]...)
	}
	if r.Close() != nil || uint64(len(out)) != size {
		return nil, wire.ErrMalformed
	}
	return out, nil
}
