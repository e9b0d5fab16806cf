package index

import (
	"encoding/binary"
	"fmt"
	"math"
	"slices"

	"github.com/zeebo/xxh3"

	"tidewater/internal/model/record"
)

// A Facet is a side of a record on which one of a filter's conditions depends. Whoever has noted what some records
// have of it can rule them all out without reading them again. It has either values or bounds.
type Facet struct {
	// Name is the same for all facets that read a record alike, whatever their conditions.
	Name string
	// Fields, unless it is nil, lists all that it reads of a record.
	Fields []record.Name

	Values  func(s record.State, f func(value []byte))
	MayHold func(value []byte) bool // is true of some value of each matching record

	Bounds func(s record.State) (lo, hi float64, ok bool)
	Lo, Hi float64 // overlap the bounds of each matching record, ends included
}

// Overlaps reports whether a record may match if its bounds lie within these.
func (f *Facet) Overlaps(lo, hi float64) bool { return hi >= f.Lo && lo <= f.Hi }

// NamesFacet names the facet whose values are those of EachName.
const NamesFacet = "names"

// Facets lists those of the conditions that no index serves. Each list is for one goroutine.
func (m *Matcher) Facets() (facets []Facet) {
	for _, c := range m.memberships {
		facets = append(facets, c.facet())
	}
	for i := range m.conditions {
		if !m.conditions[i].ofID {
			facets = append(facets, m.conditions[i].facet())
		}
	}
	for _, d := range m.derived {
		facets = append(facets, d.facet)
	}
	if m.minDepth != nil || m.maxDepth != nil {
		facets = append(facets, depthFacet(m.minDepth, m.maxDepth))
	}
	if len(m.taxa) > 0 {
		facets = append(facets, Facet{Name: NamesFacet, Fields: taxonFields, Values: EachName, MayHold: m.mayBeInTaxa})
	}
	return facets
}

// OnlyFields returns the fields of a matcher that reads nothing else of a record, not even its id. Otherwise it returns nil.
func (m *Matcher) OnlyFields() (fields []record.Name) {
	if m.scoped || len(m.taxa) > 0 || slices.ContainsFunc(m.conditions, func(c condition) bool { return c.ofID }) {
		return nil
	}
	for _, f := range m.Facets() {
		if f.Fields == nil {
			return nil
		}
		fields = append(fields, f.Fields...)
	}
	return slices.CompactFunc(sortedNames(fields), func(a, b record.Name) bool { return a.Compare(b) == 0 })
}

// facet has short hashes for values, as a segment may have thousands of events with long ids. For a series they are of
// the ids without their digits.
func (c membership) facet() Facet {
	kind, hash := c.kind, func(name []byte) uint32 { return uint32(xxh3.Hash(name)) }
	if len(c.series) > 0 {
		var form []byte
		kind, hash = "series", func(name []byte) uint32 {
			form = appendWithoutDigits(form[:0], name)
			return uint32(xxh3.Hash(form))
		}
	}
	wanted, scratch := make(map[uint32]bool, len(c.wanted)), make([]byte, 0, 4)
	for name := range c.wanted {
		wanted[hash([]byte(name))] = true
	}
	for form := range c.series {
		wanted[hash([]byte(form))] = true
	}
	return Facet{
		Name: kind, Fields: c.fields,
		Values: func(s record.State, f func([]byte)) {
			c.eachNormal(s, func(name []byte) { f(binary.BigEndian.AppendUint32(scratch, hash(name))) })
		},
		MayHold: func(hash []byte) bool { return wanted[binary.BigEndian.Uint32(hash)] },
	}
}

func (c *condition) facet() Facet {
	fields := sortedNames(c.forms)
	if c.listed || c.IsMeasured() {
		fields = nil // a list may have any name
	}
	return Facet{
		Name: fmt.Sprintf("field %q", c.forms), Fields: fields,
		Values: func(s record.State, f func([]byte)) {
			if value := c.Own(s); !value.IsNull() {
				f(textOf(value))
			} else if c.listed {
				c.eachListed(s, f)
			} else if c.IsMeasured() {
				c.Each(s, func(r Reading) { f(textOf(r.Value)) })
			}
		},
		MayHold: func(text []byte) bool { return c.holdsOf(text, true) || c.holdsOf(text, false) },
	}
}

// UnnamedFacet returns the facet of OnlyUnnamed.
func UnnamedFacet() Facet {
	d, _ := parseDerived(OnlyUnnamed)
	return d.facet
}

// testFacet has a value for the records that pass a test.
func testFacet(name string, holds func(record.State) bool) Facet {
	return Facet{Name: name, MayHold: func([]byte) bool { return true }, Values: func(s record.State, f func([]byte)) {
		if holds(s) {
			f(nil)
		}
	}}
}

func periodFacet(from, to *instant) Facet {
	f := Facet{Name: "period", Lo: math.Inf(-1), Hi: math.Inf(1)}
	f.Bounds = func(s record.State) (float64, float64, bool) {
		var scratch textBuffer
		_, _, _, date := s.Indexed()
		if p, dated := readPeriod(date, &scratch); dated {
			return float64(p.start.second), float64(p.end.second), true
		}
		return math.Inf(-1), math.Inf(1), true
	}
	if from != nil {
		f.Lo = float64(from.second)
	}
	if to != nil {
		f.Hi = float64(to.second)
	}
	return f
}
