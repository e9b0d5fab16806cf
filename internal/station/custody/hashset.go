package station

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
func (s *hashSet) add(h chunk.Hash) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.hashes == nil {
		s.hashes = map[chunk.Hash]bool{}
	}
	before := len(s.hashes)
	s.hashes[h] = true
	return len(s.hashes) > before
}

func (s *hashSet) has(h chunk.Hash) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.hashes[h]
}

func (s *hashSet) remove(hashes []chunk.Hash) {
	s.mu.Lock()
	defer s.mu.Unlock()
	for _, h := range hashes {
		delete(s.hashes, h)
	}
}

func (s *hashSet) len() int {
	s.mu.Lock()
	defer s.mu.Unlock()
	return len(s.hashes)
}
