package flight

import (
	"fmt"
	"slices"
	"testing"

	"tidewater/internal/merge/settle"
	"tidewater/internal/station/epoch"
	"tidewater/internal/store/chunk"
	"tidewater/internal/store/prolly"
)

func TestHeldRowsAreGivenToEveryTaskThatMayNeedThem(t *testing.T) {
	var nodes chunk.Memory
	var segments []prolly.Subtree
	var tasks prolly.TaskList
	anchor := func(i int) []byte { return fmt.Appendf(nil, "d%d", i) }
	for i := range 8 {
		segments = append(segments, prolly.Subtree{Hash: chunk.Sum(anchor(i)), Count: 1, Kind: prolly.Leaf, Anchor: anchor(i)})
		tasks.Add(prolly.Task{Span: prolly.Span{Lo: anchor(i), Hi: anchor(i + 1)}})
	}
	top, err := prolly.EditTop(t.Context(), &nodes, &nodes, chunk.Hash{}, segments)
	if err != nil {
		t.Fatal(err)
	}
	all := []int{0, 1, 2, 3, 4, 5, 6, 7}
	for name, c := range map[string]struct {
		cover       settle.Cover
		rows, tasks []int
	}{
		"rows in few stretches":  {settle.Cover{Top: top, Cells: []byte{0, 0b100110}}, []int{1, 2, 5}, []int{1, 2, 5}},
		"rows in many stretches": {settle.Cover{Top: top, Cells: []byte{0, 0b101010}}, []int{1, 3, 5}, all},
		"a malformed cover":      {settle.Cover{Top: top, Cells: []byte{1}}, all, all},
		"an unknown top tree":    {settle.Cover{Top: chunk.Sum(nil), Cells: []byte{0, 0b10}}, all, all},
	} {
		covers, rows := covers{src: &nodes, byTop: map[chunk.Hash]*covered{}}, epoch.Rows{Name: epoch.Name{1}, Cover: c.cover}
		covers.add(rows)
		those := func(bits epoch.Bits) []int {
			return slices.DeleteFunc(slices.Clone(all), func(i int) bool { return !bits.Has(i) })
		}
		spans := covers.all(t.Context())
		untouched := func(i int) bool { return !spans.Overlaps(anchor(i), anchor(i+1)) }
		if got := slices.DeleteFunc(slices.Clone(all), untouched); !slices.Equal(got, c.rows) {
			t.Errorf("%s: segments %v are planned, not %v", name, got, c.rows)
		}
		if got := those(covers.against(&tasks, 2)(rows)); !slices.Equal(got, c.tasks) {
			t.Errorf("%s: tasks %v pull them, not %v", name, got, c.tasks)
		}
	}
}
