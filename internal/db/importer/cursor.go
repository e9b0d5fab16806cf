package importer

import (
	"cmp"
	"context"
	"errors"

	"tidewater/internal/store/chunk"
	"tidewater/internal/store/prolly"
)

// A cursor reads a plain tree of the store, from one goroutine. It holds the path to the last leaf that it read, so
// that ids near each other cost a search of that leaf.
type cursor struct {
	store *chunk.Store
	root  chunk.Hash
	path  []pathNode
}

type pathNode struct {
	prolly.Subtree
	node     *prolly.Node // nil if it is lost
	children []prolly.Subtree
}

// get returns a key's value, or nil. It fails with errDamaged if a node on the way is lost.
func (c *cursor) get(ctx context.Context, key []byte) (_ []byte, err error) {
	if c.root.IsZero() {
		return nil, nil
	}
	for len(c.path) > 0 && !c.path[len(c.path)-1].Span.Contains(key) {
		c.path = c.path[:len(c.path)-1]
	}
	if len(c.path) == 0 {
		err = c.descend(ctx, prolly.Subtree{Hash: c.root})
	}
	for err == nil {
		at := &c.path[len(c.path)-1]
		if at.node == nil {
			return nil, errDamaged
		}
		i, found := at.node.Search(key)
		switch leaf := at.node.Kind() == prolly.Leaf; {
		case leaf && found:
			return at.node.Value(i), nil
		case leaf || !found && i == 0:
			return nil, nil
		case !found:
			i--
		}
		err = c.descend(ctx, at.children[i])
	}
	return nil, err
}

func (c *cursor) descend(ctx context.Context, s prolly.Subtree) error {
	at, err := c.open(ctx, s)
	if err == nil {
		c.path = append(c.path, at)
	}
	return err
}

func (c *cursor) open(ctx context.Context, s prolly.Subtree) (pathNode, error) {
	at := pathNode{Subtree: s}
	var read chunk.Chunk
	err := c.store.Steadily(func() (err error) { read, err = chunk.GetOne(ctx, c.store, s.Hash); return err })
	if err == nil {
		if at.node, err = s.Open(read); err == nil {
			at.children = at.node.Children(s)
		}
	}
	if _, lost := errors.AsType[*chunk.MissingError](err); lost {
		err = nil
	}
	return at, err
}

// each passes f the entries of a span, in order. f may use the cursor, and wait for peers.
func (c *cursor) each(ctx context.Context, span prolly.Span, f func(key, value []byte) error) error {
	if c.root.IsZero() {
		return nil
	}
	return c.eachUnder(ctx, prolly.Subtree{Hash: c.root}, span, f)
}

func (c *cursor) eachUnder(ctx context.Context, s prolly.Subtree, span prolly.Span, f func(key, value []byte) error) error {
	at, err := c.open(ctx, s)
	if err != nil || at.node == nil {
		return cmp.Or(err, errDamaged)
	}
	for i := 0; i < at.node.Len() && err == nil; i++ {
		switch leaf := at.node.Kind() == prolly.Leaf; {
		case leaf && span.Contains(at.node.Key(i)):
			err = f(at.node.Key(i), at.node.Value(i))
		case !leaf && at.children[i].Span.Overlaps(span):
			err = c.eachUnder(ctx, at.children[i], span, f)
		}
	}
	return cmp.Or(err, context.Cause(ctx))
}
