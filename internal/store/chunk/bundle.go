package chunk

import (
	"encoding/binary"
	"slices"

	"tidewater/internal/base/wire"
	"tidewater/internal/store/rowpack"
)

// A Bundle gathers frames for a link. It compresses across them, which takes two fifths off packed rows and off deltas,
// and gives back each frame without decoding any. The zero value is empty.
//
// On the link it is columns of the frames' hashes and deltas (deltacolumns.go), a CRC-32C of those, and then compressed
// [rowpack.Streams]. Each frame has a byte in the steps. codecDelta or stepShortcut stands for the next delta in the
// columns. After codecRows or codecColumns come the frame's own steps, and the lengths of its text and its noise, which
// lie in the bundle's. After codecRaw come any base and the length of any other body, which is in the noise.
//
// A delta's base comes back as Hash.Stub makes it.
type Bundle struct {
	rows   rowpack.Streams // the steps also say of what kind each frame is
	deltas []byte          // each frame's hash and, after its length, any base and delta
}

// maxBundledDeltas is how many bytes of a bundle's deltas are compressed. Callers seal long before, unless one delta is huge.
const maxBundledDeltas = 4 << 20

// stepShortcut stands in the steps for a delta that is a shortcut. Other frames have a codec there.
const stepShortcut = 5

// StubSize is how many bytes of a hash its stub keeps.
const StubSize = len(key{})

// Stub returns as much of h as a store goes by when it looks for a base, and zeros for the rest.
func (h Hash) Stub() Hash { return keyOf(h).stub() }

func (k key) stub() (stub Hash) {
	*(*key)(stub[:]) = k
	return stub
}

// Add copies f.
func (b *Bundle) Add(f Frame) {
	s, base := &b.rows, f.Base[:len(key{})]
	if f.Base.IsZero() {
		base = nil
	}
	b.deltas = append(b.deltas, f.Hash[:]...)
	if base != nil && hasDeltaHead(f.Body) && len(b.deltas)+len(f.Body) <= maxBundledDeltas {
		if s.Steps = append(s.Steps, codecDelta); f.shortcut {
			s.Steps[len(s.Steps)-1] = stepShortcut
		}
		b.deltas = append(append(binary.AppendUvarint(b.deltas, uint64(len(base)+len(f.Body)-1)), base...), f.Body[1:]...)
		return
	}
	b.deltas = append(b.deltas, 0)
	if rows, ok := packedRows(f.Body); ok && base == nil {
		s.Steps = wire.AppendBytes(append(s.Steps, f.Body[0]), rows.Steps)
		s.Steps = binary.AppendUvarint(binary.AppendUvarint(s.Steps, uint64(len(rows.Text))), uint64(len(rows.Noise)))
		s.Text, s.Noise = append(s.Text, rows.Text...), append(s.Noise, rows.Noise...)
	} else {
		s.Steps = binary.AppendUvarint(wire.AppendBytes(append(s.Steps, codecRaw), base), uint64(len(f.Body)))
		s.Noise = append(s.Noise, f.Body...)
	}
}

func hasDeltaHead(body []byte) bool {
	r := wire.NewReader(body)
	return r.Byte() == codecDelta && r.Uvarint() > 0
}

func packedRows(body []byte) (rowpack.Streams, bool) {
	if len(body) == 0 || body[0] != codecRows && body[0] != codecColumns {
		return rowpack.Streams{}, false
	}
	rows, err := rowpack.Parse(body[1:])
	return rows, err == nil
}

// Len is about the size of the frames that were added.
func (b *Bundle) Len() int { return b.rows.Len() + len(b.deltas) }

// Reset empties b, and keeps its memory.
func (b *Bundle) Reset() {
	b.rows.Reset()
	b.deltas = b.deltas[:0]
}

// Seal returns the frames in their form for the link, or nil if there are none, and empties b.
func (b *Bundle) Seal() []byte {
	if b.Len() == 0 {
		return nil
	}
	defer b.Reset()
	buf, columns := borrow(), spareColumns.Get().(*deltaColumns)
	defer buf.release()
	defer spareColumns.Put(columns)
	columns.reset()
	for r := wire.NewReader(b.deltas); r.Len() > 0; {
		columns.addHash(r.Take(hashSize))
		if delta := r.Bytes(); len(delta) > 0 {
			columns.add(key(delta), delta[len(key{}):])
		}
	}
	buf.b = b.rows.Compress(columns.compress(buf.b[:0]))
	return slices.Clone(buf.b)
}

// An Unbundler opens sealed bundles, in memory that it reuses. The zero value is ready.
type Unbundler struct {
	rows    rowpack.Streams
	columns deltaColumns
	frames  []Frame
	bodies  []byte
}

// These end a batch of frames. It should still be in the processor's cache when it is used.
const batchFrames, batchBytes = 128, 64 << 10

// Each calls f with the frames in the order in which they were added. A body is valid only during its call.
func (u *Unbundler) Each(sealed []byte, f func(Frame) error) error {
	return u.Batches(sealed, func(frames []Frame) error {
		for _, frame := range frames {
			if err := f(frame); err != nil {
				return err
			}
		}
		return nil
	})
}

// Batches is Each for several frames at a time.
func (u *Unbundler) Batches(sealed []byte, f func([]Frame) error) error {
	if len(sealed) == 0 {
		return nil
	}
	deltas, rest, err := u.columns.decompress(sealed)
	if err == nil {
		err = u.rows.Decompress(rest)
	}
	in := bundleReader{wire.NewReader(u.rows.Steps), wire.NewReader(u.rows.Text), wire.NewReader(u.rows.Noise), deltas}
	for err == nil && in.steps.Len() > 0 {
		u.frames, u.bodies = u.frames[:0], u.bodies[:0]
		for in.steps.Len() > 0 && len(u.frames) < batchFrames && len(u.bodies) < batchBytes {
			u.frames = append(u.frames, u.next(&in))
		}
		if in.steps.Err() != nil || in.text.Err() != nil || in.noise.Err() != nil || in.deltas.failed() {
			return wire.ErrMalformed
		}
		err = f(u.frames)
	}
	return err
}

type bundleReader struct {
	steps, text, noise wire.Reader
	deltas             columnReader
}

func (u *Unbundler) next(in *bundleReader) (f Frame) {
	start := len(u.bodies)
	in.deltas.frames++
	copy(f.Hash[:], in.deltas.hash(0))
	switch codec := in.steps.Byte(); codec {
	case codecDelta, stepShortcut:
		f.shortcut = codec == stepShortcut
		in.deltas.bases.Fill(f.Base[:len(key{})])
		u.bodies = in.deltas.appendNext(u.bodies)
	case codecRows, codecColumns:
		rows := rowpack.Streams{Steps: in.steps.Bytes(), Text: in.text.Take(int(in.steps.Uvarint())), Noise: in.noise.Take(int(in.steps.Uvarint()))}
		u.bodies = rows.Append(append(u.bodies, codec))
	default:
		copy(f.Base[:], in.steps.Bytes())
		f.Body = in.noise.Take(int(in.steps.Uvarint()))
		return f
	}
	f.Body = slices.Clip(u.bodies[start:])
	return f
}
