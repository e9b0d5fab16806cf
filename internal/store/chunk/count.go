package chunk

import (
	"encoding/binary"
	"slices"
	"strings"
)

const countKey = "store/count"

// A counter numbers the batches that change certain notes.
type counter struct {
	prefixes []string
	synced   func(uint64)
	n        uint64 // guarded by the appender's mu
}

// Count has the store number, from now on, the batches that change a note with one of the prefixes, and returns the number so far.
// That is saved with each such batch, so an older copy of the store has a lower one. Before a Sync
// returns, it gives synced a number that is durable and includes all earlier batches. synced must not call the store.
// Call Count before the store is otherwise used.
func (s *Store) Count(prefixes []string, synced func(uint64)) (uint64, error) {
	value, _, err := s.Meta(countKey)
	n, _ := binary.Uvarint(value)
	s.counter = &counter{prefixes: prefixes, synced: synced, n: n}
	return n, err
}

// count returns a batch's body and changes with the next number, if it is to have one. The caller holds the appender's mu.
func (c *counter) count(body []byte, changes []change) ([]byte, []change) {
	counted := func(ch change) bool {
		return slices.ContainsFunc(c.prefixes, func(prefix string) bool { return strings.HasPrefix(ch.name, prefix) })
	}
	if c == nil || !slices.ContainsFunc(changes, counted) {
		return body, changes
	}
	c.n++
	b, value := Batch{slices.Clip(body)}, binary.AppendUvarint(nil, c.n)
	if b.Set(countKey, value); len(b.body) > MaxSize {
		c.n--
		return body, changes
	}
	return b.body, append(changes, change{countKey, value})
}

// sync makes all that was written durable.
func (s *Store) sync() error {
	if s.counter == nil {
		return s.out.sync()
	}
	s.out.mu.Lock()
	n := s.counter.n
	s.out.mu.Unlock()
	err := s.out.sync()
	if err == nil {
		s.counter.synced(n)
	}
	return err
}
