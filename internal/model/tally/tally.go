// Package tally reduces the records of an answer to counts. Tallies of different records can be merged, in any
// order, so that custodians can count their own segments.
package tally

import (
	"cmp"
	"slices"
	"strings"

	"github.com/tidwall/gjson"

	"tidewater/internal/base/op"
	"tidewater/internal/model/datum"
	"tidewater/internal/model/index"
	"tidewater/internal/model/record"
	"tidewater/internal/model/taxa"
	"tidewater/internal/model/unjudged"
)

// A Spec says what to count, besides the records.
type Spec struct {
	By     []string `cbor:"1,keyasint,omitempty"` // the keys of the groups
	Datums bool     `cbor:"2,keyasint,omitempty"` // the records on other datums than WGS 84
	Cell   float64  `cbor:"3,keyasint,omitempty"` // a chart, whose cells are at least so many degrees wide
	Points bool     `cbor:"4,keyasint,omitempty"`
	Fields bool     `cbor:"5,keyasint,omitempty"` // their types, in place of groups
	// Placings asks for those in place of groups: all, or only those that leave the rank Open open.
	Placings bool      `cbor:"6,keyasint,omitempty"`
	Open     taxa.Rank `cbor:"7,keyasint,omitempty"`
	// Sought asks, in place of groups, for the records that the classification can't place in or outside those taxa.
	Sought []taxa.Sought `cbor:"8,keyasint,omitempty"`
}

// A tally is held in memory, so its groups are bounded.
const (
	maxGroups     = 1_000_000
	maxGroupBytes = 64 << 20
)

// ErrTooManyGroups is the bad input of passing those bounds.
var ErrTooManyGroups = op.BadInput("the answer has more than %d groups, or %d MiB of their values; "+
	"narrow the search, or use fewer or coarser keys", maxGroups, maxGroupBytes>>20)

// A Tally counts records, from one goroutine.
type Tally struct {
	Records  int64
	AtEdge   unjudged.Count // the records of index.Matcher.AtEdge, by id; they are in no other count
	Unplaced unjudged.Count // see Place

	spec       Spec
	keys       []key
	datums     datum.Counter
	groups     map[string]*int64 // by their values as JSON, each followed by a newline
	groupBytes int
	scratch    []byte
	plotter    plotter
	points     []Point

	cut         []string // see Cut
	placer      taxa.Placer
	lastPlacing taxa.Placing // which scratch has
}

// New returns a tally of no records. Its errors are op.ErrBadInput.
func New(spec Spec) (*Tally, error) {
	keys, err := parseKeys(spec.By)
	t := &Tally{spec: spec, keys: keys, groups: map[string]*int64{}}
	t.plotter = plotter{cells: map[[2]int64]int64{}, species: map[string]*int64{}}
	return t, err
}

// Len returns the number of groups.
func (t *Tally) Len() int { return len(t.groups) }

// OtherDatums returns the number of records that are not on WGS 84, if the spec asks for it.
func (t *Tally) OtherDatums() int64 { return t.datums.Others }

// Cut returns the ids of the records that are not counted yet, as that takes a field for which their entries had no room.
func (t *Tally) Cut() []string { return slices.Sorted(slices.Values(t.cut)) }

// AddCut adds one to those.
func (t *Tally) AddCut(id []byte) { t.cut = append(t.cut, string(id)) }

// AddIfMatch counts the record of an entry if a matcher takes it.
func (t *Tally) AddIfMatch(m *index.Matcher, id []byte, s record.State) error {
	switch {
	case !m.MayMatch(id, s):
	case index.MayBeCut(s) && !m.Match(id, s):
		t.AddCut(id)
	case m.AtEdge(s):
		t.AtEdge.Add(1, string(id))
	default:
		return t.Add(id, s)
	}
	return nil
}

// Add counts the record of an entry. It fails with op.ErrBadInput once there are too many groups.
func (t *Tally) Add(id []byte, s record.State) error {
	if index.MayBeCut(s) && slices.ContainsFunc(t.spec.By, func(key string) bool { return isField(key) && index.MayLack(s, record.NameOf(key)) }) {
		t.AddCut(id)
		return nil
	}
	return t.AddWhole(id, s)
}

// AddWhole is Add for a state that is known to have all its fields.
func (t *Tally) AddWhole(id []byte, s record.State) error {
	if t.Records++; t.spec.Datums {
		t.datums.Add(s)
	}
	if t.spec.Cell > 0 {
		t.plotter.add(s, t.spec.Cell)
	}
	if t.spec.Points {
		if lon, lat, ok := index.Degrees(s); ok {
			t.addPoints(Point{ID: string(id), Species: string(speciesOf(s)), Lon: lon, Lat: lat})
		}
	}
	if t.spec.Fields {
		return t.addFields(s)
	} else if len(t.spec.Sought) > 0 {
		t.scratch = taxa.AppendIdentification(t.scratch[:0], s)
		return t.addToGroup(t.scratch, 1)
	} else if t.spec.Placings {
		return t.addPlacing(s)
	} else if len(t.keys) == 0 {
		return nil
	}
	t.scratch = t.scratch[:0]
	for _, k := range t.keys {
		t.scratch = append(k(t.scratch, id, s), '\n')
	}
	return t.addToGroup(t.scratch, 1)
}

func (t *Tally) addToGroup(values []byte, n int64) error {
	if count := t.groups[string(values)]; count != nil {
		*count += n
		return nil
	}
	if t.groupBytes += len(values); len(t.groups) == maxGroups || t.groupBytes > maxGroupBytes {
		return ErrTooManyGroups
	}
	t.groups[string(values)] = new(n)
	return nil
}

// A Group is the records that agree in every key.
type Group struct {
	Values  []string // as JSON
	Records int64
}

// Groups lists the groups in the order of their values. What is lacking comes first.
func (t *Tally) Groups() []Group {
	groups := make([]Group, 0, len(t.groups))
	for text, n := range t.groups {
		values := make([]string, len(t.keys))
		for i := range values {
			values[i], text, _ = strings.Cut(text, "\n")
			values[i] = cmp.Or(values[i], "null")
		}
		groups = append(groups, Group{values, *n})
	}
	slices.SortFunc(groups, func(a, b Group) int { return slices.CompareFunc(a.Values, b.Values, compareJSON) })
	return groups
}

func compareJSON(a, b string) int {
	if a == b {
		return 0
	}
	return cmp.Or(compareValues(gjson.Parse(a), gjson.Parse(b)), strings.Compare(a, b))
}

func compareValues(a, b gjson.Result) int {
	if a.IsArray() && b.IsArray() { // as a cell is
		if order := cmp.Compare(a.Get("0").Num, b.Get("0").Num); order != 0 {
			return order
		}
		return cmp.Compare(a.Get("1").Num, b.Get("1").Num)
	}
	return cmp.Or(cmp.Compare(a.Type, b.Type), cmp.Compare(a.Num, b.Num), strings.Compare(a.Str, b.Str))
}
