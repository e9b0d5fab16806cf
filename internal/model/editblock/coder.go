package editblock

import (
	"bytes"

	"tidewater/internal/base/coding"
)

// A coder is an arithmetic coder with a heap of text on the side.
type coder struct {
	coding.Coder
	failed bool
	heap   []byte // written so far, or still unread
	budget int    // decoding: how many more bytes of edits there may be
}

func newEncoder() *coder { return &coder{Coder: coding.NewEncoder()} }

func newDecoder(stream, heap []byte) *coder {
	return &coder{Coder: coding.NewDecoder(stream), heap: heap, budget: MaxRaw}
}

// spend accounts for n decoded bytes, and reports whether decoding may go on.
func (c *coder) spend(n int) bool {
	if c.budget -= n; c.budget < 0 {
		c.failed = true
	}
	return !c.failed
}

// text passes bytes, none of them zero, through the heap.
func (c *coder) text(b []byte) []byte {
	if !c.Decoding {
		c.heap = append(append(c.heap, b...), 0)
		return b
	}
	b, rest, ok := bytes.Cut(c.heap, []byte{0})
	c.heap, c.failed = rest, c.failed || !ok
	return b
}

func one(yes bool) int {
	if yes {
		return 1
	}
	return 0
}
