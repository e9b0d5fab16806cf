package settle

import (
	"bytes"
	"context"
	"encoding/binary"
	"slices"

	"tidewater/internal/base/wire"
	"tidewater/internal/merge/fetch"
	"tidewater/internal/model/history"
	"tidewater/internal/model/index"
	"tidewater/internal/store/chunk"
	"tidewater/internal/store/extsort"
	"tidewater/internal/store/prolly"
)

// Segments returns all of a root's segments.
func (s Merger) Segments(ctx context.Context, root history.Root) ([]prolly.Subtree, error) {
	if err := s.Reader.Refresh(ctx, history.Tree(root.Top), nil, fetch.Top); err != nil {
		return nil, err
	}
	return prolly.Segments(ctx, s.Reader, root.Top, nil)
}

// A Cover says where some rows lie, in about two bytes for each stretch of segments.
// It goes by the anchors of one top tree, and holds under any other too, only less tightly.
type Cover struct {
	Top chunk.Hash `cbor:"1,keyasint,omitzero"`
	// Cells is runs of cells, each as two varints: the cells since the last run, and its own.
	Cells []byte `cbor:"2,keyasint,omitempty"`
}

// Runs returns how many runs of cells a well-formed cover has.
func (c Cover) Runs() int {
	continued := 0
	for _, b := range c.Cells {
		continued += int(b >> 7)
	}
	return (len(c.Cells) - continued) / 2
}

// Cells is a set of the cells of one grid, to which covers are added without reading the grid.
type Cells struct{ runs, spare []cellRun }

type cellRun struct{ start, end uint64 }

// Add adds a cover's cells, and returns how many runs it has.
func (c *Cells) Add(cover Cover) (runs int, err error) {
	old, merged := c.runs, c.spare[:0]
	put := func(r cellRun) {
		if n := len(merged); n > 0 && r.start <= merged[n-1].end {
			merged[n-1].end = max(merged[n-1].end, r.end)
		} else {
			merged = append(merged, r)
		}
	}
	for in, end := wire.NewReader(cover.Cells), uint64(0); in.Len() > 0; runs++ {
		start := end + in.Uvarint()
		if start < end || in.Err() != nil {
			return 0, wire.ErrMalformed
		}
		if end = start + in.Uvarint(); end <= start {
			return 0, wire.ErrMalformed
		}
		for ; len(old) > 0 && old[0].start <= start; old = old[1:] {
			put(old[0])
		}
		put(cellRun{start, end})
	}
	for _, r := range old {
		put(r)
	}
	c.runs, c.spare = merged, c.runs
	return runs, nil
}

// A Grid cuts all keys into cells at the anchors of a top tree. A cell's number is its path
// from the top, so a grid reads only the nodes that it is asked about. It is for one goroutine.
type Grid struct {
	src   chunk.Source
	root  gridNode
	depth int
}

const (
	// A path has up to gridDepth steps of stepBits each. Below that, a whole subtree is one cell.
	gridDepth = 4
	stepBits  = 15
)

type gridNode struct {
	prolly.Subtree
	children []gridNode // nil until it is read
}

// NewGrid returns the grid of a top tree, whose nodes are in src.
func NewGrid(src chunk.Source, top chunk.Hash) *Grid {
	return &Grid{src: src, root: gridNode{Subtree: prolly.Subtree{Hash: top, Kind: prolly.Top}}, depth: -1}
}

// open reads a node's children. Their spans are stretched to leave no gaps.
func (g *Grid) open(ctx context.Context, n *gridNode) error {
	if n.children != nil {
		return nil
	}
	c, err := chunk.GetOne(ctx, g.src, n.Hash)
	if err != nil {
		return err
	}
	node, err := n.Open(c)
	if err != nil {
		return err
	}
	children := node.Children(n.Subtree)
	if len(children) > 1<<stepBits {
		return wire.ErrMalformed
	}
	n.children = make([]gridNode, 0, len(children))
	for i, child := range children {
		if child.Span = n.Span; i > 0 {
			child.Span.Lo = node.Key(i)
		}
		if i+1 < len(children) {
			child.Span.Hi = node.Key(i + 1)
		}
		n.children = append(n.children, gridNode{Subtree: child})
	}
	return nil
}

// descend returns the cell that pick leads to, and its keys. pick is given the steps that are left after its own.
func (g *Grid) descend(ctx context.Context, pick func(children []gridNode, left int) int) (cell uint64, _ prolly.Span, err error) {
	if g.depth < 0 {
		if err := g.measure(ctx); err != nil {
			return 0, prolly.Span{}, err
		}
	}
	n := &g.root
	for left := g.depth - 1; left >= 0; left-- {
		if err := g.open(ctx, n); err != nil {
			return 0, prolly.Span{}, err
		}
		i := pick(n.children, left)
		if i >= len(n.children) {
			return 0, prolly.Span{}, wire.ErrMalformed
		}
		cell, n = cell<<stepBits|uint64(i), &n.children[i]
	}
	return cell, n.Span, nil
}

// measure finds how many steps a path has. An empty tree is one cell, with none.
func (g *Grid) measure(ctx context.Context) error {
	depth := 0
	if !g.root.Hash.IsZero() {
		if err := g.open(ctx, &g.root); err != nil {
			return err
		}
		if depth = 1; g.root.children[0].Kind == prolly.Top {
			depth += int(g.root.children[0].Level)
		}
	}
	g.depth = min(depth, gridDepth)
	return nil
}

// Cover returns the cells that have any of the rows.
func (g *Grid) Cover(ctx context.Context, rows *extsort.Set) (Cover, error) {
	cover := Cover{Top: g.root.Hash}
	var last, start, end uint64 // of the run before, and of this one
	flush := func() {
		if end > start {
			cover.Cells, last = binary.AppendUvarint(binary.AppendUvarint(cover.Cells, start-last), end-start), end
		}
	}
	it := rows.Read(nil, nil)
	defer it.Close()
	for it.Next() {
		cell, span, err := g.descend(ctx, func(children []gridNode, _ int) int {
			i, _ := slices.BinarySearchFunc(children, it.Key(), func(n gridNode, key []byte) int {
				if len(n.Span.Hi) == 0 || bytes.Compare(key, n.Span.Hi) < 0 {
					return 1
				}
				return -1
			})
			return i
		})
		if err != nil {
			return Cover{}, err
		}
		if cell != end {
			flush()
			start = cell
		}
		if end = cell + 1; len(span.Hi) == 0 {
			break
		}
		it.Seek(span.Hi, nil)
	}
	flush()
	return cover, it.Err()
}

// Spans returns the keys of a cover of this grid.
func (g *Grid) Spans(ctx context.Context, cover Cover) (prolly.Spans, error) {
	var cells Cells
	if _, err := cells.Add(cover); err != nil {
		return nil, err
	}
	return g.Keys(ctx, cells)
}

// Keys returns the keys of some cells of this grid.
func (g *Grid) Keys(ctx context.Context, cells Cells) (spans prolly.Spans, err error) {
	spanOf := func(cell uint64) (span prolly.Span) {
		if err == nil {
			var found uint64
			found, span, err = g.descend(ctx, func(_ []gridNode, left int) int { return int(cell >> (left * stepBits) % (1 << stepBits)) })
			if err == nil && found != cell {
				err = wire.ErrMalformed
			}
		}
		return span
	}
	for _, r := range cells.runs {
		spans = spans.Append(prolly.Span{Lo: spanOf(r.start).Lo, Hi: spanOf(r.end - 1).Hi})
	}
	return spans, err
}

// The keys that each stage can change.
var (
	DocumentKeys = rangeSpans(index.Documents)
	DerivedKeys  = rangeSpans(index.Species, index.Cell, index.Time, index.Conflicts, index.Shares)
)

func rangeSpans(ranges ...index.Range) (spans prolly.Spans) {
	for _, r := range slices.Sorted(slices.Values(ranges)) {
		spans = spans.Append(prolly.RangeSpan(byte(r)))
	}
	return spans
}
