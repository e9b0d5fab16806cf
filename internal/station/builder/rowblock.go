package builder

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"sync"

	"github.com/zeebo/xxh3"

	"tidewater/internal/base/wire"
	"tidewater/internal/model/index"
	"tidewater/internal/store/extsort"
	"tidewater/internal/store/rowpack"
)

// A block of rows is a summary, the rows as rowpack packs them, and a checksum. The packed rows have
// one of their own, which covers the codec. The block's lets damage on the way be refused without unpacking.

const (
	// A block is full with so many bytes of rows. One of twice that saves under 2%: see journal/rows-by-guides.md.
	rowBlockBytes = 1 << 20

	checksumSize = 8
)

// A draftBlock packs rows, which come in key order, into a block. It should be released. Hundreds
// of streams of rows may be open, so they hold this memory only while they use a processor.
type draftBlock struct{ *rowpack.BlockPacker }

func newDraftBlock() draftBlock { return draftBlock{rowpack.NewBlockPacker()} }

func (d draftBlock) full() bool { return d.Size() >= rowBlockBytes || d.Full() }

func (d draftBlock) add(key, value []byte) {
	if id := index.ID(key); id != nil {
		d.Add(key, len(key)-len(id), value)
	} else {
		d.Add(key, 0, value)
	}
}

// lastKey, like seal, is for a block that has rows.
func (d draftBlock) lastKey() []byte {
	key, _ := d.Row(d.Len() - 1)
	return key
}

// seal appends the block to dst.
func (d draftBlock) seal(dst []byte) []byte {
	start := len(dst)
	first, _ := d.Row(0)
	dst = binary.AppendUvarint(binary.AppendUvarint(dst, uint64(d.Len())), uint64(d.Size()))
	dst = d.Append(wire.AppendBytes(wire.AppendBytes(dst, first), d.lastKey()))
	return binary.LittleEndian.AppendUint64(dst, xxh3.Hash(dst[start:]))
}

func badBlock(why error) error { return fmt.Errorf("a block of rows: %w", why) }

// A sealedBlock is a block taken apart, without copying.
type sealedBlock struct {
	extsort.Block
	rows []byte
}

func parseBlock(block []byte) (b sealedBlock, _ error) {
	end := len(block) - checksumSize
	if end < 0 || xxh3.Hash(block[:end]) != binary.LittleEndian.Uint64(block[end:]) {
		return b, badBlock(rowpack.ErrChecksum)
	}
	in := wire.NewReader(block[:end])
	b.Packed, b.Rows, b.Bytes = block, int(in.Uvarint()), int(in.Uvarint())
	if b.First, b.Last, b.rows = in.Bytes(), in.Bytes(), in.Rest(); in.Err() != nil || b.Rows <= 0 {
		return b, badBlock(wire.ErrMalformed)
	}
	return b, nil
}

// A blockReader is an extsort.Unpacker. It unpacks and checks a whole block before it shows any of its rows.
type blockReader struct {
	rows    rowpack.Rows
	next    int
	key     []byte // of the row before, or the block's first
	ordered bool
}

var blockReaders = sync.Pool{New: func() any { return new(blockReader) }}

func newBlockReader() *blockReader { return blockReaders.Get().(*blockReader) }

func (r *blockReader) Close() {
	r.rows.Reset()
	if *r = (blockReader{rows: r.rows}); r.rows.Room() <= 2*rowBlockBytes {
		blockReaders.Put(r)
	}
}

func (r *blockReader) Start(block []byte) error {
	b, err := parseBlock(block)
	if err != nil {
		return err
	} else if r.ordered && bytes.Compare(b.First, r.key) < 0 {
		return extsort.ErrUnordered
	}
	r.next, r.key = 0, b.First
	if err := r.rows.Unpack(b.rows); err != nil {
		return badBlock(err)
	}
	return nil
}

func (r *blockReader) Next() (key, value []byte, _ error) {
	if r.next == r.rows.Len() {
		return nil, nil, nil
	}
	if key, value = r.rows.Row(r.next); len(key) == 0 {
		return nil, nil, badBlock(wire.ErrMalformed)
	} else if r.ordered && bytes.Compare(key, r.key) < 0 {
		return nil, nil, extsort.ErrUnordered
	}
	r.next, r.key = r.next+1, key
	return key, value, nil
}

// eachRow calls f with the rows of a block. They are valid only during the call.
func eachRow(block []byte, f func(key, value []byte) error) error {
	r := newBlockReader()
	defer r.Close()
	err := r.Start(block)
	for err == nil {
		var key, value []byte
		if key, value, err = r.Next(); key == nil {
			break
		}
		err = f(key, value)
	}
	return err
}
