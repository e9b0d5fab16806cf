package prolly

import (
	"bytes"
	"slices"
	"sort"
)

// A Span is the keys in [Lo, Hi). A nil or empty Hi means no end.
type Span struct {
	Lo []byte `cbor:"1,keyasint,omitempty"`
	Hi []byte `cbor:"2,keyasint,omitempty"`
}

// below reports whether key comes before the upper bound hi.
func below(key, hi []byte) bool { return len(hi) == 0 || bytes.Compare(key, hi) < 0 }

// lower returns the tighter of two upper bounds.
func lower(a, b []byte) []byte {
	if len(a) > 0 && below(a, b) {
		return a
	}
	return b
}

// Contains reports whether key lies in s.
func (s Span) Contains(key []byte) bool {
	return bytes.Compare(s.Lo, key) <= 0 && below(key, s.Hi)
}

// Overlaps reports whether each span starts before the other ends.
func (s Span) Overlaps(o Span) bool { return below(s.Lo, o.Hi) && below(o.Lo, s.Hi) }

// Covers reports whether all of o lies in s.
func (s Span) Covers(o Span) bool {
	if bytes.Compare(s.Lo, o.Lo) > 0 {
		return false
	}
	return len(s.Hi) == 0 || len(o.Hi) > 0 && bytes.Compare(o.Hi, s.Hi) <= 0
}

// RangeSpan returns the span of the keys that start with prefix. Its Lo is the
// range's implicit anchor.
func RangeSpan(prefix byte) Span {
	if prefix == 0xff {
		return Span{Lo: []byte{prefix}}
	}
	return Span{Lo: []byte{prefix}, Hi: []byte{prefix + 1}}
}

// A Selector says which parts of a tree are wanted. A nil Selector selects all.
type Selector interface {
	// Overlaps reports whether a wanted key may lie in [lo, hi), where a nil hi
	// means no end. If it selects a span, it must select every wider one.
	Overlaps(lo, hi []byte) bool
}

func selects(sel Selector, s Span) bool { return sel == nil || sel.Overlaps(s.Lo, s.Hi) }

// Keys selects exactly these keys, which are sorted.
type Keys [][]byte

// Overlaps implements Selector.
func (k Keys) Overlaps(lo, hi []byte) bool {
	i, _ := slices.BinarySearchFunc(k, lo, bytes.Compare)
	return i < len(k) && below(k[i], hi)
}

func (k Keys) has(key []byte) bool {
	_, found := slices.BinarySearchFunc(k, key, bytes.Compare)
	return found
}

// Spans selects the keys in these spans, which are sorted and disjoint.
type Spans []Span

// Overlaps implements Selector.
func (s Spans) Overlaps(lo, hi []byte) bool {
	i := sort.Search(len(s), func(i int) bool { return below(lo, s[i].Hi) })
	return i < len(s) && below(s[i].Lo, hi)
}

// A Sweep selects the same keys as its Spans, and is far quicker if it is mostly asked in key order. It is for one goroutine.
type Sweep struct {
	Spans Spans
	at    int // the first span that ended after the key that was last asked about
}

// Overlaps implements Selector.
func (w *Sweep) Overlaps(lo, hi []byte) bool {
	s := w.Spans
	ended := func(i int) bool { return i < len(s) && !below(lo, s[i].Hi) }
	if ended(w.at) {
		w.at++
	}
	if ended(w.at) || w.at > 0 && !ended(w.at-1) {
		w.at = sort.Search(len(s), func(i int) bool { return !ended(i) })
	}
	return w.at < len(s) && below(s[w.at].Lo, hi)
}

// Append adds a span that lies after the others, and joins it to a neighbour that it touches.
func (s Spans) Append(span Span) Spans {
	if n := len(s); n > 0 && bytes.Equal(s[n-1].Hi, span.Lo) {
		s[n-1].Hi = span.Hi
		return s
	}
	return append(s, span)
}

// Union returns the keys that are in s or in o.
func (s Spans) Union(o Spans) Spans {
	union := make(Spans, 0, max(len(s), len(o)))
	for len(s)+len(o) > 0 {
		if len(s) == 0 || len(o) > 0 && bytes.Compare(o[0].Lo, s[0].Lo) < 0 {
			s, o = o, s
		}
		if n := len(union); n == 0 || len(union[n-1].Hi) > 0 && bytes.Compare(union[n-1].Hi, s[0].Lo) < 0 {
			union = append(union, s[0])
		} else if len(union[n-1].Hi) > 0 && below(union[n-1].Hi, s[0].Hi) {
			union[n-1].Hi = s[0].Hi
		}
		s = s[1:]
	}
	return union
}

// Intersect returns the keys that are in both s and o. It is never nil.
func (s Spans) Intersect(o Spans) Spans {
	both := Spans{}
	for len(s) > 0 && len(o) > 0 {
		if len(s[0].Hi) == 0 || len(o[0].Hi) > 0 && bytes.Compare(o[0].Hi, s[0].Hi) < 0 {
			s, o = o, s
		}
		if s[0].Overlaps(o[0]) {
			both = append(both, Span{Lo: slices.MaxFunc([][]byte{s[0].Lo, o[0].Lo}, bytes.Compare), Hi: s[0].Hi})
		}
		s = s[1:]
	}
	return both
}
