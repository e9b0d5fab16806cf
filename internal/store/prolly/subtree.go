package prolly

import (
	"context"
	"errors"
	"fmt"

	"tidewater/internal/store/chunk"
)

// ErrMalformed marks a node or tree that no correct builder would produce.
var ErrMalformed = errors.New("malformed tree")

func malformed(h chunk.Hash, format string, args ...any) error {
	return fmt.Errorf("%w: node %s %s", ErrMalformed, h.Short(), fmt.Sprintf(format, args...))
}

// Kind says what a node's entries are. It is the node's first byte.
type Kind byte

const (
	Unknown Kind = iota // the root of a tree, not yet read
	Leaf                // keys and values
	Inner               // the nodes one level down, in a segment or a plain tree
	Top                 // segments at level 1, top nodes above that
)

func (k Kind) String() string {
	switch k {
	case Leaf:
		return "leaf"
	case Inner:
		return "inner"
	case Top:
		return "top"
	}
	return "unknown"
}

// A Ref names a subtree by its first key, its hash and the number of entries
// in its leaves. A zero Hash is the empty tree.
type Ref struct {
	Key   []byte
	Hash  chunk.Hash
	Count uint64
}

// A Subtree is all that is known of a node before it is read. A field left at
// zero claims nothing, so Subtree{Hash: root} is a whole tree.
type Subtree struct {
	Hash   chunk.Hash `cbor:"1,keyasint"`           // zero if the subtree is empty
	Count  uint64     `cbor:"2,keyasint,omitempty"` // entries in its leaves
	Span   Span       `cbor:"3,keyasint"`           // holds all its keys, and no other key of the tree
	Anchor []byte     `cbor:"4,keyasint,omitempty"` // of the segment it is or lies in; nil in top nodes and plain trees
	Kind   Kind       `cbor:"5,keyasint,omitempty"`
	Level  uint8      `cbor:"6,keyasint,omitempty"` // zero for leaves, and for the root of a segment or tree
}

// Open decodes c, and checks that it is the node that s describes.
//
// These checks bound the work that a hostile tree can cause: levels fall on
// the way down, and siblings have disjoint spans, so no walk meets a node twice.
func (s Subtree) Open(c chunk.Chunk) (*Node, error) {
	n, err := Decode(c)
	if err != nil {
		return nil, err
	}
	if err := s.describes(n); err != nil {
		return nil, err
	}
	return n, nil
}

func (s Subtree) describes(n *Node) error {
	switch {
	case n.chunk.Hash != s.Hash:
		return malformed(n.chunk.Hash, "came in place of %s", s.Hash.Short())
	case s.Kind != Unknown && s.Kind != n.kind:
		return malformed(s.Hash, "is of kind %v, not %v", n.kind, s.Kind)
	case s.Level != 0 && s.Level != n.level:
		return malformed(s.Hash, "is at level %d, not %d", n.level, s.Level)
	case s.Count != 0 && s.Count != n.count:
		return malformed(s.Hash, "holds %d entries, not %d", n.count, s.Count)
	case !s.Span.Contains(n.Key(0)) || !below(n.Key(n.Len()-1), s.Span.Hi):
		return malformed(s.Hash, "has keys outside its span")
	}
	return nil
}

// readBatch is how many subtrees of a caller's list are read at once.
const readBatch = 64

// batchBytes is about the most that one batch may unpack. The children of a node of ordinary records take a tenth of that.
const batchBytes = 32 << 20

// read fetches the chunks of subtrees in one batch. If there are more than two, it may fail with chunk.ErrLargeBatch.
func read(ctx context.Context, src chunk.Source, subtrees []Subtree) ([]chunk.Chunk, error) {
	if ctx.Err() != nil {
		return nil, context.Cause(ctx)
	}
	if len(subtrees) == 0 {
		return nil, nil
	}
	hashes := make([]chunk.Hash, len(subtrees))
	for i := range subtrees {
		hashes[i] = subtrees[i].Hash
	}
	if len(hashes) > 2 {
		ctx = chunk.WithBatchLimit(ctx, batchBytes)
	}
	return src.Get(ctx, hashes)
}

// inOrder returns the subtrees that aren't empty, having checked that their
// spans ascend without overlap.
func inOrder(subtrees []Subtree) ([]Subtree, error) {
	kept := make([]Subtree, 0, len(subtrees))
	for _, s := range subtrees {
		if s.Hash.IsZero() {
			continue
		}
		if !below(s.Span.Lo, s.Span.Hi) || len(kept) > 0 && below(s.Span.Lo, kept[len(kept)-1].Span.Hi) {
			return nil, malformed(s.Hash, "has a span that is empty or out of order")
		}
		kept = append(kept, s)
	}
	return kept, nil
}
