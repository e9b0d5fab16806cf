package settle

import (
	"slices"
	"testing"
)

// A builder reports its cells, so they may be of any length.
func TestCellsThatDoNotFitTheGridAreHarmless(t *testing.T) {
	grid := Grid{{}, []byte("d"), []byte("s")}
	last, long := Cells{1 << 2}, Cells(slices.Repeat([]byte{0xfc}, 100))
	for _, cells := range []Cells{long, slices.Clone(last).Union(long), Cells(nil).Union(last)} {
		if spans := grid.Spans(cells); len(spans) != 1 || string(spans[0].Lo) != "s" || !cells.Meets(last) || !last.Meets(cells) {
			t.Errorf("%d bytes of cells are the spans %v", len(cells), spans)
		}
	}
	if len(grid.Spans(nil)) > 0 || Cells(nil).Meets(long) || long.Meets(nil) {
		t.Error("no cells are some")
	}
}
