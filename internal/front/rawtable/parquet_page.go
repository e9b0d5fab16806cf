package rawtable

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"math/bits"

	"github.com/andybalholm/brotli"
	"github.com/klauspost/compress/gzip"
	"github.com/klauspost/compress/snappy"
	"github.com/klauspost/compress/zstd"
	"github.com/parquet-go/parquet-go/encoding/delta"
	"github.com/parquet-go/parquet-go/encoding/rle"
	"github.com/parquet-go/parquet-go/format"
	"github.com/pierrec/lz4/v4"

	"tidewater/internal/base/memory"
)

// The Parquet library unpacks a page to whatever size its contents lead to, and not to that in its header.
// So each page is unpacked here first, within the size and the number of values that the header claims.

var (
	errPageCut  = errors.New("a page is cut short")
	errPageLong = errors.New("a page holds more than it claims")
)

// padding is how many values a writer may add to a page, to fill its last packed run.
const padding = 1024

// oldDictionary is PLAIN_DICTIONARY, which is deprecated, and which many files have.
const oldDictionary format.Encoding = 2

// A PageChecker keeps its buffers from one page to the next.
type PageChecker struct {
	unpacked []byte
	defined  []byte // levels
	zstd     *zstd.Decoder
	hold     *memory.Hold // may be nil
	largest  int64        // that it has made room for
}

// A Leaf is what it takes to read the pages of a column.
type Leaf struct {
	kind                format.Type
	width               int64 // of a value in memory, at least
	repeats, optionally int   // its highest levels of repetition and definition
}

// check returns a page's levels of repetition, if it has any, and how many bytes it takes once it is decoded.
func (c *PageChecker) check(h *format.PageHeader, body []byte, codec format.CompressionCodec, l Leaf) (repeats []byte, size int64, err error) {
	var levels [2][]byte
	var values, nulls int
	size = int64(max(h.CompressedPageSize, h.UncompressedPageSize))
	var encoding format.Encoding
	if h.DictionaryPageHeader.Valid && h.Type != format.DictionaryPage {
		return nil, 0, errors.New("a page is of two kinds")
	}
	switch v1, v2 := h.DataPageHeader.V, h.DataPageHeaderV2.V; h.Type {
	case format.DictionaryPage:
		if e := h.DictionaryPageHeader.V.Encoding; e != format.Plain && e != oldDictionary {
			return nil, 0, fmt.Errorf("a dictionary is encoded as %v", e)
		}
		_, err = c.unpack(codec, body, h.UncompressedPageSize)
		return nil, max(size, int64(h.DictionaryPageHeader.V.NumValues)*l.width), err
	case format.DataPage:
		values, encoding = int(v1.NumValues), v1.Encoding
		body, err = c.unpack(codec, body, h.UncompressedPageSize)
		for i, highest := range []int{l.repeats, l.optionally} {
			if highest > 0 && err == nil {
				levels[i], body, err = cutPrefixed(body)
			}
		}
	case format.DataPageV2:
		values, nulls, encoding = int(v2.NumValues), int(v2.NumNulls), v2.Encoding
		for i, n := range []int32{v2.RepetitionLevelsByteLength, v2.DefinitionLevelsByteLength} {
			if n < 0 || int(n) > len(body) {
				return nil, 0, errPageCut
			}
			levels[i], body = body[:n], body[n:]
		}
		if v2.NumNulls < 0 {
			err = errPageLong
		} else if !v2.IsCompressed.Valid || v2.IsCompressed.V {
			body, err = c.unpack(codec, body, h.UncompressedPageSize)
		}
	default:
		return nil, 0, fmt.Errorf("a page is of the kind %v", h.Type)
	}
	for i, highest := range []int{l.repeats, l.optionally} {
		if highest > 0 && err == nil {
			err = checkRuns(levels[i], bits.Len(uint(highest)), values)
		}
	}
	if l.repeats > 0 && err == nil {
		repeats, err = (&rle.Encoding{BitWidth: bits.Len(uint(l.repeats))}).DecodeLevels(nil, levels[0])
		repeats = repeats[:min(len(repeats), max(values, 0))]
	}
	if l.optionally > 0 && h.Type == format.DataPage && h.DataPageHeader.V.DefinitionLevelEncoding == format.RLE && err == nil {
		c.defined, err = (&rle.Encoding{BitWidth: bits.Len(uint(l.optionally))}).DecodeLevels(c.defined, levels[1])
		nulls = values - bytes.Count(c.defined, []byte{byte(l.optionally)})
	}
	if err != nil {
		return nil, 0, err
	}
	// A null takes only its levels, and a value of a dictionary its index.
	present := min(max(values-nulls, 0), values)
	if encoding == oldDictionary || encoding == format.RLEDictionary {
		l.width = 4
	}
	growth, err := checkValues(body, encoding, l.kind, present)
	return repeats, growth + max(size, int64(present)*l.width+int64(values)*int64(min(l.repeats, 1)+min(l.optionally, 1))), err
}

// unpack returns a page's contents, which are valid until the next call.
func (c *PageChecker) unpack(codec format.CompressionCodec, body []byte, size int32) (out []byte, err error) {
	if codec == format.Uncompressed || len(body) == 0 {
		return body, nil
	}
	if size < 0 {
		return nil, errPageLong
	}
	if cap(c.unpacked) <= int(size) {
		c.unpacked = make([]byte, size+1)
	}
	out, n := c.unpacked[:size+1:size+1], 0 // one more, to tell if there is too much
	switch codec {
	case format.Snappy:
		if n, err = snappy.DecodedLen(body); err == nil && n <= int(size) {
			_, err = snappy.Decode(out, body)
		}
	case format.Lz4Raw:
		n, err = lz4.UncompressBlock(body, out)
	case format.Zstd:
		if c.zstd == nil {
			if c.zstd, err = zstd.NewReader(nil, zstd.WithDecoderConcurrency(1), zstd.WithDecodeAllCapLimit(true)); err != nil {
				return nil, err
			}
		}
		out, err = c.zstd.DecodeAll(body, out[:0])
		n = len(out)
	case format.Gzip:
		var z *gzip.Reader
		if z, err = gzip.NewReader(bytes.NewReader(body)); err == nil {
			n, err = fill(out, z)
		}
	case format.Brotli:
		n, err = fill(out, brotli.NewReader(bytes.NewReader(body)))
	default:
		return nil, fmt.Errorf("its compression, %v, is not supported; write the file with Snappy or Zstandard", codec)
	}
	if err != nil {
		return nil, fmt.Errorf("a page can't be unpacked: %w", err)
	} else if n > int(size) {
		return nil, errPageLong
	}
	return out[:n], nil
}

// fill reads until out is full or r ends.
func fill(out []byte, r io.Reader) (n int, err error) {
	for more := 0; n < len(out) && err == nil; n += more {
		more, err = r.Read(out[n:])
	}
	if err == io.EOF {
		err = nil
	}
	return n, err
}

// cutPrefixed splits b after as many bytes as its first four say.
func cutPrefixed(b []byte) (first, rest []byte, err error) {
	if len(b) < 4 || int64(binary.LittleEndian.Uint32(b)) > int64(len(b)-4) {
		return nil, nil, errPageCut
	}
	end := 4 + int(binary.LittleEndian.Uint32(b))
	return b[4:end], b[end:], nil
}

// checkValues covers the encodings in which a few bytes can stand for any number of values.
func checkValues(b []byte, encoding format.Encoding, kind format.Type, values int) (growth int64, err error) {
	if len(b) == 0 {
		return 0, nil
	}
	switch encoding {
	case oldDictionary, format.RLEDictionary:
		err = checkRuns(b[1:], int(b[0]), values)
	case format.RLE:
		if kind != format.Boolean {
			return 0, fmt.Errorf("values of type %v are encoded as runs", kind)
		}
		if b, _, err = cutPrefixed(b); err == nil {
			err = checkRuns(b, 1, values)
		}
	case format.DeltaBinaryPacked, format.DeltaLengthByteArray:
		_, err = skipDeltas(b, values)
	case format.DeltaByteArray: // how much each value shares with the one before, and then the lengths of the rest
		var sums [2]int64
		for i := range sums {
			rest, err := skipDeltas(b, values)
			if err != nil {
				return 0, err
			}
			lengths, err := new(delta.BinaryPackedEncoding).DecodeInt32(nil, b[:len(b)-len(rest)])
			if err != nil {
				return 0, err
			}
			for _, n := range lengths {
				sums[i] += int64(uint32(n)) // a negative one is far too long
			}
			b = rest
		}
		if growth = sums[0]; growth > MaxPage || sums[1] > int64(len(b)) {
			err = errPageLong
		}
	}
	return growth, err
}

// checkRuns refuses runs, repeated or packed, of more values than their page has.
func checkRuns(b []byte, width, values int) error {
	for left := uint64(max(values, 0) + padding); len(b) > 0; {
		header, n := binary.Uvarint(b)
		count, size := header>>1, uint64(width+7)/8
		if n <= 0 {
			return errPageCut
		} else if count > left {
			return errPageLong
		}
		if header&1 == 1 || count == 0 {
			count, size = 8*count, count*uint64(width)
		}
		if count > left {
			return errPageLong
		}
		b, left = b[min(uint64(n)+size, uint64(len(b))):], left-count
	}
	return nil
}

// skipDeltas returns what follows a list of numbers that are stored as differences, unless it has more than its page.
func skipDeltas(b []byte, values int) (rest []byte, err error) {
	number := func() uint64 {
		n, size := binary.Uvarint(b)
		if size <= 0 {
			err = errPageCut
		}
		b = b[max(size, 0):]
		return n
	}
	const maxBlock = 1 << 16
	block, parts, count, _ := number(), number(), number(), number()
	if count > uint64(max(values, 0)+padding) || block > maxBlock || parts == 0 || parts > block {
		return nil, errPageLong
	}
	for done := uint64(1); done < count && err == nil; { // the first is in the header
		number()
		widths := b[:min(parts, uint64(len(b)))]
		b = b[len(widths):]
		for i := 0; i < len(widths) && done < count; i, done = i+1, done+block/parts {
			b = b[min(block/parts*uint64(widths[i])/8, uint64(len(b))):]
		}
	}
	return b, err
}
