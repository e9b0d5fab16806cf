package extsort

import (
	"bytes"
	"encoding/binary"
	"sort"
	"sync/atomic"
)

// A row, in a page or a block, is a header, the key and the value. The header
// holds the key's length and the value's tag, as 32 bits each.
const rowHeader = 8

// A value's tag is one of these, or tagInline plus its length.
const (
	tagNil    = iota
	tagApart  // in files only: the value is an extent that names its own block
	tagShared // in pages only: the value is the offset and the length of an earlier one in the page
	tagInline // must be last
)

func valueTag(value []byte) int {
	if value == nil {
		return tagNil
	}
	return tagInline + len(value)
}

func appendRow(dst, key, value []byte, tag int) []byte {
	dst = binary.LittleEndian.AppendUint64(dst, uint64(len(key))|uint64(tag)<<32)
	return append(append(dst, key...), value...)
}

// cutRow splits off the first row of b, which this package wrote.
func cutRow(b []byte) (key, value, rest []byte, apart bool) {
	header := binary.LittleEndian.Uint64(b)
	end, tag := rowHeader+int(uint32(header)), int(header>>32)
	key, rest = b[rowHeader:end:end], b[end:]
	switch tag {
	case tagNil:
		return key, nil, rest, false
	case tagApart:
		return key, rest[:extentSize], rest[extentSize:], true
	}
	n := tag - tagInline
	return key, rest[:n:n], rest[n:], false
}

// minShared is the size from which a value that comes twice running is held once, as a record's is for its three indexes.
const minShared = 32

// An entry locates a row. Sorting moves entries and never rows.
type entry struct {
	digit        uint64 // scratch for sorting
	page, offset uint32
}

const entrySize = 16

// A buffer holds rows in memory, in pages that the collector need not scan.
type buffer struct {
	pages    [][]byte
	entries  []entry
	capacity int64 // of the pages
	bytes    int64 // of keys and values
	unsorted bool
	latest   []byte       // the last value of minShared or more in the last page
	latestAt int          // its offset there
	reserved atomic.Int64 // what Space.admit granted it
}

func (b *buffer) size() int64 { return b.capacity + entrySize*int64(cap(b.entries)) }

func (b *buffer) fits(size int) bool {
	n := len(b.pages)
	return n > 0 && size <= cap(b.pages[n-1])-len(b.pages[n-1])
}

// grow adds a page with room for size bytes. Unless the buffer is known to get
// large, pages start small and double, so that a few rows cost little.
func (b *buffer) grow(sp *Space, size int, large bool) {
	var page []byte
	if size <= pageSize && (large || b.capacity >= pageSize) {
		page = take[[pageSize]byte](&sp.pages)[:0]
	} else {
		page = make([]byte, 0, max(size, int(min(b.capacity, pageSize))))
	}
	b.pages, b.latest = append(b.pages, page), nil
	b.capacity += int64(cap(page))
}

// add appends a row that fits.
func (b *buffer) add(key, value []byte) {
	if n := len(b.entries); !b.unsorted && n > 0 {
		b.unsorted = bytes.Compare(key, b.key(b.entries[n-1])) < 0
	}
	last := len(b.pages) - 1
	b.entries = append(b.entries, entry{page: uint32(last), offset: uint32(len(b.pages[last]))})
	b.bytes += int64(len(key) + len(value))
	if len(value) >= minShared && bytes.Equal(value, b.latest) {
		b.pages[last] = binary.LittleEndian.AppendUint64(appendRow(b.pages[last], key, nil, tagShared), uint64(b.latestAt)|uint64(len(value))<<32)
		return
	}
	page := appendRow(b.pages[last], key, value, valueTag(value))
	if b.pages[last] = page; len(value) >= minShared {
		b.latestAt = len(page) - len(value)
		b.latest = page[b.latestAt:]
	}
}

func (b *buffer) row(e entry) (key, value []byte) {
	page := b.pages[e.page]
	row := page[e.offset:]
	if binary.LittleEndian.Uint32(row[4:]) != tagShared {
		key, value, _, _ = cutRow(row)
		return key, value
	}
	end := rowHeader + binary.LittleEndian.Uint32(row)
	at, n := binary.LittleEndian.Uint32(row[end:]), binary.LittleEndian.Uint32(row[end+4:])
	return row[rowHeader:end:end], page[at : at+n : at+n]
}

// share adds the rows of o without copying them. Neither may be recycled after.
func (b *buffer) share(o *buffer) {
	for _, e := range o.entries {
		e.page += uint32(len(b.pages))
		b.entries = append(b.entries, e)
	}
	b.pages = append(b.pages, o.pages...)
	b.capacity += o.capacity
	b.bytes += o.bytes
	b.unsorted = true
}

// recycle empties the buffer and hands its full-size pages on.
func (b *buffer) recycle(sp *Space) {
	for _, p := range b.pages {
		if cap(p) == pageSize {
			sp.pages.Put((*[pageSize]byte)(p[:pageSize]))
		}
	}
	clear(b.pages)
	if cap(b.entries) > 4*len(b.entries) {
		b.entries = nil // sized for a larger share than the writer has now
	}
	b.pages, b.entries = b.pages[:0], b.entries[:0]
	b.capacity, b.bytes, b.unsorted, b.latest = 0, 0, false, nil
}

func (b *buffer) key(e entry) []byte {
	row := b.pages[e.page][e.offset:]
	return row[rowHeader : rowHeader+binary.LittleEndian.Uint32(row)]
}

// sheet sorts the buffer, which must not be empty, and returns it as a sheet.
func (b *buffer) sheet() *sheet {
	if b.unsorted {
		b.sort(b.entries, 0)
		b.unsorted = false
	}
	return &sheet{buffer: b, first: b.key(b.entries[0]), last: b.key(b.entries[len(b.entries)-1])}
}

// A bufferCursor reads a sorted buffer.
type bufferCursor struct {
	buffer *buffer
	rest   []entry
}

func (c *bufferCursor) seek(h *head, lo []byte) (bool, error) {
	skip := sort.Search(len(c.rest), func(i int) bool { return bytes.Compare(c.buffer.key(c.rest[i]), lo) >= 0 })
	c.rest = c.rest[skip:]
	return c.next(h)
}

func (c *bufferCursor) next(h *head) (bool, error) {
	if len(c.rest) == 0 {
		return false, nil
	}
	e := c.rest[0]
	c.rest = c.rest[1:]
	h.key, h.value = c.buffer.row(e)
	return true, nil
}

func (c *bufferCursor) close() {}
