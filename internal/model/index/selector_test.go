package index

import (
	"bytes"
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/fxamacker/cbor/v2"
	"pgregory.net/rapid"

	"tidewater/internal/model/record"
	"tidewater/internal/store/prolly"
	"tidewater/test/corpus"
)

// Few values, on and beside the edges of cells, days and ticks, so that filters
// and records often meet.
var (
	someNames = []string{"", "a", "ab", "a\x00", "a\x01", "b", strings.Repeat("a", maxName), strings.Repeat("a", maxName+1),
		"a\u00adb", "\ufeffa", "b\u200b", "a b", "a\u202fb", "a\u00eb", "\u1ec7", "\u00ea\u0323", "e\u0302\u200b\u0323", strings.Repeat("a", maxName-2) + "\u1ec7",
		strings.Repeat("a", maxName-2) + "e\u0323\u0302", "a\u00ade\u0308", strings.Repeat("a", maxName-1) + "\u200ba"}
	someLongitudes = []string{"-180", "-179.868928", "-0.0000001", "0", "4.549375", "4.5493759", "4.549376", "4.7", "88.435456", "179.9999999", "180", "181"}
	someLatitudes  = []string{"-91", "-90", "-1e-9", "0", "44.217727", "44.217728", "44.3", "90"}
	someDates      = []string{"0001", "1969-12-31T23:59:59.5", "2020", "2020-01-01T00:00:00.1", "2020-01-01T00:00:02", "2020-01-01T23:59:60", "2020-01-02", "2021-07", "9999"}
	someIDs        = []string{"\x00", "a", "a\x00", "ab", "b", "\xff"}
)

func pick(t *rapid.T, from []string) string { return rapid.SampledFrom(from).Draw(t, "value") }

func drawMembers(t *rapid.T) []string {
	name := strings.NewReplacer("\x00", `\u0000`, "\x01", `\u0001`).Replace(pick(t, someNames))
	members := []string{named(name), at(pick(t, someLongitudes), pick(t, someLatitudes)), on(pick(t, someDates))}
	if i := rapid.IntRange(0, 8).Draw(t, "omitted"); i < len(members) {
		members[i] = ""
	}
	return members
}

// narrowings each set one condition of a filter.
var narrowings = []func(*rapid.T, *Filter){
	func(t *rapid.T, f *Filter) {
		f.Species = rapid.SliceOfN(rapid.SampledFrom(someNames), 1, 5).Draw(t, "species")
	},
	func(t *rapid.T, f *Filter) {
		south := rapid.IntRange(0, len(someLatitudes)-1).Draw(t, "south")
		f.BBox = strings.Join([]string{pick(t, someLongitudes), someLatitudes[south], pick(t, someLongitudes), pick(t, someLatitudes[south:])}, ",")
	},
	func(t *rapid.T, f *Filter) {
		corner := func() string { return pick(t, someLongitudes) + " " + pick(t, someLatitudes) }
		f.WKT = fmt.Sprintf("MULTIPOLYGON(((%s,%s,%s,%[1]s)),((%[4]s,%s,%s,%[4]s)))", corner(), corner(), corner(), corner(), corner(), corner())
	},
	func(t *rapid.T, f *Filter) { f.From = pick(t, someDates) },
	func(t *rapid.T, f *Filter) { f.To = pick(t, someDates) },
	func(t *rapid.T, f *Filter) { f.IDFrom = pick(t, someIDs) },
	func(t *rapid.T, f *Filter) { f.IDTo = pick(t, someIDs) },
}

// drawFilters returns a filter, and the same with one more condition.
func drawFilters(t *rapid.T) (wide, narrow Filter) {
	order := rapid.Permutation(narrowings).Draw(t, "order")
	for _, add := range order[:rapid.IntRange(1, 4).Draw(t, "conditions")] {
		wide = narrow
		add(t, &narrow)
	}
	return wide, narrow
}

func after(key []byte) []byte { return append(bytes.Clone(key), 0) }

// requireSelected fails unless each range that m offers selects the record.
func requireSelected(t rapid.TB, m *Matcher, id string, s record.State) {
	t.Helper()
	keys := keysOf(t, id, s)
	for _, r := range m.Ranges() {
		if key := keys[r]; key == nil || !m.Selector(r).Overlaps(key, after(key)) {
			t.Fatalf("the %v range misses %s, key %x", r, s.AppendJSON(nil, []byte(id)), key)
		}
	}
}

// neighbours returns bounds that are hard on a skip-scan near key: each prefix,
// with its last byte as it is, one off, or at either end.
func neighbours(key []byte) (bounds [][]byte) {
	for i, c := range key {
		if i < 4 || i > len(key)-14 {
			for _, last := range []byte{0, c - 1, c, c + 1, 0xff} {
				prefix := append(bytes.Clone(key[:i]), last)
				bounds = append(bounds, prefix, append(bytes.Clone(prefix), key[i+1:]...))
			}
		}
	}
	return append(bounds, after(key), []byte{})
}

// Every match is selected, and spans add up: a span is selected exactly if one
// of its halves is. Together these mean that no span around a match is skipped.
func TestSelectorsAgreeWithMatch(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		wideFilter, filter := drawFilters(t)
		// Unlike Compile, this takes reversed bounds, as a selection does. The filters have no other parts.
		wide, wideErr := compileScope(wideFilter)
		m, err := compileScope(filter)
		if wideErr != nil || err != nil {
			t.Fatal(wideErr, err)
		}
		bounds := map[Range][][]byte{}
		for i := range 12 {
			id, s := pick(t, someIDs), stateOf(t, drawMembers(t)...)
			matches := m.Match([]byte(id), s)
			if matches {
				requireSelected(t, m, id, s)
			}
			for r, key := range keysOf(t, id, s) {
				if i < 2 || matches && i < 6 {
					bounds[r] = append(bounds[r], neighbours(key)...)
				}
			}
		}
		for r, list := range bounds {
			slices.SortFunc(list, bytes.Compare)
			checkSpans(t, m.Selector(r), wide.Selector(r), append(list, nil))
		}
	})
}

// checkSpans halves the span from the first bound to the last, again and again.
func checkSpans(t rapid.TB, narrow, wide prolly.Selector, bounds [][]byte) bool {
	lo, hi := bounds[0], bounds[len(bounds)-1]
	got := narrow.Overlaps(lo, hi)
	if len(bounds) > 2 {
		mid := len(bounds) / 2
		left, right := checkSpans(t, narrow, wide, bounds[:mid+1]), checkSpans(t, narrow, wide, bounds[mid:])
		if got != (left || right) {
			t.Fatalf("[%x,%x) gives %v, but cut at %x it gives %v and %v", lo, hi, got, bounds[mid], left, right)
		}
	} else if got && (!wide.Overlaps(lo, hi) || hi != nil && bytes.Equal(lo, hi)) {
		t.Fatalf("[%x,%x) is selected, but is empty or not selected by a wider filter", lo, hi)
	}
	return got
}

func TestSelectorsSkipOnEveryPart(t *testing.T) {
	m := compile(t, Filter{Species: []string{"b", "d"}, BBox: "10,10,11,11", From: "2020-01-01T06:00", To: "2020-01-03T06:00", IDFrom: "m", IDTo: "n"})
	name, place, date := named("b"), at("10.5", "10.5"), on("2020-01-02")
	for _, c := range []struct {
		skippedBy string
		id        string
		members   []string
	}{
		{"", "m", []string{name, place, date}},
		{"s", "m", []string{named("c"), place, date}},
		{"c", "m", []string{name, at("11.04", "10.5"), date}},
		{"sct", "m", []string{name, at("11.2", "10.5"), date}},
		{"sct", "m", []string{name, at("20", "10.5"), date}},
		{"st", "m", []string{name, date}},
		{"sc", "m", []string{name, place}},
		{"sct", "m", []string{name, place, on("2020-01-01T05:59:59")}},
		{"sct", "m", []string{name, place, on("2020-01-03T06:00")}},
		{"dsct", "n", []string{name, place, date}},
	} {
		for r, key := range keysOf(t, c.id, stateOf(t, c.members...)) {
			if want := !strings.ContainsRune(c.skippedBy, rune(r)); m.Selector(r).Overlaps(key, after(key)) != want {
				t.Errorf("%v, id %s, in the %v range: want %v", c.members, c.id, r, want)
			}
		}
	}
}

func TestRegionFindsExactlyItsUnits(t *testing.T) {
	const unit = 1 << gridUnit
	rapid.Check(t, func(t *rapid.T) {
		x, y := rapid.Int64Range(0, 2*maxLongitude).Draw(t, "x"), rapid.Int64Range(0, 2*maxLatitude).Draw(t, "y")
		side := rapid.Int64Range(0, 20*unit)
		r := rectangle{x, y, x + side.Draw(t, "width"), y + side.Draw(t, "height")}
		var want, got []uint64
		for x := r.west / unit; x <= r.east/unit; x++ {
			for y := r.south / unit; y <= r.north/unit; y++ {
				want = append(want, (&position{x: x * unit, y: y * unit}).place())
			}
		}
		for n, ok := (region{r}).next(0); ok; n, ok = (region{r}).next(n + 1) {
			got = append(got, n)
		}
		if slices.Sort(want); !slices.Equal(got, want) {
			t.Fatalf("got %v, want %v", got, want)
		}
	})
}

func TestCurveMovesToANeighbour(t *testing.T) {
	const side = 64
	var path [side * side]position
	for i := range int64(len(path)) {
		p := position{x: i % side << gridUnit, y: i / side << gridUnit}
		path[p.place()] = p
	}
	for i, p := range path[1:] {
		if dx, dy := p.x-path[i].x, p.y-path[i].y; dx*dx+dy*dy != 1<<(2*gridUnit) {
			t.Fatalf("step %d jumps by %d, %d", i, dx, dy)
		}
	}
}

func TestSelectionSurvivesTheWire(t *testing.T) {
	a, b := []byte("da"), []byte("db")
	for _, c := range []struct {
		selection Selection
		want      string
	}{
		{Selection{}, "all"},
		{Selection{Keys: [][]byte{}}, "false false"},
		{Selection{Spans: []prolly.Span{}}, "false false"},
		{Selection{Keys: [][]byte{a}}, "true false"},
		{Selection{Spans: []prolly.Span{{Lo: b}}}, "false true"},
		{Selection{Range: Documents, Filter: Filter{IDTo: "b"}}, "true false"},
		{Selection{Range: Documents, Filter: Filter{From: "x"}}, "error"},
		// Earlier builds stored and sent these, which a query may no longer have.
		{Selection{Range: Documents, Filter: Filter{From: "2021", To: "2020", Where: []string{"x==1"}}}, "true true"},
		{Selection{Range: Documents, Filter: Filter{IDFrom: "b", IDTo: "a"}}, "false false"},
		{Selection{Range: Documents, Filter: having("occurrenceID=a")}, "true false"},
		{Selection{Range: '?'}, "error"},
		{Selection{Keys: [][]byte{b, a}}, "error"},
		{Selection{Spans: []prolly.Span{{Lo: a}, {Lo: b}}}, "error"},
	} {
		var received Selection
		sent, err := cbor.Marshal(c.selection)
		if err != nil || cbor.Unmarshal(sent, &received) != nil {
			t.Fatalf("%+v can't be sent", c.selection)
		}
		got := "all"
		if sel, err := received.Selector(); err != nil {
			got = "error"
		} else if sel != nil {
			got = fmt.Sprint(sel.Overlaps(a, b), sel.Overlaps(b, nil))
		}
		if got != c.want {
			t.Errorf("%+v: got %s, want %s", c.selection, got, c.want)
		}
	}
}

func FuzzOverlaps(f *testing.F) {
	for _, key := range keysOf(f, "a", typicalRecord(f)) {
		corpus.Add(f, key[:len(key)/2], key, after(key))
	}
	wide, narrow := compile(f, Filter{From: "2020"}), compile(f, everyCondition())
	f.Fuzz(func(t *testing.T, a, b, c []byte) {
		bounds := [][]byte{append([]byte{}, a...), append([]byte{}, b...), append([]byte{}, c...)}
		slices.SortFunc(bounds, bytes.Compare)
		ID(a)
		for _, r := range narrow.Ranges() {
			checkSpans(t, narrow.Selector(r), wide.Selector(r), append(bounds, nil))
			checkSpans(t, wide.Selector(r), wide.Selector(r), append(bounds, nil))
		}
	})
}

func BenchmarkOverlaps(b *testing.B) {
	m := compile(b, Filter{Species: []string{"Gadus morhua"}, BBox: "3,57,4.13,58.66", From: "2020", To: "2021"})
	for r, key := range keysOf(b, "a", typicalRecord(b)) {
		sel, end := m.Selector(r), after(key)
		b.Run(r.String(), func(b *testing.B) {
			for b.Loop() {
				sel.Overlaps(key, end)
			}
		})
	}
}
