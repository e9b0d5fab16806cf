package custody

import (
	"sync"

	"tidewater/internal/store/chunk"
)

// A hashSet is safe for concurrent use. The zero value is empty.
type hashSet struct {
	mu     sync.Mutex
	hashes map[chunk.Hash]bool
}

func (s *hashSet) add(h chunk.Hash) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.hashes == nil {
		s.hashes = map[chunk.Hash]bool{}
	}
	s.hashes[h] = true
}

func (s *hashSet) clear() {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.hashes = nil
}

func (s *hashSet) has(h chunk.Hash) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.hashes[h]
}

func (s *hashSet) len() int {
	s.mu.Lock()
	defer s.mu.Unlock()
	return len(s.hashes)
}
