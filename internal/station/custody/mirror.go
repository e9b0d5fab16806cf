package custody

import (
	"bytes"
	"maps"
	"slices"
	"sync"

	"tidewater/internal/model/history"
	"tidewater/internal/net/member"
	"tidewater/internal/store/chunk"
)

// There is a claim and a used token for each of thousands of members, and every ping has their sum. So a station
// keeps an outline of each in memory, and two stations send each other only the buckets in which they differ.
// Whatever decides that a root may go still reads the store. See journal/a-crowd-of-stations.md.

// An outlined is a note whose key is its type's prefix and an id.
type outlined[Outline any] interface {
	prefix() string
	outline() (member.ID, Outline)
}

// A mirror has an outline of each note of one type in a store. It is safe for concurrent use.
type mirror[Note outlined[Outline], Outline any] struct {
	mu       sync.Mutex
	outlines map[member.ID]Outline // nil if they must be read again
	err      error                 // of that reading
	losses   int64                 // the store's, when it began
	changes  int64
}

// version changes whenever the outlines may have.
func (m *mirror[N, O]) version(store *chunk.Store) int64 {
	m.mu.Lock()
	defer m.mu.Unlock()
	return m.changes + store.Losses()
}

// all returns the outlines. With an error, they are those that could be read.
func (m *mirror[N, O]) all(store *chunk.Store) ([]O, error) {
	m.mu.Lock()
	defer m.mu.Unlock()
	if losses := store.Losses(); m.outlines == nil || losses != m.losses || m.err != nil {
		m.outlines, m.losses = map[member.ID]O{}, losses
		m.err = history.ScanMeta(store, (*new(N)).prefix(), func(_ string, note N) error {
			m.add(note)
			return nil
		})
	}
	return slices.Collect(maps.Values(m.outlines)), m.err
}

func (m *mirror[N, O]) add(note N) {
	id, outline := note.outline()
	m.outlines[id] = outline
}

// apply applies a batch that sets some of the notes. Calls must not overlap.
func (m *mirror[N, O]) apply(store *chunk.Store, b *chunk.Batch, notes []N) error {
	err := store.Apply(b)
	if len(notes) == 0 {
		return err
	}
	m.mu.Lock()
	defer m.mu.Unlock()
	if m.changes++; err != nil {
		m.outlines = nil
	} else if m.outlines != nil {
		for _, note := range notes {
			m.add(note)
		}
	}
	return err
}

// touch changes the version.
func (m *mirror[N, O]) touch() {
	m.mu.Lock()
	defer m.mu.Unlock()
	m.changes++
}

// read returns the notes with some ids.
func (m *mirror[N, O]) read(store *chunk.Store, ids []member.ID) (notes []N, err error) {
	for _, id := range ids {
		note, found, err := history.ReadMeta[N](store, (*new(N)).prefix()+id.Hex())
		if err != nil {
			return nil, err
		} else if found {
			notes = append(notes, note)
		}
	}
	return notes, nil
}

const (
	// buckets weighs the 1 kB of sums in a request against the 60 records in a bucket of 4,000.
	buckets  = 64
	sumBytes = 16
)

// bucketSums has a sum for each bucket of a set. Another station's may have any length, and then matches none.
type bucketSums []byte

// sumBuckets takes the function that gives each item's key and its hash. The key picks the bucket.
func sumBuckets[T any](items []T, of func(T) (key [32]byte, print chunk.Hash)) (sums bucketSums) {
	var prints [buckets][]chunk.Hash
	for _, item := range items {
		key, print := of(item)
		prints[key[0]%buckets] = append(prints[key[0]%buckets], print)
	}
	for _, bucket := range prints {
		sum := sumHashes(bucket)
		sums = append(sums, sum[:sumBytes]...)
	}
	return sums
}

// sumHashes sorts a set of hashes, and returns its sum.
func sumHashes(hashes []chunk.Hash) chunk.Hash {
	slices.SortFunc(hashes, chunk.Hash.Compare)
	b := make([]byte, 0, len(hashes)*len(chunk.Hash{}))
	for _, h := range hashes {
		b = append(b, h[:]...)
	}
	return chunk.Sum(b)
}

// differing returns the keys of the items in those buckets whose sums are not theirs.
func differing[K ~[32]byte, T any](items []T, of func(T) (key [32]byte, print chunk.Hash), theirs bucketSums) (keys []K) {
	ours := sumBuckets(items, of)
	for _, item := range items {
		key, _ := of(item)
		at := int(key[0]%buckets) * sumBytes
		if len(theirs) != len(ours) || !bytes.Equal(ours[at:at+sumBytes], theirs[at:at+sumBytes]) {
			keys = append(keys, key)
		}
	}
	return keys
}
