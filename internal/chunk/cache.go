package chunk

import (
	"encoding/binary"
	"sync"
)

const (
	cacheShards = 64
	bucketSlots = 8
)

// A cache remembers where chunks are, because asking Pebble costs as much as
// hashing a leaf. It grows with use up to a limit, and then forgets what has
// gone unused longest. It holds no pointers for the collector to follow.
type cache struct {
	maxBuckets int // of each shard; a power of two, or zero to remember nothing
	shards     [cacheShards]shard
}

type shard struct {
	mu      sync.Mutex
	buckets []bucket
	used    int // slots
}

// A bucket has its most recently used slot first, and its empty ones last.
type bucket [bucketSlots]cached

// A cached is as much of an undamaged entry as a read needs. It is empty if its pack is 0.
type cached struct {
	key, base key
	location
}

func newCache(slots int) *cache { return &cache{maxBuckets: slots / cacheShards / bucketSlots} }

func (c *cache) capacity() int { return c.maxBuckets * cacheShards * bucketSlots }

// Keys are random already, so their own bits choose a shard and a bucket.
// Those must not be the leading bits, as refilter adds keys in order.
func (c *cache) lock(k key) *shard {
	sh := &c.shards[k[15]%cacheShards]
	sh.mu.Lock()
	return sh
}

func (sh *shard) bucket(k key) *bucket {
	return &sh.buckets[binary.LittleEndian.Uint32(k[8:])&uint32(len(sh.buckets)-1)]
}

// find returns k's slot, or else the one to give it: the first that is empty, or the last.
func (b *bucket) find(k key) (i int, found bool) {
	for i := range b {
		if b[i].pack == 0 || b[i].key == k {
			return i, b[i].pack != 0
		}
	}
	return len(b) - 1, false
}

// promote frees slot i, and puts v first.
func (b *bucket) promote(i int, v cached) {
	copy(b[1:], b[:i])
	b[0] = v
}

// get returns k's entry without its putAt.
func (c *cache) get(k key) (entry, bool) {
	sh := c.lock(k)
	defer sh.mu.Unlock()
	if sh.used == 0 {
		return entry{}, false
	}
	b := sh.bucket(k)
	i, found := b.find(k)
	if !found {
		return entry{}, false
	}
	b.promote(i, b[i])
	return entry{location: b[0].location, base: b[0].base}, true
}

// set remembers k's entry. If that is of a dropped or damaged chunk, it forgets k.
func (c *cache) set(k key, e entry) {
	if c.maxBuckets == 0 {
		return
	}
	sh := c.lock(k)
	defer sh.mu.Unlock()
	// Buckets seldom overflow while they are half empty on average.
	if len(sh.buckets) < c.maxBuckets && 2*sh.used >= len(sh.buckets)*bucketSlots {
		sh.grow()
	}
	if e.pack == 0 || e.damaged {
		sh.remove(k)
	} else {
		sh.add(cached{k, e.base, e.location})
	}
}

func (sh *shard) add(v cached) {
	b := sh.bucket(v.key)
	i, _ := b.find(v.key)
	if b[i].pack == 0 {
		sh.used++
	}
	b.promote(i, v)
}

func (sh *shard) remove(k key) {
	b := sh.bucket(k)
	if i, found := b.find(k); found {
		copy(b[i:], b[i+1:])
		b[len(b)-1] = cached{}
		sh.used--
	}
}

func (sh *shard) grow() {
	old := sh.buckets
	sh.buckets, sh.used = make([]bucket, max(1, 2*len(old))), 0
	for i := range old {
		for j := bucketSlots - 1; j >= 0; j-- {
			if v := old[i][j]; v.pack != 0 {
				sh.add(v)
			}
		}
	}
}
