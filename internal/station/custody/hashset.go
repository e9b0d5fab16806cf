package custody

import (
	"sync"

	"tidewater/internal/chunk"
)

// A hashSet is safe for concurrent use. The zero value is empty.
type hashSet struct {
	mu     sync.Mutex
	hashes map[chunk.Hash]bool
}

// add reports whether h is new.
func (cu *hashSet) add(h chunk.Hash) bool {
	cu.mu.Lock()
	defer cu.mu.Unlock()
	if cu.hashes == nil {
		cu.hashes = map[chunk.Hash]bool{}
	}
	before := len(cu.hashes)
	cu.hashes[h] = true
	return len(cu.hashes) > before
}

func (cu *hashSet) has(h chunk.Hash) bool {
	cu.mu.Lock()
	defer cu.mu.Unlock()
	return cu.hashes[h]
}

func (cu *hashSet) remove(hashes []chunk.Hash) {
	cu.mu.Lock()
	defer cu.mu.Unlock()
	for _, h := range hashes {
		delete(cu.hashes, h)
	}
}

func (cu *hashSet) len() int {
	cu.mu.Lock()
	defer cu.mu.Unlock()
	return len(cu.hashes)
}
