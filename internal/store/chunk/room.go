package chunk

import (
	"context"
	"crypto/sha256"
	"encoding"
	"hash"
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

	digest resumable
	states []byte // of the digest, after each stride of the chunk
	sum    Hash
}

type resumable interface {
	hash.Hash
	encoding.BinaryAppender
	encoding.BinaryUnmarshaler
}

const (
	hashStride = 1024
	maxStrides = 64
)

var rooms = sync.Pool{New: func() any { return &Room{digest: sha256.New().(resumable)} }}

// NewRoom returns a room, which should be released.
func NewRoom() *Room { return rooms.Get().(*Room) }

// Release ends the use of r, and of the chunk in it.
func (r *Room) Release() {
	if cap(r.whole)+cap(r.edited) <= 1<<20 {
		rooms.Put(r)
	}
}

// sum hashes c's data. If that is in a room, it notes how far it had got at each stride.
func (c Chunk) sum() Hash {
	r, data := c.room, c.Data
	if r == nil {
		return Sum(data)
	}
	r.digest.Reset()
	r.states = r.states[:0]
	for n := 0; len(data) > hashStride && n < maxStrides; n, data = n+1, data[hashStride:] {
		r.digest.Write(data[:hashStride])
		r.states, _ = r.digest.AppendBinary(r.states) // it can't fail
	}
	return r.finish(data)
}

func (r *Room) finish(rest []byte) Hash {
	r.digest.Write(rest)
	r.digest.Sum(r.sum[:0])
	return r.sum
}

// NewLike is New for data that may start as like does. If like is on loan,
// what they share was hashed when it was checked, and is not hashed again.
func NewLike(data []byte, like Chunk) Chunk {
	r := like.room
	if r == nil || len(r.states) == 0 {
		return New(data)
	}
	strides := min((len(like.Data)-1)/hashStride, maxStrides)
	size, shared := len(r.states)/strides, min(commonPrefix(data, like.Data)/hashStride, strides)
	if shared == 0 || r.digest.UnmarshalBinary(r.states[(shared-1)*size:shared*size]) != nil {
		return New(data)
	}
	return Chunk{Hash: r.finish(data[shared*hashStride:]), Data: data}
}

// Lend implements Lender.
func (s *Store) Lend(_ context.Context, h Hash, room *Room) (c Chunk, err error) {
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
