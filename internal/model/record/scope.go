package record

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"slices"

	"tidewater/internal/base/wire"
)

// A Scope says which of the sources that its commit covers a patch, a delete or a restore acts on. A parent root may hold
// more than its author could read. The zero Scope has them all.
type Scope struct {
	// Origins, if there are any, are those of the only such sources. They ascend.
	Origins []Dot
	// Writers widen the Origins of a patch or a delete by all of theirs. They ascend, and are at most MaxReplaced.
	Writers []Writer
	// Hides has a delete with Origins displace those sources for good, so that they don't show if the record lives on.
	Hides bool
	// Undoes has a delete or a restore leave those sources undone.
	Undoes bool
	// Spared are values that a patch leaves alone, although it acts on their sources. They ascend.
	Spared []Spare
	// Rows are those that the author of a patch or a restore was shown. They don't narrow the scope.
	Rows Rows
}

// A Spare is one origin's value of a field, or its omission of that.
type Spare struct {
	Origin Dot
	Name   Name
}

func (s Spare) compare(o Spare) int {
	return cmp.Or(s.Origin.Compare(o.Origin), bytes.Compare(s.Name, o.Name))
}

// maxScopeBytes has room for some 9,000 spared values.
const maxScopeBytes = 256 << 10

// Sparing returns the scope with more spared values.
func (s Scope) Sparing(more ...Spare) Scope {
	all := slices.SortedFunc(slices.Values(slices.Concat(s.Spared, more)), Spare.compare)
	s.Spared = slices.CompactFunc(all, func(a, b Spare) bool { return a.compare(b) == 0 })
	return s
}

// Spares reports whether an origin's value of a field is among the spared.
func (s Scope) Spares(origin Dot, name Name) bool {
	_, found := slices.BinarySearchFunc(s.Spared, Spare{origin, name}, Spare.compare)
	return found
}

// Fits reports whether an edit can have the scope.
func (s Scope) Fits() bool { return len(s.bytes()) <= maxScopeBytes }

// MaxScope is the most origins in a scope.
const MaxScope = 1024

// ScopeOf returns the scope of some origins, or of the latest MaxScope. That of none has no commit's values.
func ScopeOf(origins ...Dot) Scope {
	if len(origins) == 0 {
		return Scope{Origins: []Dot{{}}}
	}
	origins = slices.Compact(slices.SortedFunc(slices.Values(origins), Dot.Compare))
	return Scope{Origins: origins[max(len(origins)-MaxScope, 0):]}
}

// Has reports whether the sources with an origin are in the scope.
func (s Scope) Has(origin Dot) bool {
	_, found := slices.BinarySearchFunc(s.Origins, origin, Dot.Compare)
	return found || len(s.Origins) == 0 || slices.Contains(s.Writers, origin.Writer)
}

// Flags in a scope's first byte.
const (
	scopeUndoes = 1 << iota
	scopeSpares
	scopeHides
	scopeWriters
	scopeRowsShift = iota // the number of rows is above them
)

// bytes returns nothing for the zero Scope.
func (s Scope) bytes() []byte {
	b := []byte{bitIf(s.Undoes, scopeUndoes) | bitIf(len(s.Spared) > 0, scopeSpares) |
		bitIf(s.Hides, scopeHides) | bitIf(len(s.Writers) > 0, scopeWriters) | byte(len(s.Rows.List())<<scopeRowsShift)}
	if b[0] == 0 && len(s.Origins) == 0 {
		return nil
	} else if b = s.Rows.append(b); len(s.Spared) > 0 {
		b = binary.AppendUvarint(b, uint64(len(s.Spared)))
	}
	for _, spare := range s.Spared {
		b = wire.AppendBytes(spare.Origin.append(b), []byte(spare.Name))
	}
	if len(s.Writers) > 0 {
		b = append(b, byte(len(s.Writers)))
	}
	for _, w := range s.Writers {
		b = append(b, w[:]...)
	}
	for _, origin := range s.Origins {
		b = origin.append(b)
	}
	return b
}

// readScope reads what bytes returned. Other bytes give a scope that doesn't have them.
func readScope(b []byte) (s Scope) {
	r := wire.NewReader(b)
	flags := r.Byte()
	s.Rows = readRows(&r, int(flags>>scopeRowsShift))
	if s.Undoes = flags&scopeUndoes != 0; flags&scopeSpares != 0 {
		var spared []Spare
		for n := min(r.Uvarint(), maxScopeBytes); n > 0 && r.Err() == nil; n-- {
			spared = append(spared, Spare{readDot(&r).untwinned(), r.Bytes()})
		}
		s = s.Sparing(spared...)
	}
	if s.Hides = flags&scopeHides != 0; flags&scopeWriters != 0 {
		s.Writers = make([]Writer, min(r.Byte(), MaxReplaced))
		for i := range s.Writers {
			r.Fill(s.Writers[i][:])
		}
	}
	for r.Len() > 0 && r.Err() == nil && len(s.Origins) < MaxScope {
		s.Origins = append(s.Origins, readDot(&r).untwinned())
	}
	if len(s.Origins) > 1 {
		s.Origins = ScopeOf(s.Origins...).Origins
	}
	return s
}

// cutScope returns the fields and the scope of a patch or a delete.
func cutScope(list []byte) ([]byte, Scope) {
	plain, text := cutReserved(list)
	if rows, ok := readOneRow(text); ok {
		return plain, Scope{Rows: rows}
	}
	return plain, readScope(decodeData(text))
}

// readOneRow reads, without allocating, the scope that nearly every patch has: the name of one row, as Within writes it.
func readOneRow(text Text) (_ Rows, ok bool) {
	var b [1 + rowNameSize]byte
	if !text.Quoted || len(text.Bytes) != dataEncoding.EncodedLen(len(b)) {
		return Rows{}, false
	}
	n, err := strictData.Decode(b[:], text.Bytes)
	rows := Rows{RowName(b[1])<<16 | RowName(b[2])<<8 | RowName(b[3])}
	return rows, err == nil && n == len(b) && b[0] == 1<<scopeRowsShift && rows.Any()
}

// Within returns a patch or a delete with the given scope in place of its own.
func (e Edit) Within(s Scope) Edit {
	if s.Undoes = s.Undoes && e.Op == Delete; e.Op != Patch {
		s.Spared, s.Rows = nil, Rows{}
	}
	if s.Hides = s.Hides && e.Op == Delete; len(s.Origins) == 0 {
		s.Hides, s.Writers = false, nil
	}
	s.Writers = slices.Compact(slices.SortedFunc(slices.Values(s.Writers), func(a, b Writer) int { return bytes.Compare(a[:], b[:]) }))
	e.Fields = withData(e.Plain(), s.bytes())
	return e
}

// IsLine reports whether a put, patch or delete says no more than its line does, but for the rows that it names.
func (e Edit) IsLine() bool {
	s := e.Scope()
	s.Rows = Rows{}
	return e.Op <= Delete && s.bytes() == nil
}

// Scope returns the edit's scope.
func (e Edit) Scope() Scope { return EffectOf(Commit{}, e).Scope }

// hasValidScope reports whether the reserved field of a patch or a delete, if it has one, is as Within writes it.
func (e Edit) hasValidScope() bool {
	plain, text := cutReserved(e.Fields)
	_, isOneRow := readOneRow(text)
	return len(plain) == len(e.Fields) || isOneRow && e.Op == Patch || e.Scope().Fits() && bytes.Equal(e.Within(e.Scope()).Fields, e.Fields)
}
