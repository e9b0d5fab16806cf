// Package editblock compresses runs of edits for the wire and for storage.
// Blocks are not canonical: commit hashes cover the edits, not their blocks.
package editblock

import (
	"fmt"
	"sync"

	"github.com/klauspost/compress/zstd"

	"tidewater/internal/record"
	"tidewater/internal/wire"
)

// MaxRaw is the most that the canonical bytes of one block's edits may add up to.
const MaxRaw = 8 << 20

// The first byte of a block.
const codecZstd = 1

// The options are constants, so these can't fail.
var (
	zstdWriter = sync.OnceValue(func() *zstd.Encoder {
		w, _ := zstd.NewWriter(nil, zstd.WithEncoderCRC(false), zstd.WithEncoderConcurrency(2))
		return w
	})
	zstdReader = sync.OnceValue(func() *zstd.Decoder {
		r, _ := zstd.NewReader(nil, zstd.WithDecoderMaxMemory(MaxRaw))
		return r
	})
)

// Encode packs edits whose sizes add up to at most MaxRaw, keeping their order.
func Encode(edits []record.Edit) []byte {
	var rows []byte
	for _, e := range edits {
		rows = e.Append(rows)
	}
	return zstdWriter().EncodeAll(rows, []byte{codecZstd})
}

// Decode unpacks a block. Edits from other peers still need Edit.Validate.
func Decode(b []byte) ([]record.Edit, error) {
	if len(b) == 0 || b[0] != codecZstd {
		return nil, fmt.Errorf("decoding a block of edits: %w", wire.ErrMalformed)
	}
	rows, err := zstdReader().DecodeAll(b[1:], nil)
	if err != nil {
		return nil, fmt.Errorf("decoding a block of edits: %w", err)
	}
	var edits []record.Edit
	r := wire.NewReader(rows)
	for r.Len() > 0 {
		edits = append(edits, record.ReadEdit(&r))
	}
	if err := r.Close(); err != nil {
		return nil, fmt.Errorf("decoding a block of edits: %w", err)
	}
	return edits, nil
}
