package chunk

import (
	"bytes"
	"encoding/binary"
	"math/bits"
	"sync"

	"tidewater/internal/base/wire"
	"tidewater/internal/store/rowpack"
)

// A delta's body is its codec byte, the length of the result, and then steps
// until the result is whole. A step is a length-prefixed literal to insert,
// the length of a run to copy from the base and, unless that is zero, the
// run's offset.

const (
	window     = 16   // bytes hashed to find a splice, and the stride at which the base is indexed
	minResume  = 8    // bytes that must agree to resume the last splice after a substitution
	maxResume  = 48   // the longest substitution after which that is tried
	nearby     = 2048 // bytes of the base, on either side of a change, that new rows may borrow from
	tableBits  = 11
	maxSplices = 1 << 14 // a usual leaf has a dozen
	maxPasses  = 64      // times that the search may compare as many bytes as the target has
)

// A splice is a rowpack.Splice of a target, from its base.
type splice rowpack.Splice

func (s splice) end() int { return s.At + s.N }

// appendDelta appends a delta that turns base into target, and reports whether it kept
// within limit bytes. It gives up early if it can't.
func appendDelta(dst, base, target []byte, limit int) ([]byte, bool) {
	s := searches.Get().(*search)
	defer s.release()
	if !s.find(base, target, limit) {
		return dst, false
	}
	return s.appendFound(dst, base, target, limit)
}

func (s *search) appendFound(dst, base, target []byte, limit int) ([]byte, bool) {
	start, done := len(dst), 0
	dst = binary.AppendUvarint(append(dst, codecDelta), uint64(len(target)))
	for _, r := range s.found {
		dst = append(binary.AppendUvarint(dst, uint64(r.At-done)), target[done:r.At]...)
		dst = binary.AppendUvarint(binary.AppendUvarint(dst, uint64(r.N)), uint64(r.From))
		done = r.end()
	}
	if done < len(target) {
		dst = append(wire.AppendBytes(dst, target[done:]), 0)
	}
	return dst, len(dst)-start <= limit && gives(dst[start:], base, target)
}

// gives reports whether a delta turns base into target. Every delta is tried like this when it is made. That
// takes one pass while both are in the processor's cache, where a later check must read, decode and hash them.
func gives(delta, base, target []byte) bool {
	steps, size := deltaSteps(delta)
	if size != len(target) {
		return false
	}
	for len(steps) > 0 {
		literal, copied, rest, ok := nextStep(steps, base)
		if !ok || !bytes.HasPrefix(target, literal) || !bytes.HasPrefix(target[len(literal):], copied) {
			return false
		}
		steps, target = rest, target[len(literal)+len(copied):]
	}
	return len(target) == 0
}

// A search covers a target with splices from a base.
type search struct {
	base    []byte
	rows    rowpack.Matcher
	table   windowTable
	known   []splice // the last ends where the target does, and may be empty
	found   []splice // in order
	covered int      // by those
	budget  int      // bytes that may still be compared
}

var searches = sync.Pool{New: func() any { return new(search) }}

func (s *search) release() {
	s.base = nil
	searches.Put(s)
}

// find fails if more than limit bytes stay uncovered. Two versions of a node seldom need a search.
func (s *search) find(base, target []byte, limit int) bool {
	m := &s.rows
	if !m.Match(base, target, limit) {
		return s.run(base, target, limit, nil)
	}
	s.found = s.found[:0]
	for _, r := range m.Splices {
		s.found = append(s.found, splice(r))
	}
	if left := len(target) - m.Covered; m.Unexplored <= left/4 || left-m.Unexplored > limit {
		return left <= limit
	}
	return s.run(base, target, limit, s.found)
}

// run is find by a search, for what no known splice covers. It also gives up if it compares the same
// bytes over and over, or finds only tiny splices, as in a long stretch that repeats itself.
func (s *search) run(base, target []byte, limit int, known []splice) bool {
	s.base, s.found, s.covered, s.budget = base, s.found[:0], 0, maxPasses*len(target)
	if len(known) > 0 {
		s.known = append(append(s.known[:0], known...), splice{len(target), len(base), 0})
	} else { // most rewrites touch one place
		head := commonPrefix(base, target)
		tail := commonSuffix(base[head:], target[head:])
		s.known = append(s.known[:0], splice{0, 0, head}, splice{len(target) - tail, len(base) - tail, tail})
	}
	s.indexNearGaps()
	for _, next := range s.known {
		if !s.cover(target[:next.At], limit) {
			return false
		}
		back := commonSuffix(base[:next.From], target[s.last().end():next.At])
		s.add(splice{next.At - back, next.From - back, next.N + back})
	}
	return len(target)-s.covered <= limit
}

func (s *search) indexNearGaps() {
	s.table = windowTable{}
	var last splice
	indexed := 0
	for _, next := range s.known {
		if last.end() < next.At {
			end := min(len(s.base), next.From+nearby)
			s.table.fill(s.base[:end], max(indexed, last.From+last.N-nearby))
			indexed = end
		}
		last = next
	}
}

func (s *search) last() splice {
	if len(s.found) == 0 {
		return splice{}
	}
	return s.found[len(s.found)-1]
}

// add appends a splice that ends after all those so far. It replaces any that it covers.
func (s *search) add(r splice) {
	for len(s.found) > 0 && s.last().At >= r.At {
		s.covered -= s.last().N
		s.found = s.found[:len(s.found)-1]
	}
	last := s.last()
	overlap := max(0, last.end()-r.At)
	r = splice{r.At + overlap, r.From + overlap, r.N - overlap}
	if s.covered += r.N; last.N > 0 && r.At == last.end() && r.From == last.From+last.N {
		s.found[len(s.found)-1].N += r.N
	} else if r.N > 0 {
		s.found = append(s.found, r)
	}
}

// cover searches for the part of target that follows the last splice. It reports false if it gives up.
func (s *search) cover(target []byte, limit int) bool {
	base, last := s.base, s.last()
	s.add(splice{last.end(), last.From + last.N, commonPrefix(base[last.From+last.N:], target[last.end():])})
	for at := s.last().end(); at+window <= len(target); at++ {
		last = s.last()
		var from int
		if at, from = s.table.next(base, target[:min(len(target), s.covered+limit+3*window)], at, last); from < 0 {
			break
		}
		r := splice{at, from, commonPrefix(base[from:], target[at:])}
		if r.end() <= last.end() {
			continue
		}
		// Rows resemble each other, so earlier splices may have come from the wrong
		// row. Growing backwards replaces them.
		back := commonSuffix(base[:from], target[:at])
		if s.budget -= r.N + back; s.budget < 0 || len(s.found) >= maxSplices {
			return false
		}
		s.add(splice{at - back, from - back, r.N + back})
		// The windows that hold the first differing byte are likeliest to be unique.
		at = max(at, r.end()-window)
	}
	return true
}

// A windowTable finds the base's aligned windows by their hash. The tags are more
// bits of the hash, which spare most misses a look at the base.
type windowTable struct {
	tags [1 << tableBits]uint16
	at   [1 << tableBits]uint32
}

func (t *windowTable) fill(base []byte, from int) {
	for at := from / window * window; at <= len(base)-window; at += window {
		slot, tag := hashWindow((*[window]byte)(base[at : at+window]))
		t.tags[slot], t.at[slot] = tag, uint32(at)
	}
}

// skip passes over the windows of b whose tags the table lacks, and returns how many those are.
// It is the inner loop of the search, so it tries four at a time, and leaves the last few to the caller.
func (t *windowTable) skip(b []byte) (n int) {
	for ; n < len(b)-window-3; n += 4 {
		w := (*[window + 3]byte)(b[n : n+window+3])
		switch {
		case t.mayHave((*[window]byte)(w[:])):
			return n
		case t.mayHave((*[window]byte)(w[1:])):
			return n + 1
		case t.mayHave((*[window]byte)(w[2:])):
			return n + 2
		case t.mayHave((*[window]byte)(w[3:])):
			return n + 3
		}
	}
	return n
}

func (t *windowTable) mayHave(w *[window]byte) bool {
	slot, tag := hashWindow(w)
	return t.tags[slot] == tag
}

// next returns the first place in target, from at on, where a splice starts, and its
// place in base, or -1 for that. Just past the last splice, it may be that one that resumes.
func (t *windowTable) next(base, target []byte, at int, last splice) (_, from int) {
	end, shift := len(target)-window+1, last.From-last.At
	found, from := t.find(base, target, at, min(end, last.end()+maxResume))
	for i, stop := max(at, last.end()), min(found+1, end, len(base)-shift-minResume+1); i < stop; i++ {
		if word(base, i+shift) == word(target, i) {
			return i, i + shift
		}
	}
	if from >= 0 {
		return found, from
	}
	return t.find(base, target, found, end)
}

// find is next by the table alone, for places before end.
func (t *windowTable) find(base, target []byte, at, end int) (_, from int) {
	for ; at < end; at++ {
		at += t.skip(target[at : end+window-1])
		w := (*[window]byte)(target[at : at+window])
		if slot, tag := hashWindow(w); t.tags[slot] == tag {
			if i := int(t.at[slot]); i+window <= len(base) && *(*[window]byte)(base[i:]) == *w {
				return at, i
			}
		}
	}
	return at, -1
}

func hashWindow(w *[window]byte) (slot uint64, tag uint16) {
	const odd = 0x9e3779b97f4a7c15
	h := (binary.LittleEndian.Uint64(w[:]) + 9*binary.LittleEndian.Uint64(w[8:])) * odd >> (48 - tableBits)
	return h >> 16, uint16(h)
}

func word(b []byte, i int) uint64 { return binary.LittleEndian.Uint64(b[i : i+8]) }

// block is how many bytes are compared at once, with vector instructions, once as many have proved equal.
const block = 128

func commonPrefix(a, b []byte) int {
	n, i := min(len(a), len(b)), 0
	for i+8 <= n {
		if x := word(a, i) ^ word(b, i); x != 0 {
			return i + bits.TrailingZeros64(x)/8
		}
		if i += 8; i == block {
			for i+block <= n && string(a[i:i+block]) == string(b[i:i+block]) {
				i += block
			}
		}
	}
	for i < n && a[i] == b[i] {
		i++
	}
	return i
}

func commonSuffix(a, b []byte) int {
	n := min(len(a), len(b))
	a, b = a[len(a)-n:], b[len(b)-n:]
	i := n // all from here on agree
	for i >= 8 {
		if x := word(a, i-8) ^ word(b, i-8); x != 0 {
			return n - i + bits.LeadingZeros64(x)/8
		}
		if i -= 8; n-i == block {
			for i >= block && string(a[i-block:i]) == string(b[i-block:i]) {
				i -= block
			}
		}
	}
	for i > 0 && a[i-1] == b[i-1] {
		i--
	}
	return n - i
}

// deltaSteps takes a delta's body apart. The size of its result is negative if it is malformed.
func deltaSteps(body []byte) (steps []byte, size int) {
	if len(body) == 0 || body[0] != codecDelta {
		return nil, -1
	}
	size, steps = cutLength(body[1:])
	return steps, size
}

// nextStep returns the two parts that the first step adds, and the other steps.
func nextStep(steps, base []byte) (literal, copied, rest []byte, ok bool) {
	if len(steps) > 4 {
		// Most numbers take one byte or two, and the processor can't guess which.
		n, at := shortLength(uint32(binary.LittleEndian.Uint16(steps)))
		if end := at + n; end+4 <= len(steps) {
			both := binary.LittleEndian.Uint32(steps[end:])
			n, width := shortLength(both)
			if from, more := shortLength(both >> (8 * width & 31)); n > 0 && from+n <= len(base) {
				return steps[at:end], base[from : from+n], steps[end+width+more:], true
			}
		}
	}
	n, rest := cutLength(steps)
	if n < 0 || n > len(rest) {
		return nil, nil, nil, false
	}
	literal, from := rest[:n], 0
	if n, rest = cutLength(rest[n:]); n > 0 {
		from, rest = cutLength(rest)
	}
	if n < 0 || from < 0 || from+n > len(base) {
		return nil, nil, nil, false
	}
	return literal, base[from : from+n], rest, true
}

// shortLength reads the uvarint in the low bytes of x. If that takes more than two, n is more than MaxSize.
func shortLength(x uint32) (n, width int) {
	more := x >> 7 & 1
	return int(x&0x7f | (x>>1&0x3f80|x&0x8000<<13)&-more), 1 + int(more)
}

// cutLength reads a uvarint, or gives -1 unless there is one up to MaxSize. It is small enough to be inlined.
func cutLength(b []byte) (n int, rest []byte) {
	for i, c := range b {
		if n |= int(c&0x7f) << (7 * i & 31); i > 3 || n > MaxSize {
			break
		} else if c < 0x80 {
			return n, b[i+1:]
		}
	}
	return -1, nil
}

// applyDelta returns what a delta's body makes of base, in dst's memory if that is enough.
func applyDelta(dst, base, body []byte) ([]byte, error) {
	steps, size := deltaSteps(body)
	if size < 0 {
		return nil, wire.ErrMalformed
	}
	out := fit(dst, size)
	for len(steps) > 0 {
		literal, copied, rest, ok := nextStep(steps, base)
		if !ok || len(out)+len(literal)+len(copied) > size {
			return nil, wire.ErrMalformed
		}
		steps, out = rest, append(append(out, literal...), copied...)
	}
	if len(out) != size {
		return nil, wire.ErrMalformed
	}
	return out, nil
}
