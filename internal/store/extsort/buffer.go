package extsort

import (
	"bytes"
	"encoding/binary"
	"slices"
	"sort"
	"sync/atomic"

	"tidewater/internal/base/prefetch"
)

// A row, in a page or a block, is a header, the key and the value. The header
// holds the key's length and the value's tag, as 32 bits each.
const rowHeader = 8

// A value's tag is one of these, or tagInline plus its length.
const (
	tagNil    = iota
	tagApart  // the value says where the real one is: in a file by an extent, and in a buffer by a place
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

// minApart is the size from which a buffer keeps a value in other pages than the keys. Sorting then reads dense
// pages, and a value that comes twice running is held once, as a record's is for its three indexes.
const minApart = 32

// A place is how many pages after its key a value lies, its offset there and its length, as 32 bits each.
const placeSize = 12

// An entry locates a row. Sorting moves entries and never rows.
type entry struct {
	digit        uint64 // scratch for sorting
	page, offset uint32
}

const entrySize = 16

// A buffer holds rows in memory, in pages that the collector need not scan.
type buffer struct {
	pages        [][]byte
	entries      []entry
	capacity     int64 // of the pages
	bytes        int64 // of keys and values
	unsorted     bool
	keys, values openPage
	latest       []byte       // the last value in that page
	reserved     atomic.Int64 // what Space.admit granted it
}

func (b *buffer) size() int64 { return b.capacity + entrySize*int64(cap(b.entries)) }

// An openPage is one of a buffer's pages, as far as it is filled.
type openPage struct {
	filled []byte
	number uint32
}

func (p *openPage) fits(size int) bool { return size <= cap(p.filled)-len(p.filled) }

// keyRowSize is how much of a page of keys a row takes.
func keyRowSize(key, value []byte) int {
	if len(value) >= minApart {
		return rowHeader + len(key) + placeSize
	}
	return rowHeader + len(key) + len(value)
}

// growFor adds the pages that a row needs.
func (b *buffer) growFor(sp *Space, key, value []byte, large bool) {
	if b.grow(sp, &b.keys, keyRowSize(key, value), large); len(value) >= minApart {
		b.grow(sp, &b.values, len(value), large)
		b.latest = nil
	}
}

// grow opens a new page unless p has room for size bytes. Unless the buffer is known to get
// large, pages start small and double, so that a few rows cost little.
func (b *buffer) grow(sp *Space, p *openPage, size int, large bool) {
	switch next := 2 * cap(p.filled); {
	case p.fits(size):
		return
	case size > pageSize/8:
		p.filled = make([]byte, 0, size)
	case next >= pageSize || large && p.filled == nil:
		p.filled = take[[pageSize]byte](&sp.pages)[:0]
	default:
		p.filled = make([]byte, 0, max(size, next))
	}
	p.number, b.pages = uint32(len(b.pages)), append(b.pages, p.filled[:cap(p.filled)])
	b.capacity += int64(cap(p.filled))
}

// add appends a row, unless it doesn't fit.
func (b *buffer) add(key, value []byte) bool {
	apart := len(value) >= minApart
	if !b.keys.fits(keyRowSize(key, value)) || apart && !b.addValue(value) {
		return false
	}
	if n := len(b.entries); !b.unsorted && n > 0 {
		b.unsorted = bytes.Compare(key, b.key(b.entries[n-1])) < 0
	}
	if len(b.entries) == cap(b.entries) {
		b.entries = slices.Grow(b.entries, len(b.entries)/2+1) // append adds a quarter, and so copies more often
	}
	b.entries = append(b.entries, entry{page: b.keys.number, offset: uint32(len(b.keys.filled))})
	if b.bytes += int64(len(key) + len(value)); !apart {
		b.keys.filled = appendRow(b.keys.filled, key, value, valueTag(value))
		return true
	}
	row := binary.LittleEndian.AppendUint32(appendRow(b.keys.filled, key, nil, tagApart), b.values.number-b.keys.number)
	b.keys.filled = binary.LittleEndian.AppendUint64(row, uint64(len(b.values.filled)-len(value))|uint64(len(value))<<32)
	return true
}

// addValue makes value the latest, unless it doesn't fit.
func (b *buffer) addValue(value []byte) bool {
	if bytes.Equal(value, b.latest) {
		return true
	} else if !b.values.fits(len(value)) {
		return false
	}
	b.values.filled = append(b.values.filled, value...)
	b.latest = b.values.filled[len(b.values.filled)-len(value):]
	return true
}

func (b *buffer) row(e entry) (key, value []byte) {
	row := b.pages[e.page][e.offset:]
	if binary.LittleEndian.Uint32(row[4:]) != tagApart {
		key, value, _, _ = cutRow(row)
		return key, value
	}
	end := rowHeader + binary.LittleEndian.Uint32(row)
	place := (*[placeSize]byte)(row[end:])
	at, n := binary.LittleEndian.Uint32(place[4:]), binary.LittleEndian.Uint32(place[8:])
	return row[rowHeader:end:end], b.pages[e.page+binary.LittleEndian.Uint32(place[:])][at : at+n : at+n]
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
	b.capacity, b.bytes, b.unsorted, b.keys, b.values, b.latest = 0, 0, false, openPage{}, openPage{}, nil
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
	buffer          *buffer
	at              int  // the next entry
	sought, touched int  // the entry that the last seek found, and the first that is not known to be in the cache
	sum             byte // keeps the compiler from dropping the loads in touch
}

func (c *bufferCursor) seek(h *head, lo []byte) (bool, error) {
	// All the entries are searched, so that the first probes are always the same, and in the cache.
	entries, from := c.buffer.entries, c.at
	c.at = sort.Search(len(entries), func(i int) bool { return i >= from && bytes.Compare(c.buffer.key(entries[i]), lo) >= 0 })
	c.sought = c.at
	return c.next(h)
}

func (c *bufferCursor) next(h *head) (bool, error) {
	entries := c.buffer.entries
	if c.at == len(entries) {
		return false, nil
	}
	if c.at >= c.touched && c.at > c.sought {
		c.touched = min(c.at+min(3*(c.at-c.sought), touchedRows), len(entries))
		c.touch(entries[c.at:c.touched])
	}
	h.key, h.value = c.buffer.row(entries[c.at])
	c.at++
	return true, nil
}

const touchedRows, touchedBytes, cacheLine = 32, 512, 64

// touch brings the next rows into the cache. They lie all over the buffer, and
// misses overlap in these short loops, where each would hold up a reader.
func (c *bufferCursor) touch(entries []entry) {
	sum := c.sum
	for _, e := range entries {
		page := c.buffer.pages[e.page]
		sum += page[e.offset] + page[min(int(e.offset)+cacheLine, len(page)-1)]
	}
	for _, e := range entries {
		_, value := c.buffer.row(e)
		prefetch.Slice(value[:min(len(value), touchedBytes)])
	}
	c.sum = sum
}

func (c *bufferCursor) close() {}
