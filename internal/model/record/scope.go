package record

import (
	"bytes"
	"slices"

	"tidewater/internal/base/wire"
)

// A Scope says which of the sources that its commit covers a patch, a delete or a restore acts on. A parent root may hold
// more than its author could read. The zero Scope has them all.
type Scope struct {
	// Origins, if there are any, are those of the only such sources. They ascend.
	Origins []Dot
	// Undoes has a delete or a restore leave those sources undone.
	Undoes bool
}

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
	return found || len(s.Origins) == 0
}

// bytes returns nothing for the zero Scope.
func (s Scope) bytes() []byte {
	b := []byte{0}
	if s.Undoes {
		b[0] = 1
	} else if len(s.Origins) == 0 {
		return nil
	}
	for _, origin := range s.Origins {
		b = origin.append(b)
	}
	return b
}

// readScope reads what bytes returned. Other bytes give a scope that doesn't have them.
func readScope(b []byte) (s Scope) {
	r := wire.NewReader(b)
	for s.Undoes = r.Byte() == 1; r.Len() > 0 && r.Err() == nil && len(s.Origins) < MaxScope; {
		s.Origins = append(s.Origins, readDot(&r).untwinned())
	}
	if len(s.Origins) > 1 {
		s.Origins = ScopeOf(s.Origins...).Origins
	}
	return s
}

// Within returns a patch or a delete with the given scope in place of its own.
func (e Edit) Within(s Scope) Edit {
	s.Undoes = s.Undoes && e.Op == Delete
	e.Fields = withData(e.Plain(), s.bytes())
	return e
}

// Scope returns the edit's scope.
func (e Edit) Scope() Scope { return EffectOf(Commit{}, e).Scope }

// hasValidScope reports whether the reserved field of a patch or a delete, if it has one, is as Within writes it.
func (e Edit) hasValidScope() bool {
	return len(e.Plain()) == len(e.Fields) || bytes.Equal(e.Within(e.Scope()).Fields, e.Fields)
}
