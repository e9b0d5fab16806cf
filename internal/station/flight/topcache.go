package flight

import (
	"context"
	"sync"
	"time"

	"tidewater/internal/merge/settle"
	"tidewater/internal/model/history"
	"tidewater/internal/store/chunk"
	"tidewater/internal/store/prolly"
)

// topCacheBytes bounds one generation of a topCache. A top tree of 730,000 segments about fits in it.
const topCacheBytes = 48 << 20

// A topCache keeps the nodes of top trees that the sequencer has read lately. Listing an epoch's tasks, checking
// them and making its root all read the same ones, and decompressing and hashing them would be half of that work.
type topCache struct {
	mu         sync.Mutex
	young, old map[chunk.Hash]chunk.Chunk
	bytes      int       // in young
	filled     time.Time // when a whole tree was last read
}

func (c *topCache) get(h chunk.Hash) (chunk.Chunk, bool) {
	c.mu.Lock()
	node, young := c.young[h]
	old, found := c.old[h]
	if c.mu.Unlock(); young || !found {
		return node, young
	}
	c.put(old)
	return old, true
}

func (c *topCache) put(node chunk.Chunk) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.young == nil || c.bytes > topCacheBytes {
		c.young, c.old, c.bytes = map[chunk.Hash]chunk.Chunk{}, c.young, 0
	}
	c.young[node.Hash], c.bytes = node, c.bytes+len(node.Data)
}

// turn begins a generation, once an epoch has replaced many nodes. So a small tree leaves the cache small.
func (c *topCache) turn() {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.young, c.old, c.bytes, c.filled = map[chunk.Hash]chunk.Chunk{}, c.young, 0, time.Now()
}

// refillAfter bounds how often a tree is read for an epoch that may not come.
const refillAfter = time.Minute

// claimRefill reports whether the caller is to fill the cache.
func (c *topCache) claimRefill() (due bool) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if due = time.Since(c.filled) > refillAfter; due {
		c.filled = time.Now()
	}
	return due
}

// Foresee says that a large epoch will probably be cut from a root like head. Reading its top tree
// is half the work of listing the tasks, and needn't wait for the uploads. It is safe for concurrent use.
func (r *Runner) Foresee(head history.Root) {
	if r.tops.claimRefill() {
		r.tasks.Spawn(func(ctx context.Context) { r.readAhead(ctx, head.Top) })
	}
}

// cachedSource reads through a topCache.
type cachedSource struct {
	cache *topCache
	src   chunk.Source
}

func (c cachedSource) Get(ctx context.Context, hashes []chunk.Hash) ([]chunk.Chunk, error) {
	chunks := make([]chunk.Chunk, len(hashes))
	var lacking []chunk.Hash
	var places []int
	for i, h := range hashes {
		if node, ok := c.cache.get(h); ok {
			chunks[i] = node
		} else {
			lacking, places = append(lacking, h), append(places, i)
		}
	}
	if len(lacking) == 0 {
		return chunks, nil
	}
	read, err := c.src.Get(ctx, lacking)
	if err != nil {
		return nil, err
	}
	for i, node := range read {
		chunks[places[i]] = node
		c.cache.put(node)
	}
	return chunks, nil
}

// cachingMerger returns the station's shop, which reads top trees through the cache.
func (r *Runner) cachingMerger() settle.Merger {
	merger := r.merger
	merger.Tops = cachedSource{&r.tops, merger.Reader}
	return merger
}

// readAhead brings a top tree into the cache, and gives way to all other work.
func (r *Runner) readAhead(ctx context.Context, top chunk.Hash) {
	inTop := func(s prolly.Subtree) bool { return s.Anchor == nil }
	// Whoever needs a node that can't be read will meet the error.
	_ = prolly.Walk(ctx, cachedSource{&r.tops, r.store}, history.Tree(top), nil, inTop, func(s prolly.Subtree, _ *prolly.Node) error {
		if r.scheduler.Pause(ctx); s.Level == 1 {
			return prolly.SkipChildren
		}
		return nil
	})
}
