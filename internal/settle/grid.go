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

// Spans returns the keys of the given cells, which must ascend. It leaves out numbers that are no cell.
func (g Grid) Spans(cells []uint32) (spans prolly.Spans) {
	for _, c := range cells {
		if int(c) < len(g) {
			spans = append(spans, g.span(int(c)))
		}
	}
	return spans
}

// Cover returns spans that hold every key of rows: in each cell, from the first
// key on. They hold under any other root too, only less tightly.
func (g Grid) Cover(rows *sheet.Set) (prolly.Spans, error) {
	var cover prolly.Spans
	it := rows.Read(nil, nil)
	defer it.Close()
	for it.Next() {
		span := prolly.Span{Lo: bytes.Clone(it.Key()), Hi: g.span(g.Cell(it.Key())).Hi}
		cover = append(cover, span)
		if span.Hi == nil {
			break
		}
		it.Seek(span.Hi, nil)
	}
	return cover, it.Err()
}
