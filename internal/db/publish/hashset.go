package publish

import (
	"encoding/binary"
	"fmt"
	"slices"

	"tidewater/internal/store/chunk"
)

// A hashSet is a set of hashes among a peer's notes. It only grows, until a run starts it afresh. Its buckets are read as they are needed.
type hashSet struct {
	store  *chunk.Store
	prefix string
	afresh bool
	err    error

	buckets [1 << bucketBits]struct {
		was, added   []uint64
		read, sorted bool
	}
}

// bucketBits gives two million hashes buckets of 16 kB.
const bucketBits = 10

func bucketOf(hash uint64) uint64 { return hash >> (64 - bucketBits) }

func (s *hashSet) key(bucket uint64) string { return fmt.Sprintf("%s%03x", s.prefix, bucket) }

// earlier returns, in order, the hashes of the last run that share a bucket with one.
func (s *hashSet) earlier(hash uint64) []uint64 {
	b := &s.buckets[bucketOf(hash)]
	if !b.read && !s.afresh {
		note, _, err := s.store.Meta(s.key(bucketOf(hash)))
		if b.read = true; err != nil || len(note)%8 != 0 {
			s.err, note = errWhole, nil
		}
		for word := range slices.Chunk(note, 8) {
			b.was = append(b.was, binary.BigEndian.Uint64(word))
		}
	}
	return b.was
}

func (s *hashSet) had(hash uint64) bool {
	_, found := slices.BinarySearch(s.earlier(hash), hash)
	return found
}

func (s *hashSet) has(hash uint64) bool {
	_, found := slices.BinarySearch(s.added(bucketOf(hash)), hash)
	return found || s.had(hash)
}

func (s *hashSet) added(bucket uint64) []uint64 {
	b := &s.buckets[bucket]
	if !b.sorted {
		slices.Sort(b.added)
		b.added, b.sorted = slices.Compact(b.added), true
	}
	return b.added
}

func (s *hashSet) add(hash uint64) {
	b := &s.buckets[bucketOf(hash)]
	if n := len(b.added); (n == 0 || b.added[n-1] != hash) && !s.had(hash) { // an event's records mostly come together
		b.added, b.sorted = append(b.added, hash), false
	}
}

func (s *hashSet) save(batch *chunk.Batch) {
	for i := range uint64(len(s.buckets)) {
		if len(s.added(i)) == 0 {
			if s.afresh {
				batch.Delete(s.key(i))
			}
			continue
		}
		var note []byte
		for _, hash := range slices.Sorted(slices.Values(slices.Concat(s.buckets[i].was, s.added(i)))) {
			note = binary.BigEndian.AppendUint64(note, hash)
		}
		batch.Set(s.key(i), note)
	}
}
