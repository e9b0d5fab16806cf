package settle

import (
	"bytes"
	"context"
	"slices"

	"tidewater/internal/fetch"
	"tidewater/internal/history"
	"tidewater/internal/index"
	"tidewater/internal/prolly"
	"tidewater/internal/sheet"
)

// A Grid cuts all keys into cells at the anchors of one root, so that stations
// can tell each other where changes fall by number. Cell i starts at key i.
type Grid [][]byte

// Segments returns all of a root's segments.
func (s Shop) Segments(ctx context.Context, root history.Root) ([]prolly.Subtree, error) {
	if err := s.Reader.Refresh(ctx, history.Tree(root.Top), nil, fetch.Top); err != nil {
		return nil, err
	}
	return prolly.Segments(ctx, s.Reader, root.Top, nil)
}

// Grid returns the grid of a root.
func (s Shop) Grid(ctx context.Context, root history.Root) (Grid, error) {
	segments, err := s.Segments(ctx, root)
	grid := Grid{{}}
	for _, r := range []index.Range{index.Documents, index.Species, index.Cell, index.Time, index.Conflicts, index.Shares} {
		span := prolly.RangeSpan(byte(r))
		grid = append(grid, span.Lo, span.Hi)
	}
	for _, seg := range segments {
		grid = append(grid, seg.Anchor)
	}
	return SortKeys(grid), err
}

// Cell returns the cell that holds key.
func (g Grid) Cell(key []byte) int {
	i, found := slices.BinarySearchFunc(g, key, bytes.Compare)
	if found {
		return i
	}
	return i - 1
}

func (g Grid) span(cell int) prolly.Span {
	if cell+1 == len(g) {
		return prolly.Span{Lo: g[cell]}
	}
	return prolly.Span{Lo: g[cell], Hi: g[cell+1]}
}

// Cells is a set of a grid's cells, one bit each. A round at 200 million records
// has each of 250 builders report on 50,000.
type Cells []byte

func (g Grid) newCells() Cells { return make(Cells, (len(g)+7)/8) }

func (c Cells) set(cell int) { c[cell/8] |= 1 << (cell % 8) }

// Union returns the cells in either, and may change c.
func (c Cells) Union(o Cells) Cells {
	c = append(c, make(Cells, max(len(o)-len(c), 0))...)
	for i, b := range o {
		c[i] |= b
	}
	return c
}

// Meets reports whether some cell is in both.
func (c Cells) Meets(o Cells) bool {
	for i := range min(len(c), len(o)) {
		if c[i]&o[i] != 0 {
			return true
		}
	}
	return false
}

// Cells returns the cells that the spans reach into.
func (g Grid) Cells(spans prolly.Spans) Cells {
	cells := g.newCells()
	for _, span := range spans {
		for c := g.Cell(span.Lo); c < len(g) && (len(span.Hi) == 0 || bytes.Compare(g[c], span.Hi) < 0); c++ {
			cells.set(c)
		}
	}
	return cells
}

// Spans returns the keys of the given cells, and is never nil.
func (g Grid) Spans(cells Cells) prolly.Spans {
	spans := prolly.Spans{}
	for c := range min(len(g), 8*len(cells)) {
		if cells[c/8]&(1<<(c%8)) != 0 {
			spans = spans.Append(g.span(c))
		}
	}
	return spans
}

// Cover returns spans that hold every key of rows: the cells that have any. They
// hold under any other root too, only less tightly.
func (g Grid) Cover(rows *sheet.Set) (prolly.Spans, error) {
	cover := prolly.Spans{}
	it := rows.Read(nil, nil)
	defer it.Close()
	for it.Next() {
		span := g.span(g.Cell(it.Key()))
		if cover = cover.Append(span); span.Hi == nil {
			break
		}
		it.Seek(span.Hi, nil)
	}
	return cover, it.Err()
}
