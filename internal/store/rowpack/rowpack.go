// Package rowpack codes sorted rows of records, each against those before it.
//
// Its input has the bytes of a leaf: one byte, and then rows of a front-coded key
// and a value, which is usually a head and a list of fields (docs/format.md). It
// depends on nothing else about them, and declines what doesn't parse.
//
// There is no search and no entropy coder, so both directions are several times
// faster than zstd. The result is three [Streams]. Stored as they are, they take
// about what zstd makes of one leaf. For a link, zstd can take the steps and the
// text of many leaves together, and pass over the noise. docs/format.md has the
// format, and journal/rowpack.md the measurements.
package rowpack

import (
	"encoding/binary"

	"tidewater/internal/base/wire"
)

// These bound what hostile streams can make a decoder do.
const (
	// MaxSize is the size of the largest input.
	MaxSize    = 1 << 20
	maxColumns = 256
)

// Streams are packed rows.
type Streams struct {
	Steps []byte // what to do for each key and field
	Text  []byte // spelled as it was
	Noise []byte // digits and the like, at four or six bits each; no compressor gains on it
}

// Len is the size of the three together.
func (s Streams) Len() int { return len(s.Steps) + len(s.Text) + len(s.Noise) }

// Reset empties s, and keeps its memory.
func (s *Streams) Reset() { s.Steps, s.Text, s.Noise = s.Steps[:0], s.Text[:0], s.Noise[:0] }

// Append appends s in the form that Parse reads.
func (s Streams) Append(dst []byte) []byte {
	return append(wire.AppendBytes(wire.AppendBytes(dst, s.Steps), s.Text), s.Noise...)
}

// Parse takes all of b apart, without copying.
func Parse(b []byte) (s Streams, err error) {
	r := wire.NewReader(b)
	s.Steps, s.Text, s.Noise = r.Bytes(), r.Bytes(), r.Rest()
	return s, r.Err()
}

// A row starts with a step that has the form of its key, and the width of its value's length.
const (
	keyPlain  = iota // the suffix is text
	keyMiddle        // but for a stretch that the key before had in the same place
	keyUUID          // but for its end, which is that of a UUID
	keyHex           // but for its end, which is hex digits
	keyForms  = 3    // mask

	widthShift = 2
	rowBare    = 1 << 4 // the value has no fields; they stay as they are for the next row
)

// Each later step passes over some columns, whose cells are as in the row before, and acts on the next.
const (
	skipShift = 5
	maxSkip   = 7

	stepEnd    = 0 // all the other columns are as they were
	stepKeep   = 1
	stepDrop   = 2 // the field is absent from now on
	stepInsert = 3 // a new column comes before this one, and the next step acts on it
	stepAgain  = 4 // an absent field is back, with its last value
	stepRecall = 5 // a value that the column has had
	stepKey    = 6 // a stretch of the key
	stepSpell  = 8 // plus the alphabet times four, plus the flags below

	newPrefix = 1 // how much the value shares with the column's last is given
	newLength = 2 // the value's length is given
)

// A span is where a cell lies in the rows.
type span struct{ start, end uint32 }

// A column follows one field through the rows. Its cells are the field's name, a length and a value.
type column struct {
	name    []byte // empty for heads
	cell    span   // the last
	valueAt uint32 // in that
	absent  bool
	id      uint16
	// Of the last value that was spelled:
	prefix int
	length uint64 // as the cell has it, with flags in its low bits
}

// spelledName starts a name that has a length and text. Any other byte is a name by itself.
const spelledName = 0xFF

// A parsedRow says where the parts of a row are. If it is malformed, its end lies past the data's.
type parsedRow struct{ shared, suffixAt, lengthAt, valueAt, end int }

func parseRow(data []byte, at int) parsedRow {
	shared, at := uvarint(data, at)
	suffixLen, suffixAt := uvarint(data, at)
	length, valueAt := uvarint(data, suffixAt+int(suffixLen))
	return parsedRow{int(shared), suffixAt, suffixAt + int(suffixLen), valueAt, valueAt + int(length)}
}

// nameEnd returns the end of the name at b[at].
func nameEnd(b []byte, at int) int {
	if at >= len(b) || b[at] != spelledName {
		return at + 1
	}
	n, next := uvarint(b, at+1)
	return next + int(n)
}

// uvarint reads an integer in its shortest form at b[at:]. If there is none, or it is more than any length can be, next lies past the end.
func uvarint(b []byte, at int) (v uint64, next int) {
	if at < len(b) && b[at] < 0x80 {
		return uint64(b[at]), at + 1
	}
	return longUvarint(b, at)
}

func longUvarint(b []byte, at int) (v uint64, next int) {
	v, n := binary.Uvarint(b[min(at, len(b)):])
	if n <= 0 || b[at+n-1] == 0 || v > 8*MaxSize {
		return 0, len(b) + 1
	}
	return v, at + n
}
