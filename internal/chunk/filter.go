package chunk

import (
	"encoding/binary"
	"sync/atomic"
)

// A filter is a Bloom filter of the table's keys. Nearly every Put asks for a
// chunk that is not there, and Pebble is slow to say so. Keys are random
// already, so their own bits choose a word, and five bits within it.
type filter struct {
	words []atomic.Uint64
	room  int // keys that may still be added; used only by checkpoints
}

func newFilter(capacity int) *filter {
	const keysPerWord = 6
	return &filter{words: make([]atomic.Uint64, capacity/keysPerWord+1), room: capacity}
}

func (f *filter) locate(k key) (word *atomic.Uint64, mask uint64) {
	for _, b := range k[8:13] {
		mask |= 1 << (b % 64)
	}
	return &f.words[uint64(binary.BigEndian.Uint32(k[:]))*uint64(len(f.words))>>32], mask
}

func (f *filter) add(k key) {
	word, mask := f.locate(k)
	word.Or(mask)
	f.room--
}

func (f *filter) mayHave(k key) bool {
	word, mask := f.locate(k)
	return word.Load()&mask == mask
}

// refilter makes the filter, or a larger one if it is full. That takes a pass
// over the table, so it is left until a process has done a good deal of writing.
// It must not run beside save.
func (x *index) refilter() error {
	const entryBytes = 40 // in the table, roughly
	if f := x.filter.Load(); f != nil && f.room > 0 {
		return nil
	}
	f := newFilter(2 * int(x.table.size()/entryBytes))
	err := x.table.scan([]byte{chunkPrefix}, func(k, _ []byte) (bool, error) {
		if !isChunkKey(k) {
			return false, nil
		}
		f.add(key(k[1:]))
		return true, nil
	})
	if err == nil {
		x.filter.Store(f)
	}
	return err
}
