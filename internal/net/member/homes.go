package member

import (
	"encoding/binary"
	"math/bits"
	"slices"
	"sync"

	"github.com/zeebo/xxh3"

	"tidewater/internal/base/wire"
)

// A key's group follows from its home. That is the key's own hash, unless the key is an anchor that split a segment
// and stayed with it: then it has that segment's home, and the split moves no rows. See journal/splits-stay.md.

// A KeyHash stands for a key wherever only its placement matters.
type KeyHash uint64

// HashKey returns a key's hash.
func HashKey(key []byte) KeyHash { return KeyHash(xxh3.Hash(key)) }

// An entry gives a key a home. One that gives it its own hash is a pin, which says only that this peer has gone by that.
// Pins are neither saved nor sent.
type entry struct{ key, home KeyHash }

const (
	// entryBytes is the size of an encoded entry: its key's hash and its home, little-endian.
	entryBytes = 16
	// bucketBits leaves fewer than 200 entries in a bucket at 730,000 segments.
	bucketBits = 12
)

func (e entry) isPin() bool { return e.key == e.home }

// beats is a total order on a key's entries, so that maps merge to the same result in any order.
func (e entry) beats(o entry) bool { return !e.isPin() && (o.isPin() || e.home < o.home) }

func (e entry) append(b []byte) []byte {
	return binary.LittleEndian.AppendUint64(binary.LittleEndian.AppendUint64(b, uint64(e.key)), uint64(e.home))
}

// A HomesSum is equal for equal sets of entries, pins aside.
type HomesSum struct {
	_          struct{} `cbor:",toarray"`
	Count, Sum uint64
}

func (e entry) sum() HomesSum {
	if e.isPin() {
		return HomesSum{}
	}
	return HomesSum{Count: 1, Sum: scramble(uint64(e.key) + scramble(uint64(e.home)))}
}

func (s *HomesSum) add(o HomesSum)      { s.Count, s.Sum = s.Count+o.Count, s.Sum+o.Sum }
func (s *HomesSum) subtract(o HomesSum) { s.Count, s.Sum = s.Count-o.Count, s.Sum-o.Sum }

// A bucket has the entries whose keys begin with the same bits, in order.
type bucket struct {
	entries []entry
	sum     HomesSum
}

// search begins where the key would be if the hashes were evenly spaced, and so reads only a cache line or two.
func (b *bucket) search(key KeyHash) (int, bool) {
	guess, _ := bits.Mul64(uint64(key)<<bucketBits, uint64(len(b.entries)))
	i := int(guess)
	for i > 0 && b.entries[i-1].key >= key {
		i--
	}
	for i < len(b.entries) && b.entries[i].key < key {
		i++
	}
	return i, i < len(b.entries) && b.entries[i].key == key
}

// Homes is one peer's map from anchors to homes. It only grows. It is safe for concurrent use.
type Homes struct {
	mu      sync.RWMutex
	buckets []bucket // nil while it is empty, as a boat's mostly is
	sum     HomesSum
	moves   uint64 // how often a key's entry has been replaced
	tally   *tally // nil unless this peer has placed splits

	placed     []byte        // the entries that this peer has made, until they are taken
	somePlaced chan struct{} // of capacity one
}

func newHomes() *Homes { return &Homes{somePlaced: make(chan struct{}, 1)} }

func (h *Homes) find(key KeyHash) (_ entry, found bool) {
	if h.buckets != nil {
		b := &h.buckets[key>>(64-bucketBits)]
		if i, found := b.search(key); found {
			return b.entries[i], true
		}
	}
	return entry{key, key}, false
}

// of returns a key's home. A nil map has no entries.
func (h *Homes) of(key KeyHash) KeyHash {
	if h == nil {
		return key
	}
	h.mu.RLock()
	defer h.mu.RUnlock()
	e, _ := h.find(key)
	return e.home
}

// put reports whether the entry was news.
func (h *Homes) put(e entry) bool {
	if h.buckets == nil {
		h.buckets = make([]bucket, 1<<bucketBits)
	}
	b := &h.buckets[e.key>>(64-bucketBits)]
	if i, found := b.search(e.key); !found {
		b.entries = slices.Insert(b.entries, i, e)
	} else if old := b.entries[i]; e.beats(old) {
		b.sum.subtract(old.sum())
		h.sum.subtract(old.sum())
		h.tally.count(old, -1)
		b.entries[i] = e
		h.moves++
	} else {
		return false
	}
	b.sum.add(e.sum())
	h.sum.add(e.sum())
	h.tally.count(e, 1)
	return true
}

// Pin notes that the caller is about to go by an anchor's home. If that changes later, so does [Roster.Placement].
// Nor will this peer give the anchor another home, should it go and come back: older roots have it where it was.
func (h *Homes) Pin(anchor KeyHash) {
	h.mu.Lock()
	defer h.mu.Unlock()
	h.put(entry{anchor, anchor})
}

// Pinned reports whether a change of an anchor's home would change [Roster.Placement].
func (h *Homes) Pinned(anchor KeyHash) bool {
	h.mu.RLock()
	defer h.mu.RUnlock()
	_, found := h.find(anchor)
	return found
}

// Merge takes in encoded entries, and returns those that were news.
func (h *Homes) Merge(encoded []byte) (news []byte, err error) {
	if len(encoded)%entryBytes != 0 {
		return nil, wire.ErrMalformed
	}
	h.mu.Lock()
	defer h.mu.Unlock()
	for b := range slices.Chunk(encoded, entryBytes) {
		e := entry{KeyHash(binary.LittleEndian.Uint64(b)), KeyHash(binary.LittleEndian.Uint64(b[entryBytes/2:]))}
		if !e.isPin() && h.put(e) {
			news = append(news, b...)
		}
	}
	return news, nil
}

// AppendEntry appends an anchor's encoded entry, if it has one.
func (h *Homes) AppendEntry(b, anchor []byte) []byte {
	key := HashKey(anchor)
	if e := (entry{key, h.of(key)}); !e.isPin() {
		return e.append(b)
	}
	return b
}

// Sum sums up the whole map.
func (h *Homes) Sum() HomesSum {
	h.mu.RLock()
	defer h.mu.RUnlock()
	return h.sum
}

func (h *Homes) countMoves() uint64 {
	if h == nil {
		return 0
	}
	h.mu.RLock()
	defer h.mu.RUnlock()
	return h.moves
}
