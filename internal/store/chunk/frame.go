package chunk

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"slices"
	"sync"

	"github.com/klauspost/compress/zstd"

	"tidewater/internal/base/wire"
	"tidewater/internal/base/zstdpool"
	"tidewater/internal/store/rowpack"
)

// MaxSize is the size of the largest chunk, and of the largest Batch or Journal entry.
const MaxSize = 64 << 20

// The first byte of a frame's body.
const (
	codecRaw     = 0 // the data
	codecZstd    = 1 // the data's length, then a Zstandard frame
	codecDelta   = 2 // see delta.go
	codecRows    = 3 // rowpack's streams, of packed rows
	codecColumns = 4 // and of packed columns
)

// Below this size, compression can't pay for its own header.
const minCompressible = 64

// A Frame is a chunk in the form in which it is stored and sent.
type Frame struct {
	Hash Hash
	Base Hash   // zero unless Body is a delta
	Body []byte // starts with its codec byte

	shortcut bool // see ShortcutSink

	// A Rewriter sets these for its own store.
	fingerprint fingerprint
	baseSeen    sighting
}

// Raw frames c without compression, for data that is compressed already.
func Raw(c Chunk) Frame {
	body := make([]byte, 1, 1+len(c.Data))
	body[0] = codecRaw
	return Frame{Hash: c.Hash, Body: append(body, c.Data...)}
}

// Pack returns the frame that Put would store: a delta if that is much smaller
// than c compressed, else c compressed if that helps, else c as it is.
func Pack(c, like Chunk) Frame {
	buf := borrow()
	defer buf.release()
	f := buf.pack(c, like)
	f.Body = append([]byte(nil), f.Body...)
	return f
}

// Unpack decodes a self-contained frame and checks it against its hash.
func Unpack(f Frame) (Chunk, error) {
	if !f.Base.IsZero() {
		return Chunk{}, fmt.Errorf("chunk %s came as a delta, where a whole chunk is needed", f.Hash.Short())
	}
	data, err := decodeWhole(nil, f.Body)
	if err != nil {
		return Chunk{}, fmt.Errorf("chunk %s can't be decoded: %w", f.Hash.Short(), err)
	}
	if Sum(data) != f.Hash {
		return Chunk{}, fmt.Errorf("chunk %s does not match its hash", f.Hash.Short())
	}
	return Chunk{Hash: f.Hash, Data: slices.Clip(data), wholeSize: len(f.Body)}, nil
}

// check rejects what is wrong with f at a glance.
func (f Frame) check() error {
	switch {
	case len(f.Body) > MaxSize+1:
		return fmt.Errorf("chunk %s is larger than the limit of %d bytes", f.Hash.Short(), MaxSize)
	case len(f.Body) == 0, f.Body[0] > codecColumns, (f.Body[0] == codecDelta) == f.Base.IsZero():
		return fmt.Errorf("the frame of chunk %s: %w", f.Hash.Short(), wire.ErrMalformed)
	}
	return nil
}

// A buffer is scratch space on loan from a pool.
type buffer struct{ b []byte }

// The pools hold no state that matters: they spare the hot paths their
// garbage, and empty themselves when the process is idle.
var (
	buffers  = sync.Pool{New: func() any { return new(buffer) }}
	streams  = sync.Pool{New: func() any { return new(rowpack.Streams) }}
	decoders = zstdpool.NewDecoders(MaxSize, zstd.WithDecodeAllCapLimit(true))
)

func borrow() *buffer { return buffers.Get().(*buffer) }

func (buf *buffer) release() {
	if cap(buf.b) <= 1<<20 {
		buffers.Put(buf)
	}
}

// sized returns n bytes of the buffer, with any contents.
func (buf *buffer) sized(n int) []byte {
	if cap(buf.b) < n {
		buf.b = make([]byte, n, n+n/4)
	}
	return buf.b[:n]
}

// pack is Pack, with the frame's body left in the buffer.
func (buf *buffer) pack(c, like Chunk) Frame {
	base, limit := chooseBase(c, like)
	if limit > 0 && base.Hash != c.Hash && !base.Hash.IsZero() {
		var ok bool
		if buf.b, ok = appendDelta(buf.b[:0], base.Data, c.Data, limit); ok {
			return Frame{Hash: c.Hash, Base: base.Hash, Body: buf.b}
		}
	}
	buf.b = appendWhole(buf.b[:0], c.Data)
	return Frame{Hash: c.Hash, Body: buf.b}
}

const (
	// maxDeltas bounds the deltas that Pack stacks on one whole chunk. Each costs every read a record.
	maxDeltas = 4
	// cheapToRepeat is the size of deltas that are better written again than read separately.
	cheapToRepeat = 192
)

// chooseBase returns the chunk on which c should be a delta, and the most that the delta may take.
//
// A delta on like holds only the latest edits. One on the whole chunk behind like
// repeats all the edits since, but starts the chain afresh.
func chooseBase(c, like Chunk) (base Chunk, limit int) {
	whole := like
	if like.base != nil {
		whole = *like.base
	}
	// Compressing c to learn its size would cost more than all the rest of a
	// rewrite, so it is taken to shrink as the whole chunk did.
	size := len(c.Data) / 4
	if len(whole.Data) == 0 {
		return Chunk{}, 0
	} else if whole.wholeSize > 0 {
		size = int(int64(len(c.Data)) * int64(whole.wholeSize) / int64(len(whole.Data)))
	}
	switch {
	case like.deltaSize <= cheapToRepeat:
		return whole, size * 3 / 4
	case like.deltas < maxDeltas:
		// A chain's deltas take no more room than the chunk would.
		return like, min(size*3/4, size-like.deltaSize)
	case like.deltaSize < size/2:
		return whole, size / 2
	}
	return Chunk{}, 0
}

// appendWhole fills dst, which is empty, with a self-contained body.
func appendWhole(dst, data []byte) []byte {
	if len(data) >= minCompressible {
		if body, ok := appendRows(dst, data); ok {
			return body
		}
		dst = zstdpool.Fast.Append(binary.AppendUvarint(append(dst, codecZstd), uint64(len(data))), data)
		if len(dst) < len(data) {
			return dst
		}
	}
	return append(append(dst[:0], codecRaw), data...)
}

// appendRows packs a leaf of records, unless most of what is left is text. Only a search would find what that repeats.
func appendRows(dst, data []byte) (body []byte, ok bool) {
	s := streams.Get().(*rowpack.Streams)
	defer streams.Put(s)
	s.Reset()
	codec := byte(codecColumns)
	if ok = s.PackColumns(data); !ok {
		codec, ok = codecRows, s.Pack(data)
	}
	if !ok || len(s.Text) > s.Len()*3/5 || s.Len() > len(data)*7/8 {
		return nil, false
	}
	body = s.Append(append(dst, codec))
	return body, decodesTo(body, data)
}

// decodesTo tries a body while its data is in the processor's cache. A fault in packing would spoil every copy alike.
func decodesTo(body, data []byte) bool {
	buf := borrow()
	defer buf.release()
	var err error
	buf.b, err = decodeWhole(buf.b, body)
	return err == nil && bytes.Equal(buf.b, data)
}

// decodeWhole returns the data of a self-contained body, in dst's memory if that is enough.
func decodeWhole(dst, body []byte) ([]byte, error) {
	r := wire.NewReader(body)
	switch codec := r.Byte(); {
	case r.Err() == nil && codec == codecRaw && r.Len() <= MaxSize:
		return append(fit(dst, r.Len()), r.Rest()...), nil
	case codec == codecRows:
		if s, err := rowpack.Parse(r.Rest()); err == nil {
			return rowpack.Unpack(dst, s)
		}
	case codec == codecColumns:
		if s, err := rowpack.Parse(r.Rest()); err == nil {
			return rowpack.UnpackColumns(dst, s)
		}
	case codec == codecZstd:
		if size := r.Uvarint(); r.Err() == nil && size <= MaxSize {
			return decompress(dst, r.Rest(), int(size))
		}
	}
	return nil, wire.ErrMalformed
}

func decompress(dst, src []byte, size int) ([]byte, error) {
	const slack = 64 // lets the decoder take its fast path, which copies in whole vectors
	data, err := decoders.Append(fit(dst, size+slack), src)
	if err != nil || len(data) != size {
		return nil, errors.Join(wire.ErrMalformed, err)
	}
	return data, nil
}
