package record

import (
	"encoding/binary"
	"slices"

	"tidewater/internal/base/wire"
)

// A Share is a source and its fields. A state is the union of its shares, and the merge rule treats
// each share on its own: so a record that is too large to hold in memory can be worked on a share at a time.
type Share struct {
	Source
	Fields []byte // a list, as in an Edit
}

// DotKeySize is the length of what Dot.AppendKey appends. A share's key is at least as long.
const DotKeySize = 8 + len(Writer{}) + 8

const (
	lastTwin      = 1<<twinBits - 1
	storedKeySize = 2*DotKeySize + 4
)

// AppendKey appends bytes that name the dot, and that sort the greatest first.
func (d Dot) AppendKey(dst []byte) []byte {
	dst = binary.BigEndian.AppendUint64(dst, ^uint64(d.Time)^1<<63)
	for _, b := range d.Writer {
		dst = append(dst, ^b)
	}
	return binary.BigEndian.AppendUint64(dst, ^(d.Seq<<twinBits | uint64(d.Twin)))
}

// DotOfKey reads what Dot.AppendKey wrote at the start of key.
func DotOfKey(key []byte) Dot {
	number := ^binary.BigEndian.Uint64(key[DotKeySize-8:])
	d := Dot{Time: int64(^binary.BigEndian.Uint64(key) ^ 1<<63), Seq: number >> twinBits, Twin: uint32(number & lastTwin)}
	for i := range d.Writer {
		d.Writer[i] = ^key[8+i]
	}
	return d
}

// AppendKey appends bytes that name the source, and that sort the last source first.
func (s Source) AppendKey(dst []byte) []byte {
	if !s.storesOrigin() {
		return s.Dot.AppendKey(dst)
	}
	s.Origin.Twin = lastTwin
	return binary.BigEndian.AppendUint32(s.Dot.AppendKey(s.Origin.AppendKey(dst)), ^s.Part)
}

// SourceOfKey returns the dot, origin and part of the source with this key.
func SourceOfKey(key []byte) (s Source, ok bool) {
	if len(key) != DotKeySize && len(key) != storedKeySize {
		return s, false
	}
	first := DotOfKey(key)
	if s.Dot, s.Origin = first, first.untwinned(); len(key) == DotKeySize {
		return s, true
	}
	s.Dot, s.Part = DotOfKey(key[DotKeySize:]), ^binary.BigEndian.Uint32(key[2*DotKeySize:])
	return s, first.Twin == lastTwin && s.storesOrigin()
}

// AppendValue appends the rest of the share, which is at least one byte.
func (s Share) AppendValue(dst []byte) []byte {
	s.tidy(len(s.Fields) > 0)
	return append(s.appendMark(dst, nil), s.Fields...)
}

// ReadShare reads what AppendKey and AppendValue wrote. It aliases value, and checks only the framing.
func ReadShare(key, value []byte) (Share, error) {
	src, ok := SourceOfKey(key)
	r := wire.NewReader(value)
	ok = src.readMark(&r, nil) == src.storesOrigin() && ok
	s := Share{src, r.Rest()}
	if !ok || r.Err() != nil || len(s.Hiders) > 0 && len(s.Fields) == 0 && s.Stamp == 0 {
		return Share{}, errMalformedState()
	}
	return s, nil
}

// Validate checks that the share is part of what a valid edit writes.
func (s Share) Validate() error {
	if s.Empty() || (Edit{Op: Patch, ID: []byte("-"), Fields: s.Fields}).validateFields() != nil {
		return errMalformedState()
	}
	return nil
}

// Holds reports whether the share has a field, a stamp or a mark.
func (s Share) Holds() bool { return len(s.Fields) > 0 || s.Stamp != 0 || s.Mark.Stands() }

// Empty reports whether a state leaves the share out: later commits have removed all of it, and it is no copy's.
func (s Share) Empty() bool { return !s.tidy(len(s.Fields) > 0) }

// Clone returns a copy that shares no memory with s.
func (s Share) Clone() Share {
	s.Fields, s.Hiders, s.Answered, s.Lost = slices.Clone(s.Fields), slices.Clone(s.Hiders), slices.Clone(s.Answered), slices.Clone(s.Lost)
	return s
}

// Only returns s with just some of its fields.
func (s Share) Only(keep func(Name) bool) Share {
	return s.leaving(appendIf(nil, s.Fields, func(name Name, _ Text) bool { return keep(name) }))
}

// Common is Merge for a share that both roots hold: what neither has removed.
func (s Share) Common(o Share) Share {
	both := Share{Source: s.common(&o.Source)}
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

// Shares takes a state apart, in the order of its sources. It fails with ErrCrowded for a summary.
func (s State) Shares() ([]Share, error) {
	var space tableSpace
	t, ok := decodeTable(space.table(), s)
	if !ok {
		return nil, s.whyUndecoded()
	}
	return t.shares(), nil
}

func (t table) shares() []Share {
	shares := make([]Share, len(t.sources))
	for i := range t.sources {
		shares[i].Source = t.sources[i].Source
	}
	sizes := append(make([]int, 0, fewDots), make([]int, len(shares))...)
	for _, c := range t.cells {
		sizes[c.source] += len(c.name) + binary.MaxVarintLen32 + len(c.value.Bytes)
	}
	for _, c := range t.cells {
		fields := &shares[c.source].Fields
		if *fields == nil {
			*fields = make([]byte, 0, sizes[c.source])
		}
		*fields = AppendField(*fields, c.name, c.value)
	}
	return shares
}

// union appends to dst[:0] the whole state of shares, which ascend.
func union(dst []byte, shares []Share) State {
	var space tableSpace
	return tableOf(space.table(), shares).encode(dst)
}

// tableOf fills the empty table t from shares, which ascend.
func tableOf(t table, shares []Share) table {
	for _, s := range shares {
		for it := Iterate(s.Fields); it.Next(); {
			t.cells = append(t.cells, cell{name: it.Name, value: it.Value, source: len(t.sources)})
		}
		t.sources = append(t.sources, source{Source: s.Source})
	}
	slices.SortFunc(t.cells, func(a, b cell) int { return a.compare(&b) })
	return t
}
