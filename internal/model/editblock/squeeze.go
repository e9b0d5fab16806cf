package editblock

import (
	"bytes"
	"fmt"
	"sync"

	"github.com/klauspost/compress/zstd"

	"tidewater/internal/base/wire"
)

// These hold only buffers, which the collector takes back from an idle peer.
// Their options are constants, so making them can't fail.
var (
	zstdWriters = sync.Pool{New: func() any {
		w, _ := zstd.NewWriter(nil, zstd.WithEncoderCRC(false), zstd.WithEncoderConcurrency(1),
			zstd.WithLowerEncoderMem(true), zstd.WithWindowSize(2<<20), zstd.WithAllLitEntropyCompression(true))
		return w
	}}
	fastWriters = sync.Pool{New: func() any {
		w, _ := zstd.NewWriter(nil, zstd.WithEncoderCRC(false), zstd.WithEncoderConcurrency(1),
			zstd.WithLowerEncoderMem(true), zstd.WithWindowSize(1<<20), zstd.WithEncoderLevel(zstd.SpeedFastest))
		return w
	}}
	zstdReaders = sync.Pool{New: func() any {
		r, _ := zstd.NewReader(nil, zstd.WithDecoderMaxMemory(MaxRaw), zstd.WithDecoderConcurrency(1))
		return r
	}}
)

// squeeze returns b after the byte codecPlain, or after codecZstd if that is shorter.
func squeeze(b []byte) []byte { return squeezeWith(&zstdWriters, b) }

func squeezeWith(writers *sync.Pool, b []byte) []byte {
	const hopeless = 48 // a frame's headers outweigh what so few bytes can save
	if len(b) > hopeless {
		w := writers.Get().(*zstd.Encoder)
		defer writers.Put(w)
		if packed := w.EncodeAll(b, []byte{codecZstd}); len(packed) <= len(b) {
			return packed
		}
	}
	return append([]byte{codecPlain}, b...)
}

// unsqueeze returns a copy of what was squeezed, if that is at most MaxRaw bytes.
func unsqueeze(b []byte) ([]byte, error) {
	switch {
	case len(b) == 0 || len(b) > 1+MaxRaw:
		return nil, wire.ErrMalformed
	case b[0] == codecPlain:
		return bytes.Clone(b[1:]), nil
	case b[0] != codecZstd:
		return nil, fmt.Errorf("%w: codec %d is unknown; a newer Tidewater may read it", wire.ErrMalformed, b[0])
	}
	r := zstdReaders.Get().(*zstd.Decoder)
	defer zstdReaders.Put(r)
	plain, err := r.DecodeAll(b[1:], nil)
	if err != nil {
		return nil, fmt.Errorf("%w: %w", wire.ErrMalformed, err)
	}
	return plain, nil
}
