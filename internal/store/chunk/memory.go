package chunk

import (
	"bytes"
	"context"
	"sync"
)

// Memory is a Source and Sink that keeps its chunks in a map. The zero value is empty.
type Memory struct {
	mu     sync.RWMutex
	chunks map[Hash][]byte
}

// Get implements Source.
func (m *Memory) Get(_ context.Context, hashes []Hash) ([]Chunk, error) {
	m.mu.RLock()
	defer m.mu.RUnlock()
	chunks := make([]Chunk, len(hashes))
	var missing []Hash
	for i, h := range hashes {
		data, ok := m.chunks[h]
		if !ok {
			missing = append(missing, h)
		}
		chunks[i] = Chunk{Hash: h, Data: data}
	}
	if missing != nil {
		return nil, &MissingError{Hashes: missing}
	}
	return chunks, nil
}

// Has reports whether m holds the chunk.
func (m *Memory) Has(h Hash) bool {
	m.mu.RLock()
	defer m.mu.RUnlock()
	_, ok := m.chunks[h]
	return ok
}

// Put implements Sink.
func (m *Memory) Put(c, _ Chunk) error {
	m.mu.Lock()
	defer m.mu.Unlock()
	if m.chunks == nil {
		m.chunks = map[Hash][]byte{}
	}
	m.chunks[c.Hash] = bytes.Clone(c.Data)
	return nil
}
