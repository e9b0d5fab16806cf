package builder

import (
	"encoding/binary"
	"errors"
	"fmt"
	"sync"

	"github.com/zeebo/xxh3"

	"tidewater/internal/base/wire"
	"tidewater/internal/store/rowpack"
)

// A block of rows is a byte for its form, compressed rowpack streams, and a checksum. Before it is
// packed it has the bytes of a leaf, except that a key may come more than once.
const (
	blockPacked = iota + 1
	blockPlain  // the rows are all in the text, as they could not be packed
)

// A draftBlock is the rows of a block, in key order. It should be released.
type draftBlock struct {
	rows    []byte
	last    []byte // key
	streams rowpack.Streams
}

// Hundreds of streams of rows may be open, so they hold this memory only while they use a processor.
var draftBlocks = sync.Pool{New: func() any { return new(draftBlock) }}

func newDraftBlock() *draftBlock {
	d := draftBlocks.Get().(*draftBlock)
	d.rows, d.last = append(d.rows[:0], 0), d.last[:0]
	return d
}

func (d *draftBlock) release() {
	if cap(d.rows)+cap(d.streams.Text) <= 8*rowBlockBytes {
		draftBlocks.Put(d)
	}
}

func (d *draftBlock) empty() bool { return len(d.last) == 0 }

func (d *draftBlock) add(key, value []byte) {
	shared := wire.CommonPrefix(d.last, key)
	d.rows = wire.AppendBytes(wire.AppendBytes(binary.AppendUvarint(d.rows, uint64(shared)), key[shared:]), value)
	d.last = append(d.last[:shared], key[shared:]...)
}

// seal appends the block to dst.
func (d *draftBlock) seal(dst []byte) []byte {
	if d.streams.Reset(); d.streams.Pack(d.rows) {
		dst = d.streams.Compress(append(dst, blockPacked))
	} else {
		dst = rowpack.Streams{Text: d.rows}.Compress(append(dst, blockPlain))
	}
	return binary.LittleEndian.AppendUint64(dst, xxh3.Hash(d.rows))
}

// eachRow calls f with the rows of a block. They are valid only during the call.
func eachRow(block []byte, f func(key, value []byte) error) error {
	d := newDraftBlock()
	defer d.release()
	rows, err := d.open(block)
	if err != nil {
		return fmt.Errorf("a block of rows: %w", err)
	}
	in := wire.NewReader(rows)
	for in.Byte(); in.Len() > 0; {
		shared, suffix, value := in.Uvarint(), in.Bytes(), in.Bytes()
		if in.Err() != nil || shared > uint64(len(d.last)) || shared == 0 && len(suffix) == 0 {
			return fmt.Errorf("a block of rows: %w", wire.ErrMalformed)
		}
		d.last = append(d.last[:shared], suffix...)
		if err := f(d.last, value); err != nil {
			return err
		}
	}
	return nil
}

// The checksum is of the rows before they were packed, so it covers the codec as well as the way here.
const checksumSize = 8

var errChecksum = errors.New("its checksum is wrong")

func (d *draftBlock) open(block []byte) ([]byte, error) {
	end := len(block) - checksumSize
	if end < 0 {
		return nil, wire.ErrMalformed
	}
	rows, err := d.unpack(block[:end])
	if err == nil && xxh3.Hash(rows) != binary.LittleEndian.Uint64(block[end:]) {
		return nil, errChecksum
	}
	return rows, err
}

func (d *draftBlock) unpack(block []byte) ([]byte, error) {
	if len(block) == 0 || block[0] != blockPacked && block[0] != blockPlain {
		return nil, wire.ErrMalformed
	}
	s := d.streams
	err := s.Decompress(block[1:])
	if d.streams.Steps, d.streams.Text = s.Steps, s.Text; err != nil || block[0] == blockPlain { // the noise is the caller's memory
		return s.Text, err
	}
	d.rows, err = rowpack.Unpack(d.rows, s)
	return d.rows, err
}
