package prolly

import (
	"fmt"
	"reflect"
	"testing"

	"pgregory.net/rapid"

	"tidewater/internal/store/chunk"
)

func TestTaskListMemory(t *testing.T) {
	for _, n := range []int{5000, 50_000} {
		var nodes chunk.Memory
		var segments []Subtree
		for i := range n {
			anchor := fmt.Appendf(nil, "d%039d", i)
			segments = append(segments, Subtree{Hash: chunk.Sum(anchor), Count: 1, Kind: Leaf, Anchor: anchor})
		}
		top, err := EditTop(t.Context(), &nodes, &nodes, chunk.Hash{}, segments)
		if err != nil {
			t.Fatal(err)
		}
		var list TaskList
		allocations := testing.AllocsPerRun(1, func() { list, err = PlanList(t.Context(), &nodes, top, nil, nil, nil) })
		bytes := cap(list.keys) + 4*cap(list.ends) + 16*cap(list.tasks) + 56*cap(list.old)
		if err != nil || list.Len() < n || int(allocations) > n/2 || bytes > 130*list.Len() {
			t.Errorf("%d tasks took %.0f allocations, and keep %d bytes (%v)", list.Len(), allocations, bytes, err)
		}
	}
}

func TestSweepSelectsAsItsSpansDo(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		var spans Spans
		for at := byte(1); at < 60; {
			lo := at + rapid.ByteRange(0, 5).Draw(t, "gap")
			at = lo + rapid.ByteRange(1, 5).Draw(t, "length")
			spans = append(spans, Span{Lo: []byte{lo}, Hi: []byte{at}})
		}
		sweep := Sweep{Spans: spans}
		for _, at := range rapid.SliceOf(rapid.ByteRange(0, 80)).Draw(t, "keys") {
			if lo, hi := []byte{at}, []byte{at + 2}; sweep.Overlaps(lo, hi) != spans.Overlaps(lo, hi) {
				t.Fatalf("they differ on key %d", at)
			}
		}
	})
}

func TestAddedSegments(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		var nodes chunk.Memory
		var tops [2]chunk.Hash
		var sides [2][]Subtree
		step := rapid.SampledFrom([]int{1, 7, 500}).Draw(t, "step")
		for side := range sides {
			for i := range rapid.SampledFrom([]int{0, 3, 100, 3000}).Draw(t, "segments") {
				s := Subtree{Count: 1, Kind: Leaf, Anchor: fmt.Appendf(nil, "d%05d", i)}
				if s.Hash = chunk.Sum(s.Anchor); i%step == 0 {
					s.Hash[0] += byte(side)
				}
				sides[side] = append(sides[side], s)
			}
			tops[side], _ = EditTop(t.Context(), &nodes, &nodes, chunk.Hash{}, sides[side])
		}
		all, _ := Segments(t.Context(), &nodes, tops[1], nil)
		var want []Subtree
		for i, s := range all {
			if i >= len(sides[0]) || sides[0][i].Hash != s.Hash {
				want = append(want, s)
			}
		}
		asked := 0
		got, err := AddedSegments(t.Context(), &nodes, tops[1], tops[0], func([]byte) bool { asked++; return true })
		if err != nil || !reflect.DeepEqual(got, want) || asked != len(want) {
			t.Fatalf("of %d segments that were added, it found %d, and asked about %d (%v)", len(want), len(got), asked, err)
		}
	})
}
