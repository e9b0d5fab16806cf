// Package leafpack compresses a leaf of records, on its own and in a few microseconds.
//
// A scattered edit reads a whole leaf to change one row, so a leaf is unpacked
// far more often than it is sent anywhere. This codec has no entropy coder and no
// search: it cuts each row into cells, says for each whether its column has held it
// before, and packs what is new in four or six bits a character.
//
// It relies on the syntax of leaves and of records (docs/format.md) only to save
// space. Whatever Append accepts comes back exactly. docs/storage.md has the format.
package leafpack

// MaxSize is the size of the largest leaf that can be packed, so that an offset takes 16 bits.
const MaxSize = 1<<16 - 1

const (
	leafKind = 1    // the first byte of a leaf
	spelled  = 0xff // the first byte of a name that is not a term
)

// The columns that every leaf has. Those of fields follow, in order of appearance.
const (
	stemColumn = iota // a key's two lengths, and all of its suffix but the id
	idColumn          // the text that ends the suffix, if that is long
	// A value's head and history, after its length. There is a column for each
	// size of that length, which isn't stored, as the end of the row gives it.
	historyColumn
	firstField = historyColumn + 3

	maxColumns = 256
)

// An instruction is one byte: three times its action, plus the number of cells
// to repeat first. To repeat a cell is to give the next column its last cell again.
const (
	maxRepeats = 2
	remembered = 32 // new cells that a column can recall

	actRecall = 0                      // plus a slot
	actNew    = actRecall + remembered // plus forms times a class, plus a form
	actFar    = actNew + forms*classes // the next new cell's prefix lies so far before it
	actSwitch = actFar + 1             // the next cell is of this column
	actDefine = actSwitch + 1          // or of a new one with this name; plus 1 if it is quoted
	actRepeat = actDefine + 2          // plus n: repeat 3n more cells
	actions   = 256 / (maxRepeats + 1)
)

// A new cell is a prefix and a suffix of its column's model, around a literal. Its
// form says which lengths follow the instruction. The others are as the column last had them.
const (
	formSame   = iota
	formSize   // the cell's
	formPrefix // the prefix's
	formAll    // both, and the suffix's
	forms
)

// A span is a cell in the leaf: the header from at, and the text from body.
type span struct{ at, body, end uint16 }

func (s span) size() int { return int(s.end - s.body) }

// A column is what both ends know of the cells so far.
type column struct {
	last  span
	model span  // the last cell that wasn't empty
	next  uint8 // the column that last came after this one
	news  int
	shape
	name   []byte // of a field
	quoted uint8
	slots  [remembered]span
}

// A shape is the lengths of a new cell.
type shape struct{ size, prefix, suffix int }

func (c *column) reset(name []byte, quoted uint8) {
	c.last, c.model, c.next, c.news, c.shape, c.name, c.quoted = span{}, span{}, 0, 0, shape{}, name, quoted
}

func (c *column) set(s span) {
	if c.last = s; s.end > s.body {
		c.model = s
	}
}

func (c *column) add(s span) {
	c.slots[c.news%remembered] = s
	c.news++
	c.set(s)
}

// A table is a leaf's columns.
type table struct {
	columns [maxColumns]column
	defined int
}

func (t *table) reset() {
	for i := range firstField {
		t.columns[i].reset(nil, 0)
	}
	t.columns[stemColumn].next, t.columns[idColumn].next = idColumn, historyColumn+1
	t.defined = firstField
}

// release drops the names, which would keep a leaf in memory.
func (t *table) release() {
	for i := range t.defined {
		t.columns[i].name = nil
	}
}

// length reads a uvarint in its shortest form, and of at most three bytes. If
// there is none, next lies past the end.
func length(b []byte, at int) (n, next int) {
	if uint(at) < uint(len(b)) && b[at] < 0x80 {
		return int(b[at]), at + 1
	}
	return longLength(b, at)
}

func longLength(b []byte, at int) (n, next int) {
	for shift := 0; at < len(b) && b[at] != 0 && shift <= 14; at, shift = at+1, shift+7 {
		if n |= int(b[at]&0x7f) << shift; b[at] < 0x80 {
			return n, at + 1
		}
	}
	return 0, len(b) + 1
}

// nameEnd returns where the name of the field at b[at] ends, which may be past the end.
func nameEnd(b []byte, at int) int {
	if at >= len(b) || b[at] != spelled {
		return at + 1
	}
	n, next := length(b, at+1)
	return next + n
}
