package index

import (
	"bytes"
	"cmp"
	"fmt"
	"slices"
	"strings"

	"tidewater/internal/base/op"
	"tidewater/internal/model/record"
	"tidewater/internal/model/spelling"
)

// A Filter is a query's conditions, as they were typed. All that are given must hold.
type Filter struct {
	// Species are scientific names, of which a record must have one.
	Species []string `json:"species,omitempty" cbor:"1,keyasint,omitempty"`
	// BBox is west,south,east,north in degrees on WGS 84, edges included.
	BBox string `json:"bbox,omitempty" cbor:"2,keyasint,omitempty"`
	// From (inclusive) and To (exclusive) bound the first instant of eventDate.
	From string `json:"from,omitempty" cbor:"3,keyasint,omitempty"`
	To   string `json:"to,omitempty" cbor:"4,keyasint,omitempty"`
	// IDFrom (inclusive) and IDTo (exclusive) bound the id, as bytes.
	IDFrom string `json:"id_from,omitempty" cbor:"5,keyasint,omitempty"`
	IDTo   string `json:"id_to,omitempty" cbor:"6,keyasint,omitempty"`
	// WKT is a POLYGON or MULTIPOLYGON of longitude latitude pairs.
	WKT string `json:"wkt,omitempty" cbor:"7,keyasint,omitempty"`
	// MinDepth to MaxDepth, in metres, ends included, must overlap the record's depths.
	MinDepth string `json:"min_depth,omitempty" cbor:"8,keyasint,omitempty"`
	MaxDepth string `json:"max_depth,omitempty" cbor:"9,keyasint,omitempty"`
	// Where holds conditions such as sex=female or individualCount>=10.
	Where []string `json:"where,omitempty" cbor:"10,keyasint,omitempty"`
	// Taxon holds names of any rank, in one of which a record must be.
	Taxon []string `json:"taxon,omitempty" cbor:"11,keyasint,omitempty"`
	// Dataset holds names, of which a record's datasetID, datasetKey or datasetName must be one.
	Dataset []string `json:"dataset,omitempty" cbor:"12,keyasint,omitempty"`
	// Event is the id of the record's event, or of any above that.
	Event string `json:"event,omitempty" cbor:"13,keyasint,omitempty"`
	// StatedOnly has Taxon go by the names that a record states, and by no classification.
	StatedOnly bool `json:"stated_only,omitempty" cbor:"14,keyasint,omitempty"`
	// Aboard leaves out the records that this peer doesn't hold. It is no test of a record, and is never stored or sent.
	Aboard bool `json:"aboard,omitempty" cbor:"-"`
}

// Compile checks a filter and prepares it for use. Its errors are op.ErrBadInput.
func Compile(f Filter) (*Matcher, error) {
	m, err := compileScope(f)
	switch {
	case err != nil:
		return nil, err
	case m.from != nil && m.to != nil && m.from.compare(*m.to) > 0:
		return nil, op.BadInput("from, %s, is later than to, %s; swap them", f.From, f.To)
	case f.IDTo != "" && f.IDFrom > f.IDTo:
		return nil, op.BadInput("the first id, %q, comes after the last, %q, as bytes; swap them", f.IDFrom, f.IDTo)
	}
	if m.shape != nil {
		if err := m.shape.checkPlain(); err != nil {
			return nil, err
		}
	}
	for _, text := range f.Where {
		if isOfArea(text) && f.BBox+f.WKT != "" || text == noMargin && len(f.Species) > 0 {
			continue
		} else if (text == withLists || text == withoutLists) && cmp.Or(m.lists, text) == text {
			m.lists = text
			continue
		} else if test, err := parseDerived(text); err != nil {
			return nil, err
		} else if test != nil {
			m.derived = append(m.derived, test)
			continue
		}
		c, err := parseCondition(text)
		if err != nil {
			return nil, err
		}
		m.conditions = append(m.conditions, c)
	}
	if m.lists != "" && len(m.conditions) == 0 {
		return nil, op.BadInput("where %q says how conditions on fields are read; give one too, or leave it out", m.lists)
	}
	m.noteAbnormal(f)
	for _, name := range f.Taxon {
		t, sure, err := readDoubtful(name)
		if err != nil {
			return nil, err
		}
		m.taxa, m.sure = append(m.taxa, t), append(m.sure, sure)
	}
	m.statedOnly = f.StatedOnly
	m.listTaxa()
	return m, cmp.Or(m.compileMemberships(f), m.compileDepth(f))
}

// Doubts lists what may be a slip in a valid filter, for when it has matched nothing.
func Doubts(f Filter) (doubts []string) {
	m, err := Compile(f)
	if err != nil {
		return nil
	}
	if m.from != nil && m.to != nil && m.from.compare(*m.to) == 0 {
		doubts = append(doubts, "from and to are the same instant, and to is left out; for a whole day or year, give the next one as to")
	}
	if f.Event != "" {
		doubts = append(doubts, "a record is found by an event above its parent only if it has "+HigherEventsField+
			", which it lacks if an earlier version imported it, or its import had no table of events")
	}
	for i, t := range m.taxa {
		if words := nameWords(f.Taxon[i]); len(t) == 2 && len(words) > 2 && mayFollowParticle(words[2]) {
			doubts = append(doubts, fmt.Sprintf("%q was read as an epithet; if it is part of the author's name, give %q alone", t[1], t[0]))
		}
	}
	for _, name := range slices.Concat(f.Species, f.Dataset) {
		if spelling.Name(name) != spelling.Normal(name) {
			doubts = append(doubts, fmt.Sprintf("%q has spare spaces, which an import may have dropped", name))
		}
	}
	for _, c := range m.conditions {
		if slices.Contains(DepthFields[:], c.name) {
			doubts = append(doubts, fmt.Sprintf("records may have their depth in another field than %q; "+
				"a condition on %s goes by whichever they have", c.name, Depth))
		} else if c.IsMeasured() {
			doubts = append(doubts, fmt.Sprintf("%q must be a measurementType as the records spell it, or a measurementTypeID", c.kind))
		} else if !c.ofID && !record.IsTerm(c.name) {
			doubts = append(doubts, fmt.Sprintf("%q is not a standard field, so it may be misspelt", c.name))
		}
	}
	return doubts
}

// maxScopeText has room for some 200,000 corners. Any member can have a station parse it, which takes 30 times its size.
const maxScopeText = 4 << 20

// compileScope reads only the parts of a filter that select keys. Filters are stored with
// kept queries, and both ends of a walk must select alike, whatever their builds. So what
// this accepts and selects changes only with the protocol: new conditions and checks belong in Compile.
func compileScope(f Filter) (*Matcher, error) {
	if len(f.WKT)+len(f.BBox)+len(f.From)+len(f.To) > maxScopeText {
		return nil, op.BadInput("the area and dates may have %d MiB of text at most; give a simpler area", maxScopeText>>20)
	}
	m := &Matcher{scoped: f.HasScope(), scope: scope{idFrom: []byte(max(f.IDFrom, "\x00"))}} // no id is empty
	if f.IDTo != "" {
		m.scope.idTo = []byte(f.IDTo)
	}
	for _, text := range f.Where {
		if id, ok := strings.CutPrefix(text, record.IDField+"="); ok {
			m.scope.narrowToID(id)
		}
	}
	m.compileSpecies(f.Species)
	return m, cmp.Or(m.compileArea(f), m.compileTime(f))
}

func (m *Matcher) compileSpecies(names []string) {
	if len(names) == 0 {
		return
	}
	m.species, m.scope.alikes = make(map[string]bool, len(names)), spelling.AlikesOf(names)
	for _, name := range names {
		m.species[name], m.species[spelling.Normal(name)] = true, true
		m.scope.names = append(m.scope.names, appendName(nil, []byte(name)))
	}
	slices.SortFunc(m.scope.names, bytes.Compare)
	m.scope.names = slices.CompactFunc(m.scope.names, bytes.Equal)
}

func (m *Matcher) compileArea(f Filter) (err error) {
	area, widen := region{world()}, region.withMargin
	if slices.Contains(f.Where, noMargin) {
		widen = slices.Clone
	}
	if f.BBox != "" {
		if m.box, err = parseBox(f.BBox); err != nil {
			return err
		}
		area = widen(area.clip(m.box.region()))
		m.scope.region = area
	}
	if f.WKT != "" {
		if m.shape, err = parseShape(f.WKT); err != nil {
			return err
		}
		m.scope.region = area.clip(widen(m.shape.region()))
	}
	return nil
}

func (m *Matcher) compileTime(f Filter) (err error) {
	if f.From == "" && f.To == "" {
		return nil
	}
	if m.from, err = filterInstant("from", f.From); err != nil {
		return err
	}
	if m.to, err = filterInstant("to", f.To); err != nil {
		return err
	}
	m.scope.window = &window{last: lastTick}
	if m.from != nil {
		m.scope.window.first = m.from.tick()
	}
	if m.to != nil {
		m.scope.window.last = m.to.tickBefore()
	}
	return nil
}

func filterInstant(name, text string) (*instant, error) {
	if text == "" {
		return nil, nil
	}
	t, ok := parseInstant([]byte(text))
	if !ok {
		return nil, op.BadInput("%s %q is not a date; write it like 2024, 2024-03-09 or 2024-03-09T14:30:00Z", name, text)
	}
	return &t, nil
}

func (m *Matcher) compileDepth(f Filter) (err error) {
	if m.minDepth, err = filterDepth(f.MinDepth); err != nil {
		return err
	}
	if m.maxDepth, err = filterDepth(f.MaxDepth); err != nil {
		return err
	}
	if m.minDepth != nil && m.maxDepth != nil && m.minDepth.compare(m.maxDepth) > 0 {
		return op.BadInput("the least depth, %s, is more than the greatest, %s; swap them", f.MinDepth, f.MaxDepth)
	}
	return nil
}

func filterDepth(text string) (*decimal, error) {
	if text == "" {
		return nil, nil
	}
	d, ok := filterDecimal(text)
	if !ok {
		return nil, op.BadInput("depth %q is not a number; give it in metres, without a unit", text)
	}
	return &d, nil
}

func filterDecimal(text string) (decimal, bool) {
	d, ok := parseDecimal([]byte(strings.TrimSpace(text)))
	return d, ok && max(d.exponent, -d.exponent) <= maxFilterExponent
}
