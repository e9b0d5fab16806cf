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
	const keysPerWord = 4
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

// coldLookups of the table are enough work to justify a first refilter.
const coldLookups = 4096

func (x *index) cold() bool { return x.filter.Load() == nil && x.asked.Load() >= coldLookups }

// refilter makes the filter, or a larger one if it is full. That takes a pass
// over the table, so it is left until a process has done a good deal of work.
// The first pass also fills the cache. It must not run beside save.
func (x *index) refilter() error {
	const entryBytes = 40 // in the table, roughly
	old := x.filter.Load()
	if old != nil && old.room > 0 {
		return nil
	}
	keys, toCache, saves := int(x.table.size()/entryBytes), 0, x.saves.Load()
	if old == nil {
		toCache = x.cache.capacity()
		x.cache.reserve(keys)
	}
	f := newFilter(2 * keys)
	rows, err := x.page(nil)
	for ; err == nil && len(rows) > 0; rows, err = x.page(rows) {
		for _, r := range rows {
			f.add(r.key)
			if toCache--; toCache >= 0 {
				x.remember(r.key, r.entry, saves)
			}
		}
	}
	if err == nil {
		x.filter.Store(f)
	}
	return err
}
