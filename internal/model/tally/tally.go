// Package tally reduces the records of an answer to counts and sums. Tallies of different records can be merged, in any
// order, so that custodians can count their own segments.
package tally

import (
	"bytes"
	"cmp"
	"iter"
	"math"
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
	// Numbers are the fields of which each group gets a Figure. With no keys, all records are one group.
	Numbers []string `cbor:"9,keyasint,omitempty"`
}

// A tally is held in memory, so its groups are bounded.
const (
	maxGroups     = 1_000_000
	maxGroupBytes = 64 << 20
)

// ErrTooManyGroups is the bad input of passing those bounds.
var ErrTooManyGroups = op.BadInput("the answer has more than %d groups, or %d MiB of their values, or as many sums or "+
	"measurements of events; narrow the search, or use fewer or coarser keys", maxGroups, maxGroupBytes>>20)

// A Tally counts records, from one goroutine.
type Tally struct {
	Records  int64
	AtEdge   unjudged.Count // the records of index.Matcher.AtEdge, by id; they are in no other count
	Unplaced unjudged.Count // see Place

	spec      Spec
	keys      []key
	keyFields []index.Field // those that the keys read
	datums    datum.Counter
	groups    *table // with a column for each key, whose values are JSON, or empty for what is lacking
	queue     *queue // nil unless groups may be counted late
	figures   figures
	scratch   []byte
	plotter   plotter
	points    []Point
	meter     func(bytes int64) error // may be nil
	metered   int64
	unmetered int // bytes of records since it last looked

	cut         []string // see Cut
	placer      taxa.Placer
	lastPlacing taxa.Placing // which scratch has
}

// New returns a tally of no records. Its errors are op.ErrBadInput.
func New(spec Spec) (*Tally, error) {
	t := &Tally{spec: spec, groups: newTable(len(spec.By))}
	var err, errFigures error
	t.keys, t.keyFields, err = parseKeys(spec.By)
	t.figures, errFigures = newFigures(spec)
	if spec.Fields || spec.Placings || len(spec.Sought) > 0 {
		if t.groups = newTable(1); len(spec.By)+len(spec.Numbers) > 0 {
			err = op.BadInput("a tally of fields or taxa has no other groups")
		}
	}
	t.plotter = plotter{cells: map[[2]int64]int64{}, species: map[string]*int64{}}
	return t, cmp.Or(err, errFigures)
}

// InBatches runs add, which may add records and must not read the tally. Many groups are counted faster so.
func (t *Tally) InBatches(add func() error) error {
	if len(t.keys) == 0 || len(t.figures.fields) > 0 { // a record's numbers need its group at once
		return add()
	}
	t.queue = new(queue)
	defer func() { t.queue = nil }()
	if err := add(); err != nil {
		return err
	}
	return t.groups.flush(t.queue)
}

// Release lets the next tally have this one's memory. Its Sums stay valid.
func (t *Tally) Release() {
	t.groups.release()
	t.groups = nil
}

// Len returns the number of groups.
func (t *Tally) Len() int { return len(t.groups.counts) }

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
	case index.MayBeCut(s) && !m.MatchesAsCut(id, s):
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
	isLost := func(f index.Field) bool { return f.MayBeLost(s) }
	if index.MayBeCut(s) && (slices.ContainsFunc(t.keyFields, isLost) || slices.ContainsFunc(t.figures.fields, isLost)) {
		t.AddCut(id)
		return nil
	}
	return t.AddWhole(id, s)
}

// AddWhole is Add for a state that is known to have all its fields.
func (t *Tally) AddWhole(id []byte, s record.State) error {
	t.Records++
	if t.unmetered += len(s); t.unmetered >= meteredEvery {
		t.unmetered = 0
		if err := t.makeRoom(0); err != nil {
			return err
		}
	}
	if t.spec.Datums {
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
	} else if len(t.keys)+len(t.figures.fields) == 0 {
		return nil
	}
	if q := t.queue; q != nil {
		for _, k := range t.keys {
			q.text = k(q.text, id, s)
			q.ends = append(q.ends, len(q.text))
		}
		if len(q.ends) < atOnce*len(t.keys) && len(q.text) < meteredEvery {
			return nil
		}
		return t.groups.flush(q)
	}
	for i, k := range t.keys {
		t.scratch = k(t.scratch[:0], id, s)
		t.groups.set(i, t.scratch)
	}
	group, err := t.groups.add(1)
	if err != nil || len(t.figures.fields) == 0 {
		return err
	}
	return t.addNumbers(group, id, s)
}

// addToGroup is for the tallies whose groups have one value, of their own making.
func (t *Tally) addToGroup(value []byte, n int64) error {
	t.groups.set(0, value)
	_, err := t.groups.add(n)
	return err
}

// counts returns the groups of such a tally.
func (t *Tally) counts() map[string]int64 {
	counts := make(map[string]int64, t.Len())
	for group, n := range t.groups.counts {
		counts[string(t.groups.value(int32(group), 0))] = n
	}
	return counts
}

// A Group is the records that agree in every key.
type Group struct {
	Values  [][]byte // as JSON
	Records int64
	Figures []Figure // of Spec.Numbers
}

var null = []byte("null")

// Groups yields the groups in the order of their values. What is lacking comes first. Each is valid until the next.
func (t *Tally) Groups() iter.Seq[Group] {
	return func(yield func(Group) bool) {
		rows, _ := t.groups.sorted(asJSON)
		g := Group{Values: make([][]byte, len(t.keys))}
		for _, row := range rows {
			for i := range g.Values {
				if g.Values[i] = t.groups.value(row, i); len(g.Values[i]) == 0 {
					g.Values[i] = null
				}
			}
			g.Records = t.groups.counts[row]
			if g.Figures, _ = t.figures.of(int(row)); !yield(g) { // they exist
				return
			}
		}
	}
}

// asJSON orders values by their types, and then as numbers or texts. A list goes by its first two numbers, as a cell should.
func asJSON(d *dictionary) []int32 {
	type parsed struct {
		kind          gjson.Type
		first, second float64
		text          string
	}
	ids, all := asMet(d), make([]parsed, d.len())
	for _, id := range ids {
		v := gjson.ParseBytes(d.at(id))
		if all[id] = (parsed{v.Type, v.Num, 0, v.Str}); v.IsArray() {
			all[id].first, all[id].second = v.Get("0").Num, v.Get("1").Num
		} else if v.IsObject() {
			all[id].first = math.Inf(1)
		}
	}
	slices.SortFunc(ids, func(i, j int32) int {
		a, b := &all[i], &all[j]
		if order := cmp.Or(cmp.Compare(a.kind, b.kind), cmp.Compare(a.first, b.first), cmp.Compare(a.second, b.second), strings.Compare(a.text, b.text)); order != 0 {
			return order
		}
		return bytes.Compare(d.at(i), d.at(j))
	})
	return ids
}
