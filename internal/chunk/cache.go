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
	proof proof
}

// A proof says that a chunk's chain was intact, and of how many frames. It spares
// a delta on that chunk the lookups of the whole chain, and lapses with its
// epoch, which ends whenever any chain may have broken. The zero proof says nothing.
type proof uint32

// proofLimit is above the length of any chain.
const proofLimit = 2 * maxReadChain

func newProof(epoch uint32, frames int) proof { return proof(epoch*proofLimit + uint32(frames)) }

// frames returns 0 unless the proof is of this epoch.
func (p proof) frames(epoch uint32) int {
	if n := int(p % proofLimit); p == newProof(epoch, n) {
		return n
	}
	return 0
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

// use returns k's slot, or nil.
func (sh *shard) use(k key) *cached {
	if sh.used == 0 {
		return nil
	}
	b := sh.bucket(k)
	i, found := b.find(k)
	if !found {
		return nil
	}
	b.promote(i, b[i])
	return &b[0]
}

// get returns k's entry without its putAt.
func (c *cache) get(k key) (entry, bool) {
	sh := c.lock(k)
	defer sh.mu.Unlock()
	if v := sh.use(k); v != nil {
		return entry{location: v.location, base: v.base}, true
	}
	return entry{}, false
}

func (c *cache) proof(k key) proof {
	sh := c.lock(k)
	defer sh.mu.Unlock()
	if v := sh.use(k); v != nil {
		return v.proof
	}
	return 0
}

func (c *cache) prove(k key, p proof) {
	sh := c.lock(k)
	defer sh.mu.Unlock()
	if v := sh.use(k); v != nil {
		v.proof = p
	}
}

// reserve makes room for so many keys at once, which is cheaper than by doubling.
func (c *cache) reserve(keys int) {
	for i := range c.shards {
		sh := &c.shards[i]
		sh.mu.Lock()
		c.fit(sh, keys/cacheShards)
		sh.mu.Unlock()
	}
}

// set remembers k's entry. If that is of a dropped or damaged chunk, it forgets k.
func (c *cache) set(k key, e entry) {
	if c.maxBuckets == 0 {
		return
	}
	sh := c.lock(k)
	defer sh.mu.Unlock()
	c.fit(sh, sh.used+1)
	if e.pack == 0 || e.damaged {
		sh.remove(k)
	} else {
		sh.add(cached{key: k, base: e.base, location: e.location})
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

// fit grows a shard, if it may, until so many keys leave it half empty. Buckets then seldom overflow.
func (c *cache) fit(sh *shard, keys int) {
	old, n := sh.buckets, len(sh.buckets)
	for n < c.maxBuckets && n*bucketSlots < 2*keys {
		n = max(1, 2*n)
	}
	if n == len(old) {
		return
	}
	sh.buckets, sh.used = make([]bucket, n), 0
	for i := range old {
		for j := bucketSlots - 1; j >= 0; j-- {
			if v := old[i][j]; v.pack != 0 {
				sh.add(v)
			}
		}
	}
}
