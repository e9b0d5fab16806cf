// Package topcache keeps the nodes of top trees that have been read lately. Each root's tree is mostly that of the root
// before, and to decompress and hash its nodes again would be half the work of comparing them.
package topcache

import (
	"context"
	"sync"

	"tidewater/internal/store/chunk"
)

// A Cache has two generations of nodes. Its zero value is empty. It is safe for concurrent use.
type Cache struct {
	mu         sync.Mutex
	young, old map[chunk.Hash]chunk.Chunk
	bytes      int // in young
}

func (c *Cache) get(h chunk.Hash, limit int) (chunk.Chunk, bool) {
	c.mu.Lock()
	node, young := c.young[h]
	old, found := c.old[h]
	if c.mu.Unlock(); young || !found {
		return node, young
	}
	c.put(old, limit)
	return old, true
}

func (c *Cache) put(node chunk.Chunk, limit int) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.young == nil || c.bytes > limit {
		c.young, c.old, c.bytes = map[chunk.Hash]chunk.Chunk{}, c.young, 0
	}
	c.young[node.Hash], c.bytes = node, c.bytes+len(node.Data)
}

// Turn begins a generation.
func (c *Cache) Turn() {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.young, c.old, c.bytes = map[chunk.Hash]chunk.Chunk{}, c.young, 0
}

// Clear drops all nodes.
func (c *Cache) Clear() {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.young, c.old, c.bytes = nil, nil, 0
}

// Over returns a source that reads from src through the cache. It ends a generation at limit bytes.
func (c *Cache) Over(src chunk.Source, limit int) chunk.Source { return source{c, src, limit} }

type source struct {
	cache *Cache
	src   chunk.Source
	limit int
}

func (c source) Get(ctx context.Context, hashes []chunk.Hash) ([]chunk.Chunk, error) {
	chunks := make([]chunk.Chunk, len(hashes))
	var lacking []chunk.Hash
	var places []int
	for i, h := range hashes {
		if node, ok := c.cache.get(h, c.limit); ok {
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
		c.cache.put(node, c.limit)
	}
	return chunks, nil
}
