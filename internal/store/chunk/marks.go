package chunk

import (
	"encoding/binary"
	"slices"
	"sync"
)

// marks is the set of chunks that one Collect will keep. It spends fifteen bytes on
// each chunk in the store, by knowing them by the first half of their keys.
// Chunks that share that half are kept together, which is harmless.
type marks struct {
	prefixes []uint64 // of every indexed chunk, ascending
	needed   []bool   // not to be dropped
	visited  []bool   // passed to keep
	cached   []bool   // passed to cache
	bases    []uint32 // one more than the place of its base, for a delta that link found not to be needed

	mu    sync.Mutex
	exact map[Hash]bool // passed to keep, but with no prefix of their own
}

func prefixOf(k key) uint64 { return binary.BigEndian.Uint64(k[:]) }

// add must be called in key order.
func (m *marks) add(k key, needed, kept bool) {
	if i := len(m.prefixes) - 1; i >= 0 && m.prefixes[i] == prefixOf(k) {
		m.needed[i] = true // a prefix that is shared stays listed twice, and is always kept
		needed = true
	}
	m.prefixes, m.needed, m.visited = append(m.prefixes, prefixOf(k)), append(m.needed, needed || kept), append(m.visited, kept)
	m.cached = append(m.cached, false)
}

// keep marks h, and reports whether it had been passed before. A wrong "yes"
// would make the caller skip a subtree, so that answer is never a guess.
func (m *marks) keep(h Hash) (already bool) {
	i, found := slices.BinarySearch(m.prefixes, prefixOf(keyOf(h)))
	m.mu.Lock()
	defer m.mu.Unlock()
	if !found || i+1 < len(m.prefixes) && m.prefixes[i+1] == m.prefixes[i] {
		already, m.exact[h] = m.exact[h], true
		return already
	}
	already, m.visited[i], m.needed[i] = m.visited[i], true, true
	return already
}

// cache marks h as worth keeping if there is room, and reports whether it had
// been passed before. A wrong answer costs only cached chunks.
func (m *marks) cache(h Hash) (already bool) {
	i, found := slices.BinarySearch(m.prefixes, prefixOf(keyOf(h)))
	m.mu.Lock()
	defer m.mu.Unlock()
	if found {
		already, m.cached[i] = m.cached[i], true
	}
	return already
}

// onlyCached returns k's place, if k is cached and not needed.
func (m *marks) onlyCached(k key) (int, bool) {
	i, found := slices.BinarySearch(m.prefixes, prefixOf(k))
	return i, found && m.cached[i] && !m.needed[i]
}

// need marks k.
func (m *marks) need(k key) {
	if i, found := slices.BinarySearch(m.prefixes, prefixOf(k)); found {
		m.needed[i] = true
	}
}

// link says that a chunk is a delta. Once it has been told of all, in any order, the bases of those that are needed are too.
func (m *marks) link(delta, base key) {
	b, listed := slices.BinarySearch(m.prefixes, prefixOf(base))
	if !listed {
		return
	}
	if d, found := slices.BinarySearch(m.prefixes, prefixOf(delta)); found && !m.needed[d] {
		m.bases[d] = uint32(b + 1)
		return
	}
	for ; b >= 0 && !m.needed[b]; b = int(m.bases[b]) - 1 {
		m.needed[b] = true
	}
}

// needs is true also of chunks that arrived after the set was made.
func (m *marks) needs(k key) bool {
	i, found := slices.BinarySearch(m.prefixes, prefixOf(k))
	return !found || m.needed[i]
}
