package rowpack

import (
	"encoding/binary"

	"github.com/zeebo/xxh3"
)

// A block is a third form, for thousands of rows on their way between two stations. Nothing stores it. A byte on that
// way costs more than coding it does, so a block spells a value once, and leaves little for a compressor to find.
//
// A row is cut into cells: the two parts of its key, its head, its fields, and a tail for whatever doesn't parse. Fields come
// in groups, as a name has its family and an event its place and date. So a row has two guides among those before it:
//
//   - its kin, whose id starts most like its own, and
//   - its model, which last had its first field, if that is recalled.
//
// Either is the row before, for want of a better. Each column follows one of the two. journal/rows-by-guides.md has the measurements.

// What a row does for a column.
const (
	cellAbsent   = iota
	cellGuided   // it is as in the guide
	cellSwitched // it is as in the other guide, which the column follows from now on
	cellRecalled // by its number among the column's new cells
	cellNew      // a form follows, and the letters that the guide's cell doesn't start with
	cellSteady   // the same, in the form of the column's last new cell
)

// The columns that every block has. Those of fields follow, in the order in which they first come.
const (
	kinColumn = iota // has no cells: it is recalled if the kin is not the row before
	stemColumn
	idColumn
	headColumn
	tailColumn
	firstField
)

// A block has a stream for the letters of each alphabet, of which inDecimal has only digits, and these.
const (
	inScraps      = alphabets + iota // a few bytes that are no word
	planStream                       // for each group of columns, a byte for each row: see ranks
	formStream                       // likewise, for each new cell
	newPlanStream                    // plans that are spelled
	newFormStream                    // forms, likewise
	recallStream                     // the numbers of kin and of recalled cells: see nearRecalls
	farStream
	blockStreams

	inKey = inScraps + 1 // in place of an alphabet, says that a cell's letters are a stretch of its key
)

// codedStreams get a Huffman code. The text is compressed, and the other alphabets are noise.
var codedStreams = [...]int{inDecimal, inScraps, planStream, formStream, newPlanStream, newFormStream, recallStream, farStream}

const (
	// group is how many columns have one plan, which is a word with a byte for each.
	group = 8
	// maxCells bounds a block's rows times its columns.
	maxCells = 1 << 18
	// A number below nearRecalls is its own byte. The other bytes each stand for 256, of which the stream of far ones picks.
	nearRecalls = 256 - maxCells/2/group/256 - 1
	// keptRoom is the most memory for rows that a pool keeps.
	keptRoom = 4 << 20
	// stemEnd is how much of a stem is taken for numbers, which are coded by their difference from the kin's.
	stemEnd = 10
)

// A form says how a new cell is made. For one that is in the key, prefix is how far from the key's end it starts.
type form struct {
	length, prefix uint32
	// spelling has where the letters are, in its lowest byte. Each further one is a mark that stands among
	// digits: how many of those come since the last, and in three bits its place in marks.
	spelling uint64
}

const marks, maxMarks = " .-:TZ+/", 7

func (f form) letters() int { return int(uint8(f.spelling)) }

// ranks lists plans or forms in the order in which they first came, so that a byte stands for each.
// The byte unranked says that one is spelled, and then joins the list if there is room.
type ranks[T comparable] []T

const unranked = 255

func (r *ranks[T]) add(v T) {
	if len(*r) < unranked {
		*r = append(*r, v)
	}
}

// of returns the byte for v, and adds v if that is unranked. slot is where the packer notes its rank.
func (r *ranks[T]) of(v T, slot *uint16) byte {
	if int(*slot) < len(*r) && (*r)[*slot] == v {
		return byte(*slot)
	}
	*slot = uint16(len(*r))
	r.add(v)
	return unranked
}

// A value is where a cell's lies among the rows. Its length has the cell's flags in its low bits.
type value struct{ at, length uint32 }

// A blockColumn is what both ends know of a column.
type blockColumn struct {
	name    []byte
	code    int16       // the name, if that is one byte; else -1
	flags   uint8       // how many bits of a length those are
	byModel uint8       // 1 if it follows the model, and 0 if the kin
	form    form        // of its last new cell
	forms   ranks[form] // of the others
	latest  []uint32    // for each of its new cells, where the last row that had it starts in the table
}

func (c *blockColumn) reset(id int, name []byte) {
	*c = blockColumn{name: append(c.name[:0], name...), forms: c.forms[:0], latest: c.latest[:0]}
	if c.code = -1; len(name) == 1 {
		c.code = int16(name[0])
	}
	if id == headColumn || id >= firstField {
		c.flags = uint8(flagBits(len(name)))
	}
}

// Rows are keys and values, end to end.
type Rows struct {
	data []byte
	ends []byte // of each row's key and of its value, in four bytes each
}

const endsSize = 8

// Len is the number of rows.
func (r *Rows) Len() int { return len(r.ends) / endsSize }

// Size is that of the keys and values.
func (r *Rows) Size() int { return len(r.data) }

// Room is the memory that r holds.
func (r *Rows) Room() int { return cap(r.data) + cap(r.ends) }

// Reset empties r, and keeps its memory.
func (r *Rows) Reset() { r.data, r.ends = r.data[:0], r.ends[:0] }

// Row returns a row, counting from 0.
func (r *Rows) Row(i int) (key, value []byte) {
	start, ends := uint32(0), binary.LittleEndian.Uint64(r.ends[i*endsSize:])
	if i > 0 {
		start = binary.LittleEndian.Uint32(r.ends[i*endsSize-4:])
	}
	return r.data[start:uint32(ends):uint32(ends)], r.data[uint32(ends) : ends>>32 : ends>>32]
}

func (r *Rows) noteRow(keyEnd, end uint32) {
	r.ends = binary.LittleEndian.AppendUint64(r.ends, uint64(end)<<32|uint64(keyEnd))
}

func (r *Rows) checksum() uint64 { return xxh3.HashSeed(r.ends, xxh3.Hash(r.data)) }

// endOf returns the last n bytes of a value without flags, after zeros if it has fewer.
func endOf(data []byte, v value, n uint32) (end [stemEnd]byte) {
	had := min(n, v.length)
	copy(end[n-had:], data[v.at+v.length-had:v.at+v.length])
	return end
}
