package rowpack

import (
	"encoding/binary"
	"errors"
	"slices"
	"sync"

	"github.com/klauspost/compress/huff0"
	"github.com/klauspost/compress/s2"

	"tidewater/internal/base/wire"
)

// A squeezed stream is an S2 block, cut into parts. Each part is its length and, as bytes, its Huffman code
// if that is shorter, or else itself. A zero ends them.
const squeezedPart = 64 << 10

type squeezer struct {
	block            []byte
	encoder, decoder huff0.Scratch
}

var squeezers = sync.Pool{New: func() any { return &squeezer{encoder: huff0.Scratch{Reuse: huff0.ReusePolicyNone}} }}

func (z *squeezer) release() {
	if cap(z.block) <= MaxSize {
		squeezers.Put(z)
	}
}

// Squeeze is Compress in half the time, for about a twentieth more bytes. It adds no checksum.
func (s Streams) Squeeze(dst []byte) []byte {
	z := squeezers.Get().(*squeezer)
	defer z.release()
	dst = slices.Grow(dst, (len(s.Steps)+len(s.Text))/2+len(s.Noise)+64)
	return append(z.squeeze(z.squeeze(dst, s.Steps), s.Text), s.Noise...)
}

func (z *squeezer) squeeze(dst, stream []byte) []byte {
	z.block = s2.Encode(z.block[:cap(z.block)], stream)
	for part := range slices.Chunk(z.block, squeezedPart) {
		coded, _, err := huff0.Compress4X(part, &z.encoder)
		if err != nil || len(coded) >= len(part) {
			coded = part
		}
		dst = wire.AppendBytes(binary.AppendUvarint(dst, uint64(len(part))), coded)
	}
	return append(dst, 0)
}

// Unsqueeze is Decompress for what Squeeze has made.
func (s *Streams) Unsqueeze(b []byte) (err error) {
	z, r := squeezers.Get().(*squeezer), wire.NewReader(b)
	defer z.release()
	if s.Steps, err = z.unsqueeze(s.Steps, &r); err == nil {
		s.Text, err = z.unsqueeze(s.Text, &r)
	}
	if s.Noise = slices.Clip(r.Rest()); err != nil || r.Err() != nil {
		return errors.Join(wire.ErrMalformed, err)
	}
	return nil
}

func (z *squeezer) unsqueeze(dst []byte, r *wire.Reader) ([]byte, error) {
	z.block = z.block[:0]
	for size := r.Uvarint(); size > 0; size = r.Uvarint() {
		if size > squeezedPart || len(z.block) > s2.MaxEncodedLen(MaxStream) {
			return nil, wire.ErrMalformed
		} else if err := z.addPart(r.Bytes(), int(size)); err != nil {
			return nil, err
		}
	}
	if size, err := s2.DecodedLen(z.block); err != nil || size > MaxStream {
		return nil, wire.ErrMalformed
	}
	return s2.Decode(dst[:cap(dst)], z.block)
}

func (z *squeezer) addPart(coded []byte, size int) error {
	if len(coded) == size {
		z.block = append(z.block, coded...)
		return nil
	}
	table, coded, err := huff0.ReadTable(coded, &z.decoder)
	if err != nil {
		return err
	}
	at := len(z.block)
	z.block = slices.Grow(z.block, size)[:at+size]
	_, err = table.Decoder().Decompress4X(z.block[at:at:at+size], coded)
	return err
}
