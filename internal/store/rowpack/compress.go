package rowpack

import (
	"encoding/binary"
	"errors"
	"slices"
	"sync"

	"github.com/klauspost/compress/zstd"

	"tidewater/internal/base/wire"
)

// MaxStream bounds a stream that Decompress accepts. It leaves room for the largest chunk.
const MaxStream = 72 << 20

// The options are constants, so neither constructor can fail.
var (
	encoders = sync.Pool{New: func() any {
		e, _ := zstd.NewWriter(nil, zstd.WithEncoderLevel(zstd.SpeedFastest), zstd.WithEncoderConcurrency(1), zstd.WithWindowSize(1<<18))
		return e
	}}
	decoders = sync.Pool{New: func() any {
		d, _ := zstd.NewReader(nil, zstd.WithDecoderConcurrency(1), zstd.WithDecoderMaxMemory(MaxStream))
		return d
	}}
)

// Compress appends s in its form for a link: the steps and the text as a Zstandard frame each,
// with a checksum and after its length in four bytes, and then the noise.
func (s Streams) Compress(dst []byte) []byte {
	e := encoders.Get().(*zstd.Encoder)
	defer encoders.Put(e)
	dst = slices.Grow(dst, (len(s.Steps)+len(s.Text))*2/3+len(s.Noise)+64)
	for _, stream := range [...][]byte{s.Steps, s.Text} {
		start := len(dst) + 4
		dst = e.EncodeAll(stream, append(dst, 0, 0, 0, 0))
		binary.LittleEndian.PutUint32(dst[start-4:], uint32(len(dst)-start))
	}
	return append(dst, s.Noise...)
}

// Decompress makes s what Compress was given. It reuses the memory of the steps and the text; the noise is a part of b.
func (s *Streams) Decompress(b []byte) (err error) {
	d := decoders.Get().(*zstd.Decoder)
	defer decoders.Put(d)
	for _, stream := range [...]*[]byte{&s.Steps, &s.Text} {
		if len(b) < 4 || uint64(binary.LittleEndian.Uint32(b)) > uint64(len(b)-4) {
			return wire.ErrMalformed
		}
		end := 4 + int(binary.LittleEndian.Uint32(b))
		if *stream, err = d.DecodeAll(b[4:end], (*stream)[:0]); err != nil {
			return errors.Join(wire.ErrMalformed, err)
		}
		b = b[end:]
	}
	s.Noise = slices.Clip(b)
	return nil
}
