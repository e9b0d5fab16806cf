package sift

import (
	"maps"
	"math"
	"slices"
	"sync"

	"tidewater/internal/base/memory"
	"tidewater/internal/model/history"
	"tidewater/internal/model/index"
	"tidewater/internal/store/chunk"
	"tidewater/internal/store/prolly"
)

// A summary is what all the records of a segment have of one facet. It is made by the first scan that could use it.
type summary struct {
	_       struct{} `cbor:",toarray"`
	Values  [][]byte // in order
	Various bool     // the values are too many to list
	Lo, Hi  float64
}

// valueRoom is the bytes that a summary's values may take. A usual segment has room for a thousand names, or 4,600 events.
func valueRoom(segment prolly.Subtree) int {
	return int(min(max(2*segment.Count, 32<<10), maxCached-100))
}

func (s *Sifter) summary(segment prolly.Subtree, facet string) (sum summary, known bool) {
	encoded, known := s.summaries.get(cacheKey{segment.Hash, facet})
	return sum, known && history.Unmarshal(encoded, &sum) == nil
}

// rulesOut reports whether a summary shows that no record of a segment meets some facet's condition.
func (s *Sifter) rulesOut(segment prolly.Subtree, facets []index.Facet) bool {
	return slices.ContainsFunc(facets, func(f index.Facet) bool {
		sum, known := s.summary(segment, f.Name)
		if f.Bounds != nil {
			return known && !f.Overlaps(sum.Lo, sum.Hi)
		}
		return known && !sum.Various && !slices.ContainsFunc(sum.Values, f.MayHold)
	})
}

// A draft is a summary that is being made.
type draft struct {
	summary
	seen map[string]struct{}
	room int // that is left for values
}

func newDraft(segment prolly.Subtree) *draft {
	return &draft{summary{Lo: math.Inf(1), Hi: math.Inf(-1)}, map[string]struct{}{}, valueRoom(segment)}
}

func (d *draft) addValue(value []byte) {
	if _, seen := d.seen[string(value)]; seen {
		return
	}
	d.room -= len(value) + 3 // with its length
	if d.Various = d.room < 0; !d.Various {
		d.seen[string(value)] = struct{}{}
	}
}

func (d *draft) encode() []byte {
	if !d.Various {
		for _, value := range slices.Sorted(maps.Keys(d.seen)) {
			d.Values = append(d.Values, []byte(value))
		}
	}
	return history.Marshal(d.summary)
}

// A cache holds two generations of small values. What is not used during one is dropped with it.
type cache struct {
	mu         sync.Mutex
	young, old map[cacheKey][]byte
	bytes      int  // of the young
	learnt     bool // a value has been put that it didn't have
}

type cacheKey struct {
	segment chunk.Hash
	what    string
}

const (
	generationBytes = 24 << 20
	maxCached       = 256 << 10
	entryBytes      = 150 // besides its value
)

func (c *cache) get(key cacheKey) ([]byte, bool) {
	c.mu.Lock()
	value, isYoung := c.young[key]
	old, isOld := c.old[key]
	if c.mu.Unlock(); isYoung || !isOld {
		return value, isYoung
	}
	c.put(key, old)
	return old, true
}

func (c *cache) put(key cacheKey, value []byte) {
	if len(value) > maxCached {
		return
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.young == nil || c.bytes > generationBytes || c.bytes > generationBytes/4 && memory.Spent() {
		c.old, c.young, c.bytes = c.young, map[cacheKey][]byte{}, 0
	}
	_, isOld := c.old[key]
	c.learnt = c.learnt || !isOld
	c.young[key], c.bytes = value, c.bytes+len(value)+entryBytes
}
