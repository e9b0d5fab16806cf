package prolly

import (
	"fmt"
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
