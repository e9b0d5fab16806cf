package prolly

import (
	"context"

	"tidewater/internal/store/chunk"
)

// Backward passes f the entries under s, last first, for as long as f returns true. It reads no node beyond those, and
// reports whether f wants more.
func Backward(ctx context.Context, src chunk.Source, s Subtree, f func(key, value []byte) bool) (more bool, err error) {
	if s.Hash.IsZero() {
		return true, nil
	}
	c, err := chunk.GetOne(ctx, src, s.Hash)
	if err != nil {
		return false, err
	}
	n, err := s.Open(c)
	if err != nil {
		return false, err
	}
	more = true
	for i := n.Len() - 1; i >= 0 && more; i-- {
		if n.kind == Leaf {
			more = f(n.Key(i), n.Value(i))
		} else {
			more, err = Backward(ctx, src, n.child(&s, i), f)
		}
	}
	return more, err
}
