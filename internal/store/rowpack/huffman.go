package rowpack

import (
	"encoding/binary"
	"slices"

	"github.com/klauspost/compress/huff0"

	"tidewater/internal/base/wire"
)

// A coded stream is cut into parts. Each is its length and, as bytes, its Huffman code if
// that is shorter, its first byte if all are alike, or else itself. A zero ends them.
const codedPart = 64 << 10

func appendCoded(dst, stream []byte, scratch *huff0.Scratch) []byte {
	scratch.Reuse = huff0.ReusePolicyNone
	for part := range slices.Chunk(stream, codedPart) {
		coded, _, err := huff0.Compress4X(part, scratch)
		if err == huff0.ErrUseRLE {
			coded = part[:1]
		} else if err != nil || len(coded) >= len(part) {
			coded = part
		}
		dst = wire.AppendBytes(binary.AppendUvarint(dst, uint64(len(part))), coded)
	}
	return append(dst, 0)
}

// readCoded returns a stream of at most so many bytes in the memory of dst, with a stride to spare.
func readCoded(dst []byte, r *wire.Reader, most int, scratch *huff0.Scratch) []byte {
	dst = slices.Grow(dst[:0], stride)
	for size := r.Uvarint(); size > 0; size = r.Uvarint() {
		at := len(dst)
		if size > uint64(min(codedPart, most-at)) {
			r.Fail()
		} else if dst = slices.Grow(dst, int(size)+stride)[:at+int(size)]; !readPart(dst[at:], r.Bytes(), scratch) {
			r.Fail()
		}
	}
	return dst
}

func readPart(part, coded []byte, scratch *huff0.Scratch) bool {
	if len(coded) == len(part) || len(coded) == 1 {
		for n := copy(part, coded); n < len(part); n *= 2 {
			copy(part[n:], part[:n])
		}
		return true
	}
	table, coded, err := huff0.ReadTable(coded, scratch)
	if err == nil {
		_, err = table.Decoder().Decompress4X(part[:0:len(part)], coded)
	}
	return err == nil
}
