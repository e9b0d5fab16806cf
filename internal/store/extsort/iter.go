package extsort

import (
	"bytes"
	"cmp"
	"slices"
)

// A cursor reads one sheet forwards, setting h to each row that it reaches.
// Both moves pass at least one row, and report false at the end.
type cursor interface {
	next(h *head) (bool, error)
	seek(h *head, lo []byte) (bool, error) // to the first later row at or after lo
	close()
}

// scanTo is a seek that passes one row at a time.
func scanTo(c cursor, h *head, lo []byte) (bool, error) {
	for {
		if ok, err := c.next(h); !ok || bytes.Compare(h.key, lo) >= 0 {
			return ok, err
		}
	}
}

// A head is the row that a cursor is at.
type head struct {
	key, value []byte
	apart      *file // if set, value is the extent of the real value in this file
	promised   bool  // only the key is known, and next brings the same row whole
	cursor     cursor
}

// A source is a sheet that a reader may need.
type source struct {
	space  *Space
	sheet  *sheet
	opened bool // it has a cursor in the heap, or no rows left
}

// An Iter reads rows in key order. It sees the rows that its sets had when it
// was made or renewed. It is for one goroutine, and must be closed.
type Iter struct {
	sets    []*Set
	sources []source
	heap    []*head // a binary heap, least key first
	lo, hi  []byte
	bounded bool // hi applies
	shown   bool // the top of the heap is the current row
	value   []byte
	err     error

	packed, large []byte // scratch for blocks as stored, and for values kept apart
}

// Read returns the set's rows in [lo,hi). A nil hi means no end.
func (s *Set) Read(lo, hi []byte) *Iter { return Merge([]*Set{s}, lo, hi) }

// Merge returns the rows of all the sets in [lo,hi). A nil hi means no end.
func Merge(sets []*Set, lo, hi []byte) *Iter {
	it := &Iter{sets: sets}
	it.Renew(lo, hi)
	return it
}

// Renew is Seek among the rows that the sets have now. It keeps its place in
// the sheets that it had, so rows can be read as they arrive at no more cost.
func (it *Iter) Renew(lo, hi []byte) {
	had := make(map[*sheet]bool, len(it.sources))
	for _, s := range it.sources {
		had[s.sheet] = true
	}
	for _, s := range it.sets {
		sheets, err := s.hold()
		it.err = cmp.Or(it.err, err)
		for _, sh := range sheets {
			if had[sh] {
				delete(had, sh)
				sh.release(s.space)
			} else {
				it.sources = append(it.sources, source{space: s.space, sheet: sh})
			}
		}
	}
	if len(had) > 0 { // they have been merged or spilled, and their rows are in others
		it.rewind()
		it.sources = slices.DeleteFunc(it.sources, func(s source) bool {
			if had[s.sheet] {
				s.sheet.release(s.space)
			}
			return had[s.sheet]
		})
	}
	it.Seek(lo, hi)
}

// Seek makes Next yield the rows in [lo,hi). Moving to a later span is cheap,
// as it keeps the blocks in hand; any other move starts the read afresh.
func (it *Iter) Seek(lo, hi []byte) {
	if !it.passedOnlyBelow(lo) {
		it.rewind()
	}
	it.lo, it.hi = append(it.lo[:0], lo...), append(it.hi[:0], hi...)
	it.bounded, it.shown = hi != nil, false
	for it.err == nil && len(it.heap) > 0 && bytes.Compare(it.heap[0].key, it.lo) < 0 {
		it.moved(it.heap[0].cursor.seek(it.heap[0], it.lo))
	}
	// Sheets are opened only when a span reaches them.
	for i := range it.sources {
		s := &it.sources[i]
		if it.err == nil && !s.opened && it.beforeEnd(s.sheet.first) && bytes.Compare(s.sheet.last, it.lo) >= 0 {
			it.open(s)
		}
	}
	for i := len(it.heap)/2 - 1; i >= 0; i-- {
		it.sink(i)
	}
}

// passedOnlyBelow reports whether every row skipped or shown so far is below lo.
func (it *Iter) passedOnlyBelow(lo []byte) bool {
	if it.shown {
		return bytes.Compare(it.heap[0].key, lo) < 0
	}
	return it.bounded && bytes.Compare(it.hi, lo) <= 0 && bytes.Compare(it.lo, lo) <= 0
}

func (it *Iter) beforeEnd(key []byte) bool { return !it.bounded || bytes.Compare(key, it.hi) < 0 }

func (it *Iter) open(s *source) {
	h := new(head)
	if s.sheet.file != nil {
		h.cursor = s.space.newFileCursor(s.sheet.file, &it.packed)
	} else {
		h.cursor = &bufferCursor{buffer: s.sheet.buffer}
	}
	if s.sheet.newUnpacker != nil {
		h.cursor = &packedCursor{block: head{cursor: h.cursor}, newUnpacker: s.sheet.newUnpacker, first: s.sheet.first, packed: &it.packed}
	}
	if s.opened, it.err = h.cursor.seek(h, it.lo); s.opened {
		it.heap = append(it.heap, h)
	} else {
		h.cursor.close()
	}
}

// rewind closes every cursor.
func (it *Iter) rewind() {
	for _, h := range it.heap {
		h.cursor.close()
	}
	for i := range it.sources {
		it.sources[i].opened = false
	}
	it.heap, it.shown = it.heap[:0], false
}

// Next moves to the next row, and reports false at the span's end or an error.
func (it *Iter) Next() bool {
	if it.shown {
		it.moved(it.heap[0].cursor.next(it.heap[0]))
	}
	it.shown = false
	if it.err != nil || len(it.heap) == 0 || !it.beforeEnd(it.heap[0].key) {
		return false
	}
	h := it.heap[0]
	if h.promised {
		it.moved(h.cursor.next(h))
		return it.Next()
	}
	if it.value = h.value; h.apart != nil {
		it.large, it.err = h.apart.read(it.large, h.value, &it.packed)
		it.value = it.large
	}
	it.shown = it.err == nil
	return it.shown
}

// moved restores the heap after its top cursor has moved.
func (it *Iter) moved(ok bool, err error) {
	if !ok {
		last := len(it.heap) - 1
		it.heap[0].cursor.close()
		it.heap[0], it.heap, it.err = it.heap[last], it.heap[:last], err
	}
	it.sink(0)
}

// sink moves a head down to its place. Rows come in streaks from one sheet,
// which cost two comparisons each.
func (it *Iter) sink(i int) {
	heap := it.heap
	for child := 2*i + 1; child < len(heap); i, child = child, 2*child+1 {
		if child+1 < len(heap) && bytes.Compare(heap[child+1].key, heap[child].key) < 0 {
			child++
		}
		if bytes.Compare(heap[i].key, heap[child].key) <= 0 {
			return
		}
		heap[i], heap[child] = heap[child], heap[i]
	}
}

// Key is the current row's key. It is valid until the next Next, Seek or Close.
func (it *Iter) Key() []byte { return it.heap[0].key }

// Value is the current row's value, valid as long as Key.
func (it *Iter) Value() []byte { return it.value }

// Err returns the error that ended the read early, if any.
func (it *Iter) Err() error { return it.err }

// Close releases the reader. It may be called again.
func (it *Iter) Close() {
	it.rewind()
	for _, s := range it.sources {
		s.sheet.release(s.space)
	}
	it.sets, it.sources = nil, nil
}
