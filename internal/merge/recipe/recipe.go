// Package recipe brings a boat's kept area from one root to the next for about
// the price of what others changed there.
//
// The boat holds the selected nodes of the old root, and knows what its own
// edits made of their records. A recipe tells it how to make one segment of the
// new root out of those: which subtrees stay, which rows to copy, where its own
// rows go, and in full only the rest. No hash of a rebuilt node is sent. The
// segment's hash, which the boat has from the top tree, checks them all.
//
// A recipe is never trusted and never needed. Nodes are stored under the hash
// of what was made, so a wrong recipe leaves only garbage and a segment that is
// still missing, to be fetched in the usual way.
//
// A recipe is a list of the steps below, in pages. It is done when the stack holds just the segment.
// journal/kept-refresh.md has the measurements.
package recipe

import (
	"bytes"
	"context"
	"sort"

	"tidewater/internal/model/history"
	"tidewater/internal/model/index"
	"tidewater/internal/store/chunk"
	"tidewater/internal/store/prolly"
)

// An Order asks for the recipes of one kept selection.
type Order struct {
	Select index.Selection
	// Known is the old root, and those of the boat's pending commits that the new root holds.
	Known    history.Version
	Segments []Segment
}

// A Segment of the new root comes with the selected segments of the old that overlap it.
type Segment struct {
	New prolly.Subtree
	Old []prolly.Subtree
	// Gaps has the spans of the selected nodes under Old that the boat lacks.
	Gaps prolly.Spans `cbor:",omitempty"`
}

// A Page is a part of one segment's recipe. It ends between two nodes.
type Page struct {
	_      struct{} `cbor:",toarray"`
	Steps  []byte
	Prints []byte   // of the rows that takeOwn takes
	Rows   [][]byte // the rows that takeSent takes, packed as leaves for the downlink's codec
}

// A step is a byte and its operands. The first three add rows to a leaf; the
// next four push a node on a stack.
const (
	takeOld   = iota // leaf (from the last one), row (from where the last left off), rows
	takeOwn          // rows: each is the boat's next whose key has the next print
	takeSent         // rows
	endLeaf          //
	endInner         // level, children: these are taken off the stack
	keepOld          // place in the catalogue (from where the last left off), subtrees
	point            // first key, hash, count: a subtree that the boat doesn't keep
	skipOwnTo        // key: passes the boat's own rows under such subtrees
)

// printBytes is how much of a key's hash picks one of the boat's own rows. The
// next row is nearly always the right one; it is not if others moved its record.
const printBytes = 2

// A catalogue lists what the boat knows of the old root around one segment. Both
// ends make the same list, so steps can refer to places in it.
type catalogue struct {
	subtrees []prolly.Subtree // the old segments, then the children of each selected node
	leaves   []int            // the places of the selected leaves, in key order
}

func newCatalogue(ctx context.Context, src chunk.Source, seg Segment, sel prolly.Selector) (*catalogue, error) {
	c := &catalogue{}
	return c, c.add(ctx, src, seg.Old, outside{seg.Gaps, within{seg.New.Span, sel}})
}

func (c *catalogue) add(ctx context.Context, src chunk.Source, siblings []prolly.Subtree, sel prolly.Selector) error {
	first := len(c.subtrees)
	c.subtrees = append(c.subtrees, siblings...)
	for i, s := range siblings {
		if !sel.Overlaps(s.Span.Lo, s.Span.Hi) {
			continue
		}
		if s.Kind == prolly.Leaf {
			c.leaves = append(c.leaves, first+i)
			continue
		}
		n, err := open(ctx, src, s)
		if err == nil {
			err = c.add(ctx, src, n.Children(s), sel)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

func (c *catalogue) leaf(i int) prolly.Subtree { return c.subtrees[c.leaves[i]] }

// within selects what sel does, in a span.
type within struct {
	span prolly.Span
	sel  prolly.Selector
}

func (w within) Overlaps(lo, hi []byte) bool {
	return w.span.Overlaps(prolly.Span{Lo: lo, Hi: hi}) && (w.sel == nil || w.sel.Overlaps(lo, hi))
}

// outside selects what sel does, but for whatever lies wholly in a gap.
type outside struct {
	gaps prolly.Spans
	sel  prolly.Selector
}

func (o outside) Overlaps(lo, hi []byte) bool {
	after := sort.Search(len(o.gaps), func(i int) bool { return bytes.Compare(o.gaps[i].Lo, lo) > 0 })
	return o.sel.Overlaps(lo, hi) && (after == 0 || !o.gaps[after-1].Covers(prolly.Span{Lo: lo, Hi: hi}))
}

func open(ctx context.Context, src chunk.Source, s prolly.Subtree) (*prolly.Node, error) {
	c, err := chunk.GetOne(ctx, src, s.Hash)
	if err != nil {
		return nil, err
	}
	return s.Open(c)
}

// A cursor is where the last steps left off. Operands are relative to it, and so mostly zero.
type cursor struct{ leaf, row, kept int }

// rowIn returns the row of a leaf that takeOld counts from.
func (c cursor) rowIn(leaf int) int {
	if leaf != c.leaf {
		return 0
	}
	return c.row
}
