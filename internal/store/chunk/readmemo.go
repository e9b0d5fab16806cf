package chunk

import "sync"

const (
	// maxMemoBytes bounds a readMemo. It is room for the marks of some 30,000 segments.
	maxMemoBytes = 4 << 20
	// memoEntryBytes is about what an entry takes beside its key and value.
	memoEntryBytes = 64
	// maxMemoValue keeps a few large values from pushing out many small ones.
	maxMemoValue = 1 << 10
)

// A readMemo has what was lately read from a table while that has not changed. A station asks for the same marks and
// names again and again, and Pebble builds an iterator for every file that it looks in. See journal/make-test.md.
// The zero value is empty, and safe for concurrent use.
type readMemo struct {
	mu     sync.Mutex
	values map[string][]byte // nil for a key that the table lacks
	bytes  int
}

func (m *readMemo) get(k []byte) (value []byte, known bool) {
	m.mu.Lock()
	defer m.mu.Unlock()
	value, known = m.values[string(k)]
	return value, known
}

func (m *readMemo) add(k, value []byte) {
	if len(value) > maxMemoValue {
		return
	}
	m.mu.Lock()
	defer m.mu.Unlock()
	if m.values == nil || m.bytes > maxMemoBytes {
		m.values, m.bytes = map[string][]byte{}, 0
	}
	m.values[string(k)] = value
	m.bytes += len(k) + len(value) + memoEntryBytes
}
