package chunk

import (
	"encoding/binary"
	"hash/crc32"
	"io"
	"slices"
)

// Packs and journals are sequences of records; docs/format.md has the format.
// A header is the kind, the payload's length, the payload's checksum and its own checksum.
const (
	headerSize = 13
	maxPayload = MaxSize + 128
)

type kind byte

const (
	kindWhole    kind = 1 + iota // hash, body
	kindDelta                    // hash, base, body
	kindMeta                     // ordinal, batch; written twice
	kindSynced                   // the offset that an fsync has covered, the last ordinal so far
	kindTouch                    // the key of a held chunk that was put again
	kindOldEntry                 // of the journals of folders 0 to 7: ordinal, entry; written twice
	kindGap                      // zeros, which keep two copies in different sectors
	kindEntry                    // of a journal: generation, ordinal, entry; written twice
)

func checksum(seed uint32, b []byte) uint32 {
	return crc32.Update(seed, crc32.MakeTable(crc32.Castagnoli), b)
}

// appendRecord appends a record that must still be sealed.
func appendRecord(dst []byte, k kind, parts ...[]byte) []byte {
	start := len(dst)
	dst = append(dst, make([]byte, headerSize)...)
	for _, p := range parts {
		dst = append(dst, p...)
	}
	rec := dst[start:]
	rec[0] = byte(k)
	binary.LittleEndian.PutUint32(rec[1:], uint32(len(rec)-headerSize))
	binary.LittleEndian.PutUint32(rec[5:], checksum(0, rec[headerSize:]))
	return dst
}

// seal binds a record to its file and offset, so that a search for the next
// record after damage is not fooled by a payload that holds records itself.
func seal(rec []byte, salt uint32, offset int64) {
	binary.LittleEndian.PutUint32(rec[9:], checksum(salt^uint32(offset), rec[:9]))
}

// recordSize returns the size of the record with this header, or 0 if it is not a header.
func recordSize(header []byte, salt uint32, offset int64) int {
	n := binary.LittleEndian.Uint32(header[1:])
	if header[0] == 0 || n > maxPayload || binary.LittleEndian.Uint32(header[9:]) != checksum(salt^uint32(offset), header[:9]) {
		return 0
	}
	return headerSize + int(n)
}

// syndrome is zero if rec's payload matches its checksum.
func syndrome(rec []byte) uint32 {
	return binary.LittleEndian.Uint32(rec[5:]) ^ checksum(0, rec[headerSize:])
}

func intact(rec []byte, salt uint32, offset int64) bool {
	return len(rec) >= headerSize && recordSize(rec, salt, offset) == len(rec) && syndrome(rec) == 0
}

// repairOneBit returns a copy of the record that b would start with if one bit were
// flipped, or nil. That is the work of decay, not of a write that was cut short.
func repairOneBit(b []byte, salt uint32, offset int64) []byte {
	if len(b) < headerSize {
		return nil
	}
	b = slices.Clone(b)
	if recordSize(b, salt, offset) == len(b) {
		// A CRC is linear: a flip i bits from the end changes it by x^i, modulo its polynomial.
		want, s := syndrome(b), uint32(1)
		for i := range 8 * (len(b) - headerSize) {
			if s = s>>1 ^ -(s&1)&crc32.Castagnoli; s == want {
				b[len(b)-1-i/8] ^= 0x80 >> (i % 8)
				return b
			}
		}
		return nil
	}
	for bit := range 8 * headerSize {
		b[bit/8] ^= 1 << (bit % 8)
		if n := recordSize(b, salt, offset); n > 0 && n <= len(b) && syndrome(b[:n]) == 0 {
			return b[:n]
		}
		b[bit/8] ^= 1 << (bit % 8)
	}
	return nil
}

// A scanner reads a stretch of a file as records, and as holes where it finds no intact record.
type scanner struct {
	file io.ReaderAt
	salt uint32
	end  int64

	offset, size int64  // of the current record or hole
	rec          []byte // nil for a hole; valid until the next step
	repaired     []byte // what a hole held, if decayed has found out
	err          error

	buf   []byte
	bufAt int64
}

func newScanner(file io.ReaderAt, salt uint32, from, to int64) *scanner {
	return &scanner{file: file, salt: salt, offset: from, end: to}
}

func (sc *scanner) kind() kind      { return kind(sc.rec[0]) }
func (sc *scanner) payload() []byte { return sc.rec[headerSize:] }

// next steps to the next record or hole. After it returns false, see err.
func (sc *scanner) next() bool {
	sc.offset, sc.size, sc.rec, sc.repaired = sc.offset+sc.size, 0, nil, nil
	if sc.offset >= sc.end || sc.err != nil {
		return false
	}
	if n := sc.sizeAt(sc.offset); n > 0 {
		sc.size = min(n, sc.end-sc.offset)
		if rec := sc.peek(sc.offset, n); rec != nil && syndrome(rec) == 0 {
			sc.rec = rec
		}
		return sc.err == nil
	}
	for sc.size = 1; sc.offset+sc.size < sc.end && sc.err == nil && sc.sizeAt(sc.offset+sc.size) == 0; {
		sc.size++
	}
	return sc.err == nil
}

// decayed reports whether the current hole starts with a record that is off by
// one bit and, if so, narrows the hole to that record.
func (sc *scanner) decayed() bool {
	if sc.repaired = repairOneBit(sc.peek(sc.offset, min(sc.size, headerSize+maxPayload)), sc.salt, sc.offset); sc.repaired != nil {
		sc.size = int64(len(sc.repaired))
	}
	return sc.repaired != nil
}

// takeRepaired makes the current hole a record, if it was a chunk's and is repaired. Its hash will tell
// whether that was done right. Nothing would tell of metadata, which has a second copy instead.
func (sc *scanner) takeRepaired() bool {
	if sc.repaired != nil {
		if _, ok := frameOf(sc.repaired); ok {
			sc.rec = sc.repaired
		}
	}
	return sc.rec != nil
}

func (sc *scanner) sizeAt(offset int64) int64 {
	if header := sc.peek(offset, headerSize); header != nil {
		return int64(recordSize(header, sc.salt, offset))
	}
	return 0
}

// peek returns n bytes at offset, or nil if the stretch ends before them.
func (sc *scanner) peek(offset, n int64) []byte {
	const readAhead = 256 << 10
	if offset+n > sc.end || sc.err != nil {
		return nil
	}
	if offset < sc.bufAt || offset+n > sc.bufAt+int64(len(sc.buf)) {
		size := int(min(max(n, readAhead), sc.end-offset))
		sc.buf, sc.bufAt = slices.Grow(sc.buf[:0], size)[:size], offset
		if sc.err = readFull(sc.file, sc.buf, offset); sc.err != nil {
			return nil
		}
	}
	return sc.buf[offset-sc.bufAt:][:n]
}
