package editblock

import (
	"sync"

	"tidewater/internal/model/record"
)

// Decoding a block takes four times the size of its edits in memory. The first touch of new memory costs about a fifth
// as much as all the rest, so it is used again.

// A Buffer is memory for the edits of one block at a time.
type Buffer struct {
	edits []record.Edit
	bytes []byte
}

// A room is memory for the columns of one table at a time.
type room struct {
	bytes arena[byte]
	cells arena[int32]
	ends  arena[uint32]
}

var (
	buffers = sync.Pool{New: func() any { return new(Buffer) }}
	rooms   = sync.Pool{New: func() any { return new(room) }}
)

// NewBuffer returns a buffer, which should be released.
func NewBuffer() *Buffer { return buffers.Get().(*Buffer) }

// Release ends the use of buf, and of the edits in it.
func (buf *Buffer) Release() { buffers.Put(buf) }

func (r *room) release() {
	r.bytes.reset()
	r.cells.reset()
	r.ends.reset()
	rooms.Put(r)
}

// An arena hands out parts of one array, with any contents.
type arena[T any] struct {
	all    []T
	used   int // may be more than there is
	wanted int // by the table before
}

// rest returns all that is left. The caller adds what it keeps to used.
func (a *arena[T]) rest() []T {
	if a.wanted > len(a.all) {
		a.all = make([]T, a.wanted+a.wanted/4)
	}
	return a.all[min(a.used, len(a.all)):]
}

func (a *arena[T]) take(n int) []T {
	rest := a.rest()
	if a.used += n; n > len(rest) {
		return make([]T, n)
	}
	return rest[:n:n]
}

func (a *arena[T]) reset() { a.wanted, a.used = a.used, 0 }
