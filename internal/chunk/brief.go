package chunk

import (
	"cmp"
	"encoding/binary"
	"math/rand/v2"
	"slices"
	"sort"
	"sync"

	"tidewater/internal/wire"
)

// A store keeps chains short by now and then writing a chunk whole, or as one delta with all the
// edits since it was. That repeats what every holder of the chunk's predecessor has. So they are sent
// only the latest edits (Brief), and each shortens its own chain (Store.PutBrief).

// Brief returns the frame to send to a store that holds like. stored is what Pack made of c and like.
func Brief(stored Frame, c, like Chunk) Frame {
	limit := len(stored.Body) - leastGain
	if !stored.Base.IsZero() {
		limit = MaxSize // the receiver may lack any other base
	}
	if limit <= 0 || stored.Base == like.Hash || like.Hash.IsZero() || like.Hash == c.Hash {
		return stored
	}
	buf := borrow()
	defer buf.release()
	var ok bool
	if buf.b, ok = appendDelta(buf.b[:0], like.Data, c.Data, limit); !ok {
		return stored
	}
	return Frame{Hash: c.Hash, Base: like.Hash, Body: slices.Clone(buf.b)}
}

// leastGain is the fewest bytes that are worth the risk of the receiver's having to make the chunk whole.
const leastGain = 128

// PutBrief is PutFrame, but keeps f's chain within the bounds that Pack does.
func (s *Store) PutBrief(f Frame) error { return s.putFrame(f, s.storeBrief) }

func (s *Store) storeBrief(f Frame) error {
	if f.Base.IsZero() {
		return s.append(f, nil)
	}
	var scratch [maxDeltas + 1]row
	bases, err := s.chain(scratch[:0], keyOf(f.Base))
	if err != nil {
		return err
	}
	deltas, whole := bases[:len(bases)-1], bases[len(bases)-1:]
	room := int(whole[0].size)
	for _, r := range deltas {
		room -= int(r.size) - deltaOverhead
	}
	switch {
	case inChain(f.Hash, bases):
	case len(deltas) == 0 || len(deltas) < maxDeltas && len(f.Body) <= room:
		return s.append(f, bases)
	default:
		j := newJoiner()
		defer j.release()
		if joined, ok := s.joinDeltas(j, deltas, f); ok && len(joined.Body) <= int(whole[0].size)/2 {
			return s.append(joined, whole)
		}
	}
	return s.storeWhole(f, bases)
}

// deltaOverhead is what a record adds to a delta's body.
const deltaOverhead = headerSize + 2*len(Hash{})

// joinDeltas returns one delta that does what a chain's deltas and then f do. It reads no whole chunk,
// which would take several times as long. If it fails, a read of the chain will say why.
func (s *Store) joinDeltas(j *joiner, deltas []row, f Frame) (_ Frame, ok bool) {
	buf := borrow()
	defer buf.release()
	joined, trial := Frame{Hash: f.Hash}, newTrial()
	defer trial.release()
	for _, r := range slices.Backward(deltas) {
		delta, err := s.readFrame(buf, r)
		if err != nil || !j.apply(delta.Body) || !trial.apply(delta.Body) {
			return Frame{}, false
		}
		joined.Base = cmp.Or(joined.Base, delta.Base)
	}
	if !j.apply(f.Body) || !trial.apply(f.Body) {
		return Frame{}, false
	}
	joined.Body = j.delta()
	return joined, gives(joined.Body, anyBase(), trial.result)
}

// anyBase stands in for the base of deltas that are joined. If two ways of editing random bytes
// give the same result, they do so for any bytes. A larger chunk is stored whole instead.
var anyBase = sync.OnceValue(func() []byte {
	b := make([]byte, 256<<10)
	_, _ = rand.NewChaCha8([32]byte{}).Read(b) // it can't fail
	return b
})

// A trial applies deltas to anyBase, one after the other.
type trial struct {
	result      []byte
	used, spare *buffer
}

func newTrial() trial { return trial{anyBase(), borrow(), borrow()} }

func (t *trial) release() {
	t.used.release()
	t.spare.release()
}

func (t *trial) apply(delta []byte) bool {
	var err error
	t.spare.b, err = applyDelta(t.spare.b, t.result, delta)
	t.result, t.used, t.spare = t.spare.b, t.spare, t.used
	return err == nil
}

// A joiner follows deltas without their base. It knows where each piece of their result comes from.
type joiner struct {
	pieces, spare  []piece
	literals, body []byte
}

// A piece is the bytes of a chunk from start to end. They lie at from, in the literals or else in the base.
type piece struct {
	start, end, from int
	literal          bool
}

// maxPieces is more than a delta that is worth keeping has.
const maxPieces = 1024

var joiners = sync.Pool{New: func() any { return new(joiner) }}

// newJoiner returns a joiner that should be released.
func newJoiner() *joiner {
	j := joiners.Get().(*joiner)
	j.pieces, j.literals = append(j.pieces[:0], piece{end: MaxSize}), j.literals[:0]
	return j
}

func (j *joiner) release() {
	if cap(j.literals)+cap(j.body) <= 1<<20 {
		joiners.Put(j)
	}
}

// apply is applyDelta without the bytes. If it reports false, j is of no more use.
func (j *joiner) apply(delta []byte) bool {
	old, pieces := j.pieces, j.spare[:0]
	r, at, oldSize := wire.NewReader(delta), 0, uint64(old[len(old)-1].end)
	codec, size := r.Byte(), r.Uvarint()
	for r.Len() > 0 && len(pieces) < maxPieces {
		literal, n, from := r.Bytes(), r.Uvarint(), uint64(0)
		if n > 0 {
			from = r.Uvarint()
		}
		if n > oldSize || from > oldSize-n {
			return false
		}
		if len(literal) > 0 {
			pieces, at = append(pieces, piece{at, at + len(literal), len(j.literals), true}), at+len(literal)
			j.literals = append(j.literals, literal...)
		}
		lo, hi := int(from), int(from+n)
		for i := sort.Search(len(old), func(i int) bool { return old[i].end > lo }); lo < hi; i++ {
			take := min(hi, old[i].end) - lo
			pieces, at, lo = append(pieces, piece{at, at + take, old[i].from + lo - old[i].start, old[i].literal}), at+take, lo+take
		}
	}
	j.pieces, j.spare = pieces, old
	return r.Close() == nil && codec == codecDelta && uint64(at) == size && size > 0 && size <= MaxSize
}

// delta returns the body of one delta for all that were applied. It is valid until j is released.
func (j *joiner) delta() []byte {
	pieces := j.pieces
	j.body = binary.AppendUvarint(append(j.body[:0], codecDelta), uint64(pieces[len(pieces)-1].end))
	for len(pieces) > 0 {
		n, length := 0, 0
		for ; n < len(pieces) && pieces[n].literal; n++ {
			length += pieces[n].end - pieces[n].start
		}
		j.body = binary.AppendUvarint(j.body, uint64(length))
		for _, p := range pieces[:n] {
			j.body = append(j.body, j.literals[p.from:][:p.end-p.start]...)
		}
		if pieces = pieces[n:]; len(pieces) == 0 {
			return append(j.body, 0)
		}
		run := pieces[0]
		for pieces = pieces[1:]; len(pieces) > 0 && !pieces[0].literal && pieces[0].from == run.from+run.end-run.start; pieces = pieces[1:] {
			run.end = pieces[0].end
		}
		j.body = binary.AppendUvarint(binary.AppendUvarint(j.body, uint64(run.end-run.start)), uint64(run.from))
	}
	return j.body
}
