package builder

import (
	"encoding/binary"
	"errors"
	"fmt"
	"sync"

	"github.com/zeebo/xxh3"

	"tidewater/internal/base/wire"
	"tidewater/internal/store/extsort"
	"tidewater/internal/store/rowpack"
)

// A block of rows is a summary, a byte for its form, compressed rowpack streams, and two checksums. Before
// it is packed it has the bytes of a leaf, except that a key may come more than once.
const (
	blockPacked = iota + 1
	blockPlain  // the rows are all in the text, as they could not be packed
)

// A draftBlock is the rows of a block, in key order: before it is sealed, or as an extsort.Unpacker. It should be closed.
type draftBlock struct {
	rows        []byte
	first, last []byte      // keys
	count, size int         // of the rows, and of their keys and values
	unread      wire.Reader // of the rows, once a block is started
	streams     rowpack.Streams
}

// Hundreds of streams of rows may be open, so they hold this memory only while they use a processor.
var draftBlocks = sync.Pool{New: func() any { return new(draftBlock) }}

func newDraftBlock() *draftBlock {
	d := draftBlocks.Get().(*draftBlock)
	d.rows, d.last, d.count, d.size = append(d.rows[:0], 0), d.last[:0], 0, 0
	return d
}

func (d *draftBlock) Close() {
	if cap(d.rows)+cap(d.streams.Text) <= 8*rowBlockBytes {
		draftBlocks.Put(d)
	}
}

func (d *draftBlock) empty() bool { return d.count == 0 }

func (d *draftBlock) add(key, value []byte) {
	if d.empty() {
		d.first = append(d.first[:0], key...)
	}
	d.count, d.size = d.count+1, d.size+len(key)+len(value)
	shared := wire.CommonPrefix(d.last, key)
	d.rows = wire.AppendBytes(wire.AppendBytes(binary.AppendUvarint(d.rows, uint64(shared)), key[shared:]), value)
	d.last = append(d.last[:shared], key[shared:]...)
}

// seal appends the block to dst.
func (d *draftBlock) seal(dst []byte) []byte {
	start := len(dst)
	dst = binary.AppendUvarint(binary.AppendUvarint(dst, uint64(d.count)), uint64(d.size))
	dst = wire.AppendBytes(wire.AppendBytes(dst, d.first), d.last)
	if d.streams.Reset(); d.streams.Pack(d.rows) {
		dst = d.streams.Compress(append(dst, blockPacked))
	} else {
		dst = rowpack.Streams{Text: d.rows}.Compress(append(dst, blockPlain))
	}
	dst = binary.LittleEndian.AppendUint64(dst, xxh3.Hash(d.rows))
	return binary.LittleEndian.AppendUint64(dst, xxh3.Hash(dst[start:]))
}

// The first checksum is of the rows before they were packed, so it covers the codec.
// The second is of the block, so that one which was damaged on its way can be refused without unpacking it.
const checksumSize = 8

var errChecksum = errors.New("its checksum is wrong")

func badBlock(why error) error { return fmt.Errorf("a block of rows: %w", why) }

// summarize returns what a block says of its rows, and the rest of it but for the second checksum.
func summarize(block []byte) (_ extsort.Block, body []byte, err error) {
	end := len(block) - checksumSize
	if end < 0 || xxh3.Hash(block[:end]) != binary.LittleEndian.Uint64(block[end:]) {
		return extsort.Block{}, nil, badBlock(errChecksum)
	}
	in := wire.NewReader(block[:end])
	b := extsort.Block{Packed: block, Rows: int(in.Uvarint()), Bytes: int(in.Uvarint()), First: in.Bytes(), Last: in.Bytes()}
	if body = in.Rest(); in.Err() != nil || b.Rows <= 0 || len(body) < checksumSize {
		return b, nil, badBlock(wire.ErrMalformed)
	}
	return b, body, nil
}

// Start unpacks a block, and checks all its rows.
func (d *draftBlock) Start(block []byte) error {
	_, body, err := summarize(block)
	if err != nil {
		return err
	}
	end := len(body) - checksumSize
	rows, err := d.unpack(body[:end])
	if err != nil {
		return badBlock(err)
	} else if len(rows) == 0 || xxh3.Hash(rows) != binary.LittleEndian.Uint64(body[end:]) {
		return badBlock(errChecksum)
	}
	d.unread, d.last = wire.NewReader(rows[1:]), d.last[:0]
	return nil
}

// Next returns the next row of the block that was started, or a nil key.
func (d *draftBlock) Next() (key, value []byte, err error) {
	in := &d.unread
	if in.Len() == 0 {
		return nil, nil, nil
	}
	shared, suffix, value := in.Uvarint(), in.Bytes(), in.Bytes()
	if in.Err() != nil || shared > uint64(len(d.last)) || shared == 0 && len(suffix) == 0 {
		return nil, nil, badBlock(wire.ErrMalformed)
	}
	d.last = append(d.last[:shared], suffix...)
	return d.last, value, nil
}

// eachRow calls f with the rows of a block. They are valid only during the call.
func eachRow(block []byte, f func(key, value []byte) error) error {
	d := newDraftBlock()
	defer d.Close()
	err := d.Start(block)
	for err == nil && d.unread.Len() > 0 {
		var key, value []byte
		if key, value, err = d.Next(); err == nil {
			err = f(key, value)
		}
	}
	return err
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
