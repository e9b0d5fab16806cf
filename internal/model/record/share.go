package record

import (
	"encoding/binary"
	"slices"
)

// A Share is what one commit still holds of one record. A state is the union of
// its shares, and the merge rule treats each share on its own: so a record
// that is too large to hold in memory can be worked on a share at a time.
type Share struct {
	Dot    Dot
	mark   mark
	Fields []byte // a list, as in an Edit
}

// NewShare returns all that the commit dot wrote with e. It aliases e.
func NewShare(dot Dot, e Edit) Share {
	if e.Op == Delete {
		return Share{Dot: dot, mark: markDeleted}
	}
	return Share{Dot: dot, mark: markLive, Fields: e.Fields}
}

// ShareKeySize is the length of what AppendKey appends.
const ShareKeySize = 8 + len(Writer{}) + 8

// AppendKey appends bytes that name the share, and that sort the greatest dot first.
func (s Share) AppendKey(dst []byte) []byte {
	dst = binary.BigEndian.AppendUint64(dst, ^uint64(s.Dot.Time)^1<<63)
	for _, b := range s.Dot.Writer {
		dst = append(dst, ^b)
	}
	return binary.BigEndian.AppendUint64(dst, ^(s.Dot.Seq<<twinBits | uint64(s.Dot.Twin)))
}

// AppendValue appends the rest of the share, which is at least one byte.
func (s Share) AppendValue(dst []byte) []byte { return append(append(dst, byte(s.mark)), s.Fields...) }

// ReadShare reads what AppendKey and AppendValue wrote. It aliases value, and checks only the framing.
func ReadShare(key, value []byte) (s Share, err error) {
	if len(key) != ShareKeySize || len(value) == 0 || !mark(value[0]).valid() {
		return s, errMalformedState()
	}
	return Share{Dot: ShareDot(key), mark: mark(value[0]), Fields: value[1:]}, nil
}

// ShareDot reads what AppendKey wrote.
func ShareDot(key []byte) Dot {
	number := ^binary.BigEndian.Uint64(key[ShareKeySize-8:])
	d := Dot{Time: int64(^binary.BigEndian.Uint64(key) ^ 1<<63), Seq: number >> twinBits, Twin: uint32(number & (1<<twinBits - 1))}
	for i := range d.Writer {
		d.Writer[i] = ^key[8+i]
	}
	return d
}

// Validate checks that the share is part of what a valid edit writes.
func (s Share) Validate() error {
	if s.Empty() || (Edit{Op: Patch, ID: []byte("-"), Fields: s.Fields}).Validate() != nil {
		return errMalformedState()
	}
	return nil
}

// Empty reports whether later commits have replaced all of the share.
func (s Share) Empty() bool { return !s.mark.stands() && len(s.Fields) == 0 }

// Deletes returns the share's value for DeletedField, if it still has one.
func (s Share) Deletes() (deletes, ok bool) { return s.mark == markDeleted, s.mark.stands() }

// Displaced reports whether an Import keeps the share's values from being shown.
func (s Share) Displaced() bool { return s.mark == markDisplaced }

// Displace returns s once another member's Import has come after it.
func (s Share) Displace() Share { return Share{s.Dot, s.mark.displaced(), s.Fields} }

// Trim returns what is left of s once an edit has come after it, which takes
// its mark, and the given fields are replaced. The fields are appended to dst[:0].
func (s Share) Trim(dst []byte, replaced func(Name) bool) Share {
	dst = dst[:0]
	for it := Iterate(s.Fields); it.Next(); {
		if !replaced(it.Name) {
			dst = AppendField(dst, it.Name, it.Value)
		}
	}
	return Share{s.Dot, s.mark.replaced(), dst}
}

// Common is Merge for a share that both roots hold: what neither has replaced.
func (s Share) Common(o Share) Share {
	both := Share{Dot: s.Dot, mark: s.mark.common(o.mark)}
	theirs := Iterate(o.Fields)
	theirs.Next()
	for ours := Iterate(s.Fields); ours.Next(); {
		for theirs.Name != nil && theirs.Name.Compare(ours.Name) < 0 {
			theirs.Next()
		}
		if theirs.Name != nil && theirs.Name.Compare(ours.Name) == 0 {
			both.Fields = AppendField(both.Fields, ours.Name, greater(ours.Value, theirs.Value))
		}
	}
	return both
}

// Shares takes a state apart. It fails with ErrCrowded for a summary.
func (s State) Shares() ([]Share, error) {
	t, ok := decodeTable(table{}, s)
	if !ok {
		return nil, s.whyUndecoded()
	}
	shares := make([]Share, len(t.sources))
	for i, src := range t.sources {
		shares[i] = Share{Dot: src.dot, mark: src.mark}
	}
	for _, c := range t.cells {
		shares[c.source].Fields = AppendField(shares[c.source].Fields, c.name, c.value)
	}
	return shares, nil
}

// union returns the whole state of shares, which descend by dot.
func union(shares []Share) State {
	var t table
	for _, s := range slices.Backward(shares) {
		for it := Iterate(s.Fields); it.Next(); {
			t.cells = append(t.cells, cell{it.Name, it.Value, len(t.sources)})
		}
		t.sources = append(t.sources, source{s.Dot, s.mark})
	}
	slices.SortFunc(t.cells, func(a, b cell) int { return a.compare(&b) })
	return t.encode(nil)
}
