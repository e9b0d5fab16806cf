package chunk

import (
	"context"
	"sync"
)

// A Lender is a Source that can spare a reader of many chunks their garbage.
type Lender interface {
	// Lend is Get for one chunk, which is valid only until the room is next used.
	Lend(ctx context.Context, h Hash, room *Room) (Chunk, error)
}

// A Room is memory for one chunk at a time, which stays in the processor's
// cache. It is for one goroutine.
type Room struct {
	whole, edited []byte // the chunk as its whole frame has it, and after its deltas
	base          Chunk
	how           reading
}

// reading may be asked of a nil room.
func (r *Room) reading() reading {
	if r == nil {
		return reading{}
	}
	return r.how
}

var rooms = sync.Pool{New: func() any { return new(Room) }}

// NewRoom returns a room, which should be released.
func NewRoom() *Room { return rooms.Get().(*Room) }

// Release ends the use of r, and of the chunk in it.
func (r *Room) Release() {
	if r.size() <= 1<<20 {
		rooms.Put(r)
	}
}

func (r *Room) size() int { return cap(r.whole) + cap(r.edited) }

// keep returns a copy of c that lies in r.
func (r *Room) keep(c Chunk) Chunk {
	r.edited = append(r.edited[:0], c.Data...)
	if c.Data = r.edited; c.base != nil {
		r.whole, r.base = append(r.whole[:0], c.base.Data...), *c.base
		r.base.Data, c.base = r.whole, &r.base
	}
	return c
}

// Lend implements Lender.
func (s *Store) Lend(_ context.Context, h Hash, room *Room) (Chunk, error) { return s.lend(h, room) }

func (s *Store) lend(h Hash, room *Room) (c Chunk, err error) {
	buf := borrow()
	defer buf.release()
	err = s.shared(func() (err error) {
		_, c, err = s.read(buf, h, room)
		return err
	})
	if isMissing(err) {
		return Chunk{}, &MissingError{Hashes: []Hash{h}, Damaged: err == errDamaged}
	}
	return c, err
}

// fit returns memory for n bytes: dst's if that is enough.
func fit(dst []byte, n int) []byte {
	if dst == nil {
		return make([]byte, 0, n)
	} else if cap(dst) < n {
		return make([]byte, 0, n+n/4) // it is being reused
	}
	return dst[:0]
}
