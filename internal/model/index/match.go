package index

import (
	"bytes"

	"tidewater/internal/model/record"
	"tidewater/internal/model/spelling"
	"tidewater/internal/store/prolly"
)

// A Matcher is a compiled Filter. It is safe for concurrent use.
type Matcher struct {
	scope  scope
	scoped bool // see Filter.HasScope

	// The exact conditions. Each is nil or empty if it was not given.
	species            map[string]bool
	box                *box
	shape              *shape
	from, to           *instant
	minDepth, maxDepth *decimal
	conditions         []condition
	derived            []*derived
	memberships        []membership
	taxa               []taxon
	sure               []sureness // of each of those
	unsettled          []Unsettled
	statedOnly         bool             // no classification adds to them
	taxaByWord         map[string][]int // their places, if they are many
	classified         map[string]bool  // the names and lineages that a classification puts in those taxa
	inLineages         map[string]bool  // the lowest name of each of those lineages

	lists    string   // withLists or withoutLists, if one was given
	abnormal []string // see noteAbnormal
	withEdge bool     // see WithEdge
}

// Match reports whether a record is live and meets every condition.
func (m *Matcher) Match(id []byte, s record.State) bool {
	return m.matchAnyTaxon(id, s) && m.matchTaxa(s)
}

func (m *Matcher) matchAnyTaxon(id []byte, s record.State) bool {
	if !s.Live() || !m.scope.hasID(id) || record.IsTaxon(id) {
		return false
	}
	if m.scoped {
		name, longitude, latitude, date := s.Indexed()
		if !m.matchSpecies(name) || !m.matchTime(date) || !m.matchArea(s, longitude, latitude) {
			return false
		}
	}
	return m.matchDepth(s) && m.matchConditions(id, s)
}

func (m *Matcher) matchSpecies(name record.Text) bool {
	if len(m.species) == 0 {
		return true
	}
	var scratch textBuffer
	if !name.Quoted {
		return false
	}
	text := name.Unescaped(scratch[:])
	return m.species[string(text)] || bytes.IndexByte(text, 0) < 0 && m.species[string(spelling.NormalBytes(text))]
}

func (m *Matcher) matchTime(date record.Text) bool {
	if m.from == nil && m.to == nil {
		return true
	}
	var scratch textBuffer
	t, ok := readInstant(date, &scratch)
	return ok && (m.from == nil || t.compare(*m.from) >= 0) && (m.to == nil || t.compare(*m.to) < 0)
}

func (m *Matcher) matchArea(s record.State, longitude, latitude record.Text) bool {
	if m.box == nil && m.shape == nil {
		return true
	}
	p, ok := readPosition(longitude, latitude)
	return ok && (m.hasPosition(s, p) || m.withEdge && m.mayHavePosition(s, p))
}

func (m *Matcher) hasPosition(s record.State, p position) bool {
	if m.shape == nil && m.box.core.contains(&p) {
		return true
	} else if !m.scope.region.contains(&p) {
		return false
	}
	p = p.onWGS84(s)
	return (m.box == nil || m.box.contains(&p)) && (m.shape == nil || m.shape.contains(&p))
}

func (m *Matcher) matchDepth(s record.State) bool {
	if m.minDepth == nil && m.maxDepth == nil {
		return true
	}
	top, bottom, ok := readDepths(s)
	return ok && (m.minDepth == nil || bottom.compare(m.minDepth) >= 0) && (m.maxDepth == nil || top.compare(m.maxDepth) <= 0)
}

func (m *Matcher) matchConditions(id []byte, s record.State) bool {
	var lacked, measured []*condition
	for i := range m.conditions {
		c := &m.conditions[i]
		if holds, has := c.holds(id, s); !has && c.listed && m.lists != withoutLists {
			lacked = append(lacked, c)
		} else if !has && c.IsMeasured() {
			measured = append(measured, c)
		} else if !holds {
			return false
		}
	}
	for _, c := range m.memberships {
		if !c.holds(s) {
			return false
		}
	}
	for _, d := range m.derived {
		if !d.holds(s) {
			return false
		}
	}
	return (len(lacked) == 0 || holdInLists(lacked, s)) && (len(measured) == 0 || holdOfMeasurements(measured, s))
}

// shortWindow is the number of days up to which the time index usually reads
// less than the cell index, when a filter gives both a box and a window.
const shortWindow = 7

// Ranges lists the ranges that hold every match, the likeliest to be cheapest
// first. Documents is always last.
func (m *Matcher) Ranges() []Range {
	var ranges []Range
	w := m.scope.window
	short := w != nil && w.last < w.first+shortWindow<<tickBits
	if short {
		ranges = append(ranges, Time)
	}
	if len(m.species) > 0 {
		ranges = append(ranges, Species)
	}
	if m.scope.region != nil {
		ranges = append(ranges, Cell)
	}
	if w != nil && !short {
		ranges = append(ranges, Time)
	}
	return append(ranges, Documents)
}

// Selector selects the keys of r that a matching record could have, and nothing
// in other ranges. Narrowing a condition or adding one never selects more.
func (m *Matcher) Selector(r Range) prolly.Selector { return &selector{r.layout(), &m.scope} }
