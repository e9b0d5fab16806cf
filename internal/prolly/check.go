package prolly

import (
	"bytes"
	"context"

	"tidewater/internal/chunk"
)

// Check reads all of root, and returns ErrMalformed unless it is the canonical
// tree for its entries. root is a plain tree if bits is negative, one segment
// if it has an Anchor, and otherwise a whole tree of segments.
func Check(ctx context.Context, src chunk.Source, root Subtree, bits int) error {
	switch {
	case root.Hash.IsZero():
		return nil
	case bits < 0:
		return checkShape(ctx, src, root, func([]byte) error { return nil })
	case len(root.Anchor) > 0:
		return checkSegment(ctx, src, root, bits)
	}
	segments, err := Segments(ctx, src, root.Hash, nil)
	if err != nil {
		return err
	}
	for _, s := range segments {
		if err := checkSegment(ctx, src, s, bits); err != nil {
			return err
		}
	}
	top, err := EditTop(ctx, src, discard{}, chunk.Hash{}, segments)
	if err != nil {
		return err
	}
	return sameRoot(root.Hash, top)
}

func checkSegment(ctx context.Context, src chunk.Source, s Subtree, bits int) error {
	atAnchor := len(s.Anchor) > 1 // an implicit anchor is not among the keys
	return checkShape(ctx, src, s, func(key []byte) error {
		switch {
		case atAnchor && !(bytes.Equal(key, s.Anchor) && IsAnchor(key, bits)):
			return malformed(s.Hash, "is a segment that doesn't start at an anchor %q", s.Anchor)
		case !atAnchor && IsAnchor(key, bits):
			return malformed(s.Hash, "is a segment that runs past the anchor %q", key)
		case key[0] != s.Anchor[0]:
			return malformed(s.Hash, "is a segment with the key %q of another range", key)
		}
		atAnchor = false
		return nil
	})
}

// checkShape builds the entries of root afresh, and expects the same hash.
func checkShape(ctx context.Context, src chunk.Source, root Subtree, checkKey func([]byte) error) error {
	b := builder{sink: discard{}}
	err := Scan(ctx, src, []Subtree{root}, nil, func(key, value []byte) error {
		if err := checkKey(key); err != nil {
			return err
		}
		return b.add(key, value)
	})
	if err != nil {
		return err
	}
	ref, _, err := b.finish()
	if err != nil {
		return err
	}
	return sameRoot(root.Hash, ref.Hash)
}

func sameRoot(got, want chunk.Hash) error {
	if got != want {
		return malformed(got, "is not canonical: its entries build %s", want.Short())
	}
	return nil
}

type discard struct{}

func (discard) Put(_, _ chunk.Chunk) error { return nil }
