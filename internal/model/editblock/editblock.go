package editblock

import (
	"bytes"
	"fmt"
	"slices"
	"sync"

	"tidewater/internal/base/wire"
	"tidewater/internal/base/zstdpool"
	"tidewater/internal/model/record"
)

// MaxRaw is the most that the canonical bytes of one block's edits may add up to.
const MaxRaw = 8 << 20

// A block's first byte.
const (
	codecPlain  = iota // canonical edits, one after another
	codecZstd          // the same, as a zstd frame
	codecTable         // columns, with ops up to record.Import
	codecAnyOps        // columns, with a third bit for each op
	codecAnnex         // no edits, but bytes that go wherever their run does
)

// minTableRows is the fewest edits for which planning columns, which takes
// about a millisecond, saves enough bytes.
const minTableRows = 16

// Encode packs edits whose sizes add up to at most MaxRaw, keeping their order. The block is no larger than zstd makes
// their canonical bytes. For a large block, a clear lead over a sample of those is taken as proof of that.
func Encode(edits []record.Edit) []byte {
	rows := appendRows(edits)
	squeezed := sync.OnceValue(func() []byte { return squeeze(rows) })
	if len(edits) < minTableRows {
		return squeezed()
	}
	block, ok := encodeTable(edits)
	if !ok || !clearlySmaller(block, rows) && len(block) >= len(squeezed()) {
		return squeezed()
	}
	// A block may be the only copy of a commit, so prove that it reads back.
	buf := NewBuffer()
	defer buf.Release()
	if back, err := buf.Decode(block); err != nil || !slices.EqualFunc(edits, back, equal) {
		return squeezed()
	}
	return block
}

// clearlySmaller reports whether a block is under two thirds of what rows would squeeze to. Columns usually take a fifth to
// a half. It goes by what a sample's second half adds, as the first also pays for all that is repeated later.
// See journal/speed-of-files.md.
func clearlySmaller(block, rows []byte) bool {
	const half = 128 << 10
	if len(rows) < 8*half {
		return false
	}
	sample := rows[len(rows)/2:][:2*half]
	rate := float64(len(squeeze(sample))-len(squeeze(sample[:half]))) / half
	return 1.5*float64(len(block)) < rate*float64(len(rows))
}

// EncodeFast is Encode in a fraction of the time and up to twice the bytes, for
// edits that will never cross a slow link.
func EncodeFast(edits []record.Edit) []byte { return squeezeWith(zstdpool.Fast, appendRows(edits)) }

// Annex returns a block that has no edits, and carries other content.
func Annex(content []byte) []byte { return append([]byte{codecAnnex}, content...) }

// CutAnnex is the inverse of Annex.
func CutAnnex(block []byte) (content []byte, isAnnex bool) {
	return bytes.CutPrefix(block, []byte{codecAnnex})
}

func equal(a, b record.Edit) bool {
	return a.Op == b.Op && bytes.Equal(a.ID, b.ID) && bytes.Equal(a.Fields, b.Fields)
}

// Decode unpacks a block, in time and memory bounded by MaxRaw whatever its
// bytes. The edits don't alias b. Blocks carry no checksum, and edits from
// other peers still need Edit.Validate.
func Decode(b []byte) ([]record.Edit, error) { return new(Buffer).Decode(b) }

// Decode is the package's Decode, but the edits are valid only until the buffer is used again or released.
func (buf *Buffer) Decode(b []byte) (edits []record.Edit, err error) {
	if _, isAnnex := CutAnnex(b); isAnnex {
		return nil, nil
	} else if len(b) > 0 && (b[0] == codecTable || b[0] == codecAnyOps) {
		edits, err = decodeTable(b, buf)
	} else {
		edits, err = decodeRows(b)
	}
	if err != nil {
		return nil, fmt.Errorf("decoding a block of edits: %w", err)
	}
	return edits, nil
}

func appendRows(edits []record.Edit) []byte {
	size := 0
	for _, e := range edits {
		size += e.Size()
	}
	rows := make([]byte, 0, size)
	for _, e := range edits {
		rows = e.Append(rows)
	}
	return rows
}

func decodeRows(b []byte) ([]record.Edit, error) {
	rows, err := unsqueeze(b)
	if err != nil {
		return nil, err
	}
	count, r := 0, wire.NewReader(rows)
	for ; r.Len() > 0; count++ {
		if len(record.ReadEdit(&r).ID) == 0 {
			r.Fail()
		}
	}
	if err := r.Close(); err != nil {
		return nil, err
	}
	edits := make([]record.Edit, count)
	r = wire.NewReader(rows)
	for i := range edits {
		edits[i] = record.ReadEdit(&r)
	}
	return edits, nil
}
