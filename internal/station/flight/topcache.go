package flight

import (
	"context"
	"sync"
	"time"

	"tidewater/internal/merge/settle"
	"tidewater/internal/model/history"
	"tidewater/internal/station/topcache"
	"tidewater/internal/store/chunk"
	"tidewater/internal/store/prolly"
)

// topCacheBytes bounds one generation of a topCache. A top tree of 730,000 segments about fits in it.
const topCacheBytes = 48 << 20

// A topCache keeps the nodes of top trees that the sequencer has read lately. Listing an epoch's tasks, checking
// them and making its root all read the same ones.
type topCache struct {
	topcache.Cache
	mu     sync.Mutex
	filled time.Time // when a whole tree was last read
}

// turn begins a generation, once an epoch has replaced many nodes. So a small tree leaves the cache small.
func (c *topCache) turn() {
	c.Turn()
	c.mu.Lock()
	defer c.mu.Unlock()
	c.filled = time.Now()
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

// cachingMerger returns the station's shop, which reads top trees through the cache.
func (r *Runner) cachingMerger() settle.Merger {
	merger := r.merger
	merger.Tops = r.tops.Over(merger.Reader, topCacheBytes)
	return merger
}

// readAhead brings a top tree into the cache, and gives way to all other work.
func (r *Runner) readAhead(ctx context.Context, top chunk.Hash) {
	inTop := func(s prolly.Subtree) bool { return s.Anchor == nil }
	// Whoever needs a node that can't be read will meet the error.
	_ = prolly.Walk(ctx, r.tops.Over(r.store, topCacheBytes), history.Tree(top), nil, inTop, func(s prolly.Subtree, _ *prolly.Node) error {
		if r.scheduler.Pause(ctx); s.Level == 1 {
			return prolly.SkipChildren
		}
		return nil
	})
}
