package settle

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"math"
	"slices"
	"testing"

	"pgregory.net/rapid"

	"tidewater/internal/store/chunk"
	"tidewater/internal/store/extsort"
	"tidewater/internal/store/prolly"
)

// A testGrid is a top tree, and the keys at which its cells start.
type testGrid struct {
	top  chunk.Hash
	cuts [][]byte
}

// testGrids makes top trees of no level up to three.
func testGrids(t *testing.T, nodes *chunk.Memory) (grids []testGrid) {
	for _, n := range []int{0, 1, 5, 200, 5000} {
		var segments []prolly.Subtree
		g := testGrid{cuts: [][]byte{nil}}
		for i := range n {
			anchor := fmt.Appendf(nil, "%c%04d", "cds"[3*i/n], 2*i)
			if segments = append(segments, prolly.Subtree{Hash: chunk.Sum(anchor), Count: 1, Kind: prolly.Leaf, Anchor: anchor}); i > 0 {
				g.cuts = append(g.cuts, anchor)
			}
		}
		g.top = must(prolly.EditTop(t.Context(), nodes, nodes, chunk.Hash{}, segments))
		grids = append(grids, g)
	}
	return grids
}

func TestACoverIsExactlyTheCellsThatHaveRows(t *testing.T) {
	var nodes chunk.Memory
	grids, space := testGrids(t, &nodes), extsort.NewSpace(t.TempDir(), 16<<20)
	rapid.Check(t, func(t *rapid.T) {
		g, rows := rapid.SampledFrom(grids).Draw(t, "grid"), space.NewSet()
		defer rows.Close()
		w, cells := rows.NewWriter(), []int{}
		for range rapid.IntRange(0, 6).Draw(t, "stretches") {
			// Every other number is an anchor, and a stretch may cross from one top node to the next.
			prefix, from := rapid.SampledFrom([]byte("acdsz")).Draw(t, "range"), rapid.IntRange(0, 2*len(g.cuts)).Draw(t, "from")
			for i := range rapid.IntRange(1, 200).Draw(t, "length") {
				key := fmt.Appendf(nil, "%c%04d", prefix, from+i)
				must(0, w.Add(key, nil))
				cell, starts := slices.BinarySearchFunc(g.cuts, key, bytes.Compare)
				if !starts {
					cell--
				}
				cells = append(cells, cell)
			}
		}
		must(0, w.Close())
		var want prolly.Spans
		for _, cell := range slices.Compact(slices.Sorted(slices.Values(cells))) {
			span := prolly.Span{Lo: g.cuts[cell]}
			if cell+1 < len(g.cuts) {
				span.Hi = g.cuts[cell+1]
			}
			want = want.Append(span)
		}
		cover := must(NewGrid(&nodes, g.top).Cover(t.Context(), rows))
		if got, err := NewGrid(&nodes, cover.Top).Spans(t.Context(), cover); err != nil || fmt.Sprintf("%q", got) != fmt.Sprintf("%q", want) {
			t.Fatalf("the cover has %q, not %q: %v", got, want, err)
		}
	})
}

func TestJoinedCoversHaveTheKeysOfEach(t *testing.T) {
	var nodes chunk.Memory
	grids, space := testGrids(t, &nodes), extsort.NewSpace(t.TempDir(), 16<<20)
	rapid.Check(t, func(t *rapid.T) {
		g := rapid.SampledFrom(grids).Draw(t, "grid")
		grid := NewGrid(&nodes, g.top)
		var joined Cells
		var want prolly.Spans
		for range rapid.IntRange(0, 5).Draw(t, "covers") {
			rows := space.NewSet()
			defer rows.Close()
			w := rows.NewWriter()
			for _, n := range rapid.SliceOfN(rapid.IntRange(0, min(2*len(g.cuts), 120)), 0, 40).Draw(t, "keys") {
				must(0, w.Add(fmt.Appendf(nil, "c%04d", n), nil))
			}
			must(0, w.Close())
			cover := must(grid.Cover(t.Context(), rows))
			must(0, joined.Add(cover))
			want = want.Union(must(grid.Spans(t.Context(), cover)))
		}
		if got := must(grid.Keys(t.Context(), joined)).Union(nil); fmt.Sprintf("%q", got) != fmt.Sprintf("%q", want) {
			t.Fatalf("together they have %q, not %q", got, want)
		}
	})
}

// A cover is another station's word, so its numbers may be any, and its top any chunk.
func TestACoverThatDoesNotFitItsGridIsHarmless(t *testing.T) {
	var nodes chunk.Memory
	grids := testGrids(t, &nodes)
	leaf := must(prolly.BuildSegment(t.Context(), &nodes, &nodes, prolly.RangeSpan('d'), nil, prolly.Changes([]prolly.Change{{Key: []byte("da"), Value: []byte{1}}})))
	for _, cover := range []Cover{
		{Top: leaf.Hash, Cells: []byte{0, 1}},
		{Top: chunk.Sum(nil), Cells: []byte{0, 1}},
		{Cells: []byte{0, 2}},
		{Top: grids[2].top, Cells: []byte{0, 1 << 5}},
		{Top: grids[2].top, Cells: []byte{1, 0}},
		{Top: grids[2].top, Cells: []byte{1}},
		{Top: grids[2].top, Cells: append(binary.AppendUvarint(nil, 1<<stepBits/64), 1)},
		{Top: grids[2].top, Cells: append(binary.AppendUvarint([]byte{0, 1}, math.MaxUint64), 1)},
	} {
		if spans, err := NewGrid(&nodes, cover.Top).Spans(t.Context(), cover); err == nil {
			t.Errorf("%+v is taken for %q", cover, spans)
		}
	}
	number := rapid.OneOf(rapid.Uint64Range(0, 40), rapid.Uint64Range(1<<stepBits-40, 1<<stepBits+40), rapid.Uint64Range(1<<(2*stepBits)-40, 1<<(2*stepBits)+40), rapid.Uint64())
	rapid.Check(t, func(t *rapid.T) {
		cover := Cover{Top: rapid.SampledFrom(grids).Draw(t, "grid").top}
		for _, n := range rapid.SliceOfN(number, 0, 6).Draw(t, "numbers") {
			cover.Cells = binary.AppendUvarint(cover.Cells, n)
		}
		spans, err := NewGrid(&nodes, cover.Top).Spans(t.Context(), cover)
		for i, s := range spans {
			if err == nil && (!s.Contains(s.Lo) || i > 0 && (len(spans[i-1].Hi) == 0 || bytes.Compare(spans[i-1].Hi, s.Lo) > 0)) {
				t.Fatalf("%q are not sorted, disjoint and non-empty", spans)
			}
		}
	})
}

func TestTheRunsOfCoversAreCountedAndJoined(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		var cells Cells
		var covers [3]Cover
		var each [3][]int
		for c := range covers {
			word, runs := -1, rapid.IntRange(0, 4).Draw(t, "runs")
			for range runs {
				gap, from := rapid.IntRange(0, 2).Draw(t, "gap"), rapid.IntRange(0, 63).Draw(t, "from")
				var set uint64
				word += gap + 1
				for i := range rapid.IntRange(1, 64-from).Draw(t, "length") {
					set, each[c] = set|1<<(from+i), append(each[c], 64*word+from+i)
				}
				covers[c].Cells = binary.AppendUvarint(binary.AppendUvarint(covers[c].Cells, uint64(gap)), set)
			}
			if must(0, cells.Add(covers[c])); covers[c].Runs() != runs {
				t.Fatalf("a cover of %d runs is said to have %d", runs, covers[c].Runs())
			}
		}
		all := slices.Compact(slices.Sorted(slices.Values(slices.Concat(each[:]...))))
		for c, cover := range covers {
			var got []int
			if cells.Places(cover, func(place int) { got = append(got, all[place]) }); !slices.Equal(got, each[c]) {
				t.Fatalf("cells %v are placed at %v", each[c], got)
			}
		}
	})
}

// Long anchors make small nodes, and so a tree that is as tall as that of millions of segments.
func TestACoverOfATallTreeHasSingleSegments(t *testing.T) {
	var nodes chunk.Memory
	var segments []prolly.Subtree
	for i := range 200 {
		anchor := fmt.Appendf(nil, "d%03d%7000d", i, 0)
		segments = append(segments, prolly.Subtree{Hash: chunk.Sum(anchor), Count: 1, Kind: prolly.Leaf, Anchor: anchor})
	}
	grid := NewGrid(&nodes, must(prolly.EditTop(t.Context(), &nodes, &nodes, chunk.Hash{}, segments)))
	rows := extsort.NewSpace(t.TempDir(), 16<<20).NewSet()
	defer rows.Close()
	w := rows.NewWriter()
	must(0, w.Add(segments[77].Anchor, nil))
	must(0, w.Close())
	spans := must(grid.Spans(t.Context(), must(grid.Cover(t.Context(), rows))))
	if len(grid.path) < 6 || len(spans) != 1 || !bytes.Equal(spans[0].Lo, segments[77].Anchor) || !bytes.Equal(spans[0].Hi, segments[78].Anchor) {
		t.Errorf("in a tree of %d levels, one row covers %.4q", len(grid.path), spans)
	}
}
