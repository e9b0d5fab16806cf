package settle

import (
	"cmp"
	"context"
	"encoding/binary"
	"math/bits"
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

// A Cover says where some rows lie, in a few bytes for each top node that has any.
// It goes by the anchors of one top tree, and holds under any other too, only less tightly.
type Cover struct {
	Top chunk.Hash `cbor:"1,keyasint,omitzero"`
	// Cells is words of 64 cells, each as two varints: the words skipped since the last, and a bit for each cell.
	Cells []byte `cbor:"2,keyasint,omitempty"`
}

// Cells is a set of the cells of one grid, to which covers are added without reading the grid.
type Cells struct{ words, spare []cellWord }

// A cellWord has a bit for each of the 64 cells from 64 times its number on. At least one is set.
type cellWord struct{ number, bits uint64 }

// eachWord passes f the words of a cover, in order.
func (c Cover) eachWord(f func(cellWord)) error {
	const most = 1 << (64 - 6)
	for in, next := wire.NewReader(c.Cells), uint64(0); in.Len() > 0; {
		skipped, set := in.Uvarint(), in.Uvarint()
		if in.Err() != nil || set == 0 || skipped >= most-next {
			return wire.ErrMalformed
		}
		f(cellWord{next + skipped, set})
		next += skipped + 1
	}
	return nil
}

// Add adds a cover's cells.
func (c *Cells) Add(cover Cover) error {
	old, merged := c.words, c.spare[:0]
	err := cover.eachWord(func(w cellWord) {
		for ; len(old) > 0 && old[0].number <= w.number; old = old[1:] {
			if old[0].number == w.number {
				w.bits |= old[0].bits
			} else {
				merged = append(merged, old[0])
			}
		}
		merged = append(merged, w)
	})
	if err == nil {
		c.words, c.spare = append(merged, old...), c.words
	}
	return err
}

// Runs returns about how many stretches of neighbouring cells a well-formed cover has.
func (c Cover) Runs() (n int) {
	_ = c.eachWord(func(w cellWord) { n += bits.OnesCount64(w.bits &^ (w.bits << 1)) })
	return n
}

// Places passes f the place in the set of each cell of a cover that was added to it.
func (c *Cells) Places(cover Cover, f func(place int)) {
	words, before := c.words, 0
	_ = cover.eachWord(func(w cellWord) { // Add has checked it
		for ; words[0].number < w.number; words = words[1:] {
			before += bits.OnesCount64(words[0].bits)
		}
		for left := w.bits; left != 0; left &= left - 1 {
			f(before + bits.OnesCount64(words[0].bits&(left&-left-1)))
		}
	})
}

// A Grid cuts all keys into cells at the anchors of a top tree. A cell's number is its path from the top, so a grid
// reads only the nodes that it is asked about, and keeps only the last path. It is for one goroutine.
type Grid struct {
	src  chunk.Source
	top  chunk.Hash
	path []gridNode // from the top down; nil until that is read
}

const (
	// A path has up to gridDepth steps of stepBits each, as no node has more than 256 entries.
	// Below that, a whole subtree is one cell.
	gridDepth = 8
	stepBits  = 8
)

// A gridNode is a top node, whose span is stretched to leave no gaps.
type gridNode struct {
	*prolly.Node
	span  prolly.Span
	place int // in its parent
}

// cell returns the keys under one of the node's entries.
func (n *gridNode) cell(i int) prolly.Span {
	span := n.span
	if i > 0 {
		span.Lo = n.Key(i)
	}
	if i+1 < n.Len() {
		span.Hi = n.Key(i + 1)
	}
	return span
}

// NewGrid returns the grid of a top tree, whose nodes are in src.
func NewGrid(src chunk.Source, top chunk.Hash) *Grid { return &Grid{src: src, top: top} }

func (g *Grid) open(ctx context.Context, s prolly.Subtree) (*prolly.Node, error) {
	c, err := chunk.GetOne(ctx, g.src, s.Hash)
	if err != nil {
		return nil, err
	}
	return s.Open(c)
}

// descend returns the cell that pick leads to, and its keys. pick is given the steps that are left after its own.
// An empty tree is one cell, with no steps.
func (g *Grid) descend(ctx context.Context, pick func(n *prolly.Node, left int) int) (cell uint64, span prolly.Span, err error) {
	if g.path == nil && !g.top.IsZero() {
		root, err := g.open(ctx, prolly.Subtree{Hash: g.top, Kind: prolly.Top})
		if err != nil {
			return 0, span, err
		}
		g.path = make([]gridNode, min(int(root.Level()), gridDepth))
		g.path[0].Node = root
	}
	for depth := range g.path {
		n, under := &g.path[depth], g.path[depth+1:]
		i := pick(n.Node, len(under))
		if i >= n.Len() || n.Len() > 1<<stepBits {
			return 0, span, wire.ErrMalformed
		}
		if cell, span = cell<<stepBits|uint64(i), n.cell(i); len(under) > 0 && (under[0].Node == nil || under[0].place != i) {
			child, err := g.open(ctx, n.Child(prolly.Subtree{Span: n.span}, i))
			if err != nil {
				return 0, span, err
			}
			clear(under)
			under[0] = gridNode{child, span, i}
		}
	}
	return cell, span, nil
}

// Cover returns the cells that have any of the rows.
func (g *Grid) Cover(ctx context.Context, rows *extsort.Set) (Cover, error) {
	cover := Cover{Top: g.top}
	var word cellWord
	var next uint64 // the number after that of the last word written
	flush := func() {
		if word.bits != 0 {
			cover.Cells, next = binary.AppendUvarint(binary.AppendUvarint(cover.Cells, word.number-next), word.bits), word.number+1
		}
	}
	it := rows.Read(nil, nil)
	defer it.Close()
	for it.Next() {
		cell, span, err := g.descend(ctx, func(n *prolly.Node, _ int) int {
			i, starts := n.Search(it.Key())
			if starts {
				return i
			}
			return max(i-1, 0)
		})
		if err != nil {
			return Cover{}, err
		}
		if cell/64 != word.number {
			flush()
			word = cellWord{number: cell / 64}
		}
		if word.bits |= 1 << (cell % 64); len(span.Hi) == 0 {
			break
		}
		it.Seek(span.Hi, nil)
	}
	flush()
	return cover, it.Err()
}

// Spans returns the keys of a cover of this grid, with neighbours joined.
func (g *Grid) Spans(ctx context.Context, cover Cover) (prolly.Spans, error) {
	var cells Cells
	if err := cells.Add(cover); err != nil {
		return nil, err
	}
	spans, err := g.Keys(ctx, cells)
	return spans.Union(nil), err
}

// Keys returns the span of each of some cells of this grid.
func (g *Grid) Keys(ctx context.Context, cells Cells) (prolly.Spans, error) {
	n := 0
	for _, w := range cells.words {
		n += bits.OnesCount64(w.bits)
	}
	spans := make(prolly.Spans, 0, min(n, 1<<20)) // the cells are another station's word
	for _, w := range cells.words {
		for rest := w.bits; rest != 0; rest &= rest - 1 {
			cell := 64*w.number + uint64(bits.TrailingZeros64(rest))
			found, span, err := g.descend(ctx, func(_ *prolly.Node, left int) int { return int(cell >> (left * stepBits) % (1 << stepBits)) })
			if err != nil || found != cell {
				return nil, cmp.Or(err, wire.ErrMalformed)
			}
			spans = append(spans, span)
		}
	}
	return spans, nil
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
