package editblock

import (
	"bytes"
	"fmt"

	"github.com/klauspost/compress/zstd"

	"tidewater/internal/base/wire"
	"tidewater/internal/base/zstdpool"
)

var (
	encoders = zstdpool.NewEncoders(zstd.WithEncoderCRC(false), zstd.WithLowerEncoderMem(true), zstd.WithWindowSize(2<<20),
		zstd.WithAllLitEntropyCompression(true))
	decoders = zstdpool.NewDecoders(MaxRaw)
)

// squeeze returns b after the byte codecPlain, or after codecZstd if that is shorter.
func squeeze(b []byte) []byte { return squeezeWith(encoders, b) }

func squeezeWith(encoders *zstdpool.Encoders, b []byte) []byte {
	const hopeless = 48 // a frame's headers outweigh what so few bytes can save
	if len(b) > hopeless {
		if packed := encoders.Append([]byte{codecZstd}, b); len(packed) <= len(b) {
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
	plain, err := decoders.Append(nil, b[1:])
	if err != nil {
		return nil, fmt.Errorf("%w: %w", wire.ErrMalformed, err)
	}
	return plain, nil
}
