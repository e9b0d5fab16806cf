package rowpack

import (
	"bytes"
	"math/bits"

	"tidewater/internal/base/wire"
)

// A Splice is a stretch of N bytes that a new node has At one offset, and an old one From another.
type Splice struct{ At, From, N int }

const (
	// minSplice is the length from which a splice saves more than it takes to describe, and to follow.
	minSplice = 8
	// longValue is the length from which a value may have several changes, with much in common between them.
	longValue = 192
	// These are more than a node has, and bound the work for what only looks like one.
	maxMatchedKey, maxMatchedRows = 2 << 10, 300
)

// A Matcher finds what two versions of a node have in common, without a search. It pairs their rows by key, and compares
// a changed row with its old self, or a new one with its neighbour, field by field. The zero value is ready.
type Matcher struct {
	// Splices are in the order of the new node, and don't overlap there.
	Splices []Splice
	// Covered counts their bytes, and Unexplored those that a search might cover too, as in long values.
	Covered, Unexplored int

	old, new matchedRows
	open     Splice // may yet grow
}

// matchedRows is a node, read as far as one row.
type matchedRows struct {
	data                []byte
	start, valueAt, end int
	keyLen              int
	keys                [maxMatchedKey + stride]byte
}

// next reports false at the end, and at what is not a row. The row in hand then stays.
func (r *matchedRows) next() bool { return r.advance(len(r.data), r.end+1) }

// advance reads the rows that end by limit, until it reaches goal. It reports whether there was any.
func (r *matchedRows) advance(limit, goal int) bool {
	data, began := r.data, r.end
	for at := began; at < goal && at+2 < len(data); at = r.end {
		row := parsedRow{shared: int(data[at]), suffixAt: at + 2, lengthAt: at + 2 + int(data[at+1])}
		if i := row.lengthAt; data[at]|data[at+1] < 0x80 && i+1 < len(data) && data[i] >= 0x80 && data[i+1] < 0x80 { // as a record's is
			row.valueAt, row.end = i+2, i+2+int(data[i]&0x7f)+int(data[i+1])<<7
		} else {
			row = parseRow(data, at)
		}
		n := row.lengthAt - row.suffixAt
		if row.end > limit || row.shared > r.keyLen || row.shared+n > maxMatchedKey {
			break
		} else if row.lengthAt+stride <= len(data) {
			move(r.keys[:], row.shared, data, row.suffixAt, n)
		} else {
			copy(r.keys[row.shared:], data[row.suffixAt:row.lengthAt])
		}
		r.start, r.valueAt, r.end, r.keyLen = at, row.valueAt, row.end, row.shared+n
	}
	return r.end > began
}

func (r *matchedRows) key() []byte { return r.keys[:r.keyLen] }

// aboveLeaves guesses whether data is a node that has a level before its rows. A level is never zero, and a first row shares nothing.
func aboveLeaves(data []byte) bool {
	return len(data) > 3 && data[1] != 0 && data[2] == 0 && data[3] != 0
}

// Match reports false unless both are nodes. It stops early once more than limit bytes of the new one are left uncovered.
func (m *Matcher) Match(old, new []byte, limit int) bool {
	defer func() { m.old.data, m.new.data = nil, nil }()
	if len(old) < 8 || len(new) < 8 || old[0] != new[0] || old[1] != new[1] {
		return false
	}
	header := 1
	if aboveLeaves(old) {
		header++
	}
	o, n := &m.old, &m.new
	o.data, o.end, o.keyLen, n.data, n.end, n.keyLen = old, header, 0, new, header, 0
	m.Splices, m.Covered, m.Unexplored, m.open = m.Splices[:0], 0, 0, Splice{N: header}
	if !o.next() {
		return false
	}
	before, more := o.place(), true
	for changed := 0; changed < maxMatchedRows && n.next(); changed++ {
		order := -1
		for more {
			if order = bytes.Compare(o.key(), n.key()); order >= 0 {
				break
			}
			before = o.place()
			more = o.next()
		}
		if order == 0 || order > 0 && m.distance(o.place()) < m.distance(before) {
			m.row(o.place())
		} else {
			m.row(before)
		}
		if order == 0 {
			m.skipEqual()
			before = o.place()
			more = o.next()
		}
		if n.end-m.Covered-m.open.N-m.Unexplored > limit {
			m.close()
			return true
		}
	}
	m.close()
	return n.end == len(new)
}

// skipEqual passes over the rows that are the same in both nodes, after two with the same key.
func (m *Matcher) skipEqual() {
	o, n := &m.old, &m.new
	at, shift := n.end, o.end-n.end
	if end := at + commonPrefix(o.data[o.end:], n.data[at:]); end == len(n.data) { // no later key is needed
		m.add(at, at+shift, end-at)
		n.end = end
	} else if n.advance(end, end) {
		m.add(at, at+shift, n.end-at)
		o.start, o.valueAt, o.end, o.keyLen = n.start+shift, n.valueAt+shift, n.end+shift, copy(o.keys[:], n.key())
	}
}

// commonPrefix is wire.CommonPrefix for long stretches.
func commonPrefix(a, b []byte) int {
	if n := min(len(a), len(b)); vector && n+stride <= min(cap(a), cap(b)) {
		return min(n, commonPrefixVector(&a[:1][0], &b[:1][0], n))
	} else if n -= stride; vector && n > 0 {
		n = min(n, commonPrefixVector(&a[0], &b[0], n))
		return n + wire.CommonPrefix(a[n:], b[n:])
	}
	return wire.CommonPrefix(a, b)
}

func (r *matchedRows) place() cell { return cell{uint32(r.start), uint32(r.valueAt), uint32(r.end)} }

// distance guesses how unlike the new row an old one is. A value starts with the commit that wrote it.
func (m *Matcher) distance(model cell) int {
	return -wire.CommonPrefix(m.old.data[model.valueAt:model.end], m.new.data[m.new.valueAt:m.new.end])
}

// add notes a splice that starts no earlier than the last one ends.
func (m *Matcher) add(at, from, n int) {
	if s := &m.open; at == s.At+s.N && from == s.From+s.N {
		s.N += n
		return
	}
	m.close()
	m.open = Splice{at, from, n}
}

func (m *Matcher) close() {
	if m.open.N >= minSplice {
		m.Splices, m.Covered = append(m.Splices, m.open), m.Covered+m.open.N
	}
}

// row covers the new row in hand from an old one.
func (m *Matcher) row(model cell) {
	old, new := m.old.data[:model.end], m.new.data[:m.new.end]
	from, at := int(model.valueAt), m.new.valueAt
	back := m.part(old[:from], new[:at], int(model.start), m.new.start, true)
	oldEnd, end := headEnd(old, from), headEnd(new, at)
	if m.add(at-back, from-back, back); string(old[from:oldEnd]) == string(new[at:end]) {
		back = end - at
	} else {
		back = m.part(old[:oldEnd], new[:end], from, at, false)
	}
	m.fields(old, new, oldEnd, end, back)
}

// part covers the key or head in new[at:] from that in old[from:], but for their common end, whose length it returns.
// Keys mostly agree at the same distance from their ends, and a head mostly has the one before it a few bytes in.
func (m *Matcher) part(old, new []byte, from, at int, isKey bool) (back int) {
	front := wire.CommonPrefix(old[from:], new[at:])
	m.add(at, from, front)
	from, at = from+front, at+front
	back = commonSuffix(old, new, min(len(new)-at, len(old)-from))
	old, new = old[:len(old)-back], new[:len(new)-back]
	if n := min(len(new)-at, len(old)-from); n < minSplice+2 {
		return back
	} else if isKey {
		skip, same := longestAligned(old[len(old)-n:], new[len(new)-n:])
		m.add(len(new)-n+skip, len(old)-n+skip, same)
	} else if skip := bytes.Index(new[at:min(at+stride, len(new))], old[from+2:][:minSplice]); skip >= 0 {
		more := commonSuffix(old[:from+2], new[:at+skip], skip)
		m.add(at+skip-more, from+2-more, more+wire.CommonPrefix(old[from+2:], new[at+skip:]))
	}
	if left := len(new) - m.open.At - m.open.N; left >= longValue {
		m.Unexplored += left
	}
	return back
}

// fields covers the list in new[at:] from that in old[from:]. So many bytes back from those agree too.
func (m *Matcher) fields(old, new []byte, from, at, back int) {
	for {
		same := commonPrefix(old[from:], new[at:])
		m.add(at-back, from-back, back+same)
		differs, shift, end := at+same, from-at, at
		if differs == len(new) {
			return
		}
		for end <= differs {
			if at = end; at+1 < len(new) && new[at]|new[at+1] < 0x80 {
				end = min(at+2+int(new[at+1]>>1), len(new))
			} else {
				end = fieldEnd(new, at)
			}
		}
		switch from, back = at+shift, 0; {
		case from == len(old) || old[from] > new[at]:
			at = end
		case old[from] < new[at]:
			from = fieldEnd(old, from)
		default:
			oldEnd := fieldEnd(old, from)
			if differs == at+1 && min(end-at, oldEnd-from) >= 2+minSplice { // values of two lengths may start alike
				same = commonPrefix(old[from+2:oldEnd], new[at+2:end])
				m.add(at+2, from+2, same)
				differs += 1 + same
			}
			back = commonSuffix(old[:oldEnd], new[:end], end-differs)
			if left := end - back - differs; left >= longValue || new[at] == spelledName && differs < nameEnd(new, at) {
				m.Unexplored += left
			}
			from, at = oldEnd, end
		}
	}
}

// headEnd returns the end of the head at b[at], or of b.
func headEnd(b []byte, at int) int {
	length, valueAt := uvarint(b, at)
	return min(valueAt+int(length>>flagBits(0)), len(b))
}

// fieldEnd returns the end of the field at b[at], or of b.
func fieldEnd(b []byte, at int) int {
	if at+1 < len(b) && b[at] != spelledName && b[at+1] < 0x80 {
		return min(at+2+int(b[at+1]>>1), len(b))
	}
	length, valueAt := uvarint(b, nameEnd(b, at))
	return min(valueAt+int(length>>1), len(b))
}

// commonSuffix returns how many bytes, up to most, end both a and b. It may miss those among the first eight of either.
func commonSuffix(a, b []byte, most int) (n int) {
	for n < most && n+8 <= min(len(a), len(b)) {
		x := word(a, len(a)-n-8) ^ word(b, len(b)-n-8)
		if n += bits.LeadingZeros64(x) / 8; x != 0 {
			break
		}
	}
	return min(n, most)
}
