package builder

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"sync"

	"github.com/zeebo/xxh3"

	"tidewater/internal/base/wire"
	"tidewater/internal/store/extsort"
	"tidewater/internal/store/rowpack"
)

// A block of rows is a summary, a list of its pieces, their rowpack streams compressed together, and a checksum. Before
// a piece is packed it has the bytes of a leaf, except that a key may come more than once. The list has a checksum
// of those bytes, which covers the codec. The block's own lets damage on the way be refused without unpacking.

// The forms of a piece, in the order in which they are tried.
const (
	pieceColumns = iota + 1
	pieceRows
	piecePlain // the rows are all in the text
)

const (
	// A piece is as large as packed columns can be. It then stays in the processor's cache, too.
	maxPieceRows, maxPieceBytes = 250, 80 << 10
	// A block is full with so many bytes of rows, or of streams. Larger ones gain under 2%: see journal/row-blocks.md.
	rowBlockBytes, rowBlockStreams = 1 << 20, 384 << 10

	checksumSize = 8
)

// A draftBlock packs rows, which come in key order, into a block. It should be released.
type draftBlock struct {
	first, last  []byte // keys
	count, size  int    // of the rows, and of their keys and values
	piece        []byte // that is not packed yet
	inPiece      int    // rows
	largestPiece int
	pieces       []byte // the list
	streams      rowpack.Streams
}

// Hundreds of streams of rows may be open, so they hold this memory only while they use a processor.
var (
	draftBlocks  = sync.Pool{New: func() any { return new(draftBlock) }}
	blockReaders = sync.Pool{New: func() any { return new(blockReader) }}
)

func newDraftBlock() *draftBlock {
	d := draftBlocks.Get().(*draftBlock)
	d.streams.Reset()
	*d = draftBlock{first: d.first[:0], last: d.last[:0], piece: append(d.piece[:0], 0), pieces: d.pieces[:0], streams: d.streams}
	return d
}

func (d *draftBlock) release() {
	if cap(d.piece)+cap(d.streams.Text) <= 8*rowBlockStreams {
		draftBlocks.Put(d)
	}
}

func (d *draftBlock) empty() bool { return d.count == 0 }

func (d *draftBlock) full() bool {
	return d.size >= rowBlockBytes || d.streams.Len()+len(d.piece) >= rowBlockStreams
}

func (d *draftBlock) add(key, value []byte) {
	if d.empty() {
		d.first = append(d.first, key...)
	}
	shared := wire.CommonPrefix(d.last, key)
	if d.inPiece == maxPieceRows || d.inPiece > 0 && len(d.piece)+len(key)+len(value) > maxPieceBytes {
		d.endPiece()
		shared = 0
	}
	d.count, d.inPiece, d.size = d.count+1, d.inPiece+1, d.size+len(key)+len(value)
	d.piece = wire.AppendBytes(wire.AppendBytes(binary.AppendUvarint(d.piece, uint64(shared)), key[shared:]), value)
	d.last = append(d.last[:shared], key[shared:]...)
}

func (d *draftBlock) endPiece() {
	s, before, form := &d.streams, d.streams, byte(pieceColumns)
	if !s.PackColumns(d.piece) {
		if form = pieceRows; !s.Pack(d.piece) {
			form, s.Text = piecePlain, append(s.Text, d.piece...)
		}
	}
	d.pieces = append(d.pieces, form)
	for _, n := range [...]int{len(s.Steps) - len(before.Steps), len(s.Text) - len(before.Text), len(s.Noise) - len(before.Noise)} {
		d.pieces = binary.AppendUvarint(d.pieces, uint64(n))
	}
	d.pieces = binary.AppendUvarint(d.pieces, xxh3.Hash(d.piece))
	d.piece, d.inPiece, d.largestPiece = d.piece[:1], 0, max(d.largestPiece, len(d.piece))
}

// seal appends the block, which must not be empty, to dst.
func (d *draftBlock) seal(dst []byte) []byte {
	d.endPiece()
	start := len(dst)
	for _, n := range [...]int{d.count, d.size, len(d.streams.Steps) + len(d.streams.Text) + d.largestPiece} {
		dst = binary.AppendUvarint(dst, uint64(n))
	}
	dst = d.streams.Squeeze(wire.AppendBytes(wire.AppendBytes(wire.AppendBytes(dst, d.first), d.last), d.pieces))
	return binary.LittleEndian.AppendUint64(dst, xxh3.Hash(dst[start:]))
}

var errChecksum = errors.New("its checksum is wrong")

func badBlock(why error) error { return fmt.Errorf("a block of rows: %w", why) }

// A sealedBlock is a block taken apart, without copying.
type sealedBlock struct {
	extsort.Block
	room               int // that a blockReader needs
	pieces, compressed []byte
}

func parseBlock(block []byte) (b sealedBlock, _ error) {
	end := len(block) - checksumSize
	if end < 0 || xxh3.Hash(block[:end]) != binary.LittleEndian.Uint64(block[end:]) {
		return b, badBlock(errChecksum)
	}
	in := wire.NewReader(block[:end])
	b.Packed, b.Rows, b.Bytes, b.room = block, int(in.Uvarint()), int(in.Uvarint()), int(in.Uvarint())
	if b.First, b.Last, b.pieces, b.compressed = in.Bytes(), in.Bytes(), in.Bytes(), in.Rest(); in.Err() != nil || b.Rows <= 0 {
		return b, badBlock(wire.ErrMalformed)
	}
	return b, nil
}

// A blockReader is an extsort.Unpacker. It unpacks a piece at a time, and checks it before it shows any of its rows.
type blockReader struct {
	streams      rowpack.Streams
	left         [3]wire.Reader // of the steps, the text and the noise
	pieces, rows wire.Reader
	piece, key   []byte
	ordered      bool
}

func newBlockReader() *blockReader { return blockReaders.Get().(*blockReader) }

func (r *blockReader) Close() {
	*r = blockReader{streams: rowpack.Streams{Steps: r.streams.Steps, Text: r.streams.Text}, piece: r.piece, key: r.key[:0]}
	if cap(r.piece)+cap(r.streams.Text) <= 2*rowBlockStreams {
		blockReaders.Put(r)
	}
}

func (r *blockReader) Start(block []byte) error {
	b, err := parseBlock(block)
	if err != nil {
		return err
	} else if r.ordered && bytes.Compare(b.First, r.key) < 0 {
		return extsort.ErrUnordered
	} else if err := r.streams.Unsqueeze(b.compressed); err != nil {
		return badBlock(err)
	}
	r.left = [...]wire.Reader{wire.NewReader(r.streams.Steps), wire.NewReader(r.streams.Text), wire.NewReader(r.streams.Noise)}
	r.pieces, r.rows, r.key = wire.NewReader(b.pieces), wire.Reader{}, append(r.key[:0], b.First...)
	return nil
}

func (r *blockReader) Next() (key, value []byte, _ error) {
	in := &r.rows
	if in.Len() == 0 {
		if r.pieces.Len() == 0 {
			return nil, nil, nil
		} else if err := r.startPiece(); err != nil {
			return nil, nil, badBlock(err)
		}
	}
	shared, suffix, value := in.Uvarint(), in.Bytes(), in.Bytes()
	if in.Err() != nil || shared > uint64(len(r.key)) || shared == 0 && len(suffix) == 0 {
		return nil, nil, badBlock(wire.ErrMalformed)
	} else if r.ordered && bytes.Compare(suffix, r.key[shared:]) < 0 {
		return nil, nil, extsort.ErrUnordered
	}
	r.key = append(r.key[:shared], suffix...)
	return r.key, value, nil
}

func (r *blockReader) startPiece() (err error) {
	take := func(stream int) []byte { return r.left[stream].Take(int(min(r.pieces.Uvarint(), rowpack.MaxStream))) }
	form, s, sum := r.pieces.Byte(), rowpack.Streams{Steps: take(0), Text: take(1), Noise: take(2)}, r.pieces.Uvarint()
	switch form {
	case pieceColumns:
		r.piece, err = rowpack.UnpackColumns(r.piece, s)
	case pieceRows:
		r.piece, err = rowpack.Unpack(r.piece, s)
	default:
		r.piece = append(r.piece[:0], s.Text...)
	}
	if err != nil {
		return err
	} else if len(r.piece) == 0 || xxh3.Hash(r.piece) != sum {
		return errChecksum
	}
	r.rows = wire.NewReader(r.piece[1:])
	return nil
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
