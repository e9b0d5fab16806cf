package prolly

import (
	"bytes"
	"context"

	"tidewater/internal/store/chunk"
)

// Check reads all of root, and returns ErrMalformed unless it is the canonical
// tree for its entries. root is a plain tree if bits is negative, one segment
// if it has an Anchor, and otherwise a whole tree of segments.
func Check(ctx context.Context, src chunk.Source, root Subtree, bits int) error {
	switch {
	case root.Hash.IsZero():
		return nil
	case bits < 0, len(root.Anchor) > 0:
		return checkOne(ctx, src, root, bits)
	}
	segments, err := Segments(ctx, src, root.Hash, nil)
	if err != nil {
		return err
	}
	for _, s := range segments {
		if err := checkOne(ctx, src, s, bits); err != nil {
			return err
		}
	}
	top, err := EditTop(ctx, src, discard{}, chunk.Hash{}, segments)
	if err != nil {
		return err
	}
	return sameRoot(root.Hash, top)
}

func checkOne(ctx context.Context, src chunk.Source, root Subtree, bits int) error {
	c := NewChecker(root, bits)
	if err := Walk(ctx, src, []Subtree{root}, nil, nil, func(_ Subtree, n *Node) error { return c.Visit(n) }); err != nil {
		return err
	}
	return c.Finish()
}

// A Checker is Check of one segment or plain tree, for a caller that walks it
// anyway. It builds the entries afresh, and expects the same hash.
type Checker struct {
	root     Subtree
	bits     int
	atAnchor bool
	builder  builder
}

// NewChecker returns a Checker of a segment, or of a plain tree if bits is negative.
func NewChecker(root Subtree, bits int) *Checker {
	// An implicit anchor is not among the keys.
	return &Checker{root: root, bits: bits, atAnchor: len(root.Anchor) > 1, builder: builder{chunks: chunk.NewRewriter(discard{})}}
}

// Visit takes the next node of a walk of the whole tree.
func (c *Checker) Visit(n *Node) error {
	if n.kind != Leaf {
		return nil
	}
	for i := 0; i < n.Len() && c.bits >= 0; i++ {
		switch key, s := n.Key(i), &c.root; {
		case c.atAnchor && !(bytes.Equal(key, s.Anchor) && IsAnchor(key, c.bits)):
			return malformed(s.Hash, "is a segment that doesn't start at an anchor %q", s.Anchor)
		case !c.atAnchor && IsAnchor(key, c.bits):
			return malformed(s.Hash, "is a segment that runs past the anchor %q", key)
		case key[0] != s.Anchor[0]:
			return malformed(s.Hash, "is a segment with the key %q of another range", key)
		}
		c.atAnchor = false
	}
	return c.builder.splice(n, 0, n.Len()) // which doesn't hash a leaf that comes out as it was
}

// Finish returns ErrMalformed unless the tree is the canonical one for its entries.
func (c *Checker) Finish() error {
	ref, _, err := c.builder.finish()
	if err != nil {
		return err
	}
	return sameRoot(c.root.Hash, ref.Hash)
}

func sameRoot(got, want chunk.Hash) error {
	if got != want {
		return malformed(got, "is not canonical: its entries build %s", want.Short())
	}
	return nil
}

type discard struct{}

func (discard) Put(_, _ chunk.Chunk) error { return nil }
