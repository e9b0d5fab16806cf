package rowpack

import (
	"encoding/binary"
	"errors"
	"slices"

	"github.com/klauspost/compress/zstd"

	"tidewater/internal/base/wire"
	"tidewater/internal/base/zstdpool"
)

// MaxStream bounds a stream that Decompress accepts. It leaves room for the largest chunk.
const MaxStream = 72 << 20

var (
	// Text without repeats, such as a long value in base64, still gains by a Huffman code.
	encoders = zstdpool.NewEncoders(zstd.WithEncoderLevel(zstd.SpeedFastest), zstd.WithWindowSize(1<<18),
		zstd.WithAllLitEntropyCompression(true))
	decoders = zstdpool.NewDecoders(MaxStream)
)

// Compress appends s in its form for a link: the steps and the text as a Zstandard frame each,
// with a checksum and after its length in four bytes, and then the noise.
func (s Streams) Compress(dst []byte) []byte {
	dst = slices.Grow(dst, (len(s.Steps)+len(s.Text))*2/3+len(s.Noise)+64)
	for _, stream := range [...][]byte{s.Steps, s.Text} {
		start := len(dst) + 4
		dst = encoders.Append(append(dst, 0, 0, 0, 0), stream)
		binary.LittleEndian.PutUint32(dst[start-4:], uint32(len(dst)-start))
	}
	return append(dst, s.Noise...)
}

// Decompress makes s what Compress was given. It reuses the memory of the steps and the text; the noise is a part of b.
func (s *Streams) Decompress(b []byte) (err error) {
	for _, stream := range [...]*[]byte{&s.Steps, &s.Text} {
		if len(b) < 4 || uint64(binary.LittleEndian.Uint32(b)) > uint64(len(b)-4) {
			return wire.ErrMalformed
		}
		end := 4 + int(binary.LittleEndian.Uint32(b))
		if *stream, err = decoders.Append((*stream)[:0], b[4:end]); err != nil {
			return errors.Join(wire.ErrMalformed, err)
		}
		b = b[end:]
	}
	s.Noise = slices.Clip(b)
	return nil
}
