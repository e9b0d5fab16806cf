package index

import (
	"bytes"
	"slices"
	"unicode/utf8"

	"tidewater/internal/model/spelling"
	"tidewater/internal/store/prolly"
)

// A scope is a filter as far as keys can show it. A nil field allows anything,
// missing included.
type scope struct {
	names        [][]byte         // as appendName leaves them; sorted and distinct
	alikes       *spelling.Alikes // of those, unless only their own bytes are allowed
	region       region
	window       *window
	idFrom, idTo []byte
}

func (s *scope) hasID(id []byte) bool {
	return bytes.Compare(id, s.idFrom) >= 0 && (s.idTo == nil || bytes.Compare(id, s.idTo) < 0)
}

func (s *scope) narrowToID(id string) {
	s.idFrom = []byte(max(string(s.idFrom), id))
	if end := id + "\x00"; s.idTo == nil || end < string(s.idTo) {
		s.idTo = []byte(end)
	}
}

// next returns the least number at or after n that the scope allows on an axis.
func (s *scope) next(a axis, n uint64) (uint64, bool) {
	switch {
	case a == where && s.region != nil:
		return s.region.next(n)
	case a == when && s.window != nil:
		return s.window.next(n)
	}
	return n, true
}

// A selector is a skip-scan of one range. To tell whether a span could hold a
// wanted key, it works out the least key in scope at or after the span's start,
// part by part, and sees whether that comes before the span's end.
type selector struct {
	layout *layout // nil selects nothing
	scope  *scope
}

// Overlaps implements prolly.Selector.
func (s *selector) Overlaps(lo, hi []byte) bool {
	if s.layout == nil || s.layout.prefix == Documents && TaxaSpan.Covers(prolly.Span{Lo: lo, Hi: hi}) {
		return false
	}
	prefix := byte(s.layout.prefix)
	if len(lo) > 0 && lo[0] > prefix || hi != nil && (len(hi) == 0 || hi[0] < prefix) {
		return false
	}
	// From here on, a nil bound is one that lies outside the range.
	lo, hi = afterPrefix(lo, prefix), afterPrefix(hi, prefix)
	switch {
	case !s.layout.named:
		found, below := s.underName(nil, lo, hi)
		return found && below
	case s.scope.names == nil:
		return s.overlapsAnyName(lo, hi)
	}
	return s.overlapsNames(lo, hi) || s.scope.alikes != nil &&
		s.overlapsAlikes(make([]byte, 0, maxName+utf8.UTFMax), make(spelling.Start, 0, maxName), lo, hi)
}

func afterPrefix(key []byte, prefix byte) []byte {
	if len(key) == 0 || key[0] != prefix {
		return nil
	}
	return key[1:]
}

func (s *selector) overlapsNames(lo, hi []byte) bool {
	name, rest := cutName(lo)
	i, same := slices.BinarySearchFunc(s.scope.names, name, bytes.Compare)
	if same {
		if found, below := s.underName(name, rest, hi); found {
			return below
		}
		i++
	}
	if i == len(s.scope.names) {
		return false
	}
	found, below := s.underName(s.scope.names[i], nil, hi)
	return found && below
}

// overlapsAlikes is overlapsNames for those of the scope's alikes that begin with a stem. It goes on only with the stems
// that lo or hi begins with, as any other has all its keys inside the span, or none.
func (s *selector) overlapsAlikes(stem []byte, start spelling.Start, lo, hi []byte) bool {
	if len(stem) > 0 && !bytes.HasPrefix(lo, stem) && !bytes.HasPrefix(hi, stem) {
		found, _ := s.underName(nil, nil, nil)
		return found
	}
	if len(stem) == maxName || s.scope.alikes.IsWhole(start) {
		name := append(stem, 0)
		if rest, inside := bytes.CutPrefix(lo, name); inside || bytes.Compare(lo, name) < 0 {
			if !inside {
				rest = nil
			}
			if found, below := s.underName(name, rest, hi); found || len(stem) == maxName {
				return found && below
			}
		}
	}
	for _, c := range s.scope.alikes.Characters {
		longer := append(stem, c.Bytes...)
		if longer = longer[:min(len(longer), maxName)]; len(longer) == len(stem) || hi != nil && bytes.Compare(longer, hi) >= 0 {
			break
		} else if bytes.Compare(longer, lo[:min(len(longer), len(lo))]) < 0 {
			continue
		}
		if next, goesOn := s.scope.alikes.After(start, c); goesOn && s.overlapsAlikes(longer, next, lo, hi) {
			return true
		}
	}
	return false
}

func (s *selector) overlapsAnyName(lo, hi []byte) bool {
	var scratch [maxName + 2]byte
	name, rest := cutName(lo)
	later := append(scratch[:0], name...)
	if last := len(name) - 1; last >= 0 && name[last] == 0 {
		if found, below := s.underName(name, rest, hi); found {
			return below
		}
		later[last] = 1
	}
	found, below := s.underName(append(later, 0), nil, hi)
	return found && below
}

// cutName splits b after its first zero byte, or at its end.
func cutName(b []byte) (name, rest []byte) {
	if i := bytes.IndexByte(b, 0); i >= 0 {
		return b[:i+1], b[i+1:]
	}
	return b, nil
}

// underName looks for the least key in scope that has the name and goes on with
// at least lo, and reports whether it is below hi, which includes a name.
func (s *selector) underName(name, lo, hi []byte) (found, below bool) {
	at, id, found := s.least(s.layout.parts, point{}, lo)
	if !found || hi == nil {
		return found, true
	}
	var scratch [16]byte
	for _, piece := range [...][]byte{name, s.layout.appendParts(scratch[:0], at), id} {
		if !bytes.HasPrefix(hi, piece) {
			return true, bytes.Compare(piece, hi) < 0
		}
		hi = hi[len(piece):]
	}
	return true, len(hi) > 0
}

// least chooses the least parts and id in scope whose bytes are at least lo. at
// has the bits of the earlier parts, and zeros below them.
func (s *selector) least(parts []part, at point, lo []byte) (point, []byte, bool) {
	if len(parts) == 0 {
		if bytes.Compare(lo, s.scope.idFrom) < 0 {
			lo = s.scope.idFrom
		}
		return at, lo, s.scope.hasID(lo)
	}
	p := parts[0]
	floor, rest := cutNumber(lo, p.width())
	n, ok := s.nextValue(p, at, floor)
	if ok && n == floor && len(rest) > 0 {
		if found, id, ok := s.least(parts[1:], at.with(p, n), rest); ok {
			return found, id, true
		}
		n, ok = s.nextValue(p, at, floor+1)
	}
	if !ok {
		return at, nil, false
	}
	return s.least(parts[1:], at.with(p, n), nil)
}

func (at point) with(p part, n uint64) point {
	at[p.axis] |= n << p.shift
	return at
}

// nextValue returns p's least value at or after n that the scope allows, given
// the earlier parts of its axis.
func (s *selector) nextValue(p part, at point, n uint64) (uint64, bool) {
	if n>>p.bits != 0 {
		return 0, false
	}
	next, ok := s.scope.next(p.axis, at.with(p, n)[p.axis])
	above := p.shift + p.bits
	return p.of(next), ok && next>>above == at[p.axis]>>above
}

// cutNumber reads a big-endian number from b, padded with zeros if b is short.
func cutNumber(b []byte, width int) (n uint64, rest []byte) {
	have := min(width, len(b))
	for _, c := range b[:have] {
		n = n<<8 | uint64(c)
	}
	return n << (8 * (width - have)), b[have:]
}
