package rowpack

// Packed columns are a second form of the same rows, for leaves that are stored. A leaf is unpacked far more often
// than it is packed, and packed rows ask the processor to guess the next step at every cell. Here each column lists its
// distinct cells, and a pattern says which of them each row has. So unpacking is a few loops that hardly branch.
// docs/format.md has the format, and journal/packed-columns.md the measurements.

const (
	// maxColumnsSize is the size of the largest input. With its keys, twice that must fit in a pool.
	maxColumnsSize = 90 << 10
	// With these, a key's length and a pattern's symbol each fit in a byte.
	maxKey, maxRows = 255, 253
)

// The symbols of a pattern.
const (
	stepSame    = 0 // the cell of the row before. Before the first row, that is none.
	stepNew     = 1 // the column's next cell
	stepEarlier = 2 // plus a cell's number, from 1. Number 0 is no cell.
)

// A cell's shape says in its top two bits where its value comes from.
const (
	pieceText    = 0 << 6 // after so many bytes of the column's first value
	pieceLetters = 1 << 6 // the same, in the column's alphabet
	pieceKey     = 2 << 6 // of its first row, ending so many bytes before that does
	pieceLong    = 3 << 6 // in the alphabet given, at any length
	shapeRest    = 1<<6 - 1
)

// A series is one byte for each of some things. Its last byte stands for all that follow.
type series []byte

func (s series) at(i int) int { return int(s[min(i, len(s)-1)]) }

func appendSeries(dst, s []byte) []byte {
	n := len(s)
	if n == 0 {
		return append(dst, 0)
	}
	for n > 1 && s[n-1] == s[n-2] {
		n--
	}
	return append(append(dst, byte(n)), s[:n]...)
}

// flagBits is how many flags the length of a cell has: two for a head, which has no name, and one for a field.
func flagBits(nameLen int) int {
	if nameLen == 0 {
		return 2
	}
	return 1
}
